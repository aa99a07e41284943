package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
	"emberline/internal/profile"
	"emberline/internal/schema"
	"emberline/internal/trust"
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
	Note     string `env:"-" help:"Why, for the list."`
	Force    bool   `env:"-" help:"Take the target exactly as it is typed, even if this replica doesn't know it or your own token goes with it."`
	Identity string `type:"path" placeholder:"DIR" help:"This replica's keys, to read tokens with. Default: identity in the home."`
	waitFlags
	jsonFlag
	clientFlags
}

// submit sends revocations, all or none, and reports their results. The note of each says whose key or token it names, if that is known.
func (f *revokeFlags) submit(ctx context.Context, d *desk, revokes ...client.Revoke) error {
	var opts []client.Option
	if err := f.checkOwnToken(d, revokes); err != nil {
		return err
	} else if f.Wait && d.losesTokenTo(revokes) { // it can't ask for the result afterwards
		opts = append(opts, client.WaitCommitted(f.Timeout))
	}
	writes := make([]client.Write, len(revokes))
	for i := range revokes {
		writes[i].Revoke = new(revokes[i])
		writes[i].Revoke.Note = cmp.Or(f.Note, revokes[i].Note)
	}
	results, err := d.SubmitBatch(ctx, writes, opts...)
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
		what := phrase.Revoke(revokes[i], time.Local)
		if revokes[i].Name == "" && revokes[i].Note != "" {
			what += " (" + revokes[i].Note + ")"
		}
		if err := f.print(d, r, []string{phrase.Result(r, time.Local), what}); err != nil {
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

func (f *revokeFlags) checkOwnToken(d *desk, revokes []client.Revoke) error {
	if !f.Force && d.losesTokenTo(revokes) {
		return exitError{exitInvalid, errors.New("nothing was revoked, since that would shut out the token that you are using; " +
			"first issue one under another name with `emberline token NAME --rights admin`, or give --force")}
	}
	return nil
}

// losesTokenTo reports whether any of some revocations shuts out the desk's own token.
func (d *desk) losesTokenTo(revokes []client.Revoke) bool {
	own := trust.Claimed(d.file.Bearer)
	return slices.ContainsFunc(revokes, func(r client.Revoke) bool {
		return r.Token != "" && r.Token == own.Token.ID.String() || r.Name != "" && r.Name == own.Name && int64(own.Issued) < r.IssuedBefore.Unix()
	})
}

// tokensSoFar waits for the next whole second. No token is then on the wrong side of it, by
// this machine's clock.
func tokensSoFar(name string) client.Revoke {
	next := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(next))
	return client.Revoke{Name: name, IssuedBefore: next.UTC()}
}

type revokeReplicaCmd struct {
	Replica string `arg:"" help:"Its key, or the name of a voter that you have removed. Any other name is answered with the key."`
	Issued  bool   `env:"-" help:"Also every laptop and token that it has signed. Give this for a stolen server."`
	revokeFlags
}

func (c *revokeReplicaCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		known, err := knownAt(ctx, d, c.Identity, authorCommitsMax)
		if err != nil {
			return err
		}
		key, err := known.key(c.Replica, c.Force)
		if err != nil {
			return err
		}
		if err := known.checkNotVoting(key.Key); err != nil {
			return err
		}
		revokes := []client.Revoke{{Replica: key.Key, Issued: c.Issued, Note: key.Name}}
		successor := func(k client.Key) bool { return k.Name == key.Name && k.Key != key.Key && !k.Revoked }
		if key.Name == "" || slices.ContainsFunc(known.keys, successor) {
			fmt.Fprintln(os.Stderr, "This leaves the token that it got when it joined. See `emberline revoke find NAME`.")
		} else {
			joined := tokensSoFar(key.Name)
			if last := known.lastTokenAt(key); !last.IsZero() {
				joined.IssuedBefore = last.Add(time.Second)
				fmt.Fprintf(os.Stderr, "This leaves any later tokens of %s, since a replacement may have been enrolled. If not, also run `emberline revoke name %[1]s`.\n", key.Name)
			}
			joined.Note = key.Name
			if revokes = append(revokes, joined); !d.losesTokenTo(revokes) {
				slices.Reverse(revokes) // the key may shut out the very laptop that takes these writes
			}
		}
		return c.submit(ctx, d, append(revokes, c.firstToken(d, key)...)...)
	})
}

// firstToken returns the revocation of the administrator's token that init made, if that is on the machine with this key.
//
// An older cluster has no record of which voter that is. There a stolen voter is taken to have it, and so is any
// voter if the caller has a later token of that name. The caller's own is spared.
func (c *revokeReplicaCmd) firstToken(d *desk, key client.Key) []client.Revoke {
	const name = trust.FirstTokenName
	if id, err := trust.LoadIdentity(c.Identity); err == nil {
		founder, token, known := id.Founder()
		if _, otherCluster := id.Verify(d.file.Bearer); known && otherCluster == nil {
			if founder.String() != key.Key {
				return nil
			}
			return []client.Revoke{{Token: token.String(), Note: name}}
		}
	}
	switch own := trust.Claimed(d.file.Bearer); {
	case key.Role != trust.Voter:
	case own.Name == name:
		fmt.Fprintf(os.Stderr, "This spares the token that you are using. If that was on %s too, issue one under another name, and with it run `emberline revoke name %s`.\n", key.Name, name)
		return []client.Revoke{{Name: name, IssuedBefore: time.Unix(int64(own.Issued), 0).UTC()}}
	case c.Issued:
		return []client.Revoke{tokensSoFar(name)}
	default:
		fmt.Fprintf(os.Stderr, "If `emberline init` ran on %s, this leaves the administrator's token in its home. Then also run `emberline revoke name %s`.\n", key.Name, name)
	}
	return nil
}

// checkNotVoting keeps to the order that works: a member of the commit group is not shut out.
func (t *targets) checkNotVoting(key string) error {
	for _, v := range t.voters {
		if v.Key == key && v.Standing != client.StandingWaiting && v.Standing != client.StandingRemoved {
			return exitError{exitInvalid, fmt.Errorf("%s is in the commit group; first run `emberline voters remove %[1]s` at a voter", v.Name)}
		}
	}
	return nil
}

type revokeTokenCmd struct {
	Target string `arg:"" name:"id" help:"The token's id, or the token itself."`
	revokeFlags
}

func (c *revokeTokenCmd) Run(ctx context.Context, h home) error {
	if _, isID := schema.ParseKeyID(c.Target); !isID {
		id, err := loadIdentity(c.Identity)
		if err != nil {
			return err
		}
		caller, err := id.VerifyBy(func() (never time.Time) { return }, c.Target) // expired here, it may still be good elsewhere
		if err != nil {
			return exitError{exitInvalid, errors.Join(errors.New("give a token's id or a valid token"), err)}
		}
		return c.at(h, func(d *desk) error {
			return c.submit(ctx, d, client.Revoke{Token: caller.Token.ID.String(), Note: caller.Name})
		})
	}
	return c.at(h, func(d *desk) error {
		known, err := knownAt(ctx, d, c.Identity, authorCommitsMax)
		if err != nil {
			return err
		}
		holder, err := known.holderOf(c.Target, c.Force)
		if err != nil {
			return err
		}
		if err := c.submit(ctx, d, client.Revoke{Token: c.Target, Note: holder}); err != nil || holder == "" {
			return err
		}
		known.tellOfLeft(ctx, d, holder)
		return nil
	})
}
