package node

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/replica"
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
		results, err = n.Submit(t.Context(), new(replica.Session), []replica.Submission{{ID: "a:1", Body: r.Encode(), Token: token}}, 5*time.Second)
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
	must(0, Found(cfg.Dir, cfg.KeyDir, cfg.Identity, commit.FirstRoster(VoterOf(cfg.Identity))))
	voter := must(Start(cfg))
	cfg.Dir, cfg.KeyDir, cfg.Join, cfg.Identity = t.TempDir(), "", []string{voter.shell.Load().replica.Self.Addr}, must(authority.Enrol("laptop", "laptop"))
	n := must(Start(cfg))
	defer n.Close()
	must(0, submit(t.Context(), voter, "e41:1"))
	must(0, errors.Join(n.Read(t.Context(), &replica.Session{Commit: 1}, replica.Tentative, func(state.Reader) {}), voter.Close()))

	book := booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: state.Window{Start: 60, End: 120}}}}
	began := time.Now()
	answer := startOverDuringAWait(t, authority, n, book, func() {})
	if waited, copies := time.Since(began), n.Status().Tentative; copies != 1 || answer.Cause != state.CauseUnknownResource || waited < 5*time.Second {
		t.Errorf("after %v there are %d copies, and the answer is %+v", waited, copies, answer)
	}
}
