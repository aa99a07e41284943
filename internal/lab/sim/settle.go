package sim

import (
	"fmt"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/lab/link"
	"emberline/internal/lab/model"
	"emberline/internal/replica"
	"emberline/internal/replica/flush"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/store"
	"emberline/internal/wire"
)

const (
	settleMax = 60 * time.Second // P7
	lookEvery = 250 * ms
)

// mend ends every fault but wrong clocks, which P7 doesn't ask to be set right.
func (w *world) mend() {
	w.calm, w.mendedAt = true, w.now
	clear(w.cuts)
	geo := must(link.Named("geo"))
	for _, s := range w.sites {
		s.cut(0)
		s.starvedUntil = 0
		if s.RoundTrip > geo.RoundTrip {
			s.Profile = geo // P7 holds on that or better
		}
	}
	for _, m := range w.machines {
		m.doom, m.slowUntil = "", min(m.slowUntil, w.now) // a sync that is under way stays slow
		m.setSpace(flush.Plenty)
		if m.role == wire.Laptop && m.name != m.label { // a clone gets a certificate of its own
			m.crash()
			m.name = m.label
		}
		if m.process != nil && m.process.stopping { // now, or it would count as surviving with writes that it never synced or answered
			m.crash()
		}
		m.start()
		m.process.resume()
	}
}

// await runs until a look finds nothing amiss, and returns how long that took.
func (w *world) await(promise string, amiss func() error) time.Duration {
	limit := settleMax
	if w.thief != nil {
		limit = thiefSettleMax
	}
	for began := w.now; w.err == nil; w.runFor(lookEvery) {
		err := amiss()
		if err == nil {
			return w.now - began
		}
		if w.now-began >= limit {
			w.violate(promise, "after %v of calm, %v", limit, err)
		}
	}
	return 0
}

// isolateCamp has a camp that is cut off take some more writes, and then agree on a view.
func (w *world) isolateCamp() {
	if w.err != nil {
		return
	}
	camp := pick(w.chance, w.camps()...)
	for len(w.membersOf(camp)) == 0 { // a truck has driven to another's site
		camp = pick(w.chance, w.camps()...)
	}
	w.trace.printf("world", "all is mended, but %s is cut off", camp.name)
	w.mend()
	camp.cut(forever)
	members := w.membersOf(camp)
	for _, c := range w.clients {
		c.at = pick(w.chance, members...)
	}
	w.runFor(2 * time.Second)
	w.quiet = true
	w.runFor(5 * time.Second) // for those that have just started to give up on the offices
	w.await("camp", func() error {
		if w.thief != nil {
			return w.servingDespiteThief(members)
		}
		return agreeing(members)
	})
	w.tally["camps that agreed"]++
}

func parkedAt(members []*machine) (n int) {
	for _, m := range members {
		n += m.process.log().View().Waiting() - m.process.log().Uncommitted()
	}
	return n
}

func agreeing(members []*machine) error {
	type view struct {
		Commit    bayou.CSN
		Tentative int
		Sum       uint64
	}
	var first view
	for i, m := range members {
		shown := m.process.log().View()
		if !m.process.loaded || !shown.Look() {
			return fmt.Errorf("%s has no tentative view", m.label)
		}
		v := view{shown.Point().Commit, shown.Len(), shown.Tentative().Sum()}
		if i == 0 {
			first = v
		} else if v != first {
			return fmt.Errorf("%s shows %+v, but %s shows %+v; %d writes are parked in the camp",
				members[0].label, first, m.label, v, parkedAt(members))
		}
	}
	return nil
}

// settle mends all, stops the writes, and returns how long the cluster takes to converge.
func (w *world) settle() time.Duration {
	if w.err != nil {
		return 0
	}
	w.trace.printf("world", "all is mended, and writes stop")
	w.mend()
	if t := w.thief; t != nil && t.deadServer != nil { // two offices that start without a primary may need its reply
		w.forceWhenAdvised("than the voters do. It is safe to bring back the links to " + t.deadServer.site.name + ".")
	}
	w.quiet, w.settling = true, true
	survivors := w.honest()
	for _, m := range survivors {
		m.heldAtCalm = w.ledger.honest(m.process.log().Tips())
	}
	took := w.await("P7", w.converged)

	var held []bayou.Name
	for _, m := range survivors {
		held = append(held, m.heldAtCalm...)
	}
	for _, m := range w.honest() {
		held = append(held, namesIn(m.disk.promised)...)
	}
	for _, name := range held {
		if !w.ledger.survives(name, func(n bayou.Name) bool { return w.ledger.committed[n.Stream] >= n.Seq }) {
			w.violate("P2", "%s %v was on a surviving replica, but never committed", w.ledger.writes[name].ID, name)
		}
	}
	for _, m := range w.honest() {
		if m.role == wire.Voter {
			m.process.checkHashes()
		}
		if w.err == nil {
			m.process.checkDrift()
		}
	}
	if w.checkBatches(); w.err == nil {
		w.checkSeasons()
		w.checkRecord()
		whole := slices.DeleteFunc(w.honest(), func(m *machine) bool { return m.process.floor() != 0 })
		pick(w.chance, whole...).process.checkAgainstModel()
	}
	return took
}

// giveUpUnsynced comes before the one crash that a calm world has, which is for a base. That may lose the replica's own writes
// that are not yet on its disk. If it has acknowledged or passed on such a write, that is still owed.
func (p *process) giveUpUnsynced() {
	m := p.machine
	if len(m.heldAtCalm) == 0 {
		return
	}
	durable := bayou.Vector{}
	for _, write := range must(must(store.OpenTail(m.disk.tail.durablePart())).Load()) {
		durable[write.Stream] = write.Seq
	}
	for i, n := range m.heldAtCalm {
		if n.Stream == p.log().Own().Stream || n.Stream == p.log().Urgent().Stream {
			m.heldAtCalm[i].Seq = min(n.Seq, durable[n.Stream])
		}
	}
}

func (w *world) converged() error {
	for _, m := range w.honest() {
		s := m.process.reporter().Status()
		if w.thief != nil { // what he has parked, or twins of his, may stay
			s.Tentative = len(w.ledger.honest(m.process.log().Tips()))
		}
		w.settleClocks(s)
		switch {
		case m.process.alarmIn(s) != "":
			return fmt.Errorf("%s has raised an alarm: %q", m.label, s.Alarm)
		case len(m.process.waiting) > 0:
			return fmt.Errorf("%s still owes a client an answer", m.label)
		case s.Commit != w.ledger.head() || s.Tentative > 0:
			return fmt.Errorf("%s is at commit %d of %d with %d tentative writes", m.label, s.Commit, w.ledger.head(), s.Tentative)
		case !s.Ready:
			return fmt.Errorf("%s serves no reads", m.label)
		case s.Primary == "" || s.Stalled != "":
			return fmt.Errorf("%s is stalled: %q", m.label, s.Stalled)
		}
		if err := m.process.awaitsBase(); err != nil {
			return err
		}
	}
	return nil
}

// checkAgainstModel compares whole calendars. Every replica's sum has been checked, so one
// stands for all.
func (p *process) checkAgainstModel() {
	l, view := p.world.ledger, replica.Tentative
	if p.world.thief != nil {
		view = replica.Committed
	}
	var reader state.Reader
	must(p, p.call(func(sv *replica.Service) (err error) {
		reader, err = sv.Read(&session.Session{Commit: l.head()}, view)
		return err
	}))
	listed := p.checkOwners(reader)
	same := func(got state.Claim, want model.Claim) bool {
		return got.Booking == want.Booking && !got.Tentative && got.Start.Time().Equal(want.Start) && got.End.Time().Equal(want.End)
	}
	for n := range fleetSize {
		want := l.model.Calendar(resourceID(n))
		if !slices.EqualFunc(reader.Claims(storedID(reader, resourceID(n)), allTime, len(want)+1), want, same) {
			p.violate("P8", "ends with a calendar for %s that is not the model's", resourceID(n))
		}
	}
	if p.world.err == nil {
		p.acknowledgeAll(listed)
	}
}
