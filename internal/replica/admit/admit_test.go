package admit

import (
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
)

const (
	ms   = time.Millisecond
	part = 1024
)

var limits = Limits{Floor: 1024, Delay: time.Second, Bytes: 16 << 20}

// A plant is a scheduler before a primary that decides writes in their order at some rate, and commits each a while later.
// A sender is named by its one stream.
type plant struct {
	*Scheduler[bayou.Stream]
	now   time.Duration
	perMS int
	takes time.Duration // a commit

	sent, held, committed bayou.Vector
	sated                 bool
	putOff, parked        bayou.Stream // whose writes never commit
	undecided             []bayou.Name
	decided               []decision
	served                []bayou.Stream // by item
	idle, worst           time.Duration  // the primary's time without work, and the longest that its queue has been
}

type decision struct {
	bayou.Name
	commitAt time.Duration
}

func newPlant(perSecond int, takes time.Duration) *plant {
	p := &plant{perMS: perSecond / 1000, takes: takes, sent: bayou.Vector{}, held: bayou.Vector{}, committed: bayou.Vector{}}
	p.Scheduler = New[bayou.Stream](limits, p, func() time.Duration { return p.now })
	return p
}

func (p *plant) Settled(n bayou.Name) bool  { return p.committed[n.Stream] >= n.Seq }
func (p *plant) Held(s bayou.Stream) uint64 { return p.held[s] }

// send queues one message in parts.
func (p *plant) send(from bayou.Stream, writes, weight int) {
	var items []Item
	for ; writes > 0; writes -= part {
		n, first := min(writes, part), p.sent[from]+1
		p.sent[from] += uint64(n)
		items = append(items, Item{Writes: n, Bytes: 100 * n, Weight: func() int { return weight }, Take: func() (bayou.Name, int) {
			last := bayou.Name{Stream: from, Seq: first + uint64(n) - 1}
			if p.served = append(p.served, from); from == p.parked {
				return last, n
			} else if p.held[from] != first-1 {
				panic("an item has passed another")
			}
			for p.held[from] = last.Seq; first <= last.Seq && from != p.putOff; first++ {
				p.undecided = append(p.undecided, bayou.Name{Stream: from, Seq: first})
			}
			return last, n
		}})
	}
	p.Add(from, items...)
	p.Run()
}

func (p *plant) run(d time.Duration) {
	for end := p.now + d; p.now < end; p.now += ms {
		n := min(p.perMS, len(p.undecided))
		if n < p.perMS {
			p.idle += ms
		}
		for _, name := range p.undecided[:n] {
			p.decided = append(p.decided, decision{name, p.now + p.takes})
		}
		p.undecided = p.undecided[n:]
		p.worst = max(p.worst, time.Duration(len(p.undecided)/max(p.perMS, 1))*ms)
		for ; len(p.decided) > 0 && p.decided[0].commitAt <= p.now; p.decided = p.decided[1:] {
			p.committed[p.decided[0].Stream] = p.decided[0].Seq
		}
		if p.now%(10*ms) == 0 {
			p.Review(0, p.sated)
			p.sated = len(p.undecided) > 2048 // word of which comes late
		}
		p.Run()
	}
}

func TestThePrimaryIsNeverIdleAndItsQueueIsShortAtAnyRate(t *testing.T) {
	for _, rate := range []int{10_000, 60_000, 100_000} {
		p := newPlant(rate, 90*ms)
		for s := range bayou.Stream(20) {
			p.send(s+1, rate/4, 1)
		}
		p.run(1500 * ms)
		p.idle, p.worst = 0, 0
		if p.run(3 * time.Second); p.idle > 0 || p.worst > max(150*ms, 5*part*time.Second/time.Duration(rate)) {
			t.Errorf("at %d a second it was idle for %v, and had %v of work waiting", rate, p.idle, p.worst)
		}
	}
}

// As when every commit waits for one slow voter.
func TestTheRateDoesNotFollowTheTimeThatACommitTakes(t *testing.T) {
	p := newPlant(30_000, 600*ms)
	for s := range bayou.Stream(20) {
		p.send(s+1, 20_000, 1)
	}
	p.run(7 * time.Second)
	before := len(p.served)
	if p.run(4 * time.Second); (len(p.served)-before)*part < 4*27_000 {
		t.Errorf("%d writes have entered in four seconds", (len(p.served)-before)*part)
	}
}

func TestNothingMoreEntersDuringAFailoverAndAllGoesOnAtOnceAfterIt(t *testing.T) {
	p := newPlant(60_000, 90*ms)
	for s := range bayou.Stream(20) {
		p.send(s+1, 30_000, 1)
	}
	p.run(2 * time.Second)
	p.perMS = 0
	p.run(300 * ms)
	before := len(p.served)
	if p.run(2 * time.Second); len(p.served) != before || !p.Stalled() {
		t.Fatalf("%d items have entered meanwhile", len(p.served)-before)
	}
	p.perMS, p.idle = 60, 0
	if p.run(2 * time.Second); p.idle > 150*ms || p.Stalled() {
		t.Errorf("the new primary was idle for %v", p.idle)
	}
}

func TestSendersShareByWeight(t *testing.T) {
	p := newPlant(60_000, 90*ms)
	for s, weight := range []int{1, 1, 2, 8} {
		p.send(bayou.Stream(s+1), 200_000, weight)
	}
	p.run(3 * time.Second)
	for s, weight := range []int{1, 1, 2, 8} {
		if off := int(p.held[bayou.Stream(s+1)])/weight - int(p.held[4])/8; off < -part || off > part {
			t.Fatalf("they have had %v", p.held)
		}
	}
}

func TestANewcomerNeitherWaitsForARoundNorMakesUpForThePast(t *testing.T) {
	p := newPlant(20_000, 90*ms)
	for s := range bayou.Stream(10) {
		p.send(s+1, 50_000, 1)
	}
	p.run(2 * time.Second)
	p.served = nil
	p.send(11, 2*part, 16)
	p.send(12, 50_000, 1)
	p.run(3 * time.Second)
	had := func(s bayou.Stream) int {
		return len(slices.DeleteFunc(slices.Clone(p.served), func(o bayou.Stream) bool { return o != s }))
	}
	if p.served[0] != 11 || p.served[1] != 11 || had(12) > had(1)+1 || had(12) < had(1)-1 {
		t.Errorf("they were served in the order %v", p.served)
	}
}

func TestATrickleNeedsNoRoomButAFloodOfShortMessagesDoes(t *testing.T) {
	p := newPlant(0, 0)
	p.send(1, 10*part, 1)
	for range 100 {
		p.send(2, 50, 16)
	}
	if p.held[1] != part || p.held[2] != TrickleMax {
		t.Errorf("%v have entered", p.held)
	}
}

func TestWritesThatDoNotCommitHoldUpOnlyTheirSender(t *testing.T) {
	for _, parked := range []bool{false, true} {
		p := newPlant(60_000, 90*ms)
		if p.putOff = 1; parked {
			p.parked = 1
		}
		p.send(1, 100*part, 1)
		p.run(10 * ms)
		p.send(3, 1, 1) // which shows that the primary is not just slow
		p.send(2, 200_000, 1)
		// Parked writes are forgotten, so their sender goes on, and each of its parts takes room for a while.
		if p.run(5 * time.Second); p.committed[2] < 200_000 && !parked || p.committed[2] < 4*part || p.held[1] > 4*part {
			t.Errorf("parked %t: %v have entered, and %v have committed", parked, p.held, p.committed)
		}
	}
}

func TestASlowPrimaryIsSentNoMore(t *testing.T) {
	p := newPlant(1000, 1500*ms)
	for s := range bayou.Stream(20) {
		p.send(s+1, 10_000, 1)
	}
	if p.run(20 * time.Second); p.worst > 3*time.Second || len(p.served) < 8 {
		t.Errorf("it was sent %d items, and had %v of work waiting", len(p.served), p.worst)
	}
}

func TestAFloodFillsOnlyItsOwnQueue(t *testing.T) {
	p := newPlant(0, 0)
	for s := range bayou.Stream(6) {
		for !p.Full(s + 1) {
			p.send(s+1, part, 1)
		}
	}
	if p.bytes > limits.Bytes+3*ownBytes || p.sent[1] > uint64(limits.Bytes/4/100+2*part) || p.sent[6] < ownBytes/100 {
		t.Errorf("%d bytes are queued, from %v", p.bytes, p.sent)
	}
}

func TestRoomIsKeptForABatchButNotForLong(t *testing.T) {
	p, called := newPlant(0, 0), 0
	batch := Item{Writes: 2000, Weight: func() int { return 1 }, Take: func() (bayou.Name, int) { called++; return bayou.Name{}, 2000 }}
	p.Add(1, batch, batch, batch, batch)
	if p.run(keptFor - 10*ms); called != 1 {
		t.Fatalf("%d batches have been called", called)
	}
	if p.run(20 * ms); called != 2 {
		t.Fatalf("%d have been called after the first has not come", called)
	}
	if p.Took(1, bayou.Name{}, 0); !p.Run() || called != 3 {
		t.Fatalf("%d have been called after the second was given up", called)
	}
	p.held[1] = 2000
	p.Took(1, bayou.Name{Stream: 1, Seq: 2000}, 2000)
	if p.run(2 * time.Second); called != 3 {
		t.Errorf("%d have been called while the third is under way", called)
	}
}

func TestWeightsThatAreNoShares(t *testing.T) {
	p := newPlant(0, 0)
	p.send(1, 10, NotNow)
	p.send(2, 100*part, AtOnce)
	if p.held[2] != runMax {
		t.Errorf("%d writes have entered in one go", p.held[2])
	}
	if p.run(time.Second); p.held[1] != 0 || p.held[2] != 100*part {
		t.Errorf("%v have entered", p.held)
	}
}

func TestAThousandShortBacklogsWaitLikeOneLongOneAndAFreshWritePassesThem(t *testing.T) {
	p := newPlant(50_000, 60*ms)
	for truck := range bayou.Stream(1000) {
		p.send(truck+1, 300, 1)
	}
	if p.send(2000, 1, 1); len(p.undecided) > limits.Floor+overdraftMax+1 || p.held[2000] != 1 {
		t.Errorf("the primary has %d writes to decide, and %d fresh", len(p.undecided), p.held[2000])
	}
	if p.run(8 * time.Second); p.committed[1000] != 300 {
		t.Errorf("%d of the last truck's writes have committed", p.committed[1000])
	}
}
