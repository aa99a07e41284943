package booking

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// A plainBacklog answers each question by reading all its waiting writes.
type plainBacklog struct {
	streams map[bayou.Stream][]*bayou.Write
	final   bayou.Vector
	reads   int // by Find
}

func newPlainBacklog() *plainBacklog {
	return &plainBacklog{streams: map[bayou.Stream][]*bayou.Write{}, final: bayou.Vector{}}
}

func (p *plainBacklog) add(s bayou.Stream, id, body string) {
	p.streams[s] = append(p.streams[s], &bayou.Write{Name: bayou.Name{Stream: s, Seq: uint64(len(p.streams[s]) + 1)}, ID: id, Body: body})
}

func (p *plainBacklog) UnansweredRuns() iter.Seq2[bayou.Name, uint64] {
	return func(yield func(bayou.Name, uint64) bool) {
		for _, s := range slices.Sorted(maps.Keys(p.streams)) {
			if last := uint64(len(p.streams[s])); p.final[s] < last && !yield(bayou.Name{Stream: s, Seq: p.final[s] + 1}, last) {
				return
			}
		}
	}
}

func (p *plainBacklog) Find(n bayou.Name) *bayou.Write {
	p.reads++
	return p.streams[n.Stream][p.final[n.Stream]:][n.Seq-p.final[n.Stream]-1]
}

func (p *plainBacklog) waiting() (writes []*bayou.Write) {
	for s, run := range p.streams {
		writes = append(writes, run[p.final[s]:]...)
	}
	return writes
}

func (p *plainBacklog) passed(id string) (last bayou.Vector, marked []string) {
	last = bayou.Vector{}
	var req Request
	for _, w := range p.waiting() {
		if mayFree(w.Body) && req.Decode(w.Body) == nil && w.ID != id {
			last[w.Stream], marked = max(last[w.Stream], w.Seq), append(marked, req.freesOf()...)
		}
	}
	return last, marked
}

func marksOf(names []string) string {
	var marks []byte
	for _, name := range names {
		marks = binary.BigEndian.AppendUint16(marks, fingerprintOf(name))
	}
	return string(marks)
}

func marksWithin(some, all string) bool {
	has := map[string]bool{}
	for ; all != ""; all = all[2:] {
		has[all[:2]] = true
	}
	for some != "" && has[some[:2]] {
		some = some[2:]
	}
	return some == ""
}

func (p *plainBacklog) othersName(booking, id string) bool {
	var req Request
	return slices.ContainsFunc(p.waiting(), func(w *bayou.Write) bool {
		return w.ID == booking || w.ID != id && strings.Contains(w.Body, booking) && req.Decode(w.Body) == nil && slices.Contains(req.named(), booking)
	})
}

// These two share a key.
var backlogNames = []string{"plumless", "buckeroo"}

func backlogName(rng *rand.Rand, among int) string {
	if i := rng.IntN(among); i >= len(backlogNames) {
		return fmt.Sprint("n", i)
	} else {
		return backlogNames[i]
	}
}

func randomWaitingBody(rng *rand.Rand, names int) string {
	name, needs := func() string { return backlogName(rng, names) }, []Need{{Resource: "T-14", Window: schema.Window{End: 60}}}
	r := []Request{
		{Op: Book, Needs: needs}, {Op: Book, Needs: needs}, {Op: Book, Needs: needs, Divert: []string{name(), name()}},
		{Op: Amend, Booking: name(), Needs: needs}, {Op: Cancel, Booking: name()}, {Op: Cancel, Booking: name()},
		{Op: Put, Resource: schema.Resource{ID: name(), Kind: "tender"}}, {Op: PutHold, Hold: &schema.HoldTerms{ID: name()}}, {Op: Seen},
	}[rng.IntN(9)]
	r.By = schema.Author{Name: name(), Rights: []schema.Rights{schema.Crew, schema.Dispatcher}[rng.IntN(2)]}
	body := r.Encode()
	if rng.IntN(20) == 0 {
		return body[:rng.IntN(len(body))]
	}
	return body
}

func TestTheIndexOfABacklogChangesNoDecisionAboutAnUrgentWrite(t *testing.T) {
	met := map[bool]int{}
	for seed := range uint64(150) {
		rng, p := rand.New(rand.NewPCG(seed, 0)), newPlainBacklog()
		b, names, most := Backlog{Writes: p, Index: new(BacklogIndex)}, 2+rng.IntN(1<<rng.IntN(11)), 2<<rng.IntN(8)
		for step := range 40 {
			s := bayou.Stream(1 + rng.IntN(4))
			for range rng.IntN(most) {
				p.add(s, backlogName(rng, names), randomWaitingBody(rng, names))
			}
			if s = bayou.Stream(1 + rng.IntN(4)); rng.IntN(3) == 0 { // this may also go back
				p.final[s] = uint64(rng.IntN(len(p.streams[s]) + 1))
			}
			if b.Index.Update(p, rng.IntN(most)); rng.IntN(2) == 0 {
				continue
			}
			b.Index.Update(p, math.MaxInt)
			id, name := backlogName(rng, names), backlogName(rng, names)
			hint := readPassed(b.passedHint(id, 0, nil))
			last, marked := p.passed(id)
			_, withOwn := p.passed("no write's") // the write's own copies may be marked too
			if !maps.Equal(hint.last, last) || len(last) > 0 && (hint.tooMany || !marksWithin(marksOf(marked), hint.fingerprints) || !marksWithin(hint.fingerprints, marksOf(withOwn))) {
				t.Fatalf("seed %d, step %d: the hint is %+v, for writes up to %v that act on %v", seed, step, hint, last, marked)
			}
			got, want := b.othersName(name, id), p.othersName(name, id)
			if met[want]++; got != want {
				t.Fatalf("seed %d, step %d: othersName is %t", seed, step, got)
			}
		}
	}
	if len(met) != 2 {
		t.Errorf("some answer was never given: %v", met)
	}
}

func TestAnUrgentWriteReadsFewOfTheWaitingWrites(t *testing.T) {
	for _, crews := range []int{40, 5000} {
		p := newPlainBacklog()
		for i := range 30_000 {
			r := Request{Op: Cancel, Booking: fmt.Sprint("old:", i)}
			r.By = schema.Author{Name: fmt.Sprint("crew", i%crews), Rights: schema.Crew}
			p.add(bayou.Stream(1+i%3), fmt.Sprint("w:", i), r.Encode())
		}
		b := Backlog{Writes: p, Index: new(BacklogIndex)}
		if b.Index.Update(p, 1000); p.reads != 1000 {
			t.Errorf("a step of 1,000 has read %d", p.reads)
		}
		b.Index.Update(p, math.MaxInt)
		b.Index.Update(p, math.MaxInt)
		b.passedHint("new", 0, nil)
		b.othersName("old:7", "w:7")
		if again := p.reads - 30_000; again > 10 {
			t.Errorf("with %d crews, %d writes were read again", crews, again)
		}
	}
}

// A thief can give all that its write names the same sum.
func TestAWriteWithManyKeysThatFitIsReadOnce(t *testing.T) {
	p := newPlainBacklog()
	r := Request{Op: Book, Needs: []Need{{Resource: "T-14", Window: schema.Window{End: 60}}}, Note: backlogNames[0]}
	r.Divert = slices.Repeat(backlogNames[1:], DivertMax)
	p.add(1, backlogNames[1], r.Encode())
	p.add(2, backlogNames[1], r.Encode())
	b := Backlog{Writes: p, Index: new(BacklogIndex)}
	b.Index.Update(p, math.MaxInt)
	if p.reads = 0; b.othersName(backlogNames[0], "new") || p.reads != 2 {
		t.Errorf("two writes that don't name the booking were read %d times", p.reads)
	}
}
