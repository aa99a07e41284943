package torture

import (
	"context"
	"errors"
	"fmt"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/drift"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// checkDrift applies a voter's log with and without the short cut, and compares after each page what its commits are about.
// A replica's digest leaves most of that out.
func (l *line) checkDrift(ctx context.Context, voter cluster.Replica) error {
	got, want := state.New(), drift.Reference()
	for {
		var page struct{ Entries []client.Entry }
		if err := l.get(ctx, fmt.Sprintf("%s%s?after=%d&limit=%d&rows=true", voter.URL, resultsRoute, got.Head(), logPageSize), &page); err != nil || len(page.Entries) == 0 {
			return err
		}
		rows := make([]string, len(page.Entries))
		for i, e := range page.Entries {
			name, err := api.NameOf(e.Position)
			if err == nil {
				rows[i], err = api.RowOf(e)
			}
			for _, t := range []*state.Tables{got, want} {
				err = errors.Join(err, t.Apply(e.Commit, uint64(name.Stream), name.Seq, e.Result.ID, rows[i]))
			}
			if errors.Is(err, schema.ErrUnknownEffect) { // the run has gone on to a later release
				return nil
			} else if err != nil {
				return fmt.Errorf("apply commit %d of %s: %w", e.Commit, voter.Name, err)
			}
		}
		for i, e := range page.Entries {
			if err := drift.Check(got, want, e.Result.ID, rows[i]); err != nil {
				return fmt.Errorf("the short cut has left another state at commit %d: %w", got.Head(), err)
			}
		}
	}
}
