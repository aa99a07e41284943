package handover

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
)

// A Cursor is where a page begins: after a commit, or at a place among the waiting writes. Those have no lasting order, so such
// a cursor also has a hash of the commit that they lay on and of the writes before the place. It fits a JavaScript number.
type Cursor uint64

const (
	amongWaiting Cursor = 1 << 52
	checkBits           = 28

	// waitingPageMin is the least limit for waiting writes. Only a backlog then takes several pages, and that seldom moves.
	waitingPageMin = 1000
)

// ErrOutdated is the answer to a cursor among waiting writes that are no longer as they were.
var ErrOutdated = errors.New("the waiting writes have changed since the last page")

func (c Cursor) place() int {
	if c < amongWaiting {
		return 0
	}
	return int((c - amongWaiting) >> checkBits)
}

// readWaiting goes through the waiting writes from the first, since what a booking had before may lie in any of them.
func (p *reading) readWaiting(after Cursor) (err error) {
	passed, place, begun := xxhash.New(), 0, after.place() == 0
	cursor := func(beyond bayou.CSN) Cursor {
		return amongWaiting | Cursor(place)<<checkBits | Cursor((passed.Sum64()+uint64(beyond))%(1<<checkBits))
	}
	full, early := p.sure+max(p.limit, waitingPageMin), map[bayou.CSN]bool{}
	failure := p.source.Waiting(func(writes []replica.WaitingWrite, beyond bayou.CSN) bool {
		if !begun {
			p.Through = beyond
		} else if err = p.catchUp(beyond); err != nil || p.Next != 0 {
			return false
		}
		for i := range writes {
			w := &writes[i]
			if place > 0 && (p.sure >= full || len(p.candidates) >= 2*pageCommitsMax) {
				p.Next = cursor(beyond)
				return false
			}
			if !early[w.Commit] {
				p.add(write{w.ID, w.Result, w.Commit, w.Request}, begun)
			}
			early[w.Commit] = w.Commit != 0
			_, _ = passed.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), uint64(w.Stream)), w.Seq)) // it never fails
			if place++; place == after.place() {
				if begun = cursor(beyond) == after; !begun {
					return false
				}
			}
		}
		return true
	})
	if failure != nil {
		return failure
	} else if !begun {
		return ErrOutdated
	}
	return err
}

// catchUp adds the commits that the view has taken in since the log was read. If they are many, they are left for the next page.
func (p *reading) catchUp(beyond bayou.CSN) error {
	if beyond <= p.Through {
		return nil
	}
	records, err := p.source.Log(p.Through, int(min(beyond-p.Through, chunk)))
	for i := range records {
		p.addCommit(&records[i])
	}
	if p.Through < beyond {
		p.Next = Cursor(p.Through)
	}
	return err
}

func (p *reading) addCommit(r *replica.Record) {
	p.add(write{r.ID, r.Row(), r.Commit, func() *booking.Request { return r.Request }}, true)
	p.Through++
}
