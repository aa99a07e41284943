package antientropy

import (
	"maps"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// Several peers may hold the same backlog: the laptops of a camp whose server returns, or two camps
// that one laptop has visited. They share the work by sending it in ranges, of one message each.
//
// A sender offers a range before it sends it, and the receiver's Intake answers which of its writes
// are coming from others. The sender skips those and goes on. What it sends out of turn waits at
// the receiver for all that it has passed, so no write overtakes one that its origin had seen.
//
// No sender relies on another. It keeps each range until the receiver holds all of it, and
// sends the oldest regardless once its patience is up. It also helps out where a link between sites would stand idle.
//
// A round trip between sites is dear, so there a sender waits for no answer until one shows that it has company.
type upload struct {
	ranges []*writeRange // in the tentative order
	bytes  int           // of those
	lastID uint64
	held   bayou.Vector // by the receiver's word, in the streams of those

	begun, metOthers bool            // see heed
	shared           bool            // new ranges wait for their answers
	sharedAt         time.Duration   // when an answer last showed another sender
	deadline         time.Duration   // of the oldest range
	polledAt         time.Duration   // when ranges were last offered again
	doneAt           []time.Duration // when the latest ranges were sent
}

// Company is a replica's memory that another site is sending the same backlog. Its next link then asks
// before it sends, or on a link that flaps it would spend each spell on repeats.
type Company struct{ until time.Duration }

// heed passes that knowledge between a link and its replica.
func (u *upload) heed(c *Company, now time.Duration, log *bayou.Log) {
	if u.metOthers {
		c.until, u.metOthers = now+earlyKeptFor, false
	}
	if !u.begun && now < c.until && log.Uncommitted() >= repeatsMax {
		u.shared, u.sharedAt = true, now
	}
	u.begun = true
}

type writeRange struct {
	id     uint64
	writes wire.Writes
	spans  []wire.Span
	spanOf []int32  // for each write
	skip   []uint64 // for each span, as last answered
	step   rangeStep
	stepAt time.Duration
}

type rangeStep uint8

const (
	offered rangeStep = iota
	wanted
	skipped // in whole or in part, and the rest is sent
	sentEarly
)

const (
	// rangesBytesMax bounds the memory of a sender's open ranges, and so of what waits at the receiver.
	rangesBytesMax = 24 << 20
	// offeredMax bounds the ranges that a fast link offers beyond its pace's spare ones.
	offeredMax = 32
	// polledMax ranges are offered again at a time, in case their other sender has stopped.
	polledMax = 8
	// Each range that others deliver earns them this share of a sender's patience.
	patienceShare = 5
	// BacklogMin is the fewest writes that neighbours send in ranges.
	BacklogMin = 2048
)

// memoryOf estimates what writes take at a receiver.
func memoryOf(writes wire.Writes) (bytes int) {
	for _, w := range writes {
		bytes += 80 + len(w.ID) + len(w.Body)
	}
	return bytes
}

func spansOf(writes wire.Writes) (spans []wire.Span, spanOf []int32) {
	open := map[bayou.Stream]int32{}
	spanOf = make([]int32, len(writes))
	for n, w := range writes {
		i, ok := open[w.Stream]
		if !ok || spans[i].Last().Seq+1 != w.Seq {
			i, spans = int32(len(spans)), append(spans, wire.Span{Stream: w.Stream, First: w.Seq})
			open[w.Stream] = i
		}
		spans[i].Count, spanOf[n] = spans[i].Count+1, i
	}
	return spans, spanOf
}

// nextWrites returns the next writes to send, if any, and adds the messages that must go ahead of them.
func (s *Session) nextWrites(messages []wire.Message, now time.Duration, t Terms, quota bayou.Quota) ([]wire.Message, wire.Writes) {
	u, pace := &s.upload, t.Kind.Pace()
	if s.closeRanges(now, pace); t.Company != nil && t.Kind == Far {
		u.heed(t.Company, now, s.log)
	}
	if u.shared = u.shared && (len(u.ranges) > 0 || now-u.sharedAt < pace.patience); !u.shared && len(u.ranges) == 0 {
		writes := wire.Writes(s.log.Offer(s.peer, quota))
		switch {
		case t.Company == nil || !s.answered || !isBacklog(writes):
			return messages, writes
		case t.Kind == Far:
			u.done(now)
			spans, _ := spansOf(writes)
			return append(messages, wire.Offer{Spans: []wire.Span{slices.MaxFunc(spans, byCount)}}), writes
		case len(writes)+s.log.Unsent(s.peer) < BacklogMin:
			return messages, writes
		}
		u.shared, u.sharedAt = true, now
		messages = append(messages, u.open(writes, now, pace))
	}
	for u.shared && u.hasRoom(now, pace) {
		writes := s.log.Offer(s.peer, quota)
		if u.shared = len(writes) > 0; u.shared {
			messages = append(messages, u.open(writes, now, pace))
		}
	}
	messages = u.poll(messages, now, pace)
	next := u.overdue(now, pace)
	if next < 0 {
		if next = slices.IndexFunc(u.ranges, func(r *writeRange) bool { return r.step == wanted }); next >= 0 {
			return s.sendRange(messages, next, now)
		} else if t.Kind == Far {
			next = u.forIdleLink(now, pace)
		}
	}
	if next < 0 {
		return messages, nil
	}
	clear(u.ranges[next].skip)
	return s.sendRange(messages, next, now)
}

// overdue returns the range to send whole because the sender's patience is up, or -1. Those that went early have most
// likely just been waiting for the others, so they go again only if the receiver has had time to say that it holds them.
func (u *upload) overdue(now time.Duration, pace Pace) int {
	if now < u.deadline {
		return -1
	}
	return slices.IndexFunc(u.ranges, func(r *writeRange) bool { return r.step != sentEarly || now >= u.deadline+pace.patience/2 })
}

// forIdleLink does the same for a link that is asked for nothing. An answer may be many seconds behind the commits that a returning camp lacks.
func (u *upload) forIdleLink(now time.Duration, pace Pace) int {
	if u.underWay() == 0 {
		return u.lastSkipped() // which its sender would come to last
	}
	return slices.IndexFunc(u.ranges, func(r *writeRange) bool { return r.step == offered && now-r.stepAt >= pace.lead })
}

func (u *upload) lastSkipped() int {
	for i, r := range slices.Backward(u.ranges) {
		if r.step == skipped {
			return i
		}
	}
	return -1
}

func byCount(a, b wire.Span) int { return int(a.Count) - int(b.Count) }

func (u *upload) open(writes wire.Writes, now time.Duration, pace Pace) wire.Offer {
	if len(u.ranges) == 0 {
		u.deadline, u.held = now+pace.patience, bayou.Vector{}
	}
	u.lastID++
	r := &writeRange{id: u.lastID, writes: writes, stepAt: now}
	r.spans, r.spanOf = spansOf(writes)
	r.skip = make([]uint64, len(r.spans))
	for _, span := range r.spans {
		u.held[span.Stream] += 0
	}
	u.ranges, u.bytes = append(u.ranges, r), u.bytes+memoryOf(writes)
	return wire.Offer{Range: r.id, Spans: r.spans}
}

func (u *upload) underWay() (n int) {
	for _, r := range u.ranges {
		if r.step <= wanted {
			n++
		}
	}
	return n
}

// hasRoom keeps the offers as far ahead as the link has lately carried in its lead, and some spare ones further. Skipped
// ranges don't count: every offer may be granted, and the other senders then wait for this link to carry them all.
// See journal/bugs/a-camp-claims-more-of-a-backlog-than-its-share.md.
func (u *upload) hasRoom(now time.Duration, pace Pace) bool {
	old, _ := slices.BinarySearch(u.doneAt, now-pace.lead+1)
	return u.underWay() < pace.spare+len(u.doneAt)-old && u.bytes < rangesBytesMax
}

func (u *upload) done(now time.Duration) {
	u.doneAt = append(u.doneAt[max(len(u.doneAt)-offeredMax, 0):], now)
}

// poll offers again the oldest ranges that wait for others, or for an answer that may be lost. That also brings word of what has arrived.
func (u *upload) poll(messages []wire.Message, now time.Duration, pace Pace) []wire.Message {
	if now-u.polledAt < pace.pollEvery {
		return messages
	}
	polled := 0
	for i, r := range u.ranges {
		queuedLong := r.step == wanted && pace.lead > 0 && now-r.stepAt >= 2*pace.lead // an idle link may have brought it since
		waits := r.step == offered || r.step == skipped || queuedLong || r.step == sentEarly && i == 0
		if waits && now-r.stepAt >= pace.pollEvery && polled < polledMax {
			messages, polled, u.polledAt = append(messages, wire.Offer{Range: r.id, Spans: r.spans}), polled+1, now
		}
	}
	return messages
}

func (s *Session) arrived(n bayou.Name) bool {
	return s.upload.held[n.Stream] >= n.Seq || s.log.Settled(n)
}

// closeRanges forgets the oldest ranges, as far as the receiver holds them.
func (s *Session) closeRanges(now time.Duration, pace Pace) {
	u := &s.upload
	for len(u.ranges) > 0 && !slices.ContainsFunc(u.ranges[0].spans, func(span wire.Span) bool { return !s.arrived(span.Last()) }) {
		u.close(0)
		u.deadline = min(max(u.deadline, now)+pace.patience/patienceShare, now+pace.patience)
	}
}

func (u *upload) close(i int) {
	u.bytes -= memoryOf(u.ranges[i].writes)
	u.ranges = slices.Delete(u.ranges, i, i+1)
}

// sendRange returns what is wanted of a range. If that passes any writes, it first names those.
func (s *Session) sendRange(messages []wire.Message, i int, now time.Duration) (_ []wire.Message, writes wire.Writes) {
	u, r, passed := &s.upload, s.upload.ranges[i], bayou.Vector{}
	pass := func(n bayou.Name) {
		if !s.arrived(n) {
			passed[n.Stream] = max(passed[n.Stream], n.Seq)
		}
	}
	for _, earlier := range u.ranges[:i] {
		for _, span := range earlier.spans {
			pass(span.Last())
		}
	}
	r.step, r.stepAt = sentEarly, now
	for n, w := range slices.Backward(r.writes) {
		switch span := r.spanOf[n]; {
		case s.arrived(w.Name):
		case w.Seq-r.spans[span].First >= r.skip[span]:
			writes = append(writes, w)
		default:
			if r.step = skipped; len(writes) > 0 {
				pass(w.Name)
			}
		}
	}
	slices.Reverse(writes)
	if u.done(now); len(passed) == 0 && r.step == sentEarly {
		u.close(i) // it is in its turn
	}
	if len(passed) > 0 && len(writes) > 0 {
		messages = append(messages, wire.After{Names: namesIn(passed)})
	}
	return messages, writes
}

func namesIn(v bayou.Vector) (names wire.Names) {
	for _, stream := range slices.Sorted(maps.Keys(v)) {
		names = append(names, bayou.Name{Stream: stream, Seq: v[stream]})
	}
	return names
}

// HearRangeRequest takes the answer to an Offer. One that was meant for an earlier link can only cost time.
func (s *Session) HearRangeRequest(m wire.RangeRequest, now time.Duration) {
	u := &s.upload
	s.offered, s.writesAt = 0, 0
	s.noteHeld(m.Held)
	i := slices.IndexFunc(u.ranges, func(r *writeRange) bool { return r.id == m.Range && len(r.spans) == len(m.Skip) })
	if first := m.Range == 0 || i >= 0 && u.ranges[i].step == offered; first && slices.ContainsFunc(m.Skip, func(n uint64) bool { return n > 0 }) {
		u.shared, u.sharedAt, u.metOthers = true, now, true
	}
	if i < 0 || u.ranges[i].step == sentEarly {
		return
	}
	r := u.ranges[i]
	if r.skip = m.Skip; !slices.EqualFunc(r.spans, r.skip, func(span wire.Span, n uint64) bool { return n >= span.Count }) {
		r.step = wanted
	} else if r.step != skipped {
		r.step, r.stepAt = skipped, now
	}
}

func (s *Session) noteHeld(names []bayou.Name) {
	for _, n := range names {
		if seq, open := s.upload.held[n.Stream]; open && n.Seq > seq {
			s.upload.held[n.Stream] = n.Seq
			s.peer.Holds(n)
		}
	}
}
