package node

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/store"
	"emberline/internal/trust"
)

func TestStoredWriteIsNotRefusedAfterStartingOver(t *testing.T) {
	authority, _ := trust.NewAuthority()
	cfg := Config{Dir: t.TempDir(), Site: "camp", Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
	cfg.Identity, _ = authority.Enrol("laptop", "laptop")
	n, err := Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	token, _ := authority.Token("e41", trust.Admin, time.Now().Add(time.Hour))
	caller, err := cfg.Identity.Verify(token)
	if err != nil {
		t.Fatal(err)
	}
	cancel := booking.Request{Op: booking.Cancel, Booking: "e40:1", By: cfg.Identity.Author(caller)}
	answered := make(chan error, 1)
	go func() {
		_, err := n.Submit(t.Context(), new(replica.Session), []replica.Submission{{ID: "a:1", Body: cancel.Encode(), Token: token}}, 5*time.Second)
		answered <- err
	}()
	sh := n.shell.Load()
	sh.poll(t.Context(), func(replica.Reporter) (bool, error) { return len(sh.awaited) > 0, nil }) // it is on disk now
	n.cfg.Reserve = 1 << 62                                                                        // the next shell finds the disk full
	sh.fail(fmt.Errorf("%w: test", store.ErrDamaged))
	if err := <-answered; err != nil {
		t.Fatalf("a stored write was refused: %v", err)
	}
}
