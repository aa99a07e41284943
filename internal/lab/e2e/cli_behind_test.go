package e2e

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/knownbug"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

// These tests give commands to a replica that is behind its user, or that doesn't answer.

func unreachable(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

func TestNoWriteGoesByAStateThatItsUserHasSeenPass(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, "voter-1")
	crew.expect("book T-14 2040-08-03T06:00-18:00 --id e41:1 --wait", 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	dispatch.expect("amend e41:1 T-14 2040-08-04T06:00-18:00 --wait", 0)
	dispatch.expect("incident put Cedar T-14 --wait", 0)
	crew.expect("changes --seen", 0, "2040-08-04")

	crew.expect("release e41:1 --at 03:00", 2, "not within", "YYYY-MM-DDT03:00")

	atCamp := " --url " + l.replica(campServer).URL
	for _, way := range []string{atCamp, atCamp + " --stale", l.through("voter-1", unreachable)} {
		crew.expect("release e41:1 --at 15:00"+way, 7, "name the day", "YYYY-MM-DDT15:00") // and not today's, which would release all of it
		crew.expect("amend e41:1 T-14 06:00-20:00"+way, 7, "name the day", "YYYY-MM-DDT06:00-20:00")
	}
	crew.expect("book T-22 2040-08-04T06:00-18:00 --instead-of e41:1"+atCamp, 7, "--stale")

	// What needs no read is stored.
	crew.expect("release e41:1 --at 2040-08-04T15:00"+atCamp, 0, "pending")
	crew.expect("book tender:20km 2040-08-05T06:00-18:00 --incident Cedar --id e41:2"+atCamp, 0, "pending")
	l.must(l.Heal("camp-1"))
	l.settle()
	crew.expect("show e41:1", 0, "2040-08-04 06:00.*15:00")
	crew.expect("show e41:2", 0, "T-14")
}

func TestARepeatedEditCountsFromItsFirstTry(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u := l.user("voter-1")
	var waited atomic.Int64
	lost := l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if r.Method == http.MethodPost {
			d, _ := time.ParseDuration(r.URL.Query().Get("waited"))
			waited.Store(int64(d))
			panic(http.ErrAbortHandler)
		}
		replica.ServeHTTP(w, r)
	})
	u.expect("book T-14 "+hoursFromNow(-6)+"+12h --id a --wait", 0)
	began := time.Now()
	u.fails("release a --id b"+lost, "(--id b)")

	// The machine's clock is put forward between the tries.
	session := filepath.Join(u.home, "session")
	saved, err := os.ReadFile(session)
	l.must(err)
	l.must(os.WriteFile(session, regexp.MustCompile(`"now":"[^"]*"`).ReplaceAll(saved, []byte(`"now":"`+hoursFromNow(-3)+`:00Z"`)), 0o600))
	for deadline := time.Now().Add(patience); waited.Load() == 0 && time.Now().Before(deadline); {
		u.fails("release a --id b"+lost, "(--id b)")
	}
	if d, most := time.Duration(waited.Load()), time.Since(began); d <= 0 || d > most {
		t.Errorf("the repeat says that it has waited %v, after %v", d, most)
	}
	if u.fails("cancel a --id b"+lost, "(--id b)"); waited.Load() != 0 {
		t.Error("another write under that id is dated back too")
	}

	u.expect("release a --id b --wait", 0)
	if left := l.endOf("a"); left.Before(began.Add(-2*time.Minute)) || left.After(time.Now().Add(time.Minute)) {
		t.Errorf("a release that was first tried at %v has left the time until %v", began, left)
	}
}

func (l *lab) endOf(id string) time.Time {
	b, err := l.at("voter-1").Booking(l.t.Context(), id)
	l.must(err)
	return b.Slots[len(b.Slots)-1].End
}

// The way to the replica adds two hours to the wait that a repeat declares.
func TestARepeatedEditTakesPayOnlyFromItsAuthor(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, "voter-1")
	var dated atomic.Bool
	lost := l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if query := r.URL.Query(); query.Has("waited") {
			query.Set("waited", "2h")
			r.URL.RawQuery = query.Encode()
			dated.Store(true)
		} else if r.Method == http.MethodPost {
			panic(http.ErrAbortHandler)
		}
		replica.ServeHTTP(w, r)
	})
	window := " " + hoursFromNow(0) + "+12h "
	crew.expect("book T-14"+window+"--id a --wait", 0)
	crew.expect("book T-22"+window+"--id b --wait", 0)
	l.moveClock("voter-1", 3*time.Hour)
	for id, u := range map[string]user{"a": dispatch, "b": crew} {
		dated.Store(false)
		eventually(t, func() error {
			if err := u.command("cancel " + id + " --wait --id end-" + id + lost).Run(); err != nil || !dated.Load() {
				return fmt.Errorf("no dated repeat has got through: %v", err)
			}
			return nil
		})
	}
	if paid := l.paidHours(); math.Round(paid["T-14"]) != 3 || math.Round(paid["T-22"]) != 1 {
		t.Errorf("want 3 hours for T-14 and 1 for T-22, and not %v", paid)
	}
}

// paidHours sums the timesheet by unit.
func (l *lab) paidHours() map[string]float64 {
	sheet, err := l.user("voter-1").command("export --format hours -").Output()
	l.must(err)
	rows, err := csv.NewReader(bytes.NewReader(sheet)).ReadAll()
	l.must(err)
	paid := map[string]float64{}
	for _, row := range rows[1:] {
		hours, _ := strconv.ParseFloat(row[slices.Index(rows[0], "hours")], 64) // a row that is not paid has none
		paid[row[slices.Index(rows[0], "resource")]] += hours
	}
	return paid
}

func TestTheRetryOfADispatchersDelayedEditTakesNoPay(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.as("e41", trust.Crew, "voter-1").expect("book T-14 "+hoursFromNow(0)+"+12h --id a --wait", 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	l.moveClock("voter-1", 3*time.Hour)
	l.moveClock(campServer, 3*time.Hour)
	cancel := cancelOf("b", "a")
	first, err := l.at(campServer).Submit(t.Context(), cancel, client.Waited(2*time.Hour))
	l.must(err)
	cancel.Ticket = first.Ticket
	l.submit(l.at("voter-1"), cancel)
	l.final(l.at("voter-1"), "b")
	var unpaid error
	if paid := l.paidHours()["T-14"]; math.Round(paid) != 3 {
		unpaid = fmt.Errorf("%v of 3 hours are paid", paid)
	}
	knownbug.Stands(t, "waited-1", unpaid)
}

func TestAnEditAtLevel3KeepsACorrectionThatItsReplicaLacks(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Level: 3})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, "voter-1")
	crew.expect("book T-14 "+hoursFromNow(-6)+"+12h --id e41:1 --wait", 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	corrected := hoursFromNow(-3)
	dispatch.expect("amend e41:1 T-14 "+corrected+"+9h --rewrite --wait", 0)
	crew.expect("show e41:1", 0)
	crew.expect("amend e41:1 T-22 "+hoursFromNow(0)+"+6h --id e41:2 --url "+l.replica(campServer).URL, 0)
	l.must(l.Heal("camp-1"))
	l.awaitWrite("voter-1", "e41:2")
	l.expect(l.final(l.at("voter-1"), "e41:2"), "committed booked T-22/0 T-14/0")
	b, err := l.at("voter-1").Booking(t.Context(), "e41:1")
	l.must(err)
	var undone error
	if slices.ContainsFunc(b.Slots, func(s client.Slot) bool { return s.Start.UTC().Format("2006-01-02T15:04") < corrected }) {
		undone = fmt.Errorf("the booking has %v again", b.Slots)
	}
	knownbug.Stands(t, "past-3", undone)
}

func TestAHomesSettingsForBookingChangeNoBooking(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.save("emberline.toml", "note = \"usual\"\nelse = [\"T-31\"]\n")
	u.expect("book T-14"+thatDay+"--note gate --id a --wait", 0)
	u.expect("book T-22"+thatDay+"--instead-of a --wait", 0)
	u.expect("amend a --crew Engine --wait", 0)
	u.expect("show a", 0, "T-22", "gate", "Engine")
	u.expect("amend a --else T-31", 2, "give a resource")
	u.expect("book T-14"+thatDay+"--id b --wait", 0)
	u.expect("amend a T-14"+thatDay+"--wait", 3, "rejected")
	u.expect("book T-14"+thatDay+"--instead-of a --wait", 3, "rejected")
	u.expect("book T-14"+thatDay+"--wait", 0, "T-31")
}

func TestEachOfTwoCalendarsHearsOfAMove(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	const all, thatWeek = "export --format ics", "export --format ics --during 2040-08-01T00:00+168h"
	u.expect("book T-14"+thatDay+"--id a --wait", 0)
	u.expect("book T-22 2040-10-01T14:00-18:00 --id b --wait", 0)
	u.expect(all, 0, "DTSTART:20400803")
	u.expect(thatWeek, 0, "DTSTART:20400803")
	u.expect("amend a T-14 2040-09-01T14:00-18:00 --wait", 0)
	u.expect("amend b T-22 2040-10-02T14:00-18:00 --wait", 0)
	u.expect(all, 0, "DTSTART:20400901")
	u.expect(thatWeek, 0, "DTSTART:20400901")
	u.lacks(thatWeek, "T-22")
}
