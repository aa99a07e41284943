package main

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"
)

func TestLoggingNeverWaitsForItsReader(t *testing.T) {
	const lines = 5000
	paused, terminal := io.Pipe()
	dropped := 0
	q := &logQueue{out: terminal, report: func(n int) { dropped += n }}
	for i := range lines {
		fmt.Fprintf(q, "%01000d\n", i)
	}
	if q.flush(time.Millisecond) {
		t.Error("it claims to have written what nobody has read")
	}
	go func() {
		q.flush(time.Hour)
		terminal.Close()
	}()
	shown, _ := io.ReadAll(paused)
	if n := bytes.Count(shown, []byte("\n")); dropped == 0 || n+dropped != lines || len(shown) != n*1001 {
		t.Errorf("of %d lines, %d were shown in %d bytes, and %d reported as dropped", lines, n, len(shown), dropped)
	}
}
