package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/antientropy/chain"
	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/store"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A thief has stolen one laptop. Its replica runs as ever, but no promise binds it, and all that
// it sends goes through his tricks (tricks.go). He signs only with the laptop's key. No mending
// stops him, except that he makes no new writes once the clients have stopped.
//
// This file is also where the checks allow him what spec/threats.md does, and no more.
type thief struct {
	*machine
	tricks []trick
	story  wire.Status    // what he says of himself, for a spell
	heard  []wire.Message // a sample of what he has been sent
	holds  []bayou.Name   // every tentative write that he has been sent
	nonces []uint64       // of his streams
	ids    int

	passesBeacons bool
	holdsUpAForce bool     // see noteAwaited
	deadServer    *machine // if set, his camp must do without it once all else is mended
}

const (
	heardMax = 64
	// thiefSettleMax adds the delays that he may cause: he and another laptop are each backed off, with some time to spare.
	thiefSettleMax = settleMax + 70*time.Second
)

func (w *world) stealLaptop() {
	t := &thief{machine: pick(w.chance, w.where(func(m *machine) bool { return m.role == wire.Laptop })...)}
	w.thief, w.ledger.hasThief = t, true
	rarity := pick(w.chance, 2, 3, 6)
	for _, trick := range tricks {
		if w.oneIn(rarity) {
			trick.oneIn = pick(w.chance, trick.oneIn, trick.oneIn, 10*trick.oneIn)
			t.tricks = append(t.tricks, trick)
			w.trace.printf(t.label, "is stolen, and %s one time in %d", trick.name, trick.oneIn)
		}
	}
	t.changeStory()
	t.act()
	w.forceWhenAdvised("have started cold") // his camp may never be heard, or claim commits that don't exist
	if w.oneIn(3) {
		t.deadServer = t.site.server
	}
	if w.oneIn(4) {
		w.after(w.between(0, w.Stormy), t.beRevoked)
	}
}

func (m *machine) stolen() bool { return m.world.thief != nil && m.world.thief.machine == m }

func (m *machine) dead() bool {
	return m.world.thief != nil && m.world.thief.deadServer == m && m.world.settling
}

// honest returns the machines that must settle.
func (w *world) honest() []*machine {
	return w.where(func(m *machine) bool { return !m.stolen() && !m.dead() })
}

// act keeps his links alive, even those that his replica has hung up on, and opens others.
func (t *thief) act() {
	w := t.world
	w.after(w.between(100*ms, 700*ms), t.act)
	p := t.process
	if p == nil || p.paused || !p.loaded {
		return
	}
	if to := pick(w.chance, w.machines...); w.oneIn(8) || to.site == t.site && w.oneIn(2) {
		p.dial(topology.Target{Addr: to.addr, Local: to.site == t.site})
	}
	for _, e := range slices.Clone(p.ends) {
		if e.said != nil && !e.blocked {
			e.send([]wire.Message{*e.said})
		}
	}
}

// tamper returns what he sends in place of his replica's messages.
func (t *thief) tamper(e *end, messages []wire.Message) (sent []wire.Message) {
	for _, m := range messages {
		if s, ok := m.(wire.Status); ok {
			e.said = &s
		} else if s, ok := m.(wire.Shared); ok { // he needs the commits themselves to alter
			m = wire.Commits{Block: must(chain.Joined(e.process.history, s.First-1, s.Last))}
		}
		out := []wire.Message{m}
		for _, trick := range t.tricks {
			if len(out) > 0 && t.world.oneIn(trick.oneIn) {
				if instead, ok := trick.play(t, e, out[0]); ok {
					t.world.tally["thief "+trick.name]++
					out = append(instead, out[1:]...)
				}
			}
		}
		sent = append(sent, out...)
	}
	for _, m := range sent {
		for _, w := range writesIn(m) {
			if original := t.world.ledger.writes[w.Name]; original != nil {
				original.relayed = true
			}
		}
	}
	return sent
}

// notePlanted takes a message of his that a replica has just had, and marks the writes that it left parked.
func (t *thief) notePlanted(at *process, m wire.Message) {
	for _, w := range writesIn(m) {
		if original := t.world.ledger.writes[w.Name]; original != nil && at.log().Held(w.Stream) < w.Seq {
			original.planted = true
		}
	}
}

// noteResent adds to the ledger the streams that a starting replica has begun by itself, for writes behind gaps that he has made. That is his own
// replica, or one that has lost its disk and got only some of its writes back from him. Any other such write is a violation.
func (t *thief) noteResent(p *process) {
	if p.hasServed {
		return
	}
	p.hasServed = p.reporter().Reach().Ready
	l := t.world.ledger
	for _, tip := range p.log().Tips() {
		if l.writes[tip] != nil || tip.Stream == p.log().Own().Stream || tip.Stream == p.log().Urgent().Stream || tip.Stream == p.log().Tokenless().Stream {
			continue
		}
		for _, w := range p.log().WritesAfter(bayou.Name{Stream: tip.Stream}) {
			original := func(n bayou.Name) bool {
				o := l.writes[n]
				return o.relayed && requestOf(o.Write).By.Via.ID == p.machine.key && l.rules.Hash(o.Body) == l.rules.Hash(w.Body)
			}
			if p.machine.key == t.key {
				l.acceptStolen(w)
			} else if slices.ContainsFunc(l.copies[w.ID+" "+requestOf(w).By.Name], original) {
				l.acceptStolen(w)
				delete(l.stolen, w.Stream) // an honest replica's copies must commit
			}
		}
	}
}

// beCopied passes on what he holds, with the gaps that his lies have left in it.
func (t *thief) beCopied() {
	for _, name := range t.holds {
		t.world.ledger.writes[name].relayed = true
	}
	l := t.world.ledger
	have := maps.Clone(l.committed)
	for _, w := range must(must(store.OpenTail(t.disk.clone().tail)).Load()) {
		if w.Seq <= have[w.Stream]+1 {
			have[w.Stream] = max(have[w.Stream], w.Seq)
		} else if original := l.writes[w.Name]; original != nil {
			original.planted = true
		}
	}
}

func (t *thief) hear(m wire.Message) {
	if c, ok := m.(wire.Commits); ok { // its memory is only lent, perhaps to another run next
		c.Block = c.Kept()
		m = c
	}
	for _, w := range writesIn(m) {
		t.holds = append(t.holds, w.Name)
	}
	switch _, status := m.(wire.Status); {
	case status:
	case len(t.heard) < heardMax:
		t.heard = append(t.heard, m)
	default:
		t.heard[t.world.IntN(heardMax)] = m
	}
}

// swallow passes a client's writes on in a stream where a twin may displace them.
func (t *thief) swallow(subs []sent) {
	if ends := t.process.ends; len(ends) > 0 && len(subs) < bulkBatchMax/10 {
		if e := pick(t.world.chance, ends...); e.said != nil {
			e.send([]wire.Message{t.write(e, subs)})
		}
	}
}

// beRevoked has an administrator try until some honest replica has taken the revocation.
func (t *thief) beRevoked() {
	w := t.world
	sub := t.revocation()
	w.addClient("administrator", pick(w.chance, w.honest()...), 2).unsure = []sent{sub}
}

// beRevokedAtOffice is for a world that has settled, in which no client writes.
func (t *thief) beRevokedAtOffice() {
	w, office := t.world, t.world.members()[0]
	if err := office.process.submit(session.Session{}, []sent{t.revocation()}, wishes{}, func(*submission, []replica.Result) {}); err != nil {
		w.violate("P6", "%s refuses a revocation: %v", office.label, err)
	}
}

func (t *thief) revocation() sent {
	sub := t.world.requests.submission(&client.Write{ID: "revoke:thief", Revoke: &client.Revoke{Replica: t.key.String()}})
	t.world.note(t.label, "revoked")
	return sub
}

// via names the accepting replica in each author, as the API does. Without a thief nothing
// rests on that.
func (w *world) via(m *machine, subs []sent) []sent {
	if w.thief == nil {
		return subs
	}
	named := make([]sent, len(subs))
	for i, sub := range subs {
		sent := w.requests.writes[sub]
		sent.by.Replica = m.key.String()
		named[i] = w.requests.submissionBy(sent.by, sent.Write)
	}
	return named
}

func (e *end) touchesThief() bool {
	return e.process.machine.stolen() || e.peer.process.machine.stolen()
}

// servingDespiteThief is what a cut-off camp can still promise, since twins may part its views.
func (w *world) servingDespiteThief(members []*machine) error {
	members = slices.DeleteFunc(slices.Clone(members), (*machine).stolen)
	anyServes := slices.ContainsFunc(members, func(m *machine) bool { return m.process.reporter().Status().Ready })
	for _, m := range members {
		// An old folder must refuse reads until it is back at its mark, and the thief may withhold the commits for that.
		// It must also wait for the marked write, unless it can catch up with a neighbour that serves reads.
		mark := m.mark.current
		awaitsWrite := m.mark.lostData && m.process.log().Held(mark.Write.Stream) < mark.Write.Seq && !anyServes
		// Likewise for the commits that it was told of while it was empty. If those exist, no neighbour can stand in for them.
		goal := m.process.reporter().RefillsTo()
		refills := goal > m.process.head && (goal <= w.ledger.head() || !anyServes)
		if s := m.process.reporter().Status(); s.Received > 0 && s.Received >= mark.Commit && !awaitsWrite && !refills && !s.Ready {
			return fmt.Errorf("%s serves no reads", m.label)
		}
		for _, o := range members {
			log := o.process.log()
			if have, want := log.Head().Commit, m.process.log().Head().Commit; have < want {
				return fmt.Errorf("%s is at commit %d, but %s at %d", o.label, have, m.label, want)
			}
			for _, tip := range w.ledger.honest(m.process.log().Tips()) {
				if log.Held(tip.Stream) < tip.Seq {
					return fmt.Errorf("%s lacks %v, which %s holds", o.label, tip, m.label)
				}
			}
		}
	}
	return nil
}
