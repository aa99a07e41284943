package stories

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"emberline/client"
)

// A habit is what a crew does about its list of changes.
type habit int

const (
	acknowledges habit = iota
	onlyReads
	neverLooks
)

// A person is a crew or the dispatcher.
//
// A crew goes by the answer to its last write, or by the last change that it has read. It needs no answer to stop work or to change
// its incident. It takes nothing from a stale read, and from a stale answer only what it had asked for.
// If such an answer has other slots than it expects, it reads the booking when it next can.
type person struct {
	name, token, session string
	run, counter         int // its ids have a CLIENT for each run of its program
	at                   place
	habit                habit

	beliefs map[string]belief        // by booking
	read    map[string]client.Change // the list as it last read it
	looked  outlook                  // when that was
	doubts  []string                 // the bookings that it means to read
}

// A belief is what a crew takes one booking to be.
type belief struct {
	slots    []client.Slot
	incident string
}

// unlisted is the kind of a change that a crew has learnt of by reading the booking.
const unlisted = "unlisted"

// An outlook changes whenever a crew may have news.
type outlook struct {
	at            place
	events, heals int
}

func (p *person) newID() string {
	p.counter++
	return fmt.Sprintf("run%d.by=%s:%d", p.run, p.name, p.counter)
}

// send sends one copy of a write from where the person is, and records it. If the person is strict, a replica that is behind answers pending.
func (s *story) send(ctx context.Context, p *person, e *event, strict bool, opts ...client.Option) error {
	e.hour, e.by, e.at = s.hour, p.name, p.at
	if err := s.hire(ctx, e); err != nil {
		return err
	}
	session := p.session
	if e.bare {
		session = ""
	}
	c := s.client(p.at, p.token, session)
	if !strict {
		c = c.AllowStale(func() { e.stale = true })
	}
	answer, err := c.Submit(ctx, e.sent, append(e.options(), opts...)...)
	if err != nil && !errors.Is(err, client.ErrDenied) {
		return err
	}
	if e.answer = answer; len(answer.Steps) > 0 {
		e.answer = answer.Steps[0]
		e.answer.Ticket = answer.Ticket
	}
	if e.bare {
		p.session = strings.Trim(p.session+","+c.Session(), ",")
	} else if !e.lost {
		p.session = c.Session()
	}
	if e.first == nil {
		e.before = p.beliefs[e.booking()]
	}
	if s.events = append(s.events, e); p != s.dispatcher && !e.lost && !e.unheeded && !s.isOutdated(e) {
		s.heed(p, e)
	}
	return nil
}

// isOutdated reports whether the author of a write has had other word of its booking since the first copy.
func (s *story) isOutdated(e *event) bool {
	return slices.ContainsFunc(s.events[slices.Index(s.events, e.original()):], func(later *event) bool {
		return later.by == e.by && later.booking() == e.booking() && later.original() != e.original() &&
			(later.change != nil || later.succeeded() || later.answer.Outcome == client.Pending)
	})
}

// heed has a crew go by the answer to its latest write. A second answer replaces the first, unless it says nothing.
func (s *story) heed(p *person, e *event) {
	pending := e.answer.Outcome == client.Pending
	if e.first != nil && !e.first.lost && (pending || e.answer.Outcome == "") {
		return
	}
	b, w := e.original().before, e.write
	if w.Book != nil {
		b.incident = w.Book.Incident
	}
	if e.succeeded() || pending && e.needs() == nil {
		switch {
		case w.Cancel != nil:
			b.slots = until(b.slots, s.at(e.original().hour))
		case e.needs() != nil || !pending && !e.stale && !e.bare:
			b.slots = e.answer.Slots
		case w.Release != nil && w.Release.At.IsZero():
			b.slots = until(b.slots, s.at(e.original().hour))
		case w.Release != nil:
			b.slots = until(b.slots, w.Release.At)
		}
		if e.rewrites() {
			s.correct(holder{e.booking(), p.name}, e.answer.Slots)
		}
		if !pending && w.Cancel == nil && !s.sameFrom(s.hour, b.slots, e.answer.Slots) {
			p.doubts = append(p.doubts, e.booking())
		}
	}
	if w.Amend != nil && w.Amend.Incident != nil && (pending || e.succeeded()) {
		b.incident = *w.Amend.Incident
	}
	p.beliefs[e.booking()] = b
}

func until(slots []client.Slot, end time.Time) (left []client.Slot) {
	for _, s := range slots {
		if s.End.After(end) {
			s.End = end
		}
		if s.Start.Before(end) {
			left = append(left, s)
		}
	}
	return left
}

// correct replaces the hours that a crew has worked, as it has said by a rewrite. It has said nothing of their incidents.
func (s *story) correct(who holder, slots []client.Slot) {
	for t := range s.hour {
		h := &s.hours[t]
		incident := ""
		h.worked = slices.DeleteFunc(h.worked, func(l line) bool {
			if l.holder == who {
				incident = l.incident
			}
			return l.holder == who
		})
		for _, unit := range s.unitsIn(slots, t) {
			h.worked = append(h.worked, line{who, unit, incident})
		}
	}
}

// readChanges has each crew that looks read its list. After the last hour, all crews of every other story acknowledge theirs.
func (s *story) readChanges(ctx context.Context) error {
	for _, p := range s.crews() {
		habit, now := p.habit, outlook{p.at, len(s.events), s.heals}
		if s.hour == hours && s.seed%2 == 0 {
			habit = acknowledges
		} else if habit == neverLooks || p.looked == now || len(s.events) == 0 {
			continue
		}
		if err := s.readChangesOf(ctx, p, habit == acknowledges); err != nil {
			return err
		}
		p.looked = outlook{p.at, len(s.events), s.heals}
	}
	return nil
}

func (s *story) readChangesOf(ctx context.Context, p *person, acknowledge bool) error {
	stale := false
	c := s.client(p.at, p.token, p.session).AllowStale(func() { stale = true })
	changes, err := client.Collect(c.Changes(ctx, client.Filter{Mine: true, Apart: true}, client.Timeout(time.Minute)))
	if err != nil || stale {
		return err
	}
	listed := map[string]client.Change{}
	for _, change := range changes {
		if listed[change.Booking] = change; change.Kind == client.ChangePending {
			return fmt.Errorf("%v can't tell the change of %s, though it has settled", p.at, change.Booking)
		}
	}
	// A change that has left the list unacknowledged sends the crew to the booking itself too.
	news, doubts := slices.Clone(changes), slices.AppendSeq(p.doubts, maps.Keys(p.read))
	slices.Sort(doubts)
	for _, id := range slices.Compact(doubts) {
		if _, still := listed[id]; !still {
			b, err := c.Booking(ctx, id, client.Timeout(time.Minute))
			if err != nil && !errors.Is(err, client.ErrNotFound) {
				return err
			}
			if b.Owner != p.name {
				b.Slots, b.Incident = nil, p.beliefs[id].incident
			}
			news = append(news, client.Change{Booking: id, Kind: unlisted, State: b.State, Now: b.Slots, Incident: b.Incident})
		}
	}
	for _, change := range news {
		if old, ok := p.read[change.Booking]; !ok || old.Mark != change.Mark || p.doubts != nil {
			s.events = append(s.events, &event{hour: s.hour, by: p.name, at: p.at, change: &change, acknowledged: acknowledge && change.Mark != ""})
			p.beliefs[change.Booking] = belief{change.Now, change.Incident}
		}
	}
	if p.read, p.doubts = listed, nil; acknowledge {
		clear(p.read)
		for _, seen := range client.SeenWrites(changes) {
			seen.ID = p.newID()
			if _, err := c.Submit(ctx, seen); err != nil {
				return err
			}
		}
	}
	p.session = c.Session()
	return nil
}

// work notes what the crews go by in this hour.
func (s *story) work() {
	h := &s.hours[s.hour]
	for _, p := range s.crews() {
		for _, id := range slices.Sorted(maps.Keys(p.beliefs)) {
			for _, unit := range s.unitsIn(p.beliefs[id].slots, s.hour) {
				h.worked = append(h.worked, line{holder{id, p.name}, unit, p.beliefs[id].incident})
			}
		}
	}
	h.wanted = max(s.wish.start, s.leave.start, s.hour) < min(s.wish.end, s.leave.end)
}
