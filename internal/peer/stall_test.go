package peer

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"emberline/internal/trust"
)

// dialPipe returns a voter's end of a connection in memory, and the camp's end of its TLS.
func dialPipe(t *testing.T) (*Conn, io.Reader) {
	authority := must(trust.NewAuthority())
	near, far := net.Pipe()
	t.Cleanup(func() { _ = errors.Join(near.Close(), far.Close()) })
	camp := tls.Client(far, must(authority.Enrol("camp", "camp")).ClientTLS())
	shaken := make(chan error)
	go func() { shaken <- camp.Handshake() }()
	voter := must(NewTransport(must(authority.Enrol("voter", "voter")), Options{}).Answer(t.Context(), near))
	if err := <-shaken; err != nil {
		t.Fatal(err)
	}
	return voter, camp
}

// A range can't be sent in parts, and one of long notes takes a thin link minutes.
func TestAFrameMayTakeAnyTimeWhileItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, seconds = 16 << 10, 3 * int(stallMax/time.Second)
		voter, camp := dialPipe(t)
		go func() {
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = io.CopyN(io.Discard, camp, bytesPerSecond)
			}
		}()
		if err := voter.Send(make([]byte, seconds*bytesPerSecond)); err != nil {
			t.Error(err)
		}
		voter.Close()
		time.Sleep(time.Minute) // for the reader to end
	})
}

func TestAPeerThatTakesNothingIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter, _ := dialPipe(t)
		began := time.Now()
		if err := voter.Send([]byte("unread")); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != stallMax {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
