package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/model"
	"emberline/internal/long"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/register"
)

// A workday is a few running bookings whose crews and dispatcher drive among cut-off sites. It has only the rules and
// the model, since a whole simulation seldom lets hours pass between two edits that then change places.
type workday struct {
	*rand.Rand
	now      schema.Minute
	rules    booking.Rules
	tables   *state.Tables
	model    *model.Model
	log      []entry
	sites    [3]outpost
	ids      int
	bookings []string
	lastEdit map[string]string // by booking
	story    []string
	limited  bool   // the tenders have a duty limit
	requests bool   // see unfilled_test.go
	epoch    uint64 // unless it is zero, each session takes a new CLIENT now and then
}

type outpost struct {
	committed *state.Tables
	view      *state.Overlay
	waiting   []*bayou.Write
	seq       uint64
}

func (d *workday) id(by schema.Author) string {
	d.ids++
	if d.epoch > 0 {
		return fmt.Sprint("app", d.epoch, ".by=", by.Name, ":", d.ids)
	} else if d.requests {
		return fmt.Sprint("app.by=", by.Name, ":", d.ids)
	}
	return fmt.Sprint(by.Name, ":", d.ids)
}

func (d *workday) needs() (needs []booking.Need) {
	unit := func() string { return fmt.Sprint("T-", d.IntN(5)) }
	for range 1 + d.IntN(5)/4 {
		start := d.now - 30 + schema.Minute(30*d.IntN(3))
		n := booking.Need{Resource: unit(), Window: schema.Window{Start: start, End: start + schema.Minute(60+30*d.IntN(6))}}
		if d.IntN(3) == 0 {
			n.Else = []booking.Fallback{{Resource: unit()}}
		}
		needs = append(needs, n)
	}
	return needs
}

func (d *workday) draw(id string, by schema.Author) booking.Request {
	r := booking.Request{Op: booking.Book, Needs: d.needs(), Keep: d.IntN(5) > 0, By: by}
	if len(d.bookings) == 0 || d.IntN(6) == 0 {
		if by.Rights == schema.Dispatcher && len(d.bookings) > 0 {
			r.Divert = []string{d.bookings[len(d.bookings)-1]}
		}
		d.bookings, d.lastEdit[id] = append(d.bookings, id), id
		return r
	}
	r.Op, r.Booking = booking.Amend, d.bookings[max(0, len(d.bookings)-1-d.IntN(2))]
	switch roll := d.IntN(12); {
	case roll == 0:
		r.Op, r.Needs, r.Keep = booking.Cancel, nil, false
	case roll < 3:
		r.Op, r.Needs, r.Keep, r.At = booking.Release, nil, false, schema.Minute(d.IntN(2))*(d.now-60+schema.Minute(d.IntN(200)))
	case roll < 5 && by.Rights == schema.Dispatcher:
		r.For, r.Needs = "e41", r.Needs[:d.IntN(2)]
	case roll < 7:
		r.Sets, r.Crew, r.Needs = booking.CrewPart, id, r.Needs[:d.IntN(2)]
	}
	r.Rewrite = r.Op != booking.Release && d.IntN(15) == 0
	if d.IntN(3) == 0 {
		r.IfVersion = d.lastEdit[r.Booking]
	}
	d.lastEdit[r.Booking] = id
	return r
}

func (d *workday) accept(n int, id string, r booking.Request) {
	s := &d.sites[n]
	s.seq++
	r.Site, r.Accepted, r.DatesTicket = fmt.Sprint("site-", n), uint32(d.now)*60, true
	if d.epoch > 0 && (r.HasLines(booking.PastLevel) || r.Op == booking.Plan) {
		r.Lines = []schema.Line{{ID: 7, Epoch: d.epoch}}
	}
	var rules booking.Rules
	w := &bayou.Write{Name: bayou.Name{Stream: bayou.Stream(n + 1), Seq: s.seq}, ID: id}
	rules.Offer(s.view, w.Name, id, &r, booking.Setting{Committed: s.committed})
	w.Body = r.Encode()
	result, _ := rules.Decide(s.view, w)
	s.view.Apply(uint64(w.Stream), w.Seq, id, result)
	s.waiting = append(s.waiting, w)
}

// connect commits a site's writes, and brings it up to date.
func (d *workday) connect(n int) error {
	s := &d.sites[n]
	for _, w := range s.waiting {
		if err := d.commit(w); err != nil {
			return err
		}
	}
	s.waiting, s.committed, s.view = nil, d.tables.Fork(), d.tables.Fork().Overlay()
	return nil
}

func (d *workday) commit(w *bayou.Write) error {
	d.rules.Tick(d.now.Time())
	e := entry{accepted: &accepted{Write: w, commit: bayou.CSN(len(d.log) + 1)}, id: w.ID}
	e.result, _ = d.rules.Decide(d.tables, w)
	var res schema.Result
	if err := errors.Join(res.Decode(e.result), e.applyTo(d.tables)); err != nil {
		return err
	}
	e.outcome, e.cause, e.slots = res.Outcome, res.Cause, res.Slots()
	sent := api.EntryOf(&replica.Record{Result: replica.Result{ID: w.ID}, Request: requestOf(w)}, true)
	d.log = append(d.log, e)
	for _, p := range partsAsAccepted(w) {
		d.story = append(d.story, fmt.Sprintln(w.ID, sent.Site, "made", requestOf(w).Made, requestOf(w).Accepted/60, p.Op, p.Booking, p.Needs, p.At, p.For, p.Crew, p.Incident, p.Number, p.Divert, p.Rewrite,
			"if", p.IfVersion, "shown", p.Shown.Slots, p.Shown.Unsettled, "at", d.now, e.outcome, e.cause, e.slots))
	}
	d.model.NoteFailedStep(int(res.FailedStep()))
	if err := d.model.Commit(e.forModel(authored{sent.Write, *sent.By}, &res)); err != nil {
		return err
	} else if booking.Contradicts(w.Body, e.result) {
		return errors.New("the result contradicts its own write")
	}
	for _, id := range d.bookings {
		got, made := d.tables.Booking(id)
		want, _ := d.model.Booking(id)
		if got.Owner != want.Owner || got.Crew != want.Crew || got.Version != want.Version ||
			made && got.Cancelled != (want.Status != client.Active) || !slices.Equal(slotsAsSent(got.Slots), want.Slots) {
			return fmt.Errorf("the booking is %+v, but the model has %+v", got, want)
		}
	}
	if d.requests {
		return d.checkUnfilled()
	}
	return nil
}

func (d *workday) run() error {
	authors := []schema.Author{{Name: "hq", Rights: schema.Dispatcher}, {Name: "e41", Rights: schema.Crew}, {Name: "e41", Rights: schema.Crew}}
	d.rules.Recall(func(c bayou.CSN) (id, body, result string) {
		if e := d.log[c-1]; d.model.Lacked == nil || !d.model.Lacked(uint64(c)) {
			body = e.Body
		}
		return d.log[c-1].id, body, d.log[c-1].result
	})
	err := d.connect(0)
	for n := range 5 {
		d.accept(0, d.id(authors[0]), booking.Request{Op: booking.Put, By: authors[0], Resource: schema.Resource{ID: fmt.Sprint("T-", n), Kind: "tender", InService: true}})
	}
	if chief := (schema.Author{Name: "chief", Rights: schema.Admin}); d.limited {
		d.accept(0, d.id(chief), booking.Request{Op: booking.PutLimit, By: chief, Limit: &register.Limit{ID: "shift", Kind: "tender", Most: 210, Per: 420}})
	}
	err = errors.Join(err, d.connect(0), d.connect(1), d.connect(2))
	for i := 0; i < 24 && err == nil; i++ {
		d.now += schema.Minute(15 * d.IntN(3))
		by, site := authors[d.IntN(len(authors))], d.IntN(len(d.sites))
		if d.epoch > 0 && d.IntN(3) == 0 {
			d.epoch++
		}
		id := d.id(by)
		r := d.draw(id, by)
		if d.requests {
			id, r = d.vary(id, r)
		}
		if d.IntN(5) == 0 && r.Op != booking.Plan {
			id, r = d.id(by), booking.Request{Op: booking.Plan, By: by, Keep: r.Keep, Conditions: []string{""}, Steps: []booking.Step{{ID: id, Request: r}}}
			if d.IntN(2) == 0 {
				other := d.id(by)
				r.Conditions, r.Steps = []string{"", ""}, append(r.Steps, booking.Step{ID: other, Alternative: 1, Request: d.draw(other, by)})
			}
			if r.Validate() != nil { // one step names the other
				continue
			}
		}
		if d.IntN(8) == 0 {
			r.Made = d.now - 20
		}
		if d.accept(site, id, r); site == 0 || d.IntN(4) == 0 {
			err = d.connect(site)
		}
	}
	for n := 0; n < len(d.sites) && err == nil; n++ {
		err = d.connect(n)
	}
	return err
}

func TestTheModelAgreesOnEditsThatOvertakeEachOther(t *testing.T) {
	long.Only(t)
	t.Parallel()
	count, caughtUp := 5000, 0
	if light() {
		count = 300
	}
	for seed := range count {
		d := &workday{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), now: 1000, tables: state.New(), model: model.New(), lastEdit: map[string]string{}}
		if err := d.run(); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, strings.Join(d.story, ""))
		}
		for _, e := range d.log {
			if e.cause == schema.CauseSuperseded && e.outcome != schema.Rejected {
				caughtUp++
			}
		}
	}
	if caughtUp < count/5 {
		t.Errorf("only %d writes counted until a later one", caughtUp)
	}
}

func TestTheModelAgreesOnEditsWhoseRequestsThePrimaryLacks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(long.Count(100, 1000, 5000)) {
		d := &workday{Rand: rand.New(rand.NewPCG(seed, 1)), now: 1000, tables: state.New(), model: model.New(), lastEdit: map[string]string{}, epoch: seed % 2}
		d.model.Lacked = func(c uint64) bool { return c%(1+seed%3) == 0 && c <= uint64(len(d.log)) }
		if err := d.run(); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, strings.Join(d.story, ""))
		}
	}
}

func TestTheModelAgreesOnDelayedWritesUnderADutyLimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(long.Count(100, 1000, 5000)) {
		d := &workday{Rand: rand.New(rand.NewPCG(seed, 2)), now: 1000, tables: state.New(), model: model.New(), lastEdit: map[string]string{}, limited: true}
		if err := d.run(); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, strings.Join(d.story, ""))
		}
	}
}
