// Package model is a plain second implementation of the booking rules, written
// from the API's description and sharing no code with the product. Checkers
// feed it the committed order, and it says whether each result is the right one.
// A Telling does the same for the list of changes.
//
// The API promises distances only to within 2 m, so a write can have more than
// one right result. The model lists them all, and follows the one recorded.
package model

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"cel.dev/cel-go/cel"

	"emberline/client"
)

// A Model is the state after some prefix of the committed order.
type Model struct {
	// FromResults is for entries from /v1/results. One that is superseded doesn't give its lines, so they may be any.
	// For one without its places, a search may measure from wherever the wanted unit was sent; see NoteSent.
	FromResults bool
	// Unseen, unless it is nil, reports whether the replica that accepted the next entry can't have had a unit where a write put it.
	Unseen func(write, resource string) bool
	// Unlikely is like Unseen, but only a guess that saves time: it changes no verdict.
	Unlikely func(write string) bool
	// Lacked, unless it is nil, reports whether the primary lacked the request of an earlier commit, and so its site.
	Lacked func(commit uint64) bool

	fleet     fleet
	calendars map[string]*calendar
	records   map[string]*record // by id
	revoked   []*client.Revoke
	edits     map[subject][]edit // that have taken effect
	marks     map[string]client.Change
	unread    map[string]bool   // names that have sent marks of which the model has not been told
	clients   map[string]string // the name that each belongs to
	holds     map[string]*hold
	downtimes map[string][]downtime          // by resource
	withdrawn map[string]uint64              // by resource: the commit that last took it out of service altogether
	sighted   map[string]int64               // by resource: the latest at of a move
	incidents map[string]*client.PutIncident // by folded name
	limits    map[string]*client.PutLimit
	rebound   uint64 // the last commit that has changed which limits some unit has

	numbered  map[string][]*record // the books that have given each request number
	wants     map[ownedRequest]want
	undoWants []func()

	passed   map[string]uint64 // the last seq of each stream
	open     minute            // the time before has been archived
	archived uint64            // by this commit

	queries *cel.Env // for the conditions of plans

	// These are of the write at hand.
	commit         uint64
	asker          asker
	spared         map[string][]slot // by the id of each of its edits; see spares
	late           minute            // from which its edits count, if they are late
	touched        []touch
	changedKeepers []client.Keeper
	outdated       []string // the marks that may count for nothing
	steps          []client.Entry
	outdatedSteps  map[string]bool // those whose if_version fails on the state before their plan
	failed         int
	logHad         uint64 // the log that its replica had, or zero if that is not known
	forestalls     bool   // see onlyForestalls; for the write at hand
	misjudged      bool   // the plan at hand was refused as no_rights, and has the rights by now
	inOwnHold      bool   // a failure is being sought as if the plan could enter its site's holds
	trial          *trial
	tried          *client.Write // the write or the step that was tried last
	turnedDown     []turnedDown  // whose listed requests the write at hand has withdrawn
	found          booking       // as that has found its booking
}

// A record is what is known under an id.
type record struct {
	write   *client.Write // the first under the id; nil until that commits
	author  string        // of that write
	commit  uint64        // likewise
	site    string        // likewise
	down    string        // the resource, while that write is a service window
	noSlots bool          // that write was rejected for a cause about slots, or is an edit of a rejected book
	isStep  bool          // that write is part of a plan

	cancelled   bool     // by a dispatcher, before that write committed
	cancelledBy []string // the crews that did so
	cameLate    bool     // that write is a book which such a cancel has rejected

	meant       booking       // the number and the labels of the request that its book is for
	diverts     []string      // the names that count among those of its book
	stale       bool          // its write counts on something that has changed
	listedUnder ownedRequest  // the want that its book has last stood for
	part        *record       // the last amend that has lost time while its booking stood
	made        *client.Entry // that book

	booking
	booked  []slot        // by its book
	history []*deed       // the other writes about the booking
	plan    string        // the first that has had the id for a step
	instead *client.Shown // the answer of the step that this plan was shown to carry out on the same booking
}

// New returns the state before the first commit.
func New() *Model {
	return &Model{
		fleet:     newFleet(),
		passed:    map[string]uint64{},
		calendars: map[string]*calendar{},
		records:   map[string]*record{},
		edits:     map[subject][]edit{},
		marks:     map[string]client.Change{},
		unread:    map[string]bool{},
		clients:   map[string]string{},
		holds:     map[string]*hold{},
		downtimes: map[string][]downtime{},
		withdrawn: map[string]uint64{},
		sighted:   map[string]int64{},
		incidents: map[string]*client.PutIncident{},
		limits:    map[string]*client.PutLimit{},
		numbered:  map[string][]*record{},
		wants:     map[ownedRequest]want{},
	}
}

// A verdict is a right result.
type verdict struct {
	outcome client.Outcome
	causes  []client.Cause // of a rejection, any of which may be given; nil allows all
	slots   []slot
}

func rejected(causes ...client.Cause) verdict { return verdict{client.Rejected, causes, nil} }

func caughtUp(outcome client.Outcome, b *record) verdict {
	return verdict{outcome, []client.Cause{client.Superseded}, b.slots}
}

// Commit applies the next entry of the committed order and returns an error if the rules
// don't allow its recorded result. An entry without an author is an administrator's, and a
// result without a cause is not judged by it. After an error the model no longer follows the log.
// It keeps the write, which must not change.
func (m *Model) Commit(e client.Entry) error {
	recorded, granted := e.Result, slotsOf(e.Result.Slots)
	defer func() { m.passed[e.Stream] = max(m.passed[e.Stream], e.Seq) }()
	if m.steps, m.changedKeepers, m.forestalls = nil, nil, false; recorded.Outcome == client.Declined {
		return m.decline(&e)
	}
	id := e.Write.ID
	err := checkShown(&e)
	if err == nil && e.Write.Plan != nil {
		err = m.commitPlan(&e)
	}
	if err != nil {
		return fmt.Errorf("%s at commit %d %w", id, recorded.Commit, err)
	} else if e.Write.Plan != nil {
		return nil
	}
	var breaches []client.Cause
	broken := e.Shown != nil && e.Shown.CoveredBy != "" && !same(m.shownTo(&e), granted)
	if broken {
		breaches = m.breaches(&e)
	}
	var instead [][]slot
	shutOut := m.isShutOut(&e)
	v := m.execute(&e, func(ways [][]slot) []slot {
		if slices.ContainsFunc(ways, func(way []slot) bool { return slices.Equal(way, granted) }) {
			return granted
		}
		instead = ways
		return ways[0]
	})
	switch {
	case instead != nil:
		return fmt.Errorf("%s at commit %d is %s (%s) with slots %v, but the rules allow only %v",
			id, recorded.Commit, recorded.Outcome, recorded.Cause, granted, instead)
	case v.outcome != recorded.Outcome || !slices.Equal(v.slots, granted):
		return fmt.Errorf("%s at commit %d is %s (%s) with slots %v, but the rules say %s %v with %v",
			id, recorded.Commit, recorded.Outcome, recorded.Cause, granted, v.outcome, v.causes, v.slots)
	case recorded.IDFree != (shutOut && v.outcome == client.Rejected) && recorded.Cause != "":
		return fmt.Errorf("%s at commit %d has id_free %t, with the causes %q", id, recorded.Commit, recorded.IDFree, v.causes)
	case !v.explains(recorded.Cause):
		return fmt.Errorf("%s at commit %d has the cause %s, but the rules allow only %q", id, recorded.Commit, recorded.Cause, v.causes)
	case v.outcome == client.Duplicate && recorded.Breach == "": // the first copy may have got the same slots
	case broken != (recorded.Breach != "") || broken && !slices.Contains(breaches, recorded.Breach):
		return fmt.Errorf("%s at commit %d was shown %+v and has %v with the breach %q, but the log shows only %q",
			id, recorded.Commit, e.Shown, granted, recorded.Breach, breaches)
	}
	return m.checkKeepers(&e)
}

func (v verdict) explains(cause client.Cause) bool {
	switch cause {
	case "":
		return true
	case client.Changed, client.Superseded, client.NotArrived, client.Archived, client.Filled:
		return slices.Contains(v.causes, cause)
	}
	return v.causes == nil || slices.Contains(v.causes, cause)
}

// checkShown judges a write's claim that its refusal stands.
func checkShown(e *client.Entry) error {
	if s := e.Shown; s != nil && s.Stands && (!keeps(e.Write) && !keepsPlan(e.Write) || s.Outcome != client.Rejected || s.Cause == client.Past) {
		return fmt.Errorf("was shown %+v, which is no refusal that can stand", s)
	}
	return nil
}

// decline takes an express copy that was left to its ordinary one. It must have been about to lose, or to get time under a duty limit, which its camp may not know.
func (m *Model) decline(e *client.Entry) error {
	m.commit, m.touched, m.turnedDown = m.commit+1, m.touched[:0], nil
	switch {
	case e.Result.ID != "" || len(e.Result.Slots) > 0:
		return fmt.Errorf("commit %d is declined, but has the result %+v", e.Commit, e.Result)
	case e.Write == nil: // as in /v1/results
	case e.AnswerOf == nil:
		return fmt.Errorf("%s is declined at commit %d, though it has no ordinary copy", e.Write.ID, e.Commit)
	case m.wouldGetItsWay(e):
		return fmt.Errorf("%s is declined at commit %d, though what it wants is free", e.Write.ID, e.Commit)
	}
	return nil
}

// Decide applies an administrator's write, as Commit does, and returns a right result for it. No window has begun.
func (m *Model) Decide(w *client.Write) client.Result {
	v := m.execute(&client.Entry{Write: w}, func(ways [][]slot) []slot { return ways[0] })
	return client.Result{ID: w.ID, State: client.Committed, Outcome: v.outcome, Slots: asSent(v.slots)}
}

// A chooser picks one of the allowed ways to fill a write's needs.
type chooser func(ways [][]slot) []slot

func authorOf(e *client.Entry) client.Author { return *cmp.Or(e.By, &administrator) }

func (m *Model) execute(e *client.Entry, choose chooser) verdict {
	m.commit, m.touched, m.turnedDown = m.commit+1, m.touched[:0], nil
	v, free := m.takeID(e)
	if free {
		m.late, m.spared = m.lateUntil(e), map[string][]slot{e.Write.ID: m.spares(e)}
		m.forestalls = m.onlyForestalls(authorOf(e), *e)
		m.noteMeant(e)
		m.compareWithSeen(e)
		v = m.try(e, authorOf(e), m.record(e.Write.ID), choose)
		m.finish(e, v)
	}
	return v
}

// takeID reports whether a write gets its id, and returns its verdict if not.
func (m *Model) takeID(e *client.Entry) (v verdict, free bool) {
	switch w, own := e.Write, m.record(e.Write.ID); {
	case own.write != nil && !own.isStep && own.author == authorOf(e).Name && (own.write == w || reflect.DeepEqual(Asked(own.write), Asked(w))):
		return verdict{outcome: client.Duplicate}, false
	case own.write != nil || m.isForeign(e):
		return verdict{outcome: client.Conflict}, false
	case m.isShutOut(e):
		return rejected("replica_revoked"), false
	}
	m.noteClient(e)
	return v, true
}

func (m *Model) noteClient(e *client.Entry) {
	if e.By != nil && isOwnable(e.Write.ID) {
		m.clients[clientOf(e.Write.ID)] = e.By.Name
	}
}

// finish takes the verdict on the first write under an id.
func (m *Model) finish(e *client.Entry, v verdict) {
	w, by, own := e.Write, authorOf(e), m.record(e.Write.ID)
	own.write, own.author, own.commit, own.site = w, by.Name, m.commit, e.Site
	own.noSlots = v.outcome == client.Rejected && len(v.causes) > 0 && (slices.Contains(slotCauses, v.causes[0]) || v.causes[0] == unknownBooking)
	if w.Book != nil {
		own.made = new(*e)
		if own.conclude(e, v); own.request != "" || !strings.Contains(own.id, ":") {
			m.numbered[m.numberOf(&own.booking)] = append(m.numbered[m.numberOf(&own.booking)], own)
		}
	}
	m.noteDeed(e, v)
	if b := m.records[targetOf(w)]; b != nil && m.tried != w {
		m.found = b.booking
	}
	m.noteWant(e, m.found, v.outcome, e.Result.Cause)
}

// Asked returns a write without the wishes that don't tell it from a retry.
func Asked(w *client.Write) client.Write {
	bare := *w
	if bare.Ticket = ""; w.Book != nil {
		bare.Book = new(*w.Book)
		bare.Book.Keep, bare.Book.HoldFirst = nil, nil
	}
	if w.Amend != nil {
		bare.Amend = new(*w.Amend)
		bare.Amend.Keep, bare.Amend.HoldFirst, bare.Amend.Rewrite = nil, nil, false
	}
	if w.Cancel != nil {
		bare.Cancel = &client.Cancel{Booking: w.Cancel.Booking, IfVersion: w.Cancel.IfVersion, IfVersions: w.Cancel.IfVersions}
	}
	bare.Keep, bare.Plan = nil, nil
	for _, a := range w.Plan {
		a.Do = slices.Clone(a.Do)
		for i, step := range a.Do {
			a.Do[i] = Asked(new(step.Write())).Step()
		}
		bare.Plan = append(bare.Plan, a)
	}
	return bare
}

// try takes the first write under an id.
func (m *Model) try(e *client.Entry, by client.Author, own *record, choose chooser) verdict {
	w := e.Write
	m.tried, m.found = w, m.record(targetOf(w)).booking
	switch {
	case m.isRevoked(by):
		return rejected("token_revoked", "replica_revoked")
	case own.stale && w.Book == nil && !m.hasRights(by, w): // whose booking it is need not be looked at
		return rejected(client.Changed, "no_rights", notOwner)
	case !m.hasRights(by, w):
		return rejected("no_rights", notOwner)
	case m.isLate(w):
		return rejected(client.Archived)
	case e.Shown != nil && e.Shown.Stands:
		if op := w.Amend; op != nil && m.record(op.Booking).status == active && m.changed(e, m.record(op.Booking), m.record(op.Booking).version) {
			return rejected(client.Changed)
		}
		return rejected(e.Shown.Cause)
	case own.stale:
		return rejected(client.Changed)
	case (w.Book != nil || w.OutOfService != nil) && (own.cancelled || slices.Contains(own.cancelledBy, ownerNamedIn(e))):
		if w.Book != nil {
			if worked, _ := m.catchUp(e, own, ownerNamedIn(e), "", false); worked {
				return caughtUp(client.Booked, own)
			}
		}
		return rejected(cancelledCause)
	}
	applied := true
	switch {
	case w.Book != nil:
		return m.book(e, own, choose)
	case w.Amend != nil:
		return m.amend(e, by, m.record(w.Amend.Booking), choose)
	case w.Release != nil:
		return m.releaseTime(e, by, m.record(w.Release.Booking))
	case w.Cancel != nil:
		return m.cancel(e, by, m.record(w.Cancel.Booking))
	case w.PutResource != nil:
		return m.put(e)
	case w.Move != nil:
		return m.move(e)
	case w.PutIncident != nil:
		return m.putIncident(e)
	case w.PutLimit != nil:
		return m.putLimit(e)
	case w.PutHold != nil:
		return m.putHold(e)
	case w.SwitchHold != nil:
		return m.switchHold(e)
	case w.Archive != nil:
		return m.archive(minuteOf(w.Archive.Before))
	case w.OutOfService != nil:
		applied = m.takeOutOfService(own, w.OutOfService)
	case w.Revoke != nil:
		m.revoked = append(m.revoked, w.Revoke)
	case w.Seen != nil:
		m.acknowledge(by.Name, w.Seen.Marks)
	case w.Upgrade != nil, w.Told != nil: // it changes no booking
	default:
		applied = false
	}
	if !applied {
		return rejected()
	}
	return verdict{outcome: client.Applied}
}

// record returns what is known under an id, which may be nothing yet.
func (m *Model) record(id string) *record {
	r := m.records[id]
	if r == nil {
		r = &record{booking: booking{id: id}}
		m.records[id] = r
	}
	return r
}

// Calendar returns the slots that bookings have on a resource, by start.
func (m *Model) Calendar(resource string) []Claim {
	c := m.calendars[m.fleet.spelling(resource)]
	if c == nil {
		return nil
	}
	claims := make([]Claim, len(c.entries))
	for i, e := range c.entries {
		claims[i] = Claim{Booking: c.bookings[e.booking], Start: e.start.time(), End: e.end.time()}
	}
	return claims
}
