package model

import (
	"cmp"
	"fmt"
	"slices"

	"emberline/client"
)

// This file has the rule of the list. The log and the sights don't always show what a replica has recorded,
// so each question is asked in two ways. What is surely so must be listed, and only what is possibly so may be.

type certainty bool

const (
	surely   certainty = true
	possibly certainty = false
)

// openMax is how many open answers are kept apart. Of more, the earliest become one that says "unknown".
const openMax = 32

type saying uint8

const (
	saysSlots saying = iota
	saysNoEffect
	saysUnknown
)

// An answer is what one copy or mark says of a booking.
type answer struct {
	name     client.Position // of the copy that first gave it
	entry    *client.Entry
	saying   saying
	slots    []slot
	doubtful bool // it may not have been recorded
	idle     bool // it is of an edit that was rejected as it was answered, and is never open
	ofLabels bool // it is news of those, which no answer to an edit shows
	disarmed bool // it replaces nothing, though it did while it was tentative
	// byResult is set if the answer comes from what its entry did. A view that had the write uncommitted may lack it.
	byResult bool
	// mislabelled is set if the step that took effect in its place gives other labels.
	mislabelled bool

	inherits []*answer // a change may show their slots for it, since it stands for them all or has none to show
	replaces *Sight    // the answers in that view
	forgot   bool      // that view may have forgotten them
	outage   bool      // it is a mark that showed the booking as out of service
}

// leaves returns the slots that the answer leaves to its name, which has none of a booking that it has given away.
func (a *answer) leaves() []slot {
	if op := a.entry.Write.Amend; op != nil && op.For != "" && op.For != authorOf(a.entry).Name {
		return nil
	}
	return a.slots
}

func (a *answer) String() string {
	says := [...]any{saysSlots: a.slots, saysNoEffect: "no effect", saysUnknown: "unknown"}[a.saying]
	return fmt.Sprintf("%s at commit %d (%v)", a.entry.Write.ID, a.entry.Commit, says)
}

// A file has all that a name has been answered about a booking.
type file struct {
	booking    string
	answers    []*answer
	copies     []client.Position
	lost       []LostWrite
	booked     bool // the name's book has come, with whatever result
	turnedAway bool // a write by or for the name has lost the id
}

func (f *file) String() string { return fmt.Sprint(f.answers) }

func (t *Telling) file(p Party) *file {
	if t.files[p] == nil {
		t.files[p] = &file{booking: p.Booking}
	}
	return t.files[p]
}

func (t *Telling) add(p Party, a *answer) {
	f := t.file(p)
	a.forgot = a.replaces != nil && a.replaces.Forgot != nil && a.replaces.Forgot(p.Booking)
	if a.saying == saysSlots && len(a.leaves())+len(t.holds(p)) == 0 && !isMark(a.entry.Write) && t.differsFromResult(a, possibly) {
		a.inherits = t.heritage(f)
	}
	if f.answers = append(f.answers, a); len(f.answers) > openMax && len(t.openAnswers(f, possibly)) > openMax {
		f.answers = append(f.answers, &answer{name: a.name, entry: a.entry, saying: saysUnknown, doubtful: true, byResult: true, inherits: slices.Clip(f.answers)})
	}
}

func (t *Telling) fileAnswers(e *client.Entry) {
	if id := targetOf(e.Write); id != "" {
		t.fileCopy(e, t.record(id), false)
	} else if e.Write.Seen != nil {
		t.fileMarks(e)
	} else if e.Write.Told != nil && e.Result.Outcome == client.Applied {
		t.fileTold(e)
	}
	t.fileSteps(e)
	t.tellOthers(e)
}

// tellOthers files the answers that follow from what a write has done.
func (t *Telling) tellOthers(e *client.Entry) {
	tell := func(id, name string, doubtful, ofLabels bool) {
		if name != authorOf(e).Name {
			guess := t.shownTo(&client.Entry{Shown: cmp.Or(e.Answered, e.Shown)})
			t.add(Party{id, name}, &answer{name: *cmp.Or(e.AnswerOf, &e.Position), entry: e, saying: saysUnknown, slots: guess, byResult: true, doubtful: doubtful, ofLabels: ofLabels})
		}
	}
	if lostID(e.Result) {
		t.file(Party{e.Write.ID, ownerNamedIn(e)}).turnedAway = true
	}
	for _, p := range t.turnedDown {
		if p.Booking == targetOf(e.Write) {
			tell(p.Booking, p.Name, !p.mustHear, false)
		}
	}
	for _, b := range t.touched {
		if b.version != e.Write.ID && b.status != lost { // another step has changed it
			continue
		}
		// The result of its book says for ever that it was rejected, and its owner may have heard that since the amend was answered.
		if s, noted := t.sights[e.Position]; b.revived && b.status == active && noted && !s.Lost {
			t.add(Party{b.id, b.before.owner}, &answer{name: e.Position, entry: e, saying: saysUnknown, byResult: true})
		}
		if b.labels != b.before {
			if tell(b.id, b.owner, false, b.before.owner == b.owner); b.before.owner != b.owner {
				tell(b.id, b.before.owner, false, false)
			}
		} else if op := e.Write.Amend; op != nil && op.Note != nil { // a note that is written again may count as new
			tell(b.id, b.owner, true, true)
		}
		t.fileLoss(e, Party{b.id, b.before.owner})
		t.held[Party{b.id, b.owner}] = b.slots
	}
	if b := t.record(e.Write.ID); e.Write.Book != nil && e.Result.Outcome == client.Booked {
		t.held[Party{b.id, b.owner}] = b.slots
	}
	if op, outcome := e.Write.Book, e.Result.Outcome; op != nil && ownerNamedIn(e) == op.For {
		if said := cmp.Or(e.Answered, e.Shown); outcome != client.Rejected || said == nil || said.Outcome != client.Rejected {
			tell(e.Write.ID, op.For, outcome != client.Booked && !t.record(e.Write.ID).noSlots || outcome == client.Duplicate || lostID(e.Result), false)
		}
	}
}

// fileLoss is for a write that has changed a booking. If it has taken time that the name may have read of, the
// change may show the slots that the name had, in the place of "unknown".
func (t *Telling) fileLoss(e *client.Entry, p Party) {
	had, now, b := t.held[p], t.holds(p), t.record(p.Booking)
	t.held[p] = now
	gone := func(h slot) bool {
		return !slices.ContainsFunc(now, func(s slot) bool { return s.resource == h.resource && s.start <= h.start && h.end <= s.end })
	}
	if !slices.ContainsFunc(had, gone) || p.Name == authorOf(e).Name && e.Write.Book == nil {
		return
	}
	f, lost := t.file(p), &answer{name: *cmp.Or(e.AnswerOf, &e.Position), entry: e, saying: saysUnknown, slots: had, doubtful: true, byResult: true}
	for _, a := range f.answers {
		if a.saying == saysUnknown || a.inherits != nil {
			a.inherits = append(slices.Clip(a.inherits), lost)
		}
	}
	if (b.status != active || b.owner != p.Name) && t.reason(p, possibly) != "" {
		t.add(p, lost)
	}
}

// fileCopy takes a book, an amend, a cancel or a release.
func (t *Telling) fileCopy(e *client.Entry, b *record, mislabelled bool) {
	by, isEdit, said := authorOf(e), e.Write.Book == nil, cmp.Or(e.Answered, e.Shown)
	p, a := Party{b.id, by.Name}, &answer{name: *cmp.Or(e.AnswerOf, &e.Position), entry: e, mislabelled: mislabelled}
	f := t.file(p)
	f.copies, f.booked = append(f.copies, e.Position, a.name), f.booked || !isEdit
	// Only the owner is answered, and a crew that has heard "pending". But the view that answered may have had another owner than the log has now.
	awaits := said != nil && said.Outcome == client.Pending && by.Rights == crewRights && b.version != ""
	a.doubtful = said == nil || isEdit && (b.owner != by.Name && !awaits || b.id == e.Write.ID) || !isEdit && !t.hasRights(by, e.Write)
	a.doubtful = a.doubtful || t.sharesWithdrawnAnswer(e)
	// A later copy need say nothing of a booking that is archived.
	if a.doubtful = a.doubtful || t.isArchived(b) && t.record(e.Write.ID).commit < e.Commit; !isEdit && ownerNamedIn(e) != by.Name {
		return
	}
	switch {
	case said == nil || said.Outcome == client.Pending:
		a.saying = saysUnknown
	case said.Outcome != client.Rejected && said.Outcome != client.Conflict:
		a.slots = t.shownTo(&client.Entry{Shown: said})
		if a.disarmed = isEdit && t.isRevoked(by); isEdit && !a.disarmed {
			sight, noted := t.sights[e.Position]
			if a.replaces = &sight; !noted {
				sight.Commit = e.Commit - 1
			}
		}
	case isEdit:
		first := t.record(e.Write.ID).commit
		a.saying, a.idle = saysNoEffect, !lostID(e.Result) && t.results[e.Write.ID].outcome == client.Rejected
		if a.idle && first <= t.archived && first != e.Commit { // a camp may have forgotten how the first copy came out
			a.saying, a.idle, a.doubtful, a.byResult = saysUnknown, false, true, true
		}
	}
	a.ofLabels = t.leavesWrongLabels(e, b, said, mislabelled)
	t.add(p, a)
}

// leavesWrongLabels reports whether an owner goes by another crew or incident than its booking has, or will have. It goes by
// those of an amend that was answered booked or pending, and else by the former ones. A later edit of its own may have set others.
func (t *Telling) leavesWrongLabels(e *client.Entry, b *record, said *client.Shown, mislabelled bool) bool {
	op, was, by := cmp.Or(e.Write.Amend, new(client.Amend)), b.labels, authorOf(e).Name
	if i := slices.IndexFunc(t.touched, func(o touch) bool { return o.record == b }); i >= 0 {
		was = t.touched[i].before
	}
	owns := b.status == noBooking || (b.status == active || b.status == lost) && was.owner == by && b.owner == by
	if said == nil || e.Write.Book != nil || !owns || e.Result.Outcome == client.Conflict {
		return false
	}
	seemsDone := said.Outcome != client.Rejected
	if t.record(e.Write.ID).commit != e.Commit {
		stand := *cmp.Or(op.Crew, &b.crew) == b.crew && *cmp.Or(op.Incident, &b.incident) == b.incident
		rejected := t.results[e.Write.ID].outcome == client.Rejected && t.record(e.Write.ID).commit > t.archived
		return (op.Crew != nil || op.Incident != nil) && seemsDone != stand && seemsDone == rejected
	}
	if seemsDone {
		was.crew, was.incident = *cmp.Or(op.Crew, &was.crew), *cmp.Or(op.Incident, &was.incident)
	}
	return (was.crew != b.crew || was.incident != b.incident) && (mislabelled || seemsDone != (e.Result.Outcome == client.Booked))
}

// sharesWithdrawnAnswer reports whether a copy shares the answer of one under whose name a different write has committed.
// Only a thief who was shown the author's token can sign both, and he could as well acknowledge that answer.
func (t *Telling) sharesWithdrawnAnswer(e *client.Entry) bool {
	id := t.entries[e.Commit-1].Write.ID // for a step, that of its plan
	return e.AnswerOf != nil && slices.ContainsFunc(t.entries, func(o *client.Entry) bool { return o.Position == *e.AnswerOf && o.Write.ID != id })
}

func (t *Telling) fileMarks(e *client.Entry) {
	by := authorOf(e)
	seen := t.seens[seenID{e.Write.ID, by.Name}]
	for _, c := range seen.changes {
		p := Party{c.Booking, by.Name}
		f := t.file(p)
		if f.copies = append(f.copies, e.Position); e.Result.Outcome == client.Duplicate {
			continue
		}
		a := &answer{name: e.Position, entry: e, slots: t.shownTo(&client.Entry{Shown: &client.Shown{Slots: c.Now}}), outage: c.OutOfService}
		if a.disarmed = e.Result.Outcome != client.Applied; !a.disarmed {
			a.replaces = &seen.Sight
		}
		if c.Kind == client.ChangeArchived { // it stands for the archived slots too, which it could not show
			a.inherits = []*answer{{entry: e, slots: t.holds(p)}}
		}
		a.doubtful = slices.Contains(t.outdated, c.Mark)
		t.add(p, a)
		t.addUndoneLabels(p, a, c, seen)
	}
}

// addUndoneLabels is for a mark whose labels may not have stood. A change doesn't show the note, so that can't be compared.
func (t *Telling) addUndoneLabels(p Party, a *answer, c client.Change, seen seenList) {
	if b := t.record(c.Booking); seen.Relabels != nil && len(a.slots) > 0 && len(t.holds(p)) > 0 {
		if waited, noted := seen.Relabels(c.Booking); waited && (noted || c.Crew != b.crew || c.Incident != b.incident) {
			t.add(p, &answer{name: a.name, entry: a.entry, saying: saysUnknown, slots: a.slots, doubtful: true, byResult: true, ofLabels: true})
		}
	}
}

// fileTold makes each mark of a told an answer to its owner, which replaces none.
func (t *Telling) fileTold(e *client.Entry) {
	seen := t.seens[seenID{e.Write.ID, authorOf(e).Name}]
	for _, c := range seen.changes {
		p, b := Party{c.Booking, c.Owner}, t.record(c.Booking)
		a := &answer{name: e.Position, entry: e, slots: t.shownTo(&client.Entry{Shown: &client.Shown{Slots: c.Now}}), byResult: true}
		if a.doubtful = b.owner != p.Name || b.status == noBooking; c.Kind == client.ChangeArchived { // the log may have no notice for that name
			a.inherits, a.doubtful = []*answer{{entry: e, slots: t.holds(p)}}, true
		}
		t.add(p, a)
		t.addUndoneLabels(p, a, c, seen)
	}
}

// WasTold reports whether a dispatcher has told a name of the slots that it holds, and no answer since then says anything else.
func (t *Telling) WasTold(p Party) (told bool) {
	f := t.file(p)
	for _, a := range f.answers {
		if a.entry.Write.Told != nil && a.saying == saysSlots && (same(a.slots, t.holds(p)) || a.inherits != nil) {
			seen := t.seens[seenID{a.entry.Write.ID, authorOf(a.entry).Name}]
			told = told || !slices.ContainsFunc(t.openAnswers(f, surely), func(o *answer) bool {
				return o.saying == saysUnknown && !seen.had(o.entry) && (seen.Has == nil || !seen.Has(o.name))
			})
		}
	}
	return told
}

func isMark(w *client.Write) bool { return w.Seen != nil || w.Told != nil }

// outdatedMarks lists those of a seen whose replica may have answered an edit of the booking since it gave the mark.
func (t *Telling) outdatedMarks(e *client.Entry) (marks []string) {
	if e.Write.Seen == nil {
		return nil
	}
	seen := t.seens[seenID{e.Write.ID, authorOf(e).Name}]
	since := func(o *answer) bool {
		return !isMark(o.entry.Write) && o.entry.Write.Book == nil && o.saying == saysSlots && (o.name.Stream == e.Stream || o.name.Stream == seen.Stream) && !seen.had(o.entry)
	}
	for _, c := range seen.changes {
		if slices.ContainsFunc(t.file(Party{c.Booking, authorOf(e).Name}).answers, since) {
			marks = append(marks, c.Mark)
		}
	}
	return marks
}

func (s Sight) had(e *client.Entry) bool {
	return e.Commit <= max(s.Commit, s.Ahead) || s.Has != nil && s.Has(e.Position)
}

// replacesAnswer reports whether one answer has replaced another.
func (a *answer) replacesAnswer(o *answer, c certainty) bool {
	follows := func(p client.Position) bool { return p.Stream == a.entry.Stream && p.Seq > a.entry.Seq } // a batch has one sight
	switch {
	case a.replaces == nil || a.name == o.name || follows(o.entry.Position) || follows(o.name):
		return false
	case o.ofLabels && a.entry.Write.Seen == nil && len(a.leaves()) > 0:
		return false
	case c == surely && (a.doubtful || a.name != a.entry.Position || a.forgot):
		return false
	case c == surely && (o.byResult || o.saying == saysNoEffect || a.replaces.Ahead != 0 || a.replaces.Anothers):
		return o.entry.Commit <= a.replaces.Commit
	}
	return a.replaces.had(o.entry) || a.replaces.Has != nil && a.replaces.Has(o.name) || c == possibly && a.entry.Write.Seen == nil && o.name.Stream == a.name.Stream && o.name.Seq < a.name.Seq
}

// A LostWrite is a successful edit or a mark that some views had, and that was lost with their disks.
// There it replaced the answers up to a commit, some by name, and the earlier ones of its stream.
type LostWrite struct {
	client.Position
	Through uint64
	Named   []client.Position
}

// NoteLost is for when all has settled.
func (t *Telling) NoteLost(p Party, w LostWrite) { t.file(p).lost = append(t.file(p).lost, w) }

func (w LostWrite) replaced(a *answer) bool {
	return a.entry.Commit <= w.Through || slices.Contains(w.Named, a.name) || a.name.Stream == w.Stream && a.name.Seq < w.Seq
}

// couldName reports whether a view that had an answer surely had it open, and either committed or under its own name.
// A waiting write may have replaced it there and not in the log, and many answers may have become one.
func (f *file) couldName(s *Sight, a *answer) bool {
	had := 0
	hidden := s.Has != nil && slices.ContainsFunc(f.lost, func(w LostWrite) bool { return s.Has(w.Position) && w.replaced(a) })
	for _, o := range f.answers {
		if s.had(o.entry) && !o.idle {
			had, hidden = had+1, hidden || o.disarmed && o != a && o.entry.Commit > s.Commit
		}
	}
	return !hidden && (a.entry.Commit <= s.Commit || had <= openMax)
}

// openAnswers lists the answers that no other has replaced.
func (t *Telling) openAnswers(f *file, c certainty) (open []*answer) {
	for _, a := range f.answers {
		replaced := slices.ContainsFunc(f.answers, func(twin *answer) bool {
			return (twin == a || twin.name == a.name && !twin.idle && !twin.byResult && !a.byResult) && slices.ContainsFunc(f.answers, func(o *answer) bool {
				return o.replacesAnswer(twin, !c) && (c == surely || f.couldName(o.replaces, twin))
			})
		})
		if !replaced && !a.idle && !(c == surely && a.doubtful) {
			open = append(open, a)
		}
	}
	return open
}

// mayShow reports whether a change may have these old slots. They are those of the latest open answer that has others than now.
// Without any such, they are the same as now if an open answer says so, and otherwise none.
func (t *Telling) mayShow(f *file, was, now []slot) bool {
	open, sure := t.openAnswers(f, possibly), t.openAnswers(f, surely)
	for _, a := range slices.Backward(open) {
		if a.mayGive(was) && (!same(was, now) || a.inherits != nil) {
			return true
		} else if a.saying == saysSlots && !a.mayGive(now) && slices.Contains(sure, a) && (same(was, now) || !f.repeats(a)) {
			return false
		}
	}
	if len(was) == 0 {
		return len(now) == 0 || !slices.ContainsFunc(sure, func(a *answer) bool { return a.saying == saysSlots })
	}
	return slices.ContainsFunc(open, func(a *answer) bool { return a.mayGive(was) })
}

// repeats reports whether an earlier copy has brought the same answer.
func (f *file) repeats(a *answer) bool {
	return slices.ContainsFunc(f.answers, func(o *answer) bool { return o.name == a.name && o.entry.Commit < a.entry.Commit })
}

func (a *answer) mayGive(was []slot) bool {
	gives := func(o *answer) bool { return (o.saying == saysSlots || len(was) > 0) && same(o.shows(), was) }
	return gives(a) || slices.ContainsFunc(a.inherits, gives)
}

// shows returns the slots that a change shows for the answer.
func (a *answer) shows() []slot {
	if a.saying == saysSlots {
		return a.leaves()
	}
	return a.slots
}

// heritage lists the answers whose slots an answer may inherit now.
func (t *Telling) heritage(f *file) []*answer {
	open := t.openAnswers(f, possibly)
	return slices.DeleteFunc(slices.Clone(f.answers), func(a *answer) bool {
		return !slices.ContainsFunc(open, func(o *answer) bool { return o == a || slices.Contains(o.inherits, a) })
	})
}

// reason says why a booking is to be listed, or else is empty.
func (t *Telling) reason(p Party, c certainty) string {
	f, b, now := t.file(p), t.record(p.Booking), t.holds(p)
	for _, a := range t.openAnswers(f, c) {
		w, by := a.entry.Write, authorOf(a.entry)
		another := func(o *answer) bool {
			twoWrites := lostID(o.entry.Result) || lostID(a.entry.Result)
			return o.entry.Write.ID == w.ID && o.name != a.name && !o.byResult && !(c == surely && (o.doubtful || o.idle || twoWrites))
		}
		switch {
		case a.saying == saysUnknown:
			return fmt.Sprintf("%v is open", a)
		case a.saying == saysSlots && misleads(a.leaves(), now, b.status == diverted || b.status == cancelled || c == surely && isMark(w) && t.isArchived(b)): // a camp shows no archived slots
			return fmt.Sprintf("%v is open, and says other slots", a)
		case !isMark(w) && t.differsFromResult(a, c):
			return fmt.Sprintf("%v is open, and differs from its result", a)
		case !isMark(w) && w.Book == nil && slices.ContainsFunc(f.answers, another):
			return fmt.Sprintf("%v is open, and its edit has another answer", a)
		case t.isRevoked(by) && (c == possibly || slices.ContainsFunc(f.answers, func(o *answer) bool { return !o.doubtful && a.replacesAnswer(o, surely) })):
			return fmt.Sprintf("%v is open, and was given to an author since revoked", a)
		}
	}
	for _, commit := range t.outages(now) {
		named := func(a *answer) bool {
			read := t.seens[seenID{a.entry.Write.ID, p.Name}]
			return a.outage && slices.ContainsFunc(t.sayingSo(commit), func(e *client.Entry) bool {
				return read.had(e) || read.HasCopy != nil && read.HasCopy(e.Write.ID, authorOf(e).Name)
			})
		}
		if c == possibly || !slices.ContainsFunc(f.answers, named) {
			return fmt.Sprintf("no mark names the outage of commit %d", commit)
		}
	}
	return ""
}

// sayingSo lists the entries that tell of the outage which a commit has begun: all copies of that write, and any later put of its resource.
func (t *Telling) sayingSo(commit uint64) (entries []*client.Entry) {
	first := t.entries[commit-1].Write
	for _, e := range t.entries {
		put := e.Write.PutResource
		if e.Write.ID == first.ID || e.Commit > commit && put != nil && first.PutResource != nil && t.fleet.fold(put.ID) == t.fleet.fold(first.PutResource.ID) {
			entries = append(entries, e)
		}
	}
	return entries
}

func (t *Telling) differsFromResult(a *answer, c certainty) bool {
	e := a.entry
	result := t.results[e.Write.ID]
	if lostID(e.Result) {
		return c == possibly || e.Write.Book == nil && a.saying == saysSlots
	}
	if a.mislabelled || e.Write.Book == nil && (result.outcome == client.Rejected) != (a.saying == saysNoEffect) {
		return true
	}
	return !same(a.slots, result.slots)
}
