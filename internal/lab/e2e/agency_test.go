//go:build unix

package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/trust"
)

func putTenderLimit(id string) client.Write {
	return client.Write{ID: id, PutLimit: &client.PutLimit{ID: "tender-day", Kind: "tender", Hours: 10, InHours: 24}}
}

// sixHoursOf books a unit from an hour of mendedDay on.
func sixHoursOf(id, resource string, hour time.Duration) client.Write {
	start := mendedDay.Add(hour * time.Hour)
	return client.Write{ID: id, Book: &client.Book{Needs: []client.Need{{Resource: resource, Start: start, End: start.Add(6 * time.Hour)}}}}
}

// The camp has not heard of the limit. Its covered booking stands, and its other one doesn't.
func TestADutyLimitBindsWhatADarkCampHasBookedUnlessItWasCovered(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	desk, crew := l.at("voter-1"), l.at(campServer)
	l.submitAll(desk, []client.Write{
		sixHoursOf("first:14", "T-14", 0), sixHoursOf("first:22", "T-22", 0),
		{PutHold: &client.PutHold{ID: "ridge", Site: "camp-1", Resources: []string{"T-22"}, Start: mendedDay.Add(6 * time.Hour), End: mendedDay.AddDate(0, 1, 0), When: client.Always}},
	})
	l.settle()
	l.must(l.Cut("camp-1"))
	l.submit(desk, putTenderLimit("limit"))
	l.expect(l.final(desk, "limit"), "committed applied")
	l.expect(l.submit(crew, sixHoursOf("plain", "T-14", 7)), "tentative booked T-14/0")
	covered := sixHoursOf("e41.by=lab:1", "T-22", 7)
	if r := l.submit(crew, covered); r.CoveredBy != "ridge" {
		t.Fatalf("not covered: %+v", r)
	}
	l.must(l.Heal("camp-1"))
	l.expectRejected(l.final(crew, "plain"), client.OverLimit)
	l.expect(l.final(crew, covered.ID), "committed booked T-22/0")

	found, err := desk.Warnings(t.Context(), mendedDay, time.Time{})
	l.must(err)
	if w := found.Warnings; len(w) != 1 || w[0].Resource != "T-22" || w[0].ExcessHours != 2 {
		t.Errorf("dispatch is warned of %+v, and T-22 is 2 hours over", w)
	}
	l.user("voter-1").expect("audit", 0)
}

// The camp stays at the last release while the office begins to use level 5.
func TestTheLastReleaseFollowsToLevel5AndLosesNothing(t *testing.T) {
	long.Only(t)
	t.Parallel()
	l := startLab(t, cluster.Spec{Binary: buildCommit(t, lastRelease), Level: 4, Voters: 1, Camps: 1, Laptops: 1})
	l.restartAs(emberline, "voter-1")
	l.settle()
	desk := l.at("voter-1")
	_, err := desk.Submit(t.Context(), putTenderLimit("early"))
	if statusOf(err) != http.StatusConflict || !strings.Contains(err.Error(), "emberline upgrade") {
		t.Fatalf("a limit at level 4 is answered with %v", err)
	}
	writes := []client.Write{sixHoursOf("first", "T-14", 0)}
	l.submit(desk, writes[0])
	l.expectNoWrite(campLaptop, "early", "first")

	eventually(t, func() error { _, err := desk.Upgrade(t.Context(), 5, true); return err })
	writes = append(writes, putTenderLimit("limit"))
	l.submit(desk, writes[1])
	l.awaitResult(campLaptop, "limit", "committed applied")

	l.expect(l.submit(l.at(campLaptop), sixHoursOf("over", "T-14", 8)), "tentative rejected")
	l.expectRejected(l.final(desk, "over"), client.OverLimit)

	// An upgraded laptop gives a ticket and takes a tracker's move, and its server must take both.
	l.restartAs(emberline, campLaptop)
	l.awaitResult(campLaptop, "limit", "committed applied")
	l.must(l.Cut("camp-1"))
	refused := sixHoursOf("refused", "T-14", 7)
	first := l.submit(l.at(campLaptop), refused)
	l.expect(first, "tentative rejected")
	refused.Ticket = first.Ticket
	l.submit(l.at(campServer), refused)
	move := client.Write{ID: "move", Move: &client.Move{Resource: "T-31", Lat: 45, Lon: -121, At: time.Now().Truncate(time.Second)}}
	l.submit(l.issue("feed", trust.Track).at(campLaptop), move)
	writes = append(writes, refused, move, sixHoursOf("behind", "T-31", 0), sixHoursOf("beside", "T-22", 0))
	l.submit(l.at(campLaptop), writes[4])
	l.submit(l.at(campServer), writes[5])
	l.awaitWrite(campLaptop, "beside")
	l.must(l.Heal("camp-1"))
	l.expect(l.final(desk, "beside"), "committed booked T-22/0")

	l.restartAs(emberline, campServer)
	l.expectCommittedOnce(writes...)
	l.user("voter-1").expect("audit", 0)
}
