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
		last, err := putFleet(ctx, d, fleet)
		if err == nil && c.Wait {
			last, err = c.await(ctx, d, last)
		}
		if err != nil {
			return err
		}
		line := fmt.Sprintf("Imported %d resources: %s.", len(fleet), phrase.State(last.State))
		return errors.Join(c.print(imported{len(fleet), last}, []string{line}), c.failureOf(last))
	})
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
