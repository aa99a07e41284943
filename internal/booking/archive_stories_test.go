package booking

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// closedHour is archived in these stories, and theHour is not.
var closedHour = schema.Window{Start: 1, End: 5}

// withBooks adds one or two copies of the book to a story's writes, and moves some of them all to closed time.
func withBooks(rng *rand.Rand, g saga) []sagaWrite {
	tender := string("AAX"[rng.IntN(3)])
	for range 1 + rng.IntN(2) {
		answer := []string{tender, tender, "pending", "rejected"}[rng.IntN(4)]
		g = g.with("a:1", "book-"+tender+" "+answer, asking("", tender, answer), true)
	}
	closed, oneIn := map[string]bool{}, []int{2, 4, 1000}[rng.IntN(3)]
	for i, w := range g.writes {
		if _, ok := closed[w.ID]; !ok {
			closed[w.ID] = rng.IntN(oneIn) == 0
		}
		if r := new(Request); closed[w.ID] && r.Decode(w.Body) == nil && r.Op.books() {
			*r = during(closedHour, *r)
			w.Body, g.writes[i].story = r.Encode(), w.story+" (closed)"
		}
	}
	first := g.writes[len(g.writes)-1]
	rest := g.writes[:len(g.writes)-1]
	rng.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	if rng.IntN(3) == 0 {
		return slices.Insert(rest, rng.IntN(len(rest)+1), first)
	}
	return slices.Insert(rest, 0, first)
}

// archivedStory commits some writes, archives, commits some more, and has the rest wait, with what ana
// acknowledges at the camp. It returns the story up to where the camp's list is neither a voter's nor says archived.
func archivedStory(t *testing.T, rng *rand.Rand, writes []sagaWrite) (fault []string) {
	s := newTelling(t)
	s.write(t, "put:D", putAt("D", 44, -121))
	revokeStolen(s)
	var story []string
	commit := func(writes []sagaWrite, to ...*state.Tables) {
		for _, w := range writes {
			result := s.rules.Repeat(s.Tables, w.Write, true, nil)
			if !s.Standing(w.ID).Taken {
				result, _ = s.rules.Decide(primaryOf{s.Tables}, w.Write)
			}
			s.commits++
			for _, tables := range to {
				entry{w.Write, result}.applyTo(t, tables, s.commits)
			}
			story = append(story, w.story)
		}
	}
	waiting := 1 + rng.IntN(len(writes)-1)
	archived := waiting - rng.IntN(2)*rng.IntN(waiting)
	commit(writes[:archived], s.Tables)
	laptop := s.forgetful(10)
	story = append(story, "ARCHIVE")
	commit(writes[archived:waiting], s.Tables, laptop)
	story = append(story, "WAITING")

	camp, voter := &sagaView{telling: s, view: laptop.Overlay()}, &sagaView{telling: s, view: s.Overlay()}
	for left, seens := writes[waiting:], 0; len(left) > 0; {
		camp.push(left[0])
		voter.push(left[0])
		story, left = append(story, left[0].story), left[1:]
		got, want := anasChanges(camp.view), anasChanges(voter.view)
		if !reflect.DeepEqual(got, want) && (len(got) == 0 || got[0].Kind != schema.Archived) {
			return append(story, fmt.Sprintf("\n  the camp lists %v\n  a voter lists %v", got, want))
		}
		if len(got) > 0 && rng.IntN(3) == 0 {
			seens++
			seen := seenOf(got[0].Mark)
			w := &bayou.Write{Name: bayou.Name{Stream: 1000, Seq: uint64(seens)}, ID: fmt.Sprint("a:", 100+seens), Body: asAccepted(seen.copies[0])}
			left = slices.Insert(left, 0, sagaWrite{Write: w, story: w.ID + " " + seen.name})
		}
	}
	return nil
}

func TestACampListsAsAVoterOrSaysArchivedInRandomStories(t *testing.T) {
	long.Only(t)
	for name, clients := range map[string][]string{
		"one client": {"a:"}, "two clients": {"a:", "b:"}, "no counters": {"u"}, "turned away": {"a:", turnedAwayClient},
		"robbed": {robbedClient}, "no session, one client": {sessionless + ":"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v, start := onAnasBooking(t)
			revokeStolen(v.telling)
			v.view = v.Overlay()
			var faults [][]string
			for seed := uint64(*storiesFrom); seed < uint64(*storiesFrom+cmp.Or(*stories, 1000)); seed++ {
				rng := rand.New(rand.NewPCG(seed, 0))
				if fault := archivedStory(t, rng, withBooks(rng, v.randomStory(seed, start, clients, *storiesWide))); fault != nil {
					faults = append(faults, fault)
				}
			}
			slices.SortStableFunc(faults, func(a, b []string) int { return len(a) - len(b) })
			for _, fault := range faults[:min(len(faults), *storiesShown)] {
				t.Errorf("one of %d faults: %s", len(faults), strings.Join(fault, "; "))
			}
		})
	}
}

// Ana was shown A and has B. The booking that took A ends before the archive's line, so a camp forgets it.
func TestACampAndAVoterNameTheSameHolderOfAnArchivedSlot(t *testing.T) {
	s, rival := newTelling(t), during(closedHour, asking("", "A", "A"))
	rival.By = dispatcher
	s.write(t, "d:1", rival)
	s.write(t, "a:1", during(schema.Window{Start: closedHour.Start, End: theHour.End}, asking("", "AB", "A")))
	equal(t, "who has A before the archive", anasChanges(s.Tables)[0].By, dispatcher.Name)
	laptop := s.forgetful(10)
	equal(t, "the camp's changes", anasChanges(laptop), anasChanges(s.Tables))

	rival = asking("", "A", "A")
	rival.By = dispatcher
	for name, view := range map[string]*state.Overlay{"the camp": laptop.Overlay(), "a voter": s.Overlay()} {
		s.tentatively(view, "d:2", rival)
		equal(t, "who has A in open time at "+name, anasChanges(view)[0].By, dispatcher.Name)
	}
}

func TestAnAmendPassesOverAFallbackThatIsShiftedIntoArchivedTime(t *testing.T) {
	f := newFire(t)
	f.do("b:1", wants("A220-280").from(ben), "booked A220-280")
	f.do("a:1", wants("B600-660"), "booked B600-660")
	f.do("close", Request{Op: Archive, Before: 100, By: schema.Author{Name: "root", Rights: schema.Admin}}, "applied")
	earlier := wants("A100-280").of("a:1").with(func(r *Request) { r.Needs[0].Else = []Fallback{{Shift: -60}} })
	f.do("a:2", earlier, "rejected held")
	f.do("a:3", wants("AC40-280").of("a:1"), "booked C100-280") // a need that reaches back so far is only cut
}
