package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/session"
)

// Such reads come by the thousand once an office is lost with writes that only it had.
func TestAReadThatLacksAWriteIsNotTriedAgainAtEveryCommit(t *testing.T) {
	n, _, _ := startLoneVoter(t)
	must(0, submit(t.Context(), n, "first"))
	read := func(ctx context.Context, s session.Session) (tries int, err error) {
		err = n.whenCaughtUp(ctx, func(sv *replica.Service) error {
			tries++
			_, err := sv.Read(&s, replica.Tentative)
			return err
		})
		return tries, err
	}
	const commits = 20
	lost, giveUp := context.WithCancel(t.Context())
	go func() {
		defer giveUp()
		for i := range commits {
			must(0, submit(t.Context(), n, string(rune('a'+i))))
		}
		must(read(t.Context(), session.Session{Commit: 1 + commits}))
	}()
	began := time.Now()
	tries, err := read(lost, session.Session{Writes: []bayou.Name{{Stream: 7, Seq: 1}}})
	if _, behind := errors.AsType[*replica.BehindError](err); !behind || tries > 2+int(time.Since(began)/commitsPatience) {
		t.Errorf("after %d tries in %v: %v", tries, time.Since(began), err)
	}
}
