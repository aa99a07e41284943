package ledger

import (
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/names"
)

// A Record is all that the state knows of one id, but for the parts of its Entry.
// Its fields are in groups of at most four, since the compiler keeps only such structs in registers.
type Record struct {
	Order uint32 // the write's commit number, or its depth while tentative
	Bits  uint32 // the resource and the choice of an active booking's first slot, then the flags
	Owner names.Owner
	standing
}

type standing struct {
	Version uint32        // 1 + the key of the last write that changed the booking, or 0 if none has
	Start   schema.Minute // of that slot, whose end is in the calendar; a dead record has its reach here
	Status  schema.Status
	answered
}

// answered names the owner's one open answer, which says what the booking holds. It counts only if the owner has no notice.
type answered struct {
	Source names.SourceNumber
	Seq    uint32
}

// Flags of a record.
const (
	Several   = 1 << iota // the booking has further slots
	Known                 // a write has this id
	Tentative             // that write is tentative
	Active                // it made a booking, which holds slots
	Cancelled             // it made one that was cancelled; without known, a cancel came first
	Touched               // a tentative write made or last changed the booking
	Contested             // the id has conflicts

	flagBits   = iota
	allFlags   = 1<<flagBits - 1
	choiceBits = 5
)

// Is reports whether the record has all of some flags.
func (r Record) Is(flags uint32) bool { return r.Bits&flags == flags }

// HasRow reports whether the id is a booking's, or that of a book which was rejected.
func (r Record) HasRow() bool { return r.Status != 0 && r.Status != schema.StatusUnfilled }

// IsBooking reports whether the id is a booking's, which may have ended.
func (r Record) IsBooking() bool { return r.Status != 0 && r.Status <= schema.StatusDiverted }

// IsDead reports whether the write holds nothing. Only the amend of a lost book changes that.
func (r Record) IsDead() bool { return r.Bits&(Known|Active) == Known }

// SetVersion names the last write that has changed the booking.
func (r *Record) SetVersion(k ids.Key) { r.Version = uint32(k) + 1 }

// ResourcesMax is how many resources a record can tell apart.
const ResourcesMax = 1 << (32 - flagBits - choiceBits)

// A SlotRef is enough to find a slot in the calendars.
type SlotRef struct {
	Start    schema.Minute
	Resource fleet.Number
	Choice   uint8
}

// FirstSlot returns that of an active booking.
func (r Record) FirstSlot() SlotRef {
	return SlotRef{
		Start:    r.Start,
		Resource: fleet.Number(r.Bits >> (flagBits + choiceBits)),
		Choice:   uint8(r.Bits >> flagBits & (1<<choiceBits - 1)),
	}
}

// SetFirstSlot leaves the flags as they are.
func (r *Record) SetFirstSlot(s SlotRef) {
	r.Start = s.Start
	r.Bits = uint32(s.Resource)<<(flagBits+choiceBits) | uint32(s.Choice)<<flagBits | r.Bits&(1<<flagBits-1)
}

// ConflictsMax is how many conflicts are listed for one id. Later ones are only in the log.
const ConflictsMax = 64

// SetRow gives the record of k the labels, the status and the version of a row, and no open answer.
func (r *Record) SetRow(labels names.Owner, status schema.Status, k, version ids.Key) {
	r.Owner, r.Status, r.Version, r.Source, r.Seq = labels, status, 0, 0, 0
	if r.Bits &^= Cancelled; status.HasEnded() {
		r.Bits |= Cancelled
	}
	if version != k {
		r.SetVersion(version)
	}
}

// IsLostPart reports whether the id is that of an amend which has lost time while its booking stood.
func (r Record) IsLostPart() bool { return r.Status == schema.StatusRefused && r.Version != 0 }
