package booking

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/changes"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A saga is what ana and a dispatcher have sent about a:1, each write to a replica of its own, and what ana
// believes by the answers that have reached her. Its writes may commit in any order.
type saga struct {
	writes  []sagaWrite
	session []bayou.Name
	words   int
	client  string // what her ids begin with, if that is not "a:"

	slots     []schema.Slot
	pending   bool // she awaits a first result
	cancelled bool // so an end is her own doing
	read      *aMark
	stale     bool // she has learnt more since she read that mark
}

type sagaWrite struct {
	*bayou.Write
	story string
	heard bool // its answer has reached ana
}

// A word is a request with the answers to its copies. Only the first of those reaches ana.
type word struct {
	name   string
	copies []Request
}

func (g saga) with(id, story string, r Request, heard bool) saga {
	if r.Op.IsEdit() && len(r.After) > 0 {
		r.Lines = []schema.Line{{ID: uint64(r.After[0].Stream), Epoch: uint64(len(r.After))}}
	} else if r.Op.IsEdit() {
		r.Lines = []schema.Line{{ID: uint64(10 + len(g.writes))}}
	}
	if r.Op.shows() && r.Op != Book {
		r.Replaces.Through = 1 << 20 // every replica has what has committed
	}
	w := &bayou.Write{Name: bayou.Name{Stream: bayou.Stream(10 + len(g.writes)), Seq: 1}, ID: id, Body: asAccepted(r)}
	if g.writes = append(slices.Clip(g.writes), sagaWrite{w, id + " " + story, heard}); heard {
		g.session = append(slices.Clip(g.session), w.Name)
	}
	return g
}

func answerIn(r *Request) string {
	switch {
	case r.Op == Seen, r.Op == Cancel && !r.Shown.Known:
		return "applied"
	case !r.Shown.Known:
		return "pending"
	case len(r.Shown.Slots) == 0:
		return "rejected"
	}
	return "booked"
}

func (g saga) say(w word) saga {
	g.words++
	after := g.session
	for i, r := range w.copies {
		r.After = after
		g = g.with(fmt.Sprint(cmp.Or(g.client, "a:"), 1+g.words), w.name+" "+answerIn(&r)+strings.Repeat("(lost)", i), r, i == 0)
	}
	switch r := &w.copies[0]; {
	case r.Op == Seen && !g.stale:
		g.slots, g.pending = r.Marks[0].Slots, false
	case r.Op != Seen && answerIn(r) != "rejected":
		g.slots, g.pending, g.stale = r.Shown.Slots, answerIn(r) == "pending", true
		g.cancelled = r.Op == Cancel || g.cancelled && g.pending
	}
	return g
}

// A sagaView applies writes on top of ana's booking, and takes them back.
type sagaView struct {
	telling
	view   *state.Overlay
	order  []sagaWrite
	faults int
}

func (v *sagaView) push(w sagaWrite) {
	var result string
	if _, taken := v.view.Lookup(w.ID); taken {
		result = v.rules.Repeat(v.view, w.Write, true, nil)
	} else {
		result, _ = v.rules.Decide(v.view, w.Write)
	}
	v.view.Apply(uint64(w.Stream), w.Seq, w.ID, result)
	v.order = append(v.order, w)
}

func (v *sagaView) pop() {
	v.order = v.order[:len(v.order)-1]
	v.view.Undo(len(v.order))
}

// eachOrder visits every order of every subset of some writes, with those that it leaves out.
func (v *sagaView) eachOrder(left []sagaWrite, visit func(left []sagaWrite)) {
	visit(left)
	for i, w := range left {
		v.push(w)
		v.eachOrder(slices.Concat(left[:i], left[i+1:]), visit)
		v.pop()
	}
}

func honoursSession(left []sagaWrite) bool {
	return !slices.ContainsFunc(left, func(w sagaWrite) bool { return w.heard })
}

// marks returns all that ana could read by now.
func (v *sagaView) marks(g saga) (marks []aMark) {
	met := map[string]bool{}
	v.eachOrder(g.writes, func(left []sagaWrite) {
		if !honoursSession(left) {
			return
		}
		for _, c := range anasChanges(v.view) {
			if row := string(c.Mark.Append(nil)); !met[row] {
				c.Mark.Slots = slices.Clone(c.Mark.Slots)
				met[row], marks = true, append(marks, c.Mark)
			}
		}
	})
	return marks
}

// check holds every order of a saga's writes to P9, and has ana acknowledge what is then listed.
func (v *sagaView) check(g saga) {
	v.eachOrder(g.writes, func(left []sagaWrite) {
		if len(left) > 0 {
			return
		}
		b, _ := v.view.Booking("a:1")
		differs := (g.pending || !schema.SameSlots(g.slots, b.Slots)) && (len(b.Slots) > 0 || !g.cancelled)
		changes := anasChanges(v.view)
		if len(changes) == 0 {
			if differs {
				v.fail(fmt.Sprintf("no change is listed, though ana believes %s (pending: %t) and a:1 holds %s", tendersOf(g.slots), g.pending, tendersOf(b.Slots)))
			}
			return
		}
		last := g.say(seenOf(changes[0].Mark))
		v.push(last.writes[len(g.writes)])
		if len(anasChanges(v.view)) > 0 {
			v.fail("the change stays though it has been acknowledged")
		}
		v.pop()
	})
}

func (v *sagaView) fail(what string) {
	var order []string
	for _, w := range v.order {
		order = append(order, w.story)
	}
	if v.faults++; v.faults <= 3 {
		v.Errorf("after %s: %s", strings.Join(order, "; "), what)
	}
}

func tendersOf(slots []schema.Slot) (tenders string) {
	for _, s := range slots {
		tenders += s.Resource
	}
	return "[" + tenders + "]"
}

func seenOf(m aMark) word {
	return word{fmt.Sprintf("seen{%s %v}", tendersOf(m.Slots), m.Replaces), []Request{{Op: Seen, By: ana, Marks: []aMark{m}}}}
}

// edits returns ana's amends and cancels with every answer, and with one copy or two. X is never to be had.
func edits(free string, twice bool) (words []word) {
	add := func(name string, answers ...Request) {
		for _, heard := range answers {
			words = append(words, word{name, []Request{heard}})
			for _, lost := range answers {
				if twice {
					words = append(words, word{name, []Request{heard, lost}})
				}
			}
		}
	}
	for _, tender := range []string{free, "X"} {
		add("amend-"+tender, asking("a:1", tender, tender), asking("a:1", tender, "pending"), asking("a:1", tender, "rejected"))
	}
	add("cancel-if", cancelling(schema.Applied), cancelling(schema.Rejected))
	add("cancel", Request{Op: Cancel, By: ana, Booking: "a:1"})
	return words
}

// unfold checks a saga and all that go on from it, up to a number of writes. A mark may be kept over edits, and so go stale.
func (v *sagaView) unfold(g saga, writes, editsLeft int, twice, seen bool) {
	if v.check(g); len(g.writes) >= writes {
		return
	}
	if g.read != nil {
		next := g.say(seenOf(*g.read))
		next.read = nil
		v.unfold(next, writes, editsLeft, twice, true)
	}
	var readings []saga
	if g.read == nil && !seen {
		for _, m := range v.marks(g) {
			next := g
			next.read, next.stale = &m, false
			readings = append(readings, next)
			next = next.say(seenOf(m))
			next.read = nil
			v.unfold(next, writes, editsLeft, twice, true)
		}
	}
	if editsLeft == 0 {
		return
	}
	for _, from := range append(readings, g) {
		for _, w := range edits(string("CB"[editsLeft-1]), twice) {
			if n := len(g.writes) + len(w.copies); n < writes || n == writes && from.read == nil {
				v.unfold(from.say(w), writes, editsLeft-1, twice && len(w.copies) == 1, seen)
			}
		}
	}
}

var sagaWrites = flag.Int("saga-writes", 4, "the most writes whose orders TestEveryOrderOfCommitTellsTheOwner tries; 5 takes minutes")

// Ana makes up to two edits, of which one may have a second copy, and sends one mark at any time after she has read it.
func TestEveryOrderOfCommitTellsTheOwner(t *testing.T) {
	writes := *sagaWrites
	if !long.Sweeps() {
		writes--
	}
	move := asking("a:1", "D", "D")
	move.By = dispatcher
	for name, others := range map[string][]Request{"alone": nil, "moved": {move}, "cancelled": {{Op: Cancel, By: dispatcher, Booking: "a:1"}}} {
		for _, answer := range []string{"A", "pending"} {
			t.Run(name+"/"+answer, func(t *testing.T) {
				t.Parallel()
				s, book := newTelling(t), asking("", "A", answer)
				s.write(t, "put:D", putAt("D", 44, -121))
				s.write(t, "a:1", book)
				v, g := &sagaView{telling: s, view: s.Overlay()}, saga{slots: book.Shown.Slots, pending: answer == "pending"}
				for _, r := range others {
					g = g.with("d:1", name, r, false)
				}
				for _, g.client = range []string{"a:", "uncounted-"} {
					v.unfold(g, writes, 2, true, false)
				}
			})
		}
	}
}

// These need five writes. Nobody can say whether the retry or the seen is ana's last word, and the other amend must outrank neither.
func TestARetryAndASeenBothOutlastAnAmendThatCommitsLate(t *testing.T) {
	move := asking("a:1", "B", "B")
	move.By = dispatcher
	readAfter := func(string) word {
		return seenOf(aMark{Booking: "a:1", Owner: schema.NameHash(ana.Name), Slots: move.Shown.Slots})
	}
	s := newTelling(t)
	s.write(t, "a:1", asking("", "A", "A"))
	v, g := &sagaView{telling: s, view: s.Overlay()}, saga{}.with("d:1", "moved", move, false)
	amended := g.say(amendAnswered("X", "X", "X")).say(amendAnswered("C", "C"))
	amended.stale = false // she reads the mark now
	v.check(amended.say(readAfter("a:3")))
	v.check(g.say(readAfter("a:1")).say(amendAnswered("C", "C")).say(amendAnswered("X", "X", "rejected")))
}

// readAfter returns ana's seen of how a:1 stands in a view that has these of a saga's writes, in this order.
func (v *sagaView) readAfter(g saga, order ...int) word {
	for _, i := range order {
		v.push(g.writes[i])
		defer v.pop()
	}
	b, _ := v.view.Booking("a:1")
	m := changes.AckTokenOf(&state.Change{Booking: "a:1", Labels: schema.Labels{Owner: ana.Name}, Now: b.Slots, Answers: v.view.Notice("a:1", ana.Name).Answers, Head: v.view.Head()}, 0)
	m.Slots = slices.Clone(m.Slots)
	return seenOf(m)
}

// see has ana acknowledge that at once.
func (v *sagaView) see(g saga, order ...int) saga {
	g.stale = false
	return g.say(v.readAfter(g, order...))
}

func amendAnswered(tender string, answers ...string) (w word) {
	for _, answer := range answers {
		w.name, w.copies = "amend-"+tender, append(w.copies, asking("a:1", tender, answer))
	}
	return w
}

func (g saga) dispatched(id, tender string) saga {
	move := asking("a:1", tender, tender)
	move.By = dispatcher
	return g.with(id, "moved-"+tender, move, false)
}

func onAnasBooking(t *testing.T) (*sagaView, saga) {
	s, book := newTelling(t), asking("", "A", "A")
	s.write(t, "put:D", putAt("D", 44, -121))
	s.write(t, "a:1", book)
	return &sagaView{telling: s, view: s.Overlay()}, saga{slots: book.Shown.Slots}
}

// Each mark is read in a view of its own, whose order need not be the log's.
func TestLongerSagasTellTheOwnerInEveryOrder(t *testing.T) {
	for name, story := range map[string]func(v *sagaView, g saga) saga{
		"a second seen goes back to the owner's own amend": func(v *sagaView, g saga) saga {
			g = v.see(g.dispatched("d:1", "B").say(amendAnswered("C", "C")), 1, 0)
			return v.see(g, 0, 1, 2)
		},
		"a second seen is read where another's edit has yet to come": func(v *sagaView, g saga) saga {
			g = v.see(g.dispatched("d:1", "B").say(amendAnswered("X", "X")), 1, 0)
			return v.see(g, 1, 2)
		},
		"a pending amend passes two seens": func(v *sagaView, g saga) saga {
			g = v.see(g.dispatched("d:1", "B").dispatched("d:2", "C"), 0)
			return v.see(g, 0, 2, 1).say(amendAnswered("D", "pending"))
		},
		"the mark of a second seen is kept over a pending amend": func(v *sagaView, g saga) saga {
			g = v.see(g.dispatched("d:1", "B").dispatched("d:2", "C"), 0)
			kept := v.readAfter(g, 0, 2, 1)
			return g.say(amendAnswered("X", "pending")).say(kept)
		},
		"a retry has the answer of an earlier amend": func(_ *sagaView, g saga) saga {
			return g.say(amendAnswered("X", "X")).say(amendAnswered("C", "C")).say(amendAnswered("X", "X", "rejected"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			v, g := onAnasBooking(t)
			v.check(story(v, g))
		})
	}
}

// untoldAfter applies a saga's writes in one order.
func (v *sagaView) untoldAfter(g saga, order ...int) error {
	for _, i := range order {
		v.push(g.writes[i])
	}
	if b, _ := v.view.Booking("a:1"); len(anasChanges(v.view)) == 0 && !schema.SameSlots(b.Slots, g.slots) {
		return fmt.Errorf("no change is listed, though ana believes %s and a:1 holds %s", tendersOf(g.slots), tendersOf(b.Slots))
	}
	return nil
}

// The view where the second mark is read has ignored the first seen. The log has not, and must not take that mark for the older one.
func TestAMarkCountsThoughItsViewIgnoredTheSeenBefore(t *testing.T) {
	v, g := onAnasBooking(t)
	g = v.see(g.dispatched("d:1", "D").say(amendAnswered("X", "rejected", "X")), 2, 1, 0)
	g = v.see(g.say(amendAnswered("B", "rejected")), 0, 1, 3, 2, 4)
	must(t, v.untoldAfter(g, 2, 4, 3, 1, 0, 5))
}

// Ana acknowledges a move, and then that it is undone in another view. Her first mark is sent again after that.
func TestAMarkThatIsSentAgainHidesNoLaterOne(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.dispatched("d:1", "D")
	first := v.readAfter(g, 0)
	g = v.see(g.say(first), 1)
	g.stale = true
	v.check(g.say(first))
}

// Ana's cancel has two copies. The second commits after her amend, and after a seen of a mark from before that amend.
func TestAnOldMarkHidesNoAmendAfterALateCopy(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.say(word{"cancel-if", []Request{cancelling(schema.Applied), cancelling(schema.Rejected)}})
	old := v.readAfter(g, 1, 0)
	g = g.say(old).say(amendAnswered("B", "B")).say(old)
	must(t, v.untoldAfter(g, 1, 4, 3, 0, 2))
}

// The lost copy of ana's amend commits between her two seens, of which the later has come first.
func TestAnEarlierSeenHidesNoLaterOneAfterALateCopy(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.dispatched("d:1", "B").say(amendAnswered("B", "B", "B")).dispatched("d:2", "C")
	g = v.see(g, 0, 1, 3)
	g = v.see(g, 1, 4, 0)
	must(t, v.untoldAfter(g, 5, 0, 1, 3, 2, 4))
}

// Ana's ids have no counters. She acknowledges that her booking is gone, and is then answered at another replica that she has B.
func TestAnEarlierSeenHidesNoLaterAmend(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.say(word{"cancel-if", []Request{cancelling(schema.Applied)}}).say(amendAnswered("X", "pending"))
	g.writes[0].ID, g.writes[1].ID = "first", "second"
	g = v.see(g, 0, 1).with("d:1", "cancelled", Request{Op: Cancel, By: dispatcher, Booking: "a:1"}, false).say(amendAnswered("B", "B"))
	g.writes[2].ID, g.writes[4].ID = "third", "fourth"
	must(t, v.untoldAfter(g, 4, 1, 0, 3, 2))
}

// Neither a fence nor a counter says that the lost copy of ana's first amend was made before her second. Only its retry does.
func TestALostCopyUnderAnotherClientHidesNoLaterAmend(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.say(amendAnswered("C", "C", "C")).say(amendAnswered("X", "X"))
	g.writes[2].ID = "b:1"
	must(t, v.untoldAfter(g, 2, 1, 0))
}

// These were untold in some order. The ids have no counters, so only the session orders them.
func TestASessionOrdersWordsWithoutCounters(t *testing.T) {
	for name, story := range map[string]func(v *sagaView, g saga) saga{
		"the lost copy of an amend was rejected, and a cancel commits before its retry": func(_ *sagaView, g saga) saga {
			return g.say(word{"cancel", []Request{{Op: Cancel, By: ana, Booking: "a:1"}}}).say(amendAnswered("X", "X", "rejected"))
		},
		"a failed cancel follows the seen of an amend with two answers": func(v *sagaView, g saga) saga {
			g = v.see(g.dispatched("d:1", "B").say(amendAnswered("B", "pending", "B")), 1, 2, 0)
			return g.say(word{"cancel-if", []Request{cancelling(schema.Applied)}})
		},
		"the lost copies of two seens pass later ones": func(v *sagaView, g saga) saga {
			twice := func(w word) word { return word{w.name, slices.Repeat(w.copies, 2)} }
			g = g.dispatched("d:1", "C").dispatched("d:2", "B")
			g = g.say(twice(v.readAfter(g, 0)))
			g = g.say(twice(v.readAfter(g, 0, 2, 1)))
			return v.see(g, 1, 0, 2, 4)
		},
		"a mark shows a cancel that the log rejects, as it was answered": func(_ *sagaView, g saga) saga {
			g = g.say(amendAnswered("X", "pending")).say(amendAnswered("B", "B")).say(word{"cancel-if", []Request{cancelling(schema.Rejected)}})
			g.stale = false
			return g.say(seenOf(aMark{Booking: "a:1", Owner: schema.NameHash(ana.Name)}))
		},
		"two states are read before either is acknowledged": func(v *sagaView, g saga) saga {
			g = g.dispatched("d:1", "B").dispatched("d:2", "C")
			return g.say(v.readAfter(g, 0, 1)).say(v.readAfter(g, 1, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			v, g := onAnasBooking(t)
			g.client = "uncounted-"
			v.check(story(v, g))
		})
	}
}

// Ana amends on two devices that share neither a session nor a CLIENT, and each replica lacks the other's write.
func TestAnAmendOnAnotherDeviceHidesNoLaterOne(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.say(amendAnswered("C", "C"))
	g.client, g.session = "b:", nil
	v.check(g.say(amendAnswered("X", "X")))
}

// Ana's program sends no session token, so no fence stands. The counters of its one CLIENT make up for that.
func TestAnAmendWithoutASessionHidesNoLaterOneOfItsClient(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.say(amendAnswered("C", "C"))
	g.session = nil
	v.check(g.say(amendAnswered("X", "X")))
}

// Ana's last cancel was answered rejected, so she goes by her amend. Its counter sets that amend aside, whose fence must still stop her first cancel.
func TestAnEarlierCancelUnderAnotherClientHidesNoAmendThatWasSetAside(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.say(word{"cancel", []Request{{Op: Cancel, By: ana, Booking: "a:1"}}})
	g.client = "b:"
	v.check(g.say(amendAnswered("A", "A")).say(word{"cancel-if", []Request{cancelling(schema.Rejected)}}))
}

// Ana's program sends no session token. Her second amend was answered rejected, so it taught her nothing, and her mark that names the first is not old.
func TestAMarkCountsThoughACounterHasSetItsAmendAside(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.say(amendAnswered("A", "A"))
	g.session = nil
	g = g.say(amendAnswered("C", "rejected")).dispatched("d:1", "B")
	g.session = nil
	v.check(v.see(g, 0, 2))
}

// The log takes ana's second mark for older than her amend, and so her amend for her last word. Her first mark is sent again after that.
func TestAMarkThatIsSentAgainHidesNoLaterOneThatAgreedWithAnAmend(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.dispatched("d:1", "B").say(amendAnswered("C", "C")).dispatched("d:2", "C")
	first := v.readAfter(g, 1, 0)
	g = g.say(first)
	g.stale = false
	g = g.say(seenOf(aMark{Booking: "a:1", Owner: schema.NameHash(ana.Name), Slots: asking("", "C", "C").Shown.Slots}))
	g.stale = true
	must(t, v.untoldAfter(g.say(first), 2, 1, 4, 5, 0, 3))
}

// Ana's second cancel was answered rejected, and sets aside her amend, which gave the slots that she knew. Her mark from before that amend is sent again.
func TestAMarkThatIsSentAgainHidesNoAmendThatWasSetAside(t *testing.T) {
	v, g := onAnasBooking(t)
	refused := word{"cancel-if", []Request{cancelling(schema.Rejected)}}
	g = g.say(refused)
	old := v.readAfter(g, 0)
	v.check(g.say(old).say(amendAnswered("A", "A")).say(refused).say(old))
}

// Ana heard only the rejection of her second amend, and her mark is old, so she goes by her first. The lost copy of
// the second agrees with that mark, and must leave no fence that silences the first.
func TestALostCopyThatAgreesWithAnOldMarkHidesNoEarlierAmend(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.dispatched("d:1", "B")
	old := v.readAfter(g, 0)
	g = g.say(amendAnswered("X", "X")).say(amendAnswered("B", "rejected", "B")).say(old).dispatched("d:2", "C")
	rival := asking("", "B", "B")
	rival.By = dispatcher
	g = g.with("d:3", "booked-B", rival, false).with("d:4", "freed-B", Request{Op: Cancel, By: dispatcher, Booking: "d:3"}, false)
	must(t, v.untoldAfter(g.dispatched("d:5", "B"), 0, 4, 5, 6, 3, 1, 2, 7, 8))
}

// Ana kept a mark of a cancellation that did not stand, and was then answered booked. Her cancel's counter sets that amend aside.
func TestAnOldMarkHidesNoAmendThatWasSetAside(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.with("d:1", "cancelled", Request{Op: Cancel, By: dispatcher, Booking: "a:1"}, false)
	old := v.readAfter(g, 0)
	g = g.say(amendAnswered("A", "A")).say(word{"cancel-if", []Request{cancelling(schema.Rejected)}})
	v.check(g.say(old))
}

// The same for a booking that is live when the amend commits. Without a session, nothing supersedes that amend.
func TestAnOldMarkHidesNoAmendThatWasSetAsideAndTookEffect(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.with("d:1", "cancelled", Request{Op: Cancel, By: dispatcher, Booking: "a:1"}, false)
	old := v.readAfter(g, 0)
	for _, w := range []word{amendAnswered("A", "A"), amendAnswered("B", "rejected"), old} {
		g.session = nil
		g = g.say(w)
	}
	v.check(g)
}

// Ana's program sends no session token, so it reads a mark where her first amend is missing. That mark names a later write than that amend.
func TestAMarkCountsThatWasReadAfterALaterWriteThanTheLastAnswer(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.say(amendAnswered("A", "A"))
	g.session = nil
	g = g.say(word{"cancel-if", []Request{cancelling(schema.Rejected)}})
	mark := v.readAfter(g, 1)
	g.session = nil
	g = g.dispatched("d:1", "B").say(amendAnswered("A", "rejected"))
	g.session, g.stale = nil, false
	v.check(g.say(mark))
}

// Ana heard only rejections of her amends, and goes by her mark. That is ignored for a lost copy of the second, and begins
// a trail. A copy of the first then takes the place of the last thing learnt, before the second's rejection comes.
func TestARejectedRetryCountsThoughAnEarlierCopyHasTakenItsPlace(t *testing.T) {
	v, g := onAnasBooking(t)
	g = g.dispatched("d:1", "B")
	mark := v.readAfter(g, 0)
	for _, w := range []word{amendAnswered("A", "rejected", "A"), amendAnswered("A", "rejected", "A"), mark} {
		g.session, g.stale = nil, false
		g = g.say(w)
	}
	must(t, v.untoldAfter(g.dispatched("d:2", "A"), 1, 4, 0, 5, 2, 3, 6))
}
