package booking

import (
	"fmt"
	"slices"
	"testing"
)

type placed struct {
	at       Position
	id, body string
}

// A pair is a layer beside a state that has the same commits, and executes the layer's
// writes in the plain way whenever the two are compared.
type pair struct {
	layer   *Layer
	plain   *State
	tail    []placed // in order
	added   uint64
	commits uint64
}

func newPair() *pair { return &pair{layer: NewState().Layer(), plain: NewState()} }

func (p *pair) add(stamp int, id string, r Request) {
	p.added++
	w := placed{Position{uint64(stamp), 1, p.added}, id, r.Encode()}
	p.tail = append(p.tail, w)
	slices.SortFunc(p.tail, func(a, b placed) int { return slices.Compare(a.at[:], b.at[:]) })
	p.layer.Add(w.at, w.id, w.body)
}

func (p *pair) commit(t *testing.T, id, body string, print uint32) {
	t.Helper()
	verdict, _ := p.plain.Execute(id, body)
	p.plain.Undo(0)
	tbody, tverdict, err := new(Trimmer).Trim(body, verdict)
	must(t, err)
	p.commits++
	p.plain.Apply(p.commits, id, tbody, tverdict, print)
	p.layer.Apply(p.commits, id, tbody, tverdict, print)
}

func (p *pair) commitOwn(t *testing.T, i int) {
	t.Helper()
	w := p.tail[i]
	p.commit(t, w.id, w.body, Fingerprint(w.body))
	p.layer.Remove(w.at, w.id)
	p.tail = slices.Delete(p.tail, i, i+1)
}

// clean returns how many writes ran again.
func (p *pair) clean() (redone int) {
	for _, touched := p.layer.Touched(); touched; _, touched = p.layer.Touched() {
		p.layer.Redo()
		redone++
	}
	return redone
}

// compare checks the verdicts and the sum, and then lets read compare the two views.
func (p *pair) compare(t *testing.T, read func(got, want View)) {
	t.Helper()
	p.clean()
	defer p.plain.Undo(0)
	for _, w := range p.tail {
		_, taken := p.plain.Lookup(w.id)
		want, _ := p.plain.Execute(w.id, w.body)
		if body, verdict := p.layer.Tentative(w.id); !taken && (body != w.body || verdict != want) {
			t.Fatalf("the layer gives the id %s to another write", w.id)
		}
		equal(t, "verdict of "+w.id, p.layer.Verdict(w.at, w.id), want)
	}
	equal(t, "sum", p.layer.Sum(), p.plain.Sum())
	if read != nil {
		read(p.layer, p.plain)
	}
}

func (c *crowd) readAll(t *testing.T, got, want View) {
	t.Helper()
	id, resource, at, w, limit := c.target(), c.resource(), c.point(), c.window(), oneOf(c.Rand, 2, 1000)
	answers := func(v View) (all []any) {
		for _, id := range append([]string{id}, c.ids[max(0, len(c.ids)-60):]...) {
			known, isKnown := v.Lookup(id)
			booking, isBooking := v.Booking(id)
			known.Depth, booking.Made.Depth = 0, 0
			all = append(all, known, isKnown, booking, isBooking)
		}
		r, tentative, ok := v.Resource(resource)
		reason := v.Explain(id, &Request{Needs: []Need{{Resource: resource, Window: w}}}, &Verdict{Outcome: Rejected, Cause: CauseHeld})
		return append(all, r, tentative, ok, reason, v.Resources("", 1000), v.Resources(resource, limit),
			v.Holds(resource, allTime, limit), v.Holds(resource, w, limit), v.Free("tender", at, 3000, w, 0, limit))
	}
	equal(t, "answers", answers(got), answers(want))
}

// The crowd moves resources, changes their kinds, tags and service, searches with
// conditions on distance, amends and cancels ahead of bookings, and reuses ids.
func TestLayerEqualsPlainExecution(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, p := newCrowd(seed), newPair()
			lateness, commitOdds, lookOdds := oneOf(c.Rand, 1, 20, 400), 2+c.IntN(8), oneOf(c.Rand, 1, 3, 20)
			for step := range 300 {
				id, r := c.next()
				if c.IntN(commitOdds) == 0 {
					p.commit(t, id, r.Encode(), oneOf(c.Rand, 0, Fingerprint(r.Encode())))
				} else {
					p.add(1+step+c.IntN(lateness), id, r)
				}
				if len(p.tail) > 0 && c.IntN(commitOdds) == 0 {
					p.commitOwn(t, oneOf(c.Rand, 0, c.IntN(len(p.tail))))
				}
				if c.IntN(lookOdds) == 0 {
					p.compare(t, func(got, want View) { c.readAll(t, got, want) })
				}
			}
			for p.clean(); len(p.tail) > 0; {
				p.commitOwn(t, 0)
				equal(t, "writes touched by a commit that went as foreseen", p.clean(), 0)
			}
			p.compare(t, func(got, want View) { c.readAll(t, got, want) })
			for _, r := range p.layer.resources {
				equal(t, "marks left", len(r.holds.periods)+len(r.foundFree.periods)+len(r.foundHeld.periods)+len(r.foundOut.periods), 0)
			}
			equal(t, "puts, pages and revocations left", len(p.layer.puts)+len(p.layer.pages)+len(p.layer.revocations), 0)
		})
	}
}

func putAt(id, kind string, lat, lon float64) Request {
	return Request{Op: Put, By: dispatcher, Resource: Resource{ID: id, Kind: kind, At: PointAt(lat, lon), InService: true}}
}

func TestLayerRedoesOnlyWhatWasTouched(t *testing.T) {
	book := func(resource string, start Minute, fallbacks ...Fallback) Request {
		return Request{Op: Book, Needs: []Need{{resource, Window{start, start + 60}, fallbacks}}}
	}
	for name, c := range map[string]struct {
		commit Request
		redone int
	}{
		"another time":            {book("A", 60), 0},
		"the granted slot":        {book("B", 30), 1},
		"a resource not reached":  {book("C", 0), 0},
		"the blocker cancelled":   {Request{Op: Cancel, Booking: "blocker"}, 1},
		"a move beyond the found": {putAt("C", "tender", 44.03, -121), 0},
		"a move inside it":        {putAt("C", "tender", 44.005, -121), 1},
		"another kind inside it":  {putAt("D", "dozer", 44.005, -121), 0},
		"the anchor moves":        {putAt("A", "tender", 45, -121), 1},
	} {
		p := newPair()
		for id, lat := range map[string]float64{"A": 44, "B": 44.01, "C": 44.02} {
			p.commit(t, "put-"+id, new(putAt(id, "tender", lat, -121)).Encode(), 1)
		}
		p.commit(t, "blocker", new(book("A", 0)).Encode(), 1)
		p.add(1, "search", book("A", 0, Fallback{Kind: "tender", WithinM: 20_000}))
		p.add(2, "named", book("C", 600))
		p.commit(t, "foreign", c.commit.Encode(), 1)
		equal(t, name, p.clean(), c.redone)
		p.compare(t, nil)
	}
}

func TestASearchPassesOverHeldResourcesThatMove(t *testing.T) {
	p := newPair()
	commit := func(id string, r Request) (redone int) {
		p.commit(t, id, r.Encode(), 1)
		defer p.compare(t, nil)
		return p.clean()
	}
	move := func(id string, lat float64) int {
		return commit(fmt.Sprint("put:", p.commits), putAt(id, "tender", lat, -121))
	}
	book := func(resource string, fallbacks ...Fallback) Request {
		return Request{Op: Book, By: dispatcher, Needs: []Need{{resource, Window{0, 60}, fallbacks}}}
	}
	move("wanted", 44)
	move("free", 44.01)
	move("held", 44.02)
	commit("first", book("wanted"))
	commit("second", book("held"))
	p.add(1, "search", book("wanted", Fallback{Kind: "tender", WithinM: 20_000}))

	equal(t, "redone as it comes nearer", move("held", 44.005), 0)
	equal(t, "redone as it leaves", move("held", 44.02), 0)
	redone := 0
	for i := range passedMax {
		redone += move("held", 44.001+0.001*float64(i%2))
	}
	equal(t, "redone to shed its marks", redone, 1)
	equal(t, "redone as the one that it took moves", move("free", 44.003), 1)
	move("held", 44.02)
	equal(t, "redone as the one that it took moves again", move("free", 44.01), 1)
	equal(t, "redone as it comes back", move("held", 44.005), 0)
	equal(t, "redone as it becomes free", commit("cancel", Request{Op: Cancel, By: dispatcher, Booking: "second"}), 1)
}

// Resources far out of reach, but at the same latitude, add to a search's work.
func TestLayerRunsOutOfWorkWherePlainExecutionDoes(t *testing.T) {
	const searches, margin = NeedsMax * (FallbacksMax - 1), 6
	const enough = (WorkMax/searches - workPerSearch + 1) * placesPerWork
	p := newPair()
	put := func(r Request) { p.commit(t, fmt.Sprint("put:", p.commits), r.Encode(), 1) }
	put(putAt("A", "tender", 44, -121))
	for i := range enough + margin {
		put(putAt(fmt.Sprint("D", i), "dozer", 44+float64(i/(enough-margin)), -100))
	}
	fallbacks := append(slices.Repeat([]Fallback{{Kind: "dozer", WithinM: 1}}, FallbacksMax-1), Fallback{Resource: "A"})
	r := Request{Op: Book}
	for i := range Minute(NeedsMax) {
		r.Needs = append(r.Needs, Need{"", Window{i, i + 1}, slices.Clone(fallbacks)})
		for j := range FallbacksMax - 1 {
			r.Needs[i].Else[j].Near = &Point{44 * degree, 0}
		}
	}
	must(t, r.Validate())
	p.add(1, "costly", r)

	var causes []Cause
	for i := enough - margin; i < enough+margin; i += placesPerWork {
		for j := range placesPerWork {
			put(putAt(fmt.Sprint("D", i+j), "dozer", 44, -100))
		}
		p.compare(t, nil)
		var v Verdict
		must(t, v.Decode(p.layer.Verdict(p.tail[0].at, "costly")))
		causes = append(causes, v.Cause)
	}
	equal(t, "causes", slices.Compact(causes), []Cause{CauseNoneNearby, CauseTooCostly})

	for i := range 4 * margin { // it turned these down, but would have had work to spare without them
		put(putAt(fmt.Sprint("D", i), "pump", 44, -100))
	}
	p.compare(t, nil)
}
