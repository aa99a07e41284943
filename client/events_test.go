package client

import (
	"bufio"
	"bytes"
	"testing"
)

func FuzzReadEvent(f *testing.F) {
	f.Add([]byte(": alive\n\nid: 7\nevent: final\ndata: {\"id\":\"e41:1\",\"slots\":[{\"start\":\"2027-08-03T14:00:00Z\"}]}\n\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		lines := bufio.NewScanner(bytes.NewReader(stream))
		for range len(stream) + 1 {
			if _, err := readEvent(lines); err != nil {
				return
			}
		}
		t.Fatal("more events than bytes")
	})
}
