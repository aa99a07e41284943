package stories

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/trust"
)

// Mishaps are what is rarer than a dark camp: carried files, a lost disk, an archive, a stolen phone, urgent writes and hired units.
// They have dice of their own, so that a seed gives the same plain story without them.

// addMishaps draws those that befall a whole fire.
func (w *weather) addMishaps(fire uint64) {
	dice := rand.New(rand.NewPCG(fire, 3))
	for t := 1; t < len(w); t++ {
		now, last := &w[t], w[t-1]
		for _, camp := range []place{ridge, creek} {
			now.carried[camp] = last.dark[camp] && now.dark[camp] && dice.Float64() < .1
		}
		// A reset of a session gives up every write that creek lacks, so none may be waiting at ridge.
		now.wiped = last.dark[creek] && !now.dark[creek] && !now.dark[ridge] && dice.Float64() < .5
	}
	if t := 4 + dice.IntN(hours-3); dice.Float64() < .25 {
		w[t].closes = t - 1 - dice.IntN(2)
	}
}

// mishaps are those of one story.
type mishaps struct {
	luck     *rand.Rand
	hurries  bool    // some writes are urgent
	hired    string  // a unit that each site adds when it first wants it
	stolenAt int     // the hour in which the first crew's token is revoked, or -1
	thief    *person // who has that token
}

func (s *story) addMishaps() {
	s.luck = rand.New(rand.NewPCG(s.seed, 4))
	if s.hurries = s.luck.Float64() < .25; s.luck.Float64() < .2 {
		s.hired = fmt.Sprintf("hired-%d", s.seed)
		s.units[s.luck.IntN(2)] = s.hired
	}
	if s.luck.Float64() < .1 {
		s.stolenAt = s.begins + 1 + s.luck.IntN(hours-2)
	}
}

func (s *story) isUrgent(w client.Write) bool {
	return s.hurries && w.Plan == nil && s.luck.Float64() < .5
}

// hire adds the hired unit at a place that lacks it, as that site spells it, if a write asks for it.
func (s *story) hire(ctx context.Context, e *event) error {
	if s.hired == "" || !slices.ContainsFunc(e.needs(), func(n client.Need) bool { return n.Resource == s.hired }) {
		return nil
	}
	c := s.admin(e.at)
	if _, err := c.Resource(ctx, s.hired); !errors.Is(err, client.ErrNotFound) {
		return err
	}
	spelt := [places]string{office: s.hired, ridge: strings.ToUpper(s.hired), creek: "H" + s.hired[1:]}
	_, err := c.Submit(ctx, addUnit(spelt[e.at.site()]))
	return err
}

func addUnit(id string) client.Write {
	return client.Write{PutResource: &client.Resource{ID: id, Kind: "tender", Lat: 44, Lon: -121.3, InService: true}}
}

// steal revokes the first crew's token when its hour has come, and gives the crew a new one. The thief writes in the camps that have not heard.
func (s *story) steal(ctx context.Context) (err error) {
	if s.hour == s.stolenAt {
		revoke := client.Write{Revoke: &client.Revoke{Token: trust.Claimed(s.first.token).Token.ID.String()}}
		if err := s.commit(ctx, revoke); err != nil {
			return err
		}
		for _, e := range s.events {
			if e.by == s.first.name && s.fire.weather.arrival(e.at, e.hour) > s.hour {
				e.revoked, e.acknowledged = true, false
			}
		}
		s.thief = &person{name: s.first.name, token: s.first.token, run: 1000}
		if s.first.token, err = s.authority.Token(s.first.name, trust.Crew, time.Time{}); err != nil {
			return err
		}
	}
	if s.thief == nil || s.luck.Float64() < .5 {
		return nil
	}
	booking, t := s.bookings[s.luck.IntN(len(s.bookings))], s.hour
	needs := []client.Need{s.need(s.units[s.luck.IntN(len(s.units))], span{t, t + 4})}
	w := []client.Write{
		{Book: &client.Book{Needs: needs, Incident: "T", Keep: new(true)}},
		{Amend: &client.Amend{Booking: booking, Needs: needs, Keep: new(true)}},
		{Amend: &client.Amend{Booking: booking, Incident: new("T")}},
		{Release: &client.Release{Booking: booking}},
	}[s.luck.IntN(4)]
	w.ID = s.thief.newID()
	for _, camp := range []place{ridge, creek} { // so his write has two copies if both are dark
		if s.fire.weather.linked(camp, s.stolenAt) <= t {
			continue
		}
		e := &event{hour: t, by: thiefName, at: camp, write: w, sent: w, urgent: s.luck.Float64() < .5, revoked: true}
		if e.answer, err = s.client(camp, s.thief.token, "").Submit(ctx, w, e.options()...); err != nil && !errors.Is(err, client.ErrDenied) {
			return err
		}
		s.events = append(s.events, e)
	}
	return nil
}

const thiefName = "thief"

// commit makes a write of the administrator at the office, which must take effect.
func (f *fire) commit(ctx context.Context, w client.Write) error {
	r, err := f.admin(office).Submit(ctx, w, client.WaitCommitted(time.Minute))
	if err == nil && (r.Outcome != client.Applied || r.State != client.Committed) {
		err = fmt.Errorf("the administrator's write is %s and %s: %s", r.State, r.Outcome, r.Reason)
	}
	return err
}

// archive closes the first hours, and notes what the sheet pays in them.
func (f *fire) archive(ctx context.Context, before int) error {
	if err := f.commit(ctx, client.Write{Archive: &client.Archive{Before: f.calendar.at(before)}}); err != nil {
		return err
	}
	f.closed = before
	return f.exportHours(ctx, before, func(h *hourRecord, r row) { h.closed = append(h.closed, r) })
}

// carry takes a dark camp's writes to the office. Nothing goes back.
func (f *fire) carry(ctx context.Context, camp place) error {
	var file bytes.Buffer
	if err := f.admin(camp).WriteCarried(ctx, &file); err != nil {
		return err
	}
	_, err := f.admin(office).ReadCarried(ctx, &file)
	f.heals++
	return err
}

// wipe destroys the disk of creek's server, with all that waits there. An empty one takes its place as the link returns.
func (f *fire) wipe(ctx context.Context, ahead time.Duration) error {
	name := f.lab.Replicas()[creek].Name
	if err := errors.Join(f.lab.Wipe(name), f.lab.Heal(siteNames[creek])); err != nil {
		return err
	}
	if err := f.lab.Start(ctx, name); err != nil {
		return err
	}
	f.http.CloseIdleConnections()
	f.clocks[creek] = 0
	return f.setClock(ctx, creek, ahead)
}

// resendDestroyed has everybody reset the session, and send the writes again that went with creek's disk. Acknowledgements stay lost.
func (s *story) resendDestroyed(ctx context.Context) error {
	for _, p := range append(s.crews(), s.dispatcher) {
		if p.session != "" {
			c := s.client(creek, p.token, p.session)
			if err := c.ResetSession(ctx); err != nil {
				return err
			}
			p.session = c.Session()
		}
	}
	var resent []*event
	for _, e := range slices.Clone(s.events) {
		if e.at != creek || e.hour == s.hour || s.fire.weather.arrival(creek, e.hour) < s.hour {
			continue
		}
		if e.by != thiefName && !e.byDispatcher() { // the crew knows that what it had there is gone, and means to look again
			p := s.person(e.by)
			p.doubts = append(p.doubts, e.booking())
		}
		e.destroyed, e.acknowledged = true, false
		if e.by == thiefName || e.lost || e.answer.Ticket == "" || slices.Contains(resent, e.original()) {
			continue
		}
		p, again := s.person(e.by), &event{write: e.write, sent: e.sent, first: e.original(), unheeded: e.rewrites()}
		at := p.at
		p.at, again.sent.Ticket, resent = creek, e.answer.Ticket, append(resent, e.original())
		if err := s.send(ctx, p, again, false); err != nil {
			return err
		}
		p.at = at
	}
	return nil
}
