package stories

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/trust"
)

// A story draws what its people do. It has units and people of its own, so no other story bears on it.
type story struct {
	*fire
	record
	mishaps
	dice *rand.Rand

	first, relief, rival, dispatcher *person
	units                            []string
	heldUnit                         string

	dispatches, clashes, pends, retries, asksAgain bool
	begins, size                                   int // the hour of the first book, and its number of units

	number     string // of the request; if the first book gave none, its id
	incident   string // the last that a crew has named
	handedOver bool
	// wish is the time for which the first crew wants a unit, and leave is what others have left of that.
	// An edit only ever narrows them, so they hold in whichever order the edits arrive.
	wish, leave span
}

// A span is some hours.
type span struct{ start, end int }

func newStory(f *fire, seed uint64) (*story, error) {
	s := &story{fire: f, record: record{calendar: f.calendar, seed: seed, weather: &f.weather}, mishaps: mishaps{stolenAt: -1}, dice: rand.New(rand.NewPCG(seed, 2)), incident: "F", leave: span{0, horizon}}
	for _, letter := range "abc" {
		s.units = append(s.units, fmt.Sprintf("%c-%d", letter, seed))
	}
	s.heldUnit = fmt.Sprintf("held-%d", seed)
	s.dispatches, s.clashes, s.pends, s.retries, s.asksAgain = s.chance(.5), s.chance(.5), s.chance(.15), s.chance(.3), s.chance(.4)
	if s.begins, s.size = s.dice.IntN(2), 1; s.chance(.1) {
		s.size = 2
	}
	if s.chance(.5) {
		s.number = fmt.Sprintf("E-%d", seed)
	}
	issuer := pick(s, "", "@"+siteNames[ridge])
	habit := pick(s, acknowledges, acknowledges, acknowledges, acknowledges, acknowledges, onlyReads, onlyReads, onlyReads, onlyReads, neverLooks)
	newCrew := func(name string) *person {
		return &person{name: fmt.Sprintf("%s-%d%s", name, seed, issuer), at: s.somewhere(), habit: habit, beliefs: map[string]belief{}}
	}
	s.first, s.relief, s.rival = newCrew("first"), newCrew("relief"), newCrew("rival")
	s.rival.at = pick(s, office, office, s.rival.at)
	s.dispatcher = &person{name: fmt.Sprintf("%s%d", dispatcherPrefix, seed), at: s.somewhere()}
	var err error
	for _, p := range s.crews() {
		if p.token, err = f.authority.Token(p.name, trust.Crew, time.Time{}); err != nil {
			return nil, err
		}
	}
	s.dispatcher.token, err = f.authority.Token(s.dispatcher.name, trust.Dispatcher, time.Time{})
	return s, err
}

const dispatcherPrefix = "dispatch-"

func (s *story) crews() []*person         { return []*person{s.first, s.relief, s.rival} }
func (s *story) chance(p float64) bool    { return s.dice.Float64() < p }
func (s *story) between(min, max int) int { return min + s.dice.IntN(max-min+1) }
func (s *story) somewhere() place         { return pick(s, office, office, creek, creek, ridge, laptop) }
func pick[T any](s *story, from ...T) T   { return from[s.dice.IntN(len(from))] }

// act moves the people, and has at most one of them write.
func (s *story) act(ctx context.Context) error {
	t := s.hour
	for _, p := range []*person{s.first, s.relief} {
		if s.chance(.2) {
			p.at = s.somewhere()
		}
		if s.chance(.03) {
			p.run++
		}
	}
	if s.chance(.3) {
		s.dispatcher.at = pick(s, office, office, s.first.at, s.somewhere())
	}
	switch {
	case t < s.begins:
		return nil
	case t == s.begins:
		s.wish = span{t + pick(s, 0, 0, 0, 0, 1), t + s.between(4, 12)}
		if s.dispatches && s.chance(.4) {
			return s.book(ctx, s.dispatcher, s.incident)
		}
		return s.book(ctx, s.first, s.incident)
	case s.clashes && s.chance(.15):
		start := t + s.dice.IntN(5)
		need := s.need(pick(s, s.units[0], s.units[0], s.units[1], s.units[2]), span{start, start + s.between(1, 2)})
		return s.write(ctx, s.rival, client.Write{Book: &client.Book{Needs: []client.Need{need}, Incident: "R", Keep: new(true)}})
	case s.retries && s.chance(.15):
		return s.resend(ctx, pick(s, s.first, s.first, s.first, s.relief, s.dispatcher))
	}
	type work struct {
		crew    *person
		booking string
		units   []string
	}
	var live []work
	for _, p := range []*person{s.first, s.relief} {
		for _, id := range s.bookings {
			if units := s.unitsFrom(p.beliefs[id].slots, t); units != nil {
				live = append(live, work{p, id, units})
			}
		}
	}
	if s.asksAgain && !s.handedOver && s.chance(map[bool]float64{true: .5, false: .1}[live == nil]) {
		return s.askAgain(ctx)
	} else if live == nil {
		return nil
	}
	w := pick(s, live...)
	switch dispatch := s.dispatches && s.chance(.25); {
	case dispatch && s.chance(.25):
		s.handedOver = true
		return s.write(ctx, s.dispatcher, client.Write{Amend: &client.Amend{Booking: w.booking, For: pick(s, s.relief, s.relief, s.first).name}})
	case dispatch && s.chance(.1):
		need := s.need(w.units[0], span{t, t + s.between(1, 4)})
		return s.write(ctx, s.dispatcher, client.Write{Book: &client.Book{Needs: []client.Need{need}, For: s.rival.name, Incident: "D", Divert: []string{w.booking}, Keep: new(true)}})
	case dispatch:
		return s.write(ctx, s.dispatcher, s.edit(w.booking, w.units))
	case s.chance(.016):
		need := s.need(pick(s, s.units...), span{s.between(0, t), t + 3})
		return s.write(ctx, w.crew, client.Write{Amend: &client.Amend{Booking: w.booking, Needs: []client.Need{need}, Keep: new(true), Rewrite: true}})
	case s.chance(.4):
		return s.write(ctx, w.crew, s.edit(w.booking, w.units))
	}
	return nil
}

func (s *story) need(unit string, window span) client.Need {
	return client.Need{Resource: unit, Start: s.at(window.start), End: s.at(window.end)}
}

// needs asks for the first of some units, perhaps with the last as a fallback.
func (s *story) needs(units []string, window span) (needs []client.Need) {
	for _, unit := range units[:s.size] {
		needs = append(needs, s.need(unit, window))
	}
	if s.chance(.4) {
		needs[0].Else = []client.Fallback{{Resource: units[2]}}
	}
	return needs
}

func (s *story) shuffled() []string {
	units := slices.Clone(s.units)
	s.dice.Shuffle(len(units), func(i, j int) { units[i], units[j] = units[j], units[i] })
	return units
}

// book asks for the rest of what the first crew wishes, under the number of the request.
func (s *story) book(ctx context.Context, p *person, incident string) error {
	units := slices.Clone(s.units)
	if s.bookings != nil {
		units = s.shuffled()
	}
	if p.at == creek && s.chance(.3) {
		units[0] = s.heldUnit
	}
	book := &client.Book{Needs: s.needs(units, span{max(s.wish.start, s.hour), s.wish.end}), Incident: incident, Request: s.number, Keep: new(s.chance(.9))}
	if p == s.dispatcher {
		book.For = s.first.name
	}
	w := client.Write{ID: p.newID(), Book: book}
	if s.bookings = append(s.bookings, w.ID); s.number == "" {
		s.number = w.ID
	}
	return s.write(ctx, p, w)
}

// askAgain books under the request once more. The crew may have lost its unit, may have cancelled it, or may have radioed dispatch as well.
func (s *story) askAgain(ctx context.Context) error {
	last := s.events[len(s.events)-1]
	switch {
	case len(s.bookings) == 1 && last.by == s.first.name && last.first == nil && last.write.Cancel != nil && last.succeeded():
		s.wish = span{s.hour, s.hour + s.between(2, 8)}
	case max(s.wish.start, s.hour) >= s.wish.end:
		return nil
	case s.dispatches && s.chance(.5):
		return s.book(ctx, s.dispatcher, pick(s, s.incident, s.incident, "F"))
	}
	return s.book(ctx, s.first, s.incident)
}

// edit draws a change of a booking that has some units.
func (s *story) edit(booking string, units []string) client.Write {
	t, amend := s.hour, &client.Amend{Booking: booking}
	label := new(fmt.Sprint("F", t))
	switch k := s.dice.Float64(); {
	case k < .25:
		start := t + pick(s, 0, 0, 0, 0, 0, 0, 1, 2)
		if amend.Needs, amend.Keep = s.needs(s.shuffled(), span{start, start + s.between(1, 8)}), new(true); s.chance(.2) {
			amend.Incident = label
		}
	case k < .45:
		window := span{t, t + s.between(1, 8)}
		for _, unit := range units {
			amend.Needs, amend.Keep = append(amend.Needs, s.need(unit, window)), new(true)
		}
	case k < .68:
		amend.Incident = label
	case k < .78:
		return client.Write{Release: &client.Release{Booking: booking}}
	case k < .92:
		return client.Write{Release: &client.Release{Booking: booking, At: s.at(t + s.between(1, 4))}}
	default:
		return client.Write{Cancel: &client.Cancel{Booking: booking}}
	}
	return client.Write{Amend: amend}
}

// write sends a new write. An edit may go as the one step of a plan, and any answer may be lost.
func (s *story) write(ctx context.Context, p *person, w client.Write) error {
	if w.ID == "" {
		w.ID = p.newID()
	}
	e := &event{write: w, sent: w}
	e.lost = s.retries && !e.rewrites() && s.chance(.15)
	if w.Book == nil {
		if s.chance(.12) {
			e.sent = client.AllOrNone(w.Step())
			e.sent.ID, e.sent.Keep = p.newID(), new(true)
		}
		s.noteEdit(p, e)
	}
	e.urgent = s.isUrgent(e.sent)
	return s.send(ctx, p, e, s.strict(p, e))
}

func (s *story) person(name string) *person {
	people := append(s.crews(), s.dispatcher)
	return people[slices.IndexFunc(people, func(p *person) bool { return p.name == name })]
}

func (s *story) strict(p *person, e *event) bool {
	return s.pends && p != s.dispatcher && !e.rewrites() && s.chance(.5)
}

// noteEdit narrows what is wanted to what an edit leaves, whatever comes of that edit.
func (s *story) noteEdit(p *person, e *event) {
	left := span{0, horizon}
	switch w := e.write; {
	case e.needs() != nil:
		left = span{s.hourOf(e.needs()[0].Start), s.hourOf(e.needs()[0].End)}
	case w.Release != nil && !w.Release.At.IsZero():
		left.end = s.hourOf(w.Release.At)
	case w.Amend == nil:
		left.end = s.hour
	}
	if a := e.write.Amend; a != nil && a.Incident != nil {
		s.incident = *a.Incident
	}
	want := &s.leave
	if p == s.first {
		want = &s.wish
	}
	*want = span{max(want.start, left.start), min(want.end, left.end)}
}

// retry sends a write again whose answer has just been lost, as the clients do: at another place, it says that it is a retry.
func (s *story) retry(ctx context.Context) error {
	if len(s.events) == 0 || !s.events[len(s.events)-1].lost {
		return nil
	}
	e := s.events[len(s.events)-1]
	p := s.person(e.by)
	var opts []client.Option
	if p.at = pick(s, p.at, s.somewhere(), s.somewhere()); p.at != e.at {
		opts = append(opts, client.SentBefore())
	}
	return s.send(ctx, p, &event{write: e.write, sent: e.sent, first: e}, s.strict(p, e), opts...)
}

// resend sends one of a person's writes again that still waits in a dark camp, perhaps from elsewhere, and perhaps without its ticket.
func (s *story) resend(ctx context.Context, p *person) error {
	waiting := slices.DeleteFunc(slices.Clone(s.events), func(e *event) bool {
		return e.by != p.name || e.answer.Ticket == "" || e.lost || e.first != nil || e.rewrites() || s.fire.weather.arrival(e.at, e.hour) <= s.hour
	})
	if len(waiting) == 0 {
		return nil
	}
	first := pick(s, waiting...)
	e := &event{write: first.write, sent: first.sent, first: first, bare: s.chance(.3)}
	if p.at = s.somewhere(); !e.bare {
		e.sent.Ticket = first.answer.Ticket
	}
	return s.send(ctx, p, e, s.strict(p, e))
}
