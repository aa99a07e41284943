package model

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"emberline/client"
)

// A Telling is a model that also judges the list of changes. It holds the list to two things.
//
// The first is the promise: whoever has last heard something else of a booking than what stands is told (heard.go).
// The second is the rule: a booking is listed exactly when an answer that nothing has replaced gives a reason (answers.go).
type Telling struct {
	*Model
	entries []*client.Entry // by commit, less one
	sights  map[client.Position]Sight
	seens   map[seenID]seenList
	results map[string]verdict // by id
	files   map[Party]*file
	heard   map[Party]Belief
	held    map[Party][]slot // as of the last commit that changed the booking
}

// A Party is a name that has to do with a booking.
type Party struct{ Booking, Name string }

// A Sight is what a view had when it gave an answer or a mark.
type Sight struct {
	Stream   string                     // of its replica, if that is known
	Commit   uint64                     // the log up to here
	Has      func(client.Position) bool // and these writes besides
	Lost     bool                       // it had the book that the write edits as rejected
	Forgot   func(booking string) bool  // it may have forgotten one, and so the answers about it
	Anothers bool                       // it had that booking as somebody else's, so that the author's waiting edits have left no answers
	// HasCopy reports whether it had any copy of a request, even one that was lost afterwards.
	HasCopy func(id, author string) bool
	// Relabels reports whether it had a write waiting that gave news of a booking's labels, even one that was lost afterwards.
	// It also reports whether any write that it did not have as committed gives a note.
	Relabels func(booking string) (waited, noted bool)
	// Ahead is its last receipt, if any. That may have shown it what any commit up to there had left.
	Ahead uint64
	Steps []StepSight // of a plan
}

// A StepSight has what differs between the steps of a plan.
type StepSight struct {
	Lost, Anothers bool
	AnswerOf       *client.Position // as in an entry
}

type seenID struct{ id, author string }

type seenList struct {
	changes []client.Change
	Sight
}

// NewTelling returns the state before the first commit.
func NewTelling() *Telling {
	return &Telling{
		Model: New(), sights: map[client.Position]Sight{}, seens: map[seenID]seenList{},
		results: map[string]verdict{}, files: map[Party]*file{}, heard: map[Party]Belief{}, held: map[Party][]slot{},
	}
}

// NoteSight says in which view a copy that has yet to commit was answered. Without that, it had all earlier commits and nothing else.
func (t *Telling) NoteSight(of client.Position, s Sight) { t.sights[of] = s }

// NoteSeen says which changes a seen that has yet to commit acknowledges, and in which view they were read.
func (t *Telling) NoteSeen(id, author string, changes []client.Change, s Sight) {
	t.seens[seenID{id, author}] = seenList{changes, s}
	for _, c := range changes {
		t.NoteChange(c)
	}
}

// Commit is as in a Model. The entry must be from /v1/log.
func (t *Telling) Commit(e client.Entry) error {
	t.logHad = t.sights[*cmp.Or(e.AnswerOf, &e.Position)].Commit
	t.entries, t.outdated = append(t.entries, &e), t.outdatedMarks(&e)
	if err := t.Model.Commit(e); err != nil || e.Result.Outcome == client.Declined {
		return err
	}
	t.noteResult(e.Result)
	t.fileAnswers(&e)
	return nil
}

func (t *Telling) noteResult(r client.Result) {
	if r.Outcome != client.Duplicate && !lostID(r) {
		t.results[r.ID] = verdict{outcome: r.Outcome, slots: slotsOf(r.Slots)}
	}
}

// holds returns what a name has of a booking.
func (t *Telling) holds(p Party) []slot {
	if b := t.record(p.Booking); b.owner == p.Name {
		return b.slots
	}
	return nil
}

// CheckChanges judges the list of everybody's changes in the committed state. With an error it says which booking that is about.
func (t *Telling) CheckChanges(changes []client.Change) (booking string, err error) {
	listed := map[Party]bool{}
	for _, c := range changes {
		p := Party{c.Booking, c.Owner}
		if err := t.checkChange(c, p); err != nil || listed[p] {
			return c.Booking, fmt.Errorf("lists %+v: %w", c, cmp.Or(err, errTwice))
		}
		listed[p] = true
	}
	parties := slices.AppendSeq(slices.Collect(maps.Keys(t.files)), maps.Keys(t.heard))
	slices.SortFunc(parties, func(a, b Party) int { return cmp.Or(cmp.Compare(a.Booking, b.Booking), cmp.Compare(a.Name, b.Name)) })
	for _, p := range parties {
		if listed[p] || !t.concerns(p) {
			continue
		}
		now := t.holds(p)
		if why := t.reason(p, surely); why != "" {
			return p.Booking, fmt.Errorf("lists no change of %s for %s, who holds %v, though %s", p.Booking, p.Name, now, why)
		}
		if t.isArchived(t.record(p.Booking)) && !slices.ContainsFunc(slotsOf(t.heard[p].Slots), func(s slot) bool { return s.end > t.open }) {
			continue // the promise is for live bookings
		}
		stands, _ := t.Booking(p.Booking)
		stands.Slots = asSent(now)
		if b, heard := t.heard[p]; heard && b.Differs(stands, t.outages(now) != nil) && !slices.ContainsFunc(b.Copies, t.lacks(p)) {
			return p.Booking, fmt.Errorf("lists no change of %s for %s, who holds %v and has last heard %+v", p.Booking, p.Name, now, b)
		}
	}
	return "", nil
}

var errTwice = errors.New("it is in the list twice")

// concerns reports whether a write has the booking's id, or the name's book has come.
func (t *Telling) concerns(p Party) bool {
	return t.record(p.Booking).write != nil || t.files[p] != nil && t.files[p].booked
}

func (t *Telling) checkChange(c client.Change, p Party) error {
	b, now, was := t.record(c.Booking), t.holds(p), t.shownTo(&client.Entry{Shown: &client.Shown{Slots: c.Was}})
	relabelled := func(a *answer) bool { return a.ofLabels && authorOf(a.entry).Name == c.By }
	switch {
	case !same(slotsOf(c.Now), now) || c.OutOfService != (t.outages(now) != nil):
		return fmt.Errorf("the name holds %v, with the outages of commits %v", now, t.outages(now))
	case len(now) > 0 && (c.Crew != b.crew || c.Incident != b.incident):
		return fmt.Errorf("its labels are %+v", b.labels)
	case !t.concerns(p) && !t.file(p).turnedAway:
		return errors.New("no write has that id")
	case t.reason(p, possibly) == "":
		return fmt.Errorf("no open answer gives a reason, of %v", t.files[p])
	case !t.mayShow(t.file(p), was, now) && !(c.Kind == client.ChangeOutOfService && same(was, now)):
		return fmt.Errorf("its old slots are not those of the latest open answer that differs, of %v", t.openAnswers(t.files[p], possibly))
	case c.Cause == "":
		return errors.New("it has no cause")
	case !slices.Contains(t.kinds(c, b), c.Kind):
		return fmt.Errorf("its kind can only be one of %v", t.kinds(c, b))
	case c.Cause == "edited" && c.By != "" && b.owner == p.Name && b.version != "" && c.By != t.record(b.version).author &&
		!(b.status == active && c.By == b.moved.author) && !t.hasCancelled(c.By, b) && !slices.ContainsFunc(t.openAnswers(t.files[p], possibly), relabelled):
		return fmt.Errorf("it was last changed by %s", t.record(b.version).author)
	}
	return nil
}

// hasCancelled reports whether a name's cancel or release has taken effect on a booking that is cancelled. A superseded
// amend may have given that its worked hours since.
func (t *Telling) hasCancelled(name string, b *record) bool {
	return b.status == cancelled && t.entries[t.record(b.version).commit-1].Result.Cause == client.Superseded &&
		slices.ContainsFunc(t.entries, func(e *client.Entry) bool {
			return authorOf(e).Name == name && slices.ContainsFunc(e.Parts(), func(part client.Entry) bool {
				return targetOf(part.Write) == b.id && part.Result.Outcome == client.Applied
			})
		})
}

// kinds lists those that fit a change's slots and its booking's status.
func (t *Telling) kinds(c client.Change, b *record) []client.ChangeKind {
	switch {
	case b.owner != c.Owner || b.version == "":
		return []client.ChangeKind{client.ChangeLost, client.ChangeCancelled}
	case b.status == cancelled && !c.OutOfService:
		return []client.ChangeKind{client.ChangeCancelled}
	case b.status == cancelled:
		return []client.ChangeKind{client.ChangeCancelled, client.ChangeOutOfService}
	case b.status == diverted && !c.OutOfService:
		return []client.ChangeKind{client.ChangeDiverted}
	case b.status == diverted:
		return []client.ChangeKind{client.ChangeDiverted, client.ChangeOutOfService}
	case len(c.Was) == 0, c.Cause == client.Assigned, c.Cause == "revived":
		return []client.ChangeKind{client.ChangeGained}
	case !same(slotsOf(c.Was), b.slots):
		return []client.ChangeKind{client.ChangeMoved, client.ChangeAmended}
	case c.OutOfService:
		return []client.ChangeKind{client.ChangeAmended, client.ChangeOutOfService}
	}
	return []client.ChangeKind{client.ChangeAmended}
}
