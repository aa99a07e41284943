package judge

import (
	"cmp"
	"slices"
)

// This file judges the record of spec/requests.md: a booking's history, and the feed of changed bookings.

func (w *world) changedAfter(commit int) []*version {
	n, _ := slices.BinarySearchFunc(w.versions, commit+1, func(v *version, commit int) int { return cmp.Compare(v.from, commit) })
	return w.versions[n:]
}

// judgeFeed holds a page to the bookings that have changed in its stretch of the log. It may lack only one that had changed again when it was read.
func (v view) judgeFeed() {
	type key struct{ id, version string }
	facts, shown := map[key]span{}, map[key]bool{}
	for _, version := range v.world.changedAfter(v.After) {
		if version.from > v.Commit {
			break
		}
		facts[key{version.booking, version.by.Result.ID}] = version.span
	}
	changed := 0
	for _, b := range v.Bookings {
		k, when := key{b.ID, b.Version}, v.world.timesOf(b, false, allTime)
		whole := len(when) > 0 && b.Owner != "" && v.world.bookings[b.ID].at(when[0].from).hasNote(b.Note)
		if v.expect(feed, whole && when[0].from >= changed && !shown[k], "%v has a booking twice, out of order or as it never was: %+v", v.Call, b) {
			changed = when[0].from
		}
		shown[k] = true
	}
	reaches := v.Commit >= v.After && v.Commit < v.bounds.to && (v.Next != nil || v.Commit >= v.bounds.from)
	var wrong []key
	for k := range shown {
		if !facts[k].has(v.Commit) {
			wrong = append(wrong, k)
		}
	}
	for k, when := range facts {
		if !shown[k] && when.to >= v.bounds.to {
			wrong = append(wrong, k)
		}
	}
	v.expect(feed, reaches && wrong == nil, "%v goes from commit %d to %d, at a head in %v, and wrongly has or lacks %v", v.Call, v.After, v.Commit, v.bounds, wrong)
	v.raise(v.Commit, true)
}

// judgeHistory holds a history to the first copies of all that was sent about its booking.
func (v view) judgeHistory() {
	facts, shown, previous := map[int][]span{}, map[int]bool{}, 0
	for _, read := range v.History {
		e := v.at(read.Commit)
		same := e != nil && sameResult(e.Result, read.Result) && e.CommittedAt.Equal(read.CommittedAt)
		if same && read.Write != nil && read.By != nil {
			same = v.find(*read.Write, read.By.Name) == e.request
		} else if same {
			same = read.Commit <= v.statusAt(v.Replica, v.End+grace).Truncated
		}
		v.expect(histories, same && read.Commit > previous, "%v has commit %d out of order, or not as the log has it: %v by %v is %v", v.Call, read.Commit, read.Write, read.By, read.Result)
		if previous = read.Commit; !same || read.Write != nil || e.request == nil || e.request.Seen == nil {
			shown[read.Commit] = true
		}
	}
	for _, r := range v.about[v.ID] {
		e := r.first()
		if e == nil || e != v.owners[r.ID] {
			continue
		}
		// A book that names it, and has not diverted it, may count as a try or not.
		if now := v.world.bookings[v.ID].at(e.Commit); r.Booking() == v.ID || now != nil && now.by == e || shown[e.Commit] {
			facts[e.Commit] = []span{since(e.Commit)}
		}
	}
	v.amiss = new("")
	right := v.Code == 404 && !v.knowsFinal(v.ID) || exactly(v, facts, shown).meets(v.bounds)
	v.expect(histories, right, "%v got %d, and fits no head in %v: %s", v.Call, v.Code, v.bounds, *v.amiss)
}
