package state

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/footprint"
	"emberline/internal/state/spill"
)

// The rules give few of the results that the short cut accepts, so these are drawn freely, about a few bookings.
func TestTheShortCutAgreesOnDrawnResults(t *testing.T) {
	var shortCuts uint64
	for seed := range uint64(150) {
		d := &drawer{rng: rand.New(rand.NewPCG(seed, 0))}
		short, long := New(), New()
		long.follower().longWay = true
		for _, s := range []*Tables{short, long} {
			s.SetSpilling(spill.Policy{Eager: seed%2 == 0})
			s.names.hasLanes, s.writes = seed%3 == 0, new(footprint.Touches)
			commit(t, s, put("A"))
			commit(t, s, put("B"))
			s.Activity([]string{"ana", "bo"}, Activity{}) // which begins an index
		}
		for range 60 {
			id, result := d.next()
			at := short.Head() + 1
			err := short.Apply(at, 1, at, id, result)
			expect.Equal(t, "error", fmt.Sprint(err), fmt.Sprint(long.Apply(at, 1, at, id, result)))
			if err == nil {
				d.ids = append(d.ids, id)
			}
			settled := d.rng.IntN(10) == 0
			expect.Equal(t, fmt.Sprintf("seed %d, after %s %q", seed, id, result), d.portray(short, settled), d.portray(long, settled))
		}
		shortCuts += short.ShortCuts()
	}
	if shortCuts < 2000 {
		t.Errorf("only %d commits took the short cut", shortCuts)
	}
}

type drawer struct {
	rng   *rand.Rand
	ids   []string
	count int
}

func (d *drawer) rarely() bool { return d.rng.IntN(12) == 0 }

func (d *drawer) rare(text string) string {
	if d.rarely() {
		return text
	}
	return ""
}

func (d *drawer) earlier() string {
	if len(d.ids) == 0 {
		return ""
	}
	return d.ids[d.rng.IntN(1+d.rng.IntN(len(d.ids)))]
}

func (d *drawer) slots(count int) (slots []schema.Slot) {
	for range count {
		start := schema.Minute(10 * d.rng.IntN(60))
		slots = append(slots, schema.Slot{Resource: expect.OneOf(d.rng, "A", "B"), Window: schema.Window{Start: start, End: start + expect.OneOf[schema.Minute](d.rng, 5, 10)}, Choice: d.rng.IntN(2)})
	}
	return slots
}

func (d *drawer) next() (id, result string) {
	rng := d.rng
	d.count++
	id = expect.OneOf(rng, fmt.Sprint("c.1:", d.count), fmt.Sprint("c.1:", d.count), fmt.Sprint("loose-", d.count), fmt.Sprint("Mixed-", d.count))
	r := schema.Result{Outcome: expect.OneOf(rng, schema.Booked, schema.Applied, schema.Rejected), Cause: expect.OneOf(rng, schema.CauseNone, schema.CauseHeld), By: cmp.Or(d.rare("bo"), "ana")}
	r.Given.Issued = rng.Uint32N(2)
	row := schema.Effect{Kind: schema.PutBooking, Changed: true, Known: rng.IntN(2) == 0, Crew: expect.OneOf(rng, "", "E"), Incident: d.rare("Fire")}
	row.Status = expect.OneOf(rng, schema.StatusActive, schema.StatusActive, schema.StatusActive, schema.StatusCancelled, schema.StatusDiverted, schema.StatusLost, schema.StatusRefused)
	if row.Status == schema.StatusActive || row.Status.HasEnded() && d.rarely() {
		row.Slots = d.slots(expect.OneOf(rng, 1, 1, 2))
	}
	row.Booking = expect.OneOf(rng, "", d.earlier(), d.earlier())
	row.Note, row.Owner, row.Maker, row.Noted, row.Version = d.rare("n"), d.rare("cy"), d.rare("cy"), d.rare(d.earlier()), d.rare(d.earlier())
	row.Request = d.rare(expect.OneOf(rng, "E-1", d.earlier(), fmt.Sprint("c.1:", d.count+1)))
	if r.Effects = []schema.Effect{row}; d.rarely() {
		r.Effects[0] = put(expect.OneOf(rng, "A", "B"))
		r.Outcome, r.Effects[0].Resource.InService = schema.Applied, !d.rarely()
	}
	order := schema.Effect{Kind: schema.Order, Parts: expect.OneOf(rng, 0, 1, 2, 2, 2, 1|schema.ByPlan)}
	for line := range expect.OneOf[uint64](rng, 0, 1, 1, 3, 20) {
		order.Lines = append(order.Lines, schema.Line{ID: line, Epoch: rng.Uint64N(4)})
	}
	want := schema.Effect{Kind: schema.PutShortage, Shortage: schema.Shortage{Cause: expect.OneOf(rng, schema.CauseNone, schema.CauseDiverted), Asked: d.slots(rng.IntN(2))}}
	for _, i := range rng.Perm(3)[:rng.IntN(4)] {
		r.Effects = append(r.Effects, [...]schema.Effect{order, want, d.notice(&row)}[i])
	}
	if d.rarely() {
		r.SetBooking(cmp.Or(d.earlier(), "none"))
	} else if d.rarely() {
		r.SetPlaces("\x02\x04")
	}
	return id, r.Encode()
}

func (d *drawer) notice(row *schema.Effect) schema.Effect {
	rng := d.rng
	n := schema.Notice{Booking: row.Booking, Labels: schema.Labels{Owner: d.rare("bo")}, Kind: schema.ChangeKind(rng.IntN(int(schema.Diverted) + 1)), By: d.rare("cy")}
	n.Asked, n.GivesUp = d.slots(rng.IntN(3)/2), d.rarely()
	for range rng.IntN(4) {
		a := schema.Answer{Says: schema.Saying(rng.IntN(4)), Own: rng.IntN(2) == 0, Stands: rng.IntN(4) == 0, Request: rng.Uint32N(2), Until: expect.OneOf(rng, 0, 0, 700, schema.MinuteMax)}
		a.Position, a.Commit, a.Aside = schema.Position{Stream: rng.Uint64N(3), Seq: 5}, rng.Uint64N(3), a.Request != 0 && rng.IntN(2) == 0
		if a.Slots = expect.OneOf(rng, nil, d.slots(1), d.slots(2), slices.Clone(row.Slots)); len(a.Slots) > 0 && d.rarely() {
			a.Slots[0].Choice++
		}
		n.Answers = append(n.Answers, a)
	}
	return schema.Effect{Kind: schema.PutNotice, Notice: n}
}

// portray also has what the tables have noted as changed since the last time, in which each of two ways may repeat itself.
func (d *drawer) portray(s *Tables, settled bool) (all []any) {
	touched := s.writes.Describe(s.names.ids)
	all = append(all, touched, s.Sum(), s.Resources("", 9), s.Activity([]string{"ana", "bo"}, Activity{}).Owners, len(s.clients))
	for _, id := range d.ids {
		k, r := s.find(id)
		row, _ := s.Row(id)
		q := s.Request(cmp.Or(row.Request, id), row.Labels)
		rival, _ := s.Rival(&schema.Row{ID: "other", Labels: row.Labels, Request: cmp.Or(row.Request, id)}, true)
		all = append(all, id, row, s.Standing(id), s.TakenBy(id), s.reach(k, r), s.LostPart(id), s.History(id), rival,
			q.Labels, q.Shortage, append([]schema.KeptWord(nil), q.Words...), s.Notice(id, "ana"), s.Notice(id, "bo"))
		for h := range heads(s.posting(k).text()) {
			all = append(all, h.kind, h.span, s.names.owners.Labels(h.owner))
		}
		for _, target := range []schema.Target{{Table: schema.BookingTable, ID: id}, {Table: schema.ResourceTable, ID: "A"}} {
			if settled {
				parts, looked := s.Superseded(target, "ana", "c.1:20", []schema.Line{{ID: 0, Epoch: 1}, {ID: 2, Epoch: 0}})
				all = append(all, parts, looked)
			}
		}
	}
	for _, w := range s.openShortages() {
		all = append(all, s.names.ids.ID(w.booking), w.fields)
	}
	s.writes.Clear()
	return all
}
