package e2e

import (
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
	"emberline/internal/store"
)

// Free space on a small disk, on either side of the two limits that its reserve sets.
const (
	diskSize = 64 << 20
	reserve  = 32 << 20

	plenty = diskSize
	low    = reserve / 2
	full   = reserve / 16
)

// A disk is one replica's, with as much room as the test leaves it. Where the test may
// mount a tmpfs, it really fills up. Elsewhere the replica is restarted with a reserve
// that stands in the same proportion to the space that there is.
type disk struct {
	l       *lab
	replica cluster.Replica
	mounted bool
}

// smallDisk restarts a replica on a disk of its own, with the data that it had.
func (l *lab) smallDisk(name string, reserve uint64) *disk {
	l.t.Helper()
	d := &disk{l: l, replica: l.replica(name)}
	l.must(l.Kill(name))
	backup := l.t.TempDir()
	l.must(os.CopyFS(backup, os.DirFS(d.replica.Dir)))
	output, err := exec.Command("mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", diskSize), "tmpfs", d.replica.Dir).CombinedOutput()
	if d.mounted = err == nil; d.mounted {
		l.t.Cleanup(func() { l.must(errors.Join(l.Kill(name), exec.Command("umount", "-l", d.replica.Dir).Run())) })
		l.must(os.CopyFS(d.replica.Dir, os.DirFS(backup)))
		l.must(l.SetReserve(name, reserve))
	} else {
		l.t.Logf("no tmpfs: %v: %s", err, output)
	}
	l.start(name)
	l.settle()
	return d
}

// leave makes this many bytes free. The ballast grows or shrinks in place: if it were gone
// for a moment, the replica might see the room and take it.
func (d *disk) leave(bytes uint64) {
	l := d.l
	l.t.Helper()
	free, err := store.FreeBytes(d.replica.Dir)
	l.must(err)
	if !d.mounted {
		l.must(l.Kill(d.replica.Name))
		l.must(l.SetReserve(d.replica.Name, free/bytes*reserve))
		l.start(d.replica.Name)
		return
	}
	ballast, err := os.OpenFile(filepath.Join(d.replica.Dir, "ballast"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	l.must(err)
	defer ballast.Close()
	if free > bytes {
		if _, err := ballast.Write(make([]byte, free-bytes)); bytes > 0 {
			l.must(err)
		}
		return
	}
	info, err := ballast.Stat()
	l.must(err)
	l.must(ballast.Truncate(max(info.Size()-int64(bytes-free), 0)))
}

func (d *disk) runLow() {
	d.l.t.Helper()
	d.leave(low)
	d.l.awaitStatus(d.replica.Name, "low on space", func(s client.Status) bool { return strings.Contains(s.Stalled, "disk is nearly full") })
}

func TestACarriedFileThatMayLackLaptopsWritesSaysSo(t *testing.T) {
	const server = "camp-1-server"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	d, u := l.smallDisk(server, reserve), l.user(server)
	u.expect("carry write before.carry", 0, "^$|^Wrote[^\n]*\n$")
	d.runLow()
	u.expect("carry write after.carry", 0, "may lack those of the other machines in camp-1")
}

func TestFullDiskGivesUpOthersDataBeforeItsOwnWrites(t *testing.T) {
	const laptop = "camp-1-laptop-1"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	d := l.smallDisk(laptop, reserve)
	crew, server := l.at(laptop), l.at("camp-1-server")

	d.runLow()
	stoppedAt := l.status(laptop).Commit
	l.submit(crew, bookTender("e41:1"))
	l.awaitResult("voter-1", "e41:1", "committed booked T-14/0")
	others := bookFlights("airbase", 500)
	l.submitAll(server, others)
	l.settle("voter-1", "camp-1-server")
	if s := l.status(laptop); s.Commit != stoppedAt || s.Tentative != 1 {
		t.Fatalf("at commit %d the laptop had only room for its one write, yet: %+v", stoppedAt, s)
	}

	d.leave(full)
	accepted := append(others, bookTender("e41:1"))
	var refused client.Write
	eventually(t, func() error {
		refused = bookTender(fmt.Sprint("late:", len(accepted)))
		_, err := crew.Submit(t.Context(), refused)
		if errors.Is(err, client.ErrDiskFull) {
			return nil
		}
		l.must(err)
		accepted = append(accepted, refused)
		return errors.New("a full disk still takes writes")
	})
	l.expect(l.result(crew, "e41:1"), "tentative booked T-14/0")

	d.leave(plenty)
	l.expectCommittedOnce(accepted...)
	if _, effects := l.history(laptop); effects[refused.ID] > 0 {
		t.Errorf("%s got 507, yet was stored", refused.ID)
	}
	l.submit(crew, refused)
	l.expectCommittedOnce(refused)
}

func TestPrimaryLowOnSpaceDoesNotStallTheGroup(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 3, Camps: 1})
	const voter = "voter-1"
	d := l.smallDisk(voter, reserve)
	for primary := l.primary(); primary != voter; primary = l.primary() {
		l.must(l.Kill(primary))
		l.start(primary)
	}

	d.runLow()
	crew := l.at("camp-1-server")
	l.submit(crew, bookTender("e41:1"))
	l.expect(l.final(crew, "e41:1"), "committed booked T-14/0")
	l.submit(l.at(voter), bookTender("desk:1"))
	l.awaitResult("voter-2", "desk:1", "committed booked T-22/2")

	d.leave(plenty)
	l.expectCommittedOnce(bookTender("e41:1"), bookTender("desk:1"))
	l.expectToCount(voter)
}

func TestCampGoesRoundAServerThatIsLowOnSpace(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 2})
	d := l.smallDisk("camp-1-server", reserve)
	d.runLow()
	crew := l.at("camp-1-laptop-2")
	l.submit(crew, bookTender("e41:1"))
	l.expect(l.final(crew, "e41:1"), "committed booked T-14/0")
	l.awaitResult("camp-1-laptop-1", "e41:1", "committed booked T-14/0")

	d.leave(plenty)
	l.expectCommittedOnce(bookTender("e41:1"))
}

// With no reserve to warn it, the replica learns of the full disk from a failed write.
func TestDiskThatFillsUnnoticedNeverYieldsAFalseAcknowledgement(t *testing.T) {
	const server = "camp-1-server"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	d := l.smallDisk(server, 1)
	if !d.mounted {
		t.Skip("this takes a real small disk")
	}
	l.must(l.Cut("camp-1"))
	d.leave(512 << 10)

	var acknowledged []client.Write
	var err error
	for batch := range slices.Chunk(bulkyFlights("helitack", client.BatchMax), 20) {
		if _, err = l.at(server).SubmitBatch(t.Context(), batch); err != nil {
			break
		}
		acknowledged = append(acknowledged, batch...)
	}
	if err == nil || len(acknowledged) == 0 {
		t.Fatalf("%d writes were acknowledged, and then: %v", len(acknowledged), err)
	}
	l.awaitStatus(server, "refusing writes", func(s client.Status) bool { return s.Refusing != "" })
	// It has had no room since, so all that it has acknowledged must be on the disk already.
	l.must(l.Kill(server))
	l.start(server)

	d.leave(plenty)
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(acknowledged...)
}
