package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// Writes that were lost with their laptops stay in a session. They must not crowd out the one that is on its way.
func TestAnAmendGuardsAgainstItsSessionsLatestWriteHoweverManyWereLost(t *testing.T) {
	for _, latest := range []bayou.Name{{Stream: 1, Seq: 1}, {Stream: 1 << 60, Seq: 1}, {Stream: 1000, Seq: 2}} {
		var lost Session
		for i := range 2 * booking.AfterMax {
			lost.wroteNew(bayou.Name{Stream: bayou.Stream(1000 + i), Seq: 1})
		}
		s := lost.Clone()
		s.wroteNew(latest)
		s.Join(lost) // the answer to a request that overlapped

		amend, accepted := booking.Request{Op: booking.Amend, Booking: "e41:1"}, booking.Request{}
		if err := accepted.Decode(booking.Accepted(amend.Encode(), "camp", s.Writes)); err != nil || !slices.Contains(accepted.After, latest) {
			t.Errorf("it guards against %v, and not %v (%v)", accepted.After, latest, err)
		}
	}
}

// A session writes at random in ever more streams, while some of its writes commit, some answers are lost,
// and now and then it gives up on all that wait.
func TestAChangeGuardsAgainstEveryWaitingWriteOfItsSession(t *testing.T) {
	rng, amend := rand.New(rand.NewPCG(1, 2)), (&booking.Request{Op: booking.Amend, Booking: "e41:1"}).Encode()
	var s Session
	var waiting []*bayou.Write
	write := func(s *Session, name bayou.Name, id string) *bayou.Write {
		s.numberIfLong(id, booking.NumberingLevel)
		w := &bayou.Write{Name: name, Body: booking.Accepted(amend, "camp", s.after(func(n bayou.Name) bool { return n.Stream == name.Stream }))}
		s.wroteNew(name)
		return w
	}
	for i := range uint64(1500) {
		name, id, lost := bayou.Name{Stream: bayou.Stream(1 + rng.Uint64N(1+i)), Seq: 1 + i}, fmt.Sprint(i), s.Clone()
		var w *bayou.Write
		if rng.IntN(4) == 0 {
			w = write(&lost, name, id)
			s.numberIfLong(id, booking.NumberingLevel)
			s.wroteBefore(w)
		} else {
			w = write(&s, name, id)
		}

		var accepted booking.Request
		if err := accepted.Decode(w.Body); err != nil || len(accepted.After) > namedMax+2 {
			t.Fatalf("write %d has %d positions (%v)", i, len(accepted.After), err)
		}
		for _, earlier := range waiting {
			place, _ := booking.PlaceInSession(earlier.Body)
			guards := func(n bayou.Name) bool {
				return n.Stream == earlier.Stream && n.Seq >= earlier.Seq || uint64(n.Stream) == place.Stream && n.Seq >= place.Seq
			}
			if earlier.Stream != w.Stream && !slices.ContainsFunc(accepted.After, guards) {
				t.Fatalf("write %d does not guard against %v, in a session of %d streams", i, earlier.Name, len(s.Writes))
			}
		}

		if waiting = append(waiting, w); i%90 == 30 {
			s.giveUp(s.Writes)
			s.Writes = nil
		}
		for rng.IntN(5) == 0 && len(waiting) > 0 || i == 200 && len(waiting) > 10 {
			committed := waiting[rng.IntN(len(waiting))].Stream
			waiting = slices.DeleteFunc(waiting, func(w *bayou.Write) bool { return w.Stream == committed })
			gone := func(n bayou.Name) bool { return n.Stream == committed }
			s.Writes, s.GivenUp = slices.DeleteFunc(s.Writes, gone), slices.DeleteFunc(s.GivenUp, gone)
		}
	}
	if len(s.Guarded()) < 5*booking.AfterMax {
		t.Fatalf("the session reached only %d streams", len(s.Guarded()))
	}
}

// The answer to a cancel is lost, and its retry finds it. The session's next write must still name it, by its number or by its stream.
func TestANumberedSessionNamesTheCancelThatARetryFinds(t *testing.T) {
	var s Session
	for i := range namedMax + 1 {
		s.wroteNew(bayou.Name{Stream: bayou.Stream(1000 + i), Seq: 1})
	}
	unnumbered := s.Clone()
	s.numberIfLong("first", booking.NumberingLevel)
	for name, sentWith := range map[string]Session{"numbered": s, "from before the numbering": unnumbered} {
		none := func(bayou.Name) bool { return false }
		after, cancel := sentWith.after(none), booking.Request{Op: booking.Cancel, Booking: "e41:1"}
		w := &bayou.Write{Name: bayou.Name{Stream: 7, Seq: 1}, Body: booking.Accepted(booking.WithSession(cancel.Encode(), after), "camp", after)}
		s, last := s.Clone(), after[len(after)-1]
		s.wroteBefore(w)
		if !slices.ContainsFunc(s.after(none), func(n bayou.Name) bool { return n == w.Name || n.Stream == last.Stream && n.Seq > last.Seq }) {
			t.Errorf("the next write does not name a cancel that is %s", name)
		}
	}
}

func TestABookSaysWhereElseItsSessionHasWrites(t *testing.T) {
	g, rules := laptopAfter(t), new(booking.Rules)
	waiting := &bayou.Write{Name: bayou.Name{Stream: 77, Seq: 1}, ID: "waiting", Body: byAdmin(cancelOfOld)}
	held := rules.Alters(g.db.log.Tables(), waiting, true)
	for id, s := range map[string]*Session{"roams": {Writes: []bayou.Name{waiting.Name}}, "stays": {}} {
		w := g.db.log.Find(g.submit(s, sending(id, bookingT14)).copies[0])
		waits := slices.ContainsFunc(rules.DependsOn(g.db.log.Tables(), w), func(r bayou.Row) bool { return slices.Contains(held, r) })
		if waits != (id == "roams") {
			t.Errorf("whether the book of a session that %s would wait is %t", id, waits)
		}
	}
}
