package e2e

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"emberline/internal/lab/cluster"
)

// A user types commands on a machine with a home of its own.
type user struct {
	*lab
	home, replica string
}

func (l *lab) user(replica string) user { return user{l, l.t.TempDir(), replica} }

func (u user) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(u.t.Context(), emberline, strings.Fields(line)...)
	cmd.Dir = u.home
	cmd.Env = append(os.Environ(), "TZ=UTC", "EMBERLINE_HOME="+u.home,
		"EMBERLINE_URL="+u.lab.replica(u.replica).URL, "EMBERLINE_TOKEN="+u.Token)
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
	watch := engine.command("watch")
	output, err := watch.StdoutPipe()
	l.must(err)
	l.must(watch.Start())
	defer watch.Wait()
	defer watch.Process.Kill()
	defer time.AfterFunc(patience, func() { watch.Process.Kill() }).Stop()
	lines := bufio.NewScanner(output)
	next := func(pattern string) {
		t.Helper()
		if lines.Scan(); !regexp.MustCompile(pattern).MatchString(lines.Text()) {
			t.Fatalf("watch printed %q, want %s", lines.Text(), pattern)
		}
	}
	next("CHANGED  e41:1  final  booked D-2 .*held by h7:1.*it was booked D-1")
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
	u.expect("status --token wrong", 6)
	l.must(l.Kill("voter-1"))
	u.expect("book D-1 now+1h", 7, "repeat the command with --id")
}

func TestAuditOfATruncatedLog(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, KeepLog: 10})
	u := l.user("voter-1")
	for l.status("voter-1").Truncated == 0 {
		u.importDozers()
	}
	u.expect("audit", 9, `(?m)^0 +executed again`, "partial")
}
