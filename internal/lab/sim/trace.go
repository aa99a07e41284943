package sim

import (
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/commit/quorum"
	"emberline/internal/wire"
)

// A trace sums up a run in a hash and, if asked, tells it in words.
type trace struct {
	out      io.Writer // nil if nobody is reading
	messages bool
	now      *time.Duration
	hash     *xxhash.Digest
}

func newTrace(opts Options, now *time.Duration) *trace {
	return &trace{out: opts.Trace, messages: opts.Trace != nil && opts.Messages, now: now, hash: xxhash.New()}
}

func (t *trace) step() { t.number(uint64(*t.now)) }

func (t *trace) number(n uint64) {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], n)
	t.bytes(b[:])
}

func (t *trace) bytes(b []byte) { _, _ = t.hash.Write(b) } // it never fails

func (t *trace) printf(who, format string, args ...any) {
	if t.out != nil {
		fmt.Fprintf(t.out, "%9.4f  %-18s %s\n", t.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

// detailf is for what happens too often to be told unasked.
func (t *trace) detailf(who, format string, args ...any) {
	if t.messages {
		t.printf(who, format, args...)
	}
}

func (t *trace) received(to, from string, m wire.Message) {
	if !t.messages {
		return
	}
	switch m := m.(type) {
	case wire.Group:
		t.printf(to, "< %s: %d bytes for the commit group", from, len(m))
	case wire.Config:
		roster, _ := quorum.DecodeRoster(m.Roster) // most have none
		t.printf(to, "< %s: members %+v, %d sealers, roster %+v", from, m.Members, len(m.Sealers), roster)
	case wire.Writes:
		if writes := writesIn(m); len(writes) > 0 {
			t.printf(to, "< %s: %d of %T, %v to %v", from, len(writes), m, writes[0].Name, writes[len(writes)-1].Name)
		}
	case wire.Commits:
		t.printf(to, "< %s: commits %d to %d", from, m.First, m.Last())
	case wire.Receipts:
		t.printf(to, "< %s: %d receipts, of commits %d to %d", from, len(m.List), m.List[0].Commit, m.Last())
	case wire.Status:
		beacon, head := m.Beacon, m.Head
		m.Beacon, m.Head = nil, nil // or their addresses would be printed
		t.printf(to, "< %s: %T%+v, beacon %v, head %v", from, m, m, beacon, head)
	default:
		t.printf(to, "< %s: %T%+v", from, m, m)
	}
}

// logger returns a replica's log, which is part of the trace.
func (t *trace) logger(who string) *slog.Logger {
	if t.out == nil {
		return slog.New(slog.DiscardHandler)
	}
	level := slog.LevelInfo
	if t.messages {
		level = slog.LevelDebug
	}
	dropTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return a
	}
	return slog.New(slog.NewTextHandler(logWriter{t, who}, &slog.HandlerOptions{Level: level, ReplaceAttr: dropTime}))
}

type logWriter struct {
	trace *trace
	who   string
}

func (w logWriter) Write(line []byte) (int, error) {
	w.trace.printf(w.who, "%s", strings.TrimSpace(string(line)))
	return len(line), nil
}
