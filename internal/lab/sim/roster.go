package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"emberline/internal/commit"
	"emberline/internal/replica"
	"emberline/internal/wire"
)

// voterMachinesMax bounds the voters of a run, past and present.
const voterMachinesMax = 8

func (m *machine) voter() commit.Voter { return commit.Voter{Name: m.name, Key: m.key} }

// roster is the newest that any replica has heard of.
func (w *world) roster() commit.Roster { return w.rosters[len(w.rosters)-1] }

func (w *world) members() []*machine {
	return w.where(func(m *machine) bool { return w.roster().Has(m.voter()) })
}

// checkRoster holds the roster that a replica believes to be committed against the others'.
func (p *process) checkRoster() {
	w, r := p.world, p.reporter().Roster()
	if p.noteAlone(); r.Epoch == p.epoch {
		return
	}
	p.epoch = r.Epoch
	i, found := slices.BinarySearchFunc(w.rosters, r, func(a, b commit.Roster) int { return cmp.Compare(a.Epoch, b.Epoch) })
	if !found {
		w.rosters = slices.Insert(w.rosters, i, r)
		w.tally[fmt.Sprint("rosters committed with voters: ", len(r.Voters))]++
	} else if known := w.rosters[i]; !bytes.Equal(p.machine.shareOf(known).Encode(), r.Encode()) {
		p.violate("P3", "has the roster %+v, where another has %+v", r, known)
	}
	for _, earlier := range w.rosters[:i+1] {
		if slices.ContainsFunc(r.Members(), func(v commit.Voter) bool { return earlier.HasRemoved(v.Key) }) {
			p.violate("roster", "has a member in %+v that was removed by %+v", r, earlier)
		}
	}
}

// shareOf returns as much of a roster as the machine is told.
func (m *machine) shareOf(r commit.Roster) commit.Roster {
	if m.role != wire.Voter {
		return r.Abridged()
	}
	return r
}

// fewForget reports whether the voters that are forgetful are a minority, even once all
// removals that were asked for have been made. That is the assumption in model/README.md.
func (w *world) fewForget() bool {
	roster := w.roster()
	staying := w.where(func(m *machine) bool { return roster.Votes(m.voter()) && !m.leaving })
	forgetful := w.where(func(m *machine) bool { return m.forgetful && !roster.HasRemoved(m.key) })
	return len(forgetful) <= max(len(staying)-1, 0)/2 && !w.wouldForgetAll()
}

// addVoter starts one or two, so that the group as often grows as gains a learner.
func (w *world) addVoter(*machine) bool {
	return w.enrolVoter("") && (w.oneIn(2) || w.enrolVoter(""))
}

// enrolVoter starts a machine with a new key and an empty disk, under a new name if none is given.
func (w *world) enrolVoter(name string) bool {
	count := len(w.voters())
	if count == voterMachinesMax {
		return false
	}
	m := w.addMachine(fmt.Sprintf("voter-%d", count+1), wire.Voter, pick(w.chance, w.sites[:len(w.sites)-w.Camps]...))
	if name != "" {
		m.name = name
	}
	m.backup = newDisk()
	m.start()
	return true
}

// restoreFounder takes a voter back to the first roster, and cuts it off from the news of
// later ones. Ordinary backups are seldom old enough for that.
func (w *world) restoreFounder(*machine) bool {
	m := w.machines[w.IntN(w.Voters)]
	if w.roster().Epoch == 1 || !w.loseData(m, w.foundersDisk) {
		return false
	}
	return w.cutSite(m)
}

func (w *world) promoteLearner(*machine) bool {
	learners := w.roster().Learners
	return len(learners) > 0 && w.askGroup(commit.Promote, pick(w.chance, learners...))
}

func (w *world) handOver(*machine) bool {
	return w.askGroup(commit.HandOver, pick(w.chance, commit.Voter{}, pick(w.chance, w.roster().Members()...)))
}

// stopVoter is a clean stop, which a service manager may cut short.
func (w *world) stopVoter(m *machine) bool {
	if m = w.memberFor(m); m.process == nil || m.process.paused {
		return false
	}
	m.stop(w.roughly(20*ms, 5*time.Second), func() {
		if w.after(w.spell(), m.start); w.calm {
			m.start()
		}
	})
	return true
}

func (w *world) removeVoter(m *machine) bool { return w.remove(w.memberFor(m)) }

// replaceVoter enrols a second machine under a member's name, while the first is down or still runs.
func (w *world) replaceVoter(m *machine) bool {
	old := w.memberFor(m)
	if w.oneIn(2) {
		old.crash()
		w.after(w.spell(), old.start)
	}
	w.afterFault(w.spell()/2, func() { w.remove(old) })
	return w.enrolVoter(old.name)
}

// memberFor keeps a victim that is a member, since victims favour the primary.
func (w *world) memberFor(m *machine) *machine {
	if w.roster().Has(m.voter()) {
		return m
	}
	return pick(w.chance, w.members()...)
}

func (w *world) remove(m *machine) bool {
	was := m.leaving
	if m.leaving = true; !w.fewForget() || !w.askGroup(commit.Remove, m.voter()) {
		m.leaving = was
		return false
	}
	return true
}

// askGroup has an administrator ask at some member, and wait a while for the answer.
func (w *world) askGroup(op commit.Op, target commit.Voter) bool {
	p := pick(w.chance, w.members()...).process
	if p == nil || p.paused {
		return false
	}
	if named, _ := p.reporter().Roster().Named(target.Name); named != target {
		return false
	}
	var request *commit.AdminRequest
	group, err := p.reporter().Group()
	if err == nil {
		err = p.call(func(*replica.Service) (err error) { request, err = group.Admin().Begin(op, target.Name); return err })
	}
	if err != nil {
		return false
	}
	p.after(w.spell(), func() {
		if over, refusal := group.Admin().Outcome(request); refusal != nil {
			w.trace.printf(p.machine.label, "was refused: %v", refusal)
			w.tally["errands refused"]++
		} else if over {
			w.tally["errands done"]++
		}
		p.step(replica.Call(func(*replica.Service) error { group.Admin().End(request); return nil }))
	})
	return true
}
