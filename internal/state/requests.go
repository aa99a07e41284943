package state

import (
	"cmp"
	"strings"

	"emberline/internal/fold"
)

// A booking fills a request, which has a number within its incident. That is the booking's own id unless
// its book gave one. Only a number that was given is stored: among the extras of the booking, and as a key of its own,
// whose extra is the id of the last booking that was active under it.

// requestPrefix starts the name of such a key. No id has a slash.
const requestPrefix = "request/"

// appendRequestName appends what all spellings of a request have in common.
func appendRequestName(b []byte, incident, number string) []byte {
	return append(AppendText(append(b, requestPrefix...), fold.Key(incident)), NumberKey(number)...)
}

// NumberKey is the form in which a request's number is compared. One with a colon is taken for the id of a write, and so is exact.
func NumberKey(number string) string {
	if strings.Contains(number, ":") {
		return number
	}
	return fold.Key(number)
}

// setRequest follows the row of an effect, which has given its booking c.grants.
func (v *view) setRequest(c *change, e *Effect) {
	if v.rows.extra(requests, c.booking) != e.Request {
		v.rows.setExtra(requests, c.booking, []byte(e.Request))
	}
	if e.Request != "" && e.Status == StatusActive && len(c.grants) > 0 && !v.season.Archives(e.Slots) {
		request := v.names.ids.intern(string(appendRequestName(nil, e.Incident, e.Request)))
		v.names.numbered = true
		v.rows.setExtra(requests, request, []byte(cmp.Or(e.Booking, c.id)))
	}
}

// Rival implements Reader.
func (v *view) Rival(row *Row) (booking string, fills bool) {
	k, fills := v.rival(row)
	if k == noKey {
		return "", false
	}
	return v.names.ids.id(k), fills
}

func (v *view) rival(row *Row) (rival key, fills bool) {
	numbered, named := noKey, v.keyOf(row.Request)
	if v.names.numbered {
		name := appendRequestName(make([]byte, 0, 128), row.Incident, cmp.Or(row.Request, row.ID))
		numbered = v.keyOf(v.rows.extra(requests, v.keyOf(frozen(name))))
	}
	if v.rows.extra(requests, named) != "" {
		named = noKey // that booking fills another request
	}
	rival = noKey
	for _, k := range [...]key{numbered, named} {
		switch {
		case k == noKey || k == v.keyOf(row.ID):
		case v.serves(k, row.Incident):
			return k, true
		case v.tentative && v.rows.record(k).is(touched):
			rival = k
		}
	}
	return rival, false
}

// serves reports whether a booking is active for an incident. One that is archived doesn't count, since only voters know of it.
func (v *view) serves(k key, incident string) bool {
	r := v.rows.holder(k)
	return r.is(active) && r.status == StatusActive && fold.Same(v.names.owners.labels(r.owner).Incident, incident) &&
		(v.season.Before == 0 || endOfGrants(v.slotsOf(k, r)) > v.season.Before)
}

// clearRequest is for a row that has come ahead of the log. If another booking fills its request, the one
// with the earlier word is shown without slots, as if the other had taken them.
func (o *Overlay) clearRequest(c *change, e *Effect) {
	row := e.Row(c.id, c.By)
	if other, fills := o.rival(&row); !fills || e.Status != StatusActive || o.season.Archives(e.Slots) {
		return
	} else if o.statedAt(other) > c.commit {
		c.grants = nil
	} else {
		for _, g := range o.appendSlots(nil, other, o.record(other)) {
			o.hide(other, g)
		}
	}
}
