package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/commit"
	"emberline/internal/commit/quorum"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// With Options.Offices the voters stand in two offices, and whole offices fail amid the other faults. Before
// those begin, one office is lost, perhaps while some camps are dark or all return, and the other must commit in time.

const (
	failoverMax = 10 * time.Second
	formingMax  = 20 * time.Second // for the camps to become arbiters
)

var officeFaults = []fault{
	{"dead office", (*world).killOffice},
	{"cut-off office", (*world).cutOffice},
	{"parted offices", (*world).partOffices},
	{"cleanly stopped office", (*world).stopOffice},
	{"office with old disks", (*world).restoreOffice},
}

func (s *scenario) drawOffices(c chance) {
	s.Voters, s.Camps, s.Laptops = pick(c, 4, 5), max(s.Camps, 2+c.IntN(4)), min(s.Laptops, 1)
	s.TwoOffices, s.Stormy = true, s.Stormy+20*time.Second
}

func (w *world) offices() []*site { return w.sites[:len(w.sites)-w.Camps] }

// loseAnOffice runs before any other fault has begun.
func (w *world) loseAnOffice() {
	within := func(limit time.Duration, what string, holds func(*machine) bool) time.Duration {
		began := w.now
		for ; w.err == nil && !slices.ContainsFunc(w.voters(), holds); w.runFor(50 * ms) {
			if w.now-began >= limit {
				w.violate("offices", "after %v there is no primary that %s", limit, what)
			}
		}
		return w.now - began
	}
	within(formingMax, "outlives either office, with every camp ready", w.outlivesBothOffices)
	lost := pick(w.chance, w.offices()...)
	circumstance := w.hamperCamps(lost)
	if w.oneIn(2) {
		w.cutFor(lost, failoverMax)
	} else {
		w.downFor(lost, failoverMax)
	}
	w.note(lost.name, "first loss of an office")
	at := pick(w.chance, w.where(func(m *machine) bool { return m.role == wire.Voter && m.site != lost })...)
	book := w.requests.submission(&client.Write{ID: "after-the-loss:1", Book: &client.Book{Needs: w.requests.needs(hoursOfBulk)}})
	must(book, at.process.submit(session.Session{}, w.via(at, []sent{book}), wishes{}, func(*submission, []replica.Result) {}))
	took := within(failoverMax, "commits without "+lost.name+circumstance, func(m *machine) bool {
		return m.site != lost && m.process.group().LeadTerm() != 0 && m.process.group().Roster().Alone() && w.ledger.first[book.ID] != 0
	})
	w.tally[fmt.Sprintf("first failovers%s within %2d s", circumstance, took/time.Second+1)]++
}

// hamperCamps may leave as many camps dark as the other office can do without, or have all of them just return from a cut.
func (w *world) hamperCamps(lost *site) (circumstance string) {
	needed := w.Camps/2 + 1
	if 2*len(w.membersOf(lost)) >= w.Voters { // the rest are no majority
		needed = (w.Camps + 3) / 2
	}
	switch n := w.IntN(3); {
	case n == 0 && needed < w.Camps:
		for _, i := range w.Perm(w.Camps)[needed:] {
			w.cutFor(w.camps()[i], failoverMax)
		}
		return " with dark camps"
	case n == 1:
		away := w.between(2*time.Second, 12*time.Second)
		for _, camp := range w.camps() {
			w.cutFor(camp, away)
		}
		w.runFor(away + w.between(0, 3*time.Second))
		return " during a return"
	}
	return ""
}

func (w *world) outlivesBothOffices(m *machine) bool {
	if m.process == nil || m.process.group() == nil {
		return false
	}
	g := m.process.group()
	return g.LeadTerm() != 0 && g.Roster().ArbitersAmong(g.Camps().Ready()) == w.Camps && !strings.Contains(g.Outlives(), "but not")
}

func (w *world) strikeOffices() {
	w.afterFault(w.between(time.Second, 12*time.Second), func() {
		w.strikeOffices()
		if f, m := pick(w.chance, officeFaults...), pick(w.chance, w.members()...); f.strike(w, m) {
			w.note(m.site.name, f.name)
		}
	})
}

func (w *world) downFor(office *site, d time.Duration) {
	for _, m := range w.membersOf(office) {
		m.crash()
		w.after(d, m.start)
	}
}

func (w *world) officeSpell() time.Duration { return w.between(500*ms, 12*time.Second) }

func (w *world) killOffice(m *machine) bool {
	w.downFor(m.site, w.officeSpell())
	return true
}

func (w *world) stopOffice(m *machine) (stopped bool) {
	for _, o := range w.membersOf(m.site) {
		stopped = w.stopVoter(o) || stopped
	}
	return stopped
}

func (w *world) cutOffice(m *machine) bool {
	w.cutFor(m.site, w.officeSpell())
	return true
}

// partOffices leaves each camp in reach of either office, or of both.
func (w *world) partOffices(m *machine) bool {
	until := w.now + w.officeSpell()
	part := func(a, b *site) {
		for _, x := range w.membersOf(a) {
			for _, y := range w.membersOf(b) {
				w.cuts[[2]*machine{x, y}], w.cuts[[2]*machine{y, x}] = until, until
			}
		}
	}
	part(w.offices()[0], w.offices()[1])
	for _, camp := range w.camps() {
		if w.oneIn(4) {
			part(camp, pick(w.chance, w.offices()...))
		}
	}
	return true
}

// restoreOffice gives all its voters old or empty disks at once, though they may be a majority.
func (w *world) restoreOffice(m *machine) bool {
	office := w.membersOf(m.site)
	settled := w.roster().TwoOffices() && len(w.voters()) == w.Voters
	if !settled || slices.ContainsFunc(w.voters(), func(o *machine) bool { return o.forgetful || o.leaving }) || w.wouldForgetAll(office...) {
		return false
	}
	for _, o := range office {
		o.forgetful = true
		o.bounce(func() { o.disk, o.mark.lostData = pick(w.chance, o.backup.clone, newDisk)(), true })
	}
	return true
}

// noteAlone remembers the rosters under which some voters may have gone on alone.
func (p *process) noteAlone() {
	if w, g := p.world, p.group(); g != nil && g.Roster().Arbitrated() {
		r := g.LoggedRoster()
		if r.Alone() && !slices.ContainsFunc(w.alone, func(o commit.Roster) bool { return o.Epoch == r.Epoch && slices.Equal(o.Absent, r.Absent) }) {
			w.alone = append(w.alone, r)
		}
	}
}

// wouldForgetAll reports whether all who may be going on alone would be forgetful, along with some more.
// That is beyond the assumption in model/README.md.
func (w *world) wouldForgetAll(more ...*machine) bool {
	intact := w.where(func(m *machine) bool {
		return m.role == wire.Voter && !m.forgetful && !m.leaving && !slices.Contains(more, m)
	})
	var isIntact quorum.Set = func(key trust.KeyID) bool {
		return slices.ContainsFunc(intact, func(m *machine) bool { return m.key == key })
	}
	return slices.ContainsFunc(w.alone, func(r commit.Roster) bool {
		over := slices.ContainsFunc(intact, func(m *machine) bool { return m.roster.Epoch > r.Epoch })
		return !over && !r.Blocks(isIntact)
	})
}
