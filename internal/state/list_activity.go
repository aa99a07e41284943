package state

import (
	"iter"
	"math"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
)

// Activity tells a watcher whose lists are worth another look. Its numbers mean something only within one process.
type Activity struct {
	// Owners has a number for each name that was asked about. It differs if one of that name's bookings or notices does.
	Owners []uint64
	// Outages says of each name whether an outage has begun, ended or become final on a unit of its bookings since the last Activity.
	Outages []bool
	// Shared differs if anybody's list may, as after an archive.
	Shared uint64

	members []*fleet.Member // as the view had them; nil before the first look
}

// Activity implements Reader.
func (t *Tables) Activity(owners []string, last Activity) Activity {
	return t.activity(owners, last, t, nil)
}

// Activity implements Reader. An overlay is built again and again with the same rows, so it goes by what those say.
func (o *Overlay) Activity(owners []string, last Activity) Activity {
	x := o.labelIndex(names.ByOwner)
	sums := make([]uint64, x.groups())
	for v := range o.versions.all {
		if o.spend(1); !v.HasRow() {
			continue
		}
		sum, last := mix(uint64(v.key)<<32|uint64(v.Version), uint64(v.Status)<<32|uint64(v.Bits&(ledger.Tentative|ledger.Touched))), v.key
		if v.Version != 0 {
			last = ids.Key(v.Version - 1)
		}
		if o.forecast.covered[last] {
			sum++
		}
		for _, g := range o.grantedTo(v) {
			sum = mix(sum+uint64(g.Resource), uint64(g.Start)<<32|uint64(g.End))
		}
		sums[x.groupOf(v.Owner).number] += sum
	}
	for p := range o.board.values {
		for h := range p.heads {
			o.spend(2)
			sums[x.groupOf(h.owner).number] += mix(xxhash.Sum64String(h.row)+p.touched, uint64(p.Key))
		}
	}
	for k, row := range o.extras.all {
		if o.spend(1); k.kind == ledger.Reports {
			for owner := range o.toldOwners(k.Key) {
				sums[x.groupOf(owner).number] += mix(xxhash.Sum64String(row), uint64(k.Key))
			}
		}
	}
	return o.activity(owners, last, o.base, sums)
}

// toldOwners yields those whose change a telling about a booking may cover.
func (v *view) toldOwners(k ids.Key) iter.Seq[names.Owner] {
	return func(yield func(names.Owner) bool) {
		if r := v.rows.record(k); r.HasRow() && !yield(r.Owner) {
			return
		}
		for h := range v.rows.posting(k).heads {
			if !yield(h.owner) {
				return
			}
		}
	}
}

func mix(a, b uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	h := ((a^a>>32)*odd + b) * odd
	return h ^ h>>29
}

func (v *view) activity(owners []string, last Activity, t *Tables, overlaid []uint64) Activity {
	x, a := v.labelIndex(names.ByOwner), Activity{Owners: make([]uint64, len(owners)), Shared: mix(v.season.Commit, v.Base())}
	a.Outages, a.members = make([]bool, len(owners)), append([]*fleet.Member{}, v.fleet.Members()...)
	concerned := v.concerned(x, last.members)
	for i, name := range owners {
		n := x.find(name).number
		a.Outages[i] = concerned[n]
		for _, byGroup := range [...][]uint64{t.changedAt, overlaid} {
			if uint(n) < uint(len(byGroup)) {
				a.Owners[i] += byGroup[n]
			}
		}
	}
	return a
}

// concerned returns the groups that have a booking in a downtime which is not as it was. A member never
// changes, so only those that have been replaced need a look.
func (v *view) concerned(x *labelIndex, before []*fleet.Member) map[int]bool {
	groups, absent := map[int]bool{}, &fleet.Member{Resource: schema.Resource{InService: true}}
	for n, m := range v.fleet.Members() {
		was := absent
		if n < len(before) {
			was = before[n]
		}
		if before == nil || was == m {
			continue
		}
		for w := range v.changedDowntimes(was, m) {
			for _, c := range v.meteredClaims(nil, fleet.Number(n), w, math.MaxInt) {
				v.spend(1)
				groups[x.groupOf(v.rows.holder(c.Booking).Owner).number] = true
			}
		}
	}
	return groups
}

// changedDowntimes yields the times for which two versions of a resource are not out of service in the same way.
func (v *view) changedDowntimes(was, is *fleet.Member) iter.Seq[schema.Window] {
	return func(yield func(schema.Window) bool) {
		if was.InService != is.InService || !is.InService && (was.Outage != is.Outage || was.Tentative != is.Tentative) {
			yield(schema.Window{End: schema.MinuteMax})
			return
		}
		old, now := was.Windows, is.Windows
		for v.spend(1 + len(now)/windowsPerWork); len(old) > 0 && len(now) > 0 && old[0] == now[0]; {
			old, now = old[1:], now[1:]
		}
		v.spend(len(old) + len(now))
		balance := map[schema.ServiceWindow]int{} // by value, since each replay makes the tentative ones anew
		for _, w := range old {
			balance[*w]--
		}
		for _, w := range now {
			balance[*w]++
		}
		for w, n := range balance {
			if n != 0 && !yield(w.Window) {
				return
			}
		}
	}
}

// noteChange records that the commit at hand changes one of an owner's rows.
func (t *Tables) noteChange(x *labelIndex, o names.Owner) {
	n := x.groupOf(o).number
	for n >= len(t.changedAt) {
		t.changedAt = append(t.changedAt, 0)
	}
	t.changedAt[n] = t.head + 1
}

// noteBooking is called before a booking gets an owner and slots in the place of others.
func (t *Tables) noteBooking(k ids.Key, before, o names.Owner, released, granted []fleet.Slot) {
	index := &t.names.index
	if *index == (listIndex{}) {
		return
	} else if index.noteBooking(k, o, granted); index.numbers != nil && len(granted) > 0 {
		index.numbers.note(k, o)
	}
	if x := index.labels[names.ByOwner]; x != nil {
		if t.noteChange(x, o); len(released) > 0 {
			t.noteChange(x, before)
		}
	}
}

// noteNotices is called before a key gets some notices in the place of others.
func (t *Tables) noteNotices(k ids.Key, before, notices string) {
	index := &t.names.index
	index.noteNotices(k, notices)
	if x := index.labels[names.ByOwner]; x != nil {
		for _, rows := range [...]string{before, notices} {
			for h := range heads(rows) {
				t.noteChange(x, h.owner)
			}
		}
	}
}
