package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
	"emberline/internal/profile"
	"emberline/internal/state"
)

type revokeCmd struct {
	Replica revokeReplicaCmd `cmd:"" help:"Shut out a machine's key, and the tokens so far in its name."`
	Token   revokeTokenCmd   `cmd:"" help:"Shut out one token."`
	Name    revokeNameCmd    `cmd:"" help:"Shut out all of a name's tokens so far."`
	List    revokeListCmd    `cmd:"" help:"List what is revoked."`
	Find    revokeFindCmd    `cmd:"" help:"List the keys and tokens that could be revoked."`
}

// revokeFlags are shared by the commands that revoke. They take no --id: to revoke twice is harmless.
type revokeFlags struct {
	Note string `env:"-" help:"Why, for the list."`
	waitFlags
	jsonFlag
	clientFlags
}

// submit sends revocations, all or none, and reports their results.
func (f *revokeFlags) submit(ctx context.Context, d *desk, revokes ...client.Revoke) error {
	writes := make([]client.Write, len(revokes))
	for i := range revokes {
		revokes[i].Note = f.Note
		writes[i].Revoke = &revokes[i]
	}
	results, err := d.SubmitBatch(ctx, writes)
	if err != nil {
		return unsure(err)
	}
	d.remember(func(p *profile.Profile) {
		for i, r := range results {
			p.Add(d.entryOf(writes[i], r))
		}
	})
	var failure error
	for i, r := range results {
		if r, err = f.follow(ctx, d, writes[i], r); err != nil {
			return err
		}
		if err := f.print(d, r, []string{phrase.Result(r, time.Local), phrase.Revoke(revokes[i], time.Local)}); err != nil {
			return err
		}
		if r.Outcome == client.Conflict {
			fmt.Fprintln(os.Stderr, "Whoever took its id may be working for the thief: revoke again, and see who that was.")
		}
		failure = cmp.Or(failure, f.failureOf(r))
	}
	if !f.Wait && !f.JSON {
		fmt.Fprintln(os.Stderr, "It holds wherever it has spread, and everywhere once it is final. `emberline revoke list` tells you when.")
	}
	return failure
}

// tokensSoFar waits for the next whole second. No token is then on the wrong side of it, by
// this machine's clock.
func tokensSoFar(name string) client.Revoke {
	next := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(next))
	return client.Revoke{Name: name, IssuedBefore: next.UTC()}
}

type revokeReplicaCmd struct {
	Replica string `arg:"" help:"Its name, if the replica asked has met it, or else its key."`
	Issued  bool   `env:"-" help:"Also every laptop and token that it has signed. Give this for a stolen server."`
	revokeFlags
}

func (c *revokeReplicaCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		keys, err := d.Keys(ctx)
		if err != nil {
			return err
		}
		key, err := chooseKey(keys, c.Replica)
		if err != nil {
			return err
		}
		if err := checkNotVoting(ctx, d, key.Key); err != nil {
			return err
		}
		c.Note = cmp.Or(c.Note, key.Name)
		revokes := []client.Revoke{{Replica: key.Key, Issued: c.Issued}}
		successor := func(k client.Key) bool { return k.Name == key.Name && k.Key != key.Key && !k.Revoked }
		if key.Name == "" || slices.ContainsFunc(keys, successor) {
			fmt.Fprintln(os.Stderr, "This leaves the token that it got when it joined. See `emberline revoke find NAME`.")
		} else {
			revokes = append(revokes, tokensSoFar(key.Name))
		}
		return c.submit(ctx, d, revokes...)
	})
}

// chooseKey takes a key as it is, and a name only if that can mean just one key. A revoked
// one counts, or repeating a command would shut out the replacement.
func chooseKey(keys []client.Key, wanted string) (client.Key, error) {
	var named []client.Key
	for _, k := range keys {
		if k.Key == wanted {
			return k, nil
		}
		if isCalled(k.Name, wanted) && k.Key != "" {
			named = append(named, k)
		}
	}
	switch _, isKey := state.ParseKeyID(wanted); {
	case len(named) == 1:
		return named[0], nil
	case len(named) > 1:
		return client.Key{}, exitError{exitInvalid, fmt.Errorf("%s has %d keys; give one that `emberline revoke find %[1]s` lists", wanted, len(named))}
	case isKey:
		return client.Key{Key: wanted}, nil
	}
	return client.Key{}, exitError{exitNotFound, fmt.Errorf(
		"this replica has never met %s; ask at its camp server, or give a key that `emberline revoke find %[1]s` lists", wanted)}
}

// checkNotVoting keeps to the order that works: a member of the commit group is not shut out.
func checkNotVoting(ctx context.Context, d *desk, key string) error {
	list, err := d.Voters(ctx)
	for _, v := range list.Voters {
		if v.Key == key && v.Standing != client.StandingWaiting && v.Standing != client.StandingRemoved {
			return exitError{exitInvalid, fmt.Errorf("%s is in the commit group; first run `emberline voters remove %[1]s` at a voter", v.Name)}
		}
	}
	return err
}

// isCalled lets a name be given without its site.
func isCalled(name, given string) bool { return name == given || strings.HasPrefix(name, given+"@") }

type revokeTokenCmd struct {
	Target   string `arg:"" name:"id" help:"The token's id, or the token itself."`
	Identity string `type:"path" placeholder:"DIR" help:"This replica's keys, to read a token with. Default: identity in the home."`
	revokeFlags
}

func (c *revokeTokenCmd) Run(ctx context.Context, h home) error {
	if _, isID := state.ParseKeyID(c.Target); !isID {
		id, err := loadIdentity(c.Identity)
		if err != nil {
			return err
		}
		caller, err := id.VerifyBy(func() (never time.Time) { return }, c.Target) // expired here, it may still be good elsewhere
		if err != nil {
			return exitError{exitInvalid, errors.Join(errors.New("give a token's id or a valid token"), err)}
		}
		c.Target, c.Note = caller.Token.ID.String(), cmp.Or(c.Note, caller.Name)
	}
	return c.at(h, func(d *desk) error { return c.submit(ctx, d, client.Revoke{Token: c.Target}) })
}

type revokeNameCmd struct {
	Holder string `arg:"" name:"name" help:"The name in the tokens, in full, as a booking shows it under By."`
	revokeFlags
}

func (c *revokeNameCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error { return c.submit(ctx, d, tokensSoFar(c.Holder)) })
}
