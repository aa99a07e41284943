package booking

import (
	"testing"

	"emberline/internal/schema"
	"emberline/internal/state"
)

func TestNobodyTakesTheNextIDsOfAnothersClient(t *testing.T) {
	for _, c := range []struct {
		client string
		owned  bool
	}{{"tablet.k3x9q2", true}, {"auto.k3x.9q2", true}, {"tablet", false}, {"auto.k3x9q2", false}} {
		s, squat := newTelling(t), asking("", "C", "C")
		squat.By = dispatcher
		s.write(s, c.client+":1", asking("", "A", "A"))
		s.Tables = throughCheckpoint(t, s.Tables).Fork()

		res := s.write(s, c.client+":2", squat)
		equal(t, c.client+": the other's write is turned down", res.Outcome == schema.Conflict && res.Cause == schema.CauseForeignID, c.owned)
		equal(t, c.client+": the owner's is booked", s.write(s, c.client+":2", asking("", "B", "B")).Outcome == schema.Booked, c.owned)
		told := listOf(s, state.Filter{Labels: schema.Labels{Owner: dispatcher.Name}, Window: theHour}, 0)
		equal(t, c.client+": the other is told", len(told) == 1, c.owned)
	}
}

// ownedByAnother returns a primary at which the CLIENT a.x is the dispatcher's.
func ownedByAnother(t *testing.T) telling {
	s := newTelling(t)
	s.dispatch("a.x:1", "", "C")
	return s
}

// Its id stays free, like that of a book which has yet to come.
func TestTheLossOfABookThatWasTurnedAwayStaysListed(t *testing.T) {
	s := ownedByAnother(t)
	s.write(s, "a.x:2", asking("", "A", "A"))
	s.expect("lost A> foreign_id")
	s.write(s, "a.x:3", asking("a.x:2", "B", "B"))
	equal(t, "changes after its amend", len(anasChanges(s.Tables)), 1)
	s.see(anasChanges(s.Tables)[0].Mark)
	s.expect("")
	s.write(s, "a.y:1", asking("a.x:2", "B", "B"))
	equal(t, "changes after another", len(anasChanges(s.Tables)), 1)

	s = ownedByAnother(t)
	s.write(s, "a.y:1", asking("a.x:2", "B", "pending"))
	s.write(s, "a.x:2", asking("", "C", "rejected"))
	equal(t, "changes if the amend came first", len(anasChanges(s.Tables)), 1)
	equal(t, "its commit, through a checkpoint", throughCheckpoint(t, s.Tables).Fork().TurnedAway("a.x:2", ana.Name), uint64(s.commits))
}

// A crew in the same camp can read the CLIENT on a tentative write, and reach an office first.
func TestNobodyTakesAClientBeforeItsFirstCommit(t *testing.T) {
	s, client := newTelling(t), "a.x.by="+ana.Name
	s.dispatch(client+":1", "", "C")
	s.dispatch(client+":2", "", "C")
	equal(t, "the book of the crew that drew the CLIENT", s.write(s, client+":2", asking("", "A", "A")).Outcome, schema.Booked)
	equal(t, "its next", s.write(s, client+":3", asking("", "C", "C")).Outcome, schema.Booked)
	equal(t, "the other can read its loss", s.TurnedAway(client+":2", dispatcher.Name) != 0, true)
}

func TestWhoseNameAnIDHas(t *testing.T) {
	for id, want := range map[string]string{
		"a.by=e41@ridge:7": "e41@ridge", "a.by=x.by=e.41:f00d": "e.41", "a:b.by=e41:7": "e41",
		"a.by=e41": "", "a.by=:7": "", "aby=e41:7": "", "a.by=e41=:7": "", "a:7.by=e41": "", "": "",
	} {
		equal(t, id, schema.NamedOwner(id), want)
	}
}

// Only a thief's replica, or one of release 0.1.0, accepts such a book. While it waits, the view must list what the log will.
func TestAViewKnowsThatAWaitingWriteIsTurnedAway(t *testing.T) {
	s, id := newTelling(t), "x.by=h7:1"
	view := s.Overlay()
	s.tentatively(view, id, asking("", "X", "rejected"))
	s.tentatively(view, "a:2", asking(id, "B", "pending"))
	equal(t, "changes", len(anasChanges(view)), 1)
	view.Undo(0)
	equal(t, "once that is undone", view.TurnedAway(id, ana.Name), uint64(0))
}
