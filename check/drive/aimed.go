package drive

import (
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"check/record"
)

// This file has what Options.Aimed adds. These scenes take several faults in one order, which chance would never draw, and
// some would lose commits by the operator's fault if another came in between. So they play one at a time, under the usual load.

const (
	// temptation is how long voters that must wait are left to elect a primary all the same.
	temptation = 12 * time.Second
	// commitLimit is how long a scene waits for a write of its own, once all is mended.
	commitLimit = 60 * time.Second
)

func (r *run) aim() {
	s := scene{r, r.diceFor("aimed")}
	acts := []func(){s.checkedClocks, s.revokeInTheDark, s.damageWrites, s.damageHistory, s.lowDisks, s.restoreAllVoters}
	if r.Offices == 2 {
		acts = append(acts, s.snapshotOfLoneOffice)
	}
	s.Shuffle(len(acts), func(a, b int) { acts[a], acts[b] = acts[b], acts[a] })
	for _, act := range acts {
		if !s.await(rejoinLimit, s.well) {
			break
		}
		act()
		s.rest(1, 1) // For the statuses to be later than the last fault.
	}
	s.step(record.Step{Kind: record.Recovered}, func() error {
		if !s.await(rejoinLimit, s.well) && s.busy.Err() == nil {
			return fmt.Errorf("%v are not well", names(s.unwell()...))
		}
		return nil
	})
}

func (s scene) well() bool { return len(s.unwell()) == 0 }

func (s scene) unwell() []*replica {
	return s.where(func(r *replica) bool {
		status := r.status.Load()
		return status == nil || !status.Ready || status.Primary == "" ||
			r.Voter() && (status.Stalled != nil || s.Offices == 2 && !status.OutlivesEach(s.offices()...))
	})
}

// bulkBook asks for an hour that is most likely free.
func (c *client) bulkBook(note string) record.Write {
	start := c.today() + 10*record.Day + record.Minute(c.IntN(50*24))*record.Hour
	need := record.Need{Resource: pick(c.dice, c.fleet.bulk).ID, Window: record.Window{Start: start, End: start + record.Hour}}
	return record.Write{ID: c.newID(), Book: &record.Book{Wish: record.Wish{Needs: []record.Need{need}}, Note: note}}
}

func (c *client) post(at *replica, w record.Write) *record.Call {
	return c.call(at, record.Request{Route: record.PostWrite, Writes: []record.Write{w}})
}

func (s scene) awaitCommit(id string) {
	c := s.newVisitor("operator", "admin")
	s.await(commitLimit, func() bool {
		return c.call(s.primary(), record.Request{Route: record.GetResult, ID: id, Final: true, Timeout: time.Second}).OK()
	})
}

func (s scene) toCamps(verb string) {
	for _, server := range s.servers() {
		s.do(verb, server.Site)
	}
}

// checkedClocks makes a laptop's clock slow and the primary's fast, while both can ask the others for the time.
func (s scene) checkedClocks() {
	wrong := []*replica{s.primary()}
	if laptop := last(s.inCamps()); laptop.Role == "laptop" {
		wrong = append(wrong, laptop)
	}
	s.play("wrong clocks in touch", names(wrong...), func() {
		for n, r := range wrong {
			s.setClock(r, []time.Duration{24 * time.Hour, -7 * time.Hour}[n])
		}
		s.rest(5, 5)
		c := s.newVisitor("timekeeper", "crew")
		for _, r := range wrong {
			s.step(record.Step{Kind: record.InTouch, Target: r.Name}, func() error {
				c.commit(r, c.bulkBook(""))
				return nil
			})
		}
		s.each("kill", wrong) // A start puts the clock right.
		s.revive(wrong...)
	})
}

// revokeInTheDark has an office revoke a name that goes on booking in a cut-off camp.
func (s scene) revokeInTheDark() {
	camp, office := pick(s.dice, s.inCamps()), s.primary()
	s.play("revocation", []string{camp.Site}, func() {
		leaver, operator := s.newVisitor("leaver", "crew"), s.newVisitor("operator", "admin")
		leaver.commit(camp, leaver.bulkBook(""))
		s.do("cut", camp.Site)
		revoke := record.Revoke{Name: leaver.name, IssuedBefore: time.Now().UTC().Truncate(time.Second).Add(time.Second)}
		operator.commit(office, record.Write{ID: operator.newID(), Revoke: &revoke})
		late := leaver.bulkBook("")
		stored := leaver.post(camp, late).OK()
		leaver.post(office, leaver.bulkBook(""))
		s.do("heal", camp.Site)
		if stored {
			s.awaitCommit(late.ID)
		}
	})
}

// damageWrites flips a bit in both copies of a write that only one disk has. Some 16 KiB of its author's writes wait behind it.
func (s scene) damageWrites() {
	camp := s.inSite(pick(s.dice, s.servers()).Site)
	alone, neighbours := last(camp), camp[:len(camp)-1]
	s.play("damaged writes", append(names(camp...), alone.Site), func() {
		s.do("cut", alone.Site)
		s.each("kill", neighbours)
		c := s.newVisitor("unlucky", "crew")
		var writes []record.Write
		for range 40 {
			var note strings.Builder
			for range 16 {
				note.WriteString(rand.Text())
			}
			writes = append(writes, c.bulkBook(note.String()))
			c.post(alone, last(writes))
		}
		s.do("kill", alone.Name)
		s.flipBitIn(alone, writes[0])
		s.revive(alone)
		if _, running := s.process(alone); !running { // That is a violation, and the run goes on without the disk.
			s.do("wipe", alone.Name)
			s.revive(alone)
		}
		s.rest(1, 6)
		c.call(alone, record.Request{Route: record.GetStatus})
		s.endSalvageAlarm(alone)
		s.revive(neighbours...)
		s.do("heal", alone.Site)
		s.awaitCommit(last(writes).ID)
	})
}

// damageHistory does so at a voter and in a camp. Neither loses a write by that.
func (s scene) damageHistory() {
	damaged := []*replica{pick(s.dice, s.voters()), pick(s.dice, s.inCamps())}
	s.play("damaged history", names(damaged...), func() {
		s.each("kill", damaged)
		for _, r := range damaged {
			s.flipBitInHistory(r, s.Float64())
		}
		s.revive(damaged...)
	})
}

// lowDisks leaves a voter and a camp's server with room only for their own writes, so they answer from a state that falls behind.
func (s scene) lowDisks() {
	low := []*replica{pick(s.dice, s.voters()), pick(s.dice, s.servers())}
	s.play("low disks", names(low...), func() {
		s.each("kill", low)
		s.withLowDisks(func() { s.revive(low...) })
		s.rest(12, 15)
		for _, r := range low {
			s.confirmLowDisk(r)
		}
		s.each("kill", low)
		s.revive(low...)
	})
}

// restoreAllVoters puts every voter back to a backup and an old identity while the camps, which have later commits, are dark.
// The voters must wait, and must refuse a force that gives no site up. Their own folders then turn up, and a force starts them.
func (s scene) restoreAllVoters() {
	voters := s.voters()
	s.play("all voters restored", names(voters...), func() {
		backups := s.saveMachines(voters, record.Backup)
		s.rest(3, 4)
		s.toCamps("cut")
		s.each("kill", voters)
		if present := s.saveMachines(voters, record.Copy); backups != nil && present != nil {
			s.restoreMachines(voters, backups)
			s.revive(voters...)
			sleep(s.busy, temptation)
			s.force(pick(s.dice, voters), 10*time.Second)
			s.rest(2, 2)
			s.each("kill", voters)
			for n, r := range voters {
				s.restore(r, present[n])
			}
		}
		s.revive(voters...)
		s.toCamps("heal")
		s.await(rejoinLimit, func() bool {
			s.rest(1, 1)
			return s.force(pick(s.dice, voters), 30*time.Second) || s.everyVoter(func(status *record.Status) bool { return status.Primary != "" })
		})
	})
}

// snapshotOfLoneOffice lets one office go on alone, and puts its whole machines back to before that. Both offices then start
// while the camps are dark. No voter knows of the later commits, and they must wait all the same. The true machines then return.
func (s scene) snapshotOfLoneOffice() {
	voters, office := s.voters(), pick(s.dice, s.offices())
	lone, others := s.inSite(office), s.where(func(r *replica) bool { return r.Voter() && r.Site != office })
	s.play("snapshot of a lone office", names(voters...), func() {
		s.each("kill", voters)
		earlier := s.saveMachines(lone, record.Copy)
		s.revive(voters...)
		if s.rest(1, 1); earlier == nil || !s.await(rejoinLimit, s.well) {
			return
		}
		s.each("kill", others)
		c := s.newVisitor("operator", "crew")
		s.await(commitLimit, func() bool { return c.commit(pick(s.dice, s.servers()), c.bulkBook("")) })
		s.toCamps("cut")
		s.each("kill", lone)
		present := s.saveMachines(lone, record.Copy)
		s.revive(others...)
		if present != nil {
			s.restoreMachines(lone, earlier)
			s.revive(lone...)
			sleep(s.busy, temptation)
			s.each("kill", lone)
			s.restoreMachines(lone, present)
		}
		s.revive(lone...)
		s.toCamps("heal")
	})
}
