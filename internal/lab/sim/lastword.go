package sim

import (
	"fmt"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/state"
)

// lastWords checks that no change undoes one that its session made later. It goes by what the
// clients did, and not by the positions that replicas have put in the writes.
type lastWords struct {
	made   map[string]madeIn   // by id
	effect map[change][]string // the ids that have taken effect
	moves  map[string]bool     // those of them that set only a position
	placed map[placing]bool    // those that have taken effect, in any session
}

// madeIn places a write in a session. A crew starts another when it gives up on its writes.
type madeIn struct {
	crew            *crew
	session, number int
}

// A change is what one author overwrites.
type change struct{ author, booking, resource, hold string }

// A placing is one author's puts of a resource, or its moves.
type placing struct {
	author, resource string
	op               booking.Op
}

func newLastWords() lastWords {
	return lastWords{map[string]madeIn{}, map[change][]string{}, map[string]bool{}, map[placing]bool{}}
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

// takePlacing is given each put or move that commits first under its id, and its resource before and after. A later move
// costs a put only its position. So nothing but a put supersedes one, and one that is applied sets all that no move has.
func (lw lastWords) takePlacing(id string, r *booking.Request, res *state.Result, was, now state.Resource) error {
	has := func(op booking.Op) bool { return lw.placed[placing{r.By.Name, r.Resource.ID, op}] }
	sent, put := r.Resource, r.Op == booking.Put
	switch {
	case put && res.Cause == state.CauseSuperseded && !has(booking.Put):
		return fmt.Errorf("supersedes %s, though its author has made no other put of %s", id, sent.ID)
	case res.Outcome == state.Rejected:
		return nil
	case now.At != sent.At && (now.At != was.At || !put || !has(booking.Move)), put && (now.Kind != sent.Kind || now.InService != sent.InService):
		return fmt.Errorf("applies %s, which is %+v, and leaves %+v", id, sent, now)
	}
	lw.placed[placing{r.By.Name, sent.ID, r.Op}] = true
	return nil
}

// changeAgain returns a new request that overwrites what an earlier one did, in the same name.
func (r *requests) changeAgain(id string, earlier authored) sent {
	if resource := earlier.resource(); resource != "" {
		to := r.place(resource, !r.oneIn(4))
		if r.movers && r.oneIn(2) {
			return r.submissionBy(earlier.by, &client.Write{ID: id, Move: &client.Move{Resource: resource, Lat: to.Lat, Lon: to.Lon}})
		}
		return r.submissionBy(earlier.by, &client.Write{ID: id, PutResource: to})
	}
	return r.submissionBy(earlier.by, &client.Write{ID: id, Amend: &client.Amend{Booking: earlier.booking(), Needs: r.needs(hoursContested)}})
}

// resource returns the id of the resource that a request puts or moves, if any.
func (w authored) resource() string {
	switch {
	case w.PutResource != nil:
		return w.PutResource.ID
	case w.Move != nil:
		return w.Move.Resource
	}
	return ""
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
