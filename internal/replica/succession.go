package replica

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"emberline/internal/auth"
	"emberline/internal/commit"
	"emberline/internal/replica/notes"
	"emberline/internal/store"
	"emberline/internal/topology"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A voter is restored under its old key, so the key may come to be on two machines. The later one
// signs a claim to the key, with a higher generation, and every replica keeps the latest claim and
// passes it on. A machine of a lower generation is shut out (aside.go), and stands down once it hears.
//
// A voter that has started takes no part until it has heard from a primary or from all the other
// voters, and those keep a claim before they answer anybody. So one voter that knows of a restore is
// enough to keep the replaced machines from ever starting again. In case none is left, a machine
// also keeps dialing those that it has replaced. model/replaced.pml checks the first of these rules.

// A Succession is what a replica keeps of all that. A voter keeps it beside its key as well as in its data folder.
type Succession struct {
	Claims []wire.Claim

	// Of a voter's own machine.
	Generation wire.Generation
	Addr       string
	Former     []string // the addresses of the last machines that it has replaced
	MovedFrom  string   // while Record.Moved: the address at which it last counted
	Record     commit.Record
	Camps      []string // that it has enrolled or had links to; a force must list them, whatever befalls the data folder
	Serial     uint64   // counts the changes of Record and Camps, and so tells the later of the two copies

	// Unproven is release 0.3.0's word for a voter in doubt. It is only read.
	Unproven bool `json:",omitempty"`
}

const (
	formerMax = 2
	// redialFormer is well within the time for which voters that have all just started elect nobody.
	redialFormer = 300 * time.Millisecond
	// generationSpread keeps apart two machines that claim a key with the same knowledge and a wrong clock.
	generationSpread = 1 << 20
)

type succession struct {
	*env
	claims *auth.Claims
	own    Succession // without its Claims

	// A machine that has claimed the key at this start outbids any other until it has followed a primary,
	// since its clock may be behind. After a restart it no longer does: it may have been replaced meanwhile.
	claiming  bool
	hasOutbid bool            // it does so only once, or two that wait for a force would take turns for ever
	outbids   store.SyncPoint // of the tail, once that says to claim the key at the next start

	changes, saving, saved int // of a voter's file
	awaited                int // the last of those changes that the commit group waits for
	dialedAt               time.Duration
}

func loadSuccession(e *env) (*succession, error) {
	s := &succession{env: e, claims: auth.NewClaims(e.Claims)}
	var noted Succession
	var restored bool
	if err := errors.Join(notes.Load(e.Tail, notes.Restored, &restored), notes.Load(e.Tail, notes.Succession, &noted), notes.Load(e.Tail, notes.Claiming, &s.claiming)); err != nil {
		return nil, err
	}
	if _, err := s.claims.Learn(slices.Concat(e.Succession.Claims, noted.Claims)); err != nil || !e.isVoter() {
		return s, err
	}
	s.own = later(e.Succession, noted)
	s.own.Addr = LastAddr(e.Tail, e.Succession, e.Self.Name)
	s.hasOutbid = s.claiming && !restored
	if e.Tail.Note(notes.Succession) == nil && e.History.Synced() == 0 {
		group, err := e.History.LoadGroup()
		if err != nil {
			return nil, err
		}
		s.claiming = s.claiming || group.Snapshot == nil
	}
	record := s.own.Record
	record.Restored, s.own.Unproven = record.Restored || restored || s.claiming || s.own.Unproven, false
	if s.own.MovedFrom = cmp.Or(s.own.MovedFrom, s.own.Addr); !isMove(s.own.MovedFrom, e.Self.Addr) {
		s.own.MovedFrom = ""
	}
	record.Moved = s.own.MovedFrom != "" || e.NoAddress && !isLoopback(e.Self.Addr) // it can't tell yet
	if s.keep(record); restored {
		e.Tail.DropNote(notes.Restored)
	}
	return s, s.takePlace()
}

// isMove reports whether a voter at one address may be another machine than it was at the last. One
// that leaves loopback has only been given its first network.
func isMove(from, to string) bool {
	return from != "" && from != to && (!isLoopback(from) || isLoopback(to))
}

func isLoopback(addr string) bool {
	a, _ := netip.ParseAddrPort(addr) // a name is not
	return a.Addr().IsLoopback()
}

// keep saves a voter's record if it has changed. What it has heard need not hold up an election meanwhile.
func (s *succession) keep(record commit.Record) {
	before := s.own.Record
	if record.Equal(before) {
		return
	}
	s.own.Record, s.own.Serial, s.changes = record, s.own.Serial+1, s.changes+1
	if !record.Moved {
		s.own.MovedFrom = ""
	}
	if record.Restored != before.Restored || record.Moved != before.Moved {
		s.awaited = s.changes
	}
	s.note()
}

func (s *succession) keepCamp(site string) {
	if len(s.own.Camps) < namedCampsMax && !slices.Contains(s.own.Camps, site) {
		s.own.Camps, s.own.Serial, s.changes = append(slices.Clip(s.own.Camps), site), s.own.Serial+1, s.changes+1
		s.note()
	}
}

// later chooses between the copy beside a voter's key and that in its data folder.
func later(kept, noted Succession) Succession {
	if kept.Addr == "" || kept.Generation.Before(noted.Generation) || kept.Generation == noted.Generation && kept.Serial < noted.Serial {
		return noted
	}
	return kept
}

// LastAddr returns the address that the named replica last advertised, or "" if its files name none.
func LastAddr(tail *store.Tail, kept Succession, name string) string {
	var noted Succession
	var members []wire.Member
	_ = errors.Join(notes.Load(tail, notes.Succession, &noted), notes.Load(tail, notes.Members, &members)) // New reports it
	addr := later(kept, noted).Addr
	if i := slices.IndexFunc(members, func(m wire.Member) bool { return m.Name == name }); addr == "" && i >= 0 {
		return members[i].Addr
	}
	return addr
}

// takePlace gives a machine that is new to the key its generation. No peer hears of that before it is saved.
func (s *succession) takePlace() error {
	latest, before := s.claims.Of(s.Credential.ID), s.own
	switch {
	case s.claiming:
		s.own.Generation = wire.Generation{Restored: s.beyond(max(latest.Generation.Restored, before.Generation.Restored))}
		s.succeed(latest.Addr)
		s.Tail.DropNote(notes.Claiming)
	case s.replaced():
	case before.Addr != "" && before.Addr != s.Self.Addr:
		s.own.Generation.Moved = s.beyond(before.Generation.Moved)
	}
	s.own.Addr = s.Self.Addr
	if s.own.Generation != before.Generation {
		s.succeed(before.Addr)
		claim := wire.Claim{Certificate: s.Claims.Certificates(), Generation: s.own.Generation, Addr: s.Self.Addr}
		claim.Signature = s.Claims.Sign(claim.Statement())
		if _, err := s.claims.Learn([]wire.Claim{claim}); err != nil {
			return err
		}
	}
	s.note()
	if kept := s.Succession; kept.Serial != s.own.Serial || kept.Addr != s.own.Addr || kept.Generation != s.own.Generation || len(kept.Claims) != len(s.claims.All()) {
		s.changes++
		s.awaited = s.changes
		s.saveFile(Loading)
	}
	return nil
}

// beyond goes by the clock too, so as to pass restores that nobody in reach has heard of.
func (s *succession) beyond(known uint64) uint64 {
	return max(known, uint64(max(s.Wall().UnixMicro(), 0))) + 1 + s.Rand.Uint64N(generationSpread)
}

func (s *succession) succeed(addr string) {
	if addr != "" && addr != s.Self.Addr && !slices.Contains(s.own.Former, addr) {
		s.own.Former = append(slices.Clip(s.own.Former[max(len(s.own.Former)+1-formerMax, 0):]), addr)
	}
}

// forget is for an address at which another replica answers, or this one.
func (s *succession) forget(addr string) {
	s.own.Former = slices.DeleteFunc(slices.Clone(s.own.Former), func(a string) bool { return a == addr })
}

func (s *succession) kept() Succession {
	kept := s.own
	kept.Claims = s.claims.All()
	return kept
}

func (s *succession) note() { notes.Save(s.Tail, notes.Succession, s.kept()) }

// saveFile goes on after a failure, since the data folder has a copy.
func (s *succession) saveFile(lane Lane) {
	kept, change := s.kept(), s.changes
	s.saving = change
	s.out.start(Job{Lane: lane, Run: func(emit func(Input) bool) error {
		if err := s.Files.SaveSuccession(kept); err != nil {
			s.Log.Warn("can't write which machines hold the voters' keys, so that would be lost with the data folder", "err", err)
		}
		emit(then(func(*Replica) { s.saved, s.out.Moved = change, true }))
		return nil
	}})
}

// unsaved reports whether a voter has heard of a claim, or ended or begun its doubt, and a crash would make it forget that.
func (s *succession) unsaved() bool { return s.saved < s.awaited }

// outranked reports whether a later machine is known to hold a voter's key.
func (s *succession) outranked(key trust.KeyID, g wire.Generation) bool {
	return g.Before(s.claims.Of(key).Generation)
}

// replaced reports whether that is so of this replica's own.
func (s *succession) replaced() bool {
	return s.isVoter() && s.outranked(s.Credential.ID, s.own.Generation)
}

// explain is empty unless this machine has been replaced.
func (s *succession) explain() string {
	if !s.replaced() {
		return ""
	}
	return fmt.Sprintf("%s has been restored or moved to the machine at %s, so this one takes no part and calls nothing final; "+
		"it hands its tentative writes to a voter in reach. See \"A replaced machine\" in docs/emergencies.md", s.Self.Name, s.claims.Of(s.Credential.ID).Addr)
}

// hearClaims takes claims from a link, or from a carried file if that is nil.
func (r *Replica) hearClaims(from *Link, claims []wire.Claim) error {
	s, wasReplaced := r.succession, r.succession.replaced()
	news, err := s.claims.Learn(claims)
	if len(news) == 0 {
		return err
	}
	s.note()
	r.disk.Tail.Sync()
	if r.isVoter() {
		s.changes++
		s.awaited = s.changes
	}
	for _, l := range slices.Concat(r.links.open, r.links.aside) {
		if !l.Peer.Greeted() {
			continue
		}
		if l != from {
			l.Session.Send(wire.Config{Claims: news})
		}
		if r.isShutOut(l) {
			r.setAside(l)
		}
	}
	if s.replaced() && !wasReplaced {
		r.Log.Error("another machine has claimed this voter's key", "addr", s.claims.Of(r.Credential.ID).Addr, "outbidding", s.claiming)
		r.members.seat()
	}
	return err
}

// concludeSuccession saves a voter's file if that is due, and ends or renews its claiming.
func (r *Replica) concludeSuccession() {
	s := r.succession
	if r.voter != nil {
		s.keep(r.voter.group.Record())
	}
	if s.saving == s.saved && s.saved < s.changes {
		r.disk.Tail.Sync()
		s.saveFile(SavingTail)
	}
	switch {
	case !s.claiming || s.hasOutbid || r.voter == nil:
	case s.replaced() && s.outbids == 0:
		notes.Save(r.Tail, notes.Claiming, true)
		s.outbids = r.Tail.SyncPoint()
		r.disk.Tail.Want(s.outbids)
	case s.replaced():
		r.out.StartAgain = r.out.StartAgain || r.disk.Tail.Has(s.outbids) // since it must poll the voters anew
	case r.voter.voting() && r.voter.group.Current() && !s.own.Record.Restored:
		s.claiming = false
	}
}

// dialFormer tries to reach the machines that this one has replaced, which may reach nobody that knows.
func (r *Replica) dialFormer(now time.Duration) {
	s := r.succession
	if s.replaced() || now-s.dialedAt < redialFormer {
		return
	}
	s.dialedAt = now
	for _, addr := range s.own.Former {
		linked := slices.ContainsFunc(r.links.aside, func(l *Link) bool { return l.dialed != nil && l.dialed.Addr == addr })
		if !linked && !r.members.dir.KnowsAddr(addr) {
			r.out.Dial = append(r.out.Dial, topology.Target{Addr: addr})
		}
	}
}
