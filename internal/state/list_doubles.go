package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
	"emberline/internal/state/paging"
)

// The rules give a request a second unit where both were promised, or where they can't tell that two books mean the same.
// A dispatcher decides those cases, and one test finds them: the same owner and number, and overlapping time to come.
// Bookings that the rules have marked as doubles of one request go together whoever owns them.

// A Double is some bookings that pass that test, in the order of their time to come.
type Double struct {
	Owner, Request string // of the first
	Bookings       []string
}

// DoubleMax is the most bookings that are given for one number.
const DoubleMax = 32

// Doubles files the bookings that have time to come and were given a number. It is good as long as the view that made it.
type Doubles struct {
	v       *view
	future  schema.Window
	lengths *slotLengths
	index   *numberIndex         // if it is set, the maps have only its suspects
	first   map[uint64]ids.Key   // by a hash of the owner and the number
	others  map[uint64][]ids.Key // few numbers have any
	marked  map[string][]ids.Key // by the name of the request, with the booking that fills it
}

func ownedNumber(owner, number string) uint64 {
	return xxhash.Sum64(append(schema.AppendText(make([]byte, 0, 128), owner), schema.NumberKey(number)...))
}

// Doubles implements Reader.
func (v *view) Doubles(owner string, now schema.Minute) *Doubles {
	d := &Doubles{v: v, future: schema.Window{Start: max(now, v.season.Before), End: schema.MinuteMax}, first: map[uint64]ids.Key{}, others: map[uint64][]ids.Key{}, marked: map[string][]ids.Key{}}
	if !v.names.numbered {
		return d
	}
	owners := v.selection(schema.Labels{Owner: owner})
	var keys *ids.Set
	if owner != "" { // a crew's laptop then needs no index of everybody's numbers
		keys = &owners[0].bookings
	} else {
		d.index = v.numberIndex()
		keys = &d.index.suspects
	}
	d.lengths = v.slotLengths()
	for k := range keys.Clone().All {
		if v.spend(1); d.isNumbered(k) && owners.has(v.rows.holder(k).Owner) {
			v.spend(2 * workPerRow)
			d.add(k, v.names.owners.Labels(v.rows.holder(k).Owner))
		}
	}
	return d
}

// isNumbered reports whether a booking is active, was given a number, and may have time to come.
func (d *Doubles) isNumbered(k ids.Key) bool {
	r := d.v.rows.holder(k)
	mayBeToCome := r.Is(ledger.Active) && (r.Is(ledger.Several) || d.lengths.mayReach(r.FirstSlot(), d.future.Start))
	return mayBeToCome && r.Status == schema.StatusActive && d.v.rows.extra(ledger.Requests, k) != ""
}

func (d *Doubles) numberOf(k ids.Key) string { return schema.Undoubled(d.v.numberOf(k)) }

func (d *Doubles) ownerOf(k ids.Key) string { return d.v.names.owners.Name(d.v.rows.holder(k).Owner) }

func (d *Doubles) add(k ids.Key, l schema.Labels) {
	number := strings.Clone(d.numberOf(k))
	if d.v.spendOnNames(number); number != d.v.numberOf(k) {
		name := string(schema.AppendRequestName(nil, l.Incident, number))
		if filler, fills := d.v.rival(&schema.Row{Labels: l, Request: number}, true); fills && d.marked[name] == nil {
			d.marked[name] = []ids.Key{filler}
		}
		d.marked[name] = append(d.marked[name], k)
	}
	n := ownedNumber(l.Owner, number)
	if _, known := d.first[n]; known {
		d.others[n] = append(d.others[n], k)
		return
	}
	d.first[n] = k
	if named := d.named(l.Owner, number); named != ids.None {
		d.others[n] = []ids.Key{named}
	}
}

// named returns an owner's active booking that was given no number, and whose id is spelt like one, or else None.
func (d *Doubles) named(owner, number string) ids.Key {
	for _, id := range idsSpeltLike(number) {
		k := d.v.keyOf(id)
		if r := d.v.rows.holder(k); r.Is(ledger.Active) && r.Status == schema.StatusActive && d.ownerOf(k) == owner && d.v.rows.extra(ledger.Requests, k) == "" {
			return k
		}
	}
	return ids.None
}

// owned returns an owner's bookings under a number.
func (d *Doubles) owned(owner, number string) (keys []ids.Key) {
	n := ownedNumber(owner, number)
	first, known := d.first[n]
	all := append([]ids.Key{first}, d.others[n]...)
	if !known {
		all[0] = d.named(owner, number)
	}
	if !known && d.index != nil {
		if only, filed := d.index.first[uint32(n)]; filed && d.isNumbered(only) {
			all = append(all, only)
		}
	}
	for _, k := range all {
		if d.v.spend(workPerRow); k != ids.None && d.ownerOf(k) == owner && schema.NumberKey(d.numberOf(k)) == schema.NumberKey(number) {
			keys = append(keys, k)
		}
	}
	return keys
}

// A stint is a slot of a booking, from now on.
type stint struct {
	schema.Window
	booking string
}

// stints returns the time to come of some bookings, by start.
func (d *Doubles) stints(keys []ids.Key) (stints []stint) {
	for _, k := range keys {
		d.v.spend(workPerRow)
		for _, g := range d.v.slotsOf(k, d.v.rows.holder(k)) {
			if g.Overlaps(d.future) {
				stints = append(stints, stint{schema.Window{Start: max(g.Start, d.future.Start), End: g.End}, d.v.names.ids.ID(k)})
			}
		}
	}
	slices.SortFunc(stints, func(a, b stint) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), strings.Compare(a.booking, b.booking))
	})
	return stints
}

// Soonest returns the first doubles of which a filter selects any booking, and counts the rest.
func (d *Doubles) Soonest(f UnfilledFilter, limit int) (page []Double, more int) {
	list := paging.New(paging.Cursor{}, limit, func(bookings []string) string { return strings.Join(bookings, " ") })
	consider := func(keys []ids.Key) {
		bookings, from := overlapping(d.stints(keys))
		if slices.ContainsFunc(bookings, func(id string) bool { return d.selects(f, d.v.keyOf(id)) }) {
			list.Add(uint64(from), bookings)
			more++
		}
	}
	for n := range d.others {
		consider(d.owned(d.ownerOf(d.first[n]), strings.Clone(d.numberOf(d.first[n]))))
	}
	for _, keys := range d.marked {
		if slices.ContainsFunc(keys, func(k ids.Key) bool { return d.ownerOf(k) != d.ownerOf(keys[0]) }) {
			consider(keys)
		}
	}
	soonest, _ := list.Page()
	for _, bookings := range soonest {
		k := d.v.keyOf(bookings[0])
		page = append(page, Double{d.ownerOf(k), strings.Clone(d.numberOf(k)), bookings})
	}
	return page, more - len(page)
}

func (d *Doubles) selects(f UnfilledFilter, k ids.Key) bool {
	r := d.v.rows.holder(k)
	d.v.spendOnNames(f.Crew, f.Incident, f.Kind)
	has := func(kind names.LabelKind) bool {
		return names.KeyOf(f.Labels, kind) == "" || names.KeyOf(f.Labels, kind) == d.v.names.owners.Key(r.Owner, kind)
	}
	ofKind := func(g fleet.Slot) bool {
		return f.Kind == "" || d.v.fleet.Member(g.Resource).KindKey == fold.Key(f.Kind)
	}
	return has(names.ByOwner) && has(names.ByCrew) && has(names.ByIncident) && slices.ContainsFunc(d.v.slotsOf(k, r), ofKind)
}

// overlapping returns the bookings that overlap another, among some stints by start, and when the first two do.
func overlapping(stints []stint) (bookings []string, from schema.Minute) {
	var running []stint // the one that ends last of each booking
	for _, s := range stints {
		for _, other := range running {
			if other.booking == s.booking {
				s.End = max(s.End, other.End)
			} else if other.End > s.Start {
				bookings, from = withBooking(withBooking(bookings, other.booking), s.booking), cmp.Or(from, s.Start)
			}
		}
		if len(bookings) == DoubleMax {
			break
		}
		running = append(slices.DeleteFunc(running, func(o stint) bool { return o.End <= s.Start || o.booking == s.booking }), s)
	}
	return bookings, from
}

func withBooking(bookings []string, id string) []string {
	if len(bookings) == DoubleMax || slices.Contains(bookings, id) {
		return bookings
	}
	return append(bookings, id)
}

// MayFill returns the other bookings that go with a request, and have time that it needs.
func (d *Doubles) MayFill(u *Unfilled) (bookings []string) {
	number := schema.Undoubled(u.Request)
	d.v.spendOnNames(number, u.Incident)
	for _, s := range d.stints(append(d.owned(u.Owner, number), d.marked[string(schema.AppendRequestName(nil, u.Incident, number))]...)) {
		if s.booking != u.Booking && slices.ContainsFunc(u.Asked, func(need schema.Slot) bool { return need.Overlaps(s.Window) }) {
			bookings = withBooking(bookings, s.booking)
		}
	}
	return bookings
}
