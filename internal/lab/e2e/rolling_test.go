//go:build unix

package e2e

import (
	"fmt"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
)

const lastRelease = "6c765525"

// Each machine goes to this release and back, while crews write everywhere. The last release must apply, pass on and
// store all that this one's mended rules decide, and take over as the primary after them.
func TestThisReleaseRunsBesideTheLastAndRollsBack(t *testing.T) {
	long.Only(t)
	t.Parallel()
	old := buildCommit(t, lastRelease)
	l := startLab(t, cluster.Spec{Binary: old, Voters: 3, Camps: 2, Laptops: 1})
	install := func(binary string, names ...string) {
		for _, name := range names {
			l.must(l.SetBinary(name, binary))
			l.shutDown(name)
			l.start(name)
			l.awaitStatus(name, "ready", func(s client.Status) bool { return s.Ready })
		}
	}
	lead := func(voter string) {
		eventually(t, func() error { return l.user(voter).command("handover " + voter).Run() })
	}
	hold := &client.PutHold{ID: "ridge", Site: "camp-1", Resources: []string{"T-22"}, Start: mendedDay, End: mendedDay.AddDate(1, 0, 0), When: client.Always}
	l.submit(l.at("voter-1"), client.Write{PutHold: hold})
	l.settle()
	stop := l.writeEverywhere()

	// The camp's server, two voters and the other camp stay old.
	install(emberline, "voter-3", "camp-1-laptop-1")
	lead("voter-3")
	writes := l.useTheMendedRules("camp-1-laptop-1", "voter-3", 0)

	// The old primary decides what a new laptop has accepted, with its hints.
	lead("voter-1")
	writes = append(writes, bookTender("hinted:1"))
	l.submit(l.at("camp-1-laptop-1"), bookTender("hinted:1"))
	l.expect(l.final(l.at("voter-1"), "hinted:1"), "committed booked T-14/0")

	// A camp that is old and dark sees nothing of the upgrade until it is over.
	l.must(l.Cut("camp-2"))
	install(emberline, "voter-1", "voter-2", campServer)
	writes = append(writes, l.useTheMendedRules("camp-1-laptop-1", "voter-1", 1)...)
	l.must(l.Heal("camp-2"))
	writes = append(writes, stop()...)
	l.expectOneLog(writes)
	l.user("voter-1").expect("audit", 0)

	l.must(l.Cut("camp-1"))
	waiting := bookFlights("rolled-back", 20)
	l.submitAll(l.at("camp-1-laptop-1"), waiting)
	install(old, "voter-3", "voter-2", "voter-1", campServer, "camp-1-laptop-1")
	l.must(l.Heal("camp-1"))
	l.expectOneLog(append(writes, waiting...))
}

var mendedDay = time.Date(2040, time.August, 1, 0, 0, 0, 0, time.UTC)

// useTheMendedRules has a laptop of camp-1 and the primary make results with the latest effects and hints.
func (l *lab) useTheMendedRules(laptop, primary string, round int) (writes []client.Write) {
	start := mendedDay.AddDate(0, 6*round, 0)
	send := func(at string, w client.Write) client.Result {
		w.ID = fmt.Sprintf("mended-%d-%d.by=lab:1", round, len(writes))
		writes = append(writes, w)
		if r := l.submit(l.at(at), w); at == laptop {
			return r
		}
		return l.final(l.at(at), w.ID)
	}
	book := func(resource, number string, otherwise ...client.Fallback) client.Write {
		return client.Write{Book: &client.Book{Request: fmt.Sprint(number, round), Needs: []client.Need{{Resource: resource, Start: start, End: start.Add(time.Hour), Else: otherwise}}}}
	}
	for _, unit := range []client.Resource{{ID: "near", Lat: 40}, {ID: "far", Lat: 48}, {ID: "wanted", Lat: 40}, {ID: "spare", Lat: 30}} {
		unit.Kind, unit.InService = "dozer", true
		send(primary, client.Write{PutResource: &unit})
	}
	l.awaitResult(laptop, writes[len(writes)-1].ID, "committed applied")

	l.must(l.Cut("camp-1"))
	var covered client.Result
	var number string
	eventually(l.t, func() error { // a laptop gives no cover while it trails its server, which has just started and is busy
		number = fmt.Sprint("E-", len(writes), "-")
		if covered = send(laptop, book("T-22", number)); covered.CoveredBy == "" {
			send(laptop, client.Write{Cancel: &client.Cancel{Booking: covered.ID}})
			start = start.Add(time.Hour) // no cover rests on time that a waiting cancel has freed
			return fmt.Errorf("%s is not covered", covered.ID)
		}
		return nil
	})
	asked := send(laptop, book("wanted", "F-", client.Fallback{Kind: "dozer", WithinKM: 20}))
	send(primary, book("spare", number))
	send(primary, book("wanted", "G-"))
	send(primary, client.Write{Move: &client.Move{Resource: "wanted", Lat: 48, At: time.Now().Truncate(time.Second)}})
	l.expect(send(primary, client.Write{PutResource: &client.Resource{ID: "wanted", Kind: "dozer", InService: true}, Leave: []string{"position"}}), "committed applied")
	l.must(l.Heal("camp-1"))

	l.expect(l.final(l.at(primary), covered.ID), "committed booked T-22/0")
	l.expect(l.final(l.at(primary), asked.ID), "committed booked near/1")
	return writes
}

// expectOneLog is expectCommittedOnce that also compares the bookings which the mended rules have made.
func (l *lab) expectOneLog(writes []client.Write) {
	l.t.Helper()
	l.expectCommittedOnce(writes...)
	var bookings [][]client.Booking
	for _, name := range l.running() {
		if s := l.status(name); s.Alarm != "" || s.UpgradeNeeded {
			l.t.Errorf("%s ends as %+v", name, s)
		}
		list, err := client.Collect(l.at(name).Bookings(l.t.Context(), client.Filter{From: mendedDay}))
		l.must(err)
		bookings = append(bookings, list)
		if len(list) != 8 || fmt.Sprint(list) != fmt.Sprint(bookings[0]) {
			l.t.Errorf("%s has the bookings %v, and the first replica %v", name, list, bookings[0])
		}
	}
}

// Its state is frozen, so a cover could be for a unit that has long been taken.
func TestAReplicaThatNeedsAnUpgradeGivesNoCoversAndTakesTickets(t *testing.T) {
	long.Only(t)
	t.Parallel()
	l := startLab(t, cluster.Spec{Voters: 1, Camps: 2})
	l.user("voter-1").expect(putRidge, 0)
	l.settle()
	crew := l.at(campServer)
	l.final(crew, l.bookCovered(crew, 0).ID)

	l.restartAs(nextRelease(t), "voter-1", "camp-2-server")
	l.raiseLevel()
	l.submit(l.at("voter-1"), probe("use:1"))
	l.awaitUpgradeNeeded(campServer)
	l.awaitResult("camp-2-server", "use:1", "committed applied")
	l.must(l.Cut("camp-1"))
	start := time.Date(2040, 8, 2, 0, 0, 0, 0, time.UTC)
	inHold := client.Write{ID: "e41.by=lab:2", Book: &client.Book{Needs: []client.Need{{Resource: "T-22", Start: start, End: start.Add(time.Hour)}}}}
	if r := l.submit(crew, inHold); r.Outcome != client.Booked || r.CoveredBy != "" {
		t.Errorf("a booking in the camp's hold is answered %+v", r)
	}

	l.must(l.Cut("camp-2"))
	retry := bookTender("h7:1")
	if retry.Ticket = l.submit(l.at("camp-2-server"), retry).Ticket; retry.Ticket == "" {
		t.Fatal("the upgraded camp gave no ticket")
	}
	l.submit(l.at(campServer), retry)
}
