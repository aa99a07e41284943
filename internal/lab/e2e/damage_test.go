package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
)

// flipBits flips a bit every few kilobytes of the matching files, in place.
func (l *lab) flipBits(pattern string) {
	l.t.Helper()
	const first, every = 100, 16 << 10
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		l.t.Fatalf("nothing to damage in %s: %v", pattern, err)
	}
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if errors.Is(err, os.ErrNotExist) {
			continue // compacted away
		}
		l.must(err)
		b := make([]byte, 1)
		for at := int64(first); ; at += every {
			if _, err := file.ReadAt(b, at); err != nil {
				break
			}
			_, err := file.WriteAt([]byte{b[0] ^ 4}, at)
			l.must(err)
		}
		l.must(file.Close())
	}
}

// awaitTables waits until the files hold more than a store caches. A replica writes them some time after it has
// shown their commits, and damage to one that is still empty would never be met.
func (l *lab) awaitTables(pattern string) {
	l.t.Helper()
	eventually(l.t, func() error {
		var size int64
		paths, err := filepath.Glob(pattern)
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				size += info.Size()
			}
		}
		if err == nil && size < 2<<20 {
			err = fmt.Errorf("%s has only %d bytes", pattern, size)
		}
		return err
	})
}

func TestDamagedHistoryIsFetchedAgain(t *testing.T) {
	long.Only(t)
	for _, victim := range []string{"camp-1-laptop-1", "voter-2"} {
		t.Run(victim+" at start", func(t *testing.T) { damageHistory(t, victim, false) })
		t.Run(victim+" while running", func(t *testing.T) { damageHistory(t, victim, true) })
	}
}

func damageHistory(t *testing.T, name string, running bool) {
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 1})
	writes := bulkyFlights("airbase", missedWrites)
	for batch := range slices.Chunk(writes, 1000) {
		l.submitAll(l.at("voter-1"), batch)
	}
	l.settle()
	sound, _ := l.history("voter-1")

	// The victim's disk gets the only copy of some writes.
	victim, crew := l.replica(name), l.at(name)
	l.must(l.Kill("camp-1-server"))
	l.must(l.Cut(victim.Site))
	l.expect(l.submit(crew, bookTender("e41:1")), "tentative booked T-14/0")
	writes = append(writes, bookTender("e41:1"))

	tables := filepath.Join(victim.Dir, "history", "*.sst")
	if running {
		stop := l.keepWriting(name, "busy")
		l.awaitTables(tables)
		l.flipBits(tables)
		l.expectRightResultsUntilDamageIsFound(victim, sound)
		writes = append(writes, stop()...)
		if now := l.replica(name); now.PID != victim.PID || !now.Running {
			t.Fatalf("%s has exited", name)
		}
	} else {
		l.awaitTables(tables)
		l.must(l.Kill(name))
		l.flipBits(tables)
		l.start(name)
		l.expectRightResultsUntilDamageIsFound(victim, sound)
	}
	if hasSetHistoryAside(victim) {
		l.expect(l.submit(crew, bookTender("e41:2")), "tentative pending")
	} else {
		l.submit(crew, bookTender("e41:2")) // it may find more damage at any moment
	}

	l.must(l.Heal(victim.Site))
	l.start("camp-1-server")
	l.awaitStatus(name, "whole again", func(s client.Status) bool { return hasSetHistoryAside(victim) && s.Ready && s.Alarm == "" })
	l.expectCommittedOnce(append(writes, bookTender("e41:2"))...)
	l.expect(l.result(crew, "e41:1"), "committed booked T-14/0")
	if now, _ := l.history(name); !slices.Equal(now[:len(sound)], sound) {
		t.Error("the history has changed")
	}
	for _, r := range l.Replicas() {
		if r.Name != name && hasSetHistoryAside(r) {
			t.Errorf("the damage has spread to %s", r.Name)
		}
	}
	if victim.Role == "voter" {
		l.expectToCount(name)
	}
}

func hasSetHistoryAside(r cluster.Replica) bool {
	_, err := os.Stat(filepath.Join(r.Dir, "history.damaged"))
	return err == nil
}

// A replica that is cut off must end up with no history, and so serve no reads. A voter that is
// running keeps its history until the others can spare it, and must raise an alarm instead.
func (l *lab) expectRightResultsUntilDamageIsFound(r cluster.Replica, sound []string) {
	l.t.Helper()
	eventually(l.t, func() error {
		for entry, err := range l.at(r.Name).Results(l.t.Context(), 0) {
			if errors.Is(err, client.ErrBehind) && (hasSetHistoryAside(r) || r.Role == "voter" && strings.Contains(l.status(r.Name).Alarm, "damaged")) {
				return nil
			}
			if errors.Is(err, client.ErrBehind) {
				return err
			}
			l.must(err)
			if got := historyLine(entry); got != sound[entry.Commit-1] {
				l.t.Fatalf("commit %d is %q, and was %q", entry.Commit, got, sound[entry.Commit-1])
			}
		}
		return fmt.Errorf("%s has read all its history without meeting the damage", r.Name)
	})
}

func TestDamagedTentativeWritesAreSalvaged(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	server := l.replica("camp-1-server")
	l.must(l.Cut("camp-1"))
	writes := bulkyFlights("helitack", 200)
	l.submitAll(l.at(server.Name), writes)
	l.must(l.Kill(server.Name))
	manifests, _ := filepath.Glob(filepath.Join(server.Dir, "writes", "MANIFEST-*"))
	for _, path := range manifests {
		l.must(os.Truncate(path, 10))
	}

	l.start(server.Name)
	l.awaitStatus(server.Name, "alarmed", func(s client.Status) bool {
		return strings.Contains(s.Alarm, "writes were salvaged, and 0 are known to be missing")
	})
	l.must(l.Heal("camp-1"))
	l.must(os.RemoveAll(filepath.Join(server.Dir, "writes.damaged.1")))
	l.awaitStatus(server.Name, "calm", func(s client.Status) bool { return s.Alarm == "" })
	l.expectCommittedOnce(writes...)
}

func TestFailedSyncIsNeverAcknowledged(t *testing.T) {
	const server = "camp-1-server"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	crew := l.at(server)
	l.submit(crew, bookTender("e41:1"))

	l.failSyncs(server)
	if r, err := crew.Submit(t.Context(), bookTender("e41:2")); err == nil {
		t.Fatalf("a write that can't have been synced was answered %q", describe(r))
	}
	l.expectExit(server, "input/output error")

	l.start(server)
	l.submit(crew, bookTender("e41:2"))
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(bookTender("e41:1"), bookTender("e41:2"))
}

// failSyncs has strace make every sync of a replica's present process fail.
func (l *lab) failSyncs(name string) {
	l.t.Helper()
	strace := exec.CommandContext(l.t.Context(), "strace", "-f", "-p", fmt.Sprint(l.replica(name).PID), "-o", os.DevNull,
		"-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=EIO")
	messages, err := strace.StderrPipe()
	l.must(err)
	if err := strace.Start(); err != nil {
		l.t.Skipf("this takes strace: %v", err)
	}
	l.t.Cleanup(func() { _ = strace.Wait() }) // it ends with the replica, or is killed
	if line, _ := bufio.NewReader(messages).ReadString('\n'); !strings.Contains(line, "attached") {
		l.t.Skipf("strace may not attach here: %s", line)
	}
}
