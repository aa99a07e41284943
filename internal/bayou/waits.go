package bayou

import (
	"slices"
	"time"

	"emberline/internal/state"
)

// waits are the urgent writes that have come ahead of a write which they turn out to need.
//
// Only the primary knows what is in a slot by now. If an urgent write would lose its slot, and a write that it has
// passed might free that, it waits for that write, and so does the rest of its stream. No other write waits with it.
type waits struct {
	list     []*wait // in the order in which they began
	streams  map[Stream]*wait
	awaited  map[Name]int
	altering map[Row]int
	waived   Vector // these writes have waited in vain, and don't wait again
}

type wait struct {
	writes  []*Write // of one stream
	origin  state.Credential
	alters  map[Row]int // the last of them that may, counting from 1
	awaited Name
	absent  bool // the awaited write had yet to come, so it may turn out to be of no help
	age     time.Duration
	idle    time.Duration // for which its site has been in touch, and no older write has come
}

const (
	// waitIdleMax is how long a site that is in touch may send nothing older. The awaited write has then probably been lost with its disk.
	waitIdleMax = 30 * time.Second
	// waitAgeMax is for a site that never comes back. It outlasts the time for which a camp may be cut off.
	waitAgeMax = 48 * time.Hour
	// WaitingMax is how many writes of one replica may wait, so that a thief can't pile his up at the voters.
	// Beyond it that replica's waits end, and no other's. An honest one sends no more ahead.
	WaitingMax = 128
	// issuerWaitingMax is the same for all that one key has enrolled, since a stolen server can make up replicas.
	issuerWaitingMax = 32 * WaitingMax
	// trialWorkMax keeps a costly write that waits from being tried again for each of another site's.
	trialWorkMax = int(time.Millisecond / workUnit)
)

// Waiting reports whether some urgent write waits for another. Now and then a batch must then be told of the time.
func (d *Draft) Waiting() bool { return d.waiting.Load() > 0 }

// After tells a batch how much time has passed since the last one that was told, and which sites are in touch.
func (b *Batch) After(elapsed time.Duration, inTouch map[string]bool) {
	b.elapsed, b.inTouch = elapsed, inTouch
}

// place decides a write whose turn has come, unless it must wait.
func (m *blockMaker) place(w *Write, from *site) bool {
	d, ws := m.draft, &m.draft.waits
	t := ws.streams[w.Stream]
	if last, waived := ws.waived[w.Stream]; waived && w.Seq == last {
		delete(ws.waived, w.Stream)
	} else if t == nil && !waived {
		passed, inWay, work := d.rules.Awaits(d.tables, w)
		d.turns.charge(from, work+len(passed)*len(inWay))
		if i := slices.IndexFunc(passed, func(n Name) bool { return ws.mayHelp(n, inWay) }); i >= 0 {
			t = ws.begin(w.Stream, d.rules.Origin(w.Body), passed[i])
		}
	}
	if t != nil {
		ws.join(t, w, d.rules.Alters(d.tables, w, false))
		d.waiting.Add(1)
		return true
	}
	return m.add(w, from) && (ws.awaited[w.Name] == 0 || m.endWaits(false, func(t *wait) bool { return t.awaited == w.Name }))
}

// clearWayFor ends the waits of the writes that a later one builds on. To wait with them could stop a site for as long as another is cut off.
func (m *blockMaker) clearWayFor(w *Write) bool {
	d := m.draft
	if len(d.waits.altering) == 0 || d.rules.IsUrgent(w) { // an urgent write depends on none that its origin had
		return true
	}
	rows, named := d.rules.BuildsOn(d.tables, w)
	if !slices.ContainsFunc(rows, func(r Row) bool { return d.waits.altering[r] > 0 }) {
		return true
	}
	some := false
	return m.endWaits(true, func(t *wait) bool {
		needed := t.writes[0].Compare(w) < 0 && t.altersAny(rows) && (t.altersAny(named) || d.wouldAlter(t, rows, w))
		some = some || needed
		return needed
	}) && (!some || m.clearWayFor(w)) // that may have made its booking, and then it builds on more
}

// wouldAlter reports whether to end a wait for a write's sake could change one of the rows. If its first write would only be rejected, nobody gains by that one.
func (d *Draft) wouldAlter(t *wait, rows []Row, w *Write) bool {
	if slices.ContainsFunc(rows, func(r Row) bool { return t.alters[r] > 1 }) {
		return true
	}
	if _, taken := d.tables.Lookup(t.writes[0].ID); taken {
		return false
	}
	result, work := d.rules.Decide(d.tables, t.writes[0])
	d.turns.charge(d.turns.siteOf(w, d.rules), work)
	return state.OutcomeOf(result) != state.Rejected || work > trialWorkMax
}

// giveUpWaits ends those that are in vain.
func (m *blockMaker) giveUpWaits(b *Batch) bool {
	d, ws := m.draft, &m.draft.waits
	if len(ws.list) == 0 {
		return true
	}
	overfull := ws.overfull()
	var oldest *Write
	if len(b.writes) > 0 {
		oldest = slices.MinFunc(b.writes, (*Write).Compare)
	}
	return m.endWaits(true, func(t *wait) bool {
		w := t.writes[0]
		t.age, t.idle = t.age+b.elapsed, t.idle+b.elapsed
		coming := oldest != nil && oldest.Compare(w) < 0 || len(d.turns.waiting) > 0
		if coming || b.elapsed > 0 && !b.inTouch[d.rules.Site(w.Body)] {
			t.idle = 0
		}
		return t.idle >= waitIdleMax || t.age >= waitAgeMax || overfull(t.origin)
	}) && m.endWaits(false, func(t *wait) bool { return t.absent && ws.has(t.awaited) })
}

// overfull returns a test for the replicas that have more writes waiting than they may.
func (ws *waits) overfull() func(state.Credential) bool {
	replicas, issuers := map[state.Credential]int{}, map[state.KeyID]int{}
	for _, t := range ws.list {
		replicas[t.origin] += len(t.writes)
	}
	for origin, n := range replicas {
		issuers[origin.Issuer] += min(n, WaitingMax)
	}
	return func(origin state.Credential) bool {
		return replicas[origin] > WaitingMax || issuers[origin.Issuer] > issuerWaitingMax
	}
}

// has reports whether a write that has yet to commit is among those that wait.
func (ws *waits) has(n Name) bool {
	t := ws.streams[n.Stream]
	return t != nil && t.writes[len(t.writes)-1].Seq >= n.Seq
}

// mayHelp reports whether a write is worth waiting for. One that waits here itself can be looked at, or a thief could hold others up with his.
func (ws *waits) mayHelp(n Name, inWay []Row) bool {
	return !ws.has(n) || len(inWay) == 0 || ws.streams[n.Stream].altersAny(inWay)
}

func (t *wait) altersAny(rows []Row) bool {
	return slices.ContainsFunc(rows, func(r Row) bool { return t.alters[r] > 0 })
}

// endWaits places the writes of some waits again. Those of a site that has had its share go to the head of its turns.
func (m *blockMaker) endWaits(forGood bool, ends func(*wait) bool) bool {
	d := m.draft
	for _, t := range d.waits.end(forGood, ends) {
		from, stream := d.turns.siteOf(t.writes[0], d.rules), t.writes[0].Stream
		for len(t.writes) > 0 && !d.turns.hadShare(from) {
			w := t.writes[0]
			t.writes = t.writes[1:]
			if d.waiting.Add(-1); !m.place(w, from) {
				return false
			}
		}
		if again := d.waits.streams[stream]; again != nil { // or a chain of writes would each wait in turn for the same lost one
			again.age, again.idle = t.age, t.idle
		}
		d.turns.putBack(from, t.writes, func(w *Write) []Row { return d.rules.Alters(d.tables, w, false) })
		d.putOff.Add(int64(len(t.writes)))
		d.waiting.Add(-int64(len(t.writes)))
	}
	return true
}

func (ws *waits) begin(s Stream, origin state.Credential, awaited Name) *wait {
	if ws.streams == nil {
		*ws = waits{streams: map[Stream]*wait{}, awaited: map[Name]int{}, altering: map[Row]int{}, waived: Vector{}}
	}
	t := &wait{origin: origin, awaited: awaited, absent: !ws.has(awaited), alters: map[Row]int{}}
	ws.list, ws.streams[s] = append(ws.list, t), t
	ws.awaited[awaited]++
	return t
}

func (ws *waits) join(t *wait, w *Write, alters []Row) {
	t.writes = append(t.writes, w)
	for _, r := range alters {
		if t.alters[r] == 0 {
			ws.altering[r]++
		}
		t.alters[r] = len(t.writes)
	}
}

func (ws *waits) end(forGood bool, ends func(*wait) bool) (ended []*wait) {
	ws.list = slices.DeleteFunc(ws.list, func(t *wait) bool {
		if !ends(t) {
			return false
		}
		last := t.writes[len(t.writes)-1]
		if delete(ws.streams, last.Stream); forGood {
			ws.waived[last.Stream] = last.Seq
		}
		countDown(ws.awaited, t.awaited)
		for r := range t.alters {
			countDown(ws.altering, r)
		}
		ended = append(ended, t)
		return true
	})
	return ended
}

func countDown[K comparable](counts map[K]int, k K) {
	if counts[k]--; counts[k] == 0 {
		delete(counts, k)
	}
}
