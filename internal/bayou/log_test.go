package bayou_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
)

// weighted is the real booking rules with their work inflated, so that a few dozen
// writes make a tail that counts as long.
type weighted struct {
	booking.Rules
	factor int
}

func (r *weighted) Decide(reader state.Reader, w *bayou.Write) (string, int) {
	result, work := r.Rules.Decide(reader, w)
	return result, work * r.factor
}

// A site is a log with the blocks that it has applied and all the writes that it has had.
// Its clock moves only when a test moves it.
type site struct {
	*bayou.Log
	view   *bayou.View
	factor int
	now    time.Duration
	blocks []bayou.Block
	writes map[bayou.Name]*bayou.Write
	peers  map[*site]*bayou.Peer
}

func newSite(stream bayou.Stream, factor int, saved ...*bayou.Write) *site {
	s := &site{factor: factor, writes: map[bayou.Name]*bayou.Write{}, peers: map[*site]*bayou.Peer{}}
	s.Log = bayou.NewLog(&weighted{factor: factor}, stream, saved, func() time.Duration { return s.now })
	s.view = s.View()
	return s
}

// newDraft is for a site that has made all its blocks itself, and so has every hash.
func (s *site) newDraft() *bayou.Draft {
	return bayou.NewDraft(s.Log, &weighted{factor: s.factor}, s)
}

func (s *site) blockWith(c bayou.CSN) bayou.Block {
	return s.blocks[slices.IndexFunc(s.blocks, func(b bayou.Block) bool { return b.Last() >= c })]
}

func (s *site) Repeats(c bayou.CSN, r bayou.Request) (bool, error) {
	b := s.blockWith(c)
	return b.Requests[c-b.First].Hash == r.Hash, nil
}

func (s *site) Recall(c bayou.CSN) (id, body, result string, err error) {
	b := s.blockWith(c)
	return b.Entries[c-b.First].ID, b.Requests[c-b.First].Body, b.Entries[c-b.First].Result, nil
}

// execute returns the blocks of a draft's next batch.
func execute(t testing.TB, d *bayou.Draft) (blocks []bayou.Block) {
	t.Helper()
	for b, err := range d.Take(noon).Execute() {
		if err != nil {
			t.Fatal(err)
		}
		blocks = append(blocks, b)
	}
	return blocks
}

func (s *site) accept(id string, r booking.Request, wall time.Time) *bayou.Write {
	w := s.Accept(id, r.Encode(), wall)
	s.writes[w.Name] = w
	return w
}

// offered returns the body of the next write, with the answer that it gets in the view.
func (s *site) offered(id string, r booking.Request, reach booking.Reach) string {
	name := s.Own()
	name.Seq++
	new(booking.Rules).Offer(s.view.Next(), name, id, &r, booking.Setting{Reach: reach, MayCover: true})
	return r.Encode()
}

func (s *site) commit(t *testing.T, b bayou.Block) {
	t.Helper()
	fresh, err := s.Commit(b)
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
			to.commit(t, bayou.Join([]bayou.Block{b}))
			p.Reached(b.Last())
			messages--
		}
	}
	for range messages {
		fresh, err := to.Receive(to.peer(s), s.Offer(p, bayou.Quota{Writes: 7, Bytes: 1 << 20}))
		if err != nil {
			t.Fatal(err)
		}
		for _, w := range fresh {
			to.writes[w.Name] = w
		}
	}
}

func (s *site) finishReplay() {
	for s.view.Look(); s.view.Busy() || s.view.Stale(); s.view.Look() {
		if s.view.Stale() {
			s.view.Rebase()
		}
		s.view.Work()
	}
}

// plainly is the plain algorithm: it decides a write on some tables, and applies the result there.
func plainly(t *testing.T, rules *booking.Rules, tables *state.Tables, commit bayou.CSN, w *bayou.Write, same bool, first func() string) string {
	t.Helper()
	result := rules.Repeat(tables, w, same, first)
	if _, taken := tables.Lookup(w.ID); !taken {
		result, _ = rules.Decide(tables, w)
	}
	if err := tables.Apply(uint64(commit), uint64(w.Stream), w.Seq, w.ID, result); err != nil {
		t.Fatal(err)
	}
	return result
}

// undated returns a result without what only a commit has: its time, and the commits of the answers in it.
func undated(t *testing.T, result string) string {
	var r schema.Result
	if err := r.Decode(result); err != nil {
		t.Fatal(err)
	}
	r.At = 0
	for _, e := range r.Effects {
		for i := range e.Notice.Answers {
			e.Notice.Answers[i].Commit = 0
		}
	}
	return r.Encode()
}

// checkView compares the tentative view with the plain algorithm: from an empty state,
// execute the shown commits and then the tentative writes that the view claims to have.
func (s *site) checkView(t *testing.T, primary *site, wantAll bool) {
	t.Helper()
	if !s.view.Look() && (wantAll || !s.view.Busy()) {
		t.Fatalf("the view is not fit to be shown; busy: %v", s.view.Busy())
	}
	plain, at, bodies := state.New(), bayou.CSN(0), map[string]string{}
	results, committing := map[string]string{}, new(booking.Rules)
	committing.Tick(noon)
	committing.Recall(func(c bayou.CSN) (id, body, result string) { // as the primary's rules can
		id, body, result, _ = primary.Recall(c)
		return id, body, result
	})
	for _, b := range s.blocks {
		for _, e := range b.Entries {
			if at == s.view.Point().Commit {
				break
			}
			at++
			w := primary.writes[e.Name]
			bodies[w.ID], results[w.ID] = cmp.Or(bodies[w.ID], w.Body), cmp.Or(results[w.ID], e.Result)
			if result := plainly(t, committing, plain, at, w, bodies[w.ID] == w.Body, func() string { return results[w.ID] }); result != e.Result {
				t.Fatalf("commit %d of %s is recorded as %q, but a replay gives %q", at, e.ID, e.Result, result)
			}
		}
	}
	if plain.Sum() != s.view.Committed().Sum() {
		t.Fatalf("the committed state at %d differs from a plain replay", at)
	}
	var tail []*bayou.Write
	for _, w := range s.writes {
		if wantAll && !s.view.Has(w.Name) {
			t.Fatalf("the view lacks %s", w.ID)
		}
		if s.view.Has(w.Name) && !s.view.IsCommitted(w.Name) {
			tail = append(tail, w)
		}
	}
	slices.SortFunc(tail, (*bayou.Write).Compare)
	if s.view.Len() != len(tail) {
		t.Fatalf("the view counts %d writes, but claims to have %d", s.view.Len(), len(tail))
	}
	for i, want := range tail {
		at++
		wantResult := plainly(t, new(booking.Rules), plain, at, want, true, nil)
		if got, result := s.view.Execution(i); got != want || undated(t, result) != undated(t, wantResult) {
			t.Fatalf("tentative write %d is %s with %q, want %s with %q", i, got.ID, result, want.ID, wantResult)
		}
	}
	if plain.Sum() != s.view.Tentative().Sum() {
		t.Fatal("the tentative state differs from a plain replay")
	}
}

var dispatcher = schema.Author{Name: "dispatch", Rights: schema.Dispatcher}

// randomRequest fights over a few tenders and hours, so that order nearly always matters.
func randomRequest(rng *rand.Rand, ids int) booking.Request {
	tender := func() string { return fmt.Sprint("T-", rng.IntN(8)) }
	needs := make([]booking.Need, 1+rng.IntN(4)/3)
	for i := range needs {
		start := schema.Minute(30_000_000 + 600*rng.IntN(12))
		needs[i] = booking.Need{Resource: tender(), Window: schema.Window{Start: start, End: start + schema.Minute(300+rng.IntN(900))}}
		for range rng.IntN(3) {
			needs[i].Else = append(needs[i].Else, []booking.Fallback{
				{Resource: tender()}, {Kind: "tender", WithinM: 20_000}, {Shift: 1200}, {Kind: "tender", WithinM: 9000, Shift: -600},
			}[rng.IntN(4)])
		}
	}
	target := fmt.Sprint("c:", rng.IntN(ids+3))
	switch rng.IntN(8) {
	case 0, 1:
		at := geo.PointAt(44+rng.Float64()/3, -121+rng.Float64()/3)
		kind := []string{"tender", "tender", "tender", "dozer"}[rng.IntN(4)]
		return booking.Request{Op: booking.Put, By: dispatcher, Resource: schema.Resource{ID: tender(), Kind: kind, At: at, InService: rng.IntN(8) > 0}}
	case 2:
		return booking.Request{Op: booking.Cancel, Booking: target}
	case 3:
		return booking.Request{Op: booking.Amend, Booking: target, Needs: needs}
	}
	return booking.Request{Op: booking.Book, Needs: needs}
}

func TestAnyDeliveryOrderEqualsPlainReplay(t *testing.T) {
	seeds := uint64(25)
	if long.Sweeps() {
		seeds = 500
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 1))
			factor, commitOdds := []int{1, 5, 50, 200, 1500}[seed%5], 2+rng.IntN(40)
			var sites []*site
			for range 4 {
				sites = append(sites, newSite(bayou.Stream(rng.Uint64()), factor))
			}
			primary, ids := sites[0], 0
			draft, inFlight := primary.newDraft(), []bayou.Block{}
			propose := func() bool {
				ok := draft.Untaken() > 0 || draft.TurnWanted()
				inFlight = append(inFlight, execute(t, draft)...)
				for ; len(inFlight) > 0 && (!ok || rng.IntN(3) > 0); inFlight = inFlight[1:] {
					primary.commit(t, inFlight[0])
				}
				if ok && rng.IntN(10) == 0 { // it loses the lead, and wins it back
					draft, inFlight = primary.newDraft(), nil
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
				case n == 13 && s.view.Stale():
					s.view.Rebase()
				case n == 14:
					s.view.Work()
				case n == 15:
					s.now += time.Duration(rng.IntN(100)) * time.Millisecond
					s.view.CatchUp()
				case n == 16:
					s.finishReplay()
					s.checkView(t, primary, true)
				default:
					s.checkView(t, primary, false)
				}
				if rng.IntN(commitOdds) == 0 {
					propose()
				}
			}

			for _, s := range sites[1:] {
				primary.send(t, s, 1000)
				s.send(t, primary, 1000)
			}
			for propose() {
			}
			for _, s := range sites[1:] {
				primary.send(t, s, 1000)
				if s.view.Point() != primary.Head() || s.view.Waiting() > 0 {
					t.Fatalf("a replica ended at %v with %d tentative, the primary at %v", s.view.Point(), s.view.Waiting(), primary.Head())
				}
			}
			if int(primary.Head().Commit) != ids {
				t.Fatalf("%d writes made %d commits", ids, primary.Head().Commit)
			}
			primary.checkView(t, primary, true)
		})
	}
}

var (
	noon   = time.Unix(12, 0) // the time of these tests, which is before their slots, since time that is over can't be changed
	putT14 = booking.Request{Op: booking.Put, By: dispatcher, Resource: schema.Resource{ID: "T-14", Kind: "tender", InService: true}}
	getT14 = booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{Start: 600, End: 660}}}}
)

func mustPropose(t *testing.T, s *site) bayou.Block {
	t.Helper()
	blocks := execute(t, s.newDraft())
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
		if _, err := a.Commit(block); !errors.Is(err, bayou.ErrFork) || a.Head() != before {
			t.Errorf("commit %d from another history: error %v, head %v", block.First, err, a.Head())
		}
	}
}

func TestOnlyTheNextWriteOfAStreamJoinsTheTail(t *testing.T) {
	write := func(stream bayou.Stream, seq uint64, stamp bayou.Stamp) *bayou.Write {
		return &bayou.Write{Name: bayou.Name{Stream: stream, Seq: seq}, Stamp: stamp, ID: "x", Body: putT14.Encode()}
	}
	s := newSite(1, 1)
	fresh, err := s.Receive(bayou.NewPeer(), []*bayou.Write{write(2, 1, 5), write(2, 1, 5), write(1, 1, 9)})
	if err == nil || len(fresh) != 1 {
		t.Errorf("with one of its own stream, it took %d writes with error %v", len(fresh), err)
	}
	s.receive(t, bayou.NewPeer(), []*bayou.Write{write(2, 3, 9)})
	if s.view.Look(); s.Held(2) != 1 || s.view.Len() != 1 {
		t.Errorf("after a gap the stream stands at %d, and the view has %d writes", s.Held(2), s.view.Len())
	}
	if s.commitNext(t, s.newDraft()); s.Held(2) != 1 || s.Held(bayou.CopiesOf(2)) != 1 {
		t.Errorf("a draft takes it to %d, and makes %d copies", s.Held(2), s.Held(bayou.CopiesOf(2)))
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
	neighbour := newSite(3, 1)
	neighbour.receive(t, bayou.NewPeer(), restarted.Offer(bayou.NewPeer(), roomy))
	if offer := neighbour.Offer(bayou.NewPeer(), roomy); !slices.Equal(offer, []*bayou.Write{saved, later}) {
		t.Fatalf("a neighbour passes on %v, want the parked write and then the new one", offer)
	}
	restarted.commit(t, lost)
	restarted.Unpark()
	p := bayou.NewPeer()
	p.Reached(1)
	if offer := restarted.Offer(p, bayou.Quota{Writes: 10, Bytes: 1 << 20}); !slices.Equal(offer, []*bayou.Write{saved, later}) {
		t.Fatalf("offered %v, want the saved write and then the new one", offer)
	}
}

// news returns the ids of the writes whose results are news since the cursor.
func (s *site) news(cursor bayou.Cursor) (ids []string, next bayou.Cursor) {
	s.view.Look()
	for more := true; more; {
		var writes []*bayou.Write
		writes, cursor, more = s.view.Changed(cursor, "", 1024)
		for _, w := range writes {
			ids = append(ids, w.ID)
		}
	}
	return ids, cursor
}

func TestChangedReportsAResultThatAnEarlierWriteOverturned(t *testing.T) {
	early, late := newSite(1, 1), newSite(2, 1)
	early.accept("a:1", putT14, noon)
	early.send(t, late, 1)
	late.view.Look()
	early.accept("a:2", getT14, noon)
	late.accept("b:1", getT14, noon.Add(time.Minute))

	ids, cursor := late.news(late.view.Cursor())
	if len(ids) > 0 {
		t.Fatalf("%v changed before anything had happened", ids)
	}
	early.send(t, late, 1)
	if ids, cursor = late.news(cursor); !slices.Equal(ids, []string{"a:2", "b:1"}) {
		t.Fatalf("changed %v, want the write from elsewhere and b:1", ids)
	}
	if ids, _ = late.news(cursor); len(ids) > 0 {
		t.Fatalf("%v reported twice", ids)
	}
}

func TestChangedRepeatsALongTailAPageAtATime(t *testing.T) {
	const tail = 2500
	s := newSite(1, 1)
	for n := range tail {
		s.accept(fmt.Sprint("a:", n), putT14, noon)
	}
	s.view.Look()
	if writes, _, more := s.view.Changed(bayou.Cursor{}, "", 1024); len(writes) == tail || !more {
		t.Fatalf("one call gave %d writes", len(writes))
	}
	if writes, _, more := s.view.Changed(bayou.Cursor{}, fmt.Sprint("a:", tail-1), 1024); len(writes) != 1 || more {
		t.Fatalf("a reader who wants only the last write gets %d from its first call", len(writes))
	}
	if ids, _ := s.news(bayou.Cursor{}); len(ids) != tail {
		t.Fatalf("%d of %d results were repeated", len(ids), tail)
	}
}
