package api

import (
	"context"
	"time"

	"emberline/internal/auth"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/session"
)

// This file decides which of a unit's reports counts, and when that is recorded.

const (
	// A move of three times a feed's least distance is recorded after the first of these. A shorter one waits for the
	// second, or the units that shuttle round a fire would write all day.
	longWayWait, shortWayWait = 10 * time.Minute, time.Hour

	// A report that is dated further ahead of this replica's clock can't be put in order among the others, and counts as made on arrival.
	reportAheadMax = 5 * time.Minute

	// A replica looks this often for the reports that have fallen due, and less often at those that only another's write can have made due.
	dueEvery, allDueEvery = time.Second, time.Minute
)

// A sighting is where a unit was at some second since 1970, or at an unknown time if that is zero.
type sighting struct {
	place geo.Point
	at    uint32
}

// A reporter is the sender of a request's reports, in whose name they are recorded.
type reporter struct {
	bearer string
	author schema.Author
	least  uint32 // metres
}

// A report is the latest that a replica has of a unit.
type report struct {
	sighting        // which is dated no later than its arrival, and not at all once it has been overruled
	sent     uint32 // the time that it gave, by which a tracker's reports are ordered even if its clock is fast
	farAhead uint32 // the last time given that was beyond reportAheadMax, by which its repeat is known
	from     *reporter
	beside   sighting // what was recorded at the last look
	since    uint32   // when that was first seen here, or zero if a report has put it there
	dueAt    uint32   // when one of this unit's reports was last recorded for its age
}

// outranks reports whether this is later word of its unit than what is recorded. A write that gives no time shows only
// as another place with the old time, and counts as later than any report that came before it.
func (r report) outranks(recorded sighting) bool {
	corrected := recorded.at == r.beside.at && recorded.place != r.beside.place
	return r.at > recorded.at && !corrected
}

// matters reports whether it should be recorded, once some seconds have passed without a write.
func (r report) matters(seconds int64) bool {
	waited := time.Duration(seconds) * time.Second
	if r.at <= r.beside.at || r.place == r.beside.place {
		return false
	}
	metres, least := int64(r.place.Vector().DistanceTo(r.beside.place.Vector()).Metres()), int64(r.from.least)
	return metres >= least && waited >= shortWayWait || metres >= 3*least && waited >= longWayWait
}

// isDue reports whether it should be recorded because no other has followed it, as when a unit is parked and its tracker sleeps.
// All the reports of a feed that runs late look so, and dueAt keeps those from flooding the log.
// It never replaces what may be a later correction, since that need not say when it was made.
func (r report) isDue(now uint32) bool {
	const wait = int64(longWayWait / time.Second)
	age := int64(now) - int64(r.at)
	return r.at >= r.since && age >= wait && int64(now)-int64(r.dueAt) >= wait && r.matters(age)
}

// latestOf returns a unit's report, which is empty if there is none from a token that is not revoked. The caller holds the lock.
func (t *tracker) latestOf(id string, barred *auth.Barred) report {
	if r, ok := t.latest[id]; ok && !barred.Token(r.from.author) {
		return r
	}
	return report{}
}

// look has a report take note of what is recorded now.
func (r *report) look(recorded sighting, now uint32) {
	if !r.outranks(recorded) {
		r.at = 0 // it is kept, so that its repeat is known for one
	}
	if recorded.place == r.place {
		r.since = 0
	} else if recorded != r.beside {
		r.since = now
	}
	r.beside = recorded
}

// take puts a report that has just come in the place of this one, unless it is a repeat or is older.
func (r *report) take(s sighting, from *reporter, now uint32) {
	switch {
	case s.at == r.farAhead:
	case int64(s.at)-int64(now) > int64(reportAheadMax/time.Second):
		r.sighting, r.sent, r.farAhead = sighting{s.place, now}, now, s.at
	case s.at < r.sent:
		return
	case s.at > r.sent || s.place != r.place:
		r.sighting, r.sent = sighting{s.place, min(s.at, now)}, s.at
	}
	r.from = from // whose token or distance may be new
}

// keep takes the reports of one request, and returns the units that are to be moved, and where to.
func (t *tracker) keep(reports []arrival, recorded map[string]sighting, from *reporter, now uint32) map[string]sighting {
	newest := map[string]sighting{}
	for _, a := range reports {
		if a.at >= newest[a.id].at {
			newest[a.id] = a.sighting
		}
	}
	barred := t.reads.node.Barred()
	t.mu.Lock()
	defer t.mu.Unlock()
	far := map[string]sighting{}
	for id, s := range newest {
		r := t.latestOf(id, barred)
		r.look(recorded[id], now)
		r.take(s, from, now)
		if t.latest[id] = r; r.matters(int64(r.at) - int64(r.beside.at)) {
			far[id] = r.sighting
		}
	}
	return far
}

// keepRecording records the reports that fall due, until ctx ends.
func (t *tracker) keepRecording(ctx context.Context) {
	ticker := time.NewTicker(dueEvery)
	defer ticker.Stop()
	for round := time.Duration(1); ; round++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			t.recordDue(ctx, round%(allDueEvery/dueEvery) == 0)
		}
	}
}

func (t *tracker) recordDue(ctx context.Context, all bool) {
	now := uint32(t.reads.clock().Unix())
	var ids []string
	t.mu.Lock()
	for id, r := range t.latest {
		if all && r.at != 0 || r.isDue(now) {
			ids = append(ids, id)
		}
	}
	t.mu.Unlock()
	if ids == nil {
		return
	}
	_, recorded, err := t.lookUp(ctx, new(session.Session), ids)
	if err != nil {
		return
	}
	due := map[*reporter]map[string]sighting{}
	t.mu.Lock()
	for _, id := range ids {
		r := t.latest[id]
		if _, known := recorded[id]; !known {
			r.at = 0
		} else if r.look(recorded[id], now); r.isDue(now) {
			if r.dueAt = now; due[r.from] == nil { // if the write fails, it falls due again
				due[r.from] = map[string]sighting{}
			}
			due[r.from][id] = r.sighting
		}
		t.latest[id] = r
	}
	t.mu.Unlock()
	for from, units := range due {
		if _, err := t.gate.judge(from.bearer); err != nil {
			continue
		}
		writes, err := movesOf(units, from)
		if err == nil {
			_, err = t.reads.node.Submit(ctx, &replica.WriteCall{Writes: writes, Token: from.bearer, Session: new(session.Session)})
		}
		if err != nil && ctx.Err() == nil {
			t.log.Warn("the last reports of some units were not recorded", "units", len(units), "error", err)
		}
	}
}
