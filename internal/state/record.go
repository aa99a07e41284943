package state

import (
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/names"
)

// A record is all that the state knows of one id.
// Its fields are in groups of at most four, since the compiler keeps only such structs in registers.
type record struct {
	order uint32 // the write's commit number, or its depth while tentative
	bits  uint32 // the resource and the choice of an active booking's first slot, then the flags
	owner names.Owner
	standing
}

type standing struct {
	version uint32        // 1 + the key of the last write that changed the booking, or 0 if none has
	start   schema.Minute // of that slot, whose end is in the calendar; a dead record has its reach here
	status  schema.Status
	answered
}

// answered names the owner's one open answer, which says what the booking holds. It counts only if the owner has no notice.
type answered struct {
	source names.SourceNumber
	seq    uint32
}

// Flags of a record.
const (
	several   = 1 << iota // the booking has further slots
	known                 // a write has this id
	tentative             // that write is tentative
	active                // it made a booking, which holds slots
	cancelled             // it made one that was cancelled; without known, a cancel came first
	touched               // a tentative write made or last changed the booking
	contested             // the id has conflicts

	flagBits   = iota
	allFlags   = 1<<flagBits - 1
	choiceBits = 5
)

func (r record) is(flags uint32) bool { return r.bits&flags == flags }

// hasRow reports whether the id is a booking's, or that of a book which was rejected.
func (r record) hasRow() bool { return r.status != 0 && r.status != schema.StatusUnfilled }

// isBooking reports whether the id is a booking's, which may have ended.
func (r record) isBooking() bool { return r.status != 0 && r.status <= schema.StatusDiverted }

// isDead reports whether the write holds nothing. Only the amend of a lost book changes that.
func (r record) isDead() bool { return r.bits&(known|active) == known }

func (r *record) setVersion(k ids.Key) { r.version = uint32(k) + 1 }

// A slotRef is enough to find a slot in the calendars.
type slotRef struct {
	start    schema.Minute
	resource fleet.Number
	choice   uint8
}

func (r record) firstSlot() slotRef {
	return slotRef{
		start:    r.start,
		resource: fleet.Number(r.bits >> (flagBits + choiceBits)),
		choice:   uint8(r.bits >> flagBits & (1<<choiceBits - 1)),
	}
}

func (r *record) setFirstSlot(s slotRef) {
	r.start = s.start
	r.bits = uint32(s.resource)<<(flagBits+choiceBits) | uint32(s.choice)<<flagBits | r.bits&(1<<flagBits-1)
}

// ConflictsMax is how many conflicts are listed for one id. Later ones are only in the log.
const ConflictsMax = 64
