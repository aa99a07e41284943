package sim

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"emberline/internal/commit"
	"emberline/internal/replica"
	"emberline/internal/store"
)

// Once in a run, any of the voters but one lose power, and are restored or moved to new machines under their old keys.
// The copies are up to date, so no commit may be lost. If they are most of the voters, an administrator forces an election.
// Once a voter that was left has heard of that, the
// old machines start, again and again. They are held to the same log as all others, but needn't settle.

func (w *world) startRebuild() {
	var try func()
	try = func() {
		if !w.rebuild() {
			w.afterFault(time.Second, try)
		}
	}
	w.afterFault(w.between(2*time.Second, w.Stormy/2), try)
}

func (w *world) rebuild() bool {
	voters := w.where(func(m *machine) bool { return w.roster().Votes(m.voter()) })
	if len(voters) == 1 || slices.ContainsFunc(voters, func(m *machine) bool { return m.forgetful }) {
		return false
	}
	w.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	count := pick(w.chance, len(voters)/2+1, 1+w.IntN(len(voters)-1))
	if count == len(voters) {
		count--
	}
	lost, left := voters[:count], voters[count]
	var old []*machine
	for _, m := range lost {
		m.crash()
		former := *m
		former.label, former.disk, former.doom = m.label+"-old", m.disk.clone(), ""
		old, m.addr, m.counter = append(old, &former), m.addr+"-new", commit.Counter{}

		if w.oneIn(3) {
			w.note(m.label, "moved to a new machine")
		} else {
			tail := must(store.OpenTail(m.disk.tail))
			replica.NoteRestored(tail)
			must(tail.Flush())
			m.disk.tail.sync()
			w.note(m.label, "restored on a new machine")
		}
		w.after(w.spell()/4, m.start)
	}
	w.replaced = old
	w.returnOnceKnown(left, lost)
	w.forceWhenAdvised("This voter was restored")
	return true
}

var advisedForce = regexp.MustCompile("`emberline voters force(?: --give-up ([^`]*))?`")

// forceWhenAdvised does what a status with that reason says, once that gives no office up. While faults go on,
// the administrator often breaks the command off.
func (w *world) forceWhenAdvised(reason string) {
	patience := time.Second
	for _, m := range w.members() {
		p := m.process
		if p == nil || p.group() == nil {
			continue
		}
		why := p.group().Explain()
		advice := advisedForce.FindStringSubmatch(why)
		if advice == nil || !strings.Contains(why, reason) || strings.Contains(advice[1], "voter") {
			continue
		}
		// An office that has lost a commit which it had shown is named too, though it is in reach. The others' Raft logs must still have that.
		longLinked := w.settling && w.now > w.mendedAt+2*failoverMax
		if slices.ContainsFunc(strings.Split(advice[1], ","), func(site string) bool {
			return strings.HasPrefix(site, "office") && !(longLinked && strings.Contains(why, "knows that "+site+" has had"))
		}) {
			continue
		}
		if patience = failoverMax; !w.settling && w.oneIn(2) {
			patience = w.between(10*ms, time.Second)
		}
		giveUp := advice[1]
		if t := w.thief; t != nil && t.holdsUpAForce {
			giveUp, patience = strings.TrimPrefix(giveUp+","+t.site.name, ","), 2*patience // the voters first wait for its commits
		}
		err := p.call(func(*replica.Service) error {
			admin := p.group().Admin()
			request, err := admin.Begin(commit.Force, giveUp)
			if err == nil {
				p.after(patience, func() {
					w.noteAwaited(admin.Awaited(request))
					_ = p.call(func(*replica.Service) error { admin.End(request); return nil })
				})
			}
			return err
		})
		if err == nil {
			w.note(m.label, "a forced election")
		}
		break
	}
	w.after(patience+time.Second, func() { w.forceWhenAdvised(reason) })
}

// noteAwaited reads what a force was waiting for. If that is commits which the thief has claimed, the next one gives his site up, as it advises.
func (w *world) noteAwaited(awaited string) {
	if t := w.thief; t != nil && strings.HasSuffix(awaited, t.site.name+" has; if they never come, add that site to --give-up") {
		t.holdsUpAForce = true
	}
}

func (w *world) returnOnceKnown(left *machine, successors []*machine) {
	for _, m := range successors {
		known := false
		for _, c := range left.succession.Claims {
			known = known || c.Addr == m.addr
		}
		if !known {
			w.after(100*ms, func() { w.returnOnceKnown(left, successors) })
			return
		}
	}
	for _, m := range w.replaced {
		var again func()
		again = func() {
			w.note(m.label, "a replaced machine starts")
			m.crash()
			m.start()
			w.afterFault(2*w.spell(), again)
		}
		w.after(w.spell()/8, again)
	}
}
