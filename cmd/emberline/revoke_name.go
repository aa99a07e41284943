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
	"emberline/internal/exchange"
	"emberline/internal/phrase"
	"emberline/internal/trust"
)

type revokeNameCmd struct {
	Holder string   `arg:"" name:"name" optional:"" help:"The name in the tokens, in full, as a booking shows it under By."`
	From   *os.File `env:"-" unshared:"" placeholder:"FILE" predictor:"file" help:"In place of a name: a CSV file with the column name. Each is taken in full, and none is revoked if any is unknown."`
	revokeFlags
}

func (c *revokeNameCmd) Run(ctx context.Context, h home) error {
	if (c.Holder == "") == (c.From == nil) {
		return invalidIf(errors.New("give either a name, or --from"))
	}
	return c.at(h, func(d *desk) error {
		known, err := knownAt(ctx, d, c.Identity, authorCommitsMax)
		if err != nil {
			return err
		} else if c.From != nil {
			return c.revokeAll(ctx, d, known)
		}
		if err := known.addOwners(ctx, d, c.Holder); !c.Force {
			if err = cmp.Or(err, known.checkName(c.Holder)); err != nil {
				return err
			}
		}
		if err := c.submit(ctx, d, tokensSoFar(c.Holder)); err != nil {
			return err
		}
		known.tellOfLeft(ctx, d, c.Holder)
		return nil
	})
}

// namesInFile refuses a file with a name that nobody is known to have.
func (c *revokeNameCmd) namesInFile(ctx context.Context, d *desk, known *targets) (names []string, err error) {
	defer c.From.Close()
	usual := known.names()
	ignored, err := exchange.ReadLeavers(c.From, func(name string) error {
		names = append(names, name)
		if _, found := slices.BinarySearch(usual, name); found || c.Force && trust.IsName(name) {
			return nil
		}
		for _, err := range d.AllowStale(func() {}).Bookings(ctx, client.Filter{Owner: name}, client.PageSize(1)) {
			return err
		}
		return fmt.Errorf("this replica knows no token or booking of %q; give the name in full, as `emberline token list` does, or --force if it is right", name)
	})
	if err != nil {
		return nil, invalidIf(fmt.Errorf("nothing was revoked from %s:\n%w", c.From.Name(), err))
	}
	tellOfIgnored(c.From.Name(), "the names", ignored)
	return names, nil
}

// revocationsAtOnce keeps a batch within the 1 MiB that proxies commonly allow.
const revocationsAtOnce = 2000

func (c *revokeNameCmd) revokeAll(ctx context.Context, d *desk, known *targets) error {
	names, err := c.namesInFile(ctx, d, known)
	if err != nil {
		return err
	}
	revokes := slices.Repeat([]client.Revoke{tokensSoFar("")}, len(names))
	var others, own []client.Write
	for i := range revokes {
		revokes[i].Name, revokes[i].Note = names[i], c.Note
		if w := (client.Write{Revoke: &revokes[i]}); names[i] == client.NameIn(d.file.Bearer) {
			own = append(own, w) // last, or it would bar the rest
		} else {
			others = append(others, w)
		}
	}
	if err := c.checkOwnToken(d, revokes); err != nil {
		return err
	}
	var opts []client.Option
	if c.Wait {
		opts = append(opts, client.WaitCommitted(c.Timeout))
	}
	var results []client.Result
	for batch := range slices.Chunk(append(others, own...), revocationsAtOnce) {
		more, err := d.SubmitBatch(ctx, batch, opts...)
		if results = append(results, more...); err != nil && len(results) == 0 {
			return unsure(err)
		} else if err != nil {
			return despite(err, fmt.Sprintf("%d of %d names are known to be revoked. Repeating the command is harmless.", len(results), len(names)))
		}
	}
	for _, r := range results {
		if err := c.failureOf(r); err != nil {
			return fmt.Errorf("%s: %w; repeating the command is harmless", phrase.Result(r, time.Local), err)
		}
	}
	defer known.tellOfLeft(ctx, d, names...)
	return c.print(d, client.Results{Results: results}, []string{fmt.Sprintf("Revoked the tokens of %d names: %s.", len(names), phrase.State(results[len(results)-1].State))})
}
