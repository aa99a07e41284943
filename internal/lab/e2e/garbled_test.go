//go:build unix

package e2e

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"testing"

	"emberline/internal/lab/cluster"
	"emberline/internal/release"
	"emberline/internal/wire"
)

// awaitFrame returns the first frame of a connection that holds a T.
func awaitFrame[T wire.Message](l *lab, conn net.Conn) (frame []byte, m T) {
	l.t.Helper()
	in, decoder := bufio.NewReader(conn), wire.NewDecoder()
	for {
		size, err := binary.ReadUvarint(in)
		l.must(err)
		frame = make([]byte, size)
		_, err = io.ReadFull(in, frame)
		l.must(err)
		next, err := decoder.Decode(frame)
		l.must(err)
		if m, ok := next.(T); ok {
			return frame, m
		}
	}
}

func TestTheLinkAfterABadFrameUsesThePlainForm(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	l.submit(l.at("voter-1"), bookTender("desk:1"))
	l.final(l.at("voter-1"), "desk:1")
	truck := l.laptopKey("truck")
	greeting := frames(wire.Hello{Build: release.This(), Self: wire.Member{Name: truck.Name, Role: wire.Laptop, Site: "far"}}, wire.Have{}, wire.Status{Follow: true})
	open := func(data []byte) net.Conn {
		conn := l.dialAs(truck, "voter-1")
		t.Cleanup(func() { conn.Close() })
		l.limit(conn)
		_, err := conn.Write(data)
		l.must(err)
		return conn
	}
	plainKind := wire.NewEncoder().Encode(wire.Commits{})[0]

	first := open(greeting)
	if frame, _ := awaitFrame[wire.Commits](l, first); frame[0] == plainKind {
		t.Fatal("a far link begins in the plain form")
	}
	l.expectHangUp(first, "word of a bad frame", frames(wire.Garbled{}))
	if frame, m := awaitFrame[wire.Commits](l, open(greeting)); frame[0] != plainKind || m.First != 1 {
		t.Errorf("the next link gets commit %d in a frame of kind %d", m.First, frame[0])
	}

	columns := (&wire.Encoder{Far: true}).Encode(wire.Writes{{ID: "a:1", Body: "body"}})
	awaitFrame[wire.Garbled](l, open(append(greeting, framed(columns[:len(columns)-1])...)))
}
