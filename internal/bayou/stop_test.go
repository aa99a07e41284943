package bayou

import (
	"errors"
	"testing"
	"time"

	"emberline/internal/schema"
)

func TestALogStopsApplyingAtAResultThatItCannotApply(t *testing.T) {
	result := func(outcome schema.Outcome, e schema.Effect) string {
		return (&schema.Result{Outcome: outcome, Effects: []schema.Effect{e}}).Encode()
	}
	put := func(id string) string {
		return result(schema.Applied, schema.Effect{Kind: schema.PutResource, Resource: schema.Resource{ID: id, Kind: "tender", InService: true}})
	}
	booked := result(schema.Booked, schema.Effect{Kind: schema.PutBooking, Status: schema.StatusActive, Changed: true, Slots: []schema.Slot{{Resource: "T-1", Window: schema.Window{End: 60}}}})
	empty := new(schema.Result).Append(nil)
	unknown := string(schema.AppendText(append(empty[:len(empty)-1], 1, 200), "of a later release"))

	for name, bad := range map[string]string{"an unknown effect": unknown, "a double booking": booked} {
		l := NewLog(nil, 2, nil, func() time.Duration { return 0 }) // commits need no rules
		commit := func(results ...string) {
			b := Block{First: l.head.Commit + 1}
			for i, r := range results {
				seq := uint64(b.First) + uint64(i)
				b.Entries = append(b.Entries, Entry{Name{1, seq}, "a:" + string(rune('0'+seq)), r})
			}
			b.Digest = l.head.Digest.chain(b.Entries)
			if fresh, err := l.Commit(b); err != nil || len(fresh.Entries) != len(results) {
				t.Fatalf("%s: the log took %d entries to store and pass on: %v", name, len(fresh.Entries), err)
			}
		}
		commit(put("T-1"), booked, bad, put("T-2"))
		commit(put("T-3"))

		if err := l.Stopped(); err == nil || errors.Is(err, schema.ErrUnknownEffect) != (bad == unknown) {
			t.Errorf("%s: stopped by %v", name, err)
		}
		view := l.View()
		if shown := view.Committed().Resources("", 9); view.Point().Commit != 2 || len(shown) != 1 || view.IsCommitted(Name{1, 3}) {
			t.Errorf("%s: readers see commit %d, with the fleet %v", name, view.Point().Commit, shown)
		}
		if l.Head().Commit != 5 || !l.IsCommitted(Name{1, 5}) {
			t.Errorf("%s: the head is at commit %d", name, l.Head().Commit)
		}
	}
}
