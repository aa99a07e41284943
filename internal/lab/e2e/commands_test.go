//go:build unix

package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"emberline/internal/lab/cluster"
)

func expectGone(t *testing.T, replicas ...cluster.Replica) {
	t.Helper()
	for _, r := range replicas {
		if err := syscall.Kill(r.PID, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("%s, process %d, is still there", r.Name, r.PID)
		}
	}
}

func TestEmberlab(t *testing.T) {
	t.Parallel()
	binary, dir := filepath.Join(filepath.Dir(emberline), "emberlab"), t.TempDir()
	if output, err := exec.Command("go", "build", "-o", binary, "emberline/cmd/emberlab").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	try := func(line string) error {
		if output, err := exec.Command(binary, append(strings.Fields(line), "--dir", dir)...).CombinedOutput(); err != nil {
			return fmt.Errorf("emberlab %s: %w\n%s", line, err, output)
		}
		return nil
	}
	l := &lab{t: t, dir: dir}
	run := func(lines ...string) {
		t.Helper()
		for _, line := range lines {
			l.must(try(line))
		}
	}
	var err error
	run("up --voters 1 --camps 1 --laptops 1 --link lan")
	t.Cleanup(func() { run("down") })
	l.Cluster, err = cluster.Open(dir)
	l.must(err)
	for _, mistake := range []string{"up", "cut camp-9", "kill nobody"} {
		if try(mistake) == nil {
			t.Errorf("emberlab %s succeeded", mistake)
		}
	}

	l.submitAll(l.at("voter-1"), fleet())
	l.settle()
	first := l.replica("camp-1-laptop-1")
	run("cut camp-1", "kill camp-1-laptop-1", "kill camp-1-laptop-1")
	expectGone(t, first)
	run("start camp-1-laptop-1", "start camp-1-laptop-1")
	if second := l.replica(first.Name); second.URL != first.URL || second.PID == first.PID || !second.Running {
		t.Errorf("%+v restarted as %+v", first, second)
	}
	l.submit(l.at(first.Name), bookTender("e41:1"))
	run("pause voter-1", "heal camp-1", "resume voter-1", "wipe camp-1-server", "start camp-1-server")
	l.expectCommittedOnce(bookTender("e41:1"))

	run("pause camp-1-server", "down")
	expectGone(t, l.Replicas()...)

	run("up --voters 1 --camps 0")
	l.Cluster, err = cluster.Open(dir)
	l.must(err)
	if s := l.status("voter-1"); s.Commit != 0 {
		t.Errorf("a new lab in an old folder begins at commit %d", s.Commit)
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	scratch := t.TempDir()
	demo := exec.CommandContext(t.Context(), emberline, "demo", "--pace", "0s")
	demo.Env, demo.Stderr = append(os.Environ(), "TMPDIR="+scratch), t.Output()
	l := &lab{t: t}
	output, err := demo.StdoutPipe()
	l.must(err)
	l.must(demo.Start())

	var told string
	for lines := bufio.NewScanner(output); !strings.Contains(told, "Ctrl-C") && lines.Scan(); {
		told += strings.Join(strings.Fields(lines.Text()), " ") + "\n"
	}
	for _, want := range []string{
		"e41-tablet.by=e41:207 tentative booked T-14",
		"h7-laptop:88 committed booked T-14",
		"e41-tablet.by=e41:207 committed booked T-22",
		"e41-tablet.by=e41:208 tentative booked H-1 14:00-18:00 UTC, covered by the hold",
		"h7-laptop:89 committed booked H-2",
		"e41-tablet.by=e41:208 committed booked H-1",
		"div-c:12 tentative applied, alternative 0",
		"div-c:12 committed applied, alternative 1",
		"div-c:12.3 committed booked T-62",
		"1 lost, 1 moved",
		"Ctrl-C",
	} {
		if !strings.Contains(told, want) {
			t.Fatalf("the story lacks %q:\n%s", want, told)
		}
	}
	dirs, err := os.ReadDir(scratch)
	l.must(err)
	l.Cluster, err = cluster.Open(filepath.Join(scratch, dirs[0].Name()))
	l.must(err)
	l.settle()

	l.must(demo.Process.Signal(os.Interrupt))
	_, err = io.Copy(io.Discard, output)
	l.must(errors.Join(err, demo.Wait()))
	expectGone(t, l.Replicas()...)
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
}
