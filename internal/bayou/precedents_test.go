package bayou_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/traffic"
	"emberline/internal/state"
)

// checkAgainstWholeReplay decides every write of a view again, in a new overlay.
func checkAgainstWholeReplay(t *testing.T, view *bayou.View) {
	t.Helper()
	whole, rules := view.Committed().Overlay(), new(booking.Rules)
	for i := range view.Len() {
		w, got := view.Execution(i)
		want := rules.Repeat(whole, w, true, nil)
		if _, taken := whole.Lookup(w.ID); !taken {
			want, _ = rules.Decide(whole, w)
		}
		if got != want {
			t.Fatalf("at commit %d, %s has the result\n%q, but a whole replay gives\n%q", view.Point().Commit, w.ID, got, want)
		}
		whole.Apply(uint64(w.Stream), w.Seq, w.ID, want)
	}
	for i := range view.Len() {
		w, _ := view.Execution(i)
		rows := func(r state.Reader) []any {
			known, _ := r.Lookup(w.ID)
			b, _ := r.Booking(w.ID)
			return []any{r.Sum(), known, b, r.Notice(w.ID, dispatcher.Name), r.TakenBy(w.ID)}
		}
		if got, want := rows(view.Tentative()), rows(whole); !reflect.DeepEqual(got, want) {
			t.Fatalf("at commit %d, %s has the rows\n%+v, but a whole replay gives\n%+v", view.Point().Commit, w.ID, got, want)
		}
	}
}

// A few units are fought over, moved and broken. Two neighbours' writes come late and out of order, and commit a few at a time.
func TestOnlyClashesAreDecidedAgainAndTheViewIsThatOfAWholeReplay(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			s := seasonOf(traffic.Config{Seed: seed, Camps: 2, Aircraft: 30, Tenders: 90, Days: 1 + int(seed%3)}, 300)
			primary, laptop := s.replica(2, stopped), s.replica(3, stopped)
			neighbours := []*bayou.Log{s.replica(4, stopped), s.replica(5, stopped)}
			own, others := s.answeredCrews(0, 4), s.crews(int(seed%2), 4)
			draft, view := bayou.NewDraft(primary, new(booking.Rules), nil), laptop.View()
			pass := func(from, to *bayou.Log, most int) {
				lacking := from.AcceptedAfter(to.Held(from.Own().Stream))
				mustReceive(to, bayou.NewPeer(), lacking[:min(len(lacking), most)])
			}
			var shown uint64
			for turn := range time.Duration(500) {
				from := neighbours[rng.IntN(2)]
				own(from, turn*time.Second)
				if pass(neighbours[rng.IntN(2)], laptop, 100); turn > 60 {
					pass(from, primary, 1)
				}
				for range rng.IntN(3) {
					others(primary, 0)
				}
				for _, b := range commitAll(primary, draft) {
					for _, l := range append(neighbours, laptop) {
						mustCommit(l, b)
					}
				}
				if !view.Look() || view.Point() != primary.Head() {
					t.Fatalf("the view is at commit %d of %d", view.Point().Commit, primary.Head().Commit)
				}
				checkAgainstWholeReplay(t, view)
				shown += uint64(view.Len())
			}
			if decided := view.Counters().Executions; decided > shown/4 {
				t.Errorf("the rules ran for %d of %d steps", decided, shown)
			}
		})
	}
}

// Every kind of write takes part. Few commit at a time, so that most results could wrongly be kept.
func TestTheViewIsThatOfAWholeReplayWhateverTheWritesDo(t *testing.T) {
	for seed := range uint64(60) {
		h := newHomecoming(t, seed, 1, 10)
		h.primary.send(t, h.camp, 1000)
		h.primary.send(t, h.laptop, 1000)
		for turn := range 60 {
			from, to := h.camp, h.laptop
			if h.IntN(2) == 0 {
				from, to = to, from
			}
			h.answer(from, "camp")
			if numbered := h.request(to.view.Committed()); turn > 20 && numbered.Op == booking.Book {
				numbered.Number, numbered.Incident = fmt.Sprint("E-", h.IntN(3)), "Ridge"
				[]*site{to, h.primary}[h.IntN(2)].accept(fmt.Sprint("n", turn), numbered, noon)
			}
			if h.IntN(3) == 0 {
				h.answer(h.primary, "office")
			}
			mustReceive(to.Log, bayou.NewPeer(), from.AcceptedAfter(to.Held(from.Own().Stream)))
			if turn > 15 {
				mustReceive(h.primary.Log, bayou.NewPeer(), from.AcceptedAfter(h.primary.Held(from.Own().Stream))[:1])
				b := mustPropose(t, h.primary)
				from.commit(t, b)
				to.commit(t, b)
			}
			to.finishReplay()
			checkAgainstWholeReplay(t, to.view)
		}
	}
}

func TestALongStretchOfCommitsIsLeftToARebaseOnceThatIsCheaper(t *testing.T) {
	s := seasonOf(traffic.Config{Seed: 1, Camps: 2}, 0)
	primary, laptop, own := s.replica(2, stopped), s.replica(3, stopped), s.crews(0, 4)
	draft, view := bayou.NewDraft(primary, new(booking.Rules), nil), laptop.View()
	var writes []*bayou.Write
	for range 16_000 {
		writes = append(writes, own(laptop, 0))
	}
	for view.Look(); view.Busy(); {
		view.Work()
	}
	mustReceive(primary, bayou.NewPeer(), writes[:9000])
	for _, b := range commitAll(primary, draft) {
		mustCommit(laptop, b)
	}
	view.Hasten(writes[99].Name)
	if view.Hasten(writes[8999].Name); view.Due() != 100 || !view.Stale() {
		t.Fatalf("%d commits are to go on top, and whether the view is stale is %t", view.Due(), view.Stale())
	}
	for view.Rebase(); view.Busy(); {
		view.Work()
	}
	if !view.IsFinal(writes[8999].Name) {
		t.Error("the rebase has not shown the commit")
	}
}

// Its requests are decoded ahead, and each slice ends in the middle of such a group.
func TestALongReplayAfterAStartIsThatOfOneWriteAtATime(t *testing.T) {
	const writes = 9000
	s := seasonOf(traffic.Config{Seed: 1, Camps: 2, Aircraft: 60, Tenders: 300, Days: 10}, 300)
	neighbour, laptop := s.replica(2, stopped), s.replica(3, stopped)
	own, view := s.answeredCrews(0, 4), laptop.View()
	for turn := range time.Duration(writes) {
		own(neighbour, turn*time.Second)
	}
	laptop.Park(neighbour.AcceptedAfter(0))
	if laptop.Unpark(); view.Look() {
		t.Fatal("setup: one reader has replayed the whole tail")
	}
	for view.Busy() {
		view.Work()
	}
	if !view.Look() || view.Len() != writes {
		t.Fatalf("the view has %d of %d writes", view.Len(), writes)
	}
	checkAgainstWholeReplay(t, view)
}

// On a crowded machine each write takes three times its counted work, and a block may come before the next slice.
func TestAReaderFinishesTheReplayOfAShortTail(t *testing.T) {
	var now time.Duration
	camp := bayou.NewLog(new(booking.Rules), 2, nil, func() time.Duration { now += 12 * time.Microsecond; return now })
	cancel := booking.Request{Op: booking.Cancel, By: dispatcher, Booking: "nothing"}
	for i := range 3000 {
		camp.Accept(fmt.Sprint("own:", i), cancel.Encode(), noon)
	}
	if view := camp.View(); view.Long() || !view.Look() {
		t.Errorf("the reader has no view after %v", now)
	}
}
