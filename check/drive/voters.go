package drive

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"check/record"
)

// changeLimit is how long an operator goes on trying to remove or enrol a voter amid the other faults.
const changeLimit = 2 * time.Minute

// changeVoters replaces one voter after another, beside the other faults.
func (r *run) changeVoters() {
	s := scene{r, r.diceFor("voters")}
	for sleep(r.busy, time.Duration((0.05+0.15*s.Float64())*float64(r.Duration))) {
		if !s.await(r.Duration, s.mayLoseVotersDisk) {
			return
		}
		var voter *replica
		if !s.await(r.Duration, func() bool {
			voter = pick(s.dice, []*replica{r.primary(), pick(s.dice, r.voters())})
			return s.play("voter replaced", names(voter), func() { s.replaceVoter(voter) })
		}) {
			return
		}
		s.await(r.Duration, func() bool { return voter.status.Load().Voting(voter.Name) != "" })
		s.awaitRecovery(voter)
		s.votersDiskIsBack()
	}
}

func (s scene) mayLoseVotersDisk() bool {
	if s.Offices == 2 {
		return s.stage.officeDisks.TryLock()
	}
	s.stage.mu.Lock()
	defer s.stage.mu.Unlock()
	if s.stage.lostDisks >= (s.Voters-1)/2 {
		return false
	}
	s.stage.lostDisks++
	return true
}

func (s scene) votersDiskIsBack() {
	switch {
	case s.busy.Err() != nil: // Nobody has waited for it.
	case s.Offices == 2:
		s.stage.officeDisks.Unlock()
	default:
		s.stage.mu.Lock()
		s.stage.lostDisks--
		s.stage.mu.Unlock()
	}
}

// replaceVoter removes a voter, dead or running, and enrols a machine with a new key and an empty disk under its name and address.
func (s scene) replaceVoter(voter *replica) {
	var key string
	if !s.await(10*time.Second, func() bool { key = voter.status.Load().Voting(voter.Name); return key != "" }) {
		return
	}
	others := s.where(func(r *replica) bool { return r.Voter() && r != voter })
	operator, dead, began := s.newVisitor("operator", "admin"), s.percent(40), time.Now()
	if dead {
		s.do("kill", voter.Name)
	}
	if !s.insist(record.Step{Kind: record.Remove, Target: voter.Name, Key: key}, func() error {
		if dead && time.Since(began) > 8*time.Second { // The others may be unable to go on without it.
			dead = false
			s.revive(voter)
		}
		at := pick(s.dice, others)
		call := operator.call(at, record.Request{Route: record.DeleteVoter, ID: key, Timeout: 3 * time.Second})
		if status := at.status.Load(); call.OK() || status != nil && slices.Contains(status.Voters, record.Voter{Name: voter.Name, Key: key, Standing: "removed"}) {
			return nil
		}
		return fmt.Errorf("%d %s", call.Code, call.Problem)
	}) {
		return
	}
	s.rest(0, 4)
	s.do("wipe", voter.Name)
	s.takeSaved(voter)
	s.insist(record.Step{Kind: record.Enrol, Target: voter.Name}, func() error { return s.enrol(voter, pick(s.dice, others)) })
	s.revive(voter)
}

// insist is step, but tries again until act succeeds.
func (s scene) insist(step record.Step, act func() error) bool {
	return s.step(step, func() error {
		began, err := time.Now(), act()
		for err != nil && time.Since(began) < changeLimit && sleep(s.alive, 300*time.Millisecond) {
			tried := time.Now()
			if err = act(); s.votersAwaitACutCamp() {
				began = began.Add(time.Since(tried))
			}
		}
		return err
	})
}

// enrol gives a voter that is down a new identity. The inviter is lent the authority for that.
func (l *lab) enrol(voter, inviter *replica) error {
	identity, home, lent := l.path("identities", voter.Name), l.path("joining"), l.path("identities", inviter.Name, "authority.pem")
	if err := errors.Join(os.RemoveAll(identity), os.RemoveAll(home), os.Link(l.path("authority", "authority.pem"), lent)); err != nil {
		return err
	}
	defer os.Remove(lent)
	code, err := l.command("emberline", "invite", voter.Name, "--role", "voter", "--site", voter.Site, "--replace",
		"--identity", l.path("identities", inviter.Name), "--listen", inviter.Peer)
	if err == nil {
		_, err = l.command("emberline", "join", code, "--home", home, "--identity", identity, "--listen", voter.Peer)
	}
	return err
}

// votersAwaitACutCamp reports whether a voter of two offices has started without a primary, and waits for a camp that is
// truly cut off. Commits may stall for that long.
func (s scene) votersAwaitACutCamp() bool {
	return s.Offices == 2 && slices.ContainsFunc(s.voters(), func(voter *replica) bool {
		status := voter.status.Load()
		if status == nil || status.Stalled == nil || !strings.Contains(string(status.Stalled), "has started without a primary") {
			return false
		}
		return slices.ContainsFunc(s.servers(), func(server *replica) bool {
			_, cut := s.cutOff.Load(server.Site)
			return cut && strings.Contains(string(status.Stalled), server.Site)
		})
	})
}
