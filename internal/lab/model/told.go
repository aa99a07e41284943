package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"emberline/client"
)

// The model follows what the owner of each booking knows, by the API's description of changes. Where
// that leaves the product a choice, as after two different answers to one request, the booking
// becomes doubtful and is held to less.

type knowledge struct {
	slots   []slot
	pending bool   // the booking must be listed whatever it holds, as after that answer or a failed cancel
	awaited string // the write whose answer the owner goes by
	outage  bool   // the owner may have acknowledged that the booking is out of service
	// surprised is set if the booking differed from what the owner knew after its own last write. An owner that
	// waited for the commit knows that result, so another's edit is then a change even if it restores slots.
	surprised    bool
	meddled      bool // nothing but such an edit has made it pending
	acknowledged bool // the owner has sent a mark of the booking
	// passed is set if a seen changed what the owner had acknowledged, after a later seen of its session had committed.
	// The rules don't record which bookings that one was about, so they may list the booking once more.
	passed   bool
	doubtful bool
	seen     string // the seen with which it last acknowledged the booking
	// foreseen is set if that seen was made after the awaited write, and committed before it. Its mark was read
	// with that write in view, so the owner has had its first real result, and only other slots must be listed.
	foreseen bool
	// spokenSince is set if the owner had said more before a cancel committed, or has sent a seen or an amend that lost its id.
	// Until it acknowledges a change, that may go by either.
	spokenSince bool
	// givenUp is set if the owner's cancel of a cancelled booking was rejected. Another that loses its id adds no doubt.
	givenUp bool
	// amend is the owner's last word, if that is an amend that was answered booked or pending.
	amend string
	// latest is the owner's latest edit, by counters if they can say. One that was rejected as it was answered doesn't count.
	latest string
	// amendedTo is what the owner knew when a cancel failed that its session had followed with an amend. It goes by that still.
	amendedTo []slot
	// orGone is set if that came from a seen that committed after the amend, which may have been made before the cancel or after it.
	orGone bool
}

// was returns the slots that a change must give as those that the owner knew.
func (k knowledge) was() []slot {
	if k.amendedTo != nil {
		return k.amendedTo
	}
	return k.slots
}

// unsettle has the booking listed even if it holds the slots that the owner knows.
func (k *knowledge) unsettle() { k.pending, k.foreseen, k.meddled = true, false, false }

// meddle takes another's amend, cancel or divert that has had its effect.
func (k *knowledge) meddle() {
	if k.surprised {
		k.pending, k.foreseen, k.meddled = true, false, k.meddled || !k.pending
	}
}

// waitsBeyond reports whether the owner's wait outlasts a write about a booking, since that is an earlier word. None is before the book.
// An owner that knows of no slots may be waiting after a cancel, so only counters then show that a write is the later word.
func (k knowledge) waitsBeyond(write, booking string) bool {
	return k.pending && k.awaited != booking && (countedBefore(write, k.awaited) || len(k.was()) == 0 && !countedBefore(k.awaited, write))
}

// A mark is what the owner was given with one. It is fresh if it was read after all that the owner
// had said of the booking until it sent it back. Any other may or may not count.
type mark struct {
	client.Change
	fresh bool
}

// NoteChange tells the model what a mark that is about to be sent stands for, since marks are opaque.
func (m *Model) NoteChange(c client.Change, fresh bool) {
	before, again := m.marks[c.Mark]
	m.marks[c.Mark] = mark{c, fresh && (!again || before.fresh)}
}

func same(a, b []slot) bool {
	return slices.EqualFunc(a, b, func(a, b slot) bool { return a.resource == b.resource && a.window == b.window })
}

// learn takes a write that has been executed, with its outcome and the objections to it.
func (m *Model) learn(e *client.Entry, outcome client.Outcome, causes []client.Cause) {
	w, by, id := e.Write, cmp.Or(e.By, &administrator), e.Write.ID
	switch {
	case w.Seen != nil && outcome == client.Applied:
		m.acknowledge(e, by.Name)
		return
	case w.Seen != nil && outcome == client.Conflict:
		for _, sent := range w.Seen.Marks {
			if c := m.marks[sent]; c.Owner == by.Name {
				m.record(c.Booking).known.spokenSince = true
			}
		}
		if !m.isRevoked(*by) {
			m.noteSeen(e, by.Name, true)
		}
		return
	case w.Amend != nil:
		id = w.Amend.Booking
	case w.Cancel != nil:
		id = w.Cancel.Booking
	case w.Book == nil:
		return
	}
	b := m.record(id)
	known, shown := &b.known, shownTo(e)
	inDoubt := known.pending && !known.foreseen
	b.trailed = b.trailed || inDoubt && outcome == client.Conflict && m.mayBeThiefsLastWord(e, b)
	if w.Book == nil {
		b.edits = append(b.edits, w.ID)
	}
	answer, repeated := answerTo(e), outcome == client.Duplicate || outcome == client.Conflict
	if !repeated {
		m.record(w.ID).answer = answer
	}
	idle := answer == client.Rejected && outcome == client.Rejected // it has taught the owner nothing, and changed nothing
	retried := known.pending && outcome == client.Duplicate && answer == client.Booked && answer == m.record(w.ID).answer
	// A seen that has lost its id lets an earlier amend be listed, but excuses no silence.
	known.spokenSince = known.spokenSince || w.Amend != nil && b.author == by.Name && m.overtaken(e, by.Name)
	switch {
	case outcome == client.Duplicate && w.Cancel != nil && answer == m.record(w.ID).answer: // it says nothing new
	case repeated && w.Cancel != nil:
		known.doubtful = known.doubtful || b.write == nil || b.author == by.Name && (answer == client.Rejected || len(b.slots) > 0 || len(known.slots) > 0 && !known.givenUp)
		known.spokenSince = known.spokenSince || known.givenUp && b.author == by.Name // it must be listed still, but was may be empty
	case retried && (w.ID == id && known.latest != "" || countedBefore(w.ID, known.latest)): // the retry of an earlier word ends no wait
	case retried && w.ID == known.latest && known.waitsBeyond(w.ID, id): // nor does that of one which may be, but counters now go by it
		if !countedBefore(w.ID, known.awaited) {
			known.awaited = w.ID
		}
	case retried && b.author == by.Name && w.Amend != nil && !same(shown, known.slots):
		known.spokenSince = true // the owner may go by this answer, but it ends no wait
	case repeated:
		known.doubtful = known.doubtful || b.author != by.Name || answer != client.Booked || !same(shown, known.slots)
		known.spokenSince = known.spokenSince || outcome == client.Conflict && w.Amend != nil // it is listed whatever it was answered
	case b.write == nil || b.write.Book == nil:
		known.doubtful = true
	case b.author != by.Name:
		if b.version == w.ID {
			known.meddle()
		}
	case m.isRevoked(*by), slices.Contains(causes, client.Superseded), w.Amend != nil && b.cancelled:
		known.doubtful = true
	case w.Amend != nil && slices.ContainsFunc(m.seens, func(l lastWord) bool { return !l.lost && m.overtakes(l, e, by.Name) }):
		known.doubtful = true
	case w.Cancel != nil && outcome == client.Applied && m.followed(subject{booking: id}, e, by): // its session's later amend is the last word
	case w.Cancel != nil && idle:
	case w.Cancel != nil && outcome == client.Rejected && len(b.slots) > 0 && countedBefore(w.ID, known.amend) && !m.overtaken(e, by.Name):
		known.unsettle() // the owner goes by its later amend, and is told that the cancel has failed
	case w.Cancel != nil:
		known.spokenSince = known.spokenSince || slices.ContainsFunc(b.edits, func(id string) bool { return countedBefore(w.ID, id) }) || known.acknowledged && m.overtaken(e, by.Name)
		if answer == client.Applied && outcome == client.Rejected && b.cancelled { // a rejection doesn't say that it is gone
			known.givenUp = true
		} else if answer == client.Applied {
			before := *known
			*known = knowledge{doubtful: known.doubtful, spokenSince: known.spokenSince, pending: len(b.slots) > 0, awaited: w.ID, latest: known.latest}
			if s := (subject{booking: id}); m.followedBy(before.amend, s, e, by) || before.amend == "" && (before.acknowledged && before.latest == "" || before.orGone) && m.followed(s, e, by) {
				known.amend, known.amendedTo, known.orGone = before.amend, before.was(), before.amend == "" || before.orGone
				known.awaited = cmp.Or(before.awaited, w.ID)
			}
		}
	case outcome == client.Rejected && m.underWay(e.After) && answer != client.Rejected:
		known.doubtful = true // an earlier amend may follow
	case known.waitsBeyond(w.ID, id):
	case w.Amend != nil && countedBefore(w.ID, known.latest): // an earlier word, which ends no change
		if answer == client.Pending || answer == client.Booked && !same(shown, known.slots) {
			known.unsettle()
		}
	case answer == client.Pending:
		known.foreseen = (!known.pending || known.foreseen) && countedBefore(w.ID, known.seen)
		known.pending, known.meddled, known.awaited = true, false, w.ID
	case answer == client.Booked:
		known.slots, known.amendedTo, known.pending, known.passed, known.awaited = shown, nil, false, false, w.ID
	case w.Book != nil:
		known.awaited = id
	}
	if b.author == by.Name && w.Amend != nil && !repeated && answer != client.Rejected && !countedBefore(w.ID, known.amend) {
		known.amend = w.ID
	}
	if b.author == by.Name && !repeated && !idle {
		if w.Book == nil && !countedBefore(w.ID, known.latest) {
			known.latest = w.ID
		}
		known.surprised = !same(known.slots, b.slots)
	}
	known.pending = known.pending || inDoubt && b.trailed
}

// mayBeThiefsLastWord reports whether a write is a revoked cancel in the owner's name that is not known to be an earlier word.
func (m *Model) mayBeThiefsLastWord(e *client.Entry, b *record) bool {
	cancel, awaited := e.Write.Cancel, b.known.awaited
	if cancel == nil || e.By == nil || e.By.Name != b.author || !m.isRevoked(*e.By) {
		return false
	}
	return awaited == cancel.Booking || !countedBefore(e.Write.ID, awaited) && !m.followedBy(awaited, subject{booking: cancel.Booking}, e, e.By)
}

// answerTo returns the outcome that a book, an amend or a cancel is taken to have been answered with.
func answerTo(e *client.Entry) client.Outcome {
	switch {
	case e.Shown != nil:
		return e.Shown.Outcome
	case e.Write.Cancel != nil:
		return client.Applied
	}
	return client.Pending
}

// overtaken reports whether a seen that the same session may have made later has committed first.
func (m *Model) overtaken(e *client.Entry, name string) bool {
	return slices.ContainsFunc(m.seens, func(l lastWord) bool { return m.overtakes(l, e, name) })
}

func (m *Model) overtakes(l lastWord, e *client.Entry, name string) bool {
	return l.author == name && (m.covers(l, e) || countedBefore(e.Write.ID, l.id))
}

func (m *Model) noteSeen(e *client.Entry, name string, lost bool) {
	if m.underWay(e.After) {
		m.seens = append(m.seens, lastWord{name, e.Write.ID, e.After, lost})
	}
}

func (m *Model) acknowledge(e *client.Entry, name string) {
	late := m.overtaken(e, name)
	m.noteSeen(e, name, false)
	for _, sent := range e.Write.Seen.Marks {
		c := m.marks[sent]
		if b := m.record(c.Booking); c.Owner == name && (b.write == nil || b.author == name) {
			crossed := !c.fresh || e.After != nil || slices.ContainsFunc(b.edits, func(id string) bool { return countedBefore(e.Write.ID, id) })
			passed := late && b.known.acknowledged && (b.known.passed || !same(b.known.slots, slotsOf(c.Now)))
			b.known = knowledge{slots: slotsOf(c.Now), outage: c.OutOfService, acknowledged: true, seen: e.Write.ID, passed: passed, doubtful: b.known.doubtful || crossed || m.isArchived(b) || b.write == nil}
		}
	}
}

// CheckChanges judges the list of everybody's changes in the committed state. It needs a log that
// has been at rules level 2 throughout, with what each write was shown. With an error it says
// which booking that is about.
func (m *Model) CheckChanges(changes []client.Change) (booking string, err error) {
	listed := map[string]bool{}
	for _, c := range changes {
		b := m.record(c.Booking)
		if c.Owner != b.author && b.known.doubtful {
			continue // it has lost the id to another
		}
		if err := m.checkChange(c, b); err != nil || listed[c.Booking] {
			return c.Booking, fmt.Errorf("lists %+v: %w", c, cmp.Or(err, errTwice))
		}
		listed[c.Booking] = true
	}
	var untold []string
	for id, b := range m.records {
		known := b.known
		if !listed[id] && !known.doubtful && (known.pending && !known.foreseen || !same(known.slots, b.slots) || m.stranded(b) && !known.outage) {
			untold = append(untold, id)
		}
	}
	if untold != nil {
		id := slices.Min(untold)
		b := m.records[id]
		return id, fmt.Errorf("lists no change of %s, which holds %v while %s knows %+v", id, b.slots, b.author, b.known)
	}
	return "", nil
}

var errTwice = errors.New("the booking is in the list twice")

func (m *Model) checkChange(c client.Change, b *record) error {
	known, kinds := b.known, []client.ChangeKind{client.ChangeMoved, client.ChangeAmended}
	onlyEdited := known.meddled && m.record(b.version).author != b.author // no other cause can then list the slots that the owner knows
	switch was := slotsOf(c.Was); {
	case c.Owner != b.author || !same(slotsOf(c.Now), b.slots) || c.OutOfService != m.stranded(b):
		return fmt.Errorf("it is a booking of %s and holds %v", b.author, b.slots)
	case b.write.Book != nil && !known.doubtful && len(b.slots) > 0 && (c.Crew != b.write.Book.Crew || c.Incident != b.write.Book.Incident):
		return fmt.Errorf("it was made as %+v", b.write.Book)
	case known.doubtful, known.spokenSince:
		return nil
	case !same(was, known.was()) && !(known.orGone && same(was, known.slots)):
		return fmt.Errorf("its owner knows %v", known.was())
	case same(was, b.slots) && (!known.pending || onlyEdited && c.Cause != "edited") && !(known.passed && len(b.slots) == 0):
		if kinds = nil; known.passed {
			kinds = append(kinds, client.ChangeAmended)
		}
		if c.OutOfService {
			kinds = append(kinds, client.ChangeOutOfService)
		}
	case len(b.slots) == 0 && b.version == "":
		kinds = []client.ChangeKind{client.ChangeLost, client.ChangeCancelled}
	case len(b.slots) == 0:
		kinds = []client.ChangeKind{client.ChangeCancelled, client.ChangeDiverted}
	case len(was) == 0:
		kinds = []client.ChangeKind{client.ChangeGained}
	}
	if !slices.Contains(kinds, c.Kind) {
		return fmt.Errorf("its kind can only be one of %v", kinds)
	}
	if last := m.record(b.version).author; c.Cause == "edited" && c.By != "" && c.By != last {
		return fmt.Errorf("it was last changed by %s", last)
	}
	return nil
}

// stranded reports whether a booking holds a resource that is out of service.
func (m *Model) stranded(b *record) bool {
	return slices.ContainsFunc(b.slots, func(s slot) bool {
		r, _ := m.fleet.get(s.resource)
		return !r.InService || slices.ContainsFunc(m.downtimes[s.resource], func(d downtime) bool { return d.overlaps(s.window) })
	})
}
