package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"emberline/internal/replica"
	"emberline/internal/wire"
)

var (
	compareCamps = flag.Int("camps", 0, "run TestComparePartners with so many camps of 17")
	gossipEvery  = flag.Duration("gossip", 0, "how often each replica gossips; 0 for the policy")
)

func TestComparePartners(t *testing.T) {
	if *compareCamps == 0 {
		t.Skip("a measurement: give -camps, and perhaps -gossip")
	}
	const perSecond, steady, cutOff = 100, 20 * time.Second, 20 * time.Second
	f := newField(t, 1, *compareCamps, fieldLaptops)
	if *gossipEvery != 0 {
		f.gossip = &replica.Gossip{Every: *gossipEvery}
		for _, m := range f.machines {
			f.gossip.Peers = append(f.gossip.Peers, wire.Member{Name: m.name, Role: m.role, Site: m.site.name, Addr: m.addr})
		}
	}
	f.begin()

	report := f.measure(f.camps())
	f.load(f.inCamps(), perSecond, steady)
	report("steady", perSecond*int(steady/time.Second))

	// The camp that is cut off makes a fifth of the writes, whatever the cluster's size.
	camp := f.camps()[0]
	inside, outside := f.membersOf(camp), f.where(func(m *machine) bool { return m.role != wire.Voter && m.site != camp })
	report = f.measure([]*site{camp})
	camp.cut(f.now + cutOff)
	f.schedule(inside, perSecond/5, cutOff)
	f.load(outside, perSecond*4/5, cutOff)
	report("cut", perSecond*int(cutOff/time.Second))
}

// measure returns a function that waits for all to be final, and prints what the camps spent.
func (f *field) measure(camps []*site) func(name string, writes int) {
	totals := func() (up, down, bodiesUp, bodiesDown, executions, rollbacks float64) {
		for _, c := range camps {
			up, down = up+float64(c.up.carried), down+float64(c.down.carried)
			bodiesUp, bodiesDown = bodiesUp+float64(f.bodies[&c.up]), bodiesDown+float64(f.bodies[&c.down])
			for _, m := range f.membersOf(c) {
				n := m.process.log().Counters()
				executions, rollbacks = executions+float64(n.Executions), rollbacks+float64(n.Rollbacks)
			}
		}
		return
	}
	u0, d0, bu0, bd0, e0, r0 := totals()
	return func(name string, writes int) {
		f.reading = true
		f.keepReading()
		tail := f.drain()
		f.reading = false
		u, d, bu, bd, e, r := totals()
		p50, p99 := f.takeFinals()
		n, replicas := float64(writes*len(camps)), float64(1+f.Laptops)
		fmt.Printf("| %d | %v | %s | B %.0f / %.0f | crossings %.2f / %.2f | exec %.3f | undo %.4f | final %v / %v | all %v |\n",
			len(f.machines), *gossipEvery, name, (u-u0)/n, (d-d0)/n, (bu-bu0)/n, (bd-bd0)/n,
			(e-e0)/n/replicas, (r-r0)/n/replicas, p50, p99, tail)
	}
}

func (f *field) keepReading() {
	if f.reading {
		f.schedule(f.inCamps(), 0, time.Second)
		f.after(time.Second, f.keepReading)
	}
}
