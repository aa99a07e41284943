package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit/quorum"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/store"
	"emberline/internal/trust"
)

// startOverDuringAWait has a laptop start over while a client waits for a write's commit, and returns that client's answer.
func startOverDuringAWait(t *testing.T, authority *trust.Authority, n *Node, r booking.Request, meanwhile func()) replica.Result {
	token := must(authority.Token("e41", trust.Admin, time.Now().Add(time.Hour)))
	r.By = n.cfg.Identity.Author(must(n.cfg.Identity.Verify(token)))
	var results []replica.Result
	answered := make(chan error, 1)
	go func() {
		var err error
		results, err = n.Submit(t.Context(), &replica.WriteCall{Writes: []replica.Write{{ID: "a:1", Request: &r}}, Token: token, Session: new(session.Session), Wait: 5 * time.Second})
		answered <- err
	}()
	sh := n.shell.Load()
	sh.poll(t.Context(), func(replica.Reporter) (bool, error) { return len(sh.awaited) > 0, nil }) // it is on disk now
	meanwhile()
	sh.fail(fmt.Errorf("%w: test", store.ErrDamaged))
	if err := <-answered; err != nil {
		t.Fatalf("a stored write was refused: %v", err)
	}
	return results[0]
}

func TestStoredWriteIsNotRefusedAfterStartingOver(t *testing.T) {
	authority := must(trust.NewAuthority())
	n := startLaptop(t, authority)
	defer n.Close()
	startOverDuringAWait(t, authority, n, booking.Request{Op: booking.Cancel, Booking: "e40:1"}, func() {
		n.cfg.Reserve = 1 << 62 // the next shell finds the disk full
	})
}

func TestAWaitingWriteIsNotStoredAgainAfterStartingOver(t *testing.T) {
	authority := must(trust.NewAuthority())
	cfg := Config{Dir: t.TempDir(), KeyDir: t.TempDir(), Site: "office", Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
	cfg.Identity = must(authority.Enrol("voter", "voter"))
	must(0, Found(cfg.Dir, cfg.KeyDir, cfg.Identity, quorum.FirstRoster(VoterOf(cfg.Identity))))
	voter := must(Start(cfg))
	cfg.Dir, cfg.KeyDir, cfg.Join, cfg.Identity = t.TempDir(), "", []string{voter.shell.Load().replica.Self.Addr}, must(authority.Enrol("laptop", "laptop"))
	n := must(Start(cfg))
	defer n.Close()
	must(0, submit(t.Context(), voter, "e41:1"))
	must(0, errors.Join(n.Read(t.Context(), &session.Session{Commit: 1}, replica.Tentative, func(state.Reader) {}), voter.Close()))

	book := booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{Start: 60, End: 120}}}}
	began := time.Now()
	answer := startOverDuringAWait(t, authority, n, book, func() {})
	if waited, copies := time.Since(began), n.Status().Tentative; copies != 1 || answer.Cause != schema.CauseUnknownResource || waited < 5*time.Second {
		t.Errorf("after %v there are %d copies, and the answer is %+v", waited, copies, answer)
	}
}

// laptopWithAHeldSync has a write under way, which is accepted and can't be saved until the release.
func laptopWithAHeldSync(ctx context.Context, t *testing.T, s *session.Session) (n *Node, disk *atomic.Pointer[slowDisk], release func(), answered chan error) {
	authority, disk, answered := must(trust.NewAuthority()), new(atomic.Pointer[slowDisk]), make(chan error, 1)
	disk.Store(new(slowDisk))
	cfg := Config{Dir: t.TempDir(), Site: "camp", Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler), Identity: must(authority.Enrol("laptop", "laptop"))}
	cfg.open = func(dir string, id *trust.Identity, keepLog int) (*store.Folder, error) {
		folder := must(openFolder(dir, id, keepLog))
		folder.Tail = must(store.OpenTail(disk.Load()))
		return folder, nil
	}
	n = must(Start(cfg))
	t.Cleanup(func() { n.Close() })
	release = disk.Load().hold(t)
	token := must(authority.Token("e41", trust.Crew, time.Now().Add(time.Hour)))
	cancel := booking.Request{Op: booking.Cancel, Booking: "e40:1", By: cfg.Identity.Author(must(cfg.Identity.Verify(token)))}
	go func() {
		_, err := n.Submit(ctx, &replica.WriteCall{Writes: []replica.Write{{ID: "a:1", Request: &cancel}}, Token: token, Session: s})
		answered <- err
	}()
	for n.Status().Tentative == 0 {
		time.Sleep(time.Millisecond)
	}
	return n, disk, release, answered
}

func TestASessionDoesNotWaitForAWriteThatWasNeverSaved(t *testing.T) {
	var s session.Session
	ctx, giveUp := context.WithCancel(t.Context())
	_, _, _, answered := laptopWithAHeldSync(ctx, t, &s)
	giveUp()
	if err := <-answered; err == nil || len(s.Writes) != 0 || len(s.GivenUp) != 1 {
		t.Errorf("the answer is %v, with the session %+v", err, s)
	}
}

func TestAWriteThatIsUnsavedAtAStartIsOnDiskOnceBeforeItsAnswer(t *testing.T) {
	for _, lost := range []bool{false, true} {
		var s session.Session
		n, disk, release, answered := laptopWithAHeldSync(t.Context(), t, &s)
		if lost {
			disk.Store(new(slowDisk))
		}
		n.shell.Load().fail(store.ErrSpillFileLost)
		release()
		must(0, <-answered)
		saved := must(must(store.OpenTail(disk.Load())).Load())
		if len(saved) != 1 || !slices.Equal(s.Writes, []bayou.Name{saved[0].Name}) {
			t.Errorf("with the first copy lost (%t), the disk has %d, and the session is %+v", lost, len(saved), s)
		}
	}
}
