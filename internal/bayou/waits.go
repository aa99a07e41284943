package bayou

import (
	"slices"
	"time"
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
	alters  map[Row]bool
	awaited Name
	age     time.Duration
	idle    time.Duration // for which its site has been in touch, and no older write has come
}

const (
	// waitIdleMax is how long a site that is in touch may send nothing older. The awaited write has then probably been lost with its disk.
	waitIdleMax = 30 * time.Second
	// waitAgeMax is for a site that never comes back. It outlasts the time for which a camp may be cut off.
	waitAgeMax = 48 * time.Hour
	// waitingMax keeps a thief from piling writes up at the voters. Beyond it, the streams that have the most give up.
	waitingMax = 4096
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
		awaited, work := d.rules.Awaits(d.tables, w)
		if d.turns.charge(from, work); awaited.Seq != 0 {
			t = ws.begin(w.Stream, awaited)
		}
	}
	if t != nil {
		ws.join(t, w, d.rules.Alters(d.tables, w, false))
		d.waiting.Add(1)
		return true
	}
	return m.add(w, from) && (ws.awaited[w.Name] == 0 || m.endWaits(false, func(t *wait) bool { return t.awaited == w.Name }))
}

// clearWayFor ends the waits of the writes that a later one depends on. To wait with them could stop a site for as long as another is cut off.
func (m *blockMaker) clearWayFor(w *Write) bool {
	d := m.draft
	if len(d.waits.altering) == 0 || d.rules.IsUrgent(w) { // an urgent write depends on none that its origin had
		return true
	}
	rows := slices.DeleteFunc(d.rules.DependsOn(d.tables, w), func(r Row) bool { return d.waits.altering[r] == 0 })
	return len(rows) == 0 || m.endWaits(true, func(t *wait) bool {
		return t.writes[0].Compare(w) < 0 && slices.ContainsFunc(rows, func(r Row) bool { return t.alters[r] })
	})
}

// giveUpWaits ends those that are in vain.
func (m *blockMaker) giveUpWaits(b *Batch) bool {
	d := m.draft
	if len(d.waits.list) == 0 {
		return true
	}
	all, streams := int(d.waiting.Load()), len(d.waits.list)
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
		return t.idle >= waitIdleMax || t.age >= waitAgeMax || all > waitingMax && len(t.writes)*streams >= all
	})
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

func (ws *waits) begin(s Stream, awaited Name) *wait {
	if ws.streams == nil {
		*ws = waits{streams: map[Stream]*wait{}, awaited: map[Name]int{}, altering: map[Row]int{}, waived: Vector{}}
	}
	t := &wait{awaited: awaited, alters: map[Row]bool{}}
	ws.list, ws.streams[s] = append(ws.list, t), t
	ws.awaited[awaited]++
	return t
}

func (ws *waits) join(t *wait, w *Write, alters []Row) {
	t.writes = append(t.writes, w)
	for _, r := range alters {
		if !t.alters[r] {
			t.alters[r] = true
			ws.altering[r]++
		}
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
