// Package admit decides which waiting writes enter a replica's log next.
//
// Whatever is in a voter's log commits before that voter's next write. So backlogs wait here, outside the log, in a
// queue for each sender, and the log gets just enough of them to keep the primary busy. journal/admission.md has the reasons.
//
//  1. A sender's items are taken in their order, and none is dropped.
//  2. The writes under way fit into a window, which only commits change. It grows while it keeps writes waiting
//     and the primary could take more. It shrinks otherwise, and when a commit takes longer than Delay.
//  3. Senders share the window in proportion to their weights. One that has little under way needs no room in it.
//  4. Writes that are stuck hold up only their own sender.
package admit

import (
	"math"
	"slices"
	"time"

	"emberline/internal/bayou"
)

// Limits are those of one kind of replica.
type Limits struct {
	Floor int           // the least window
	Burst int           // so many more while only clients wait, so that those who all start at once aren't slowed
	Delay time.Duration // must exceed the time that a commit takes when nothing is queued
	Bytes int           // of all queues together, roughly
}

// Log is where the writes go.
type Log interface {
	Settled(bayou.Name) bool // it has committed, or a copy of it has
	Held(bayou.Stream) uint64
}

// An Item is some writes that enter the log together.
type Item struct {
	Writes, Bytes int
	Client        bool // see Limits.Burst
	// Weight returns the sender's share while this is its next item, or NotNow or AtOnce.
	Weight func() int
	// Take adds the writes to the log, and returns those that were new. If it leaves that to somebody else, it returns
	// no name, and their room is kept for keptFor or until Took is called. It must not call the Scheduler.
	Take func() (last bayou.Name, writes int)
}

// The weights that are no shares.
const (
	NotNow = 0
	AtOnce = math.MaxInt
)

const (
	// TrickleMax writes of a sender may be under way without room in the window. That is some 5,000 a second.
	TrickleMax = 1000
	// But all senders together may overdraw it by only overdraftMax, unless one has just fewMax under way.
	// A thousand trucks that return at once each have no more than a trickle.
	overdraftMax, fewMax = 4 * TrickleMax, 32
	// ownBytes may be queued by any sender, whatever the others have.
	ownBytes = 1 << 20
	// runMax writes are taken in one go, which takes a few milliseconds.
	runMax = 8192
	// A lot is stuck after Patience if a later one has passed it, and after longPatience in any case. Age
	// alone doesn't show that sooner, or a slow primary would be sent ever more.
	Patience, longPatience = time.Second, 5 * time.Second
	// keptFor is ample to read a batch that has arrived. A slow upload must not keep others out.
	keptFor = 200 * time.Millisecond
	// lotMemory bounds the lots of a replica that can't reach the primary.
	lotMemory = time.Minute
)

// A Scheduler has a queue for each sender, which K names.
type Scheduler[K comparable] struct {
	Limits
	log Log
	now func() time.Duration

	senders map[K]*sender
	waiting []*sender // those with items, in the order in which they came
	bytes   int       // of the items
	served  float64   // the most that a sender had spent when it was served
	stirred bool      // some item may have its turn

	lots    []lot // under way, the oldest first
	window  int
	room    int           // left in it
	newest  time.Duration // when the newest lot that has committed was taken
	movedAt time.Duration // when a lot last committed, or the first was taken
}

type sender struct {
	items           []Item
	bytes, underWay int
	spent           float64 // writes, each divided by its weight
	stuck           bool
}

// A lot is the new writes of one item, until the last of them commits.
type lot struct {
	from   *sender
	last   bayou.Name // zero while their room is only kept
	writes int
	at     time.Duration
}

// New returns a scheduler that has taken nothing.
func New[K comparable](limits Limits, log Log, now func() time.Duration) *Scheduler[K] {
	return &Scheduler[K]{Limits: limits, log: log, now: now, senders: map[K]*sender{}, window: limits.Floor, room: limits.Floor}
}

// Full reports whether a sender is to keep its next items for now.
func (s *Scheduler[K]) Full(from K) bool {
	q := s.senders[from]
	return q != nil && q.bytes >= ownBytes && (s.bytes >= s.Bytes || q.bytes >= s.Bytes/4)
}

// Add queues the items that a sender has sent together. If they are only a trickle, it takes them at once.
func (s *Scheduler[K]) Add(from K, items ...Item) {
	q, writes := s.sender(from), 0
	for _, item := range items {
		writes += item.Writes
	}
	allowed := min(max(s.room+s.Burst+overdraftMax, fewMax), TrickleMax)
	for _, item := range items {
		if len(q.items) == 0 && q.underWay+writes <= allowed && item.Weight() != NotNow {
			writes -= item.Writes
			s.take(q, item)
			continue
		}
		if len(q.items) == 0 {
			s.waiting, q.spent = append(s.waiting, q), max(q.spent, s.served)
		}
		q.items, q.bytes, s.bytes, s.stirred = append(q.items, item), q.bytes+item.Bytes, s.bytes+item.Bytes, true
	}
}

func (s *Scheduler[K]) sender(from K) *sender {
	if s.senders[from] == nil {
		s.senders[from] = new(sender)
	}
	return s.senders[from]
}

// Run takes the next few items whose turn has come, and reports whether there were any.
func (s *Scheduler[K]) Run() (took bool) {
	for left := runMax; s.stirred && left > 0; took = true {
		q, weight := s.next()
		if s.stirred = q != nil; q == nil {
			break
		}
		item := q.items[0]
		if q.items[0], q.items = (Item{}), q.items[1:]; len(q.items) == 0 {
			s.waiting = slices.DeleteFunc(s.waiting, func(o *sender) bool { return o == q })
		}
		q.bytes, s.bytes, s.served = q.bytes-item.Bytes, s.bytes-item.Bytes, max(s.served, q.spent)
		writes := s.take(q, item)
		q.spent, left = q.spent+float64(writes)/float64(weight), left-writes
	}
	return took
}

// next returns the sender that will have spent the least once its next item is taken, or nil if none may go on.
func (s *Scheduler[K]) next() (best *sender, weight int) {
	least, room := math.Inf(1), s.room
	if !slices.ContainsFunc(s.waiting, func(q *sender) bool { return !q.items[0].Client }) {
		room += s.Burst
	}
	for _, q := range s.waiting {
		w := q.items[0].Weight()
		if w != AtOnce && (w == NotNow || q.stuck || room <= 0) {
			q.spent = max(q.spent, s.served-float64(q.items[0].Writes)) // it saves up for one item at most
		} else if after := q.spent + float64(q.items[0].Writes)/float64(w); after < least {
			best, weight, least = q, w, after
		}
	}
	return best, weight
}

func (s *Scheduler[K]) take(q *sender, item Item) (writes int) {
	last, writes := item.Take()
	s.count(q, last, writes)
	return writes
}

func (s *Scheduler[K]) count(q *sender, last bayou.Name, writes int) {
	if writes == 0 {
		return
	} else if len(s.lots) == 0 {
		s.movedAt = s.now()
	}
	s.lots, q.underWay, s.room = append(s.lots, lot{q, last, writes, s.now()}), q.underWay+writes, s.room-writes
}

// Took says which writes, if any, have been added to the log in the room that was kept for a sender.
func (s *Scheduler[K]) Took(from K, last bayou.Name, writes int) {
	q := s.sender(from)
	if i := slices.IndexFunc(s.lots, func(l lot) bool { return l.from == q && l.last == bayou.Name{} }); i >= 0 {
		q.underWay, s.room, s.stirred = q.underWay-s.lots[i].writes, s.room+s.lots[i].writes, true
		s.lots = slices.Delete(s.lots, i, i+1)
	}
	s.count(q, last, writes)
}

// Stalled reports whether writes are under way, and none has committed for Patience.
func (s *Scheduler[K]) Stalled() bool { return len(s.lots) > 0 && s.now()-s.movedAt >= Patience }

// Review works the window out again. It is to be called after commits, when weights may have changed, and as time passes.
// The slack is how much longer everything takes on a crowded machine. The primary is sated if it has enough to decide.
func (s *Scheduler[K]) Review(slack time.Duration, sated bool) {
	now, wanted := s.now(), s.room <= 0 && len(s.waiting) > 0 && !sated
	s.lots = slices.DeleteFunc(s.lots, func(l lot) (over bool) {
		switch age := now - l.at - slack; {
		case l.last == bayou.Name{}:
			over = age >= keptFor
		case s.log.Settled(l.last):
			s.resize(l.writes, wanted && age <= s.Delay)
			s.newest, s.movedAt, over = max(s.newest, l.at), now, true
		default: // a primary of release 0.4.0 leaves a parked write for half a minute, or for good
			over = age >= lotMemory || age >= Patience && s.log.Held(l.last.Stream) < l.last.Seq
		}
		if l.from.stuck = false; over {
			l.from.underWay -= l.writes
		}
		return over
	})
	s.room, s.stirred = s.window, true
	for _, l := range s.lots {
		if age := now - l.at - slack; l.from.stuck || age >= longPatience || age >= Patience && l.at < s.newest {
			l.from.stuck = true
		} else {
			s.room -= l.writes
		}
	}
	for from, q := range s.senders {
		if len(q.items) == 0 && q.underWay == 0 {
			delete(s.senders, from)
		}
	}
}

// resize changes the window by a quarter for each windowful of commits. It grows by Floor more, so that small windows catch up with other voters'.
func (s *Scheduler[K]) resize(committed int, grow bool) {
	if grow {
		s.window += committed/4 + committed*s.Floor/s.window
	} else {
		s.window = max(s.window-(committed+3)/4, s.Floor)
	}
}
