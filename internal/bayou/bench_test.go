package bayou_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

const (
	tick     = time.Second / 30 // between blocks
	longTail = 200_000
)

// A camp drives a log as a replica does, on a clock that skips idle time, and measures it.
type camp struct {
	*bayou.Log
	*bayou.View
	now, busy, pause time.Duration
	waiting          []time.Duration // when the looks came that have not been answered
	waits            []time.Duration
	unshown          []arrival
	staleness        time.Duration

	rebaseGapMin, restingSince, rebaseBegan, rebaseTook time.Duration

	executed uint64 // before the measurement
}

func newCamp(s *season, rebaseGapMin time.Duration) *camp {
	c := &camp{rebaseGapMin: rebaseGapMin}
	c.Log = s.replica(3, func() time.Duration { return c.now })
	c.View = c.Log.View()
	return c
}

type arrival struct {
	commit bayou.CSN
	at     time.Duration
}

// call makes a call that is due at some time, once the earlier ones have returned.
func (c *camp) call(due time.Duration, f func()) {
	for c.paceRebase(); c.now < due && c.Busy(); c.paceRebase() {
		rebasing := c.Rebasing()
		if c.timed(func() { c.Work() }); rebasing && !c.Rebasing() {
			c.rebaseTook = c.now - c.rebaseBegan
		}
	}
	c.now = max(c.now, due)
	c.timed(f)
}

func (c *camp) timed(f func()) {
	began := time.Now()
	f()
	answered := false
	if len(c.waiting) > 0 {
		answered = c.Look()
	}
	took := time.Since(began)
	c.now, c.busy, c.pause = c.now+took, c.busy+took, max(c.pause, took)
	for ; answered && len(c.waiting) > 0; c.waiting = c.waiting[1:] {
		c.waits = append(c.waits, c.now-c.waiting[0])
	}
	for ; len(c.unshown) > 0; c.unshown = c.unshown[1:] {
		if c.staleness = max(c.staleness, c.now-c.unshown[0].at); c.unshown[0].commit > c.Point().Commit {
			break
		}
	}
}

// paceRebase follows package replica/rebase.
func (c *camp) paceRebase() {
	if c.CatchUp(); !c.Stale() {
		c.restingSince = c.now
	} else if c.now-c.restingSince >= max(c.rebaseGapMin, 7*c.rebaseTook) {
		c.rebaseBegan = c.now
		c.timed(c.Rebase)
	}
}

func (c *camp) look(due time.Duration) { c.call(due, func() { c.waiting = append(c.waiting, due) }) }

func (c *camp) commit(due time.Duration, b bayou.Block) {
	c.call(due, func() {
		mustCommit(c.Log, b)
		c.unshown = append(c.unshown, arrival{b.Last(), due})
	})
}

func (c *camp) report(b *testing.B) {
	slices.Sort(c.waits)
	counters := c.Counters()
	b.ReportMetric(100*c.busy.Seconds()/c.now.Seconds(), "%core")
	b.ReportMetric(c.busy.Seconds(), "busy-s")
	b.ReportMetric(float64(counters.Executions-c.executed)/float64(c.Seen()), "redo")
	b.ReportMetric(c.staleness.Seconds()*1000, "stale-ms")
	b.ReportMetric(c.pause.Seconds()*1000, "pause-ms")
	b.ReportMetric(c.waits[len(c.waits)*99/100].Seconds()*1000, "look-p99-ms")
	b.ReportMetric(0, "ns/op")
}

func liveHeapMB() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / 1e6
}

// elsewhere returns a function that commits n writes of the other camps.
func elsewhere(s *season, primary *bayou.Log, but int) func(n int) []bayou.Block {
	var turns []func(*bayou.Log, time.Duration) *bayou.Write
	for other := range seasonCamps {
		if other != but {
			turns = append(turns, slices.Repeat(append(turns[:0:0], s.crews(other, 16)), 1+int(200*s.CampShare(other)))...)
		}
	}
	turn := 0
	draft := bayou.NewDraft(primary, new(booking.Rules), nil)
	return func(n int) []bayou.Block {
		for range n {
			turn += 7919 // a prime, to spread each camp's turns out
			turns[turn%len(turns)](primary, 0)
		}
		return commitAll(primary, draft)
	}
}

// A connection is how a camp in touch is fed. Each beat brings the commits of its own writes from so many beats before.
type connection struct {
	name                  string
	beat                  time.Duration
	beatsAway             int
	writes, looks, others int // in each beat
}

// BenchmarkConnected is a laptop whose neighbour takes all its camp's writes. "view-%core" leaves out what the same commits
// cost a laptop with no tail, and "%wrong" is the slots that it last showed otherwise than they committed. Run these with -benchtime 1x.
func BenchmarkConnected(b *testing.B) {
	for _, mix := range []string{"usual", "bad-day"} {
		for _, c := range []connection{
			{"quiet", 140 * time.Millisecond, 5, 12, 1, 408},
			{"busy", 140 * time.Millisecond, 5, 140, 35, 280},
			{"flood", 20 * time.Millisecond, 60, 20, 5, 1000},
		} {
			b.Run(mix+"/"+c.name, func(b *testing.B) { c.run(b, newSeason(mix, 200_000)) })
		}
	}
}

func (f connection) run(b *testing.B, s *season) {
	primary, neighbour, idle, c := s.replica(2, stopped), s.replica(4, stopped), newCamp(s, 0), newCamp(s, 250*time.Millisecond)
	own, others, up, across := s.answeredCrews(0, 64), elsewhere(s, primary, 0), bayou.NewPeer(), bayou.NewPeer()
	var underWay [][]bayou.Block
	var wrong, shown int
	for now := time.Duration(0); now < 10*time.Second; now += f.beat {
		for i := range f.looks {
			var writes []*bayou.Write
			for range f.writes / f.looks {
				writes = append(writes, own(neighbour, now))
			}
			due := now + f.beat*time.Duration(i)/time.Duration(f.looks)
			mustReceive(primary, up, writes)
			c.call(due, func() { mustReceive(c.Log, across, writes) })
			c.look(due)
		}
		if underWay = append(underWay, others(f.others)); len(underWay) > f.beatsAway {
			for _, block := range underWay[0] {
				for _, e := range block.Entries {
					if k, ok := c.Tentative().Lookup(e.ID); ok && k.Commit == 0 {
						_, result := c.Execution(k.Depth)
						if shown++; !schema.SameSlots(slotsIn(result), slotsIn(e.Result)) {
							wrong++
						}
					}
				}
				mustCommit(neighbour, block)
				idle.commit(now+f.beat, block)
				c.commit(now+f.beat, block)
			}
			underWay = underWay[1:]
		}
	}
	c.report(b)
	b.ReportMetric(100*(c.busy-idle.busy).Seconds()/c.now.Seconds(), "view-%core")
	b.ReportMetric(100*float64(wrong)/float64(shown), "%wrong")
}

func mustReceive(l *bayou.Log, from *bayou.Peer, writes []*bayou.Write) {
	if _, err := l.Receive(from, writes); err != nil {
		panic(err)
	}
}

func slotsIn(result string) []schema.Slot {
	var r schema.Result
	if err := r.Decode(result); err != nil {
		panic(err)
	}
	return r.Slots()
}

// withTail runs a case for the busiest camp and for a middling one, each back from some time away.
func withTail(b *testing.B, tail int, run func(c *camp, write func(), others func(int) []bayou.Block)) {
	for _, home := range []int{0, 9} {
		b.Run(fmt.Sprint("camp=", home), func(b *testing.B) {
			s := theSeason()
			c, own := newCamp(s, 250*time.Millisecond), s.crews(home, 64)
			for range tail {
				own(c.Log, 0)
			}
			heap, began := liveHeapMB(), time.Now()
			for c.Look(); c.Busy(); {
				c.Work()
			}
			c.rebaseTook, c.executed = time.Since(began), c.Counters().Executions
			b.ReportMetric(c.rebaseTook.Seconds(), "build-s")
			b.ReportMetric(liveHeapMB()-heap, "view-MB")
			run(c, func() { own(c.Log, c.now) }, elsewhere(s, s.replica(2, stopped), home))
			c.report(b)
		})
	}
}

// BenchmarkThrash lands 3,000 commits a second ahead of a long tail.
func BenchmarkThrash(b *testing.B) { thrash(b, longTail) }

// BenchmarkThrashShort does the same to about the longest tail that a reader can wait for.
func BenchmarkThrashShort(b *testing.B) { thrash(b, 10_000) }

func thrash(b *testing.B, tail int) {
	withTail(b, tail, func(c *camp, write func(), others func(int) []bayou.Block) {
		for now := time.Duration(0); now < 60*time.Second; now += tick {
			for _, block := range others(100) {
				c.commit(now, block)
			}
			for i := range time.Duration(3) {
				write()
				c.look(now + i*tick/3)
			}
		}
	})
}

// BenchmarkCatchUp lands a million commits in 7 s, and goes on until readers see them.
func BenchmarkCatchUp(b *testing.B) {
	withTail(b, longTail, func(c *camp, write func(), others func(int) []bayou.Block) {
		blocks := others(1_000_000)
		c.rebaseGapMin = 15 * time.Second
		for i, block := range blocks {
			now := 7 * time.Second * time.Duration(i) / time.Duration(len(blocks))
			c.commit(now, block)
			write()
			c.look(now)
		}
		for c.rebaseGapMin = 0; len(c.unshown) > 0; {
			c.look(c.now + tick)
		}
	})
}

// BenchmarkReceipts gives a camp the results of its long tail, which has met as many writes from elsewhere. They come
// 1,000 at a time, and a client asks for all of them or for none. "lacking" is the share of those messages after which the view lacks one that it was to show.
func BenchmarkReceipts(b *testing.B) {
	const perMessage, gap = 1000, 25 * time.Millisecond
	for _, c := range []struct {
		home  int
		asked bool
	}{{0, true}, {9, true}, {0, false}} {
		home, asked := c.home, c.asked
		b.Run(fmt.Sprintf("camp=%d/asked=%t", home, asked), func(b *testing.B) {
			s := theSeason()
			primary, c, own := s.replica(2, stopped), newCamp(s, 250*time.Millisecond), s.crews(home, 64)
			elsewhere(s, primary, home)(longTail)
			for range longTail {
				own(c.Log, 0)
			}
			for c.Look(); c.Busy(); {
				c.Work()
			}
			if _, err := primary.Receive(bayou.NewPeer(), c.AcceptedAfter(0)); err != nil {
				b.Fatal(err)
			}
			var receipts []bayou.Receipt
			for _, block := range commitAll(primary, bayou.NewDraft(primary, new(booking.Rules), nil)) {
				for i, e := range block.Entries {
					receipts = append(receipts, bayou.Receipt{Commit: block.First + bayou.CSN(i), Entry: e})
				}
			}
			c.rebaseGapMin, c.executed = time.Hour, c.Counters().Executions
			lacking := 0
			b.ResetTimer()
			for message := range slices.Chunk(receipts, perMessage) {
				now := c.now.Truncate(gap) + gap
				c.call(now, func() {
					if c.TakeReceipts(message); asked {
						c.Hasten(message[len(message)-1].Name)
					}
				})
				c.look(now)
				if c.LacksReceipts() {
					lacking++
				}
			}
			b.ReportMetric(float64(lacking)*perMessage/longTail, "lacking")
			b.ReportMetric(float64(c.View.Receipts()), "shown")
			c.report(b)
		})
	}
}
