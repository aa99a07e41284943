package state

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/schema"
	"emberline/internal/state/calendar"
	"emberline/internal/state/fleet"
	"emberline/internal/state/idfilter"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
	"emberline/internal/state/paging"
)

// A Change is the difference between what an owner may know of a booking and how it stands.
type Change struct {
	Booking string
	schema.Labels
	Request      string // that the booking no longer fills, or that of a part which it has lost, if it is the owner's
	Kind         schema.ChangeKind
	Was, Now     []schema.Slot
	Asked        []schema.Slot // as in a Notice
	Cause        schema.Cause
	By           string // who caused it, if that is known
	Priority     uint8  // of its incident
	OutOfService bool   // a resource that the booking holds is, whatever the Kind
	Tentative    bool
	Past         bool            // all its slots have ended: the new, the old, and any others that its owner may count on
	Told         *schema.Telling // nil unless a dispatcher has told the owner of this very change

	// If FilledBy is set the change is listed as Refilled, and also stands for the Joined ones. The other fields are its own.
	FilledBy *Booking
	Joined   []Change

	// These are for its mark.
	Answers  []schema.Answer
	Head     uint64   // of the view's tables
	Outages  []uint32 // those that are yet to be acknowledged come first
	Labelled uint32   // the row's LabelSum, if the news of its labels is tentative
}

// A ChangeList is one page of changes, with figures for the whole list.
type ChangeList struct {
	Changes []Change
	Next    *paging.Cursor // nil at the end
	Counts  [schema.ChangeKinds]int
	Past    int
	// Sum differs whenever the list does, but for the passing of time. It means something only
	// within one process.
	Sum uint64
}

// A finding is a change that has yet to be spelled out.
type finding struct {
	key       ids.Key
	owner     names.Owner
	tentative bool
	past      bool
	refill    *refill
}

// blamedMax bounds the changes that a sum spells out. In a return there may be 100,000, and each look would take ten times as long.
const blamedMax = 1000

// Changes implements Reader.
func (v *view) Changes(f Filter, now schema.Minute, after paging.Cursor, limit int) (list ChangeList) {
	short := paging.New(after, limit, func(c finding) string { return v.names.ids.ID(c.key) + " " + v.names.owners.Name(c.owner) })
	note := func(c finding, content uint64) {
		if c.tentative {
			content++
		}
		list.Sum += (content ^ content>>32) * (2*uint64(c.key) + 1)
	}
	var blamed []finding
	add := func(c finding, kind schema.ChangeKind, span schema.Window) {
		if told := v.telling(c); told != nil {
			if note(c, mix(xxhash.Sum64String(told.By), uint64(told.At))); f.Untold {
				return
			}
		}
		rank, past := uint64(span.Start), uint64(1)<<32
		if f.ByPriority {
			standing := uint64(v.incidentOf(c.owner).Standing()) // which differs with the priority
			rank, past = rank|standing<<32, past<<8
			note(c, standing<<40)
		}
		if c.past = span.End <= now; c.past {
			rank, list.Past = rank|past, list.Past+1
		}
		if list.Counts[kind]++; limit > 0 {
			short.Add(rank, c)
		}
		if f.SumsBlame && len(blamed) <= blamedMax {
			blamed = append(blamed, c)
		}
	}

	owners := v.selection(f.Labels)
	var join *joiner
	if f.Joined && v.names.numbered {
		join = &joiner{v, map[ids.Key][]listed{}, map[ids.Key]listed{}}
	}
	for p := range v.postingsIn(owners) {
		for h := range p.heads {
			if v.spend(1); !h.kind.IsChange() || !h.span.Overlaps(f.Window) {
				continue
			}
			touched := p.touched != 0 && p.touched&ownerBit(v.names.owners.Name(h.owner)) != 0
			if c := (finding{key: p.Key, owner: h.owner, tentative: touched}); owners.has(h.owner) || v.mayMatch(f.Labels, c) {
				kind := v.listedKind(c, h.kind, h.cause())
				note(c, xxhash.Sum64String(h.row)+uint64(kind)<<1)
				if join == nil || !join.holdsBack(listed{c, kind, h.span}) {
					add(c, kind, h.span)
				}
			}
		}
	}
	if join != nil {
		for c := range join.release {
			if add(c.finding, c.kind, c.span); c.refill != nil {
				note(c.finding, c.refill.sum(v))
			}
		}
	}
	v.eachStranded(owners, f.Window, func(k ids.Key, r ledger.Record, span schema.Window, slots []fleet.Slot) {
		name := v.names.owners.Name(r.Owner)
		h, noticed := v.headOf(v.rows.posting(k), name)
		changed := noticed && h.kind.IsChange()
		if !changed && v.Base() != 0 && span.End <= v.Season().Before {
			return // a result may have brought its row back, but not what its owner has acknowledged
		}
		if changed || v.rows.extra(ledger.Acknowledged, k) == "" || v.hasNewOutage(k, name, slots) {
			out := v.outageOf(slots)
			c := finding{key: k, owner: r.Owner, tentative: out.Tentative || v.outageIsMixed(k, out)}
			if note(c, uint64(out.Hash)<<32|uint64(r.Version)<<1); !changed {
				add(c, schema.OutOfService, span)
			}
		}
	})

	for i := 0; i < len(blamed) && len(blamed) <= blamedMax; i++ {
		note(blamed[i], xxhash.Sum64String(v.spell(blamed[i]).By))
	}
	if limit > 0 {
		var findings []finding
		findings, list.Next = short.Page()
		list.Changes = slices.Grow(list.Changes, len(findings))
		for _, c := range findings {
			list.Changes = append(list.Changes, v.spell(c))
		}
	}
	return list
}

func (v *view) hasNewOutage(k ids.Key, name string, slots []fleet.Slot) bool {
	news, _ := v.outagesOf(k, name, slots)
	return len(news) > 0
}

// cannotDescribe reports whether the replica may have forgotten what a change rests on. That is its booking, or else
// the earlier answers to a name that doesn't own it: a row comes back with its owner's notice, but not with every other.
func (v *view) cannotDescribe(c finding) bool {
	if v.Base() == 0 {
		return false
	}
	r := v.rows.record(c.key)
	lacks := !r.Is(ledger.Known) || r.Is(ledger.Tentative) || uint64(r.Order) == v.Base()
	if r.HasRow() {
		lacks = c.tentative && v.names.owners.Name(r.Owner) != v.names.owners.Name(c.owner) &&
			r.Is(ledger.Known) && !r.Is(ledger.Tentative) && uint64(r.Order) <= v.Base() && fleet.EndOf(v.rows.appendSlots(nil, c.key, r)) <= v.season.Before
	}
	return lacks && v.Forgot(v.names.ids.ID(c.key)) != idfilter.No
}

// mayMatch reports whether a change may be of the wanted crew and incident, which have been forgotten with its booking.
// To list it for all of them, as one that this replica can't describe, is better than to list it for none.
func (v *view) mayMatch(want schema.Labels, c finding) bool {
	if v.Base() == 0 {
		return false
	}
	l := v.names.owners.Labels(c.owner)
	return (want.Owner == "" || want.Owner == l.Owner) && l.Crew == "" && l.Incident == "" && v.cannotDescribe(c)
}

// eachStranded calls f once for each booking of these owners that holds a resource which is out of
// service within a window.
func (v *view) eachStranded(owners selection, within schema.Window, f func(k ids.Key, r ledger.Record, span schema.Window, slots []fleet.Slot)) {
	if len(owners) > 0 && owners[0].bookings.Len() <= claimCost*v.fleet.Len() {
		for k, r := range v.holdersIn(owners) {
			if !r.Is(ledger.Several) && !v.isDown(r.FirstSlot().Resource, schema.Window{Start: r.Start, End: schema.MinuteMax}) {
				continue
			}
			stranded := func(g fleet.Slot) bool { return g.Overlaps(within) && v.isDown(g.Resource, g.Window) }
			if slots := v.slotsOf(k, r); slices.ContainsFunc(slots, stranded) {
				f(k, r, fleet.SpanOf(slots), slots)
			}
		}
		return
	}
	var claims []calendar.Claim
	one, seen := make([]fleet.Slot, 1), map[ids.Key]bool{}
	for n, w := range v.downtimes() {
		claims = v.meteredClaims(claims[:0], n, w, math.MaxInt)
		for _, c := range claims {
			if v.spend(2 * workPerRow); !c.Overlaps(within) {
				continue
			}
			// A booking is met more than once if it has several slots, or its slot is in several downtimes.
			r, m := v.rows.record(c.Booking), v.fleet.Member(n)
			if !owners.has(r.Owner) || seen[c.Booking] {
				continue
			} else if r.Is(ledger.Several) || len(m.Windows) > 0 {
				seen[c.Booking] = true
			}
			slots := append(one[:0], fleet.Slot{Window: c.Window, Resource: n})
			if r.Is(ledger.Several) {
				slots = v.slotsOf(c.Booking, r)
			}
			f(c.Booking, r, fleet.SpanOf(slots), slots)
		}
	}
}

// postingsIn yields at least those that have a change which a selection may want.
func (v *view) postingsIn(s selection) iter.Seq[posting] {
	if len(s) == 0 {
		return v.postings
	}
	own, unlabelled := s[0].notices.Clone(), new(ids.Set)
	if s[0].kind != names.ByOwner && v.Base() != 0 { // see mayMatch
		unlabelled = s[0].find("").notices.Clone()
	}
	return func(yield func(posting) bool) {
		for _, keys := range [...]*ids.Set{own, unlabelled} {
			for k := range keys.All {
				if v.spend(workPerRow); (keys == own || !own.Has(k)) && !yield(v.rows.posting(k)) {
					return
				}
			}
		}
	}
}

// workPerChange is what it takes to spell one out.
const workPerChange = 10

func (v *view) spell(found finding) Change {
	k, labels := found.key, v.names.owners.Labels(found.owner)
	n := v.notice(k, labels.Owner)
	v.spend(workPerChange + len(n.Answers))
	c := Change{
		Booking: v.names.ids.ID(k), Labels: labels, Kind: n.Kind, Cause: n.Cause, By: n.By,
		Tentative: found.tentative, Past: found.past, Answers: n.Answers, Head: v.head, Told: v.telling(found),
	}
	if i := v.incidentOf(found.owner); i != nil {
		c.Priority = i.Priority
	}
	var out fleet.Outage
	if status, now := v.standingFor(k, labels.Owner); status != 0 {
		r := v.rows.record(k)
		slots := v.slotsOf(k, r)
		if status != schema.StatusActive || len(slots) == 0 {
			c.Request = strings.Clone(v.numberOf(k))
		} else {
			c.Request = v.openPart(c.Booking)
		}
		if len(now) > 0 && slices.ContainsFunc(n.Answers, mayUndoLabels) {
			c.Labelled = new(v.rowOf(c.Booking, k, r)).LabelSum()
		}
		news, seen := v.outagesOf(k, labels.Owner, slots)
		out, c.Now, c.Outages = v.outageOf(slots), now, append(news, seen...)
		c.OutOfService, c.Tentative = out.Hash != 0, c.Tentative || r.Is(ledger.Touched) || out.Tentative || out.Hash != 0 && v.outageIsMixed(k, out)
	} else if r := v.rows.record(k); c.Kind == schema.Lost && c.Cause.AboutSlots() && r.IsDead() && r.Status == 0 {
		c.Request = c.Booking // a book that an earlier release rejected has no row
	}
	if c.Was = n.Was(c.Now); len(c.Was)+len(c.Now) == 0 {
		c.Asked = n.Asked
	}
	switch kind := v.listedKind(found, c.Kind, c.Cause); {
	case !c.Kind.IsChange():
		c.Kind, c.Was, c.Cause, c.By = schema.OutOfService, slices.Clone(c.Now), schema.CauseOutOfService, v.names.owners.Name(out.By)
	case kind == schema.Archived:
		c.Kind, c.Cause, c.By = kind, schema.CauseArchived, ""
	case kind == schema.Pending:
		c.Kind, c.Cause, c.By = kind, schema.CauseCatchingUp, ""
	}
	if c.By = cmp.Or(c.By, v.blame(found, &c)); found.refill != nil {
		v.spellRefill(&c, found.refill)
	}
	return c
}

// blame names whoever is now in the way of the slots that were shown. A result doesn't record that.
// Only open time counts, since a replica with a base can't say who has the rest, and all must list the same.
func (v *view) blame(found finding, c *Change) string {
	for _, s := range c.Was {
		n, ok := v.fleet.Find(s.Resource)
		switch {
		case !ok:
		case c.Cause == schema.CauseHeld, schema.CauseDiverted <= c.Cause && c.Cause <= schema.CauseUnfounded:
			if s.Start = max(s.Start, v.Season().Before); s.Start >= s.End {
				continue
			}
			for _, other := range v.rows.appendClaims(nil, n, s.Window, 2*schema.SlotsMax+1) {
				if other.Booking != found.key && (found.refill == nil || other.Booking != found.refill.by) {
					return v.names.owners.Name(v.rows.record(other.Booking).Owner)
				}
			}
		case c.Cause == schema.CauseOutOfService:
			if out := v.outageOf([]fleet.Slot{{Window: s.Window, Resource: n}}); out.Hash != 0 {
				return v.names.owners.Name(out.By)
			}
		}
	}
	return ""
}

// mayUndoLabels reports whether an answer is the news of a waiting write that has shown its name labels, as another's relabel or a handover does.
func mayUndoLabels(a schema.Answer) bool {
	return a.Commit == 0 && (a.Says == schema.SaysRelabelled || a.Says == schema.SaysUnknown && a.Request == 0 && !a.OfBook)
}
