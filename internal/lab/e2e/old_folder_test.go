package e2e

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/node"
)

func (l *lab) markPath(name string) string { return filepath.Join(l.identityDir(name), node.MarkFile) }

// copyFolder restarts a replica, and returns a way to kill it and put back the folder that it has now.
func (l *lab) copyFolder(name string) (putBack func()) {
	l.awaitSaved(name)
	l.must(l.Kill(name))
	dir, old := l.replica(name).Dir, l.t.TempDir()
	l.must(os.CopyFS(old, os.DirFS(dir)))
	l.start(name)
	return func() {
		l.must(l.Wipe(name))
		l.must(os.CopyFS(dir, os.DirFS(old)))
	}
}

// expectHeldBack asks with no session, and waits for longer than a replica looks for peers.
func (l *lab) expectHeldBack(name, lacks string) {
	l.t.Helper()
	_, err := l.at(name).Resource(l.t.Context(), "T-14", client.Timeout(6*time.Second))
	p, _ := errors.AsType[*client.Problem](err)
	if !errors.Is(err, client.ErrBehind) || !strings.Contains(p.Missing, lacks) || !strings.Contains(p.Remedy, node.MarkFile) {
		l.t.Fatalf("%s has an old folder, and answers a read with %+v", name, p)
	}
	if s := l.status(name); s.Ready || !strings.Contains(s.OldFolder, lacks) {
		l.t.Fatalf("the status doesn't say that %s lacks %s: %+v", name, lacks, s)
	}
}

func TestOldFolderServesNoReadsUntilItHasCaughtUp(t *testing.T) {
	for _, name := range []string{"voter-1", campServer} {
		t.Run(name, func(t *testing.T) {
			l := up(t, cluster.Spec{Voters: 3, Camps: 1})
			putBack := l.copyFolder(name)
			l.submit(l.at("voter-2"), bookTender("desk:1"))
			l.awaitResult(name, "desk:1", "committed booked T-14/0")
			l.awaitSaved(name)
			putBack()
			l.must(l.Cut(l.replica(name).Site))
			l.start(name)
			l.expect(l.submit(l.at(name), bookTender("e41:1")), "tentative pending")

			l.must(l.Kill(name)) // neither the write nor a restart makes it forget
			l.start(name)
			l.expectHeldBack(name, "commits")

			l.must(l.Heal(l.replica(name).Site))
			l.expect(l.result(l.at(name), "desk:1"), "committed booked T-14/0")
			l.expect(l.final(l.at(name), "e41:1"), "committed booked T-22/2")
		})
	}
}

func TestNeighbourThatIsBehindTheMarkDoesNotEndTheWait(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	l.awaitSaved(campLaptop)
	l.must(l.Kill(campLaptop))
	l.submit(l.at("voter-1"), bookTender("desk:1"))
	l.awaitResult(campServer, "desk:1", "committed booked T-14/0")
	l.awaitSaved(campServer)

	l.must(l.Wipe(campServer))
	l.must(l.Cut("camp-1"))
	l.start(campServer, campLaptop)
	l.awaitStatus(campServer, "holding the laptop's commits", func(s client.Status) bool { return s.Received > 0 })
	l.expectHeldBack(campServer, "commits")
	l.must(l.Heal("camp-1"))
	l.expect(l.result(l.at(campServer), "desk:1"), "committed booked T-14/0")
}

// No commit tells these folders apart, since the camp is cut off throughout.
func TestOldFolderThatLacksOnlyTentativeWrites(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	l.awaitSaved(campServer)
	l.must(l.Cut("camp-1"))
	putBack := l.copyFolder(campLaptop)
	l.submit(l.at(campLaptop), bookTender("copied:1"))
	l.awaitResult(campServer, "copied:1", "tentative booked T-14/0")
	l.submit(l.at(campServer), bookFlights("camp", 1)[0]) // which syncs the copy too
	l.must(l.Kill(campServer))
	l.submit(l.at(campLaptop), bookTender("lost:1"))
	l.result(l.at(campLaptop), "lost:1")
	putBack()
	l.start(campLaptop)
	l.expectHeldBack(campLaptop, "tentative writes")

	// The write that was nowhere else can't come back, and must not hold reads for ever.
	l.start(campServer)
	l.expect(l.result(l.at(campLaptop), "copied:1"), "tentative booked T-14/0")
	l.must(l.Kill(campServer))
	l.must(l.Kill(campLaptop))
	l.start(campLaptop)
	l.expect(l.result(l.at(campLaptop), "copied:1"), "tentative booked T-14/0")
}

func TestNoBackupReplacesTheLastCopyOfAWriteThatWasWiped(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	l.awaitSaved(campServer)
	l.must(l.Cut("camp-1"))
	l.submit(l.at(campServer), bookTender("e41:1"))
	l.awaitResult(campLaptop, "e41:1", "tentative booked T-14/0")
	l.shutDown(campLaptop) // whose copy stands for that in a backup
	l.shutDown(campServer)
	l.must(l.Wipe(campServer))
	l.must(l.Heal("camp-1"))
	for range 2 {
		l.start(campServer)
		l.awaitStatus(campServer, "ready", func(s client.Status) bool { return s.Ready })
		if err := l.at(campServer).Backup(t.Context(), io.Discard); err == nil || !strings.Contains(err.Error(), "writes.lost") {
			t.Fatalf("a backup gives %v", err)
		}
		l.user(campServer).expect("status", 0, "writes.lost")
		eventually(t, func() error {
			if out, _ := l.user("voter-1").command("replicas --problems").Output(); !strings.Contains(string(out), "lost with its data folder") {
				return fmt.Errorf("the voter lists %s", out)
			}
			return nil
		})
		l.shutDown(campServer)
	}
	l.start(campServer, campLaptop)
	l.awaitResult(campServer, "e41:1", "committed booked T-14/0")
	l.awaitStatus(campServer, "calm", func(s client.Status) bool { return s.Alarm == "" })
	l.must(l.at(campServer).Backup(t.Context(), io.Discard))
}

func TestReplicaServesWithoutAUsableMark(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	putBack := l.copyFolder(campServer)
	l.must(l.Cut("camp-1"))
	path := l.markPath(campServer)
	for _, c := range []struct {
		id    string
		spoil func() error
	}{
		{"deleted:1", func() error { return os.Remove(path) }}, // the operator's way out
		{"torn:1", func() error { return os.Truncate(path, 11) }},
		{"garbled:1", func() error { return os.WriteFile(path, []byte(strings.Repeat("x", 64)), 0o600) }},
		{"unwritable:1", func() error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o500)) }},
	} {
		l.submit(l.at(campServer), bookTender("before-"+c.id))
		putBack()
		l.must(c.spoil())
		l.start(campServer)
		crew := l.at(campServer)
		l.submit(crew, bookTender(c.id))
		l.expect(l.result(crew, c.id), "tentative booked T-14/0")
	}
}

// loseAWrite leaves the camp's server stopped, on an empty folder, after it alone had a write. It can reach the voter.
func (l *lab) loseAWrite() {
	l.must(l.Cut("camp-1"))
	l.submit(l.at(campServer), bookTender("e41:1"))
	l.shutDown(campServer)
	l.must(l.Wipe(campServer))
	l.must(l.Heal("camp-1"))
}

func (l *lab) startUntilReady(name string) {
	l.start(name)
	l.awaitStatus(name, "ready", func(s client.Status) bool { return s.Ready })
}

func TestALossOfWritesIsRememberedUntilItsFileIsDeleted(t *testing.T) {
	long.Only(t)
	for name, end := range map[string]func(*lab, string) error{"killed": (*lab).Kill, "wiped again": (*lab).Wipe} {
		t.Run(name, func(t *testing.T) {
			l := up(t, cluster.Spec{Voters: 1, Camps: 1})
			l.awaitSaved(campServer)
			l.loseAWrite()
			l.startUntilReady(campServer)
			l.must(end(l, campServer))
			l.startUntilReady(campServer)
			if err := l.at(campServer).Backup(t.Context(), io.Discard); err == nil || !strings.Contains(err.Error(), "writes.lost") {
				t.Fatalf("a backup gives %v", err)
			}
			l.shutDown(campServer)
			l.must(os.Remove(filepath.Join(l.identityDir(campServer), "writes.lost")))
			l.startUntilReady(campServer)
			l.must(l.at(campServer).Backup(t.Context(), io.Discard))
		})
	}
}
