package state

import (
	"strings"

	"emberline/internal/schema"
	"emberline/internal/state/idfilter"
	"emberline/internal/state/ledger"
	"emberline/internal/state/tape"
)

// An archive closes all time before some minute. The rules then let nothing change there, so a
// replica that has forgotten that time can still apply every later commit. The effect itself drops
// nothing: a replica forgets by starting from a base (base.go), and voters never do.

// A Season is the last archive: the minute at which open time begins, and the commit that said so.
type Season struct {
	Before schema.Minute
	Commit uint64
	ID     string // of that write
}

// Season implements Reader.
func (v *view) Season() Season { return v.season }

func (v *view) archive(c *change, e *schema.Effect) {
	if _, overlaid := v.rows.(*Overlay); !overlaid {
		v.season = Season{max(v.season.Before, e.Before), uint64(v.rows.record(c.key).Order), strings.Clone(c.id)}
	}
}

// Archives reports whether a booking holds slots, and all of them ended before the season began.
func (s Season) Archives(slots []schema.Slot) bool {
	for _, slot := range slots {
		if slot.End > s.Before {
			return false
		}
	}
	return len(slots) > 0
}

// Base implements Reader.
func (v *view) Base() uint64 { return v.forgotten.Commit() }

// Forgot implements Reader.
func (v *view) Forgot(id string) idfilter.Likelihood { return v.forgotten.Has(id) }

// standInForForgotten gives a record to an id that a duplicate or a conflict shows to be taken. Its
// commit is not known, so it gets that of the base, where the log has another id.
func (t *Tables) standInForForgotten(c *change) {
	if c.Outcome.Repeats() && !c.IsForeign() && !t.record(c.key).Is(ledger.Known) && t.Forgot(c.id) != idfilter.No {
		t.setRecord(c.key, ledger.Record{Order: uint32(t.Base()), Bits: ledger.Known})
	}
}

func transferSeason(t *tape.Tape, s *Tables) {
	tape.Word(t, &s.season.Before)
	t.Long(&s.season.Commit)
	t.Text(&s.season.ID)
	idfilter.Transfer(t, &s.forgotten)
}
