package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"emberline/client"
	"emberline/internal/exchange"
	"emberline/internal/phrase"
)

type importCmd struct {
	File   *os.File `arg:"" predictor:"file" help:"CSV with the columns id, kind, lat, lon and perhaps tags and in_service, or GeoJSON points. - is standard input."`
	DryRun bool     `help:"Only check the file."`
	waitFlags
	jsonFlag
	clientFlags
}

// imported sums an import up. The writes commit in order, so the last speaks for all.
type imported struct {
	Resources int           `json:"resources"`
	Unchanged int           `json:"unchanged"` // of those, how many needed no write
	Last      client.Result `json:"last,omitzero"`
}

func (c *importCmd) Run(ctx context.Context, h home) error {
	defer c.File.Close()
	fleet, err := exchange.ReadFleet(c.File)
	if err != nil {
		return exitError{exitInvalid, fmt.Errorf("nothing was imported from %s:\n%w", c.File.Name(), err)}
	}
	if c.DryRun {
		return c.print(imported{Resources: len(fleet)}, []string{fmt.Sprintf("%d resources are fit to import.", len(fleet))})
	}
	return c.at(h, func(d *desk) error {
		puts, err := fillIn(ctx, d, fleet)
		if err != nil {
			return err
		}
		sum := imported{Resources: len(fleet), Unchanged: len(fleet) - len(puts)}
		if len(puts) == 0 {
			return c.print(sum, []string{fmt.Sprintf("All %d resources are already as the file has them.", len(fleet))})
		}
		last, err := putFleet(ctx, d, puts)
		if err == nil && c.Wait {
			last, err = c.await(ctx, d, last)
		}
		if err != nil {
			return err
		}
		line := fmt.Sprintf("Imported %d resources: %s.", len(puts), phrase.State(last.State))
		if sum.Last = last; sum.Unchanged > 0 {
			line += fmt.Sprintf(" The other %d were already as the file has them.", sum.Unchanged)
		}
		return errors.Join(c.print(sum, []string{line}), c.failureOf(last))
	})
}

// fillIn returns the resources to put. A put replaces all of a resource, so what a row leaves out
// is filled in from the replica. That replica may not have heard of a change elsewhere, which the
// put would undo. So such a row is dropped if it changes nothing.
func fillIn(ctx context.Context, d *desk, rows []exchange.Row) (puts []client.Resource, err error) {
	partial := func(r exchange.Row) bool { return !r.HasTags || !r.HasService }
	known := map[string]client.Resource{}
	if slices.ContainsFunc(rows, partial) {
		for r, err := range d.Resources(ctx, client.PageSize(client.BatchMax)) {
			if err != nil {
				return nil, err
			}
			known[r.ID] = r.Resource
		}
	}
	filled := 0
	for _, row := range rows {
		switch old, ok := known[row.ID]; {
		case !ok || !partial(row):
			puts = append(puts, row.Resource)
		case !exchange.Same(old, row.Over(old)):
			puts = append(puts, row.Over(old))
			filled++
		}
	}
	if filled == 0 {
		return puts, nil
	}
	status, err := d.Status(ctx)
	if err == nil && status.OutOfTouchS > 0 {
		fmt.Fprintf(os.Stderr, "Warning: this replica is cut off. What the file leaves out for %d resources is taken from what it last heard, "+
			"and will replace any change to their service or tags that is made elsewhere meanwhile.\n", filled)
	}
	return puts, err
}

// putFleet sends as few batches as it can, because each is accepted all or none.
func putFleet(ctx context.Context, d *desk, fleet []client.Resource) (last client.Result, err error) {
	bar := newProgress("Importing", len(fleet))
	defer bar.Finish()
	stored := 0
	for batch := range slices.Chunk(fleet, client.BatchMax) {
		writes := make([]client.Write, len(batch))
		for i := range batch {
			writes[i].PutResource = &batch[i]
		}
		results, err := d.SubmitBatch(ctx, writes)
		if err != nil {
			return last, fmt.Errorf("%d of %d resources are known to be stored, and importing again is harmless: %w", stored, len(fleet), err)
		}
		for i, r := range results {
			if r.Outcome == client.Rejected {
				return r, exitError{exitRejected, fmt.Errorf("%s and perhaps those after it were rejected: %s", batch[i].ID, r.Reason)}
			}
			last = r
		}
		stored += len(batch)
		bar.Set(stored)
	}
	return last, nil
}
