package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/long"
)

// restartAt starts a machine again in a site, at a new address. It is told of nobody but joins.
func (f *field) restartAt(m *machine, s *site, joins ...string) {
	m.crash()
	m.site, m.addr, m.joins = s, fmt.Sprint(m.label, "@", f.now), append([]string{}, joins...)
	m.start()
}

func (f *field) visit(m *machine, s *site) {
	f.restartAt(m, s, s.server.addr)
	f.write(m)
	f.drain()
	f.run(5 * time.Second)
}

// Each case changes addresses in a camp whose server is dead. It is given one of the laptops.
var newAddresses = map[string]func(f *field, camp *site, one *machine){
	"one comes home": func(f *field, camp *site, one *machine) { f.restartAt(one, camp) },
	"one comes home, and its address changes while it runs": func(f *field, camp *site, one *machine) {
		f.restartAt(one, camp)
		f.run(time.Second)
		one.addr = "not the one that it advertises"
		for len(one.process.ends) > 0 {
			one.process.ends[0].close()
		}
	},
	"all but one move": func(f *field, camp *site, one *machine) {
		for _, m := range f.laptopsOf(camp) {
			if m != one {
				f.restartAt(m, camp)
			}
		}
	},
	"the server returns elsewhere": func(f *field, camp *site, _ *machine) { f.restartAt(camp.server, camp) },
}

func TestCampFindsItselfWhileOneAddressHolds(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const laptops = 4
	for name, change := range newAddresses {
		for i := range laptops {
			for _, cut := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s/laptop=%d/cut=%t", name, i+1, cut), func(t *testing.T) {
					t.Parallel()
					f := newField(t, uint64(i+1), 2, laptops).begin()
					camp := f.camps()[0]
					one := f.laptopsOf(camp)[i]
					if strings.HasPrefix(name, "one comes home") {
						f.visit(one, f.camps()[1])
					}
					if kill(camp.server); cut {
						camp.cut(forever)
					}
					f.run(20 * time.Second)
					change(f, camp, one)
					members := slices.DeleteFunc(f.membersOf(camp), func(m *machine) bool { return !running(m) })
					if cut {
						f.expectOneView(members)
					}
					camp.cut(0)
					f.run(30 * time.Second)
					if hubs := f.hubsOf(camp); len(hubs) != 1 {
						t.Errorf("%d replicas use the uplink, want one", len(hubs))
					}
				})
			}
		}
	}
}

func (f *field) expectOneView(members []*machine) {
	f.t.Helper()
	var ids []string
	for _, m := range members {
		ids = append(ids, f.write(m))
	}
	took := f.until("each to have the writes of all", 30*time.Second, func() bool {
		return !slices.ContainsFunc(ids, func(id string) bool { return !allHold(members, id) })
	})
	f.t.Logf("together after %v", took)
}

// It was last started in the other camp, and believes that it is still there.
func TestLaptopThatComesHomeUnawaresTradesWithItsOldNeighbours(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		f := newField(t, seed, 2, 4).begin()
		camp := f.camps()[0]
		laptops := f.laptopsOf(camp)
		one := laptops[seed%4]
		f.visit(one, f.camps()[1])
		kill(camp.server)
		camp.cut(forever)
		one.site, one.addr = camp, "not the one that it advertises"
		f.expectOneView(laptops)
	})
}
