package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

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

	atCamp := " --url " + l.replica(campServer).URL
	for _, way := range []string{atCamp, atCamp + " --stale", l.through("voter-1", unreachable)} {
		crew.expect("release e41:1 --at 15:00"+way, 7, "name the day")
		crew.expect("amend e41:1 T-14 06:00-20:00"+way, 7, "name the day")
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
}

func TestAHomesSettingsForBookingChangeNoBooking(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.save("emberline.toml", "note = \"usual\"\nelse = [\"T-31\"]\n")
	u.expect("book T-14"+thatDay+"--note gate --id a --wait", 0)
	u.expect("book T-22"+thatDay+"--instead-of a --wait", 0)
	u.expect("amend a --crew Engine --wait", 0)
	u.expect("show a", 0, "T-22", "gate", "Engine")
	u.expect("amend a --else T-31", 2, "give a resource")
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
