package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A Change is the difference between what an owner knows of a booking and how it stands.
type Change struct {
	Labels
	Kind         ChangeKind
	Was          []Slot
	Asked        []Slot // as in a Notice
	Cause        Cause
	By           string // who caused it, if that is known
	OutOfService bool   // a resource that the booking holds is, whatever the Kind
	Tentative    bool
	Past         bool // all its slots have ended: the new, the old, and any others that its owner may count on
	Mark         Mark // has the booking's id, and the slots that it holds
}

// A ChangeList is one page of changes, with figures for the whole list.
type ChangeList struct {
	Changes []Change
	Next    *Cursor // nil at the end
	Counts  [ChangeKinds]int
	Past    int
	// Sum differs whenever the list does, but for the passing of time. It means something only
	// within one process.
	Sum uint64
}

// A finding is a change that has yet to be spelled out.
type finding struct {
	key       key
	owner     owner
	tentative bool
	past      bool
}

// Changes implements Reader.
func (v *view) Changes(f Filter, now Minute, after Cursor, limit int) (list ChangeList) {
	short := newShortlist(after, limit, func(c finding) string { return v.names.ids.id(c.key) + " " + v.names.owners.name(c.owner) })
	note := func(c finding, content uint64) {
		if c.tentative {
			content++
		}
		list.Sum += (content ^ content>>32) * (2*uint64(c.key) + 1)
	}
	add := func(c finding, kind ChangeKind, span Window) {
		rank := uint64(span.Start)
		if c.past = span.End <= now; c.past {
			rank, list.Past = rank|1<<32, list.Past+1
		}
		if list.Counts[kind]++; limit > 0 {
			short.add(rank, c)
		}
	}

	owners, ownerBits := v.names.owners.matching(f.Labels), uint64(math.MaxUint64)
	if f.Owner != "" {
		ownerBits = ownerBit(f.Owner)
	}
	for p := range v.rows.postings(ownerBits) {
		for h := range heads(p.notices) {
			if h.kind.IsChange() && h.span.Overlaps(f.Window) && (owners.has(h.owner) || v.mayMatch(f.Labels, p.key, h)) {
				touched := p.touched != 0 && p.touched&ownerBit(v.names.owners.name(h.owner)) != 0
				c := finding{key: p.key, owner: h.owner, tentative: p.tentative || touched}
				note(c, xxhash.Sum64String(p.notices))
				add(c, v.fitting(c, h.listedAs()), h.span)
			}
		}
	}
	v.eachStranded(owners, f.Window, func(k key, r record, span Window, slots []grant) {
		var p posted
		if v.rows.notices(k) != "" {
			p, _ = v.findNotice(k, v.names.owners.name(r.owner))
		}
		if p.Kind.IsChange() || p.Outages == "" || !v.namesAll(p.Outages, slots) {
			out := v.outageOf(slots)
			c := finding{key: k, owner: r.owner, tentative: out.tentative || v.outageIsMixed(k, out)}
			if note(c, uint64(out.hash)<<32|uint64(r.version)<<1); !p.Kind.IsChange() {
				add(c, OutOfService, span)
			}
		}
	})

	if limit > 0 {
		var findings []finding
		findings, list.Next = short.page()
		for _, c := range findings {
			list.Changes = append(list.Changes, v.spell(c))
		}
	}
	return list
}

// fitting returns the kind to list for a notice's. A result that is ahead of the log may be about slots which only
// the missing commits have, or may free a booking whose notice they change. To leave the change out could hide a loss.
func (v *view) fitting(c finding, kind ChangeKind) ChangeKind {
	if !c.tentative || kind == Archived || kind.holdsNothing() {
		return kind
	}
	if r := v.rows.record(c.key); !r.isBooking() || r.owner != c.owner || len(v.slotsOf(c.key, r)) == 0 {
		return Lost
	}
	return kind
}

// mayMatch reports whether a change may be of the wanted crew and incident, which have been forgotten with its booking.
// To list it for all of them, as one that this replica can't describe, is better than to list it for none.
func (v *view) mayMatch(want Labels, k key, h noticeHead) bool {
	if h.listedAs() != Archived {
		return false
	}
	l, r := v.names.owners.labels(h.owner), v.rows.record(k)
	return l.Crew == "" && l.Incident == "" && (want.Owner == "" || want.Owner == l.Owner) && !(r.isBooking() && r.owner == h.owner)
}

// eachStranded calls f once for each booking of these owners that holds a resource which is out of
// service within a window.
func (v *view) eachStranded(owners ownerSet, within Window, f func(k key, r record, span Window, slots []grant)) {
	var claims []claim
	var grants []grant
	var order []uint64 // a key, then the index of its grant
	for n, w := range v.downtimes() {
		claims = v.rows.appendClaims(claims[:0], n, w, math.MaxInt)
		for _, c := range claims {
			if c.Overlaps(within) {
				order, grants = append(order, uint64(c.booking)<<32|uint64(len(grants))), append(grants, grant{Window: c.Window, resource: n})
			}
		}
	}
	slices.Sort(order) // records are several times quicker to read in the order of their keys
	for i, item := range order {
		k := key(item >> 32)
		r := v.rows.record(k)
		if i > 0 && key(order[i-1]>>32) == k || !owners.has(r.owner) {
			continue
		}
		slots := grants[uint32(item):][:1]
		if r.mayHaveSeveral() {
			slots = v.slotsOf(k, r)
		}
		span := slots[0].Window
		for _, g := range slots {
			span = Window{min(span.Start, g.Start), max(span.End, g.End)}
		}
		f(k, r, span, slots)
	}
}

func (v *view) spell(found finding) Change {
	k, labels := found.key, v.names.owners.labels(found.owner)
	id := v.names.ids.id(k)
	p, noticed := v.findNotice(k, labels.Owner)
	c := Change{
		Labels: labels, Kind: p.Kind, Was: p.Was, Asked: p.Asked, Cause: p.Cause, By: v.names.owners.name(p.by),
		Tentative: found.tentative, Past: found.past, Mark: Mark{Booking: id, Owner: NameHash(labels.Owner), Version: id},
	}
	var out outage
	if r := v.rows.record(k); r.isBooking() && r.owner == found.owner {
		b := v.booking(id, k, r)
		out = v.outageOf(v.slotsOf(k, r))
		c.Mark.Version, c.Mark.Slots, c.Mark.Outages = b.Version, b.Slots, v.outagesOf(v.slotsOf(k, r))
		if len(b.Slots) > 0 {
			c.Mark.Crew, c.Mark.Incident = b.Crew, b.Incident
		}
		c.OutOfService, c.Tentative = out.hash != 0, c.Tentative || b.Tentative || out.tentative || out.hash != 0 && v.outageIsMixed(k, out)
	}
	if c.Mark.Learnt = c.Mark.Version; noticed {
		c.Mark.Learnt, c.Mark.Acknowledged, c.Mark.Trail = v.names.ids.id(p.learnt), p.Acknowledged, p.Trail
		if p.said != p.learnt {
			c.Mark.Said = v.names.ids.id(p.said)
		}
	}
	if !c.Kind.IsChange() {
		c.Kind, c.Was, c.Cause, c.By = OutOfService, slices.Clone(c.Mark.Slots), CauseOutOfService, v.names.owners.name(out.by)
	} else if kind := v.fitting(found, c.Kind); kind != c.Kind || found.tentative && c.Cause == CauseNone {
		c.Kind, c.Cause, c.By = kind, CauseCatchingUp, ""
	}
	if c.By = cmp.Or(c.By, v.blame(k, &c)); p.Forgotten && p.Kind.IsChange() {
		c.Kind, c.Cause, c.By = Archived, CauseArchived, ""
	}
	return c
}

// blame names whoever is now in the way of the slots that were shown. A result doesn't record that.
// Only open time counts, since a replica with a base can't say who has the rest, and all must list the same.
func (v *view) blame(k key, c *Change) string {
	for _, s := range c.Was {
		n, ok := v.fleet.numbers[s.Resource]
		switch {
		case !ok:
		case c.Cause == CauseHeld, CauseDiverted <= c.Cause && c.Cause <= CauseUnfounded:
			if s.Start = max(s.Start, v.Season().Before); s.Start >= s.End {
				continue
			}
			for _, other := range v.rows.appendClaims(nil, n, s.Window, SlotsMax+1) {
				if other.booking != k {
					return v.names.owners.name(v.rows.record(other.booking).owner)
				}
			}
		case c.Cause == CauseOutOfService:
			if out := v.outageOf([]grant{{Window: s.Window, resource: n}}); out.hash != 0 {
				return v.names.owners.name(out.by)
			}
		}
	}
	return ""
}
