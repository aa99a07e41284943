package sim

import (
	"fmt"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
)

// A batch is the writes that a replica accepted in one call.
type batch struct {
	first, last bayou.Name
	machine     *machine
	disk        *disk
}

func (p *process) noteBatch(writes []*bayou.Write) {
	if n := len(writes); n > 1 {
		p.world.batches = append(p.world.batches, batch{writes[0].Name, writes[n-1].Name, p.machine, p.machine.disk})
		p.unflushed = append(p.unflushed, writes[0].Name)
	}
}

// checkWithheld runs at the last moment of a sync, on the first writes of the batches in it. A batch
// that has left before then is seldom cut in two by a crash, so checkBatches alone would miss it.
func (p *process) checkWithheld(batches []bayou.Name) {
	for _, first := range batches {
		for _, m := range p.world.machines {
			if o := m.process; o != nil && (o != p && o.log().Held(first.Stream) >= first.Seq || o.log().IsCommitted(first)) {
				p.violate("batch", "has let write %v reach %s before its batch was on disk", first, m.label)
			}
		}
	}
}

// checkBatches runs once the cluster has settled. Only the loss of the disk that had a batch can
// leave it half committed.
func (w *world) checkBatches() {
	for _, b := range w.batches {
		switch done := w.ledger.committed[b.first.Stream]; {
		case done < b.first.Seq:
			w.tally["batches lost whole"]++
		case done < b.last.Seq && b.machine.disk == b.disk && !b.machine.dead() && !b.machine.stolen():
			w.violate("batch", "%s accepted writes %v to %v in one call, and only those up to %d have committed",
				b.machine.label, b.first, b.last, done)
		}
	}
}

// startCostlyBatch has one client send writes that keep the primary busy for so long that sites
// must take turns.
func (w *world) startCostlyBatch() {
	w.afterFault(w.between(2*time.Second, w.Stormy), func() {
		c := w.addClient("planner", pick(w.chance, w.machines...), 50)
		for i := range costlyWrites {
			c.unsure = append(c.unsure, w.requests.costly(fmt.Sprint(costlyPrefix, i)))
		}
	})
}

const costlyWrites, costlyPrefix = 12, "plan:"

// costly returns a request whose conditions are long and new, and so have to be compiled.
func (r *requests) costly(id string) sent {
	need := r.needs(hoursContested)[0]
	need.Resource, need.Else = "", nil
	for range 12 {
		where := fmt.Sprint(strings.Repeat("lat>99||", 40), "lat>", 100+r.IntN(1<<30))
		need.Else = append(need.Else, client.Fallback{Kind: "tender", WithinKM: 100, Near: &client.Point{Lat: 44, Lon: -121}, Where: where})
	}
	need.Else = append(need.Else, client.Fallback{Resource: r.resource()})
	return r.submission(&client.Write{ID: id, Book: &client.Book{Needs: []client.Need{need}}})
}
