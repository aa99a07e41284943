// Package timesheet says who had which unit in each minute. That is a pure function of a voter's log, and no booking rule reads it.
// The comments number its rules as "Hours" in spec/requests.md does.
//
//	sheet.go   collects the rows and the words of each booking (rules 2 and 3)
//	hear.go    puts the words in order, and says whom they reached (rules 3 and 4)
//	minute.go  says what a crew had in one minute (rules 5 and 6)
//	doubt.go   says what else it may have gone by (rules 8 and 9)
//	lines.go   pays each minute of a unit once (rule 7), and compares the bookings of a request (rule 10)
//	closed.go  keeps the pay of archived time (rule 11)
//	fleet.go   follows the outages of units
package timesheet

import (
	"cmp"
	"encoding/base64"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/changes"
	"emberline/internal/schema"
)

// A Sheet follows a log.
type Sheet struct {
	// FirstLevel is the rules level at which the cluster began. Zero stands for the newest.
	FirstLevel uint8

	records map[string]*record
	fleet   fleet
	level   uint8  // to which the log has raised the rules
	last    minute // of any commit
	closed  closedTime

	fates   map[string]client.Result // by id, the results that a later copy of the write has to share
	inTouch map[string][]minute      // by site and in order, when a write from there has committed without waiting
}

// promptly is the most that a write from a site in touch may seem to take to commit, since two right clocks can be a minute apart.
const promptly = 2 * time.Minute

// keepsPastLevel is the first rules level at which an edit leaves worked time alone unless it says otherwise.
const keepsPastLevel = 4

// A record is all that the log says about one booking.
type record struct {
	id, request string
	asked       string    // the request as the book gave it, which a double's row doesn't have
	made        time.Time // its book
	decided     minute    // when the first copy of that committed
	booked      labels    // as the book gave them
	rows        []row     // in commit order
	said        []word    // in commit order
}

// A row is a booking as one commit has left it.
type row struct {
	slots     []slot
	labels    labels
	by, site  string
	made      time.Time // its write
	committed time.Time
	changes   aspects // in which it differs from the row before
}

// A word is what somebody was told about a booking: the answer to a write, or a change that was acknowledged.
type word struct {
	write      string // its id, which all its copies share
	by, site   string
	dispatcher bool // it is an edit of somebody who may edit any booking
	to         string
	made       time.Time
	answered   time.Time // which is later for a retry
	rowsBefore int       // how many rows had committed before it

	gives  aspects // what it speaks of
	slots  []slot
	labels labels

	from      minute // the first that it speaks of
	countFrom minute // before this it is only listed, and decides no pay
	committed minute // it was waiting until then
	final     minute // when its write committed, which its site may have heard only later
	refused   minute // when this copy of its write was rejected, or dawn

	granted      bool // this copy was answered with success
	waited       bool // it did not commit promptly
	withdrawn    bool // a later copy of its write was refused
	pending      bool // it got no answer, and gives only labels, which need none
	elsewhere    bool // it is a dispatcher's, and the crew was not there to hear it
	certain      bool // the crew has had it for sure, and so goes by nothing earlier
	stops        bool // it is a release, a cancel or a divert
	corrects     bool // it has corrected the record of the time before it was made
	books        bool
	acknowledges bool
}

// Follow takes the next entry of the log.
func (t *Sheet) Follow(entry *client.Entry) {
	t.last = max(t.last, minuteOf(entry.CommittedAt))
	if t.records == nil {
		t.records, t.fates, t.inTouch = map[string]*record{}, map[string]client.Result{}, map[string][]minute{}
		t.fleet = fleet{map[string]*unit{}, map[string]*unit{}, map[string]*slot{}}
	}
	if entry.Waited && !t.isOwners(entry) { // no crew can have been shown it while it waited to be sent
		sent := *entry
		sent.MadeAt = sent.AcceptedAt
		entry = &sent
	}
	// A retry at another site can have the first copy's site, so it counts from its making.
	commit, signs := wordOf(entry), t.inTouch[entry.Site]
	if entry.CommittedAt.Sub(commit.made) <= promptly && (signs == nil || signs[len(signs)-1] < commit.committed) {
		t.inTouch[entry.Site] = append(signs, commit.committed)
	}
	parts := t.partsOf(entry)
	conditional := len(parts) > 1 || entry.Write != nil && len(entry.Write.Plan) > 0 && entry.Write.Plan[0].If != ""
	for _, e := range parts {
		switch w, r := e.Write, e.Result; {
		case w == nil || e.By == nil || r.Outcome == client.Declined || r.Denied == client.DeniedRights:
		case w.Book != nil || w.Amend != nil || w.Release != nil || w.Cancel != nil:
			t.takeAnswers(&e, conditional)
		case r.Outcome != client.Applied:
		case w.Seen != nil:
			t.takeMarks(&e)
		case w.Archive != nil:
			t.close(minuteOf(w.Archive.Before))
		case w.Upgrade != nil:
			t.level = w.Upgrade.Level
		}
		t.fleet.follow(&e)
	}
	for _, s := range entry.Bookings {
		t.takeRow(entry, commit, s)
	}
}

// isOwners reports whether a write is a crew's, or has changed its author's bookings and no others.
func (t *Sheet) isOwners(e *client.Entry) bool {
	anothers := func(s client.Stated) bool {
		b := t.records[s.ID]
		return b == nil || len(b.rows) == 0 || b.rows[len(b.rows)-1].labels[owner] != e.By.Name
	}
	return e.By == nil || e.By.Rights == "crew" || len(e.Bookings) > 0 && !slices.ContainsFunc(e.Bookings, anothers)
}

// partsOf returns an entry's write, or the steps of its plan. A duplicate shares the rejection of the copy that has its id,
// as does each step that the first copy has left out.
func (t *Sheet) partsOf(entry *client.Entry) []client.Entry {
	r := entry.Result
	if r.Outcome == client.Rejected && !r.IDFree || r.Outcome == client.Applied && entry.Write != nil && len(entry.Write.Plan) > 1 {
		t.fates[r.ID] = r
	}
	parts := entry.Parts()
	if fate, ok := t.fates[r.ID]; ok && r.Outcome == client.Duplicate {
		first := *entry
		first.Result = fate
		for i, part := range first.Parts() {
			if part.Result.Outcome == client.Rejected {
				parts[i].Result = part.Result
			}
		}
	}
	return parts
}

func (t *Sheet) record(id string) *record {
	if t.records[id] == nil {
		t.records[id] = &record{id: id}
	}
	return t.records[id]
}

// wordOf begins a word with when, where and by whom a write was made.
func wordOf(e *client.Entry) word {
	w := word{site: e.Site, made: madeAt(e), answered: e.AcceptedAt, committed: minuteOf(e.CommittedAt), waited: e.CommittedAt.Sub(e.AcceptedAt) > promptly}
	if w.final = w.committed; e.Retry { // the log has whole seconds, and the first copy may share this one's
		w.answered = w.answered.Add(time.Second / 2)
	}
	if w.from = minuteOf(w.made); e.By != nil {
		w.write, w.by, w.to = e.Write.ID, e.By.Name, e.By.Name
	}
	return w
}

// madeAt is never later than the commit, whatever the accepting replica's clock said.
func madeAt(e *client.Entry) time.Time {
	made := cmp.Or(e.MadeAt, e.AcceptedAt, e.CommittedAt)
	if e.Write != nil && (e.Write.Release != nil || e.Write.Plan != nil) && e.MadeAt.IsZero() {
		for _, part := range e.Parts() {
			// The ticket of a release has the minute of its making as that of its answer.
			if s := part.Shown; s != nil && part.Write.Release != nil && !s.At.IsZero() && minuteOf(s.At) != minuteOf(made) {
				made = s.At
			}
		}
	}
	return slices.MinFunc([]time.Time{made, e.CommittedAt}, time.Time.Compare)
}

// add leaves out the words of releases before 0.3.0, whose commits have no time. Their rows count for all time.
func (b *record) add(w word) {
	if w.rowsBefore = len(b.rows); w.committed != dawn {
		b.said = append(b.said, w)
	}
}

// takeAnswers records what one copy of a book or an edit was answered. It is conditional if it is a step that is meant only
// together with others, or if its plan's condition holds.
func (t *Sheet) takeAnswers(e *client.Entry, conditional bool) {
	b, w, needs := t.meaningOf(e)
	result, shown := e.Result, cmp.Or(e.Shown, &client.Shown{Outcome: client.Pending})
	w.corrects, w.granted = w.corrects && isSuccess(result.Outcome), isSuccess(shown.Outcome)
	if result.Outcome == client.Conflict || result.Denied == client.DeniedToken || result.Denied == client.DeniedReplica {
		w.countFrom = never // it may be a thief's
	}

	again := w.retriedAt(w.answered)
	if e.Answered != nil { // this is a retry with an answer of its own, and shown is that of an earlier copy
		w.answered, again.granted = w.answered.Add(-time.Second), isSuccess(e.Answered.Outcome)
	}
	switch {
	case isSuccess(shown.Outcome):
		b.add(w.giving(shown.Slots, true))
		t.takeDiverts(e, w, slotsOf(shown.Slots))
		if b.booked[owner] == "" && len(shown.Slots) > 0 && !w.dispatcher {
			b.booked[owner] = w.by // the log lacks the book, but the replica showed it as this crew's
		}
	case w.corrects:
		b.add(w.giving(result.Slots, false))
	case shown.Outcome == client.Pending && result.Outcome == client.Rejected && wasAwaited(e):
		b.add(w.givingNothing(client.Rejected))
	case shown.Outcome == client.Pending && result.Cause != client.NotChosen:
		if conditional && result.Outcome == client.Rejected {
			w.countFrom = never // its crew can't act on it without an answer
		}
		b.takePending(w, needs, result)
	default:
		b.add(w.givingNothing(shown.Outcome))
	}

	if e.Answered != nil && isSuccess(e.Answered.Outcome) {
		b.add(again.giving(e.Answered.Slots, false))
	} else if e.Answered != nil {
		b.add(again.givingNothing(e.Answered.Outcome))
		if again.countFrom = never; e.Answered.Outcome == client.Pending && !w.granted { // the crew may never have heard the refusal
			b.takePending(again, needs, result)
		}
	}
}

// wasAwaited reports whether a copy committed while its client was waiting for that, and so was answered with its result.
func wasAwaited(e *client.Entry) bool {
	return e.CommittedAt.Sub(e.AcceptedAt) < time.Duration(e.WaitSeconds)*time.Second && e.WaitSeconds > 0
}

// listAsked lists what a write without an answer has asked for. Unless it has taken effect, its named fallbacks are another possibility.
func (b *record) listAsked(w word, needs []client.Need, result client.Result) {
	var first, others []client.Slot
	for _, n := range needs {
		first = append(first, client.Slot{Resource: n.Resource, Start: n.Start, End: n.End})
		for _, f := range n.Else {
			if !isSuccess(result.Outcome) {
				others = append(others, client.Slot{Resource: f.Resource, Start: n.Start, End: n.End})
			}
		}
	}
	w.countFrom = never
	for _, slots := range [][]client.Slot{append(first, uncut(result.Slots, needs)...), others} {
		if slots = slices.DeleteFunc(slots, func(s client.Slot) bool { return s.Resource == "" }); len(slots) > 0 {
			b.add(w.giving(slots, false))
		}
	}
}

// uncut returns, at their full length, the slots of some needs that a late commit has cut short. A tentative result may have had all that time.
func uncut(granted []client.Slot, needs []client.Need) (slots []client.Slot) {
	for i, s := range granted[:min(len(granted), len(needs))] {
		if start := s.End.Add(-needs[i].End.Sub(needs[i].Start)); s.Choice > 0 && start.Before(s.Start) {
			slots = append(slots, client.Slot{Resource: s.Resource, Start: start, End: s.End})
		}
	}
	return slots
}

// takePending records a write that its replica could not decide. Unless the crew acknowledges a change, nobody knows what it did then.
func (b *record) takePending(w word, needs []client.Need, result client.Result) {
	if result.Outcome == client.Rejected {
		w.refused = w.committed
	}
	listed := w
	listed.countFrom = never
	b.listAsked(w, needs, result)
	switch took := isSuccess(result.Outcome); {
	case w.stops: // a crew needs no answer to stop work
		b.add(w.giving(nil, true))
	case took && (w.books || w.gives.has(owner)): // the crew had nothing else to go by
		b.add(w.giving(result.Slots, false))
	case w.gives.has(owner) || w.dispatcher && !took: // only a crew acts on its own wish
		b.add(w.givingNothing(client.Pending))
	default: // it keeps the units that it had, but needs no answer to go to another incident
		if took {
			b.add(listed.giving(result.Slots, false))
		}
		certain := !w.gives.has(theSlots)
		w.gives, w.pending = w.gives&^only(theSlots), true
		b.add(w.giving(nil, certain))
	}
}

// takeDiverts records the end of each booking that a book was shown to displace.
func (t *Sheet) takeDiverts(e *client.Entry, book word, shown []slot) {
	if e.Write.Book == nil {
		return
	}
	for _, id := range e.Write.Book.Divert {
		if other := t.records[id]; other != nil && other.wasGivenAnyOf(shown, minuteOf(book.made)) {
			w := wordOf(e)
			w.gives, w.dispatcher, w.stops, w.countFrom = only(theSlots), true, true, book.countFrom
			other.add(w)
		}
	}
}

// giving returns the word with the slots of an answer. A word that stops work speaks only of time that it takes.
func (w word) giving(slots []client.Slot, certain bool) word {
	if w.certain = certain; !w.stops {
		w.slots = slotsOf(slots)
	}
	return w
}

// givingNothing returns a word that only shows where its author was, and what has become of a copy of its write.
func (w word) givingNothing(answer client.Outcome) word {
	if w.gives = 0; answer == client.Rejected {
		w.refused = min(minuteOf(w.answered), w.committed)
	}
	return w
}

// wasGivenAnyOf reports whether the booking's last row or a word that was still waiting is in the way of some slots.
func (b *record) wasGivenAnyOf(slots []slot, at minute) bool {
	return len(b.rows) > 0 && overlap(b.rows[len(b.rows)-1].slots, slots) ||
		slices.ContainsFunc(b.said, func(w word) bool { return at < w.committed && overlap(w.slots, slots) })
}

func isSuccess(o client.Outcome) bool { return o == client.Booked || o == client.Applied }

// retriedAt returns the word as a later copy of its write gives it: that says nothing of the time in between.
func (w word) retriedAt(at time.Time) word {
	w.from, w.certain, w.corrects = max(w.from, min(minuteOf(at), w.committed)), false, false
	return w
}

// meaningOf says which booking a book or an edit is about, what it speaks of, and from when.
func (t *Sheet) meaningOf(e *client.Entry) (b *record, w word, needs []client.Need) {
	w = wordOf(e)
	w.dispatcher = e.By.Rights != "crew"
	switch op := e.Write; {
	case op.Book != nil:
		if b = t.record(op.ID); e.Result.Outcome == client.Conflict { // the id is another write's
			b = t.record(op.ID + " " + w.by)
		}
		w.to, w.books, w.dispatcher, w.from, w.gives, needs = cmp.Or(op.Book.For, w.by), true, false, dawn, only(theSlots), op.Book.Needs
		b.id, b.asked, b.made, b.booked = op.ID, op.Book.Request, cmp.Or(b.made, w.made), labels{w.to, op.Book.Crew, op.Book.Incident}
		if b.decided = cmp.Or(b.decided, w.committed); len(b.rows) == 0 {
			b.request = b.asked
		}
	case op.Amend != nil:
		b, needs, w.corrects = t.record(op.Amend.Booking), op.Amend.Needs, op.Amend.Rewrite
		if len(needs) > 0 {
			w.gives = only(theSlots)
		}
		if op.Amend.For != "" {
			w.set(owner, op.Amend.For)
		}
		if op.Amend.Crew != nil {
			w.set(crew, *op.Amend.Crew)
		}
		if op.Amend.Incident != nil {
			w.set(incident, *op.Amend.Incident)
		}
	case op.Cancel != nil:
		b, w.gives, w.stops, w.corrects = t.record(op.Cancel.Booking), only(theSlots), true, op.Cancel.Rewrite
	default:
		b, w.gives, w.stops = t.record(op.Release.Booking), only(theSlots), true
		if at := minuteOf(op.Release.At); at != dawn {
			// The tickets of 0.4.0 don't say when such a release was made. If it has two answers, the first may have come before that time.
			w.from, w.corrects = at, at < w.from && (e.Answered == nil || !e.MadeAt.IsZero())
			return b, w, nil
		}
	}
	if w.corrects {
		w.from = dawn
	}
	return b, w, needs
}

// set has the word give a label. A new owner is also told the slots.
func (w *word) set(label aspect, to string) {
	if w.labels[label], w.gives = to, w.gives|only(label); label == owner {
		w.gives |= only(theSlots)
	}
}

// takeMarks records the changes that an owner has acknowledged.
func (t *Sheet) takeMarks(e *client.Entry) {
	for i, text := range e.Write.Seen.Marks {
		encoded, _ := base64.RawURLEncoding.DecodeString(text) // the log has only sound ones
		mark, _ := changes.ReadAckToken(string(encoded))
		if mark.Owner != schema.NameHash(e.By.Name) || slices.Contains(e.Outdated, i) {
			continue
		}
		w := wordOf(e)
		w.gives, w.certain, w.acknowledges = only(theSlots), true, true
		w.from, w.countFrom = dawn, w.from // the crew may have read it long before
		for _, s := range mark.Slots {
			w.slots = append(w.slots, slot{s.Resource, minuteOf(s.Start.Time()), minuteOf(s.End.Time())})
		}
		b := t.record(mark.Booking)
		if r := b.rowLabelled(mark.Labelled); r != nil {
			w.set(crew, r.labels[crew])
			w.set(incident, r.labels[incident])
		}
		b.add(w)
	}
}

// rowLabelled returns a row whose labels have a sum, or nil. A change gives that sum if it tells of labels that are not yet final,
// as when a new incident was refused. The sum also covers the id of the write that gave the note.
func (b *record) rowLabelled(sum uint32) *row {
	for i := len(b.rows) - 1; i >= 0 && sum != 0; i-- {
		l := schema.Labels{Crew: b.rows[i].labels[crew], Incident: b.rows[i].labels[incident]}
		if slices.ContainsFunc(b.said, func(w word) bool { return (&schema.Row{Labels: l, Noted: w.write}).LabelSum() == sum }) {
			return &b.rows[i]
		}
	}
	return nil
}

// takeRow records how a commit has left a booking. The word says when and by whom its write was made.
func (t *Sheet) takeRow(e *client.Entry, commit word, s client.Stated) {
	b := t.record(s.ID)
	r := row{slots: slotsOf(s.Slots), labels: labels{s.Owner, s.Crew, s.Incident}, by: commit.by, site: commit.site, made: commit.made, committed: e.CommittedAt}
	was := row{labels: r.labels}
	if len(b.rows) > 0 {
		was = b.rows[len(b.rows)-1]
	} else if s.Owner == "" {
		return // a cancel of a release before 0.3.0, which has come ahead of its booking
	} else if b.booked[owner] == "" {
		b.booked = r.labels
	}
	if s.Owner == "" {
		r.labels = was.labels
	} else {
		b.request = s.Request
	}
	r.changes = r.labels.differences(was.labels)
	moved := firstDifference(was.slots, r.slots)
	if moved != never || r.changes.has(owner) {
		r.changes |= only(theSlots)
	}

	// A commit without its request doesn't say when it was made, and an edit below keepsPastLevel doesn't say whether it was meant
	// for the past. Both count as corrections of the time that they have changed.
	correction := commit
	correction.write, correction.dispatcher, correction.corrects, correction.slots = "", true, true, r.slots
	bare, old := e.Write == nil, t.FirstLevel != 0 && max(t.FirstLevel, t.level) < keepsPastLevel
	if moved != never && (bare || old && len(b.rows) > 0 && moved < correction.from) {
		w := correction
		w.gives, w.from, w.certain = only(theSlots), min(moved, w.from), bare
		b.add(w)
	}
	if w := correction; r.labels != was.labels && (bare || s.LabelsFrom.IsZero()) && firstDifference(nil, r.slots) < w.from {
		w.from = minuteOf(s.LabelsFrom)
		for label := range theSlots {
			if r.changes.has(label) {
				w.set(label, r.labels[label])
			}
		}
		b.add(w)
	}
	t.fleet.learn(r.slots)
	b.rows = append(b.rows, r)
}
