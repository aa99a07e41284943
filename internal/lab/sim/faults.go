package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica/flush"
	"emberline/internal/wire"
)

// A fault strikes a machine, or its site or links, and reports whether it could.
type fault struct {
	name   string
	strike func(w *world, m *machine) bool
}

var faults = []fault{
	{"crash", (*world).crashOne},
	{"doom", (*world).doomOne},
	{"blackout", (*world).blackout},
	{"pause", (*world).pause},
	{"cut", (*world).cutSite},
	{"one-way cut", (*world).cutOneWay},
	{"flapping", (*world).flap},
	{"cut pairs", (*world).cutPairs},
	{"one path", (*world).leaveOnePath},
	{"crawl", (*world).crawlOne},
	{"36-hour cut", (*world).cutForLong},
	{"slow log", (*world).starve},
	{"stalled connection", (*world).stallConnection},
	{"slow disk", (*world).slowDisk},
	{"short of space", (*world).fillDisk},
	{"wrong clock", (*world).setClock},
	{"old disk", (*world).restoreBackup},
	{"empty disk", (*world).wipe},
	{"lost history", (*world).loseHistory},
	{"cloned laptop", (*world).cloneLaptop},
	{"moved laptop", (*world).moveLaptop},
	{"handover", (*world).handOver},
	{"new voter", (*world).addVoter},
	{"founder's disk", (*world).restoreFounder},
	{"promoted learner", (*world).promoteLearner},
	{"removed voter", (*world).removeVoter},
	{"replaced voter", (*world).replaceVoter},
	{"clean stop", (*world).stopVoter},
}

func (w *world) startFaults() {
	chosen := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !slices.Contains(w.Faults, f.name) })
	if len(chosen) == 0 {
		return
	}
	var next func()
	next = func() {
		w.afterFault(w.between(0, w.FaultGap), next) // first, since the number of later draws depends on the cluster
		f, saved := pick(w.chance, chosen...), pick(w.chance, w.machines...)
		saved.backup = saved.disk.clone()
		if m := w.victim(); f.strike(w, m) {
			w.note(m.label, f.name)
		}
	}
	w.afterFault(w.between(0, 4*time.Second), next)
}

// afterFault schedules a step of a fault, which is void once the world is calm. The step has a generator
// of its own, so a change to what replicas or clients send doesn't change what it draws.
func (w *world) afterFault(d time.Duration, do func()) {
	own := w.split()
	w.after(d, func() {
		if !w.calm {
			w.drawFrom(own, do)
		}
	})
}

func (w *world) note(who, what string) {
	w.tally["fault: "+what]++
	w.trace.printf(who, "FAULT: %s", what)
}

// victim favours the primary.
func (w *world) victim() *machine {
	if w.oneIn(4) {
		for _, m := range w.voters() {
			if p := m.process; p != nil && p.loaded && p.group().Leader() == m.name {
				return m
			}
		}
	}
	return pick(w.chance, w.machines...)
}

// spell is how long a fault lasts: from a hiccup to longer than any timeout.
func (w *world) spell() time.Duration { return w.roughly(100*ms, 12*time.Second) }

func (w *world) crashOne(m *machine) bool {
	m.bounce(nil)
	return true
}

func (w *world) doomOne(m *machine) bool {
	if m.doom = pick(w.chance, moments...); m.doom == inRestore {
		m.bounce(nil)
	}
	return true
}

// blackout takes the power from a whole camp, or from all voters.
func (w *world) blackout(m *machine) bool {
	for _, o := range w.machines {
		if o.site == m.site || o.role == wire.Voter && m.role == wire.Voter {
			o.bounce(nil)
		}
	}
	return true
}

func (w *world) pause(m *machine) bool {
	p := m.process
	if p == nil || p.paused {
		return false
	}
	p.paused = true
	w.afterFault(w.spell(), func() {
		w.trace.printf(m.label, "resumes")
		p.resume()
	})
	return true
}

func (w *world) cutSite(m *machine) bool {
	w.cutFor(m.site, w.spell())
	return true
}

func (w *world) cutFor(s *site, d time.Duration) {
	s.cut(w.now + d)
	w.trace.printf(s.name, "is cut off until %.3f", (w.now + d).Seconds())
}

func (w *world) cutOneWay(m *machine) bool {
	pick(w.chance, &m.site.up, &m.site.down).cutUntil = w.now + w.spell()
	return true
}

func (w *world) flap(m *machine) bool {
	period := w.roughly(200*ms, 4*time.Second)
	for i := range 2 + w.IntN(6) {
		w.afterFault(time.Duration(i)*period, func() { w.cutFor(m.site, w.between(0, period)) })
	}
	return true
}

// cutPairs makes reach intransitive: m loses some machines, in either direction or both.
func (w *world) cutPairs(m *machine) bool {
	until := w.now + w.spell()
	for _, o := range w.machines {
		for _, pair := range [][2]*machine{{m, o}, {o, m}} {
			if w.oneIn(3) {
				w.cuts[pair] = until
			}
		}
	}
	return true
}

// leaveOnePath cuts a site off from all others but one, which may be a camp or an office.
func (w *world) leaveOnePath(m *machine) bool {
	w.cutAllBut(m.site, pick(w.chance, w.sites...), w.now+w.between(5*time.Second, 25*time.Second))
	return true
}

func (w *world) cutAllBut(s, relay *site, until time.Duration) {
	for _, m := range w.membersOf(s) {
		for _, o := range w.where(func(o *machine) bool { return o.site != s && o.site != relay }) {
			w.cuts[[2]*machine{m, o}], w.cuts[[2]*machine{o, m}] = until, until
		}
	}
}

func (w *world) crawlOne(m *machine) bool {
	if m.process == nil || m.process.paused {
		return false
	}
	m.process.crawl(w.roughly(100*ms, 2*time.Second), w.roughly(2*ms, 50*ms), w.now+w.spell())
	return true
}

// crawl lets the process run only for moments, as on a machine that swaps.
func (p *process) crawl(stopped, running, until time.Duration) {
	w := p.world
	if p.paused = w.now < until; p.paused {
		w.afterFault(stopped, func() {
			p.resume()
			w.afterFault(running, func() { p.crawl(stopped, running, until) })
		})
	} else {
		p.resume()
	}
}

// cutForLong has every clock jump in the middle of a cut, once links across it have died.
func (w *world) cutForLong(m *machine) bool {
	w.cutFor(m.site, 14*time.Second)
	w.afterFault(w.between(9*time.Second, 13*time.Second), func() {
		w.trace.printf("world", "36 hours pass")
		w.skipped += 36 * time.Hour
	})
	return true
}

// stallConnection holds up one direction of a connection, for a while or for good.
func (w *world) stallConnection(m *machine) bool {
	if m.process == nil || len(m.process.ends) == 0 {
		return false
	}
	e := pick(w.chance, m.process.ends...)
	e.stalledUntil = pick(w.chance, w.now+w.spell(), forever)
	if w.oneIn(3) {
		e.close() // and the peer hears of it late, or never
	}
	return true
}

func (w *world) slowDisk(m *machine) bool {
	m.slowUntil, m.slowSync = w.now+w.spell(), 0
	if m.role == wire.Voter && w.oneIn(3) { // for long enough that a primary hands over
		m.slowUntil, m.slowSync = w.now+w.between(6*time.Second, 15*time.Second), w.between(300*ms, time.Second)
	}
	return true
}

func (w *world) fillDisk(m *machine) bool {
	m.setSpace(pick(w.chance, flush.Low, flush.Full))
	w.afterFault(w.spell(), func() {
		w.trace.printf(m.label, "has room again")
		m.setSpace(flush.Plenty)
	})
	return true
}

func (w *world) setClock(m *machine) bool {
	const century = 100 * 365 * 24 * time.Hour // back to before 1970
	if w.skewed == nil {
		w.skewed = map[*machine]bool{}
	}
	w.skewed[m] = true
	w.medianInDoubt = w.medianInDoubt || m.role != wire.Laptop
	m.wallError = pick(w.chance, -1, time.Duration(1)) * pick(w.chance, 0, w.spell(), time.Hour, 48*time.Hour, century)
	return true
}

// loseData replaces a disk. Voters may lose synced data only a minority at a time.
func (w *world) loseData(m *machine, replacement func() *disk) bool {
	if m.role == wire.Voter {
		was := m.forgetful
		if m.forgetful = true; !w.fewForget() {
			m.forgetful = was
			return false
		}
	}
	m.bounce(func() { m.disk, m.mark.lostData = replacement(), true })
	return true
}

func (w *world) restoreBackup(m *machine) bool { return w.loseData(m, m.backup.clone) }

func (w *world) wipe(m *machine) bool { return w.loseData(m, newDisk) }

// loseHistory is what a replica does about damage to it: only the tail is kept.
func (w *world) loseHistory(m *machine) bool {
	return w.loseData(m, func() *disk {
		m.disk.history, m.disk.receipts = newVolume(), keptReceipts{} // the log had replaced some
		maps.DeleteFunc(m.disk.promised, func(s bayou.Stream, seq uint64) bool { return seq <= w.ledger.committed[s] })
		return m.disk
	})
}

const clonesMax = 2

// cloneLaptop starts a second laptop with the folder of m, and perhaps its certificate too.
func (w *world) cloneLaptop(m *machine) bool {
	clones := len(w.machines) - len(w.voters()) - w.Camps*(1+w.Laptops)
	if m.role != wire.Laptop || clones == clonesMax {
		return false
	}
	if m.stolen() {
		w.thief.beCopied()
	}
	clone := w.addMachine(fmt.Sprintf("clone-%d", clones+1), wire.Laptop, pick(w.chance, w.camps()...))
	clone.name, clone.disk, clone.backup = pick(w.chance, m.name, clone.name), m.disk.clone(), m.backup
	clone.start()
	return true
}

// moveLaptop carries a laptop to some camp, where it may get another address.
func (w *world) moveLaptop(m *machine) bool {
	if m.role != wire.Laptop {
		return false
	}
	m.bounce(func() {
		m.site = pick(w.chance, w.camps()...)
		m.addr = pick(w.chance, m.addr, m.label+"@"+m.site.name)
	})
	return true
}
