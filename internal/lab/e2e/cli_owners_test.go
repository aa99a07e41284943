package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

// as returns a user with a home and a token of their own.
func (l *lab) as(name string, rights trust.Rights, replica string) user {
	u := l.user(replica)
	u.token = l.issue(name, rights).token
	return u
}

func TestACrewHasWhatDispatchBooksForIt(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch, engine, hotshots := l.as("hq", trust.Dispatcher, "voter-1"), l.as("e41", trust.Crew, "voter-1"), l.as("h7", trust.Crew, "voter-1")
	engine.expect("book T-14"+thatDay+"--for h7", 6)
	dispatch.expect("book T-14"+thatDay+"--for e41 --crew Engine --note foam --id hq:1 --wait", 0, `no booking that "e41" has made`)
	engine.expect("list", 0, "hq:1 +final +active +T-14 .* Engine +e41")
	engine.expect("changes --seen", 0, "hq:1 +final +gained", "Acknowledged 1")
	engine.expect("export --mine --format ics", 0, "STATUS:CONFIRMED")
	dispatch.expect("export --mine", 0, `owner\n$`)

	engine.save("emberline.toml", `crew = "Default"`)
	engine.expect("amend hq:1 --incident Cedar --booking-note= --note why --wait", 0, "booked T-14")
	engine.expect("show hq:1", 0, `Crew +Engine\nIncident +Cedar\nOwner +e41\nBy +hq\n`)
	engine.expect("amend hq:1", 2, "--booking-note")

	dispatch.expect("amend hq:1 --for h7 --wait", 0)
	engine.expect("changes", 0, "hq:1 +final +lost .*given to another")
	engine.expect("export --mine --format ics", 0, "STATUS:CANCELLED")
	hotshots.expect("list", 0, "hq:1 .* h7")
}

func TestReleaseKeepsTheTimeThatWasWorked(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u := l.user("voter-1")
	start := time.Now().UTC().Add(-4 * time.Hour)
	window := " " + start.Format("2006-01-02T15:04") + "+8h "
	u.expect("book T-14"+window+"--id e41:1 --wait", 0)
	u.expect("release e41:1 --wait", 0, "applied T-14 "+start.Format("Mon 2006-01-02 15:04"))
	u.expect("book T-14 now+1h --id e41:2 --wait", 0)
	u.expect("book T-14"+window+"--wait", 3)

	at := start.Add(time.Hour).Format("15:04")
	u.expect("release e41:1 --at "+at+" --wait", 0, at+" UTC")
	u.expect("release e41:1 --at "+start.Add(2*time.Hour).Format("15:04"), 2, "not within")
	u.expect("release e14:1", 5, "nothing was released")
	u.expect("list", 0, "e41:1 +final +active +T-14 .*"+at)
	next, _ := u.watch("")
	l.user("voter-1").expect("cancel e41:1 --wait", 0, "keeps the hours before")
	u.expect("list", 0, "e41:1 +final +cancelled +T-14 .*"+at)
	next("^CHANGED  e41:1 .* cancelled, after T-14 .*; it was holding T-14 .*" + at)
	u.expect("cancel e41:1 --rewrite --wait", 0)
	u.expect("export --format hours", 0, "total_lost_hours\n,,e41:2,.*\n,+total,")
}

func TestARefusalStandsUnlessTheCommandWaits(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, camp := l.user("voter-1"), l.user(campServer)
	office.expect("book T-14 T-22"+thatDay+"--id hq:1 --wait", 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	camp.expect("book T-14"+thatDay+"--id e41:1", 3, "will not be tried again")
	camp.expect("book T-22"+thatDay+"--id e41:2 --wait --timeout 100ms", 4)
	office.expect("cancel hq:1 --wait", 0)
	l.must(l.Heal("camp-1"))
	camp.expect("show e41:1 --wait", 3, "final +rejected")
	camp.expect("show e41:2 --wait", 0, "final +booked T-22")
}

func TestAChainOfOwnAmendsOutlivesThoseThatFail(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, camp := l.user("voter-1"), l.user(campServer)
	camp.expect("book T-14 2040-08-03T08:00-12:00 --id e41:1 --wait", 0)
	l.must(l.Cut("camp-1"))
	camp.expect("amend e41:1 T-14 13:00-17:00 --if-version e41:1 --id e41:2", 0)
	camp.expect("amend e41:1 T-14 18:00-22:00 --if-version e41:2 --id e41:3", 0)
	camp.expect("book T-22 2040-08-03T08:00-12:00 --id e41:4", 0)
	camp.expect("amend e41:4 T-22 14:00-18:00 --if-version e41:4 --id e41:5", 0)
	office.expect("book T-14 2040-08-03T13:00-17:00 --wait", 0)
	office.expect("book T-22 2040-08-03T08:00-12:00 --wait", 0)
	l.must(l.Heal("camp-1"))
	camp.expect("show e41:5 --wait", 0)
	camp.expect("list", 0, "e41:1 +final +active +T-14 .* 18:00-22:00", "e41:4 +final +active +T-22 .* 14:00-18:00")
	camp.expect("show e41:4", 0, "Holds +T-22 .* 14:00-18:00")
}

func TestARepeatedCommandSendsItsTicket(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u := l.user(campServer)
	l.must(l.Cut("camp-1"))
	var sent atomic.Value
	tap := l.through(campServer, func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		body, _ := io.ReadAll(r.Body)
		sent.Store(string(body))
		r.Body = io.NopCloser(bytes.NewReader(body))
		replica.ServeHTTP(w, r)
	})
	output, err := u.command("book T-14" + thatDay + "--id e41:1 --json").Output()
	l.must(err)
	_, ticket, _ := strings.Cut(string(output), `"ticket":"`)
	ticket, _, _ = strings.Cut(ticket, `"`)
	u.expect("book T-14"+thatDay+"--id e41:1"+tap, 0, "booked T-14")
	if body := sent.Load().(string); ticket == "" || !strings.Contains(body, fmt.Sprintf(`"ticket":%q`, ticket)) {
		t.Errorf("after %s it sent %s", output, body)
	}
	u.expect("book T-22"+thatDay+"--id e41:1", 2, "a different write")
}

func TestImportFindsAResourceUnderAnotherSpelling(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.save("fleet.csv", "id,kind,lat,lon,tags,in_service\nD-1,dozer,44,-121,4x4,no\n")
	u.expect("import fleet.csv --wait", 0)
	u.save("fleet.csv", "id,kind,lat,lon\nd-1,dozer,44,-121\n")
	u.expect("import fleet.csv", 0, "already as the file has them")
	u.save("fleet.csv", "id,kind,lat,lon\nd-1,dozer,45,-121\n")
	u.expect("import fleet.csv --wait", 0)
	u.expect("list --fleet", 0, `TAGS\nD-1 +dozer +45.0000,-121.0000 +OUT +final +4x4\nH-1`)
	u.save("fleet.csv", "id,kind,lat,lon\nD-2,dozer,44,-121\nd-2,dozer,45,-121\n")
	u.expect("import fleet.csv", 2, "line 3: id: d-2 is already on line 2")

	u.expect("book t-14"+thatDay+"--id e41:1 --wait", 0, "booked T-14")
	u.expect("list t-14", 0, "e41:1")
	u.expect("hold suggest office-1", 0, `T-14 +1 +0`)
	u.expect("export --format ics --resource t-14 --during 2040-08-03T00:00+24h", 0, "STATUS:CONFIRMED")
	u.expect("amend e41:1 T-14 2040-09-03T14:00-18:00 --wait", 0)
	u.expect("export --format ics --resource t-14 --during 2040-08-03T00:00+24h", 0, "DTSTART:20400903", "STATUS:CONFIRMED")
}

func TestAListFlagsOnlyTheUnitThatIsOutOfService(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u := l.user("voter-1")
	u.expect("book T-14 T-22"+thatDay+"--id e41:1 --wait", 0)
	u.expect("out-of-service T-14"+thatDay+"--wait", 0)
	u.expect("list", 0, "OUT OF SERVICE +T-14", "active +T-22")
}

// Commands that run side by side take their counters in one order, and may reach the replica in another.
func TestACommandThatALaterOneOvertakesIsDone(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch := l.as("hq", trust.Dispatcher, "voter-1")
	at := " --at " + hoursFromNow(-1) // the order decides only between sightings of the same second
	first, err := dispatch.command("move T-14 44.1,-121 --wait" + at).Output()
	l.must(err)
	client, _, _ := strings.Cut(string(first), ":")
	dispatch.expect("move T-14 44.3,-121 --wait --id "+client+":10000000"+at, 0)
	dispatch.expect("move T-14 44.2,-121"+at, 0, "changed the same thing later")
	dispatch.expect("move T-14 44.2,-121 --id "+client+":9999999"+at, 3, "changed the same thing later")

	dispatch.expect("book T-14"+thatDay+"--id hq:1 --wait", 0)
	dispatch.expect("amend hq:1 T-22"+thatDay+"--wait --id "+client+":20000000", 0)
	dispatch.expect("amend hq:1 T-31"+thatDay, 0, "changed the same thing later")
	dispatch.expect("amend hq:1 T-31"+thatDay+"--id "+client+":19999999", 3, "changed the same thing later")
}

func TestHoursThatABrokenUnitWorkedStayAndRaiseNoAlarm(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	start := time.Now().UTC().Add(-4 * time.Hour)
	from, worked := " "+start.Format("2006-01-02T15:04"), "T-14 "+start.Format("Mon 2006-01-02 15:04")
	u.expect("book T-14"+from+"+8h --crew E41 --id e41:1 --wait", 0)
	u.save("fleet.csv", "id,kind,lat,lon,in_service\nT-14,tender,44,-121,no\n")
	u.expect("import fleet.csv --wait", 0)
	u.expect("show e41:1", 0, "Booking +OUT OF SERVICE")

	u.expect("amend e41:1 T-14"+from+"+8h --else T-22 --wait", 0, "booked T-22 .*, "+worked)
	u.expect("show e41:1 --json", 0, `"out_of_service":false`)
	u.expect("show e41:1", 0, "Booking +active")
	u.expect("export", 0, "T-22,.*,false,", "T-14,.*,false,")
	u.expect("export --format ics", 0, "SUMMARY:T-22 for E41\r", "SUMMARY:T-14 for E41\r")
	u.expect("changes", 0, "only for time that is over")

	for range 2 { // the repeat is the same write
		u.expect("amend e41:1 T-22"+from+"+10h --id e41:2 --wait", 0, "booked T-22 .*, "+worked, "the time that is over stays")
	}
	u.expect("out-of-service T-22 now+1h --wait", 0)
	u.expect("show e41:1", 0, "T-22 .*, OUT OF SERVICE\nHolds +T-14 .* UTC\n")
	u.expect("export", 0, "T-22,.*,true,", "T-14,.*,false,")
	u.expect("amend e41:1 T-31"+from+"+1h --wait", 3, "that time is over", "use rewrite")
	u.expect("amend e41:1 T-31"+from+"+1h --rewrite --wait", 0, "booked T-31 [^,]*;")
}

func TestARestoredHomeThatHasCountedLessStillHasTheLastWord(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.save("fleet.csv", "id,kind,lat,lon\nT-14,tender,44.4,-121\n")
	for command, place := range map[string]string{"move T-14 44.3,-121": "44.3000", "import fleet.csv --positions": "44.4000"} {
		first, err := u.command("move T-14 44.1,-121 --wait").Output()
		u.must(err)
		client, _, _ := strings.Cut(string(first), ":")
		lost := u // the home as it went on after its backup, with a clock that was a day ahead
		lost.home = t.TempDir()
		lost.expect("move T-14 44.2,-121 --wait --id "+client+":86400000", 0)
		u.expect(command+" --wait", 0)
		u.expect("show T-14", 0, place)
	}
}
