package column_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
	"emberline/internal/wire"
	"emberline/internal/wire/column"
	"emberline/internal/wire/pattern"
)

// These tests are of package pattern, and share this one's traffic.

// carryNumbered is carry for whole segments. All but the first must arrive as they are stored, and taken apart as far as numbering their texts would.
func (l *link) carryNumbered(t *testing.T, segments []wire.Message) {
	t.Helper()
	l.carry(t, segments[0])
	for _, m := range segments[1:] {
		want, commits := m.(wire.Commits).Block, new(numbered.Commits)
		new(numbered.Numberer).Number(commits, len(want.Entries), want.Entry)
		m, err := l.decoder.Decode(l.encoder.Encode(m))
		if err != nil {
			t.Fatal(err)
		}
		got := m.(wire.Commits)
		if got.Numbered == nil {
			l.unnumbered++
		} else if stored, err := wire.UnpackNumbered(got.Packed, got.Dictionary); err != nil || !slices.Equal(stored.Entries, want.Entries) {
			t.Fatalf("the segment from commit %d would be stored with other texts: %v", want.First, err)
		} else if !slices.Equal(got.Numbered.Texts(), commits.Texts()) {
			t.Fatalf("the segment from commit %d arrives with other parts as numbers", want.First)
		}
		if !slices.Equal(got.Entries, want.Entries) {
			t.Fatalf("the segment from commit %d arrives with other texts", want.First)
		}
		wire.Release(m)
	}
}

func oddEntries(streamAt uint64) (entries []bayou.Entry) {
	for _, id := range oddIDs {
		for _, r := range oddResults(id) {
			if !r.Old {
				entries = append(entries, bayou.Entry{Name: bayou.Name{Seq: streamAt + uint64(len(entries))}, ID: id, Result: r.Encode()})
			}
		}
	}
	return entries
}

func TestWholeSegmentsArriveAsNumbers(t *testing.T) {
	for _, w := range []*workload{season(2000), badDay(2000), agency(t)} {
		var l link
		backlog := w.offered(w.writes(w.away, 1000, 1))
		l.carryNumbered(t, asSegments(slices.Concat(w.inTouch(w.writes(w.others, 2000, w.run)), w.entries(backlog), oddEntries(1)), 200))
		if l.unnumbered > 0 {
			t.Errorf("%d segments came as texts", l.unnumbered)
		}
	}
}

// Replies go as columns, between segments of patterns, and so does everything on a link of version 3.
func TestWholeSegmentsArriveBesideRepliesOnEveryLink(t *testing.T) {
	for _, version := range []uint16{release.LinkStored, release.LinkMax} {
		for _, w := range []*workload{season(2000), badDay(2000), agency(t)} {
			up, down := connection()
			up.encoder.Link, down.encoder.Link = version, version
			backlog := w.offered(w.writes(w.away, 1000, 1))
			up.carry(t, wire.Writes(backlog))
			segments := asSegments(slices.Concat(w.inTouch(w.writes(w.others, 2000, w.run)), w.entries(backlog), oddEntries(1)), 200)
			down.carryNumbered(t, segments)
			if all := down.unnumbered == len(segments)-1; down.unnumbered == 0 || all != (version == release.LinkStored) {
				t.Errorf("version %d: %d of %d segments came as texts", version, down.unnumbered, len(segments))
			}
		}
	}
}

// The names of one edition of a dictionary mean nothing in the next. The segment that fills one goes as columns.
func TestNumbersOutliveAFullDictionary(t *testing.T) {
	entries := make([]bayou.Entry, 12_000)
	for i := range entries {
		row := schema.Effect{Kind: schema.PutBooking, Status: schema.StatusCancelled, Crew: fmt.Sprintf("%0200d", i*(i%2)), Incident: fmt.Sprint(i / 7 % 5)}
		entries[i] = bayou.Entry{Name: bayou.Name{Seq: uint64(1 + i)}, ID: fmt.Sprint("a:", i), Result: (&schema.Result{Effects: []schema.Effect{row}}).Encode()}
	}
	var l link
	if l.carryNumbered(t, asSegments(entries, 200)); l.unnumbered != 1 {
		t.Errorf("%d segments came as texts", l.unnumbered)
	}
}

func TestAFullVocabularyStartsAfresh(t *testing.T) {
	entries := make([]bayou.Entry, 9000)
	for i := range entries {
		row := schema.Effect{Kind: schema.PutBooking, Status: schema.StatusCancelled, Note: strings.Join(strings.Split("abcdefgh ", ""), fmt.Sprint(i, " "))}
		entries[i] = bayou.Entry{Name: bayou.Name{Seq: uint64(1 + i)}, ID: fmt.Sprint("a:", i), Result: (&schema.Result{Effects: []schema.Effect{row}}).Encode()}
	}
	var l link
	if l.carryNumbered(t, asSegments(entries, 200)); l.unnumbered > 0 {
		t.Errorf("%d segments came as texts", l.unnumbered)
	}
}

// Programs make ids in many ways.
func TestOtherIDsCostPatternsNoMoreThanColumns(t *testing.T) {
	w := season(0)
	for name, id := range map[string]func(n int) string{
		"numbered": func(n int) string { return fmt.Sprint("job-", n%7, "-", n/7) },
		"random":   func(n int) string { return strconv.FormatUint(uint64(n)*0x9e3779b97f4a7c15, 32) },
	} {
		entries := make([]bayou.Entry, 40_000)
		for i := range entries {
			row := schema.Effect{Kind: schema.PutBooking, Status: schema.StatusRefused}
			if i%4 == 3 {
				row.Status, row.Booking = schema.StatusCancelled, id(i-1-4*w.rng.IntN(1+min(i/4, 20)))
			}
			entries[i] = bayou.Entry{Name: bayou.Name{Seq: uint64(1 + i)}, ID: id(i), Result: (&schema.Result{Effects: []schema.Effect{row}}).Encode()}
		}
		patterns, columns, e := new(link).carry(t, asCommits(entries, 4000)...), 0, new(column.Encoder)
		for _, m := range asCommits(entries, 4000) {
			message, _ := e.AppendEntries(nil, m.(wire.Commits).Entries)
			columns += len(message) + bayou.SealSize + len(bayou.Digest{})
		}
		if patterns > columns+len(entries)/4 {
			t.Errorf("%s: %d bytes as patterns, and %d as columns", name, patterns, columns)
		}
	}
}

// A link turns from its own model to a span's and back, and its peer has one model for both.
func TestALinkChangesBetweenItsOwnPatternsAndSharedOnes(t *testing.T) {
	w := season(0)
	var l link
	var span *wire.SharedEncoder
	for i, m := range asCommits(w.inTouch(w.writes(w.others, 800, 1)), 100) {
		if i%4 < 2 {
			l.carry(t, m)
			span = new(wire.SharedEncoder)
		} else if got, err := l.decoder.Decode(l.encoder.Encode(span.Encode(m.(wire.Commits).Block))); err != nil || !slices.Equal(got.(wire.Commits).Entries, m.(wire.Commits).Entries) {
			t.Fatalf("message %d arrives changed: %v", i, err)
		}
	}
}

// A later release may lay an effect out in any way, and that must cost only bytes.
func TestAlteredResultsGoAsPatterns(t *testing.T) {
	w := badDay(0)
	results := slices.Concat(w.entries(w.offered(w.writes(w.away, 2000, 1))), oddEntries(1))
	e, d, n := new(pattern.Encoder), new(pattern.Decoder), new(numbered.Commits)
	for range long.Count(200, 2000, 40_000) {
		b := bayou.Block{First: 1, Entries: make([]bayou.Entry, 20)}
		for i := range b.Entries {
			entry := results[w.rng.IntN(len(results))]
			entry.Result = string(w.damaged([]byte(entry.Result)))[:len(entry.Result)-w.rng.IntN(20)/19*w.rng.IntN(len(entry.Result))]
			b.Entries[i] = entry
		}
		message, ok := e.Append(nil, b)
		if !ok {
			t.Fatalf("refused %#v", b.Entries)
		} else if err := d.Decode(message, b.First, n); err != nil {
			t.Fatal(err)
		}
		for i, entry := range b.Entries {
			if id, result := n.AppendID(nil, i), n.AppendResult(nil, i); string(id) != entry.ID || string(result) != entry.Result {
				t.Fatalf("sent %#v, got %q and %q", entry, id, result)
			}
		}
	}
}

func TestEveryCutOfPatternsIsRefused(t *testing.T) {
	w := season(0)
	for _, n := range []int{1, 60} {
		message, _ := new(pattern.Encoder).Append(nil, bayou.Block{Entries: w.inTouch(w.writes(w.others, n, 1))})
		for cut := range message {
			if err := new(pattern.Decoder).Decode(message[:cut], 0, new(numbered.Commits)); err == nil {
				t.Errorf("accepted %d of %d bytes", cut, len(message))
			}
		}
	}
}

// From a flipped bit on, a decoder draws its symbols at random from what it has learned. So it gets deep into messages that no encoder would make.
func TestDamagedPatternsAreRefusedOrStoredAsTheyAreSpelled(t *testing.T) {
	w := season(0)
	usual, odd := w.entries(w.offered(w.writes(w.away, 1024, 1))), oddEntries(1)
	for range long.Count(40, 200, 4000) {
		n := 8 << w.rng.IntN(5)
		entries := slices.Concat(usual[w.rng.IntN(len(usual)-n):][:n], odd[w.rng.IntN(len(odd)-n):][:n])
		w.rng.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		for i := range entries {
			entries[i].Name = bayou.Name{Stream: bayou.Stream(i % 2), Seq: uint64(1 + i/2)}
		}
		e, segments := wire.Encoder{Far: true}, asSegments(entries, n)
		first, second := e.Encode(segments[0]), e.Encode(segments[1])
		for range 25 {
			_, _ = wire.NewDecoder().Decode(w.damaged(first)) // a flip in a name is no error
			d := wire.NewDecoder()
			_, _ = d.Decode(first)
			m, _ := d.Decode(w.damaged(second))
			if c, _ := m.(wire.Commits); c.Dictionary != nil {
				if stored, err := wire.UnpackNumbered(c.Packed, c.Dictionary); err != nil || !slices.Equal(stored.Entries, c.Entries) {
					t.Fatalf("what would be stored is not what the digest is taken of: %v", err)
				}
			}
		}
	}
}
