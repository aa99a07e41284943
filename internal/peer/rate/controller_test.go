package rate

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	ms         = time.Millisecond
	packetSize = 1280

	thin, geoUp, geoDown = 50_000, 250_000, 1_250_000
)

// A bottleneck is a wire behind a queue that drops what doesn't fit.
type bottleneck struct {
	rate, loss       float64
	roundTrip, queue time.Duration
	back             time.Duration // the queue of the other direction
	now, free        time.Duration
	rand             *rand.Rand
	flows            []*flow
}

type fate struct {
	number  int64
	heardAt time.Duration
	arrived bool
}

// A flow is a controller's, or else Reno's with some window.
type flow struct {
	*Controller
	window   float64
	halvedAt int64

	supply, stock float64       // what it is given to send a second, if that is limited
	stall         time.Duration // of each 400 ms, it sends nothing for so long
	sent          int64
	fates         []fate
	tally
}

type tally struct {
	arrived, lost float64
	queued        time.Duration
}

func newLink(rate float64, roundTrip time.Duration) *bottleneck {
	return &bottleneck{rate: rate, roundTrip: roundTrip, queue: roundTrip, now: ms, rand: rand.New(rand.NewPCG(1, 2))}
}

func (b *bottleneck) open(rate float64) *flow {
	f := &flow{Controller: New(rate, b.roundTrip, b.now)}
	b.flows = append(b.flows, f)
	return f
}

func (f *flow) maySend(now time.Duration) bool {
	if f.Controller == nil {
		return float64(len(f.fates)) < f.window
	}
	return now%(400*ms) >= f.stall && f.HasRoom(int64(len(f.fates))*packetSize) && f.Due(now) && (f.supply == 0 || f.stock >= packetSize)
}

func (b *bottleneck) send(f *flow) {
	f.sent, f.stock = f.sent+1, max(f.stock-packetSize, 0)
	if f.Controller != nil {
		f.Sent(f.sent, packetSize, b.now)
	}
	b.free = max(b.free, b.now)
	fits := b.free-b.now <= b.queue
	if fits {
		b.free += time.Duration(packetSize / b.rate * float64(time.Second))
	}
	arrived := fits && b.rand.Float64() >= b.loss
	if f.fates = append(f.fates, fate{f.sent, b.free + b.roundTrip + b.back, arrived}); arrived {
		f.arrived, f.queued = f.arrived+1, f.queued+b.free-b.now
	} else {
		f.lost++
	}
}

func (f *flow) hear(now time.Duration) {
	heard := false
	for ; len(f.fates) > 0 && f.fates[0].heardAt <= now; f.fates = f.fates[1:] {
		switch p := f.fates[0]; {
		case f.Controller != nil:
			f.Resolved(p.number, p.arrived, now)
			heard = true
		case p.arrived:
			f.window += 1 / f.window
		case p.number > f.halvedAt:
			f.window, f.halvedAt = max(f.window/2, 2), f.sent
		}
	}
	if heard {
		f.Heard(now)
	}
}

// An outcome is over all flows.
type outcome struct {
	used, lost float64
	queue      time.Duration // on average
}

func (b *bottleneck) run(d time.Duration) outcome {
	for _, f := range b.flows {
		f.tally = tally{}
	}
	for end := b.now + d; b.now < end; b.now += ms {
		for _, i := range b.rand.Perm(len(b.flows)) {
			f := b.flows[i]
			if (int(b.now/ms)+i)%20 == 0 { // acknowledgements are gathered
				f.hear(b.now)
			}
			for f.stock += f.supply / 1000; f.maySend(b.now); {
				b.send(f)
			}
		}
	}
	var sum tally
	for _, f := range b.flows {
		sum = tally{sum.arrived + f.arrived, sum.lost + f.lost, sum.queued + f.queued}
	}
	return outcome{sum.arrived * packetSize / b.rate / d.Seconds(), sum.lost / (sum.arrived + sum.lost), sum.queued / time.Duration(max(sum.arrived, 1))}
}

func (got outcome) check(t *testing.T, what string, want outcome) {
	t.Helper()
	t.Logf("%s: used %.3f, lost %.3f, queue %v", what, got.used, got.lost, got.queue.Round(ms))
	if got.used < want.used || got.lost > want.lost || got.queue > want.queue {
		t.Errorf("%s: that is worse than %+v", what, want)
	}
}

func TestItFillsALinkFromTheStart(t *testing.T) {
	for name, c := range map[string]struct{ rate, loss float64 }{
		"up": {geoUp, 0}, "down": {geoDown, 0}, "thin": {thin, 0}, "up at 1% loss": {geoUp, 0.01}, "down at 1% loss": {geoDown, 0.01}, "up at 5% loss": {geoUp, 0.05},
	} {
		b := newLink(c.rate, 600*ms)
		b.loss = c.loss
		b.open(c.rate)
		b.run(8*time.Second).check(t, name, outcome{0.97 - 2*c.loss, 2 * c.loss, 250 * ms})
		b.run(3*time.Minute).check(t, name+", later", outcome{0.96 - 2*c.loss, 2 * c.loss, 250 * ms})
	}
}

func TestItDrainsNoQueueOfTheOtherDirection(t *testing.T) {
	const report, otherClock = 120 * ms, 5 * time.Hour
	b := newLink(geoUp, 600*ms)
	f, all := b.open(geoUp), outcome{}
	for range 500 {
		got := b.run(report)
		b.back = min(b.now/10, 350*ms)
		f.Reported(geoUp, otherClock+b.now-b.back, b.now)
		all = outcome{all.used + got.used/500, max(all.lost, f.lost), all.queue + got.queue/500}
	}
	all.check(t, "behind a download", outcome{0.97, 0, 200 * ms})
}

func TestItRetreatsFromAWrongGuess(t *testing.T) {
	for name, queue := range map[string]time.Duration{"a policer": 30 * ms, "a modem": time.Second, "a bloated modem": 20 * time.Second} {
		b := newLink(thin, time.Second)
		b.queue = queue
		b.open(geoUp)
		b.run(15*time.Second).check(t, name+" at first", outcome{0.8, 0.35, 3 * time.Second})
		b.run(time.Minute).check(t, name, outcome{0.88, 0.07, 450 * ms})
	}
}

func TestItOutgrowsAWrongGuess(t *testing.T) {
	b := newLink(geoDown, 600*ms)
	b.open(thin)
	b.run(9 * time.Second)
	b.run(10*time.Second).check(t, "after 9 s", outcome{0.9, 0.01, 350 * ms})
}

func TestASenderThatOftenStallsOutgrowsAWrongGuess(t *testing.T) {
	for _, stall := range []time.Duration{80 * ms, 160 * ms, 240 * ms} {
		for _, roundTrip := range []time.Duration{50 * ms, 600 * ms} {
			b := newLink(geoDown, roundTrip)
			b.open(thin).stall = stall
			b.run(12 * time.Second)
			running := 1 - stall.Seconds()/0.4
			b.run(10*time.Second).check(t, fmt.Sprint("stalls of ", stall, " on a path of ", roundTrip), outcome{0.9 * running, 0.08, 350 * ms})
		}
	}
}

func TestASenderThatIsShortOfBytesKeepsItsRate(t *testing.T) {
	b := newLink(geoDown, 600*ms)
	f := b.open(geoDown)
	for step := range 60 { // each report covers a pause, and the other direction's queue comes and goes
		f.supply, b.back = geoDown/2*float64(step%2)+1, time.Duration(step%10)*40*ms
		b.run(100 * ms)
		heard := max(f.latestTrip-b.roundTrip, 0)
		f.Reported(geoDown/8, b.now-heard, b.now)
		if rate, _ := f.Rate(); rate < geoDown/2 {
			t.Fatalf("after %v it takes the link to carry %.0f", b.now, rate)
		}
	}
}

func TestItFollowsALinkThatChanges(t *testing.T) {
	b := newLink(geoDown, 50*ms)
	b.open(geoUp)
	b.run(5 * time.Second)
	for _, c := range []struct {
		name      string
		rate      float64
		roundTrip time.Duration
	}{{"longer", geoDown, 600 * ms}, {"a little slower", 0.7 * geoDown, 600 * ms}, {"thin", thin, time.Second}, {"faster", geoUp, 600 * ms}, {"starved", 4000, 600 * ms}} {
		b.rate, b.roundTrip, b.queue = c.rate, c.roundTrip, c.roundTrip
		b.run(20 * time.Second)
		b.run(30*time.Second).check(t, c.name, outcome{0.88, 0.12, c.roundTrip/2 + 2*time.Duration(packetSize/c.rate*float64(time.Second))})
	}
}

func TestALongerPathIsNotTakenForASlowerOne(t *testing.T) {
	for _, before := range []time.Duration{ms, 50 * ms} {
		for _, supply := range []float64{20_000, 200_000, 0} {
			b := newLink(geoDown, before)
			b.queue = 600 * ms
			f := b.open(geoDown)
			f.supply = supply
			b.run(20 * time.Second)
			b.roundTrip = 600 * ms
			b.run(time.Second)
			f.supply = 0
			b.run(4*time.Second).check(t, fmt.Sprint("after ", supply, " bytes a second on a path of ", before), outcome{0.85, 0.01, 350 * ms})
		}
	}
}

// Until QUIC has learned the longer round trip, it gives up packets that are only late.
func TestLightTrafficKeepsItsRateThoughALongerPathSeemsToLoseIt(t *testing.T) {
	b := newLink(geoDown, ms)
	b.queue = 600 * ms
	f := b.open(geoDown)
	f.supply = 70_000
	b.run(5 * time.Second)
	b.roundTrip, b.loss = 600*ms, 0.4
	b.run(1500 * ms)
	b.loss = 0
	if b.run(2 * time.Second); f.rate < geoDown {
		t.Errorf("the rate fell to %.0f", f.rate)
	}
}

func TestLightTrafficLeavesTheRateAlone(t *testing.T) {
	b := newLink(geoDown, 30*ms)
	b.loss = 0.05
	f := b.open(geoDown)
	for _, f.supply = range []float64{500, 30_000} {
		b.run(5 * time.Minute)
		b.roundTrip, b.queue = 600*ms, 600*ms
	}
	f.supply, b.loss = 0, 0
	b.run(3*time.Second).check(t, "a flood", outcome{0.95, 0, 250 * ms})
}

func TestItSharesWithTCP(t *testing.T) {
	b := newLink(geoUp, 600*ms)
	tcp := &flow{window: 100}
	b.flows = append(b.flows, tcp)
	b.run(30 * time.Second)
	ours := b.open(geoUp)
	b.run(2*time.Minute).check(t, "both", outcome{0.95, 0.03, 600 * ms})
	share := ours.arrived / (ours.arrived + tcp.arrived)
	if t.Logf("its share is %.2f", share); share < 0.25 || share > 0.85 {
		t.Error("that is unfair")
	}
}

func TestManyCampsShareAnOfficesLink(t *testing.T) {
	b := newLink(12_500_000, 600*ms)
	b.queue = 50 * ms
	for range 20 {
		b.open(geoDown)
		b.run(10 * ms)
	}
	b.run(2 * time.Second)
	b.run(30*time.Second).check(t, "after 2 s", outcome{0.85, 0.05, 50 * ms})
	for i, f := range b.flows {
		if got := f.arrived * packetSize / 30; got < b.rate/20/3 {
			t.Errorf("camp %d gets only %.0f", i, got)
		}
	}
}

func TestAShortCutLeavesTheRateAlone(t *testing.T) {
	outlastSilence(t, 3*time.Second)
	outlastSilence(t, 1100*ms)
}

func outlastSilence(t *testing.T, silence time.Duration) {
	for before := time.Second; before < 8*time.Second; before += 200 * ms {
		b := newLink(geoUp, 600*ms)
		f := b.open(geoUp)
		b.run(before)
		for i := range f.fates { // all is lost but a last packet, which stands for the probe that gets through
			f.fates[i].heardAt, f.fates[i].arrived = b.now+silence, false
		}
		b.loss = 1
		b.run(silence - b.roundTrip)
		b.loss = 0
		b.send(f)
		b.run(2 * b.roundTrip)
		if got := b.run(3 * time.Second); got.used < 0.85 {
			t.Errorf("after %v of silence at %v: %+v", silence, before, got)
		}
	}
}

func TestAFullWindowLetsOnePacketAskWhetherACutHasEnded(t *testing.T) {
	c := New(geoUp, 600*ms, ms)
	if _, awaited := c.Knock(time.Hour); awaited {
		t.Error("an idle link knocks")
	}
	c.Sent(1, packetSize, ms)
	if c.Knock(time.Second); c.HasRoom(c.Window()) {
		t.Error("it knocks before an answer is overdue")
	}
	if c.Knock(2 * time.Second); !c.HasRoom(c.Window()) {
		t.Error("it may not knock")
	}
	if c.Sent(2, packetSize, 2*time.Second); c.HasRoom(c.Window()) {
		t.Error("the window stays open")
	}
}
