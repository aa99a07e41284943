package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

func dice() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

type edit struct {
	id    string
	place []schema.Line
}

func (s *Session) edit(id string, first *Session, random *rand.Rand) edit {
	return s.batch(first, random, id)[0]
}

// batch makes the edits of one request.
func (s *Session) batch(first *Session, random *rand.Rand, ids ...string) (edits []edit) {
	mixed := slices.ContainsFunc(ids, func(id string) bool { return schema.ClientOf(id) != schema.ClientOf(ids[0]) })
	p := s.Placer(first, mixed, random.Uint64)
	for _, id := range ids {
		e := edit{id, p.Place(id)}
		p.Edited(id, e.place)
		edits = append(edits, e)
	}
	return edits
}

// precedes is the order of two edits with different CLIENTs.
func (x edit) precedes(y edit) bool {
	return slices.ContainsFunc(x.place, func(a schema.Line) bool {
		return !booking.IsAfterOld(a) && slices.ContainsFunc(y.place, func(b schema.Line) bool { return a.ID == b.ID && a.Epoch < b.Epoch })
	})
}

// Requests overlap at random, under three CLIENTs and under ids without a counter.
func TestAnEditFollowsAllThatItsTokensHadAndPrecedesNone(t *testing.T) {
	type token struct {
		Session
		edits []edit
	}
	random := dice()
	for round := range 200 {
		held := []token{{}, {}, {}}
		for n := range 30 {
			a, b := held[random.IntN(len(held))], held[random.IntN(len(held))]
			s, earlier := joined(t, a.Session, b.Session), slices.Concat(a.edits, b.edits)
			e := s.edit(fmt.Sprint([]string{"a:", "b:", "c:", "uuid-"}[random.IntN(4)], n+1), nil, random)
			for _, x := range earlier {
				if schema.ClientOf(x.id) != schema.ClientOf(e.id) && (!x.precedes(e) || e.precedes(x)) {
					t.Fatalf("round %d: %v is not after %v", round, e, x)
				}
			}
			slices.SortFunc(earlier, func(x, y edit) int { return strings.Compare(x.id, y.id) })
			held = append(held, token{s, append(slices.CompactFunc(earlier, func(x, y edit) bool { return x.id == y.id }), e)})
		}
	}
}

// One program sends batches under random CLIENTs, and half of the answers are lost.
func TestALostEditFollowsNoLaterOne(t *testing.T) {
	random := dice()
	for round := range 200 {
		var s Session
		var answered, lost []edit
		for n := range 12 {
			var ids []string
			for i := range 1 + random.IntN(4) {
				ids = append(ids, fmt.Sprint([]string{"a:", "a:", "b:", "uuid-"}[random.IntN(4)], 10*n+i+1))
			}
			next := joined(t, s)
			edits := next.batch(nil, random, ids...)
			for i, e := range edits {
				for _, x := range slices.Concat(lost, answered, edits[:i]) {
					if schema.ClientOf(x.id) != schema.ClientOf(e.id) && (e.precedes(x) || !x.precedes(e) && !slices.ContainsFunc(lost, x.is)) {
						t.Fatalf("round %d: %v is not after %v", round, e, x)
					}
				}
			}
			if random.IntN(2) == 0 {
				lost = append(lost, edits...)
			} else if s, answered = next, append(answered, edits...); len(s.Lines) != 1 {
				t.Fatalf("round %d: the session has the lines %v", round, s.Lines)
			}
		}
	}
}

func (x edit) is(y edit) bool { return x.id == y.id }

func TestABatchOfOneClientSharesAnEpoch(t *testing.T) {
	s := Session{Lines: []schema.Line{{ID: 7, Epoch: 3}}}
	for _, e := range s.batch(nil, dice(), "a:1", "a:2", "a:3") {
		same(t, e.place, []schema.Line{{ID: 7, Epoch: 4}})
	}
}

// The rules take an epoch above 1 to mean that the session has made an earlier edit.
func TestTheEpochCountsASessionsRequests(t *testing.T) {
	var s Session
	for i, id := range []string{"a:1", "a:2", "b:1", "a:3", "uuid"} {
		same(t, s.edit(id, nil, dice()).place[0].Epoch, uint64(i+1))
	}
}

// The replica holds the first copy of a batch's first edit, and gives the retry that place.
func TestANewEditFollowsARetryInItsBatch(t *testing.T) {
	for _, firstSent := range [][]string{{"x"}, {"x", "y"}} {
		s, random := Session{Lines: []schema.Line{{ID: 7, Epoch: 3}}}, dice()
		lost := s.Clone()
		x := lost.batch(nil, random, firstSent...)[0]
		p := s.Placer(nil, true, random.Uint64)
		p.Edited(x.id, x.place)
		y := edit{"y", p.Place("y")}
		p.Edited(y.id, y.place)
		if z := s.edit("z", nil, random); !x.precedes(y) || y.precedes(x) || !y.precedes(z) || len(s.Lines) != 1 {
			t.Errorf("after %v, the places are %v, %v and %v", firstSent, x, y, z)
		}
	}
}

func TestARetryWithItsFirstSessionStaysBeforeLaterEdits(t *testing.T) {
	for _, began := range []bool{false, true} {
		var s Session
		random := dice()
		if began {
			s.edit("zero", nil, random)
		}
		first := s.Clone()
		x, y := s.edit("x", nil, random), s.edit("y", nil, random)
		again, z := s.edit("x", &first, random), s.edit("z", nil, random)
		if !again.precedes(y) || y.precedes(again) || !again.precedes(z) || !y.precedes(z) || began && !slices.Equal(again.place, x.place) {
			t.Errorf("the retry of %v is %v, beside %v and %v", x, again, y, z)
		}
	}
}

func TestALineLastsWhileAWriteMayBeWaiting(t *testing.T) {
	s, random := Session{Writes: []bayou.Name{at(1, 1), at(2, 1)}}, dice()
	lost := s.edit("lost", nil, random)
	s.Disown([]bayou.Name{at(1, 1)})
	s.Shorten(5, func(n bayou.Name) bool { return n.Stream == 1 })
	if later := s.edit("later", nil, random); !lost.precedes(later) {
		t.Errorf("%v, which was given up on, could undo %v", lost, later)
	}
	if s.Shorten(6, func(bayou.Name) bool { return true }); len(s.Lines) > 0 {
		t.Errorf("two programs that go on from %+v would count as one", s)
	}
}

// Both devices have written at one replica, so their saved tokens name the same stream.
func TestSavedTokensDoNotMakeTwoDevicesOne(t *testing.T) {
	a, _ := codec.Decode(savedPlain)
	b, random := a.Clone(), dice()
	first, second := a.edit("a1", nil, random), a.edit("a2", nil, random)
	if other := b.edit("b1", nil, random); other.precedes(second) || !first.precedes(second) || !slices.Contains(second.place, booking.AfterOld(at(1, 5))) {
		t.Errorf("one device has made %v and %v, and the other %v", first, second, other)
	}
}

func TestJoinedLinesEndOnlyOnceNoWriteCanBeWaiting(t *testing.T) {
	done, waiting := []bayou.Name{{Stream: 1, Seq: 5}}, []bayou.Name{{Stream: 2, Seq: 1}}
	for name, c := range map[string]struct {
		Session
		lines, want int
	}{
		"committed":  {Session{Writes: done, GivenUp: done}, 2, 0},
		"one line":   {Session{Writes: done}, 1, 1},
		"waiting":    {Session{Writes: waiting}, 2, 2},
		"given up":   {Session{GivenUp: waiting}, 2, 2},
		"overflowed": {Session{Overflowed: true}, 2, 2},
	} {
		c.Lines = make([]schema.Line, c.lines)
		if c.EndJoinedLines(func(n bayou.Name) bool { return n == done[0] }); len(c.Lines) != c.want {
			t.Errorf("%s: %d lines are left", name, len(c.Lines))
		}
	}
}
