package booking

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A sequel is a write that commits after ana's book of a:1.
type sequel struct {
	name, id string
	Request
}

func sequels() []sequel {
	by := func(author schema.Author, r Request) Request { r.By = author; return r }
	rival := func(author schema.Author, tender string) Request {
		r := by(author, asking("", tender, tender))
		r.Crew = "H7"
		return r
	}
	cancel, divert := Request{Op: Cancel, Booking: "a:1"}, by(dispatcher, asking("", "A", "A"))
	divert.Divert = []string{"a:1"}
	return []sequel{
		{"retry", "a:1", ofEngine41(asking("", "A", "A"))},
		{"ana's other book", "a:1", rival(ana, "B")},
		{"a crew's book", "a:1", rival(crewNumber(2), "B")},
		{"a crew's hopeless book", "a:1", rival(crewNumber(2), "X")},
		{"a dispatcher's book", "a:1", rival(dispatcher, "B")},
		{"ana's amend", "a:2", asking("a:1", "C", "C")},
		{"ana's cancel", "a:3", by(ana, cancel)},
		{"a crew's cancel", "b:1", by(crewNumber(2), cancel)},
		{"a dispatcher's amend", "d:1", by(dispatcher, asking("a:1", "B", "B"))},
		{"a dispatcher's cancel", "d:2", by(dispatcher, cancel)},
		{"a divert", "d:3", divert},
	}
}

// An earlyLog is a log whose first commit a camp lacks, with a:1 as each commit has left it.
type earlyLog struct {
	telling
	camp    *state.Tables
	first   int // the commit of entries[0]
	names   []string
	entries []entry
	rows    []state.Booking
}

func newEarlyLog(t *testing.T, story []sequel) *earlyLog {
	l := &earlyLog{telling: newTelling(t)}
	l.camp, l.first = l.Fork(), l.commits+1
	book := sequels()[0]
	for i, s := range append([]sequel{{"book", book.id, book.Request}}, story...) {
		w := &bayou.Write{Name: bayou.Name{Stream: bayou.Stream(10 + i), Seq: 1}, ID: s.id, Body: s.Encode()}
		e, _ := l.decide(w)
		if s.name == book.name {
			e.result = l.rules.Repeat(l.Tables, w, true, nil)
		}
		l.commits++
		e.applyTo(t, l.Tables, l.commits)
		row, _ := l.Booking("a:1")
		l.names, l.entries, l.rows = append(l.names, s.name), append(l.entries, e), append(l.rows, row)
	}
	return l
}

// view builds the camp's view as package bayou does, on the results of some entries and then the writes of others.
func (l *earlyLog) view(early, waiting int) *state.Overlay {
	view, steps := l.camp.Overlay(), 0
	execute := func(w *bayou.Write) {
		result := l.rules.Repeat(view, w, true, nil)
		if !view.Standing(w.ID).Taken {
			result, _ = l.rules.Decide(view, w)
		}
		view.Apply(uint64(w.Stream), w.Seq, w.ID, result)
	}
	for i, e := range l.entries {
		if early>>i&1 == 0 {
			continue
		}
		if !view.ApplyEarly(uint64(l.first+i), uint64(e.Stream), e.Seq, e.ID, e.result) {
			view.Undo(steps)
			execute(e.Write)
			view.MarkUnshown(e.ID, uint64(l.first+i))
		}
		steps++
	}
	for i, e := range l.entries {
		if waiting>>i&1 == 1 {
			execute(e.Write)
		}
	}
	return view
}

// fault says what is wrong with a:1 in a view. A final row may lack its labels, but has no false ones.
func (l *earlyLog) fault(view *state.Overlay) string {
	b, ok := view.Booking("a:1")
	if version, _ := view.Lookup(b.Version); !ok || b.Tentative && version.Commit == 0 {
		return ""
	}
	left := func(row state.Booking) bool {
		return row.Version == b.Version && row.Cancelled == b.Cancelled && schema.SameSlots(row.Slots, b.Slots) &&
			(b.By == row.By || b.By == "" && b.Cancelled) && (b.Crew == row.Crew || b.Crew == "")
	}
	switch last := l.rows[len(l.rows)-1]; {
	case b.Tentative && b.Version == last.Version && schema.SameSlots(b.Slots, last.Slots):
		return fmt.Sprintf("%+v is tentative, though the result that left it so is final", b)
	case !b.Tentative && !slices.ContainsFunc(l.rows, left):
		return fmt.Sprintf("%+v is final, though no commit left it so", b)
	}
	return ""
}

// A camp lacks the commit that made a booking. Of each write it has the result, only the write, or nothing.
func TestAnEarlyEditIsFinalAndHasNoRivalsLabels(t *testing.T) {
	long.Only(t)
	faults := 0
	var unfold func(story, left []sequel)
	unfold = func(story, left []sequel) {
		l := newEarlyLog(t, story)
		for early := 2; early < 1<<len(l.entries); early += 2 {
			for waiting := range 1 << len(l.entries) {
				if early&waiting != 0 {
					continue
				}
				if fault := l.fault(l.view(early, waiting)); fault != "" {
					if faults++; faults <= 3 {
						t.Errorf("after %s, from the right early %b and waiting %b: %s", strings.Join(l.names, ", "), early, waiting, fault)
					}
				}
			}
		}
		for i := 0; i < len(left) && len(story) < 3; i++ {
			unfold(append(slices.Clip(story), left[i]), slices.Concat(left[:i], left[i+1:]))
		}
	}
	unfold(nil, sequels())
}

// Once a camp has shown a booking as final, no later result makes it unknown or tentative, and nor does a write that lost its id.
func TestAnEarlyCancelLeavesAFinalBookingFinal(t *testing.T) {
	named := map[string]sequel{}
	for _, s := range sequels() {
		named[s.name] = s
	}
	// The first of these takes the id, and is never at the camp.
	takesID, lost := sequel{"another write", "x:1", Request{Op: Cancel, Booking: "nothing", By: ana}}, named["a dispatcher's cancel"]
	lost.name, lost.id = "a cancel that lost its id", takesID.id
	for _, amend := range []string{"ana's amend", "a dispatcher's amend"} {
		for _, ends := range [][]sequel{{named["ana's cancel"]}, {named["a dispatcher's cancel"]}, {lost, named["ana's cancel"]}, {lost, named["a dispatcher's cancel"]}} {
			for _, book := range []string{"retry", "ana's other book", "a crew's book", "a crew's hopeless book"} {
				l := newEarlyLog(t, slices.Concat([]sequel{takesID, named[amend]}, ends, []sequel{named[book]}))
				last := 1 << (len(l.entries) - 1)
				for _, has := range [][2]int{{last - 4, 0}, {last - 4, 1}, {last - 4, last}, {2*last - 4, 0}} {
					view := l.view(has[0], has[1])
					b, ok := view.Booking("a:1")
					if !ok || b.Tentative || !b.Cancelled || b.Version != ends[len(ends)-1].id || l.fault(view) != "" {
						t.Errorf("after %s, from the right early %b and waiting %b: %+v", strings.Join(l.names, ", "), has[0], has[1], b)
					}
					if n := view.Notice("a:1", named[book].By.Name); book == "a crew's book" && has[0]|has[1] >= last && !n.Kind.IsChange() {
						t.Errorf("after %s, the crew is not told that it has no booking", strings.Join(l.names, ", "))
					}
				}
			}
		}
	}
}

// The camp lacks the book, but the result of an amend says whose the booking is.
func TestOnlyItsOwnerCancelsABookingThatIsKnownFromAnEarlyAmend(t *testing.T) {
	named := map[string]sequel{}
	for _, s := range sequels() {
		named[s.name] = s
	}
	for _, amend := range []string{"ana's amend", "a dispatcher's amend"} {
		for cancel, want := range map[string][]any{"ana's cancel": {schema.Applied, schema.CauseNone, true}, "a crew's cancel": {schema.Rejected, schema.CauseNotOwner, false}} {
			l := newEarlyLog(t, []sequel{named[amend]})
			view := l.view(2, 0)
			res := l.tentatively(view, named[cancel].id, named[cancel].Request)
			b, _ := view.Booking("a:1")
			equal(t, cancel+" after "+amend, []any{res.Outcome, res.Cause, b.Cancelled}, want)
			equal(t, "tentative", b.Tentative, b.Cancelled)
		}
	}
}
