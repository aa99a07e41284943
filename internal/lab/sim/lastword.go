package sim

import (
	"fmt"

	"emberline/client"
	"emberline/internal/replica"
	"emberline/internal/state"
)

// lastWords checks that no change undoes one that its session made later. It goes by what the
// clients did, and not by the positions that replicas have put in the writes.
type lastWords struct {
	made   map[string]madeIn   // by id
	effect map[change][]string // the ids that have taken effect
	moves  map[string]bool     // those of them that set only a position
}

// madeIn places a write in a session. A crew starts another when it gives up on its writes.
type madeIn struct {
	crew            *crew
	session, number int
}

// A change is what one author overwrites.
type change struct{ author, booking, resource, hold string }

func newLastWords() lastWords {
	return lastWords{map[string]madeIn{}, map[change][]string{}, map[string]bool{}}
}

// take is given each write that commits first under its id. A stray copy was sent again after its crew
// had given up its session, so no replica could know what it was made after.
// A put undoes a move only if it has displaced its resource.
func (lw lastWords) take(w authored, outcome state.Outcome, stray, displaced bool) error {
	of := change{author: w.by.Name}
	switch {
	case outcome == state.Rejected:
		return nil
	case w.Amend != nil:
		of.booking = w.Amend.Booking
	case w.PutResource != nil:
		of.resource = w.PutResource.ID
	case w.Move != nil:
		of.resource, lw.moves[w.ID] = w.Move.Resource, true
	case w.PutHold != nil:
		of.hold = w.PutHold.ID
	default:
		return nil
	}
	if mine, ok := lw.made[w.ID]; ok {
		for _, id := range lw.effect[of] {
			if lw.moves[id] && w.Move == nil && !displaced {
				continue
			}
			if other := lw.made[id]; other.crew == mine.crew && other.session == mine.session && other.number > mine.number {
				return fmt.Errorf("commits %s, which undoes %s, though its session made that later", w.ID, id)
			}
		}
	}
	if !stray {
		lw.effect[of] = append(lw.effect[of], w.ID)
	}
	return nil
}

// changeAgain returns a new request that overwrites what an earlier one did, in the same name.
func (r *requests) changeAgain(id string, earlier authored) replica.Submission {
	if earlier.PutResource != nil {
		return r.submissionBy(earlier.by, &client.Write{ID: id, PutResource: r.place(earlier.PutResource.ID, !r.oneIn(4))})
	}
	return r.submissionBy(earlier.by, &client.Write{ID: id, Amend: &client.Amend{Booking: earlier.booking(), Needs: r.needs(hoursContested)}})
}

// booking returns the id of the booking that a request makes or amends, if any.
func (w authored) booking() string {
	switch {
	case w.Amend != nil:
		return w.Amend.Booking
	case w.Book != nil:
		return w.ID
	}
	return ""
}
