package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/drift"
	"emberline/internal/lab/model"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/trust"
)

// The ledger is the truth that replicas are held to: every write that any accepted, and the
// one committed order. The first replica to reach a CSN says which write has it. The ledger
// works out the result for itself, and the model must agree.
type ledger struct {
	requests   *requests
	writes     map[bayou.Name]*accepted
	hasThief   bool
	tally      Tally
	busySites  map[string]bool            // that have accepted costly writes
	needySites map[string]bool            // see mayNeedOthers
	busyFrom   bayou.CSN                  // the first commit of a costly write
	costly     int                        // how many of those have yet to commit
	plans      []*accepted                // see costlyPlans
	busyAt     bayou.CSN                  // the last commit of one, or of a write that was passed
	stolen     map[bayou.Stream]bool      // the thief's
	twins      map[bayou.Name][]*accepted // every write that he has signed under a name; writes has the one that commits
	entries    []entry                    // by CSN, less one
	committed  bayou.Vector
	first      map[string]bayou.CSN // by ID
	seasons    map[bayou.CSN]season
	digests    map[bayou.CSN]bayou.Digest

	covers    map[coveredRequest]sight
	holdsPut  map[string]bayou.CSN   // when each was last put or ended
	lostSteps map[string]bool        // the ids that the step of a plan has lost
	foreign   map[string][]bayou.CSN // by ID, the conflicts that have left it free

	tables *state.Tables
	rules  booking.Rules
	// Some voter has dropped the bodies up to a commit, or has taken a commit without its body.
	// Of those, the primary of the commit at hand has lacked the bodiless ones.
	dropped  bayou.CSN
	cameBare map[bayou.CSN]bool
	bodiless map[bayou.CSN]bool
	model    *model.Telling

	plainRules, viewRules booking.Rules // for the replays of views, on tables and on overlays
	clock                 int
	trueTime              func() time.Time
	relabels              map[string][]relabel    // by booking
	copies                map[string][]bayou.Name // by id and author, in the order of their acceptance
}

type accepted struct {
	*bayou.Write
	after    []bayou.Name // the tentative writes that its origin held
	session  []bayou.Name // and those of its session
	sharers  []*accepted  // the later copies that have no answer of their own
	resentAs []bayou.Name // see recordResent
	saw      sight        // when it was answered
	cover    sight        // when its cover was first given
	key      trust.KeyID  // of its replica
	tick     int
	trueTime time.Time
	head     bayou.CSN // of the ledger, when it was accepted
	commit   bayou.CSN
	work     time.Duration // of a plan, at most
	costly   bool
	passed   bool // a busy primary has put it off
	urgent   bool // its client asked for that, and was not told that it must queue
	inOrder  bool // see wishes
	relayed  bool // the thief has passed it on, perhaps without those
	planted  bool // the thief has had it parked, so that to hold it is not to have seen it

	// alike is for a thief's write whose commit was first seen without its body. It has the bodies that fit, until a voter shows one.
	alike []string
}

type entry struct {
	salvaged bool // a voter without a primary has taken it from a camp
	*accepted
	id      string // empty if it was declined
	at      time.Time
	result  string
	outcome schema.Outcome
	cause   schema.Cause
	breach  schema.Cause
	slots   []schema.Slot
	sum     uint64 // of the state after it

	stated []schema.Row // once they have been read
	rowsOf string       // the result from which
}

func newLedger(r *requests, tally Tally, trueTime func() time.Time) *ledger {
	l := &ledger{
		requests: r, tally: tally, busySites: map[string]bool{}, needySites: map[string]bool{}, writes: map[bayou.Name]*accepted{}, committed: bayou.Vector{},
		stolen: map[bayou.Stream]bool{}, twins: map[bayou.Name][]*accepted{},
		tables: drift.Reference(), model: model.NewTelling(), seasons: map[bayou.CSN]season{}, covers: map[coveredRequest]sight{}, holdsPut: map[string]bayou.CSN{},
		trueTime: trueTime, copies: map[string][]bayou.Name{}, relabels: map[string][]relabel{},
		cameBare: map[bayou.CSN]bool{}, bodiless: map[bayou.CSN]bool{}, lostSteps: map[string]bool{}, first: map[string]bayou.CSN{}, foreign: map[string][]bayou.CSN{}, digests: map[bayou.CSN]bayou.Digest{},
	}
	l.model.Lacked = func(c uint64) bool { return l.bodiless[bayou.CSN(c)] }
	l.rules.Recall(func(c bayou.CSN) (id, body, result string) {
		if !l.bodiless[c] {
			body, l.bodiless[c] = l.at(c).Body, false // see findBodiless
		}
		return l.at(c).id, body, l.at(c).result
	})
	return l
}

// tick numbers the moments at which answers and marks are given.
func (l *ledger) tick() int {
	l.clock++
	return l.clock
}

func (l *ledger) head() bayou.CSN { return bayou.CSN(len(l.entries)) }

func (l *ledger) at(c bayou.CSN) *entry { return &l.entries[c-1] }

func (l *ledger) sumAt(c bayou.CSN) uint64 {
	if c == 0 {
		return 0
	}
	return l.at(c).sum
}

func (l *ledger) accept(w *bayou.Write, after []bayou.Name) error {
	if _, taken := l.writes[w.Name]; taken {
		return fmt.Errorf("reuses the name %v for %s", w.Name, w.ID)
	}
	l.writes[w.Name] = &accepted{Write: w, after: after, head: l.head(), tick: l.tick(), trueTime: l.trueTime()}
	l.noteCopy(w)
	l.noteCost(l.writes[w.Name])
	return nil
}

func (l *ledger) noteCopy(w *bayou.Write) {
	l.noteRelabels(w)
	of := w.ID + " " + booking.AuthorOf(w.Body).Name
	l.copies[of] = append(l.copies[of], w.Name)
}

func (l *ledger) acceptStolen(w *bayou.Write) {
	twin := &accepted{Write: w, tick: l.tick()}
	l.noteCopy(w)
	l.noteCost(twin)
	l.stolen[w.Stream], l.twins[w.Name] = true, append(l.twins[w.Name], twin)
	l.writes[w.Name] = cmp.Or(l.writes[w.Name], twin)
}

// honest leaves out the thief's writes, which are promised nothing.
func (l *ledger) honest(names []bayou.Name) []bayou.Name {
	return slices.DeleteFunc(slices.Clone(names), func(n bayou.Name) bool { return l.stolen[n.Stream] })
}

// wildStamp is beyond any wall clock. Past it a slow clock can't follow a fast one.
const wildStamp = 1 << 62

// reorderable reports whether the thief could have put w before a write that its origin held.
func (l *ledger) reorderable(earlier bayou.Name, w *accepted) bool {
	held := l.writes[earlier]
	return l.hasThief && (w.relayed || l.stolen[earlier.Stream] || held.planted || held.Stamp >= max(w.Stamp, wildStamp))
}

// mayPass reports whether a busy primary may have put off, for w, a stream's writes up to the named one. A site waits only
// while there is a backlog, and only if it has sent costly writes or has one that may need another site's. Only another site passes it,
// and never a write that it builds on, or one of its own replica. A write's own session passes it only for the first reason.
func (l *ledger) mayPass(w *accepted, earlier bayou.Name) bool {
	site, op, passed := l.rules.Site(l.writes[earlier].Body), booking.OpOf(w.Body), l.uncommitted(earlier)
	if site == l.rules.Site(w.Body) || !l.mayDepend(passed[0]) || !l.busySites[site] && !l.mayNeedOthers(site) {
		return false
	}
	for _, a := range passed {
		a.passed = true
		held := w.follows(a) && op != booking.SwitchHold && op != booking.Revoke
		if l.buildsOn(w, a) || a.key == w.key && !l.stolen[w.Stream] || held && !l.busySites[site] {
			return false
		}
	}
	l.tally["writes that passed a costly site's"]++
	return true
}

// follows reports whether an earlier write of the same author is in a write's session.
func (a *accepted) follows(earlier *accepted) bool {
	return requestOf(a.Write).By.Name == requestOf(earlier.Write).By.Name &&
		slices.ContainsFunc(a.session, func(n bayou.Name) bool { return n.Stream == earlier.Stream && n.Seq >= earlier.Seq })
}

// mayNeedOthers reports whether, since the first costly write committed, a site has had a write waiting together with one
// of another site that it may depend on. That is any but a plain book of somebody else, which it doesn't name.
func (l *ledger) mayNeedOthers(site string) bool {
	if l.needySites[site] {
		return true
	}
	var own, others []*accepted
	for _, a := range l.writes {
		if a.commit != 0 && a.commit < l.busyFrom {
			continue
		}
		if l.rules.Site(a.Body) == site {
			own = append(own, a)
		} else {
			others = append(others, a)
		}
	}
	l.needySites[site] = slices.ContainsFunc(own, func(w *accepted) bool {
		later, parts := requestOf(w.Write), partsAsAccepted(w.Write)
		return slices.ContainsFunc(others, func(o *accepted) bool {
			if o.commit != 0 && o.commit <= w.head || w.commit != 0 && w.commit <= o.head {
				return false
			}
			r := requestOf(o.Write)
			names := func(s booking.Step) bool { return o.ID == s.Booking || slices.Contains(s.Divert, o.ID) }
			return mayFree(r) || r.By.Name == later.By.Name || slices.ContainsFunc(parts, names) || strings.Contains(fmt.Sprint(later.Conditions), "'"+o.ID+"'")
		})
	})
	return l.needySites[site]
}

func mayFree(r *booking.Request) bool {
	return r.Op != booking.Book && r.Op != booking.Seen || len(r.Divert) > 0
}

// uncommitted returns a stream's writes up to the named one that have yet to commit.
func (l *ledger) uncommitted(upTo bayou.Name) (writes []*accepted) {
	for n := (bayou.Name{Stream: upTo.Stream, Seq: l.committed[upTo.Stream] + 1}); n.Seq <= upTo.Seq; n.Seq++ {
		writes = append(writes, l.writes[n])
	}
	return writes
}

// buildsOn reports whether an earlier write makes or changes a booking that w names, or that is in a slot which w was shown.
// One whose id is taken does neither, and nothing matters to or of a write that lacks its rights.
func (l *ledger) buildsOn(w, earlier *accepted) bool {
	if l.first[earlier.ID] != 0 || !hasRights(requestOf(earlier.Write)) || !hasRights(requestOf(w.Write)) {
		return false
	}
	return slices.ContainsFunc(partsAsAccepted(earlier.Write), func(r booking.Step) bool {
		return l.first[r.ID] == 0 && slices.ContainsFunc(partsAsAccepted(w.Write), func(later booking.Step) bool { return l.partBuildsOn(&later, &r) })
	})
}

func (l *ledger) partBuildsOn(later, r *booking.Step) bool {
	changes := func(id string) bool {
		s := l.tables.Standing(id)
		mayChange := r.By.Rights >= schema.Dispatcher || s.Active && s.Owner == r.By.Name
		return id != "" && mayChange && (r.Booking == id || slices.Contains(r.Divert, id))
	}
	for _, id := range append(slices.Clip(later.Divert), later.Booking) {
		own := id != "" && r.Booking == id && r.By.Name == later.By.Name && !l.tables.Standing(id).Active
		if own || changes(id) || r.Op == booking.Book && r.ID == id && l.tables.Hold(id) == nil {
			return true
		}
	}
	return slices.ContainsFunc(later.Shown.Slots, func(s schema.Slot) bool {
		return slices.ContainsFunc(l.tables.Claims(s.Resource, s.Window, booking.DivertMax+1), func(c state.Claim) bool { return changes(c.Booking) })
	})
}

func hasRights(r *booking.Request) bool {
	if r.By.Rights == schema.Track {
		return r.Op == booking.Move
	}
	least, _ := r.LeastRights()
	return max(r.By.Rights, schema.Crew) >= least
}

// mayDepend reports whether a write can have met a backlog that was put off. That begins with the commit of a
// costly write. It lasts while others are to come, and until the last of them, or of those that were passed, has committed.
func (l *ledger) mayDepend(w *accepted) bool {
	return l.busyAt != 0 && (l.costly > 0 || w.head < l.busyAt)
}

func (l *ledger) noteCost(w *accepted) {
	costly := l.costlyPlans(w)
	if strings.HasPrefix(w.ID, costlyPrefix) {
		costly = append(costly, w)
	}
	for _, w := range costly {
		l.costly += count(!w.costly)
		l.busySites[l.rules.Site(w.Body)], w.costly = true, true
	}
}

// knows reports whether a write is as it was accepted. A voter may raise a thief's stamp.
func (l *ledger) knows(w *bayou.Write) bool {
	if l.stolen[w.Stream] {
		return slices.ContainsFunc(l.twins[w.Name], func(t *accepted) bool { return t.ID == w.ID && t.Body == w.Body && t.Stamp <= w.Stamp })
	}
	return l.writes[w.Name] != nil && unproved(l.writes[w.Name].Write) == unproved(w)
}

// chooseTwin finds which of the thief's writes under a name has committed. Without its body, only
// the result tells apart those that differ in what a replica adds.
func (l *ledger) chooseTwin(got *bayou.Entry, request bayou.Request, at time.Time) {
	l.rules.Tick(at)
	for _, twin := range l.twins[got.Name] {
		if twin.ID == got.ID && (twin.Body == request.Body || request.Body == "" && l.rules.Hash(twin.Body) == request.Hash) {
			l.writes[got.Name] = twin
			if result, _ := l.rules.Decide(l.tables, twin.Write); request.Body == "" && result == got.Result {
				return
			}
		}
	}
}

// bodiesThatGive lists those of the thief's twins that have a hash, and would be decided just as an entry was.
func (l *ledger) bodiesThatGive(got *bayou.Entry, hash bayou.BodyHash) (bodies []string) {
	for _, twin := range l.twins[got.Name] {
		if twin.ID != got.ID || l.rules.Hash(twin.Body) != hash {
			continue
		}
		var result string
		if first := l.first[twin.ID]; first != 0 {
			result = l.repeat(twin, first)
		} else {
			result, _ = l.rules.Decide(l.tables, twin.Write)
		}
		if result == got.Result {
			bodies = append(bodies, twin.Body)
		}
	}
	return bodies
}

// mayHaveBody reports whether a body can be the one that has committed.
func (a *accepted) mayHaveBody(body string) bool {
	return a.alike == nil && body == a.Body || slices.Contains(a.alike, body)
}

func (l *ledger) repeat(w *accepted, first bayou.CSN) string {
	same := l.requests.repeats(submissionOf(w.Write), l.at(first).Write)
	return l.rules.Repeat(l.tables, w.Write, same, func() string { return l.at(first).result })
}

// commit gives the next CSN to the write that an entry names.
func (l *ledger) commit(got *bayou.Entry, request bayou.Request) error {
	var logged schema.Result
	if err := logged.Decode(got.Result); err != nil {
		return err
	}
	name, at := got.Name, time.Unix(int64(logged.At), 0)
	if l.writes[name] == nil {
		l.recordCopied(got, request)
	}
	l.chooseTwin(got, request, at)
	c, w := l.head()+1, l.writes[name]
	if w != nil && request.Body == "" {
		w.alike = l.bodiesThatGive(got, request.Hash)
	}
	switch {
	case w == nil:
		return fmt.Errorf("commits %v at %d, which nobody accepted", name, c)
	case w.Seq != l.committed[w.Stream]+1:
		return fmt.Errorf("commits %v at %d, when its stream stands at %d", name, c, l.committed[w.Stream])
	}
	for _, earlier := range w.after {
		if l.committed[earlier.Stream] < earlier.Seq && !l.reorderable(earlier, w) && !l.passesAsUrgent(w) && !l.mayPass(w, earlier) {
			return fmt.Errorf("commits %s %v at %d, before %s %v which its origin held; their stamps are %x and %x",
				w.ID, name, c, l.writes[earlier].ID, earlier, w.Stamp, l.writes[earlier].Stamp)
		}
	}
	w.commit, l.committed[w.Stream] = c, w.Seq
	if w.costly {
		l.costly, l.busyFrom = l.costly-1, cmp.Or(l.busyFrom, c)
	}
	if w.costly || w.passed {
		l.busyAt = c
	}
	l.findBodiless(w, got)
	return l.enter(l.decide(w, at))
}

// findBodiless finds which bodies the primary must have lacked to give a write its result. It tries only those
// that the rules ask for, and that some voter has lacked.
func (l *ledger) findBodiless(w *accepted, got *bayou.Entry) {
	gives := func() bool {
		result, _ := l.rules.Decide(l.tables, w.Write)
		return result == got.Result || got.ID == "" && l.rules.Declines(l.tables, w.Write, result) != ""
	}
	if clear(l.bodiless); l.dropped == 0 && len(l.cameBare) == 0 || l.first[w.ID] != 0 || gives() {
		return
	}
	asked := slices.DeleteFunc(slices.Sorted(maps.Keys(l.bodiless)), func(c bayou.CSN) bool { return c > l.dropped && !l.cameBare[c] })
	givesWithout := func(lacks func(i int) bool) bool {
		for i, c := range asked {
			l.bodiless[c] = lacks(i)
		}
		return gives()
	}
	for n := len(asked); n > 0; n-- { // a voter drops the oldest
		if givesWithout(func(i int) bool { return i < n }) {
			return
		}
	}
	asked = asked[max(0, len(asked)-10):]
	for set := 1; set < 1<<len(asked); set++ {
		if clear(l.bodiless); givesWithout(func(i int) bool { return set>>i&1 != 0 }) {
			return
		}
	}
	clear(l.bodiless)
}

// decide works out the result of the next commit. Only its time is taken from the primary.
func (l *ledger) decide(w *accepted, at time.Time) entry {
	e := entry{accepted: w, id: w.ID, at: at}
	l.rules.Tick(at)
	if first := l.first[w.ID]; first != 0 {
		e.result = l.repeat(w, first)
		return e
	}
	e.result, _ = l.rules.Decide(l.tables, w.Write)
	if declined := l.rules.Declines(l.tables, w.Write, e.result); declined != "" {
		e.id, e.result = "", declined
	} else if schema.OutcomeOf(e.result) != schema.Conflict {
		l.first[w.ID] = w.commit
	} else {
		l.foreign[w.ID] = append(l.foreign[w.ID], w.commit)
		l.tally["writes under another's CLIENT"]++
	}
	return e
}

// enter applies the next commit, and has it judged.
func (l *ledger) enter(e entry) error {
	var result schema.Result
	sent, asked := l.requests.writes[submissionOf(e.Write)], requestOf(e.Write)
	parts := partsAsSent(sent.Write)
	before := make([]snapshot, len(parts))
	for i, part := range parts {
		before[i] = l.snapshot(authored{part, sent.by})
	}
	if err := errors.Join(result.Decode(e.result), e.applyTo(l.tables)); err != nil {
		return err
	} else if result.Cause == schema.CauseFaulty {
		return fmt.Errorf("the rules fail on %s at commit %d", e.ID, e.commit)
	}
	e.outcome, e.cause, e.breach, e.slots, e.sum = result.Outcome, result.Cause, result.Breach(), result.Slots(), l.tables.Sum()
	l.entries = append(l.entries, e)
	l.enterSteps(&e)
	l.model.NoteSight(positionOf(e.Name), e.saw.forModel(l))
	l.model.NoteFailedStep(int(result.FailedStep()))
	if err := l.model.Commit(e.forModel(sent, &result)); err != nil {
		return fmt.Errorf("%w; it was committed at %d%s", err, schema.MinuteOf(e.at), l.storyOf(append(targetsOf(sent.Write), sent.resource(), e.ID)...))
	}
	l.count(&e, sent, before[0])
	errs := []error{l.checkSteps(&e, &result), l.checkRows(&e, sent), l.checkDeclined(&e), l.checkCover(&e, result.Site()), l.noteSeason(), l.checkUnfilled()}
	for i, part := range parts {
		if l.first[part.ID] != e.commit {
			continue
		}
		after := l.snapshot(authored{part, sent.by})
		if !l.stolen[e.Stream] && e.of(part.ID).outcome != schema.Rejected {
			errs = append(errs, l.requests.lastWords.take(authored{part, sent.by}, word{part.ID, e.accepted, result.At}, before[i], after))
		}
		if asked.Op == booking.Put || asked.Op == booking.Move {
			errs = append(errs, l.requests.lastWords.takePlacing(e.ID, asked, &result, before[i].resource, after.resource))
		}
	}
	return errors.Join(errs...)
}

// count notes the cases of the rules that a run has come upon.
func (l *ledger) count(e *entry, w authored, before snapshot) {
	r, booked := requestOf(e.Write), e.outcome == schema.Booked
	for what, met := range map[string]bool{
		"changes superseded":                e.cause == schema.CauseSuperseded,
		"refusals that stood":               r.Shown.Stands && e.outcome == schema.Rejected,
		"needs with no time left":           e.cause == schema.CausePast,
		"amends that kept past time":        booked && len(r.Needs) > 0 && len(e.slots) > len(r.Needs),
		"amends that outlived their books":  booked && w.Amend != nil && before.booking.ID == "",
		"versions of a failed amend":        booked && r.IfVersion != "" && r.IfVersion != cmp.Or(before.booking.Version, r.Booking),
		"bookings handed over":              booked && w.Amend != nil && r.For != "",
		"releases that left time":           w.Release != nil && len(e.slots) > 0,
		"requests that were filled already": e.cause == schema.CauseFilled,
		"moves superseded":                  w.Move != nil && e.cause == schema.CauseSuperseded,
		"needs over a duty limit":           e.cause == schema.CauseOverLimit,
		"duty limits overridden":            booked && r.Override != "",
		"searches from an incident alone":   booked && r.AtIncident,
		"moves of a tracker":                r.By.Rights == schema.Track && e.outcome == schema.Applied,
		"express copies declined":           e.outcome == schema.Declined,
	} {
		if met {
			l.tally[what]++
		}
	}
	l.requests.hasFleet = l.requests.hasFleet || len(l.tables.Resources("", fleetSize)) == fleetSize
}

func (e *entry) applyTo(t *state.Tables) error {
	return t.Apply(uint64(e.commit), uint64(e.Stream), e.Seq, e.id, e.result)
}
