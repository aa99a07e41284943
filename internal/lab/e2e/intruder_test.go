package e2e

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"emberline/internal/parcel"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// laptopKey enrols a laptop that the lab doesn't run, so that the test can pose as it.
func (l *lab) laptopKey(name string) *trust.Identity {
	l.t.Helper()
	id, err := l.authority().Enrol(name, trust.Laptop)
	l.must(err)
	return id
}

// dialAs shakes hands at a replica's port for peers, and says nothing.
func (l *lab) dialAs(id *trust.Identity, name string) net.Conn {
	l.t.Helper()
	conn, err := tls.Dial("tcp", l.replica(name).Peer, id.ClientTLS())
	l.must(err)
	return conn
}

func frames(messages ...wire.Message) (data []byte) {
	encoder := wire.NewEncoder()
	for _, m := range messages {
		data = append(data, framed(encoder.Encode(m))...)
	}
	return data
}

func framed(frame []byte) []byte {
	return append(binary.AppendUvarint(nil, uint64(len(frame))), frame...)
}

// drip keeps a connection from falling silent, and reports when the replica has ended it.
func drip(conn net.Conn, data []byte) <-chan struct{} {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for _, err := conn.Write(data); err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = conn.Write(data)
		}
	}()
	return ended
}

func (l *lab) expectHangUp(conn net.Conn, attack string, data []byte) {
	l.t.Helper()
	defer conn.Close()
	l.limit(conn)
	_, err := conn.Write(data)
	l.must(err)
	l.awaitHangUp(conn, attack)
}

func (l *lab) expectHangUpDespiteHeartbeats(conn net.Conn, attack string, data []byte) {
	l.t.Helper()
	defer conn.Close()
	l.limit(conn)
	if _, err := conn.Write(data); err == nil {
		drip(conn, frames(wire.Status{}))
	}
	l.awaitHangUp(conn, attack)
}

// limit makes all that follows on a connection end within the tests' patience.
func (l *lab) limit(conn net.Conn) {
	l.t.Helper()
	l.must(conn.SetDeadline(time.Now().Add(patience)))
}

// awaitHangUp reads to the end of a connection, which must come before its limit.
func (l *lab) awaitHangUp(conn net.Conn, attack string) {
	l.t.Helper()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		l.t.Fatalf("the connection outlived %s", attack)
	}
}

// parcelBy returns a file that is well sealed, whatever fill puts in it.
func (l *lab) parcelBy(id *trust.Identity, kind parcel.Kind, fill func(add func([]byte) error) error) []byte {
	var file bytes.Buffer
	w := parcel.NewWriter(&file, kind, id)
	l.must(fill(w.Add))
	l.must(w.Close())
	return file.Bytes()
}

func (l *lab) carriedBy(id *trust.Identity, messages ...wire.Message) []byte {
	return l.parcelBy(id, parcel.Carry, func(add func([]byte) error) error {
		encoder := wire.NewEncoder()
		for _, m := range messages {
			l.must(add(encoder.Encode(m)))
		}
		return nil
	})
}
