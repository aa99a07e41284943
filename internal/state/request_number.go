package state

import (
	"cmp"
	"encoding/binary"
	"strings"
	"unicode"

	"emberline/internal/fold"
	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// A booking fills a request, which has a number within its incident. That is the booking's own id unless
// its book gave one. Only a number that was given is stored: among the extras of the booking, and as a key of its own,
// whose extra is the id of the last booking that was active under it.

// findNamed returns a key that only requests have, or None. A footprint can't name a key that doesn't exist, so it has the name.
func (v *view) findNamed(name string) ids.Key {
	k := v.names.ids.Find(name)
	if k == ids.None {
		v.reads.Name(name)
	}
	return k
}

// addNamed returns such a key, which is about to be given an extra.
func (v *view) addNamed(name string) ids.Key {
	k := v.names.ids.Intern(name)
	if v.writes.Name(name); !v.names.numbered {
		v.names.mayChange()
		v.names.numbered = true
	}
	return k
}

// setRequest follows the row of an effect, which has given its booking c.grants.
func (v *view) setRequest(c *change, e *schema.Effect) {
	if v.rows.extra(ledger.Requests, c.booking) != e.Request {
		v.rows.setExtra(ledger.Requests, c.booking, []byte(e.Request))
	}
	id := or(e.Booking, c.id)
	if e.Status == schema.StatusActive && len(c.grants) > 0 && !v.season.Archives(e.Slots) {
		v.nameRequest(id, e.Incident, e.Request)
	}
	// A cancel of a booking without a number says nothing else of its request, unless that is to stay open.
	if e.Changed && e.Status == schema.StatusCancelled && v.rows.extra(ledger.Needs, c.booking) != "" {
		v.hearShortage(c, id, &schema.Shortage{}, schema.Word{By: c.By, ID: c.id})
	}
}

// nameRequest lets an active booking be found by the number of its request.
func (v *view) nameRequest(id, incident, number string) {
	if number != "" || hasMixedCase(id) {
		name := schema.AppendRequestName(nil, incident, number)
		if number == "" {
			name = schema.AppendRequestName([]byte(mixedCasePrefix), incident, id)
		}
		v.rows.setExtra(ledger.Requests, v.addNamed(string(name)), []byte(id))
	}
}

// mixedCasePrefix starts the name of a key like that of a number, for a booking whose id serves as its number and has mixed case.
// Any other such id is found in lower or in upper case.
const mixedCasePrefix = "id/"

func hasMixedCase(id string) bool {
	return !strings.Contains(id, ":") && mayHaveUpper(id) && strings.ContainsFunc(id, unicode.IsUpper) && strings.ContainsFunc(id, unicode.IsLower)
}

// mayHaveUpper reports false for most texts that are ASCII without a capital letter, such as a UUID.
func mayHaveUpper(text string) bool {
	const each = 0x0101010101010101
	for ; len(text) >= 8; text = text[8:] {
		if word := binary.LittleEndian.Uint64([]byte(text[:8])); word&(0xa0*each) != 0x20*each {
			return true
		}
	}
	return strings.ContainsFunc(text, func(r rune) bool { return r&^0x5f != 0x20 })
}

// Rival implements Reader.
func (v *view) Rival(row *schema.Row, anyCase bool) (booking string, fills bool) {
	k, fills := v.rival(row, anyCase)
	if k == ids.None {
		return "", false
	}
	return v.names.ids.ID(k), fills
}

// mayFill returns the bookings that may fill the request of a row, some of which are None.
func (v *view) mayFill(row *schema.Row, anyCase bool) [5]ids.Key {
	last := func(prefix string) ids.Key {
		if !v.names.numbered {
			return ids.None
		}
		name := schema.AppendRequestName(append(make([]byte, 0, 128), prefix...), row.Incident, cmp.Or(row.Request, row.ID))
		return v.keyOf(v.rows.extra(ledger.Requests, v.findNamed(mem.Frozen(name))))
	}
	named := func(id string) ids.Key {
		if k := v.keyOf(id); v.rows.extra(ledger.Requests, k) == "" { // or else that booking fills another request
			return k
		}
		return ids.None
	}
	if !anyCase || row.Request == "" || strings.Contains(row.Request, ":") {
		return [...]ids.Key{last(""), named(row.Request), ids.None, ids.None, ids.None}
	}
	folded := schema.NumberKey(row.Request)
	return [...]ids.Key{last(""), named(row.Request), named(folded), named(strings.ToUpper(folded)), last(mixedCasePrefix)}
}

func (v *view) rival(row *schema.Row, anyCase bool) (rival ids.Key, fills bool) {
	rival = ids.None
	v.spendOnNames(row.Incident, row.Request)
	for _, k := range v.mayFill(row, anyCase) {
		switch {
		case k == ids.None || k == v.keyOf(row.ID):
		case v.serves(k, row.Incident):
			return k, true
		case v.tentative && v.rows.record(k).Is(ledger.Touched):
			rival = k
		}
	}
	return rival, false
}

// serves reports whether a booking is active for an incident. One that is archived doesn't count, since only voters know of it.
func (v *view) serves(k ids.Key, incident string) bool {
	r := v.rows.holder(k)
	if !r.Is(ledger.Active) || r.Status != schema.StatusActive {
		return false
	}
	own := v.names.owners.Labels(r.Owner).Incident
	v.spendOnNames(own, incident)
	return fold.Same(own, incident) && (v.season.Before == 0 || fleet.EndOf(v.slotsOf(k, r)) > v.season.Before)
}

// clearRequest is for a row that has come ahead of the log. If another booking fills its request, the one
// with the earlier word is shown without slots, as if the other had taken them.
func (o *Overlay) clearRequest(c *change, e *schema.Effect) {
	row := e.Row(c.id, c.By)
	if other, fills := o.rival(&row, true); !fills || e.Status != schema.StatusActive || o.season.Archives(e.Slots) {
		return
	} else if o.statedAt(other) > c.commit {
		c.grants = nil
	} else {
		for _, g := range o.appendSlots(nil, other, o.record(other)) {
			o.hide(other, g)
		}
	}
}
