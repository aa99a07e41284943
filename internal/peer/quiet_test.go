package peer

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func quietPair(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := Listen("127.0.0.1:0", AutoCongestion)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if dialed, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if accepted, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return quiet(dialed), quiet(accepted)
}

func TestQuietConnCarriesMoreThanItsBuffersHold(t *testing.T) {
	from, to := quietPair(t)
	sent := make([]byte, 16<<20)
	rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		defer from.Close()
		_, _ = from.Write(sent) // a failure shows as missing bytes
	}()
	if got, err := io.ReadAll(to); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("received %d of %d bytes: %v", len(got), len(sent), err)
	}
}

func TestQuietConnHonoursDeadlinesAndClose(t *testing.T) {
	conn, _ := quietPair(t)
	if err := conn.SetReadDeadline(time.Now().Add(10 * time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline gave %v", err)
	}
	time.AfterFunc(10*time.Millisecond, func() { conn.Close() })
	if _, err := conn.Write(make([]byte, 64<<20)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write that nobody reads gave %v after Close", err)
	}
}
