//go:build unix

package cluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

func TestUpReportsAReplicaThatDies(t *testing.T) {
	dir := t.TempDir()
	binary := filepath.Join(dir, "broken")
	check(t, os.WriteFile(binary, []byte("#!/bin/sh\necho disk on fire >&2\nexit 3\n"), 0o755))
	for range 2 { // a failed start leaves the folder usable
		_, err := Up(t.Context(), Spec{Dir: dir, Binary: binary, Voters: 1})
		if err == nil || !strings.Contains(err.Error(), "voter-1") || !strings.Contains(err.Error(), "disk on fire") {
			t.Fatalf("got %v", err)
		}
	}
}

// startImpostor runs an idle shell whose command line reads `sh serve --data DIR`.
func startImpostor(t *testing.T, dir string) *exec.Cmd {
	cmd := exec.Command("sh", serveArgs(dir)...)
	cmd.Dir = t.TempDir()
	check(t, os.WriteFile(filepath.Join(cmd.Dir, "serve"), []byte("read line\n"), 0o644))
	input, err := cmd.StdinPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { input.Close() })
	for !runsWith(&process.Process{Pid: int32(cmd.Process.Pid)}, serveArgs(dir)) {
		time.Sleep(time.Millisecond)
	}
	return cmd
}

func TestDownWithoutAnOwnerEndsOnlyTheLabsProcesses(t *testing.T) {
	dir := t.TempDir()
	ours, stranger := startImpostor(t, "/lab/a"), startImpostor(t, "/another/lab/b")
	check(t, freeze(ours.Process, true))
	check(t, manifest{Dir: dir, PID: stranger.Process.Pid, Replicas: []Replica{
		{Dir: "/lab/a", PID: ours.Process.Pid},
		{Dir: "/lab/b", PID: stranger.Process.Pid}, // the pid has been reused
		{Dir: "/lab/never-started"},
	}}.write())

	c, err := Open(dir)
	check(t, err)
	check(t, c.Down()) // returns although ours stays a zombie until Wait

	check(t, stranger.Process.Signal(syscall.SIGTERM))
	for cmd, want := range map[*exec.Cmd]string{ours: "signal: killed", stranger: "signal: terminated"} {
		if err := cmd.Wait(); err == nil || err.Error() != want {
			t.Errorf("%v ended with %v, want %s", cmd.Args, err, want)
		}
	}
}
