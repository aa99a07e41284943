package peer

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"runtime"
	"testing"

	"emberline/internal/wire"
)

func connReading(stream []byte) *Conn {
	return &Conn{in: bufio.NewReader(bytes.NewReader(stream)), decoder: wire.NewDecoder()}
}

func appendMessage(stream []byte, m wire.Message) []byte {
	return wire.NewEncoder().AppendFrame(stream, m)
}

func TestAClaimedSizeCostsNoMemory(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err := connReading(binary.AppendUvarint(nil, wire.FrameMax)).Receive()
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > wire.FrameMax/16 {
		t.Errorf("a frame that never came took %d bytes, and gave %v", spent, err)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(appendMessage(appendMessage(nil, wire.Hello{}), wire.Status{Commit: 7}))
	f.Add(appendMessage(nil, wire.Group("opaque")))
	f.Add(binary.AppendUvarint(nil, wire.FrameMax))
	f.Add(binary.AppendUvarint(nil, 1<<63))
	f.Fuzz(func(t *testing.T, stream []byte) {
		conn, left := connReading(stream), len(stream)
		for {
			m, size, err := conn.Receive()
			if err != nil {
				return
			}
			if left -= 1 + size; m == nil || left < 0 {
				t.Fatalf("got %v in a frame of %d bytes, with %d left", m, size, left)
			}
		}
	})
}
