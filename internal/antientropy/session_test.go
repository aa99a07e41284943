package antientropy

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/wire"
)

// A side is one end of a link: a log, and its session with a peer that the test plays.
type side struct {
	*Session
	t     *testing.T
	now   time.Duration
	terms Terms
}

const own = bayou.Stream(1)

var someBody = (&booking.Request{Op: booking.Cancel, Booking: "e41:1"}).Encode()

// newSide returns a side that has sent its Hello and its first Status.
func newSide(t *testing.T, kind Kind) *side {
	s := &side{t: t, now: time.Minute, terms: Terms{Kind: kind, Writes: true, ToVoter: true}}
	history, err := store.OpenHistory(new(storetest.Memory), 10)
	s.must(err)
	s.Session = NewSession(bayou.NewLog(new(booking.Rules), own, nil, func() time.Duration { return s.now }), NewFeed(history, ReceiptLag))
	s.Send(wire.Hello{})
	s.expect("at first", "Hello Status")
	return s
}

func (s *side) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *side) accept(n int) (writes wire.Writes) {
	for range n {
		writes = append(writes, s.log.Accept(fmt.Sprint("a:", s.log.Own().Seq), someBody, time.Unix(1e9, 0)))
	}
	return writes
}

// commit accepts and commits n writes.
func (s *side) commit(n int) {
	s.accept(n)
	for b, err := range bayou.NewDraft(s.log, new(booking.Rules), nil).Take(time.Unix(2e9, 0)).Execute() {
		s.must(err)
		b, err = s.log.Commit(b)
		s.must(err)
		s.feed.history.Append(b)
	}
}

// expect checks all that is to be sent just now.
func (s *side) expect(when, want string) {
	s.t.Helper()
	var sent []string
	for out := s.Next(s.now, s.terms); out.Idle == 0; out = s.Next(s.now, s.terms) {
		for _, m := range out.Messages {
			sent = append(sent, describe(m))
		}
		if due := out.Commits; due != nil {
			_, last, err := due.Message()
			s.must(err)
			s.Reached(last)
			sent = append(sent, fmt.Sprintf("Commits(%d-%d)", due.After+1, last))
		}
	}
	if got := strings.Join(sent, " "); got != want {
		s.t.Errorf("%s it sends %q, want %q", when, got, want)
	}
}

func describe(m wire.Message) string {
	switch m := m.(type) {
	case wire.Writes:
		return fmt.Sprintf("Writes(%d-%d)", m[0].Seq, m[len(m)-1].Seq)
	case wire.Have:
		return fmt.Sprint("Have", m.Names)
	case wire.Status:
		if m.Beacon != nil {
			return "Beacon"
		}
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", m), "wire.")
}

func TestWritesGoAtOnceAndSkipWhatThePeerSaysItHolds(t *testing.T) {
	s := newSide(t, Far)
	s.accept(10_000)
	if first := s.Next(s.now, s.terms).Messages; len(first) != 1 || describe(first[0]) != "Writes(1-2048)" {
		t.Fatalf("before any answer it sends %d messages", len(first))
	}
	s.must(s.HearHave(wire.Have{Names: []bayou.Name{{Stream: own, Seq: 7000}}}))
	s.expect("after the answer", "Writes(7001-9048) Writes(9049-10000)")
}

func TestMessagesAreLongerInTheMiddleOfALongBacklog(t *testing.T) {
	s := newSide(t, Far)
	s.accept(steadyWrites + 3*longWritesMax - 1)
	var sizes []int
	for out := s.Next(s.now, s.terms); out.Idle == 0; out = s.Next(s.now, s.terms) {
		sizes = append(sizes, len(out.Messages[0].(wire.Writes)))
	}
	if want := append(slices.Repeat([]int{2048}, 8), 3840, 2048, 2048, 2048, 1535); !slices.Equal(sizes, want) {
		t.Errorf("the messages have %v writes, want %v", sizes, want)
	}
}

func TestABacklogThatComesAgainIsAnsweredOnlyWhereBytesAreDear(t *testing.T) {
	backlog := newSide(t, Far).accept(3000)
	for _, w := range backlog {
		w.Stream = 2
	}
	for far, want := range map[bool]string{true: "Have[{2 3000}]", false: ""} {
		s := newSide(t, Far)
		for _, m := range []wire.Writes{backlog, backlog[:10], backlog[:2048]} {
			_, err := s.HearWrites(m, far)
			s.must(err)
		}
		s.expect(fmt.Sprint("with far ", far), want)
	}
}

func TestCommitsGoOnlyToAPeerThatAsksAndAheadOfWrites(t *testing.T) {
	s := newSide(t, Near)
	s.commit(3)
	s.commit(2)
	s.Greet(wire.Hello{Commit: 3, Tips: []bayou.Name{{Stream: own, Seq: 4}, {Stream: 2, Seq: 9}}})
	s.expect("after a Hello", "Have[{1 5} {2 0}]")
	s.accept(1)
	s.HearStatus(wire.Status{Commit: 3, Follow: true})
	s.expect("once it is asked", "Commits(4-5) Writes(6-6)")
}

func TestSmallBlocksGatherOnAFarLink(t *testing.T) {
	s := newSide(t, Far)
	s.HearStatus(wire.Status{Follow: true})
	s.commit(1)
	s.expect("after a lull", "Commits(1-1)")
	s.commit(1)
	s.commit(1)
	s.expect("right after that", "")
	s.now += s.Next(s.now, s.terms).Idle
	s.expect("when the pause is over", "Commits(2-3)")
}

func TestWritesStayWhileTheTermsOrTheLogHoldThemBack(t *testing.T) {
	s := newSide(t, Near)
	s.terms.Writes = false
	s.accept(3)
	s.expect("to a peer that is not to have any", "")
	s.terms.Writes = true
	s.log.Withhold(2)
	s.expect("with two withheld", "Writes(1-1)")
	if s.Due(s.now, s.terms) {
		t.Error("the link is woken for nothing")
	}
	if s.log.Withhold(0); !s.Due(s.now, s.terms) {
		t.Error("nothing wakes the link for their release")
	}
	s.expect("once they are released", "Writes(2-3)")
}

func TestStatusGoesWhenItChangesAndOtherwiseAsAHeartbeat(t *testing.T) {
	s := newSide(t, Far)
	s.terms.Status.Commit++
	s.expect("for a new commit number", "")
	s.terms.Status.Hops++
	s.expect("for a new route", "Status")
	s.terms.Status.Beacon = new(wire.Beacon)
	s.expect("for a new beacon", "Beacon")
	s.now += Far.Pace().Heartbeat
	s.expect("as a heartbeat, with the same beacon", "Status")
}

func TestABeaconFollowsTheCertificateToCheckItBy(t *testing.T) {
	s := newSide(t, Far)
	s.Session, s.terms.Status.Beacon = NewSession(s.log, s.feed), new(wire.Beacon)
	s.Send(wire.Hello{})
	s.Send(wire.Config{})
	s.expect("on a new link", "Hello Status Config Beacon")
}

func TestAPeerCannotMakeASessionGrowWithoutBound(t *testing.T) {
	s := newSide(t, Near)
	for range queueMessagesMax + 1 {
		s.Send(wire.Have{})
	}
	if !s.Overflowed() {
		t.Error("messages pile up for a peer that doesn't read")
	}
	var names []bayou.Name
	for stream := range bayou.Stream(claimedStreamsMax + 1) {
		names = append(names, bayou.Name{Stream: stream, Seq: 1})
	}
	var err error
	for list := range slices.Chunk(names, wire.ListMax) {
		err = s.HearHave(wire.Have{Names: list})
	}
	if err == nil {
		t.Error("it remembers any number of streams")
	}
}

func TestAnUrgentWriteThatWaitsDoesNotHoldItsBacklogOff(t *testing.T) {
	s, urgent := newSide(t, Far), (&booking.Request{Op: booking.Cancel, Booking: "e41:1", Urgent: true}).Encode()
	for i, body := range []string{urgent, someBody} {
		_, err := s.HearWrites(wire.Writes{{Name: bayou.Name{Stream: bayou.Stream(2 + i), Seq: 1}, ID: fmt.Sprint("b:", i), Body: body}}, true)
		if s.must(err); s.Drained() != (body == urgent) {
			t.Errorf("after write %d, whether the session has drained is %t", i, s.Drained())
		}
	}
}

func TestAStandbySeeksReceiptsOnlyAmongTheCommitsSinceItsLinkOpened(t *testing.T) {
	for seen, want := range map[uint64]bayou.CSN{900: 0, 1000: 1000, 1200: 1000} {
		s := newSide(t, Far)
		s.terms.Sign, s.terms.ReceiptLag = func(*wire.Receipts) {}, 1
		s.commit(1000)
		s.Greet(wire.Hello{Tips: []bayou.Name{{Stream: own, Seq: 2000}}})
		s.commit(500)
		s.HearStatus(wire.Status{Follow: true})
		s.must(s.HearAsk(wire.Ask{Names: []bayou.Name{{Stream: own, Seq: seen}}}))
		e := s.Next(s.now, s.terms).Excerpt
		if e.after != want {
			t.Errorf("the receipts after %d are sought from commit %d on", seen, e.after)
		}
		if m, err := e.message(); err != nil || m.List[0].Seq != seen+1 {
			t.Errorf("the receipts after %d begin wrong: %v", seen, err)
		}
	}
}

// A backlog commits faster than a message of receipts for each turn at the lock.
func TestReceiptsLeaveTurnsForTheLog(t *testing.T) {
	s := newSide(t, Far)
	s.terms.Sign, s.terms.ReceiptLag = func(*wire.Receipts) {}, 1
	s.Greet(wire.Hello{})
	s.HearStatus(wire.Status{Follow: true})
	s.must(s.HearAsk(wire.Ask{Names: []bayou.Name{{Stream: own}}}))
	receipts, turns := 0, 0
	for range 6 {
		s.commit(bayou.BlockEntriesMax / 2)
		s.commit(bayou.BlockEntriesMax / 2)
		s.commit(bayou.BlockEntriesMax / 2)
		s.now += 50 * time.Millisecond
		out := s.Next(s.now, s.terms)
		if out.Commits != nil {
			turns++
		}
		for ; out.Excerpt != nil; out = out.Rest(0) {
			m, err := out.Excerpt.message()
			s.must(err)
			receipts += len(m.List)
		}
	}
	if turns < 3 || receipts < bayou.BlockEntriesMax*3/2 {
		t.Errorf("the log had %d turns of 6, beside %d receipts", turns, receipts)
	}
}

func TestNoReceiptComesAheadOfAnArchive(t *testing.T) {
	for has, want := range map[bayou.CSN]bool{10: false, 11: true} {
		s := newSide(t, Far)
		s.terms.Sign, s.terms.ReceiptLag = func(*wire.Receipts) {}, 1
		s.commit(10)
		archive := booking.Request{Op: booking.Archive, Before: 1, By: schema.Author{Name: "ops", Rights: schema.Admin}}
		s.log.Accept("archive", archive.Encode(), time.Unix(1e9, 0))
		s.commit(500)
		s.Greet(wire.Hello{})
		s.HearStatus(wire.Status{Follow: true, Commit: has})
		s.must(s.HearAsk(wire.Ask{Names: []bayou.Name{{Stream: own, Seq: 100}}}))
		if out := s.Next(s.now, s.terms); (out.Excerpt != nil) != want {
			t.Errorf("a peer that has commit %d is sent %+v", has, out)
		}
	}
}

// The log is about to bring all results, so only those that somebody waits for are worth a receipt.
func TestAnAwaitedResultGoesAheadOfALogThatIsSecondsBehind(t *testing.T) {
	const other = own + 1
	s := newSide(t, Far)
	s.terms.Sign, s.terms.ReceiptLag = func(*wire.Receipts) {}, 100
	s.commit(1000)
	s.Greet(wire.Hello{})
	s.HearStatus(wire.Status{Follow: true})
	s.must(s.HearAsk(wire.Ask{Names: []bayou.Name{{Stream: own, Seq: 1000}, {Stream: other}}}))
	s.pursuit = pursuit{aim: 1000, timed: true}
	commitOther := func(seq uint64) bayou.Name {
		w := &bayou.Write{Name: bayou.Name{Stream: other, Seq: seq}, ID: fmt.Sprint("b:", seq), Body: someBody}
		_, err := s.HearWrites(wire.Writes{w}, true)
		s.must(err)
		s.commit(2)
		return w.Name
	}
	expect := func(when, want string) {
		t.Helper()
		s.now += time.Second
		var got []bayou.Name
		for e := s.nextExcerpt(s.now, s.terms); e != nil; e = s.nextExcerpt(s.now, s.terms) {
			m, err := e.message()
			s.must(err)
			for _, r := range m.List {
				got = append(got, r.Name)
			}
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%s it sends the receipts %v, want %s", when, got, want)
		}
	}
	commitOther(1)
	expect("while nobody waits", "[]")
	s.Await(bayou.Name{Stream: other, Seq: 3})
	commitOther(2)
	expect("before the awaited write has committed", "[{2 1} {2 2}]")
	commitOther(3)
	expect("once it has", "[{2 3}]")
	fourth := commitOther(4)
	expect("after that", "[]")
	s.Await(fourth)
	expect("for a write that had committed before anybody waited", "[{2 4}]")
	s.pursuit.far = true
	expect("once the log is far behind", "[{1 1001} {1 1002} {1 1003} {1 1004} {1 1005} {1 1006} {1 1007} {1 1008}]")
}
