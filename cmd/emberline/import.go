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
		writes, err := writesFor(ctx, d, fleet)
		if err != nil {
			return err
		}
		sum := imported{Resources: len(fleet), Unchanged: len(fleet) - len(writes)}
		if len(writes) == 0 {
			return c.print(sum, []string{fmt.Sprintf("All %d resources are already as the file has them.", len(fleet))})
		}
		last, err := sendFleet(ctx, d, writes)
		if err == nil && c.Wait {
			last, err = c.await(ctx, d, last)
		}
		if err != nil {
			return err
		}
		line := fmt.Sprintf("Imported %d resources: %s.", len(writes), phrase.State(last.State))
		if sum.Last = last; sum.Unchanged > 0 {
			line += fmt.Sprintf(" The other %d were already as the file has them.", sum.Unchanged)
		}
		return errors.Join(c.print(sum, []string{line}), c.failureOf(last))
	})
}

// moveLevel is the rules level from which a write can change a position alone.
const moveLevel = 2

// writesFor returns the writes that make the fleet as the rows have it. A put replaces all of a resource,
// so what a row leaves out is filled in from the replica. That replica may not have heard of a change
// elsewhere, which the put would undo. So such a row is dropped if it changes nothing, and is a move if
// it changes only the position.
func writesFor(ctx context.Context, d *desk, rows []exchange.Row) (writes []client.Write, err error) {
	partial := func(r exchange.Row) bool { return !r.HasTags || !r.HasService }
	known := map[string]client.Resource{}
	var status client.Status
	if slices.ContainsFunc(rows, partial) {
		for r, err := range d.Resources(ctx, client.PageSize(client.BatchMax)) {
			if err != nil {
				return nil, err
			}
			known[r.ID] = r.Resource
		}
		if status, err = d.Status(ctx); err != nil {
			return nil, err
		}
	}
	filled := 0
	for _, row := range rows {
		old, ok := known[row.ID]
		wanted, moved := row.Over(old), old
		moved.Lat, moved.Lon = row.Lat, row.Lon
		switch {
		case !ok || !partial(row):
			writes = append(writes, client.Write{PutResource: &row.Resource})
		case exchange.Same(old, wanted):
		case exchange.Same(moved, wanted) && status.Level >= moveLevel:
			writes = append(writes, client.Write{Move: &client.Move{Resource: row.ID, Lat: row.Lat, Lon: row.Lon}})
		default:
			writes = append(writes, client.Write{PutResource: &wanted})
			filled++
		}
	}
	if filled > 0 && status.OutOfTouchS > 0 {
		fmt.Fprintf(os.Stderr, "Warning: this replica is cut off. What the file leaves out for %d resources is taken from what it last heard, "+
			"and will replace any change to their service or tags that is made elsewhere meanwhile.\n", filled)
	}
	return writes, nil
}

// sendFleet sends as few batches as it can, because each is accepted all or none.
func sendFleet(ctx context.Context, d *desk, fleet []client.Write) (last client.Result, err error) {
	bar := newProgress("Importing", len(fleet))
	defer bar.Finish()
	stored := 0
	for batch := range slices.Chunk(fleet, client.BatchMax) {
		results, err := d.SubmitBatch(ctx, d.number(batch...))
		if err != nil {
			return last, fmt.Errorf("%d of %d resources are known to be stored, and importing again is harmless: %w", stored, len(fleet), err)
		}
		for i, r := range results {
			if r.Outcome == client.Rejected {
				return r, exitError{exitRejected, fmt.Errorf("%s and perhaps those after it were rejected: %s", resourceOf(batch[i]), r.Reason)}
			}
			last = r
		}
		stored += len(batch)
		bar.Set(stored)
	}
	return last, nil
}

func resourceOf(w client.Write) string {
	if w.Move != nil {
		return w.Move.Resource
	}
	return w.PutResource.ID
}
