package column_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/wire"
	"emberline/internal/wire/column"
)

// A link is one direction of a far connection.
type link struct {
	encoder wire.Encoder
	decoder wire.Decoder
}

// carry checks that messages arrive unchanged, and returns the bytes that they took.
func (l *link) carry(t *testing.T, messages ...wire.Message) (size int) {
	t.Helper()
	l.encoder.Far = true
	for i, want := range messages {
		frame := l.encoder.Encode(want)
		got, err := l.decoder.Decode(frame)
		clear(frame)
		if c, ok := got.(wire.Commits); ok {
			c.Packed = nil
			got = c
		}
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("message %d: sent %.300v, got %.300v, %v", i, fmt.Sprint(want), fmt.Sprint(got), err)
		}
		size += len(frame)
	}
	return size
}

// mixed returns n writes and then their commits in all forms, in messages of a given size.
func (w *workload) mixed(n, size int) []wire.Message {
	ws := w.writes(w.away, n, 1)
	var entries []bayou.Entry
	for _, write := range ws {
		e := w.decide(write)[w.rng.IntN(3)]
		if e.Form == bayou.Trimmed && w.rng.IntN(2) == 0 {
			e.Print = booking.Fingerprint(write.Body)
		}
		entries = append(entries, e)
	}
	return slices.Concat(asWrites(ws, size), asCommits(entries, size))
}

func TestTrafficArrivesUnchangedInMessagesOfAnySize(t *testing.T) {
	for _, w := range []*workload{season(2000), agency(t)} {
		var l link
		for size := 1; size <= bayou.RangeSize; size *= 2 {
			l.carry(t, w.mixed(max(size, 500), size)...)
		}
	}
}

func TestColumnsAreMuchSmallerThanRows(t *testing.T) {
	for _, w := range []*workload{season(2000), agency(t)} {
		messages, rows := asWrites(w.writes(w.away, 30_000, 1), 2048), 0
		for _, m := range messages {
			rows += len(wire.NewEncoder().Encode(m))
		}
		if columns := new(link).carry(t, messages...); columns > rows*6/10 {
			t.Errorf("%d bytes as columns, and %d as rows", columns, rows)
		}
	}
}

var oddIDs = []string{
	"", "0", "00", "007", "a:0", "a:01", "a:10", "a:", "x1y2", "order12", "a:18446744073709551615", "a:18446744073709551616",
	"123e4567-e89b-12d3-a456-426614174000", "123E4567-E89B-72D3-F456-426614174000", "123e4567-E89B-12d3-a456-426614174000",
	"ffffffff-ffff-7fff-bfff-ffffffffffff",
	"123e4567-e89b_12d3-a456-426614174000", "00000000-0000-0000-0000-000000000000", "\xff\x00", strings.Repeat("x", booking.IDMax),
}

func oddRequests(id string) []booking.Request {
	far := booking.Point{Lat: math.MinInt32, Lon: math.MaxInt32}
	needs := []booking.Need{
		{Window: booking.Window{Start: math.MaxUint32, End: 3}},
		{Resource: "?", Else: []booking.Fallback{
			{},
			{Resource: "?", Kind: "k", WithinM: math.MaxUint32, Near: &far, Tags: []string{"", "t"}, Where: "w", Shift: math.MinInt32},
		}},
	}
	return []booking.Request{
		{},
		{Needs: needs, Note: " two  spaces ", By: booking.Author{Name: id}},
		{Needs: needs[1:], Note: strings.Repeat(" ", booking.NoteMax), Crew: id},
		{Op: booking.Amend, Booking: id, Needs: needs},
		{Op: booking.Revoke, Revocation: booking.Revocation{Replica: booking.KeyID{3}, Issued: true}, Note: "left on a truck"},
		{Op: booking.Revoke, Revocation: booking.Revocation{Token: booking.KeyID{4}, Name: id, Before: 1 << 31}},
		{Op: booking.Cancel, Booking: id, By: booking.Author{Name: "someone"}},
		{Op: booking.Cancel, Booking: id, By: booking.Author{
			Name: "someone", Rights: booking.Admin, Issued: 1 << 31,
			Token: booking.Credential{ID: booking.KeyID{7: 1}, Issuer: booking.KeyID{2}}, Via: booking.Credential{ID: booking.KeyID{3}, Issuer: booking.KeyID{2}},
		}},
		{Op: booking.Put},
		{Op: booking.Put, Resource: booking.Resource{ID: id}},
		{Op: booking.Put, Resource: booking.Resource{ID: "?", Kind: id, At: far, Tags: []string{id}}},
	}
}

func TestOddWritesGoAsColumns(t *testing.T) {
	var ws []*bayou.Write
	for _, id := range oddIDs {
		for _, r := range oddRequests(id) {
			n := uint64(len(ws)) * 0x9e3779b97f4a7c15
			ws = append(ws, &bayou.Write{Name: bayou.Name{Stream: bayou.Stream(n % 3), Seq: n}, Stamp: bayou.Stamp(-n), ID: id, Body: r.Encode()})
		}
	}
	if _, ok := new(column.Encoder).AppendWrites(nil, ws); !ok {
		t.Error("refused")
	}
	new(link).carry(t, slices.Concat(asWrites(ws, len(ws)), asWrites(ws, 1))...)
}

func TestRetriesAreCheap(t *testing.T) {
	for _, w := range []*workload{season(0), agency(t)} {
		first := w.writes(w.away, 1000, 1)
		var both []*bayou.Write
		for batch := range slices.Chunk(first, 10) {
			original := batch[0]
			var r booking.Request
			if err := r.Decode(original.Body); err != nil {
				t.Fatal(err)
			}
			r.By = booking.Author{Name: "elsewhere"}
			name := bayou.Name{Seq: uint64(len(both) / 11)}
			both = append(append(both, batch...), &bayou.Write{Name: name, Stamp: batch[9].Stamp, ID: original.ID, Body: r.Encode()})
		}
		if more := new(link).carry(t, wire.Writes(both)) - new(link).carry(t, wire.Writes(first)); more > 100*6 {
			t.Errorf("100 retries took %d bytes", more)
		}
	}
}

func TestTimesInUUIDsAreCheap(t *testing.T) {
	size := func(version int) int {
		ws := make(wire.Writes, 1000)
		for i := range ws {
			millis := 0x0190_0000_0000 + int64(i)*700
			id := fmt.Sprintf("%08x-%04x-%d000-8000-%012x", millis>>16, millis&0xffff, version, i)
			ws[i] = &bayou.Write{ID: id, Body: new(booking.Request).Encode()}
		}
		return new(link).carry(t, ws)
	}
	if timed, random := size(7), size(4); timed > random-4*1000 {
		t.Errorf("%d bytes in version 7, and %d in version 4", timed, random)
	}
}

// One client books far more than is remembered of it, and cancels old and new bookings twice.
func TestTargetsOfABusyClientArriveUnchanged(t *testing.T) {
	var ws []*bayou.Write
	for i := range 30_000 {
		r := booking.Request{Needs: []booking.Need{{Resource: "T-1"}}}
		if i%10 >= 8 {
			r = booking.Request{Op: booking.Cancel, Booking: fmt.Sprint("a:", i/10*7919%i)}
		}
		ws = append(ws, &bayou.Write{ID: fmt.Sprint("a:", i), Body: r.Encode()})
	}
	new(link).carry(t, asWrites(ws, 2048)...)
}

func TestWhatColumnsRefuseGoesAsRows(t *testing.T) {
	w := season(0)
	long := (&booking.Request{Note: strings.Repeat("x", booking.NoteMax+1)}).Encode()
	large := (&booking.Request{Note: strings.Repeat("x ", booking.NoteMax/2), Crew: strings.Repeat("x", 200)}).Encode()
	var l link
	for _, entries := range [][]bayou.Entry{
		{{Body: "no request"}},
		{{Body: long}},
		{{Form: bayou.Notice, Verdict: "no verdict"}},
		slices.Repeat([]bayou.Entry{{Body: large}}, bayou.RangeSize),
	} {
		if _, ok := new(column.Encoder).AppendEntries(nil, entries); ok {
			t.Errorf("accepted %.80q", entries[0].Body)
		}
		l.carry(t, slices.Concat(w.mixed(50, 16), asCommits(entries, len(entries)), w.mixed(50, 16))...)
	}
}

func TestFullDictionariesStartAfresh(t *testing.T) {
	var l link
	first := wire.Writes{{Body: (&booking.Request{Crew: strings.Repeat("crew ", 40)}).Encode()}}
	unknown := l.carry(t, first)
	for batch := range 12 {
		ws := make(wire.Writes, 1024)
		for i := range ws {
			r := booking.Request{Crew: fmt.Sprint(batch, "/", i)}
			for word := range 10 {
				r.Note += fmt.Sprint(r.Crew, "/", word, " ")
			}
			ws[i] = &bayou.Write{ID: r.Crew, Body: r.Encode()}
		}
		l.carry(t, ws)
	}
	if again := l.carry(t, first); again < unknown/2 {
		t.Errorf("the first write took %d bytes, and is still remembered: now %d", unknown, again)
	}
}

func TestEveryCutOfAMessageIsRefused(t *testing.T) {
	w := season(0)
	for _, n := range []int{1, 60} {
		message, _ := new(column.Encoder).AppendWrites(nil, w.writes(w.away, n, 1))
		for cut := range message {
			if _, err := new(column.Decoder).Writes(message[:cut]); err == nil {
				t.Errorf("accepted %d of %d bytes", cut, len(message))
			}
		}
	}
}

func TestHostileMessagesAreRefused(t *testing.T) {
	const oneEntry, fresh, repeat, keptCode = 2, 1, 1, 4
	repeated := func(n uint64) []byte { return append(binary.AppendUvarint(nil, n<<3|repeat), 0) }
	for name, message := range map[string][]byte{
		"no model yet":       {0, 0},
		"too many entries":   append(binary.AppendUvarint(nil, (bayou.RangeSize+1)<<1|fresh), 0),
		"unknown column":     binary.AppendUvarint([]byte{fresh}, 1<<63),
		"unknown term":       {oneEntry | fresh, 1, 1 << 3, 9},
		"spare symbols":      slices.Concat([]byte{fresh, 1}, repeated(1)),
		"unknown method":     {oneEntry | fresh, 1, 1<<3 | 7, 0},
		"no code yet":        {oneEntry | fresh, 1, 1<<3 | keptCode, 1},
		"spare bits":         {fresh, 0, 0},
		"a huge column":      slices.Concat([]byte{fresh, 1}, repeated(1<<40)),
		"many large columns": slices.Concat([]byte{fresh, 0x7f}, slices.Repeat(repeated(3<<20), 7)),
	} {
		if _, err := new(column.Decoder).Entries(message); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// Damage reaches deeper than random input does, since most of the message still fits.
func TestDamagedMessagesDoNotPanic(t *testing.T) {
	w := season(0)
	for _, n := range []int{16, 128} {
		frame := (&wire.Encoder{Far: true}).Encode(w.mixed(n, n)[1])
		for range 1000 {
			damaged := slices.Clone(frame)
			damaged[w.rng.IntN(len(damaged))] ^= 1 << w.rng.IntN(8)
			_, _ = wire.NewDecoder().Decode(damaged) // a flip in a name is no error
		}
	}
}

// FuzzDecode feeds one decoder two frames. Whatever it accepts must survive another trip.
func FuzzDecode(f *testing.F) {
	w := season(0)
	for _, n := range []int{1, 8, 32, 128} {
		e, messages := wire.Encoder{Far: true}, w.mixed(n, n)
		f.Add(e.Encode(messages[0]), e.Encode(messages[1]))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var d wire.Decoder
		var onward link
		for _, frame := range [][]byte{first, second} {
			switch m, err := d.Decode(frame); m := m.(type) {
			case wire.Writes:
				if err == nil {
					onward.carry(t, m)
				}
			case wire.Commits:
				if m.Packed = nil; err == nil {
					onward.carry(t, m)
				}
			}
		}
	})
}

// FuzzRoundTrip sends two arbitrary writes, as such and as commits, several times over.
func FuzzRoundTrip(f *testing.F) {
	found := (&booking.Verdict{Picks: []booking.Pick{{Choice: 1, Resource: "T-1"}, {}}}).Encode()
	for i, id := range oddIDs {
		requests := oddRequests(id)
		f.Add(id, requests[1].Encode(), oddIDs[i/2], requests[i%len(requests)].Encode(), found, uint64(i), uint8(i))
	}
	f.Fuzz(func(t *testing.T, id1, body1, id2, body2, verdict string, n uint64, copies uint8) {
		var ws []*bayou.Write
		var entries []bayou.Entry
		for i := range 1 + uint64(copies%32) {
			name := bayou.Name{Stream: bayou.Stream(n >> i & 3), Seq: n * i}
			ws = append(ws, &bayou.Write{Name: name, Stamp: bayou.Stamp(n << i), ID: id1, Body: body1}, &bayou.Write{ID: id2, Body: body2})
			entries = append(entries,
				bayou.Entry{Name: name, ID: id2, Body: body2, Verdict: verdict},
				bayou.Entry{Name: name, Form: bayou.Trimmed, Print: uint32(n >> i), ID: id1, Body: body1, Verdict: verdict},
				bayou.Entry{Form: bayou.Notice, Verdict: verdict})
		}
		messages := slices.Concat(asWrites(ws, 32), asCommits(entries, 64))
		new(link).carry(t, slices.Repeat(messages, 2)...)
	})
}
