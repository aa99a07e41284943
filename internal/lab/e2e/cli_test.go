package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
)

// A user types commands on a machine with a home of its own.
type user struct {
	*lab
	home, replica, token string
}

func (l *lab) user(replica string) user { return user{l, l.t.TempDir(), replica, l.Token} }

func (u user) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(u.t.Context(), emberline, strings.Fields(line)...)
	cmd.Dir = u.home
	cmd.Env = append(os.Environ(), "TZ=UTC", "EMBERLINE_HOME="+u.home,
		"EMBERLINE_URL="+u.lab.replica(u.replica).URL, "EMBERLINE_TOKEN="+u.token)
	return cmd
}

// expect runs a command, and checks its exit code and that its output matches the patterns.
func (u user) expect(line string, code int, patterns ...string) {
	u.t.Helper()
	cmd := u.command(line)
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code {
		u.t.Fatalf("%s: %v, want exit code %d\n%s", line, err, code, output)
	}
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).Match(output) {
			u.t.Fatalf("%s: the output lacks %s\n%s", line, pattern, output)
		}
	}
}

const dozers = "id,kind,lat,lon\nD-1,dozer,44,-121\nD-2,dozer,44.05,-121\nD-3,dozer,44.1,-121\n"

func (u user) importDozers() {
	u.t.Helper()
	u.must(os.WriteFile(filepath.Join(u.home, "fleet.csv"), []byte(dozers), 0o600))
	u.expect("import fleet.csv --wait", 0, "Imported 3 resources: final")
	u.settle()
}

// watch starts that command. Its next line of output must match the pattern that is given to next.
func (u user) watch(flags string) (next func(pattern string, maybeFirst ...string), kill func()) {
	watch := u.command("watch " + flags)
	output, err := watch.StdoutPipe()
	u.must(err)
	u.must(watch.Start())
	kill = func() { _, _ = watch.Process.Kill(), watch.Wait() }
	timer := time.AfterFunc(patience, func() { watch.Process.Kill() })
	u.t.Cleanup(func() { timer.Stop(); kill() })
	lines := bufio.NewScanner(output)
	return func(pattern string, maybeFirst ...string) {
		u.t.Helper()
		lines.Scan()
		for _, earlier := range maybeFirst {
			if regexp.MustCompile(earlier).MatchString(lines.Text()) {
				lines.Scan()
			}
		}
		if !regexp.MustCompile(pattern).MatchString(lines.Text()) {
			u.t.Fatalf("watch printed %q, want %s", lines.Text(), pattern)
		}
	}, kill
}

func TestWatchTellsWhatOthersDoToABooking(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	engine, dispatcher := l.user(campLaptop), l.user(campServer)
	const window = " 2040-08-03T14:00-18:00 "
	engine.expect("book T-14"+window+"--id e41:1 --wait", 0)
	l.settle()
	next, kill := engine.watch("")

	l.must(l.Cut("camp-1"))
	engine.expect("book T-31"+window+"--id e41:2", 0)
	dispatcher.expect("amend e41:1 T-22"+window, 0)
	next("^CHANGED  e41:1  TENTATIVE  holding T-22 .*; it was holding T-14")
	l.submit(l.at(campServer), client.Write{PutResource: &client.Resource{ID: "T-31", Kind: "tender"}})
	next("^CHANGED  e41:2  TENTATIVE  OUT OF SERVICE T-31")

	// The crew's own change is no news to it, and another's is told when watch is started again.
	engine.expect("amend e41:2 T-14"+window+"--id e41:3", 0)
	dispatcher.expect("amend e41:1 H-1"+window, 0)
	next("^CHANGED  e41:1  TENTATIVE  holding H-1")
	eventually(t, func() error { // watch saves what it has told only afterwards
		if saved, _ := os.ReadFile(filepath.Join(engine.home, "session")); !strings.Contains(string(saved), "H-1") {
			return errors.New("the news is not saved")
		}
		return nil
	})
	kill()
	l.must(l.Heal("camp-1"))
	dispatcher.expect("cancel e41:1 --wait", 0)
	l.settle()
	next, _ = engine.watch("")
	next("^e41:2  final  booked T-31")
	next("^e41:3  final  booked T-14")
	next("^CHANGED  e41:1  final  cancelled; it was holding H-1")

	l.must(l.Cut("camp-1"))
	dispatcher.expect("cancel e41:2", 0)
	next("^CHANGED  e41:2  TENTATIVE  cancelled; it was holding T-14")
	l.must(l.Heal("camp-1"))
	next("^e41:2  final  cancelled$")
}

func TestCommandLineOffersStaleAnswers(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	engine, office := l.user(campServer), " --url "+l.replica("voter-1").URL
	const window = " 2040-08-03T14:00-18:00 "
	l.must(l.Cut("camp-1"))
	l.user("voter-1").expect("book T-31"+window+"--id desk:1 --wait", 0)
	engine.expect("show desk:1"+office, 0)

	engine.expect("list --fleet", 7, "lacks commits", "--stale")
	engine.expect("book T-14"+window+"--id e41:1", 0, "pending", "show e41:1 --stale")
	next, _ := engine.watch("--stale")
	next("^STALE  CHANGED  e41:1  TENTATIVE  booked T-14")
	engine.expect("list --stale", 0, "STALE", "e41:1 +TENTATIVE +active +T-14")
	engine.expect("book T-22"+window+"--stale", 0, "STALE", "TENTATIVE  booked T-22")
	engine.expect("list", 7)
}

func TestNoCommandGoesBackOnWhatWatchHasTold(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	engine, office := l.user("voter-1"), l.user("voter-1")
	engine.expect("book T-14 2040-08-03T14:00-18:00 --id e41:1 --wait", 0)
	next, _ := engine.watch("")
	office.expect("amend e41:1 T-31 2040-08-03T14:00-18:00 --wait", 0)
	// That shows the stream to be open. Even a voter has each amend as tentative for a moment.
	next("final  holding T-31", "TENTATIVE  holding T-31")
	l.settle()
	l.must(l.Cut("camp-1"))
	office.expect("amend e41:1 T-22 2040-08-03T14:00-18:00 --wait", 0)
	next("final  holding T-22", "TENTATIVE  holding T-22")
	engine.expect("show e41:1 --url "+l.replica(campServer).URL, 7)
}

func (u user) importFleet(file string, patterns ...string) {
	u.t.Helper()
	u.must(os.WriteFile(filepath.Join(u.home, "fleet.csv"), []byte(file), 0o600))
	u.expect("import fleet.csv", 0, patterns...)
}

func TestImportLeavesAloneWhatTheFileLeavesOut(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, camp := l.user("voter-1"), l.user(campServer)
	const full = "id,kind,lat,lon,tags,in_service\n"
	office.importFleet(full + "D-1,dozer,40,-121,d6,no\nD-2,dozer,44.05,-121,,yes\n")
	l.settle()

	// The camp has not heard that D-2 has broken down too.
	l.must(l.Cut("camp-1"))
	office.importFleet(full + "D-2,dozer,44.05,-121,,no\n")
	camp.importFleet(dozers, "Imported 2 resources", "other 1")
	l.must(l.Heal("camp-1"))
	l.settle()
	office.expect("list --fleet", 0, `D-1 +dozer +44.0000,\S+ +OUT +final +d6`, `D-2 .* OUT`, `D-3 .* in `)
}

func TestImportThatMovesAResourceUndoesNoChangeOfService(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, camp := l.user("voter-1"), l.user(campServer)
	office.importDozers()
	l.settle()

	l.must(l.Cut("camp-1"))
	office.importFleet("id,kind,lat,lon,tags,in_service\nD-1,dozer,44,-121,d6,no\n")
	camp.importFleet("id,kind,lat,lon\nD-1,dozer,45,-121\nD-2,grader,46,-121\n", "Imported 2 resources")
	l.must(l.Heal("camp-1"))
	l.settle()
	office.expect("list --fleet", 0, `D-1 +dozer +45.0000,\S+ +OUT +final +d6`, `D-2 +grader +46.0000,\S+ +in `)
}

func TestImportInACutOffCampUndoesNothingThatItHasNotHeardOf(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, camp := l.user("voter-1"), l.user(campServer)
	office.importDozers()
	l.settle()

	l.must(l.Cut("camp-1"))
	office.importFleet("id,kind,lat,lon,tags,in_service\nD-1,dozer,44,-121,,no\nD-9,dozer,44,-121,d9,no\n")
	camp.importFleet("id,kind,lat,lon,tags\nD-1,dozer,44,-121,d6\n", "Imported 1 resources")
	camp.importFleet("id,kind,lat,lon\nD-9,dozer,45,-121\n", "Imported 1 resources")
	l.must(l.Heal("camp-1"))
	l.settle()
	office.expect("list --fleet", 0, `D-1 +dozer +44.0000,\S+ +OUT +final +d6`, `D-9 +dozer +45.0000,\S+ +OUT +final +d9`)
	office.expect("audit", 0)
}

func TestCommandLineClash(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, engine := l.user("voter-1"), l.user("camp-1-server")
	office.importDozers()
	const window = " 2040-08-03T14:00-18:00 "

	l.must(l.Cut("camp-1"))
	engine.expect("book D-1"+window+"--else dozer:20km --id e41:1 --crew Engine", 0, "e41:1  TENTATIVE  booked D-1 Fri 2040-08-03 14:00-18:00")
	engine.expect("show e41:1 --wait --timeout 100ms", 4, "not final")
	engine.expect("export --format ics", 0, "STATUS:TENTATIVE", "SUMMARY:TENTATIVE: D-1 for Engine")
	office.expect("book D-1"+window+"--id h7:1 --wait --json", 0, `"state":"committed"`)
	office.expect("book D-1"+window+"--id h7:2 --wait", 3, "rejected .D-1 is held by h7:1")
	office.expect("list", 0, `h7:1 +final +active +D-1`, `h7:2 +final +rejected`)

	// The session outlives each call: a replica without the crew's write won't answer for it.
	engine.expect("list --url "+l.replica("voter-1").URL, 7, "reset-session")

	l.must(l.Heal("camp-1"))
	l.settle()
	next, _ := engine.watch("")
	next("CHANGED  e41:1  final  booked D-2 .*held by h7:1.*it was booked D-1")
	next(`e41:1  final  its crew is "Engine"`)
	engine.expect("free dozer:20km"+window+"--near D-1", 0, "1 free", `11\.1 +D-3`)
	engine.expect("amend e41:1 D-3"+window, 0, "booked D-3")
	next("final  booked D-3")

	engine.expect("export", 0, "e41:1,committed,active,D-3,2040-08-03T14:00:00Z")
	engine.expect("cancel e41:9", 5, "--force")
	engine.expect("cancel e41:1 --wait", 0, "final  applied")
	engine.expect("show e41:1", 0, "cancelled, final")
	engine.expect("book dozer:20km"+window+"--near 44,-121 --count 2 --wait", 0, "final  booked D-2 .*, D-3")
	engine.expect("status", 0, "Commits are flowing")
	engine.expect("audit", 9, "partial", "audit a voter")
	office.expect("audit --json", 0, `"fitted":0,"truncated":0`)
}

func TestCommandLineMistakes(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u := l.user("voter-1")
	u.must(os.WriteFile(filepath.Join(u.home, "bad.csv"), []byte(dozers+"D-4,dozer,94,-121\n"), 0o600))
	u.expect("import bad.csv", 2, "nothing was imported", "line 5: lat")
	u.expect("show D-1", 5)
	u.expect("book D-1 teatime", 2, "14:00-18:00")
	u.expect("book", 2)
	u.expect("book D-1 now+1h --divert h7:9", 3, `knows no booking or hold "h7:9"`)
	u.expect("status --token wrong", 6)
	l.must(l.Kill("voter-1"))
	u.expect("book D-1 now+1h", 7, "repeat the command with --id")
}

// The log's JSON doesn't say at which step a plan was refused.
func TestAuditComparesEveryCommitWhole(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	desk := l.at("voter-1")
	book := func(unit string) client.Step {
		return client.Step{Book: &client.Book{Incident: "Cedar", Needs: []client.Need{{Resource: unit, Start: afternoon, End: afternoon.Add(time.Hour)}}}}
	}
	writes := append(fleet(), client.Write{ID: "c:1", Book: book("T-22").Book}, client.Write{ID: "c:2", Keep: new(true), Plan: []client.Alternative{
		{If: `stands("none")`, Do: []client.Step{book("T-14")}}, {Do: []client.Step{book("T-14"), book("T-22")}},
	}})
	for n := range 3 {
		writes = append(writes, client.Write{ID: fmt.Sprint("c:", n+3), Amend: &client.Amend{Booking: fmt.Sprint("c:2.", n), Note: new("call me")}})
	}
	for _, w := range writes {
		l.final(desk, l.submit(desk, w).ID)
	}
	l.user("voter-1").expect("audit --json", 0, `"earlier":0,`)
}

func TestAuditOfATruncatedLog(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, KeepLog: 10})
	u := l.user("voter-1")
	for l.status("voter-1").Truncated == 0 {
		l.submitAll(l.at("voter-1"), fleet())
		l.settle()
	}
	u.expect("audit", 9, `(?m)^0 +executed again`, "partial")
}
