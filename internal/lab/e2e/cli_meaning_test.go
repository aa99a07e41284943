package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/knownbug"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

// These tests hold each command to doing what its words meant, or else failing.

// hoursFromNow spells a whole minute.
func hoursFromNow(hours int) string {
	return time.Now().UTC().Add(time.Duration(hours) * time.Hour).Format("2006-01-02T15:04")
}

// lacks runs a command that must succeed, and whose output must not match the pattern.
func (u user) lacks(line, pattern string) {
	u.t.Helper()
	if output, err := u.command(line).CombinedOutput(); err != nil || regexp.MustCompile(pattern).Match(output) {
		u.t.Fatalf("%s: %v, and the output must not have %s\n%s", line, err, pattern, output)
	}
}

func TestWatchDoesNotCallAHandedOverBookingTheCrews(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, "voter-1")
	crew.expect("book T-14"+thatDay+"--id e41:1 --wait", 0)
	dispatch.expect("amend e41:1 --for h7 --wait", 0)
	next, _ := crew.watch("")
	next("^CHANGED  e41:1  final  lost")
	crew.expect("changes --seen", 0)
	dispatch.expect("book T-31"+thatDay+"--for e41 --id hq:1 --wait", 0)
	next("hq:1  final  gained", "hq:1  TENTATIVE")
	dispatch.expect("amend e41:1 T-22"+thatDay+"--wait", 0)
	next("^CHANGED  e41:1 .* belongs to h7: holding T-22")
}

func TestTheDivertOfAnUnacknowledgedAssignmentIsTold(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, "voter-1")
	dispatch.expect("book T-14 "+hoursFromNow(-6)+"+12h --for e41 --id hq:1 --wait", 0)
	dispatch.expect("book T-22 "+hoursFromNow(-6)+"+2h --for e41 --id hq:2 --wait", 0)
	dispatch.expect("amend hq:2 --booking-note paid --wait", 0)
	await := crew.screen("watch")
	await("hq:1  final  gained")
	dispatch.expect("book T-14 now+4h --divert hq:1 --wait", 0)
	await("hq:1 .* diverted: .*it was holding T-14")
	dispatch.expect("changes", 0, "hq:1 +final +diverted")
	dispatch.lacks("changes", "hq:2")
}

func TestWatchTellsOfEachFurtherOutageAndLabel(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, "voter-1")
	crew.expect("book T-14 T-22"+thatDay+"--id e41:1", 0)
	dispatch.expect("amend e41:1 --incident Cedar --wait", 0)
	await := crew.screen("watch")
	await("CHANGED .*Cedar")
	dispatch.expect("amend e41:1 --incident Pine --wait", 0)
	await("CHANGED .*Pine")
	dispatch.expect("amend e41:1 --booking-note Gulch --wait", 0)
	await("CHANGED .*its note is now .Gulch")
	dispatch.expect("out-of-service T-14"+thatDay+"--wait", 0)
	await("final .*OUT OF SERVICE")
	dispatch.expect("out-of-service T-22"+thatDay+"--wait", 0)
	await("CHANGED .*T-22 is out")
}

func TestWatchOutlivesAProxysBadGateway(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	l.user("voter-1").expect("book T-14"+thatDay+"--for e41 --wait", 0)
	var reads atomic.Int32
	way := l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if r.URL.Path == "/v1/changes" && reads.Add(1) <= 3 {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		replica.ServeHTTP(w, r)
	})
	l.as("e41", trust.Crew, "voter-1").screen("watch" + way)("gained")
}

func TestABookThatLostItsIDIsNotShownAsBooked(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	crew := l.as("e41", trust.Crew, campServer)
	l.must(l.Cut("camp-1"))
	l.user("voter-1").expect("book T-14"+thatDay+"--id cedar --wait", 0)
	crew.expect("book T-14"+thatDay+"--id cedar", 0)
	l.must(l.Heal("camp-1"))
	l.settle()
	crew.expect("list", 0, "cedar +final +conflict")
	crew.screen("watch")("CHANGED  cedar  final  conflict")
}

func TestADarkCampClaimsNoMoreThanItKnows(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, camp := l.user("voter-1"), l.user(campServer)
	camp.save("fleet.csv", "id,kind,lat,lon,in_service\nD-1,dozer,44,-121,no\n")
	office.save("fleet.csv", "id,kind,lat,lon,in_service\nD-1,dozer,44,-121,yes\n")
	camp.expect("import fleet.csv --wait", 0)
	office.expect("book T-14"+thatDay+"--id hq:1 --wait", 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	office.expect("cancel hq:1 --wait", 0)
	office.expect("import fleet.csv --wait", 0)
	camp.expect("import fleet.csv --wait", 0, "out of touch")
	eventually(t, func() error { // once it has noticed
		if output, err := camp.command("import fleet.csv --wait").CombinedOutput(); err != nil || !strings.Contains(string(output), "is out of touch") {
			return fmt.Errorf("%v: %s", err, output)
		}
		return nil
	})

	atCamp := " --url " + l.replica(campServer).URL
	camp.expect("book T-14"+thatDay+l.through("voter-1", losingAnswersToWrites)+atCamp, 0, "pending")
	office.expect("book tender:20km 2041-08-03T14:00+1h --near T-14"+atCamp, 0, "pending")

	camp.save("shifts.csv", "resource,start,end\nT-22,2040-08-03 06:00,2040-08-03 18:00\n")
	camp.expect("import shifts.csv", 0)
	camp.expect("import shifts.csv --wait --timeout 1s", 4, "TENTATIVE")
	l.must(l.Heal("camp-1"))
	l.settle()
	camp.expect("import shifts.csv --wait", 0)
	var symptom error
	if shown := office.output("show D-1"); !strings.Contains(shown, "OUT") {
		symptom = fmt.Errorf("the camp's file had it out of service: %s", shown)
	}
	knownbug.Stands(t, "import-1", symptom)
	camp.expect("import fleet.csv --wait", 0, "Imported 1 ")
	office.expect("show D-1", 0, "OUT")
}

func TestReleasingAnIncidentFromAnHourErasesNoShift(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.expect("book T-14 "+hoursFromNow(-8)+"+4h --incident Cedar --id day", 0)
	u.expect("book T-22 "+hoursFromNow(-4)+"+16h --incident Cedar --id night --wait", 0)
	u.expect("release --incident Cedar --yes --at "+hoursFromNow(-10), 2, "would erase")
	// In this zone it is about 22:00, so the hour is tomorrow's.
	offset := (22-time.Now().UTC().Hour()+36)%24 - 12
	release := u.command("release --incident Cedar --yes --wait --at " + hoursFromNow(offset + 6)[len("2006-01-02T"):])
	release.Env = append(release.Env, fmt.Sprintf("TZ=Etc/GMT%+d", -offset))
	u.must(release.Run())
	// In this one it is about 06:00, and the nearest 20:00 was yesterday's.
	early := u.command("release --incident Oak --yes --at 20:00")
	early.Env = append(early.Env, fmt.Sprintf("TZ=Etc/GMT%+d", 12-(6-time.Now().UTC().Hour()+36)%24))
	if output, _ := early.CombinedOutput(); !strings.Contains(string(output), "name the day") {
		t.Errorf("it says %s", output)
	}
	u.expect("export --format hours", 0, `day,T-14,.*,4\.00`, `night,T-22,.*,10\.`)
}

func TestAReplacementKeepsItsLabelsAndTakesNothingElse(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.save("emberline.toml", "crew = \"Dispatch\"\nincident = \"Oak\"\n")
	u.expect("book T-14"+thatDay+"--crew Engine --incident Cedar --request E-7 --note gate --id a --wait", 0)
	u.expect("book T-22"+thatDay+"--instead-of a --id b --wait", 0)
	u.expect("show a", 0, "T-22", "Engine", "Cedar", "E-7", "gate")
	u.expect("book T-31"+thatDay+"--instead-of a --incident Pine --id c --wait", 0)
	u.lacks("show c.0", "E-7|Cedar")
	u.expect("book T-22"+thatDay+"--instead-of c.0 --request E-8 --id f --wait", 0)
	u.expect("show f.0", 0, "Engine", "Pine", "E-8", "gate")

	began := hoursFromNow(-6)
	u.expect("book T-14 "+began+"+12h --id d --wait", 0)
	u.expect("book T-22 "+hoursFromNow(-2)+"+8h --instead-of d", 2, "took over earlier")
	u.expect("book T-22 "+began+"+12h --instead-of d --id e --wait", 0)
	u.expect("export --format hours", 0, `d,T-14,.*,6\.0`)
}

func TestARepeatIsTheFirstCommandOrIsRefused(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, lossy := l.user("voter-1"), l.through("voter-1", losingAnswersToWrites)
	u.expect("book T-14"+thatDay+"--id a --wait", 0)
	u.expect("book T-14"+thatDay+"--request E-7 --wait", 3)
	u.expect("book T-14"+thatDay+"--request E-8 --wait", 3)
	u.expect("fill E-7 T-22 --id b --wait", 0)
	u.expect("fill E-8 T-31 --id b --wait", 2)

	u.expect("swap a b --id c --wait", 0)
	u.expect("release a --wait", 0)
	u.expect("swap a b --id c --wait", 0, "applied")

	u.expect("book tender:1km 2041-08-03T14:00+1h --near T-31 --repeat 2 --id d --wait", 0)
	u.expect("move T-31 45,-120 --wait", 0)
	u.expect("book tender:1km 2041-08-03T14:00+1h --near T-31 --repeat 2 --id d --wait", 0, "2 booked")

	u.save("shifts.csv", "resource,start,end\nT-22,2042-08-03 06:00,2042-08-03 18:00\n")
	u.fails("import shifts.csv --all-or-none"+lossy, "(Importing again is harmless)")
}

func TestARepeatWithACountBooksAndListsEveryUnit(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	l.user("voter-1").expect("book T-14"+thatDay+"--else T-22 --count 2 --repeat 2 --wait", 0, "4 booked")
	l.user("voter-1").expect("list", 0, "T-14", "T-22") // from a home that remembers none of them
}

func TestASightingThatLosesIsRejected(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	l.user("voter-1").expect("move T-14 45,-121 --wait", 0)
	l.user("voter-1").expect("move T-14 46,-121 --wait --at "+hoursFromNow(-1), 3)
}

func TestACorrectionStaysOnItsDayAndALaptopSaysWhatItForgot(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u := l.user("voter-1")
	u.expect("book T-14 2020-08-03T06:00-10:00 --id a:1 --wait", 0)
	u.expect("amend a:1 T-14 14:00-18:00 --rewrite --wait", 0, "2020-08-03 14:00")
	l.archive("voter-1", time.Date(2021, 1, 1, 0, 0, 0, 0, time.UTC))
	eventually(t, func() error {
		if output, _ := l.user(campServer).command("list T-14").CombinedOutput(); !strings.Contains(string(output), "list at a voter") {
			return fmt.Errorf("list says %s", output)
		}
		return nil
	})
}

func TestAnImportTakesNoRowForAnother(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	const head = "resource,start,end,request\n"
	u.expect("book T-14"+thatDay+"--request E-1 --wait", 0)
	u.save("shifts.csv", head+"T-14,2040-08-03 14:00,2040-08-03 18:00,E-2\nT-14,2040-08-04 14:00,2040-08-04 18:00,E-2\n")
	u.expect("import shifts.csv --wait", 3, "line 2.*held by", "line 3.*one booking with line 2")
	u.lacks("list T-14", "08-04")

	u.save("fleet.csv", "id,kind,lat,lon\n0412,engine,44,-121\n.,engine,44,-121\n")
	u.expect("import fleet.csv --wait", 0)
	u.expect("export", 0, "T-14")
	u.save("fleet.csv", "id,kind,lat,lon\n412,engine,44,-121\n")
	u.expect("import fleet.csv", 2, "0412")
}

func TestAHomesFilesAreReadAsTheyWereMeant(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.save("token", "\ufeff"+u.token+"\r\n")
	u.token = ""
	u.save("emberline.toml", "[list]\njson = true\n")
	u.expect("hold list", 0, "^HOLD")
	u.save("emberline.toml", "[hold.list]\njson = true\n")
	u.expect("hold list", 0, `^\[\]`)
}

func TestHistoryFindsTheVoterAmongItsURLs(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u := l.user("voter-1")
	u.expect("book T-14"+thatDay+"--id a --wait", 0)
	l.settle()
	u.expect("history a --url "+l.replica(campServer).URL+","+l.replica("voter-1").URL, 0, "booked T-14")
}

func TestACrewIsToldThatItCannotWithdrawAnothersRequest(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	l.as("h7", trust.Crew, "voter-1").expect("book T-14 T-14"+thatDay+"--id h7:1 --wait", 3)
	l.as("e41", trust.Crew, "voter-1").expect("cancel h7:1 --wait", 3, "still unfilled")
	l.user("voter-1").expect("cancel h7:1 --wait", 0)
}

func TestAnImportBehindTheSessionDropsNoRow(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u := l.user("voter-1")
	u.importDozers()
	l.must(l.Cut("camp-1"))
	u.expect("move D-1 45,-120 --wait", 0)
	atCamp := " --url " + l.replica(campServer).URL
	u.expect("import fleet.csv"+atCamp, 0, "STALE", "Nothing was written") // as at the office, the unit stays where it was seen
	u.expect("import fleet.csv --positions"+atCamp, 0, "Imported 3")
	l.must(l.Heal("camp-1"))
	l.settle()
	if shown := u.output("show D-1"); strings.Contains(shown, "-120.0000") {
		t.Errorf("D-1 is not back:\n%s", shown)
	}
}
