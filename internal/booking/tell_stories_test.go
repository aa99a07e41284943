package booking

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"emberline/internal/schema"
	"emberline/internal/state"
)

var (
	stories      = flag.Int("stories", 0, "how many random stories of each sort TestRandomStories tells")
	storiesFrom  = flag.Int("stories-from", 0, "the seed of the first story")
	storiesWide  = flag.Bool("stories-wide", false, "the stories have up to ten writes, a seen may have two copies, and the book may commit late")
	storiesShown = flag.Int("stories-shown", 3, "how many of the shortest faults of each sort it prints")
)

// turnedAwayClient is another name's, which only the primary knows.
const turnedAwayClient = "p.q:"

// robbedClient is one under which a thief writes too, with high counters. The stolen token is revoked, and ana has used it herself.
const robbedClient = "s:"

// sessionless begins the ids of a crew that has neither counters nor a session, so that nothing orders its words. With a colon they have counters.
const sessionless = "n"

var stolenToken = schema.Credential{ID: schema.KeyID{7}}

func revokeStolen(s telling) {
	s.write(s, "r:1", Request{Op: Revoke, By: schema.Author{Name: "root", Rights: schema.Admin}, Revocation: schema.Revocation{Token: stolenToken.ID}})
}

type primaryOf struct{ state.Reader }

func (primaryOf) IsForeign(id, _ string) bool { return strings.HasPrefix(id, turnedAwayClient) }

// shuffled applies some writes in a random order, of which the first ones have committed.
func (v *sagaView) shuffled(rng *rand.Rand, writes []sagaWrite, committed int) {
	for i, at := range rng.Perm(len(writes)) {
		if w := writes[at]; i < committed && strings.HasPrefix(w.ID, turnedAwayClient) {
			result, _ := v.rules.Decide(primaryOf{v.view}, w.Write)
			v.view.Apply(uint64(w.Stream), w.Seq, w.ID, result)
			v.order = append(v.order, w)
		} else {
			v.push(w)
		}
	}
}

func (v *sagaView) clear() {
	v.order = v.order[:0]
	v.view.Undo(0)
}

// randomStory has about seven writes at most, or ten if it is wide. Each of ana's words is under one of these CLIENTs.
func (v *sagaView) randomStory(seed uint64, g saga, clients []string, wide bool) saga {
	type reading struct {
		word
		at int
	}
	var readings []reading
	learnt, length := 0, 3+int(seed%5)
	if wide {
		length += 3
	}
	for step := 1; len(g.writes) < length && step < 30; step++ {
		rng := rand.New(rand.NewPCG(seed, uint64(step))) // so a change to the rules leaves the other steps as they were
		say := func(w word) {
			from, client := len(g.writes), clients[rng.IntN(len(clients))]
			if strings.HasPrefix(client, sessionless) {
				g.session = nil
			}
			g = g.say(w)
			for i := from; i < len(g.writes); i++ {
				w := &g.writes[i]
				w.ID, w.story = client+w.ID[2:], client+w.story[2:]
			}
		}
		see := func(r reading) {
			g.stale, learnt = r.at < learnt, max(learnt, r.at)
			if wide && rng.IntN(3) == 0 {
				r.copies = slices.Repeat(r.copies, 2)
			}
			say(r.word)
		}
		robbed := clients[0] == robbedClient
		switch n := rng.IntN(20); {
		case robbed && rng.IntN(5) == 0:
			words := edits(string("ABC"[rng.IntN(3)]), false)
			w := words[rng.IntN(len(words))]
			w.copies[0].By.Token = stolenToken
			g = g.with(fmt.Sprint(robbedClient, 1000+30*rng.IntN(30)+step), "stolen "+w.name+" "+answerIn(&w.copies[0]), w.copies[0], false)
		case wide && rng.IntN(10) == 0: // so an amend's outcome turns on the order
			rival := asking("", string("BC"[rng.IntN(2)]), "")
			rival.By = dispatcher
			g = g.with(fmt.Sprint("d:", step), "booked-"+rival.Needs[0].Resource, rival, false)
		case n < 3:
			g = g.dispatched(fmt.Sprint("d:", step), string("ABCD"[rng.IntN(4)]))
		case n < 4 && rng.IntN(2) == 0:
			g = g.with(fmt.Sprint("d:", step), "cancelled", Request{Op: Cancel, By: dispatcher, Booking: "a:1"}, false)
		case n < 10:
			words := edits(string("ABC"[rng.IntN(3)]), rng.IntN(2) == 0)
			w := words[rng.IntN(len(words))]
			if robbed && rng.IntN(4) == 0 {
				w.name, w.copies[0].By.Token = "revoked "+w.name, stolenToken
			}
			if say(w); answerIn(&w.copies[0]) != "rejected" {
				learnt = step
			}
		case n < 18:
			known := slices.DeleteFunc(slices.Clone(g.writes), func(w sagaWrite) bool { return !w.heard && rng.IntN(3) == 0 })
			v.shuffled(rng, known, rng.IntN(len(known)+1))
			if len(anasChanges(v.view)) > 0 {
				readings = append(readings, reading{v.readAfter(g), step})
				if n < 16 {
					see(readings[len(readings)-1])
				}
			}
			v.clear()
		case len(readings) > 0: // a mark that was kept, or is sent again
			see(readings[rng.IntN(len(readings))])
		}
	}
	return g
}

// Every change is told, and can be acknowledged.
func TestRandomStories(t *testing.T) {
	const orders = 20
	count := cmp.Or(*stories, 100)
	for name, clients := range map[string][]string{
		"one client": {"a:"}, "two clients": {"a:", "b:"}, "no counters": {"u"}, "turned away": {"a:", turnedAwayClient},
		"robbed": {robbedClient}, "robbed, two clients": {robbedClient, "b:"}, "no session": {sessionless}, "no session, one client": {sessionless + ":"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			booked, start := onAnasBooking(t)
			unbooked := &sagaView{telling: newTelling(t)}
			unbooked.write(t, "put:D", putAt("D", 44, -121))
			for _, v := range []*sagaView{booked, unbooked} {
				revokeStolen(v.telling)
				v.view = v.Overlay()
			}
			var untold, stuck []string
			needless := 0
			for seed := uint64(*storiesFrom); seed < uint64(*storiesFrom+count); seed++ {
				v, g := booked, start
				if *storiesWide && seed%2 == 0 {
					v, g = unbooked, g.with("a:1", "book-A", asking("", "A", "A"), true)
				}
				g, rng := v.randomStory(seed, g, clients, *storiesWide), rand.New(rand.NewPCG(seed, 0))
				for range orders {
					v.shuffled(rng, g.writes, len(g.writes))
					b, _ := v.view.Booking("a:1")
					tale := func() string {
						s := fmt.Sprintf("%d writes, seed %d, believes %s (pending: %t), holds %s", len(g.writes), seed, tendersOf(g.slots), g.pending, tendersOf(b.Slots))
						for _, w := range v.order {
							s += "; " + w.story
						}
						return s
					}
					differs := (g.pending || !schema.SameSlots(g.slots, b.Slots)) && (len(b.Slots) > 0 || !g.cancelled)
					if changes := anasChanges(v.view); len(changes) > 0 {
						if !differs {
							needless++
						}
						last := g.say(seenOf(changes[0].Mark)).writes[len(g.writes)]
						if clients[0] == robbedClient || clients[0] == sessionless+":" {
							last.ID = clients[0] + last.ID[2:]
						}
						v.push(last)
						if len(anasChanges(v.view)) > 0 {
							stuck = append(stuck, tale())
						}
					} else if differs {
						untold = append(untold, tale())
					}
					v.clear()
				}
			}
			t.Logf("%s: of %d orders, %d untold, %d listed needlessly, %d listed though acknowledged", name, orders*count, len(untold), needless, len(stuck))
			if len(untold) > 0 {
				t.Error("a change went untold")
			}
			if len(stuck) > 0 {
				t.Error("a change stayed listed though it was acknowledged")
			}
			for _, faults := range [][]string{untold, stuck} {
				slices.Sort(faults)
				faults = slices.CompactFunc(faults, func(a, b string) bool { return a[:strings.Index(a, "believes")] == b[:strings.Index(b, "believes")] })
				for _, tale := range faults[:min(len(faults), *storiesShown)] {
					t.Log(tale)
				}
			}
		})
	}
}
