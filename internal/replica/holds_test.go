package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/release"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/holds"
	"emberline/internal/schema"
	"emberline/internal/store/storetest"
)

// A heldCamp is a network in which T-14 is held for the site ridge.
type heldCamp struct {
	*network
	books int
}

const (
	ridge     = "hq voter office\npost camp ridge\ne41 laptop ridge\n"
	longDark  = holds.CutOffAfter + 5*time.Second
	longLight = 45 * time.Second
)

func newHeldCamp(t *testing.T, members string) *heldCamp { return newHeldCampAt(t, members, 0) }

func newHeldCampAt(t *testing.T, members string, level release.Level) *heldCamp {
	t.Parallel()
	c := &heldCamp{network: &network{t: t, level: level, cuts: map[[2]string]bool{}, streams: map[bayou.Stream]string{}}}
	c.found(members, 0)
	c.putHold()
	return c
}

var holdForRidge = booking.Request{Op: booking.PutHold, Hold: &schema.HoldTerms{
	ID: "ridge", Site: "ridge", Resources: []string{"T-14"}, Window: schema.Window{Start: heldFrom, End: heldFrom + 1000},
}}

func (c *heldCamp) putHold() {
	c.atOffice(fmt.Sprint("put:", int(c.now)), holdForRidge)
	c.run(10 * time.Second)
}

// link sets the camp's link to the office, and lets time pass.
func (c *heldCamp) link(up bool, d time.Duration) {
	c.cuts[sitesOf("ridge", "office")] = !up
	c.run(d)
}

// book takes a new slot at a replica.
func (c *heldCamp) book(at string, covered bool) {
	c.t.Helper()
	c.books++
	m, start, s := c.machine(at), heldFrom+schema.Minute(c.books), new(Session)
	r := booking.Request{Op: booking.Book, By: schema.Author{Name: "e41", Via: m.Credential}, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{Start: start, End: start + 1}}}}
	answer := m.submit(s, Submission{ID: fmt.Sprint("app.by=e41:", c.books), Body: r.Encode()}).writes[0].answer
	if c.run(time.Second); answer.ID == "" || answer.Outcome != schema.Booked || (answer.CoveredBy != "") != covered {
		c.t.Fatalf("%s answers %+v", at, answer)
	}
}

// expectAwaited checks whom the office says that the hold waits for. With nobody, it must be dormant.
func (c *heldCamp) expectAwaited(names ...string) {
	c.t.Helper()
	hq := c.machine("hq")
	var got []string
	for _, h := range hq.report().Status().Holds {
		got = append(got, h.Replicas...)
	}
	if h := hq.db.log.Tables().Hold("ridge"); h.InForce != (len(names) > 0) || !slices.Equal(got, names) {
		c.t.Fatalf("the hold waits for %v, want %v: %+v", got, names, h)
	}
}

func (c *heldCamp) wipe(name string) {
	m := c.machine(name)
	c.crash(m)
	m.tailDisk, m.historyDisk = storetest.Memory{}, storetest.Memory{}
}

func TestACampWithoutABacklogStandsItsHoldDownAndCoversAgainInTheNextOutage(t *testing.T) {
	c := newHeldCamp(t, ridge)
	c.link(false, longDark)
	c.expectAwaited("post")
	c.link(true, longLight)
	c.expectAwaited()
	c.book("e41", false)
	c.link(false, longDark)
	c.book("e41", true)
	c.book("post", true)
}

func TestAHoldWaitsForALaptopThatWasShutWithACoveredBooking(t *testing.T) {
	for _, fate := range []string{"runs on", "restarts", "is wiped"} {
		t.Run("the server "+fate, func(t *testing.T) {
			c := newHeldCamp(t, ridge+"h7 laptop ridge\n")
			c.link(false, longDark)
			c.machine("e41").withheld = []string{"writes"}
			c.book("e41", true)
			c.crash(c.machine("e41"))
			if fate == "is wiped" {
				c.wipe("post")
			}
			if fate != "runs on" {
				c.crash(c.machine("post"))
				c.start(c.machine("post"))
			}
			c.link(true, 2*longLight)
			c.expectAwaited("post", "e41")

			c.link(false, longDark)
			c.book("h7", true)
			c.machine("e41").withheld = nil
			c.start(c.machine("e41"))
			c.link(true, longLight)
			c.expectAwaited()
		})
	}
}

func TestALaptopThatWasOffThroughTheOutageIsNotWaitedFor(t *testing.T) {
	c := newHeldCamp(t, ridge)
	c.crash(c.machine("e41"))
	c.link(false, longDark)
	c.link(true, longLight)
	c.expectAwaited()
}

func TestPuttingAHoldAgainEndsItsWaitForALostLaptop(t *testing.T) {
	c := newHeldCamp(t, ridge)
	c.link(false, longDark)
	c.crash(c.machine("e41"))
	c.link(true, longLight)
	c.expectAwaited("post", "e41")
	c.putHold()
	c.expectAwaited()
}

func TestALaptopAnswersFromAnotherSite(t *testing.T) {
	c := newHeldCamp(t, ridge)
	c.link(false, longDark)
	laptop := c.machine("e41")
	c.crash(laptop)
	laptop.cfg.Self.Site = "office"
	c.start(laptop)
	c.link(true, longLight)
	c.expectAwaited()
}

func TestAServerThatStartsLateWaitsForALaptopThatCoveredWithoutIt(t *testing.T) {
	c := newHeldCamp(t, ridge)
	c.crash(c.machine("post"))
	c.run(longLight)
	c.link(false, 20*time.Second)
	c.book("e41", true)
	c.machine("e41").withheld = []string{"app.by=e41:1"}
	c.start(c.machine("post"))
	c.link(true, 2*longLight)
	c.expectAwaited("post", "e41")
}

func TestASpareServerNeitherEndsAHoldNorIsWaitedFor(t *testing.T) {
	c := newHeldCamp(t, "hq voter office\npost camp ridge\nspare camp ridge off\n")
	c.crash(c.machine("post"))
	c.run(longLight)
	spare := c.machine("spare")
	spare.cfg.Seeds = []string{"hq"}
	c.start(spare)
	c.run(longLight)
	c.expectAwaited("post")
	c.crash(spare)
	c.start(c.machine("post"))
	c.run(2 * longLight)
	c.expectAwaited()
}

func TestTheSilenceOfEitherServerPutsAHoldInForce(t *testing.T) {
	c := newHeldCamp(t, ridge+"second camp ridge\n")
	c.crash(c.machine("second"))
	c.run(2 * longLight)
	c.expectAwaited("post", "second")
	c.link(false, longDark)
	c.book("post", true)
	c.book("e41", true)
	c.start(c.machine("second"))
	c.link(true, 2*longLight)
	c.expectAwaited()
}

func TestAServerThatHasAnsweredCoversNothingEvenAfterARestart(t *testing.T) {
	c := newHeldCamp(t, "hq voter office\npost camp ridge\n")
	c.link(false, longDark)
	for hq := c.machine("hq"); hq.db.log.Tables().Hold("ridge").InForce && c.now < 5*time.Minute; {
		c.link(true, beat)
	}
	c.expectAwaited()
	c.link(false, longDark)
	c.book("post", false)
	c.crash(c.machine("post"))
	c.start(c.machine("post"))
	c.run(longDark)
	c.book("post", false)
}

func TestAServerThatIsLowOnDiskAnswers(t *testing.T) {
	c := newHeldCamp(t, ridge)
	c.link(false, longDark)
	c.book("post", true)
	c.machine("post").step(SpaceLeft(flush.Low))
	c.link(true, 2*longLight)
	c.expectAwaited()
}

func TestARelayedCampStandsItsHoldDownOnce(t *testing.T) {
	c := newHeldCamp(t, ridge+"mill camp valley\n")
	c.cuts[sitesOf("ridge", "valley")] = true
	c.link(false, longDark)
	c.book("post", true)
	c.cuts[sitesOf("ridge", "valley")] = false
	c.run(3 * longLight)
	c.expectAwaited()
	head := c.machine("hq").db.head()
	if c.run(3 * longLight); c.machine("hq").db.head() != head {
		t.Error("the hold is switched again and again")
	}
}

func TestAHoldThatWasReliedOnComesIntoForceThoughItsCampIsHeardAtOnce(t *testing.T) {
	c := newHeldCamp(t, ridge)
	c.crash(c.machine("hq"))
	c.run(longDark + 10*time.Second)
	c.machine("post").withheld = []string{"writes"}
	c.book("post", true)
	c.start(c.machine("hq"))
	c.run(12 * time.Second)
	if h := c.machine("hq").db.log.Tables().Hold("ridge"); !h.InForce {
		t.Errorf("the hold is %+v, with a covered booking on its way", h)
	}
}

func TestBelowTheLevelOfKeepersAVoterAnswersForTheServer(t *testing.T) {
	c := newHeldCampAt(t, ridge, 3)
	c.link(false, longDark)
	c.book("e41", true)
	c.link(true, longLight)
	c.expectAwaited()
}

func TestAHoldThatIsMadeInTheOutageWaitsForTheBacklog(t *testing.T) {
	c := &heldCamp{network: &network{t: t, cuts: map[[2]string]bool{}, streams: map[bayou.Stream]string{}}}
	c.found("hq voter office\npost camp ridge\n", 0)
	c.link(false, longDark)
	c.machine("post").withheld = []string{"app.by=e41:1"}
	c.book("post", false)
	c.putHold()
	c.link(true, 2*longLight)
	c.expectAwaited("post")
}

// The camp counts its minute from the loss of the primary, though a voter has heard it for long after that.
func TestAHoldIsInForceBeforeACampThatLostThePrimaryAndThenItsLinkReliesOnIt(t *testing.T) {
	for _, linked := range []bool{false, true} {
		t.Run(fmt.Sprint("linked ", linked), func(t *testing.T) {
			c := newHeldCamp(t, ridge+"hq2 voter office\nhq3 voter office\n")
			c.crash(c.machine("hq2"))
			c.crash(c.machine("hq3"))
			c.link(true, 40*time.Second)
			c.start(c.machine("hq2"))
			c.start(c.machine("hq3"))
			c.link(linked, longDark-40*time.Second)
			if c.book("post", !linked); linked {
				c.expectAwaited()
			} else {
				c.expectAwaited("post", "e41")
			}
		})
	}
}

// The server's loan comes in its status, ahead of its writes.
func TestALaptopCoversNothingWhileItsServersWritesAreOnTheirWay(t *testing.T) {
	for link, backlog := range map[string]int{"new": 1, "old": 40} {
		t.Run("on a link that is "+link, func(t *testing.T) {
			c := newHeldCamp(t, ridge)
			post, laptop := c.machine("post"), c.machine("e41")
			c.link(false, longDark)
			if post.withheld = []string{"writes"}; link == "new" {
				c.crash(laptop)
			}
			for range backlog {
				c.book("post", true)
			}
			if link == "new" {
				c.start(laptop)
				c.run(30 * time.Second)
			}
			c.book("e41", false)
			urgent := booking.Request{Op: booking.Book, By: schema.Author{Name: "e41", Via: laptop.Credential}, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{Start: heldFrom + 1, End: heldFrom + 2}}}}
			if laptop.submit(new(Session), Submission{ID: "app.by=e41:urgent", Body: urgent.Encode(), Urgent: true}); laptop.db.log.Urgent().Seq != 0 {
				t.Error("an urgent write for a covered slot is sent ahead")
			}
			c.crash(laptop)
			post.withheld = nil
			c.start(laptop)
			c.run(15 * time.Second)
			c.book("e41", true)
		})
	}
}
