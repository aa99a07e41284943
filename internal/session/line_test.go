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
	e := edit{id, s.Place(id, first, random.Uint64)}
	s.Edited(id, e.place)
	return e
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

func TestTheEpochRisesOnlyWhenTheClientChanges(t *testing.T) {
	var s Session
	var epochs []uint64
	for _, id := range []string{"a:1", "a:2", "b:1", "b:2", "a:3", "uuid", "other"} {
		epochs = append(epochs, s.edit(id, nil, dice()).place[0].Epoch)
	}
	same(t, epochs, []uint64{1, 1, 2, 2, 3, 4, 5})
}

// Every library draws a new CLIENT when it starts, and the session that was saved may lack the last run's last edits.
func TestARestartedProgramFollowsTheEditsSinceItsSessionWasSaved(t *testing.T) {
	var s Session
	random := dice()
	s.edit("a:1", nil, random)
	saved := s.Clone()
	var since []edit
	for _, id := range []string{"a:2", "a:3", "a:4"} {
		since = append(since, s.edit(id, nil, random))
	}
	next := saved.edit("b:1", nil, random)
	for _, e := range since {
		if !e.precedes(next) {
			t.Errorf("%v is not after %v", next, e)
		}
	}
}

// Without the client's word, the replica gets the same two requests as when a program loses an answer and restarts, where "b:1" is rightly the later.
func TestALostEditUnderANewClientComesBeforeTheNext(t *testing.T) {
	var s Session
	random, codec := dice(), NewCodec("test")
	s.edit("a:1", nil, random)
	token := codec.Encode(s)
	var lost []edit
	for _, losses := range []string{"", ",00", ",000"} {
		unheard, err := codec.Decode(token + losses)
		same(t, err, nil)
		for _, id := range []string{"a:2", "b:1", "c:1"} {
			e := unheard.edit(id+losses[min(len(losses), 1):], nil, random)
			if i := slices.IndexFunc(lost, func(earlier edit) bool { return !earlier.precedes(e) }); i >= 0 {
				t.Errorf("%v is not after %v", e, lost[i])
			}
			lost = append(lost, e)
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
		c.Lines = make([]Line, c.lines)
		if c.EndJoinedLines(func(n bayou.Name) bool { return n == done[0] }); len(c.Lines) != c.want {
			t.Errorf("%s: %d lines are left", name, len(c.Lines))
		}
	}
}
