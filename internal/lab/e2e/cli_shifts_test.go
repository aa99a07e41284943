package e2e

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

func inDays(n int) string { return time.Now().UTC().AddDate(0, 0, n).Format(time.DateOnly) }

func TestOneClashTakesOneShiftUnlessAllOrNoneIsAskedFor(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, first, second := l.user("voter-1"), inDays(2), inDays(3)
	u.expect("book T-14 "+second+"T08:00-09:00 --id rival:1", 0)
	plan := "book T-14 T-22 " + first + "T06:00-18:00 --incident Cedar --repeat 3 "
	u.expect(plan+"--all-or-none --wait", 3, "T-14")
	u.expect("list --incident Cedar", 0, `OWNER\n$`)
	for range 2 { // the second is a repeat, as after a lost answer
		u.expect(plan+"--id hq:1 --wait", 3, "T-14 ... "+second+" 06:00-18:00 UTC: +hq:3 +final +rejected", "5 booked, 1 rejected. All are final")
	}
	u.expect("list --incident cedar", 0, `^.*\n(hq:[12456] .*\n){5}$`)
	u.expect("book T-31 "+first+"T22:00-06:00 --incident Pine --repeat 2 --all-or-none --wait", 0)
	u.expect("list --incident Pine", 0, `^.*\n(.* T-31 .*\n){2}$`, second+" 22:00 to")

	u.expect("book T-14 now+25h --repeat 2", 2, "overlap")
	u.expect("book T-14 now+1h --repeat 0", 2, "--repeat")
}

func TestImportBooksWhatIsFreeAndNothingTwice(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, day := l.as("hq", trust.Dispatcher, "voter-1"), inDays(2)
	u.expect("book T-22 "+day+"T08:00-09:00 --id rival:1", 0)
	u.save("plan.csv", fmt.Sprintf("resource,start,end,incident,owner\nt-14,%[1]s 06:00,%[1]s 18:00,Cedar,e41\nT-22,%[1]s 06:00,%[1]s 18:00,Cedar,\nT-99,%[1]s 06:00,%[1]s 18:00,Cedar,\nT-31,%[1]s 06:00,%[1]s 18:00,Pine,\n", day))
	load := "import " + u.home + "/plan.csv"
	for _, flag := range []string{" --dry-run", " --all-or-none"} {
		u.expect(load+flag, 3, "line 3, T-22 .* held by rival:1", "line 4, .* not in the fleet", "2 are free")
		u.expect("list --incident Cedar", 0, `OWNER\n$`)
	}
	u.expect(load+" --wait", 3, "2 booked. All are final", "2 of the 4 rows can't be booked")
	u.expect(load, 3, "2 are already booked")
	u.expect("list --incident Cedar", 0, `^.*\n.* T-14 .*06:00-18:00 .* e41\n$`)

	u.save("emberline.toml", `incident = "Pine"`) // which is for booking, and must narrow no export
	u.expect("export", 0, "Cedar", "Pine", "rival")
	u.expect("export --incident cedar", 0, `^.*\n.*T-14.*\n$`)
	u.expect("export "+u.home+"/all.csv", 0)
	u.expect("import "+u.home+"/all.csv", 0, "3 are already booked")
}

func TestAShiftThatIsPlannedAtTwoSitesGetsOneUnit(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, camp, day := l.as("hq", trust.Dispatcher, "voter-1"), l.as("hq", trust.Dispatcher, campServer), inDays(2)
	l.must(l.Cut("camp-1"))
	office.save("plan.csv", fmt.Sprintf("resource,start,end,crew\nT-31,%[1]s 01:00,%[1]s 05:00,Engine 41\n", day))
	for _, command := range []string{"import " + office.home + "/plan.csv", "book T-14 " + day + "T06:00-18:00 --else T-22 --repeat 2"} {
		office.expect(command+" --wait", 0)
		camp.expect(command, 0, "TENTATIVE")
	}
	l.must(l.Heal("camp-1"))
	l.settle()
	office.expect("list", 0, `^.*\n(.* T-(14|31) .*\n){3}$`)
	office.expect("unfilled", 0, "No unfilled requests")
}

func TestADryRunNamesRowsThatAreHeldOrArchived(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u := l.user("voter-1")
	u.expect("archive --before "+inDays(-30)+" --yes", 0)
	u.expect("hold put ridge camp-1 "+inDays(1)+"T00:00/"+inDays(5)+"T00:00 t-22 --always --wait", 0)
	u.save("plan.csv", fmt.Sprintf("resource,start,end\nT-14,%[1]s 06:00,%[1]s 18:00\nT-22,%[2]s 06:00,%[2]s 18:00\nT-22,%[3]s 06:00,%[3]s 18:00\n", inDays(-40), inDays(2), inDays(6)))
	u.expect("import "+u.home+"/plan.csv --dry-run", 3, "line 2, .* archived", "line 3, .* on hold for camp-1, by ridge", "1 are free")
}

func TestEndingAnIncidentAsksFirstAndKeepsWhatWasWorked(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, crew := l.as("hq", trust.Dispatcher, "voter-1"), l.as("e41", trust.Crew, "voter-1")
	ago := func(d time.Duration) string { return time.Now().UTC().Add(-d).Format("2006-01-02T15:04") }
	u.expect("book T-14 "+ago(9*time.Hour)+"+1h --incident Cedar --id hq:1", 0)
	u.expect("book T-14 "+ago(time.Hour)+"+8h --incident Cedar --id hq:2", 0)
	crew.expect("book T-22 "+inDays(2)+"T06:00-18:00 --incident Cedar --id e41:1", 0)
	u.expect("book T-31 "+inDays(2)+"T06:00-18:00 --incident Pine --repeat 2 --id hq:3", 0)

	u.expect("cancel --incident Cedar", 2, "release +hq:2", "cancel +e41:1", "cancels 1 .* releases 1 .*--yes")
	crew.expect("cancel --incident Cedar --yes", 6, "--mine")
	u.expect("list --incident Cedar", 0, `^(.*\n){4}$`)
	u.expect("book T-22 "+inDays(2)+"T06:00-18:00 --incident Cedar --wait", 3)
	u.expect("cancel --incident cedar --yes --wait", 0, "2 applied", `unfilled requests \(1\)`)
	u.expect("list --all", 0, `^.*\nhq:1 .*\nhq:2 .*\nhq:3 .*\nhq:4 .*\n$`)
	u.expect("book T-14 "+ago(-2*time.Minute)+"+1h --wait", 0)
	crew.expect("changes", 0, "e41:1 +final +cancelled")

	u.expect("release --incident Pine --at "+inDays(2)+"T12:00 --yes", 0)
	u.expect("list --incident Pine", 0, `^.*\nhq:3 .*06:00-12:00.*\n$`)
	u.expect("release --incident Fir --yes", 5, "no such booking")
	u.expect("cancel hq:1 --incident Cedar", 2, "either")
	u.save("emberline.toml", `incident = "Pine"`)
	u.expect("cancel --yes", 2, "either")
}
