package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/wire"
)

func TestWriteUnderAMuchContestedIDGetsItsOwnFinalResult(t *testing.T) {
	const id, next = "e41:2", bayou.BlockEntriesMax + 1
	// A crew may not put a resource, and nothing is left of a rejected write to tell it by.
	put := func(n int) string {
		resource := state.Resource{ID: fmt.Sprint("T-", n), Kind: "tender"}
		return (&booking.Request{Op: booking.Put, Resource: resource, By: state.Author{Name: "e41", Rights: state.Crew}}).Encode()
	}
	for name, c := range map[string]struct {
		body    string
		blind   bool // the laptop has yet to hear of the ID, and will get its print
		outcome state.Outcome
		commit  bayou.CSN
	}{
		"retry, with no print": {put(0), false, state.Rejected, 1},
		"rival, with no print": {put(next), false, state.Conflict, next},
		"rival, blind":         {put(next), true, state.Conflict, next},
	} {
		log, sealer := bayou.NewLog(new(rules), booking.NewState(), 7, nil, nil), newTestSealer()
		draft := log.NewDraft(new(rules))
		g := newLaptop(t)
		l := g.greeted(server)
		// Prints can be left out only of a whole range, so that comes as one block.
		commitAll := func(keepPrints bool) {
			all := bayou.Block{First: log.Head().Commit + 1}
			for log.Uncommitted() > 0 {
				for b := range draft.Execute(log.Take(draft, wire.BatchBytesMax)) {
					b.Seal = sealer.seal(b)
					_, trimmed, err := log.Commit(b)
					g.must(err)
					for i := range trimmed {
						trimmed[i].Print = 0
					}
					if !keepPrints {
						b.Entries = trimmed
					}
					all.Entries, all.Digest, all.Seal = append(all.Entries, b.Entries...), b.Digest, b.Seal
				}
			}
			g.must(g.Receive(l, wire.Commits{Block: all}))
		}
		for n := range next - 1 {
			log.Accept(id, put(n), time.Unix(1e9, 0))
		}
		if !c.blind {
			commitAll(false)
		}
		receipt := must(g.Submit(new(Session), []Submission{{ID: id, Body: c.body}}))
		if c.blind {
			commitAll(true)
		}
		must(log.Receive(bayou.NewPeer(), []*bayou.Write{g.log.FindTentative(id)}))
		commitAll(true)
		g.run()
		if got := must(g.FinalResult(new(Session), receipt, 0)); got.Pending || got.Outcome != c.outcome || got.Commit != c.commit {
			t.Errorf("%s: got %+v, want %v at %d", name, got, c.outcome, c.commit)
		}
	}
}
