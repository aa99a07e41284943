package changes

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"emberline/internal/schema"
	"emberline/internal/state"
)

// A log has how far each stream has come.
type log map[uint64]uint64

func (l log) Passed(stream uint64) uint64 { return l[stream] }

func open(words []Word, order []int) (streams []uint64) {
	var n schema.Notice
	passed := log{}
	for _, i := range order {
		Record(&n, words[i], words[i].Position, passed)
		passed[words[i].Stream] = words[i].Seq
	}
	for _, a := range n.Answers {
		streams = append(streams, a.Stream)
	}
	slices.Sort(streams)
	return streams
}

func word(stream uint64, replaces ...uint64) Word {
	w := Word{Answer: schema.Answer{Position: schema.Position{Stream: stream, Seq: 1}}}
	for _, r := range replaces {
		w.Replaces.Named = append(w.Replaces.Named, schema.Position{Stream: r, Seq: 1})
	}
	return w
}

func TestTheOrderOfCommitPlaysNoPart(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		var words []Word
		var want []uint64
		for stream := range uint64(2 + rng.IntN(schema.AnswersMax-1)) {
			var replaces []uint64
			for earlier := range stream {
				if rng.IntN(3) == 0 {
					replaces = append(replaces, earlier+1)
				}
			}
			want = append(slices.DeleteFunc(want, func(s uint64) bool { return slices.Contains(replaces, s) }), stream+1)
			words = append(words, word(stream+1, replaces...))
		}
		if order := rng.Perm(len(words)); !slices.Equal(open(words, order), want) {
			t.Fatalf("%+v in the order %v leaves %v open, want %v", words, order, open(words, order), want)
		}
	}
}

func TestAnswersThatReplaceEachOtherLeaveOneOpen(t *testing.T) {
	if left := open([]Word{word(1, 2), word(2, 1)}, []int{0, 1}); len(left) != 1 {
		t.Errorf("the open answers are %v", left)
	}
}

func TestAMarkNamesAsManyOutagesAsFit(t *testing.T) {
	c := state.Change{Booking: "a:1", Outages: make([]uint32, 5000)}
	m := AckTokenOf(&c, 0)
	if size := len(m.Append(nil)); len(m.Outages) < 1900 || size > ackTokenBytesMax+2 {
		t.Errorf("the mark names %d outages in %d bytes", len(m.Outages), size)
	}
}

// Any row is refused, or is the one row of its mark.
func FuzzMark(f *testing.F) {
	slots := []schema.Slot{{Resource: "A", Window: schema.Window{Start: 60, End: 120}}}
	m := AckToken{Booking: "a:1", Owner: 7, Slots: slots, Replaces: Scope{9, []schema.Position{{Stream: 2, Seq: 3}}}, Outages: []uint32{4}, ReadAt: 2, Forgotten: true, Labelled: 1<<31 | 1}
	if read, ok := ReadAckToken(string(m.Append(nil))); !ok || !reflect.DeepEqual(read, m) {
		f.Fatalf("%+v is read as %+v", m, read)
	}
	f.Add(string(m.Append(nil)))
	f.Add("\x03a:1\x07\x00\x00\x00\x01\x01A\x3c\x3c\x00") // of rules level 2
	f.Fuzz(func(t *testing.T, row string) {
		if m, ok := ReadAckToken(row); ok && string(m.Append(nil)) != row {
			t.Errorf("%q is written back as %q", row, m.Append(nil))
		}
	})
}

func TestAnswersThatAreTooLargeKeepTheirNames(t *testing.T) {
	slots := slices.Repeat([]schema.Slot{{Resource: "OR-DEF Prineville Tender 14", Window: schema.Window{Start: 60, End: 120}}}, schema.SlotsMax)
	var n schema.Notice
	var all []uint64
	for stream := uint64(1); stream <= schema.AnswersMax; stream++ {
		w := word(stream)
		w.Slots, all = slots, append(all, stream)
		Record(&n, w, w.Position, log{})
	}
	if size := len(n.Append(nil)); size > 3<<10 || !n.Differs(schema.StatusActive, slots) || !schema.SameSlots(n.Was(nil), slots) {
		t.Errorf("the notice has %d bytes: %+v", size, n)
	}
	mark := word(99, all...)
	if Record(&n, mark, mark.Position, log{}); len(n.Answers) != 1 {
		t.Errorf("a mark that names them all leaves %+v", n.Answers)
	}
}
