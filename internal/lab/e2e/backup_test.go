package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/long"
)

func (l *lab) restore(name string, backup []byte) (output string, err error) {
	file := filepath.Join(l.t.TempDir(), "backup")
	l.must(os.WriteFile(file, backup, 0o600))
	out, err := exec.Command(emberline, "--home", l.t.TempDir(), "restore", file,
		"--data", l.replica(name).Dir, "--identity", l.identityDir(name)).CombinedOutput()
	return string(out), err
}

// Writes keep moving from the tail to the history while the backups are taken. Each backup
// is then restored where no peer could make up for a write that it had lost.
func TestBackupHoldsEveryAcknowledgedWrite(t *testing.T) {
	long.Only(t)
	const camp, rounds, batch = "camp-1-server", 3, 20
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, KeepLog: 100})
	flights := bookFlights("camp", 9000)
	var acknowledged atomic.Int64
	loaded := make(chan error, 1)
	go func() {
		defer close(loaded)
		for crew, n := l.at(camp), 0; n < len(flights); n += batch {
			if _, err := crew.SubmitBatch(t.Context(), flights[n:n+batch]); err != nil {
				loaded <- err
				return
			}
			acknowledged.Add(batch)
		}
	}()
	var backups [rounds]bytes.Buffer
	var before [rounds]int64
	for i := range backups {
		eventually(t, func() error {
			if before[i] = acknowledged.Load(); before[i] < int64((i+1)*len(flights)/(rounds+1)) {
				return fmt.Errorf("only %d writes are acknowledged", before[i])
			}
			return nil
		})
		l.must(l.at(camp).Backup(t.Context(), &backups[i]))
	}
	l.must(<-loaded)
	l.settle()

	l.must(l.Cut("camp-1"))
	for i := range backups {
		l.must(l.Wipe(camp))
		l.must(os.Remove(l.markPath(camp))) // or it would rightly refuse to show an old backup
		if output, err := l.restore(camp, backups[i].Bytes()); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		l.start(camp)
		eventually(t, func() error { _, err := os.Stat(l.markPath(camp)); return err })
		// The replica notes a step later that it has had a mark. So stop it as the guide says, once it has run for a while.
		time.Sleep(time.Second)
		l.shutDown(camp)
		l.must(os.Remove(l.markPath(camp))) // only a mark that goes after the restore is the operator's word
		l.start(camp)
		l.result(l.at(camp), flights[before[i]-1].ID)
		if s := l.status(camp); int64(s.Commit)+int64(s.Tentative) < before[i]+int64(len(fleet())) {
			t.Fatalf("backup %d followed %d writes, but gives %+v", i, before[i], s)
		}
	}
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(flights...)
}

func TestRestoreRefusals(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	var backup bytes.Buffer
	l.must(l.at("voter-1").Backup(t.Context(), &backup))
	expect := func(name string, file []byte, words string) {
		t.Helper()
		if output, err := l.restore(name, file); err == nil || !strings.Contains(output, words) {
			t.Errorf("%v: the output lacks %q:\n%s", err, words, output)
		}
	}
	expect("voter-1", backup.Bytes(), "already a data folder")
	l.must(l.Wipe("camp-1-server"))
	expect("camp-1-server", backup.Bytes(), "another replica")
	expect("camp-1-server", backup.Bytes()[:backup.Len()-1], "damaged")
	expect("camp-1-server", l.writeCarried("voter-1"), "not an Emberline backup")
	l.start("camp-1-server")
	l.settle()
}
