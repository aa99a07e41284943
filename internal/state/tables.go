package state

import (
	"maps"
	"slices"

	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/state/calendar"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
	"emberline/internal/state/spill"
)

// Tables are the state after some committed writes.
//
// Tables share memory with their forks and overlays, and even reads use scratch space. So all
// of them must be used under one lock.
type Tables struct {
	view
	ledger    ledger.Ledger
	calendars []calendar.Calendar // by resource
	deferred  [][]byte            // by resource; see deferOrder
	crowds    map[ids.Key]*crowd  // see notices_crowd.go
	clients   clientOwners
	shortages spill.List        // see request_shortage.go
	edits     spill.List        // see list_history.go
	passed    map[uint64]uint64 // the highest Seq of each stream
	level     release.Level

	turnedAway turnedAway
	former     []FormerHold
	changedAt  []uint64 // by group of owners, the last commit that changed one of its rows; see list_activity.go

	source snapshotSource // zero unless these are a snapshot
	change change
	gap    gap      // that claimant has last found, since the same slot is mostly claimed next
	trial  *Overlay // nil until it is first needed

	spelledOut, shortCuts uint64
}

type gap struct {
	schema.Window
	resource fleet.Number
	at       int // see calendar.Calendar.GapFor
}

// New returns the state before the first write.
func New() *Tables {
	t := &Tables{clients: clientOwners{}, turnedAway: turnedAway{}, passed: map[uint64]uint64{}}
	t.view = view{rows: t, names: &nameTables{owners: new(names.Owners), tagLists: fleet.NewTagLists(), sources: names.NewSources()}, fleet: fleet.New()}
	t.SetSpilling(spill.Policy{})
	return t
}

// SetSpilling needs tables to which nothing has been applied.
func (t *Tables) SetSpilling(s spill.Policy) {
	if t.names.ids != nil && t.names.ids.Count() > 0 {
		panic("state: tables that are in use can't change their spill file")
	}
	if s.File == nil {
		s.File = new(spill.Memory)
	}
	t.ledger.Policy, t.names.ids = s, ids.New(s.File)
}

// PaceSpilling is to be called several times a second, and changes no answer. In a flood of commits it puts
// spilling off. Otherwise it spends a few milliseconds on any that is owed.
func (t *Tables) PaceSpilling(flood bool) { t.ledger.Pace(flood, t.head, t.names.ids.DropSpilled) }

// Fork returns an independent copy, which shares memory until either side changes it.
func (t *Tables) Fork() *Tables {
	fork := &Tables{ledger: t.ledger.Fork(), calendars: make([]calendar.Calendar, len(t.calendars)), passed: maps.Clone(t.passed), level: t.level}
	fork.view = view{rows: fork, names: t.names, fleet: t.fleet.Fork(), revoked: t.revoked.Fork(), holds: t.holds.clone(), windows: t.windows.clone(), head: t.head, sum: t.sum}
	for n := range t.calendars {
		fork.calendars[n] = t.calendars[n].Fork()
	}
	fork.deferred = make([][]byte, len(t.deferred))
	for n, edits := range t.deferred {
		fork.deferred[n] = slices.Clip(edits)
	}
	fork.clients, fork.turnedAway = maps.Clone(t.clients), maps.Clone(t.turnedAway)
	fork.crowds = maps.Clone(t.crowds)
	fork.shortages, fork.edits = t.shortages.Fork(), t.edits.Fork()
	fork.indexed, fork.changedAt = t.indexed, slices.Clone(t.changedAt)
	fork.season, fork.forgotten, fork.former, fork.register = t.season, t.forgotten, slices.Clip(t.former), t.register
	return fork
}

// Detach returns a fork that needs no lock in common with t. It has its own names, and
// neither side ever writes to what they still share.
func (t *Tables) Detach() *Tables {
	fork := t.Fork()
	fork.indexed = listIndex{}
	fork.names = &nameTables{
		ids: t.names.ids.Clone(), owners: t.names.owners.Clone(), tagLists: t.names.tagLists.Clone(), sources: t.names.sources.Clone(), numbered: t.names.numbered,
		lines: lineSets{lines: slices.Clip(t.names.lines.lines)},
	}
	return fork
}

// applyText reads a result from its text, and carries it out. Unlike a follower it can read any result, and says what is wrong with one.
func (t *Tables) applyText(commit uint64, at schema.Position, id, result string) error {
	c, both := &t.change, id+" "+result // a copy, since the caller's texts may not last
	id, result = both[:len(id)], both[len(id)+1:]
	if err := t.read(c, id, result); err != nil {
		return err
	}
	t.findKeys(c)
	steps := c.Steps()
	if t.standInForForgotten(c); steps != nil {
		t.standInForSteps(steps)
	}
	if c.Position, c.commit = at, commit; steps != nil || c.laterMayFail() {
		// Whether a later effect fits depends on the earlier ones, and tables can't undo.
		if t.trial == nil {
			t.trial = t.Overlay()
		}
		t.trial.Reset()
		if err := t.trial.try(at.Stream, at.Seq, id, result); err != nil {
			return err
		}
	}
	err := t.applyOne(c)
	if err == nil && steps != nil {
		t.makeWay(steps)
	}
	for i := 0; i < len(steps) && err == nil; i++ {
		if err = t.read(c, steps[i].ID, steps[i].Result); err == nil {
			t.findKeys(c)
			err = t.applyOne(c)
		}
	}
	return err
}

// applyOne carries out the result of one id.
func (t *Tables) applyOne(c *change) error {
	t.writes.Key(c.key)
	t.ledger.Open(c.key, c.booking)
	t.standInForForgotten(c)
	// Keys run out at about the time that commit numbers outgrow 32 bits; see addPage.
	err := t.apply(c, ledger.Record{Order: uint32(c.commit), Bits: ledger.Known})
	switch t.ledger.Close(); {
	case err != nil:
	case c.Outcome < schema.Duplicate:
		c.clientNoted = c.clientNoted || t.clients.note(c.id, c.By, c.Cause)
	case c.IsForeign():
		t.turnedAway.note(c.id, turnedAwayAs(&c.Result), c.commit)
	case c.Outcome == schema.Conflict:
		t.ledger.AddConflict(c.key, c.commit)
	}
	return err
}

func (c *change) laterMayFail() bool {
	for i := 1; i < len(c.Effects); i++ {
		if e := &c.Effects[i]; !e.Kind.OnNotices() && !describes(e, &c.Effects[0]) {
			return true
		}
	}
	return false
}

// Revocations returns a fork of what the committed writes have revoked.
func (t *Tables) Revocations() schema.Revocations { return t.revoked.Fork() }

// Passed implements Reader.
func (t *Tables) Passed(stream uint64) uint64 { return t.passed[stream] }

func (t *Tables) record(k ids.Key) ledger.Record { return t.ledger.Get(k) }

func (t *Tables) conflicts(k ids.Key) []uint64 { return t.ledger.Conflicts(k) }

func (t *Tables) appendSlots(slots []fleet.Slot, k ids.Key, r ledger.Record) []fleet.Slot {
	if r.Is(ledger.Active | ledger.Several) {
		return t.appendHeld(slots, r, t.ledger.Part(k, ledger.FurtherSlots))
	}
	return t.appendHeld(slots, r, "")
}

func (t *Tables) appendHeld(slots []fleet.Slot, r ledger.Record, further string) []fleet.Slot {
	if !r.Is(ledger.Active) {
		return slots
	}
	for slots = append(slots, t.grantAt(r.FirstSlot())); further != ""; {
		var next ledger.SlotRef
		next, further = ledger.NextSlot(further)
		slots = append(slots, t.grantAt(next))
	}
	return slots
}

func (t *Tables) grantAt(s ledger.SlotRef) fleet.Slot {
	return fleet.Slot{Window: t.calendars[s.Resource].At(s.Start).Window, Resource: s.Resource, Choice: s.Choice}
}

func (t *Tables) claimant(n fleet.Number, w schema.Window, self ids.Key) ids.Key {
	c := &t.calendars[n]
	if t.gap = (gap{w, n, c.GapFor(w)}); t.gap.at >= 0 {
		return ids.None
	}
	return c.Claimant(w, self)
}

func (t *Tables) appendClaims(claims []calendar.Claim, n fleet.Number, w schema.Window, limit int) []calendar.Claim {
	return t.calendars[n].AppendDuring(claims, w, limit)
}

func (t *Tables) setRecord(k ids.Key, r ledger.Record) {
	t.writes.Key(k)
	t.ledger.Set(k, r)
}

func (t *Tables) setBooking(k ids.Key, r ledger.Record, released, granted []fleet.Slot) {
	t.moveClaims(t.ledger.Edit(k), k, r, released, granted)
	t.ledger.Done()
}

// moveClaims is setBooking for an entry that has been loaded.
func (t *Tables) moveClaims(e *ledger.Entry, k ids.Key, r ledger.Record, released, granted []fleet.Slot) {
	t.writes.Booking(k, released, granted)
	t.noteBooking(k, e.Owner, r.Owner, released, granted)
	for _, g := range released {
		if t.calendars[g.Resource].Remove(g.Start); g.Resource == t.gap.resource {
			t.gap.at = -1
		}
	}
	for i := len(granted) - 1; i >= 0; i-- {
		g := granted[i]
		if c, h := &t.calendars[g.Resource], (calendar.Claim{Window: g.Window, Booking: k}); t.gap.Window != g.Window || t.gap.resource != g.Resource || !c.Fill(t.gap.at, h) {
			c.Add(h)
		}
		t.gap.at = -1
	}
	e.Record = r
	t.ledger.ExchangeSlots(e, released, granted)
}

func (t *Tables) putMember(m *fleet.Member) {
	if t.writes.Put(t.fleet, m); t.fleet.Put(m) == nil {
		t.calendars = append(t.calendars, calendar.Calendar{})
	}
}

func (t *Tables) onUndo(func()) {}

func (t *Tables) addRevocation(r schema.Revoked) {
	t.revoked.Add(r)
	t.ledger.Close()
	t.doubtRevoked(&r.Revocation)
}

// Level implements Reader.
func (t *Tables) Level() release.Level { return t.level }

func (t *Tables) raiseLevel(to release.Level) { t.level = max(t.level, to) }
