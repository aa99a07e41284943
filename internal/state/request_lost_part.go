package state

import (
	"strings"

	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// The time that an amend loses while its booking stands is a request of its own. The amend then has the row of a refused book,
// whose version is the amended booking, and that booking has the id of its last such amend among its extras.

// lostPartPrefix starts that extra. Release 0.3.1 keeps a byte of flags there, which is never zero, and reads this one as none.
const lostPartPrefix = "\x00"

// noteLostPart makes an id the last lost part of its booking, if it is one.
func (v *view) noteLostPart(k ids.Key) {
	if r := v.rows.record(k); r.IsLostPart() {
		v.rows.setExtra(ledger.LostParts, ids.Key(r.Version-1), []byte(lostPartPrefix+v.names.ids.ID(k)))
	}
}

// LostPart implements Reader.
func (v *view) LostPart(booking string) string {
	if id, ok := strings.CutPrefix(v.rows.extra(ledger.LostParts, v.keyOf(booking)), lostPartPrefix); ok {
		return strings.Clone(id)
	}
	return ""
}

// openPart returns the number under which a booking's lost part needs a unit, or "".
func (v *view) openPart(booking string) string {
	if part, ok := v.Row(v.LostPart(booking)); ok {
		if q := v.Request(part.ID, part.Labels); q.Booking == part.ID && q.IsOpen(v.season.Before) {
			return part.ID
		}
	}
	return ""
}
