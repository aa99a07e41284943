package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/commit/quorum"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/trust"
)

// The simulation has a shell of its own, and a killed process keeps its page cache. So
// only these tests are sure to see this shell speak before a sync has ended.

// A sound node stays silent for ever, so on a slow machine this can only hide a bug.
const silence = 300 * time.Millisecond

func TestNoAcknowledgementBeforeTheWriteIsSynced(t *testing.T) {
	n, writes, _ := startLoneVoter(t)
	release := writes.hold(t)
	expectOnlyAfter(t, release, func() error { return submit(t.Context(), n, "e41:2") })
}

func TestNoCommitBeforeTheVoteIsSynced(t *testing.T) {
	n, _, history := startLoneVoter(t)
	release := history.hold(t)
	if err := submit(t.Context(), n, "e41:2"); err != nil {
		t.Fatal(err)
	}
	expectOnlyAfter(t, release, func() error {
		n.AwaitCommit(t.Context(), "e41:2", "")
		return t.Context().Err()
	})
}

func TestAChangeOfTheGroupWaitsForTheDiskToBeRead(t *testing.T) {
	n, _, history := startLoneVoter(t)
	n.Close()
	cfg := n.cfg
	cfg.open = func(string, *trust.Identity, int) (_ *store.Folder, err error) {
		folder := store.Folder{Tail: n.shell.Load().folder.Tail}
		folder.History, err = store.OpenHistory(history, keepAll)
		history.onRead.Store(new(func() { time.Sleep(loadPatience + 100*time.Millisecond) }))
		return &folder, err
	}
	n, err := Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	if err := n.ChangeGroup(t.Context(), commit.Promote, "nobody", nil); !errors.Is(err, commit.ErrNoMember) {
		t.Fatalf("the group was not asked: %v", err)
	}
}

func expectOnlyAfter(t *testing.T, release func(), call func() error) {
	t.Helper()
	answered := make(chan error, 1)
	go func() { answered <- call() }()
	select {
	case err := <-answered:
		t.Fatalf("answered (error: %v) while the sync was still under way", err)
	case <-time.After(silence):
	}
	release()
	if err := <-answered; err != nil {
		t.Fatal(err)
	}
}

// A slowDisk can keep its syncs and its reads from ending.
type slowDisk struct {
	storetest.Memory
	gate   sync.RWMutex
	onRead atomic.Pointer[func()]
}

func (d *slowDisk) Scan(from, to string, limit int) ([]store.Pair, error) {
	if f := d.onRead.Load(); f != nil {
		(*f)()
	}
	return d.Memory.Scan(from, to, limit)
}

func (d *slowDisk) Commit(edits []store.Edit) error {
	d.gate.RLock()
	defer d.gate.RUnlock()
	return d.Memory.Commit(edits)
}

func (d *slowDisk) hold(t *testing.T) (release func()) {
	d.gate.Lock()
	release = sync.OnceFunc(d.gate.Unlock)
	t.Cleanup(release)
	return release
}

// startLoneVoter returns a primary that has committed one write, and its two stores.
func startLoneVoter(t *testing.T) (n *Node, writes, history *slowDisk) {
	t.Parallel()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	writes, history = new(slowDisk), new(slowDisk)
	authority, err := trust.NewAuthority()
	check(err)
	cfg := Config{Dir: t.TempDir(), Site: "office", Listen: "127.0.0.1:0", KeyDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	cfg.Identity, err = authority.Enrol("voter", "voter")
	check(err)

	var folder store.Folder
	folder.Tail, err = store.OpenTail(writes)
	check(err)
	folder.History, err = store.OpenHistory(history, keepAll)
	check(err)
	folder.History.SaveGroup(commit.Genesis(quorum.FirstRoster(VoterOf(cfg.Identity))))
	_, _, err = folder.History.Flush()
	check(err)
	cfg.open = func(string, *trust.Identity, int) (*store.Folder, error) { return &folder, nil }

	n, err = Start(cfg)
	check(err)
	t.Cleanup(func() { check(n.Close()) })
	check(submit(t.Context(), n, "e41:1"))
	n.AwaitCommit(t.Context(), "e41:1", "")
	return n, writes, history
}

func submit(ctx context.Context, n *Node, id string) error {
	cancel := booking.Request{Op: booking.Cancel, Booking: "e40:1"}
	_, err := n.Submit(ctx, &replica.WriteCall{Writes: []replica.Write{{ID: id, Request: &cancel}}, Session: new(session.Session)})
	return err
}

func TestStatusAnswersAndRaisesAnAlarmWhileASyncHangs(t *testing.T) {
	n, writes, _ := startLoneVoter(t)
	release := writes.hold(t)
	saved := make(chan error)
	go func() { saved <- submit(t.Context(), n, "e41:2") }()
	for deadline := time.Now().Add(time.Minute); n.Status().Refusing == ""; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the status is %+v", n.Status())
		}
	}
	if s := n.Status(); s.Alarm != s.Refusing {
		t.Errorf("the alarm is %q", s.Alarm)
	}
	release()
	if err := <-saved; err != nil || n.Status().Alarm != "" {
		t.Errorf("once the disk answers, the write gives %v, and the alarm is %q", err, n.Status().Alarm)
	}
}
