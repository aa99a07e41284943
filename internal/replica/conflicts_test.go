package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

func TestWriteUnderAMuchContestedIDGetsItsOwnFinalResult(t *testing.T) {
	const id, next = "e41:2", bayou.BlockEntriesMax + 1
	// A crew may not put a resource, and the result of a rejected write has nothing to tell it by.
	put := func(n int) string {
		resource := schema.Resource{ID: fmt.Sprint("T-", n), Kind: "tender"}
		return (&booking.Request{Op: booking.Put, Resource: resource, By: schema.Author{Name: "e41", Rights: schema.Crew}}).Encode()
	}
	for name, c := range map[string]struct {
		body    string
		blind   bool // the laptop has yet to hear of the ID
		outcome schema.Outcome
		commit  bayou.CSN
	}{
		"retry, with only the result": {put(0), false, schema.Rejected, 1},
		"rival, with only the result": {put(next), false, schema.Conflict, next},
		"rival, blind":                {put(next), true, schema.Conflict, next},
	} {
		log, g := newTestPrimary(), newLaptop(t)
		l := g.greeted(server)
		commitAll := func() {
			for _, b := range log.commitAll() {
				g.say(l, wire.Commits{Block: b})
			}
		}
		for n := range next - 1 {
			log.Accept(id, put(n), time.Unix(1e9, 0))
		}
		if !c.blind {
			commitAll()
		}
		ticket := g.submit(new(Session), Submission{ID: id, Body: c.body})
		if c.blind {
			commitAll()
		}
		must(log.Receive(bayou.NewPeer(), []*bayou.Write{g.db.log.FindTentative(id)}))
		commitAll()
		g.run()
		if got := must(g.service.finalResult(new(Session), ticket, 0)); got.Pending || got.Outcome != c.outcome || got.Commit != c.commit {
			t.Errorf("%s: got %+v, want %v at %d", name, got, c.outcome, c.commit)
		}
	}
}
