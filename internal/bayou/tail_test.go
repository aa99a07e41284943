package bayou_test

import (
	"fmt"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// A thief shows a camp a copy of a crew's plan, and has the primary commit a different write under that copy's name.
// The id is then still free, and the camp must go on finding the honest copy, which it may have acknowledged.
func TestAWriteIsStillFoundWhenAnotherWithItsIDIsTakenBack(t *testing.T) {
	plan := booking.Request{Op: booking.Plan, By: dispatcher, Conditions: []string{""}, Steps: []booking.Step{{ID: "e41:2", Request: getT14}}}
	for _, order := range []string{"thief, own", "own, thief", "thief, peer", "peer, thief", "thief, thief, peer"} {
		for _, backlog := range []int{0, 10} { // with none, the index is built anew
			t.Run(fmt.Sprintf("%s, and %d more", order, backlog), func(t *testing.T) {
				primary, camp := newSite(1, 1), newSite(2, 1)
				for i := range backlog {
					camp.accept(fmt.Sprint("other:", i), putT14, noon)
				}
				var honest *bayou.Write
				var swapped []*bayou.Write
				for i, who := range strings.Split(order, ", ") {
					if who == "own" {
						honest = camp.accept("e41:1", plan, noon)
						continue
					}
					stream := bayou.Stream(3 + i)
					w := newSite(stream, 1).accept("e41:1", plan, noon)
					if camp.receive(t, bayou.NewPeer(), []*bayou.Write{w}); who == "peer" {
						honest = w
						continue
					}
					thief := newSite(stream, 1)
					swapped = append(swapped, thief.accept(fmt.Sprint("a:", i), putT14, noon), thief.accept(fmt.Sprint("b:", i), putT14, noon))
					camp.receive(t, bayou.NewPeer(), swapped[len(swapped)-1:])
				}
				commit := func(writes []*bayou.Write) {
					primary.receive(t, bayou.NewPeer(), writes)
					for primary.Uncommitted() > 0 {
						camp.commit(t, mustPropose(t, primary))
					}
					camp.finishReplay()
				}

				commit(swapped)
				for _, id := range []string{"e41:1", "e41:2"} {
					if w := camp.FindTentative(id); w == nil || w.Name != honest.Name {
						t.Errorf("under %s the camp finds %v, and not %v", id, w, honest.Name)
					}
				}
				commit(append(camp.AcceptedAfter(0), honest))
				if camp.FindTentative("e41:1") != nil || camp.FindTentative("e41:2") != nil {
					t.Error("the plan is still tentative after its commit")
				}
			})
		}
	}
}

func TestAStepIsStillFoundWhenAnotherPlanWithItsIDIsTakenBack(t *testing.T) {
	plan := booking.Request{Op: booking.Plan, By: dispatcher, Conditions: []string{""}, Steps: []booking.Step{{ID: "e41:2", Request: getT14}}}
	primary, camp, thief := newSite(1, 1), newSite(2, 1), newSite(3, 1)
	camp.receive(t, bayou.NewPeer(), []*bayou.Write{newSite(3, 1).accept("another-plan", plan, noon)})
	honest := newSite(4, 1).accept("e41:1", plan, noon)
	camp.receive(t, bayou.NewPeer(), []*bayou.Write{honest})

	primary.receive(t, bayou.NewPeer(), []*bayou.Write{thief.accept("a:1", putT14, noon)})
	camp.commit(t, mustPropose(t, primary))
	camp.finishReplay()
	if w := camp.FindTentative("e41:2"); w == nil || w.Name != honest.Name {
		t.Errorf("the camp finds %v, and not %v", w, honest.Name)
	}
}
