package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/internal/wire"
)

var cast = map[string]wire.Member{}

func member(name, site string, role wire.Role) wire.Member {
	cast[name] = wire.Member{Name: name, Site: site, Addr: name, Role: role, Since: 1}
	return cast[name]
}

var everybody = []wire.Member{
	member("v1", "east", wire.Voter), member("v2", "east", wire.Voter), member("v3", "west", wire.Voter),
	member("a-server", "a", wire.Camp), member("a1", "a", wire.Laptop), member("a2", "a", wire.Laptop),
	member("b-server", "b", wire.Camp), member("b1", "b", wire.Laptop),
}

func linkTo(name string, hops uint8, inUse bool) Link {
	return Link{Peer: cast[name], Dialed: true, Known: true, Hops: hops, InUse: inUse}
}

func distant(l Link) Link {
	l.Distant, l.Full = true, true
	return l
}

// run plans for a minute over fixed links, and returns whom it dialed and dropped.
func run(p *Policy, lost bool, links []Link) (dialed, dropped []string) {
	for now := time.Duration(0); now < time.Minute; now += 100 * time.Millisecond {
		var outOfTouch time.Duration
		if lost {
			outOfTouch = now + 1
		}
		plan := p.Plan(now, outOfTouch, links)
		for _, t := range plan.Dial {
			dialed = append(dialed, t.Addr)
		}
		dropped = append(dropped, plan.Drop...)
	}
	slices.Sort(dialed)
	slices.Sort(dropped)
	return slices.Compact(dialed), slices.Compact(dropped)
}

func TestPlan(t *testing.T) {
	for _, c := range []struct {
		name, self   string
		lost         bool
		alone        bool // a server's laptops have not linked to it
		links        []Link
		dials, drops []string
	}{
		{name: "a voter links to all voters", self: "v2", links: []Link{linkTo("v1", 0, true)}, dials: []string{"v3"}},
		{name: "a laptop with its server needs nobody", self: "a2", links: []Link{linkTo("a-server", 2, true)}},
		{
			name: "a laptop makes do with a laptop, and tries for the server", self: "a2",
			links: []Link{linkTo("a1", 2, true)}, dials: []string{"a-server"},
		},
		{
			name: "a laptop looks further as soon as its server falls quiet", self: "a1",
			links: []Link{{Peer: cast["a-server"], Dialed: true, Known: true, Hops: 2, Quiet: doubtAfter}}, dials: []string{"a2", "v1", "v2", "v3"},
		},
		{
			name: "a laptop that is away keeps its voters, and drops its server", self: "a1", dials: []string{"a2"}, drops: []string{"a-server"},
			links: []Link{linkTo("v1", 1, true), linkTo("v3", 1, false), distant(linkTo("a-server", 2, false))},
		},
		{
			name: "without a voter it keeps one link to its camp", self: "a2", dials: []string{"b-server", "v1", "v2", "v3"}, drops: []string{"a1"},
			links: []Link{distant(linkTo("a-server", 2, true)), distant(linkTo("a1", 3, false))},
		},
		{
			name: "a server keeps a laptop that is away and has no other way", self: "a-server", alone: true, dials: []string{"a2"},
			links: []Link{linkTo("v1", 1, true), linkTo("v3", 1, false), distant(linkTo("a1", NoRoute, false))},
		},
		{
			name: "a laptop that took the uplink gives it back", self: "a1",
			links: []Link{linkTo("v1", 1, true), linkTo("a-server", 2, false)}, drops: []string{"v1"},
		},
		{
			name: "but not to a server without one", self: "a1",
			links: []Link{linkTo("v1", 1, true), linkTo("a-server", NoRoute, false)},
		},
		{
			name: "a hub keeps a voter that has lost the primary, while the one that it turned to is quiet", self: "a-server",
			links: []Link{
				{Peer: cast["v3"], Dialed: true, Known: true, Hops: NoRoute, Used: true, Quiet: time.Second},
				{Peer: cast["v1"], Dialed: true, Known: true, Hops: 1, InUse: true, Quiet: 2 * time.Second},
			},
		},
		{
			name: "and drops it once that one has spoken", self: "a-server", drops: []string{"v3"},
			links: []Link{{Peer: cast["v3"], Dialed: true, Known: true, Hops: NoRoute, Used: true, Quiet: time.Second}, linkTo("v1", 1, true)},
		},
		{
			name: "but not for a camp's word that there is a primary", self: "a-server", dials: []string{"v1", "v2"},
			links: []Link{{Peer: cast["v3"], Dialed: true, Known: true, Hops: NoRoute, Used: true, Quiet: time.Second}, linkTo("b-server", 2, true)},
		},
		{
			name: "nor for a second voter of the quiet office", self: "a-server", drops: []string{"v2"},
			links: []Link{
				{Peer: cast["v1"], Dialed: true, Known: true, Hops: 1, InUse: true, Quiet: 3 * time.Second},
				{Peer: cast["v2"], Dialed: true, Known: true, Hops: 0, Quiet: 3 * time.Second},
				linkTo("v3", NoRoute, false),
			},
		},
		{
			name: "a hub dials the neighbours that have not come, and keeps those links", self: "a-server", alone: true,
			links: []Link{linkTo("v1", 1, true), linkTo("v3", 1, false), linkTo("a1", 3, false)}, dials: []string{"a2"},
		},
		{
			name: "a hub's standby is in another office", self: "a-server",
			links: []Link{linkTo("v1", 1, true)}, dials: []string{"v3"},
		},
		{
			name: "even if it began with two voters of one", self: "a-server",
			links: []Link{linkTo("v1", 1, true), linkTo("v2", 1, false)}, dials: []string{"v3"},
		},
		{
			name: "one of which it then gives up", self: "a-server",
			links: []Link{linkTo("v1", 1, true), linkTo("v2", 1, false), linkTo("v3", 1, false)}, drops: []string{"v2"},
		},
		{
			name: "a hub dials the voter that it is referred to", self: "a-server", dials: []string{"v2"},
			links: []Link{{Peer: cast["v1"], Dialed: true, Known: true, Hops: 1, InUse: true, Refers: "v2"}, linkTo("v3", 1, false)},
		},
		{
			name: "a hub looks for a standby that is not overloaded", self: "a-server", dials: []string{"v2"},
			links: []Link{linkTo("v3", 1, true), {Peer: cast["v1"], Dialed: true, Known: true, Hops: 1, Overloaded: true}},
		},
		{
			name: "and then gives up the one that is", self: "a-server", drops: []string{"v1"},
			links: []Link{linkTo("v3", 1, true), {Peer: cast["v1"], Dialed: true, Known: true, Hops: 1, Overloaded: true}, linkTo("v2", 1, false)},
		},
		{
			name: "a hub keeps two voters, those with a way to the primary", self: "a-server",
			links: []Link{linkTo("v1", NoRoute, false), linkTo("v2", 1, false), linkTo("v3", 0, true)}, drops: []string{"v1"},
		},
		{
			name: "a hub that is cut off tries every voter and the other camps", self: "a-server", lost: true,
			dials: []string{"b-server", "v1", "v2", "v3"},
		},
		{
			name: "so does the last laptop of a camp", self: "a2", lost: true,
			dials: []string{"a-server", "a1", "b-server", "v1", "v2", "v3"},
		},
		{
			name: "a visit that leads to the primary lasts", self: "a-server",
			links: []Link{linkTo("b-server", 2, true)}, dials: []string{"v1", "v2", "v3"},
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir := NewDirectory(cast[c.self], nil)
			dir.Learn(everybody)
			if c.self == "a-server" && !c.alone {
				c.links = append(c.links, Link{Peer: cast["a1"], Known: true, Hops: NoRoute}, Link{Peer: cast["a2"], Known: true, Hops: NoRoute})
			}
			p := NewPolicy(dir, nil, rand.New(rand.NewPCG(1, 1)), 0)
			if dials, drops := run(p, c.lost, c.links); !slices.Equal(dials, c.dials) || !slices.Equal(drops, c.drops) {
				t.Errorf("dialed %v and dropped %v, want %v and %v", dials, drops, c.dials, c.drops)
			}
		})
	}
}

func TestWaysThatAreGoneAtOnceDoNotKeepALaptopFromTryingAVoter(t *testing.T) {
	for inTouch, want := range map[time.Duration]bool{500 * time.Millisecond: true, 2 * checkAfter: false} {
		p := NewPolicy(NewDirectory(cast["a2"], everybody), nil, rand.New(rand.NewPCG(1, 1)), 0)
		tried := false
		for now := time.Duration(0); now < time.Minute; now += tick {
			outOfTouch := max(now%(inTouch+2*time.Second)-inTouch, 0)
			plan := p.Plan(now, outOfTouch, []Link{linkTo("a1", NoRoute, false)})
			tried = tried || slices.ContainsFunc(plan.Dial, func(t Target) bool { return isVoter(cast[t.Addr]) })
		}
		if tried != want {
			t.Errorf("with %v in touch between outages of 2 s, tried is %v", inTouch, tried)
		}
	}
}

func TestTheCampsOfALostOfficeHaveTheirStandbysAllOver(t *testing.T) {
	var voters []wire.Member
	for i := range 5 {
		name := fmt.Sprint("voter-", i+1)
		voters = append(voters, wire.Member{Name: name, Site: fmt.Sprint("office-", i%3+1), Addr: name, Role: wire.Voter})
	}
	standbys, camps := map[string]int{}, 0
	for i := range 600 {
		self := wire.Member{Name: fmt.Sprint("camp-", i), Site: fmt.Sprint("camp-", i), Role: wire.Camp}
		p := NewPolicy(NewDirectory(self, voters), nil, rand.New(rand.NewPCG(uint64(i), 1)), 0)
		source, standby := p.nextVoter(slices.Clone(voters)), p.nextVoter(slices.Clone(voters))
		if standby.Site == source.Site {
			t.Fatalf("%s tries %s and then %s", self.Name, source.Name, standby.Name)
		} else if source.Site == "office-1" {
			standbys[standby.Name]++
			camps++
		}
	}
	for _, name := range []string{"voter-2", "voter-3", "voter-5"} {
		if n := standbys[name]; n < camps/5 { // in any order that alternates, the single voter follows a quarter of them
			t.Errorf("%s stands by for %d of %d camps", name, n, camps)
		}
	}
}

func TestANewLaptopTriesItsCampBeforeTheSatellite(t *testing.T) {
	p := NewPolicy(NewDirectory(cast["a1"], nil), []string{"a-server", "v1"}, rand.New(rand.NewPCG(1, 1)), 0)
	if plan := p.Plan(0, 1, nil); !slices.Equal(plan.Dial, []Target{{Addr: "a-server"}}) {
		t.Errorf("dialed %v first", plan.Dial)
	}
}

func TestAMovedLaptopOutdatesWhatOthersRemember(t *testing.T) {
	moved := wire.Member{Name: "a1", Site: "b", Addr: "elsewhere", Role: wire.Laptop, Since: 0} // its clock is slow
	d := NewDirectory(moved, nil)
	news := d.Learn(everybody)
	if self := d.Self(); self.Since <= cast["a1"].Since || self.Site != "b" || !slices.Contains(news, self) {
		t.Errorf("self is %+v after news %+v", self, news)
	}
	if slices.Contains(d.All(), cast["a2"]) {
		t.Error("learnt of another camp's laptop")
	}
}

func TestVoterWithTheOnlyMembersNameDialsThatMember(t *testing.T) {
	member := wire.Member{Name: "voter", Site: "office", Addr: "old:1", Role: wire.Voter}
	newcomer := member
	newcomer.Addr = "new:1"
	dir := NewDirectory(newcomer, nil)
	dir.Seat([]string{member.Name}, true)
	dir.Learn([]wire.Member{member})
	plan := NewPolicy(dir, nil, rand.New(rand.NewPCG(1, 1)), 0).Plan(time.Minute, time.Minute, nil)
	if want := []Target{{Addr: member.Addr, Local: true}}; !slices.Equal(plan.Dial, want) {
		t.Errorf("it dials %v", plan.Dial)
	}
}

// All the voters that it knows of may have moved, and then its dials would excuse a thief for ever.
func TestALaptopThatSeesAnOutageBehindAHubThatClaimsAWayDialsItsSeeds(t *testing.T) {
	for _, overdue := range []bool{false, true} {
		hub := linkTo("a1", 2, true)
		hub.Overdue = overdue
		p := NewPolicy(NewDirectory(cast["a2"], everybody), []string{"b-server"}, rand.New(rand.NewPCG(1, 2)), 0)
		if dialed, _ := run(p, false, []Link{hub}); slices.Contains(dialed, "b-server") != overdue {
			t.Errorf("overdue is %v, and it dialed %q", overdue, dialed)
		}
	}
}

func TestATruckThatHasLostThePrimaryDialsFewCampsAndFindsTheOneThatRelays(t *testing.T) {
	truck := wire.Member{Name: "truck", Site: "truck", Role: wire.Laptop}
	for _, camps := range []int{10, 200} {
		members := slices.Clone(everybody[:3])
		for i := range camps {
			name := fmt.Sprint("server-", i)
			members = append(members, wire.Member{Name: name, Site: fmt.Sprint("camp-", i), Addr: name, Role: wire.Camp})
		}
		search := func(long time.Duration, answer bool) (dials int, dialed map[string]bool) {
			p := NewPolicy(NewDirectory(truck, members), nil, rand.New(rand.NewPCG(1, 1)), 0)
			var links []Link
			dialed = map[string]bool{}
			for now := tick; now < long; now += tick {
				plan := p.Plan(now, now, links)
				links = slices.DeleteFunc(links, func(l Link) bool { return slices.Contains(plan.Drop, l.Peer.Name) })
				for _, target := range plan.Dial {
					if m := members[indexOf(members, target.Addr)]; !isVoter(m) {
						if dials, dialed[m.Name] = dials+1, true; answer {
							links = append(links, Link{Peer: m, Dialed: true, Known: true, Opened: now, Hops: NoRoute})
						}
					}
				}
			}
			return dials, dialed
		}
		if dials, dialed := search(searchAfter+time.Duration(camps)*time.Second, false); len(dialed) != camps || dials > camps {
			t.Errorf("where none answers, it has tried %d of %d camps in %d dials", len(dialed), camps, dials)
		}
		if dials, _ := search(10*time.Minute, true); dials < 8 || dials > 20 {
			t.Errorf("where %d camps answer that have no way, it has dialed %d times in ten minutes", camps, dials)
		}
	}
}
