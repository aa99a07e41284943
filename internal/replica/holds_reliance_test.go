package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/release"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/holds"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// heldFrom is a minute that is still to come by the rig's clock.
const heldFrom = 40_000_000

// lagMax is how long a commit may be on its way to a camp that gives covers.
const lagMax = 5 * time.Second

// serverWithAHold knows of a dormant hold of T-14 for its camp.
func serverWithAHold(t *testing.T) *rig {
	g, _ := serverWithAHoldOf(t)
	return g
}

func serverWithAHoldOf(t *testing.T) (*rig, *testPrimary) {
	g, log := install(t, server).switchOn(), newTestPrimary()
	terms := schema.HoldTerms{ID: "ridge", Site: "here", Resources: []string{"T-14"}, Window: schema.Window{Start: heldFrom, End: heldFrom + 1000}}
	put := booking.Request{Op: booking.PutHold, Hold: &terms}
	put.Keeping = &booking.Keeping{Named: []schema.Keeper{{Name: server.Name, Key: g.Credential}}}
	log.Accept("put", byAdmin(putOfT14), time.Unix(1e9, 0))
	log.Accept("hold", byAdmin(put), time.Unix(1e9, 0))
	g.commit(log.commitAll()[0])
	up := g.inTouch()
	g.pass(planEvery, nil)
	g.drop(up)
	return g, log
}

// expectCover books a new slot of T-14.
func (g *rig) expectCover(want bool, when string) {
	g.t.Helper()
	n := int(g.now / time.Second)
	start := heldFrom + schema.Minute(n)
	book := booking.Request{Op: booking.Book, By: schema.Author{Name: "e41", Rights: schema.Dispatcher}, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{Start: start, End: start + 1}}}}
	if r := g.send(new(Session), Submission{ID: fmt.Sprint("app.by=e41:", n), Body: book.Encode()}); r.Outcome != schema.Booked || (r.CoveredBy != "") != want {
		g.t.Errorf("%s, the answer is %+v", when, r)
	}
}

func TestARestartInTheDarkKeepsACampsCovers(t *testing.T) {
	g := serverWithAHold(t)
	g.pass(holds.CutOffAfter+time.Second, nil)
	g.restart()
	g.pass(20*time.Second, nil)
	g.expectCover(true, "20 s after a restart in the dark")

	g.passWithBeacons(2*time.Second, g.inTouch(), g.db.head())
	g.restart()
	g.pass(20*time.Second, nil)
	g.expectCover(false, "20 s after a restart in touch")
}

func TestAReplicaThatWasLowOnDiskCoversNothingUntilItHasCaughtUp(t *testing.T) {
	g := serverWithAHold(t)
	g.pass(holds.CutOffAfter+time.Second, nil)
	g.disk.SetSpace(flush.Low)
	g.expectCover(false, "low on disk")
	missed := honestWrite(8, 1)
	laptop := g.say(g.hear(neighbour, wire.Status{Hops: topology.NoRoute}), wire.Have{Names: []bayou.Name{missed.Name}})
	g.pass(time.Second, nil)
	g.disk.SetSpace(flush.Plenty)
	g.pass(time.Second, nil)
	g.expectCover(false, "with room again, and without a laptop's write")
	g.say(laptop, wire.Writes{missed})
	g.pass(time.Second, nil)
	g.expectCover(true, "once it has that write")
}

func TestACampThatWasBehindWhenItsLinkWentCoversNothing(t *testing.T) {
	for lag, covers := range map[time.Duration]bool{time.Second: true, 2 * lagMax: false} {
		g := serverWithAHold(t)
		ahead := wire.Status{Hops: 1, Primary: office.Name, Commit: g.db.head(), Horizon: 30_000}
		up := g.say(g.reach(office, ahead), wire.Census{{Name: neighbour.Name, Key: keyOf(neighbour.Name)}})
		g.pass(lag, func() {
			ahead.Beacon = g.beacon(g.db.head())
			g.say(up, ahead)
		})
		g.drop(up)
		g.pass(holds.CutOffAfter+5*time.Second, nil)
		g.expectCover(covers, fmt.Sprint("behind by ", lag))
		borrower := g.opened(wire.Hello{Self: neighbour, Build: release.This()}, wire.Status{Hops: topology.NoRoute}, wire.Have{})
		g.pass(2*time.Second, nil)
		if told := only[wire.Status](g.sent(borrower)); (told[len(told)-1].Loan != "") != covers {
			t.Errorf("behind by %v, it lends its laptops %q", lag, told[len(told)-1].Loan)
		}
		g.drop(borrower)
		// A laptop that knows nothing of loans takes this word for one.
		if absence := g.absenceTold(g.greeted(neighbour)); (absence == wire.CutOff) != covers {
			t.Errorf("behind by %v, it tells its laptops %v", lag, absence)
		}
		g.restart()
		g.pass(20*time.Second, nil)
		g.expectCover(covers, fmt.Sprint("after a restart, behind by ", lag))
	}
}

// The camp gets the commits that it heard of first in time, which says nothing of those that it heard of a moment later.
func TestLagCountsFromWhenEachCommitWasHeardOf(t *testing.T) {
	g, log := serverWithAHoldOf(t)
	ahead := wire.Status{Hops: 1, Primary: office.Name, Commit: g.db.head(), Horizon: g.db.head() + 1}
	up := g.reach(office, ahead)
	talk := func() {
		ahead.Beacon = g.beacon(g.db.head())
		g.say(up, ahead)
	}
	g.pass(time.Second, talk)
	ahead.Horizon = 30_000
	g.pass(lagMax-2*time.Second, talk)
	log.Accept("next", byAdmin(cancelOfOld), time.Unix(1e9, 0))
	g.say(up, wire.Commits{Block: log.commitAll()[0]})
	g.pass(lagMax-time.Second, talk)
	g.drop(up)
	g.pass(holds.CutOffAfter+5*time.Second, nil)
	g.expectCover(false, "7 s behind")
}

// absenceTold returns what a link is next told about the camp's holds.
func (g *rig) absenceTold(l *Link) wire.Absence {
	told := only[wire.Status](g.sent(l))
	return told[len(told)-1].Absence
}

// serverBelowKeepers has a hold, at the rules level at which it tells a voter whether it waits for a backlog.
func serverBelowKeepers(t *testing.T) *rig {
	g, log := install(t, server), newTestPrimary()
	g.cfg.FirstLevel = booking.KeepersLevel - 1
	hold := booking.Request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "ridge", Site: "here", Resources: []string{"T-14"}, Window: schema.Window{End: 1000}}}
	log.Accept("put", byAdmin(putOfT14), time.Unix(1e9, 0))
	log.Accept("hold", byAdmin(hold), time.Unix(1e9, 0))
	g.switchOn().commit(log.commitAll()[0])
	return g
}

// Only the wall clock tells how long it was off, and that is no ground for a cover.
func TestAServerThatBootsInAnOutagePrefersItsHoldAtOnce(t *testing.T) {
	for off, want := range map[time.Duration]string{5 * time.Second: "T-31", holds.CutOffAfter: "T-14"} {
		g, log := serverWithAHoldOf(t)
		other := putOfT14
		other.Resource.ID = "T-31"
		log.Accept("other", byAdmin(other), time.Unix(1e9, 0))
		g.commit(log.commitAll()[0])
		g.pass(20*time.Second, nil)
		g.now += off
		g.restart()
		g.pass(10*time.Second, nil)
		slot := schema.Window{Start: heldFrom, End: heldFrom + 1}
		need := booking.Need{Resource: "T-31", Window: slot, Else: []booking.Fallback{{Resource: "T-14"}}}
		book := booking.Request{Op: booking.Book, By: schema.Author{Name: "e41", Rights: schema.Dispatcher}, Needs: []booking.Need{need}}
		if r := g.send(new(Session), Submission{ID: "app.by=e41:1", Body: book.Encode()}); len(r.Slots) != 1 || r.Slots[0].Resource != want || r.CoveredBy != "" {
			t.Errorf("after %v off, the answer is %+v", off, r)
		}
	}
}
