package model_test

import (
	"fmt"
	"slices"
	"testing"

	"emberline/client"
	"emberline/internal/lab/model"
)

// A tale is about ana's booking "b". Each of its writes is in a stream of its own.
type tale struct {
	*testing.T
	*model.Telling
	commits uint64
	was     []client.Slot // what a change is to show as the old slots
}

func onT(n int) client.Result { return booked(slot(fmt.Sprint("T-", n), 1, 2, 0)) }

func moveTo(id string, n int) *client.Write { return amend(id, "b", need(fmt.Sprint("T-", n), 1, 2)) }

var (
	duplicate = client.Result{Outcome: client.Duplicate}
	conflict  = client.Result{Outcome: client.Conflict}
	pending   = client.Result{Outcome: client.Pending}
)

func newTale(t *testing.T) *tale {
	s := &tale{T: t, Telling: model.NewTelling()}
	for n := range 4 {
		s.commit(plain(put(fmt.Sprint("T-", n), 0), applied))
	}
	return s
}

func (s *tale) next() client.Position { return client.Position{Stream: fmt.Sprint(s.commits), Seq: 1} }

func (s *tale) commit(e client.Entry) {
	s.Helper()
	e.Position, e.Result.ID = s.next(), e.Write.ID
	s.commits++
	if e.Commit = s.commits; e.Shown == nil {
		e.Shown = &client.Shown{Outcome: e.Result.Outcome, Slots: e.Result.Slots}
	}
	if err := s.Commit(e); err != nil {
		s.Fatal(err)
	}
}

func (s *tale) own(w *client.Write, answer, result client.Result) {
	s.Helper()
	s.commit(by(ana, shown(answer, plain(w, result))))
}

// blind has the next write answered in a view that lacks the last commits.
func (s *tale) blind(lacks uint64) { s.NoteSight(s.next(), model.Sight{Commit: s.commits - lacks}) }

func (s *tale) book() {
	s.own(book("b", need("T-1", 1, 2)), onT(1), onT(1))
	s.was = onT(1).Slots
}

// change describes the booking rightly.
func (s *tale) change() client.Change {
	b, made := s.Booking("b")
	c := client.Change{Booking: "b", Owner: "ana", Cause: "retried", Crew: b.Crew, Mark: fmt.Sprint("m", s.commits), Kind: client.ChangeGained, Was: s.was}
	switch {
	case !made || b.Owner != "ana":
		c.Kind = client.ChangeLost
	case b.Status == client.Cancelled:
		c.Kind = client.ChangeCancelled
	case len(c.Was) > 0:
		c.Kind, c.Now = client.ChangeAmended, b.Slots
	default:
		c.Now = b.Slots
	}
	return c
}

func (s *tale) acknowledge(id string, c client.Change, readAt uint64, result client.Result) {
	s.NoteSeen(id, "ana", []client.Change{c}, model.Sight{Commit: readAt})
	s.commit(by(ana, plain(&client.Write{ID: id, Seen: &client.Seen{Marks: []string{c.Mark}}}, result)))
}

// demand checks that the judge accepts only the right one of two lists. Other names' changes are not looked at.
func (s *tale) demand(listed bool, others ...client.Change) {
	s.Helper()
	_, silence := s.CheckChanges(others)
	_, telling := s.CheckChanges(append(slices.Clip(others), s.change()))
	if (silence != nil) != listed || (telling == nil) != listed {
		s.Errorf("after commit %d the judge says %v to silence, and %v to the change", s.commits, silence, telling)
	}
}

func TestWhatIsListedUntilOneAcknowledgement(t *testing.T) {
	stolen := &client.Author{Name: "ana", Rights: "crew", Token: "stolen"}
	revoke := plain(&client.Write{ID: "r", Revoke: &client.Revoke{Token: "stolen"}}, applied)
	for name, tell := range map[string]func(*tale){
		"a dispatcher's amend":  func(s *tale) { s.commit(by(desk, plain(moveTo("d", 2), onT(2)))) },
		"a dispatcher's cancel": func(s *tale) { s.commit(by(desk, plain(cancel("d", "b"), applied))) },
		"a dispatcher's label":  func(s *tale) { s.commit(by(desk, plain(relabel("d", "b", "H-7"), onT(1)))) },
		"a label, though the owner has amended since": func(s *tale) {
			s.commit(by(desk, plain(relabel("d", "b", "H-7"), onT(1))))
			s.own(moveTo("a", 2), onT(2), onT(2))
		},
		"a pending amend":      func(s *tale) { s.own(moveTo("a", 1), pending, onT(1)) },
		"a pending cancel":     func(s *tale) { s.own(cancel("c", "b"), pending, applied) },
		"a refusal that fell":  func(s *tale) { s.own(moveTo("a", 1), rejected("held"), onT(1)) },
		"an amend that failed": func(s *tale) { s.own(moveTo("a", 9), onT(1), rejected("unknown_resource")) },
		"an amend without its id": func(s *tale) {
			s.own(moveTo("put:T-1", 1), onT(1), conflict)
		},
		"two answers to an amend": func(s *tale) {
			s.own(moveTo("a", 2), onT(2), onT(2))
			s.own(moveTo("a", 2), onT(2), duplicate)
			s.was = onT(2).Slots
		},
		"two answers to the book": func(s *tale) {
			s.own(book("b", need("T-1", 1, 2)), rejected("held"), duplicate)
			s.was = nil
		},
		"two devices that had not met": func(s *tale) {
			s.own(moveTo("phone:1", 2), onT(2), onT(2))
			s.blind(1)
			s.own(moveTo("tablet:1", 3), onT(3), onT(3))
			s.was = onT(2).Slots
		},
		"a cancel that had not seen an amend": func(s *tale) {
			s.own(moveTo("phone:1", 2), onT(2), onT(2))
			s.blind(1)
			s.own(cancel("phone:9", "b"), applied, applied)
			s.was = onT(2).Slots
		},
		"a thief's amend, once he is revoked": func(s *tale) {
			s.commit(by(stolen, plain(moveTo("a", 2), onT(2))))
			s.was = onT(2).Slots
			s.demand(false)
			s.commit(revoke)
		},
		"a revoked cancel replaces nothing": func(s *tale) {
			s.commit(by(desk, plain(cancel("d", "b"), applied)))
			s.commit(revoke)
			s.commit(by(stolen, shown(applied, plain(cancel("c", "b"), rejected("token_revoked")))))
		},
		"a seen without its id replaces nothing": func(s *tale) {
			s.commit(by(desk, plain(moveTo("d", 2), onT(2))))
			s.acknowledge("put:T-1", s.change(), s.commits, conflict)
		},
		"an outdated mark": func(s *tale) {
			s.commit(by(desk, plain(moveTo("d", 2), onT(2))))
			c, readAt := s.change(), s.commits
			s.own(moveTo("a", 3), onT(3), onT(3))
			s.demand(false)
			s.acknowledge("old", c, readAt, applied)
			s.was = onT(2).Slots
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTale(t)
			s.book()
			s.demand(false)
			tell(s)
			s.demand(true)
			s.acknowledge("s", s.change(), s.commits, applied)
			s.demand(false)
		})
	}
}

func TestWhatIsNotListed(t *testing.T) {
	for name, tell := range map[string]func(*tale){
		"an amend as it was shown": func(s *tale) { s.own(moveTo("a", 2), onT(2), onT(2)) },
		"a cancel as it was shown": func(s *tale) { s.own(cancel("c", "b"), applied, applied) },
		"the owner's own label":    func(s *tale) { s.own(relabel("a", "b", "H-7"), onT(1), onT(1)) },
		"a refusal as it was shown": func(s *tale) {
			s.own(moveTo("a", 9), rejected("unknown_resource"), rejected("unknown_resource"))
		},
		"a refusal that was given twice": func(s *tale) {
			s.own(moveTo("a", 9), rejected("unknown_resource"), rejected("unknown_resource"))
			s.own(moveTo("a", 9), rejected("unknown_resource"), duplicate)
		},
		"the same answer to the book again": func(s *tale) { s.own(book("b", need("T-1", 1, 2)), onT(1), duplicate) },
		"moved away and back": func(s *tale) {
			s.commit(by(desk, plain(moveTo("d:1", 2), onT(2))))
			s.commit(by(desk, plain(moveTo("d:2", 1), onT(1))))
		},
		"an amend that has seen a pending one": func(s *tale) {
			s.own(moveTo("a:1", 2), pending, onT(2))
			s.own(moveTo("a:2", 3), onT(3), onT(3))
		},
		"the two copies of an urgent amend": func(s *tale) {
			express := by(ana, plain(moveTo("a", 2), onT(2)))
			express.AnswerOf = &client.Position{Stream: fmt.Sprint(s.commits + 1), Seq: 1}
			s.commit(express)
			s.blind(1)
			s.own(moveTo("a", 2), onT(2), duplicate)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTale(t)
			s.book()
			tell(s)
			s.demand(false)
		})
	}
}

func TestBothOwnersAreToldOfAHandover(t *testing.T) {
	s := newTale(t)
	w := book("b", need("T-1", 1, 2))
	w.Book.For = "ana"
	s.commit(by(desk, plain(w, onT(1))))
	s.demand(true)
	s.acknowledge("s", s.change(), s.commits, applied)
	s.demand(false)
	s.was = onT(1).Slots
	s.commit(by(desk, plain(&client.Write{ID: "h", Amend: &client.Amend{Booking: "b", For: "bob"}}, onT(1))))
	s.demand(true, client.Change{Booking: "b", Owner: "bob", Kind: client.ChangeGained, Cause: client.Assigned, Now: onT(1).Slots})
	if _, err := s.CheckChanges([]client.Change{s.change()}); err == nil {
		t.Error("the new owner need not be told")
	}
}

// The rule is content here, since the log has only the answer that was lost. The promise is not.
func TestWhatACrewHasHeardIsHeldAgainstTheList(t *testing.T) {
	for name, c := range map[string]struct {
		belief model.Belief
		untold bool
	}{
		"the same slots":               {model.Belief{Slots: onT(1).Slots}, false},
		"other slots":                  {model.Belief{Slots: onT(2).Slots}, true},
		"a refusal":                    {model.Belief{}, true},
		"pending":                      {model.Belief{Slots: onT(1).Slots, Pending: true}, true},
		"by a copy that has been lost": {model.Belief{Copies: []client.Position{{Stream: "burnt", Seq: 1}}}, false},
	} {
		s := newTale(t)
		c.belief.Copies = append(c.belief.Copies, s.next())
		s.book()
		s.NoteBelief(model.Party{Booking: "b", Name: "ana"}, c.belief)
		if _, err := s.CheckChanges(nil); (err != nil) != c.untold {
			t.Errorf("a crew has heard %s, and the judge says %v to silence", name, err)
		}
	}
}

func TestAnOutageIsListedUntilAMarkNamesIt(t *testing.T) {
	s := newTale(t)
	s.book()
	for i := range 2 {
		e := outage("T-1")
		e.Write.ID += fmt.Sprint(i)
		s.commit(e)
		c := s.change()
		if _, err := s.CheckChanges(nil); err == nil {
			t.Errorf("outage %d may go untold", i)
		} else if _, err := s.CheckChanges([]client.Change{c}); err == nil {
			t.Errorf("outage %d need not be mentioned", i)
		}
		c.OutOfService = true
		s.acknowledge(fmt.Sprint("s", i), c, s.commits, applied)
		if _, err := s.CheckChanges(nil); err != nil {
			t.Error(err)
		}
	}
}

func TestAChangeIsHeldToWhatItSays(t *testing.T) {
	s := newTale(t)
	s.own(book("b", need("T-0", 1, 2)), onT(0), onT(0))
	s.own(moveTo("a", 1), onT(1), onT(1))
	s.commit(by(desk, plain(moveTo("d", 2), onT(2))))
	right := client.Change{Booking: "b", Owner: "ana", Kind: client.ChangeAmended, Cause: "edited", By: "desk", Was: onT(1).Slots, Now: onT(2).Slots}
	if _, err := s.CheckChanges([]client.Change{right}); err != nil {
		t.Fatal(err)
	} else if _, err := s.CheckChanges([]client.Change{right, right}); err == nil {
		t.Error("it may be listed twice")
	}
	for lie, spoil := range map[string]func(*client.Change){
		"now":                         func(c *client.Change) { c.Now = onT(3).Slots },
		"was":                         func(c *client.Change) { c.Was = onT(3).Slots },
		"was, from a replaced answer": func(c *client.Change) { c.Was = onT(0).Slots },
		"was, the same as now":        func(c *client.Change) { c.Was = c.Now },
		"was, left out":               func(c *client.Change) { c.Was, c.Kind = nil, client.ChangeGained },
		"kind":                        func(c *client.Change) { c.Kind = client.ChangeCancelled },
		"cause":                       func(c *client.Change) { c.Cause = "" },
		"by":                          func(c *client.Change) { c.By = "bob" },
		"owner":                       func(c *client.Change) { c.Owner = "desk" },
		"crew":                        func(c *client.Change) { c.Crew = "H-7" },
		"outage":                      func(c *client.Change) { c.OutOfService = true },
	} {
		c := right
		spoil(&c)
		if _, err := s.CheckChanges([]client.Change{c}); err == nil {
			t.Errorf("a false %s goes unnoticed", lie)
		}
	}
}
