package bayou_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
)

// weighted is the real booking state with its work inflated, so that a few dozen
// writes make a tail that counts as long.
type weighted struct {
	*booking.State
	factor int
}

func (w weighted) Fork() weighted { return weighted{w.State.Fork(), w.factor} }

func (w weighted) Detach() weighted { return weighted{w.State.Detach(), w.factor} }

func (w weighted) Execute(id, body string) (string, int) {
	verdict, work := w.State.Execute(id, body)
	return verdict, work * w.factor
}

func (w weighted) Layer() weightedLayer { return weightedLayer{w.State.Layer(), w.factor} }

type weightedLayer struct {
	*booking.Layer
	factor int
}

func (w weightedLayer) Add(at bayou.Position, id, body string) (string, int) {
	verdict, work := w.Layer.Add(at, id, body)
	return verdict, work * w.factor
}

func (w weightedLayer) Redo() (string, int) {
	verdict, work := w.Layer.Redo()
	return verdict, work * w.factor
}

func (w weightedLayer) Remove(at bayou.Position, id string) int {
	return (1 + w.Layer.Remove(at, id)) * w.factor * w.factor
}

func stopped() time.Duration { return 0 }

type rules struct{ booking.Trimmer }

func (*rules) Fingerprint(body string) uint32 { return booking.Fingerprint(body) }

// A site is a log with the blocks that it has applied and all the writes that it has had.
type site struct {
	*bayou.Log[weighted, weightedLayer]
	blocks []bayou.Block
	writes map[bayou.Name]*bayou.Write
	peers  map[*site]*bayou.Peer
}

func newSite(stream bayou.Stream, factor int, saved ...*bayou.Write) *site {
	return &site{
		Log:    bayou.NewLog(new(rules), weighted{booking.NewState(), factor}, stream, saved, stopped),
		writes: map[bayou.Name]*bayou.Write{}, peers: map[*site]*bayou.Peer{},
	}
}

func (s *site) accept(id string, r booking.Request, wall time.Time) *bayou.Write {
	w := s.Accept(id, r.Encode(), wall)
	s.writes[w.Name] = w
	return w
}

func (s *site) commit(t *testing.T, b bayou.Block) {
	t.Helper()
	fresh, _, err := s.Commit(b)
	if err != nil {
		t.Fatal(err)
	}
	if len(fresh.Entries) > 0 {
		s.blocks = append(s.blocks, fresh)
	}
}

func (s *site) peer(o *site) *bayou.Peer {
	if s.peers[o] == nil {
		s.peers[o] = bayou.NewPeer()
		s.peers[o].Holds(o.Answer(o.peer(s), s.Tips())...)
	}
	return s.peers[o]
}

// send runs anti-entropy one way, and breaks off after so many messages.
func (s *site) send(t *testing.T, to *site, messages int) {
	t.Helper()
	p := s.peer(to)
	p.Reached(to.Head().Commit)
	for _, b := range s.blocks {
		if b.Last() > p.Commit() && messages > 0 {
			to.commit(t, b.WithNotices(s.HeldBy(p)))
			p.Reached(b.Last())
			messages--
		}
	}
	for range messages {
		fresh, err := to.Receive(to.peer(s), s.Offer(p, 7, 1<<20))
		if err != nil {
			t.Fatal(err)
		}
		for _, w := range fresh {
			to.writes[w.Name] = w
		}
	}
}

func (s *site) finishReplay() {
	for s.Tentative(); s.Busy() || s.Stale(); s.Work() {
		if s.Stale() {
			s.Rebase()
		}
	}
}

// checkView compares the tentative view with the plain algorithm: from an empty state,
// execute the shown commits and then the tentative writes that the view claims to have.
func (s *site) checkView(t *testing.T, wantAll bool) {
	t.Helper()
	view, ok := s.Tentative()
	executions, clean := view.Executions()
	for ; !clean; executions, clean = view.Executions() {
		if ok || wantAll || !s.Busy() {
			t.Fatalf("the view is not clean; shown: %v, busy: %v", ok, s.Busy())
		}
		s.Work()
		view, ok = s.Tentative()
	}
	plain := booking.NewState()
	for _, b := range s.blocks {
		for i, e := range b.Entries {
			if b.First+bayou.CSN(i) > s.Shown().Commit {
				break
			}
			if verdict, _ := plain.Execute(e.ID, e.Body); verdict != e.Verdict {
				t.Fatalf("commit %d of %s is recorded as %q, but a replay gives %q", b.First+bayou.CSN(i), e.ID, e.Verdict, verdict)
			}
		}
	}
	if plain.Sum() != s.Shown().Sum {
		t.Fatalf("the committed state at %d differs from a plain replay", s.Shown().Commit)
	}
	var tail []*bayou.Write
	for _, w := range s.writes {
		if wantAll && !view.Has(w.Name) {
			t.Fatalf("the view lacks %s", w.ID)
		}
		if view.Has(w.Name) && !s.ShownCommitted(w.Name) {
			tail = append(tail, w)
		}
	}
	slices.SortFunc(tail, (*bayou.Write).Compare)
	if len(executions) != len(tail) || view.Len() != len(tail) {
		t.Fatalf("the view lists %d writes and counts %d, but claims to have %d", len(executions), view.Len(), len(tail))
	}
	for i, want := range tail {
		wantVerdict, _ := plain.Execute(want.ID, want.Body)
		if got := executions[i]; got.Write != want || got.Verdict != wantVerdict {
			t.Fatalf("tentative write %d is %s with %q, want %s with %q", i, got.ID, got.Verdict, want.ID, wantVerdict)
		}
	}
	var sum uint64
	if layer, ok := view.Layer(); ok {
		sum = layer.Sum()
	} else {
		sum = view.State().Sum()
	}
	if plain.Sum() != sum {
		t.Fatal("the tentative state differs from a plain replay")
	}
}

var dispatcher = state.Author{Name: "dispatch", Rights: state.Dispatcher}

// randomRequest fights over a few tenders and hours, so that order nearly always matters.
func randomRequest(rng *rand.Rand, ids int) booking.Request {
	tender := func() string { return fmt.Sprint("T-", rng.IntN(8)) }
	needs := make([]booking.Need, 1+rng.IntN(4)/3)
	for i := range needs {
		start := state.Minute(30_000_000 + 600*rng.IntN(12))
		needs[i] = booking.Need{Resource: tender(), Window: state.Window{Start: start, End: start + state.Minute(300+rng.IntN(900))}}
		for range rng.IntN(3) {
			needs[i].Else = append(needs[i].Else, []booking.Fallback{
				{Resource: tender()}, {Kind: "tender", WithinM: 20_000}, {Shift: 1200}, {Kind: "tender", WithinM: 9000, Shift: -600},
			}[rng.IntN(4)])
		}
	}
	target := fmt.Sprint("c:", rng.IntN(ids+3))
	switch rng.IntN(8) {
	case 0, 1:
		at := state.PointAt(44+rng.Float64()/3, -121+rng.Float64()/3)
		kind := []string{"tender", "tender", "tender", "dozer"}[rng.IntN(4)]
		return booking.Request{Op: booking.Put, By: dispatcher, Resource: state.Resource{ID: tender(), Kind: kind, At: at, InService: rng.IntN(8) > 0}}
	case 2:
		return booking.Request{Op: booking.Cancel, Booking: target}
	case 3:
		return booking.Request{Op: booking.Amend, Booking: target, Needs: needs}
	}
	return booking.Request{Op: booking.Book, Needs: needs}
}

func TestAnyDeliveryOrderEqualsPlainReplay(t *testing.T) {
	for seed := range uint64(500) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 1))
			factor, commitOdds := []int{1, 5, 50, 200, 1500}[seed%5], 2+rng.IntN(40)
			var sites []*site
			for range 4 {
				sites = append(sites, newSite(bayou.Stream(rng.Uint64()), factor))
			}
			primary, ids := sites[0], 0
			draft, inFlight := primary.NewDraft(new(rules)), []bayou.Block{}
			propose := func(bytesMax int) bool {
				writes := primary.Take(draft, bytesMax)
				ok := len(writes) > 0
				inFlight = slices.AppendSeq(inFlight, draft.Execute(writes))
				for ; len(inFlight) > 0 && (!ok || rng.IntN(3) > 0); inFlight = inFlight[1:] {
					primary.commit(t, inFlight[0])
				}
				if ok && rng.IntN(10) == 0 { // it loses the lead, and wins it back
					draft, inFlight = primary.NewDraft(new(rules)), nil
				}
				return ok
			}

			for step := range 600 {
				s, other := sites[rng.IntN(4)], sites[rng.IntN(4)]
				switch n := rng.IntN(20); {
				case n < 8:
					ids++
					id := fmt.Sprint("c:", ids-rng.IntN(20)/19*rng.IntN(ids)) // now and then one in use
					s.accept(id, randomRequest(rng, ids), time.Unix(int64(step+rng.IntN(100)), 0))
				case n < 12 && s != other:
					s.send(t, other, rng.IntN(6))
				case n == 12:
					delete(s.peers, other) // the link drops
					delete(other.peers, s)
				case n == 13 && s.Stale():
					s.Rebase()
				case n == 14:
					s.Work()
				case n == 15:
					if s.Committed().Sum() != s.Shown().Sum {
						t.Fatal("the committed view has a tentative write in it")
					}
				case n == 16:
					s.finishReplay()
					s.checkView(t, true)
				default:
					s.checkView(t, false)
				}
				if rng.IntN(commitOdds) == 0 {
					propose(rng.IntN(500))
				}
			}

			for _, s := range sites[1:] {
				primary.send(t, s, 1000)
				s.send(t, primary, 1000)
			}
			for propose(1 << 20) {
			}
			for _, s := range sites[1:] {
				primary.send(t, s, 1000)
				if s.Shown() != primary.Shown() || s.ShownTentative() > 0 {
					t.Fatalf("a replica ended at %v with %d tentative, the primary at %v", s.Shown(), s.ShownTentative(), primary.Shown())
				}
			}
			if int(primary.Shown().Commit) != ids {
				t.Fatalf("%d writes made %d commits", ids, primary.Shown().Commit)
			}
			primary.checkView(t, true)
		})
	}
}

var (
	noon   = time.Date(2027, 8, 3, 12, 0, 0, 0, time.UTC)
	putT14 = booking.Request{Op: booking.Put, By: dispatcher, Resource: state.Resource{ID: "T-14", Kind: "tender", InService: true}}
	getT14 = booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: state.Window{Start: 600, End: 660}}}}
)

func mustPropose(t *testing.T, s *site) bayou.Block {
	t.Helper()
	draft := s.NewDraft(new(rules))
	blocks := slices.Collect(draft.Execute(s.Take(draft, 1<<20)))
	if len(blocks) != 1 {
		t.Fatalf("proposed %d blocks", len(blocks))
	}
	s.commit(t, blocks[0])
	return blocks[0]
}

func TestForkIsRefusedAndChangesNothing(t *testing.T) {
	a, b := newSite(1, 1), newSite(2, 1)
	a.accept("a:1", putT14, noon)
	b.accept("b:1", putT14, noon)
	mustPropose(t, a)
	blocks := []bayou.Block{mustPropose(t, b)}
	b.accept("b:2", getT14, noon)
	blocks = append(blocks, mustPropose(t, b))

	before := a.Head()
	for _, block := range blocks {
		if _, _, err := a.Commit(block); !errors.Is(err, bayou.ErrFork) || a.Head() != before {
			t.Errorf("commit %d from another history: error %v, head %v", block.First, err, a.Head())
		}
	}
}

func TestReceiveTakesOnlyTheNextWriteOfAStream(t *testing.T) {
	write := func(stream bayou.Stream, seq uint64, stamp bayou.Stamp) *bayou.Write {
		return &bayou.Write{Name: bayou.Name{Stream: stream, Seq: seq}, Stamp: stamp, ID: "x", Body: putT14.Encode()}
	}
	for name, bad := range map[string]*bayou.Write{
		"a gap": write(2, 3, 9), "the receiver's own stream": write(1, 1, 9),
	} {
		fresh, err := newSite(1, 1).Receive(bayou.NewPeer(), []*bayou.Write{write(2, 1, 5), write(2, 1, 5), bad})
		if err == nil || len(fresh) != 1 {
			t.Errorf("%s: took %d writes with error %v", name, len(fresh), err)
		}
	}
}

func TestSavedWritesWaitForTheCommitsBeforeThem(t *testing.T) {
	origin := newSite(1, 1)
	origin.accept("a:1", putT14, noon)
	lost := mustPropose(t, origin)
	saved := origin.accept("a:2", getT14, noon)

	restarted := newSite(2, 1, saved)
	restarted.Unpark()
	later := restarted.accept("a:3", getT14, noon.Add(-time.Hour))
	if taken := restarted.Take(restarted.NewDraft(new(rules)), 1<<20); len(taken) > 0 {
		t.Fatalf("proposed %s ahead of a parked write", taken[0].ID)
	}
	neighbour := newSite(3, 1)
	if neighbour.Park(restarted.OfferInTurn(bayou.NewPeer(), 10, 1<<20)[0].Writes); !neighbour.HasParked() {
		t.Fatal("the parked write did not reach a neighbour")
	}
	restarted.commit(t, lost)
	restarted.Unpark()
	p := bayou.NewPeer()
	p.Reached(1)
	if offer := restarted.Offer(p, 10, 1<<20); !slices.Equal(offer, []*bayou.Write{saved, later}) {
		t.Fatalf("offered %v, want the saved write and then the new one", offer)
	}
}

func TestChangedReportsAVerdictThatAnEarlierWriteOverturned(t *testing.T) {
	early, late := newSite(1, 1), newSite(2, 1)
	early.accept("a:1", putT14, noon)
	early.send(t, late, 1)
	early.accept("a:2", getT14, noon)
	late.accept("b:1", getT14, noon.Add(time.Minute))

	ids, cursor := late.Changed(0)
	if len(ids) > 0 {
		t.Fatalf("%v changed before anything had happened", ids)
	}
	early.send(t, late, 1)
	if ids, cursor = late.Changed(cursor); !slices.Equal(ids, []string{"b:1"}) {
		t.Fatalf("changed %v, want b:1", ids)
	}
	if ids, _ = late.Changed(cursor); len(ids) > 0 {
		t.Fatalf("%v reported twice", ids)
	}
}
