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
