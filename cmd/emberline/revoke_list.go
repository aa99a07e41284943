package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

type revokeListCmd struct {
	viewFlag
	jsonFlag
	clientFlags
}

func (c *revokeListCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		list, err := d.Revocations(ctx, c.view())
		if err != nil {
			return err
		}
		rows := [][]string{{"REVOKED", "STATE", "BY", "NOTE"}}
		for _, r := range list {
			rows = append(rows, []string{phrase.Revoke(r.Revoke, time.Local), phrase.State(r.State), r.By, r.Revoke.Note})
		}
		return c.print(d, client.Revocations{Revocations: list}, rows...)
	})
}

type revokeFindCmd struct {
	Wanted   string `arg:"" name:"name" optional:"" help:"A machine or a token's holder. With one, a voter's log is searched too."`
	Identity string `type:"path" placeholder:"DIR" help:"This replica's keys. Default: identity in the home."`
	jsonFlag
	clientFlags
}

// found is what revoke find prints as JSON.
type found struct {
	Keys    []client.Key    `json:"keys"`
	Authors []client.Author `json:"authors"`
}

func (c *revokeFindCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) (err error) {
		var f found
		if f.Keys, err = d.Keys(ctx); err != nil {
			return err
		}
		if c.Wanted != "" {
			f.Keys = slices.DeleteFunc(f.Keys, func(k client.Key) bool { return !isCalled(k.Name, c.Wanted) && k.Key != c.Wanted })
			if f.Authors, err = c.search(ctx, d, f.Keys); err != nil {
				return err
			}
		}
		if len(f.Keys)+len(f.Authors) == 0 {
			return exitError{exitNotFound, fmt.Errorf("neither this replica nor its log knows %s; ask at the server that enrolled it", c.Wanted)}
		}
		return c.print(d, f, f.rows()...)
	})
}

func (c *revokeFindCmd) search(ctx context.Context, d *desk, keys []client.Key) (authors []client.Author, err error) {
	known, err := knownAt(ctx, d, c.Identity, 0)
	if err != nil {
		return nil, err
	} else if known.searched == "" {
		fmt.Fprintln(os.Stderr, "Only a voter's log says which tokens were used where. Give --url of one to search it.")
	}
	if authors = known.authorsOf(c.Wanted, keys); len(authors) > 0 {
		known.tellOfUnseen()
	}
	return authors, nil
}

// authorsOf returns the authors that have the wanted name, or wrote at the wanted machine. Those that have not written have no replica.
func (t *targets) authorsOf(wanted string, keys []client.Key) (authors []client.Author) {
	for a := range t.authors {
		if token := t.tokens[a.Token]; a.Replica == "" && !token.LastWrite.IsZero() {
			continue
		} else if a.Replica == "" {
			a.Rights, a.Issued = token.Rights, token.Issued
		}
		listed := a.Replica != "" && slices.ContainsFunc(keys, func(k client.Key) bool { return k.Key == a.Replica })
		if a.Token == "" && (listed || a.Replica == "") { // all that it can show is a key
			continue
		} else if listed || a.Replica == wanted || isCalled(a.Name, wanted) {
			authors = append(authors, a)
		}
	}
	slices.SortFunc(authors, func(a, b client.Author) int {
		return cmp.Or(a.Issued.Compare(b.Issued), cmp.Compare(a.Token, b.Token), cmp.Compare(a.Replica, b.Replica))
	})
	return authors
}

func (f found) rows() (rows [][]string) {
	for _, k := range f.Keys {
		var remark string
		switch {
		case k.Key == "":
			k.Key, remark = "unknown", "never met here"
		case k.Revoked:
			remark = "REVOKED"
		case k.Linked:
			remark = "linked now"
		}
		rows = append(rows, []string{k.Role, k.Name, "key " + k.Key, remark})
	}
	for _, a := range f.Authors {
		if a.Token == "" {
			rows = append(rows, []string{"machine", a.Name, "key " + a.Replica, "wrote without a token, as for a hold"})
			continue
		}
		remark := "issued here"
		if a.Replica != "" {
			remark = "wrote at the replica with key " + a.Replica
		}
		rows = append(rows, []string{a.Rights, a.Name, "token " + a.Token, remark})
	}
	return rows
}
