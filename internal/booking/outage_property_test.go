package booking

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// These judges use the rules only to play a story. journal/three-properties.md has what they have found.

// The clock stands still, or runs before any booking begins.
func TestALoneCampsAnswersCommitAsShown(t *testing.T) {
	judgeStories(t, 2, func(s *storyteller) {
		setIf(&s.pace, 10, s.now < storyDawn)
		s.write(0, s.IntN(15))
		s.write(1, 40)
		s.comeBack(1)
	}, departsFromShown)
}

// Here bookings are worked while they wait. That may change a write without keep, and an edit of what the office has booked.
func TestALoneCampsAnswersAreKeptWhileTimePasses(t *testing.T) {
	judgeStories(t, 2, func(s *storyteller) {
		s.now, s.pace, s.keeps = max(s.now, storyDawn-100), 20, true
		s.write(0, s.IntN(8))
		s.books = nil
		s.write(1, 40)
		s.comeBack(1)
	}, departsFromShown)
}

func departsFromShown(t *testing.T, story []storyLine) string {
	p := newStaging(t).play(story[:len(story)-1], false)
	if len(p.camps) == 0 {
		return ""
	}
	view := p.camps[1].view
	p.play(story[len(story)-1:], false)
	for _, id := range p.taken {
		if shown, final := p.shown[id], p.final[id]; shown == nil || outline(shown) == "rejected past" && p.departs(id) {
			return "" // it was pending, or its refusal doesn't stand, and it may take what later writes were shown
		} else if p.departs(id) || final.Breach() != schema.CauseNone {
			return fmt.Sprintf("%s was shown %s, and is %s", id, outline(shown), outline(final))
		}
	}
	for _, id := range booksOf(story) {
		if shown, final := rowOf(view, id), rowOf(p.Tables, id); shown != final {
			return fmt.Sprintf("the camp had %s as %s, and it is %s", id, shown, final)
		}
	}
	return ""
}

func booksOf(story []storyLine) (ids []string) {
	for _, l := range story {
		if l.Op == Book && l.id != "" {
			ids = append(ids, l.id)
		}
		for _, s := range l.Steps {
			if s.Op == Book {
				ids = append(ids, s.ID)
			}
		}
	}
	return ids
}

// rowOf words what a booking has. All without slots are alike.
func rowOf(r state.Reader, id string) string {
	row, _ := r.Row(id)
	if len(row.Slots) == 0 {
		return "nothing"
	}
	return fmt.Sprint(row.Status, " ", spell(row.Slots), " ", row.Labels)
}

// slotsOf returns those that some bookings have.
func slotsOf(r state.Reader, ids ...string) (slots []schema.Slot) {
	for _, id := range ids {
		row, _ := r.Row(id)
		slots = append(slots, row.Slots...)
	}
	return slots
}

func anyClash(a, b []schema.Slot) bool {
	return slices.ContainsFunc(a, func(s schema.Slot) bool { return slices.ContainsFunc(b, s.Clashes) })
}

// granted returns the slots of a result, or of its steps.
func granted(t *testing.T, res *schema.Result) []schema.Slot {
	if !res.HasSteps() {
		return res.Slots()
	}
	var slots []schema.Slot
	for _, s := range res.Steps() {
		slots = append(slots, decoded(t, s.Result).Slots()...)
	}
	return slots
}

// In half the stories the office has booked meanwhile, so that fallbacks come into play.
func TestAnUrgentWriteCostsOthersOnlyAPlainClash(t *testing.T) {
	judgeStories(t, 10, func(s *storyteller) {
		s.write(0, s.IntN(10))
		s.write(1, 1+s.IntN(15))
		for range oneOf(s.Rand, 0, 3) {
			s.add(0, Request{Op: Book, By: dispatcher, Needs: s.needsLike(s.earlierBook(dispatcher))})
		}
		s.hurry(1)
		s.comeBack(1)
	}, harmOfUrgency)
}

// harmOfUrgency plays a story whose last write is urgent, with and without its express copy.
func harmOfUrgency(t *testing.T, story []storyLine) string {
	urgent := story[len(story)-2]
	if !urgent.urgent {
		return ""
	}
	var before *state.Tables // the urgent write, if it waits its turn
	waited, hurried := newStaging(t), newStaging(t).play(story, true)
	waited.onCommit = func(_ *bayou.Write, had *state.Tables) { before = had }
	if waited.play(story, false); hurried.ahead == 0 {
		return ""
	}
	got, inTurn := hurried.final[urgent.id], waited.final[urgent.id]
	if shown := hurried.shown[urgent.id]; got.Outcome == schema.Rejected && inTurn.Outcome != schema.Rejected {
		if shown != nil && shown.Outcome == schema.Rejected && story[len(story)-3].site == 0 {
			return "" // it has the answer that it was shown, which only the office's writes have outdated
		}
		return fmt.Sprintf("it is %s, and would be %s in its turn", outline(got), outline(inTurn))
	}
	own := cmp.Or(urgent.Booking, urgent.id)
	others := slices.DeleteFunc(booksOf(story), func(id string) bool { return id == own })
	taken := without(got.Slots(), slotsOf(before, own))
	for _, s := range without(taken, inTurn.Slots()) {
		if cause := before.Obstacle(s.Resource, s.Window, own); cause != schema.CauseNone && cause != schema.CauseHeld {
			return fmt.Sprintf("it gets %v, which a waiting write has ruled out as %v", s, cause)
		}
	}
	if slices.ContainsFunc(waited.taken[:len(waited.taken)-1], waited.departs) {
		return "" // a camp can't know what a write will take after it has lost to the office
	}
	clashes := anyClash(taken, slotsOf(before, slices.DeleteFunc(slices.Clone(others), func(id string) bool { return slices.Contains(urgent.Divert, id) })...))
	inOwnHold := slices.ContainsFunc(taken, func(s schema.Slot) bool {
		return slices.ContainsFunc(before.HoldsOn(s.Resource, s.Window), func(h *state.Hold) bool { return h.Site == storySites[urgent.site] })
	}) // a waiting hold of its own site would keep out only its fallbacks, and gives no covers yet
	if !clashes && !inOwnHold && got.Outcome != schema.Rejected && inTurn.Outcome == schema.Rejected {
		return fmt.Sprintf("it is %s with no clash, and would be %s in its turn", outline(got), outline(inTurn))
	}

	// All that follows from an allowed difference is allowed too.
	frees, gaveBack := urgent.Op != Book || urgent.Divert != nil, false
	for _, l := range story[:len(story)-2] {
		switch was, is := waited.final[l.id], hurried.final[l.id]; {
		case was.Outcome == schema.Rejected && is.Outcome == schema.Rejected || outline(was) == outline(is):
		case anyClash(taken, granted(t, was)) && clashes:
			return ""
		case anyClash(taken, granted(t, was)): // it has given that slot back since, and all must come to the same end
			frees, gaveBack = true, true
		case slices.ContainsFunc(l.Conditions, func(c string) bool { return c != "" }):
			return "" // a condition asks for the state as it is, which is a clash too
		case !l.Keep && is.Outcome != schema.Rejected && (frees || was.Outcome == schema.Rejected):
			return "" // it has asked to be judged anew, and has gained by that
		case !gaveBack:
			return fmt.Sprintf("%s is %s, with no clash, and would be %s", l.id, outline(is), outline(was))
		}
	}
	for _, id := range others {
		if was, is := rowOf(waited.Tables, id), rowOf(hurried.Tables, id); was != is && !slices.Contains(urgent.Divert, id) {
			return fmt.Sprintf("%s ends with %s, and would with %s", id, is, was)
		}
	}
	return ""
}

func TestNoUnitPassesADutyLimit(t *testing.T) {
	judgeStories(t, 4, func(s *storyteller) {
		s.add(0, s.limit())
		s.write(0, s.IntN(8))
		s.now, s.pace = max(s.now, storyDawn-100), oneOf(s.Rand, 0, 10, 20)
		sites := oneOf(s.Rand, []int{1}, []int{0, 1, 2})
		for range 40 {
			switch site := oneOf(s.Rand, sites...); {
			case site != 0 && s.one(15):
				s.comeBack(site)
			case site != 0 && s.one(5):
				s.hurry(site)
			default:
				s.write(site, 1)
			}
		}
		s.comeBack(1)
		s.comeBack(2)
	}, excessOfDuty)
}

// excessOfDuty looks at the time that each write adds, unless that was over when it was made, or was shown and is over at its commit.
// An urgent one is judged where its
// ordinary copy stands, since the writes that it has passed may give hours back or lift the limit.
//
// A cover or begun work excuses a write only if its camp could not have known of the excess. Then another site has committed, or
// has worked on under a booking that the camp has edited, or an earlier write has departed from its answer.
func excessOfDuty(t *testing.T, story []storyLine) (fault string) {
	p, books := newStaging(t), booksOf(story)
	sites, madeAt, departed := map[string]bool{}, map[string]string{}, false
	early := map[string][]schema.Slot{} // what each express copy has added, until the ordinary one comes
	p.onCommit = func(w *bayou.Write, before *state.Tables) {
		var r Request
		if must(t, r.Decode(w.Body)); len(p.camps) > 0 {
			sites[r.Site] = true
		}
		steps := append(r.Steps, Step{ID: w.ID, Request: r})
		for _, s := range steps {
			madeAt[s.ID] = r.Site
			departed = departed || r.By.Rights > schema.Crew && slices.ContainsFunc(s.named(), func(id string) bool { return cmp.Or(madeAt[id], r.Site) != r.Site })
		}
		var added []schema.Slot
		for _, id := range books {
			added = append(added, without(slotsOf(p.Tables, id), slotsOf(before, id))...)
		}
		if r.Urgent {
			early[w.ID] = added
			return
		}
		if !departed { // or else the copy that has passed it could not have known either
			added = append(added, early[w.ID]...)
		}
		booked := slotsOf(p.Tables, books...)
		delete(early, w.ID)
		for _, slots := range early {
			booked = without(booked, slots)
		}
		excused := slices.ContainsFunc(steps, func(s Step) bool {
			begun := slices.ContainsFunc(s.Shown.Slots, func(slot schema.Slot) bool { return slot.Start <= p.now })
			return s.Override != "" || (len(sites) > 1 || departed) && (s.Shown.Cover.Hold != "" || begun)
		})
		var shown []schema.Slot
		for _, s := range steps {
			shown = append(shown, s.Shown.Slots...)
		}
		made := p.now
		setIf(&made, schema.Minute(r.Accepted/60), p.shown[w.ID] != nil)
		for _, slot := range append(since(added, p.now+1), since(without(added, shown), made+1)...) {
			if why := passedLimit(p.Tables, booked, slot); why != "" && !excused {
				fault = cmp.Or(fault, fmt.Sprintf("%s adds %v, and so %s", w.ID, slot, why))
			}
		}
		departed = departed || p.departs(w.ID)
	}
	p.play(story, true)
	return fault
}

// passedLimit tries every window that has a minute of a slot.
func passedLimit(r state.Reader, booked []schema.Slot, slot schema.Slot) string {
	unit, _, _ := r.Resource(slot.Resource)
	booked = slices.DeleteFunc(slices.Clone(booked), func(s schema.Slot) bool { return s.Resource != slot.Resource })
	for _, l := range r.Limits() {
		for start := slot.Start + 1 - l.Per; start < slot.End && (l.Kind == unit.Kind || slices.Contains(unit.Tags, l.Tag)); start++ {
			minutes := 0
			for _, s := range booked {
				minutes += max(0, int(min(s.End, start+l.Per))-int(max(s.Start, start)))
			}
			if minutes > int(l.Most) {
				return fmt.Sprintf("%d minutes from %d pass %v", minutes, start, l)
			}
		}
	}
	return ""
}
