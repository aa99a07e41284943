package sim

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/idfilter"
	"emberline/internal/state/paging"
	"emberline/internal/state/spill"
	"emberline/internal/wire"
)

// With Options.Seasons, an administrator archives a few times in the middle of the faults, and each time
// closes more of the hours that crews fight over. A replica that has started from a base may lack what
// this file says, and nothing else. It must never deny that such a write exists.

// A season is what the ledger notes at an archive.
type season struct {
	before      schema.Minute
	live        map[string]bool // by the model: the bookings that reach into open time
	base, whole *state.Tables
}

func (w *world) startSeasons(restless bool) {
	hours := max(hoursContested, w.requests.hours)
	if restless {
		hours = hoursOfOwners * 3 / 4
	}
	for i := range 1 + w.IntN(3) {
		before := epoch.Add(time.Duration(1+w.IntN(hours)) * time.Hour)
		w.afterFault(w.between(2*time.Second, w.Stormy), func() {
			archive := &client.Write{ID: fmt.Sprint("archive:", i+1), Archive: &client.Archive{Before: before}}
			w.addClient(fmt.Sprint("archivist-", i+1), pick(w.chance, w.honest()...), 2).unsure = []sent{w.requests.submission(archive)}
		})
	}
	w.backUpVoters(0)
	if w.thief != nil {
		w.thief.tricks = append(w.thief.tricks, trick{"forges a base", 10, beside((*thief).forgePart)}, trick{"replays a base", 1, beside((*thief).replayPart)})
	}
}

// backUpVoters tells one voter after another that it has been backed up, if its last archive waits for that. So for a while
// some hand out a base, and others don't.
func (w *world) backUpVoters(turn int) {
	w.after(time.Second, func() {
		voters := w.voters()
		if p := voters[turn%len(voters)].process; p != nil {
			if at := p.reporter().AwaitsBackup(); at.Commit != 0 && bayou.CSN(at.Commit) <= p.history.Synced() {
				w.backedUp = max(w.backedUp, bayou.CSN(at.Commit))
				p.step(replica.BackedUp{Season: at})
			}
		}
		w.backUpVoters(turn + 1)
	})
}

// noteSeason runs after each commit.
func (l *ledger) noteSeason() error {
	at := l.tables.Season()
	if bayou.CSN(at.Commit) != l.head() {
		return nil
	}
	s := season{before: at.Before, live: map[string]bool{}, whole: l.tables.Fork()}
	for n := range fleetSize {
		for _, c := range l.model.Calendar(resourceID(n)) {
			s.live[c.Booking] = s.live[c.Booking] || c.End.After(at.Before.Time())
		}
	}
	var rows []string
	for _, row := range l.tables.Condense() {
		rows = append(rows, string(row))
	}
	s.base = must(state.LoadBase(slices.Values(rows), spill.Policy{}))
	l.seasons[l.head()] = s
	l.tally["seasons archived"]++
	return l.checkOpenTime(s.base, l.tables, s.before)
}

// checkOpenTime holds a committed state that has forgotten the time before a minute to one that has not.
func (l *ledger) checkOpenTime(got, whole state.Reader, before schema.Minute) error {
	if id, err := otherBooking(got, whole, before); err != nil {
		return fmt.Errorf("%w%s", err, l.storyOf(id))
	}
	// It may leave out a change that lies wholly in closed time. What it lists of any time must be true.
	all, wanted := changesOf(got, state.Filter{Window: allTime}, before), changesOf(whole, state.Filter{Window: allTime}, before)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if c := all[key]; !reflect.DeepEqual(c, wanted[key]) {
			return fmt.Errorf("has the change %+v, but the whole log gives %+v%s", c, wanted[key], l.storyOf(c.Booking))
		}
	}
	open := changesOf(got, openTime(before), before)
	wanted = changesOf(whole, openTime(before), before)
	for _, key := range slices.Sorted(maps.Keys(wanted)) {
		if _, listed := open[key]; !listed {
			return fmt.Errorf("lacks the change %+v in open time%s", wanted[key], l.storyOf(wanted[key].Booking))
		}
	}
	return nil
}

func openTime(before schema.Minute) state.Filter {
	return state.Filter{Window: schema.Window{Start: before, End: schema.MinuteMax}}
}

// otherBooking returns one in open time that two states don't have alike, if there is any.
func otherBooking(got, whole state.Reader, before schema.Minute) (id string, err error) {
	bookings, _ := got.Bookings(openTime(before), paging.Cursor{}, 1<<20)
	want, _ := whole.Bookings(openTime(before), paging.Cursor{}, 1<<20)
	if reflect.DeepEqual(bookings, want) {
		return "", nil
	}
	for _, b := range slices.Concat(bookings, want) {
		here, _ := got.Booking(b.ID)
		if there, _ := whole.Booking(b.ID); !reflect.DeepEqual(here, there) {
			return b.ID, fmt.Errorf("has the booking %+v in open time, but the whole log gives %+v", here, there)
		}
	}
	return "", fmt.Errorf("lists the bookings %+v in open time, but the whole log gives %+v", bookings, want)
}

// changesOf returns changes by booking and owner.
func changesOf(r state.Reader, f state.Filter, before schema.Minute) map[string]state.Change {
	list := r.Changes(f, before, paging.Cursor{}, 1<<20).Changes
	byKey := make(map[string]state.Change, len(list))
	for _, c := range list {
		byKey[c.Booking+" "+c.Owner] = described(c)
	}
	return byKey
}

// wholeLogEvery spaces those comparisons out, since each reads every list whole. It is for up to 5,000 commits.
const wholeLogEvery = 2 * time.Second

// checkAgainstWholeLog holds both views of a replica with a base to what a voter would show with the same writes.
// The tentative one must be a plain replay. It may tell more than the voter's, where only the forgotten says better.
func (p *process) checkAgainstWholeLog() {
	l, view := p.world.ledger, p.log().View()
	if p.world.now < p.wholeDue {
		return
	}
	if p.wholeDue = p.world.now + wholeLogEvery*time.Duration(1+l.head()/5000); p.whole == nil {
		p.whole, p.wholeAt = l.seasons[p.floor()].whole.Fork(), p.floor()
	}
	for ; p.wholeAt < view.Point().Commit; p.wholeAt++ {
		must(p.whole, l.at(p.wholeAt+1).applyTo(p.whole))
	}
	p.world.tally["views held to the whole log"]++
	before := p.whole.Season().Before
	if err := l.checkOpenTime(view.Committed(), p.whole, before); err != nil {
		p.violate("P9", "%v", err)
	}

	lacks := func(id string) bool { return p.mayLack(id) || p.turnedAwayBeforeFloor(id) }
	voter, forgotten := p.whole.Overlay(), map[string]bool{}
	p.presumeAsView(voter.Presume)
	for i := range view.Len() {
		w, result := view.Execution(i)
		undecided := causeOf(result) == schema.CauseForgotten
		if undecided && !slices.ContainsFunc(partsAsAccepted(w), p.namesForgotten) {
			p.violate("P6", "leaves %s to the primary, though it names nothing that is forgotten%s", w.ID, p.storyOf(w.ID))
		}
		for _, r := range partsAsAccepted(w) {
			ids := []string{cmp.Or(r.Booking, r.ID)}
			for _, m := range r.Marks {
				ids = append(ids, m.Booking)
			}
			for _, id := range ids {
				forgotten[id] = forgotten[id] || undecided || lacks(id) || lacks(w.ID) || lacks(r.ID) || lacks(r.IfVersion)
			}
		}
		decided := p.decide(voter, w)
		if undecided {
			decided = result // it is pending, and must change no booking
			p.world.tally["writes that only a voter can decide"]++
		} else if schema.OutcomeOf(result) == schema.Declined && lacks(w.ID) {
			decided = result // an express copy that only a voter knows for a retry, and whose ordinary copy will bring its answer
		}
		voter.Apply(uint64(w.Stream), w.Seq, w.ID, decided)
	}
	if id, err := otherBooking(view.Tentative(), voter, before); err != nil {
		p.violate("P9", "in its tentative view %v%s%s", err, l.storyOf(id), p.tailOf(id))
	}
	wanted, listed := changesOf(voter, openTime(before), before), changesOf(view.Tentative(), openTime(before), before)
	for _, key := range slices.Sorted(maps.Keys(wanted)) {
		c := wanted[key]
		got, ok := listed[key]
		if ok && got.Labels != c.Labels { // then the list of its crew and incident must have it all the same
			_, ok = changesOf(view.Tentative(), state.Filter{Labels: c.Labels, Window: allTime}, before)[key]
		}
		if !ok {
			p.violate("P9", "lacks the change %+v in its tentative view%s%s", c, l.storyOf(c.Booking), p.tailOf(c.Booking))
		}
	}
	// A change is just as at the voter, or says that it is not. That takes a waiting write about a forgotten one.
	for _, key := range slices.Sorted(maps.Keys(listed)) {
		c := listed[key]
		if named, _ := voter.Row(c.Request); lacks(c.Request) && len(c.Now) == 0 && named.Request != "" && named.Request == wanted[key].Request {
			c.Request = named.Request // a refused book has named its request by a forgotten booking, which only a voter can follow
		}
		if b, _ := voter.Booking(c.Booking); c.Kind == schema.Archived && forgotten[c.Booking] {
			if b.Owner == c.Owner && schema.EndOf(b.Slots) > before && !schema.SameSlots(b.Slots, c.Now) {
				p.violate("P9", "has the change %+v in its tentative view, but the booking holds %v", c, b.Slots)
			}
			p.world.tally["changes that a camp can't describe"]++
		} else if !reflect.DeepEqual(c, wanted[key]) {
			p.violate("P9", "has the change %+v in its tentative view, but the whole log gives %+v%s%s", c, wanted[key], l.storyOf(c.Booking), p.tailOf(c.Booking))
		}
	}
}

// namesForgotten reports whether a write names a booking, a request or a version that the replica can't tell from one that it has forgotten.
func (p *process) namesForgotten(s booking.Step) bool {
	base := p.log().View().Committed()
	return s.Number != "" && base.Forgot(s.Number) != idfilter.No || s.Booking != "" && (base.Forgot(s.Booking) != idfilter.No || s.IfVersion != "" && base.Forgot(s.IfVersion) != idfilter.No)
}

func causeOf(result string) schema.Cause {
	var r schema.Result
	must(result, r.Decode(result))
	return r.Cause
}

func (p *process) floor() bayou.CSN { return p.history.Bases().Floor().Commit }

// mayLack reports whether an archive may have taken an id from the replica.
func (p *process) mayLack(id string) bool { return p.world.ledger.mayLack(p.floor(), id) }

func (l *ledger) mayLack(floor bayou.CSN, id string) bool {
	return l.first[id] != 0 && l.first[id] <= floor && !l.seasons[floor].live[id]
}

// maySayArchived reports whether the replica may give that answer to a crew that asks for a write. It can't tell
// an id that it has never had from one that it forgot, but it must show what it has, and what the crew has been given.
func (c *crew) maySayArchived(p *process, view replica.View, id string, own bool) bool {
	first := c.world.ledger.first[id]
	owed := first != 0 && first <= p.shown || slices.Contains(c.early, first) || own && view == replica.Tentative
	return p.mayLack(id) || p.floor() != 0 && !owed && (view == replica.Committed || p.log().FindTentative(id) == nil)
}

// hasOrForgot reports whether a view has a write, or rightly says that it may have forgotten it.
func (p *process) hasOrForgot(view state.Reader, id string) bool {
	_, ok := view.Lookup(id)
	if o, _ := view.(*state.Overlay); o != nil && o.IsUnshown(id) && p.world.ledger.lostSteps[id] {
		return true // it has the receipt of the plan, and reads the step as pending
	}
	return ok || p.mayLack(id) && view.Forgot(id) != idfilter.No
}

// passFloor runs before the commits that a replica has just applied are checked.
func (p *process) passFloor() {
	if floor := p.floor(); p.head < floor {
		if _, ok := p.world.ledger.seasons[floor]; !ok || p.machine.role == wire.Voter {
			p.violate("P3", "starts from a base at commit %d", floor)
		}
		if floor > p.world.backedUp {
			p.violate("P3", "starts from a base at commit %d, which no backup has", floor)
		}
		p.head = floor
		p.world.tally["starts from a base"]++
	}
}

// firstReference returns the tables on which the replica's commits are replayed.
func (p *process) firstReference() *state.Tables {
	if p.viewed = p.floor(); p.viewed == 0 {
		return state.New()
	}
	return p.world.ledger.seasons[p.viewed].base.Fork()
}

// startAgain does so by way of a crash, which is the harder case.
func (p *process) startAgain() {
	if p.leaving {
		return
	}
	if p.leaving = true; p.head < p.history.Bases().Newest().Commit {
		p.world.tally["bases in the place of commits"]++
	}
	p.after(p.lag(), func() {
		p.giveUpUnsynced()
		p.machine.crash()
		p.machine.start()
	})
}

// awaitsBase says why a replica has yet to forget the last season, if it has.
func (p *process) awaitsBase() error {
	last := bayou.CSN(p.world.ledger.tables.Season().Commit)
	if got := p.history.Bases().Newest().Commit; got != last || p.machine.role != wire.Voter && p.floor() != last {
		return fmt.Errorf("%s has the base at commit %d and starts from %d, but the last archive is commit %d", p.machine.label, got, p.floor(), last)
	}
	return nil
}

// checkSeasons runs once all has settled.
func (w *world) checkSeasons() {
	l := w.ledger
	for _, m := range w.honest() {
		if p := m.process; p.floor() != 0 {
			if err := l.checkOpenTime(p.log().Tables(), l.tables, l.seasons[p.floor()].before); err != nil {
				p.violate("P9", "%v", err)
			}
			live := l.seasons[p.floor()].live
			byCommit := func(a, b string) int { return cmp.Compare(l.first[a], l.first[b]) } // so that each part of the base is decoded once
			for _, id := range slices.SortedFunc(maps.Keys(live), byCommit) {
				if e, _, err := p.history.Commit(l.first[id]); live[id] && (err != nil || e != l.receipt(l.first[id]).Entry) {
					p.violate("P4", "has lost the result of %s, which was live at the archive: %v", id, err)
				}
			}
		}
	}
}

// genuinePart is one that any voter would give to the thief.
func (t *thief) genuinePart() (wire.Part, bool) {
	voter := pick(t.world.chance, t.world.voters()...).process
	if voter == nil || voter.history.Bases().Newest().Parts == 0 || voter.history.Bases().Newest().Commit > t.world.backedUp {
		return wire.Part{}, false
	}
	base := voter.history.Bases().Newest()
	p, ok, err := voter.history.Bases().Part(base.BaseID, t.world.Uint32N(base.Parts))
	return p, must(ok, err)
}

func (t *thief) replayPart(*end) wire.Message {
	if p, ok := t.genuinePart(); ok {
		return p
	}
	return nil
}

// forgePart changes a genuine one, and keeps its signature or signs it himself.
func (t *thief) forgePart(*end) wire.Message {
	w := t.world
	p, ok := t.genuinePart()
	if !ok {
		return nil
	}
	switch w.IntN(3) {
	case 0:
		p.Commit++
	case 1:
		p.Index, p.Parts, p.Through = 0, 1, 0
	case 2:
		p.Contents = wire.PackRows([]byte(strings.Repeat("x", w.IntN(100))))
	}
	if own := t.process.notary; w.oneIn(2) {
		p.Sealer, p.Signature = pick(w.chance, p.Sealer, own.keyID(), t.key), own.Sign(p.Statement())
	}
	return p
}
