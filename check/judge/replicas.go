package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"check/record"
)

const (
	// settleLimit is that of promise 10, and nothing is added to it.
	settleLimit = 60 * time.Second
	// markLag is how long before a crash a replica may have served commits that it had not yet noted. The documents say 2 s; the rest is for a busy machine.
	markLag = 5 * time.Second
)

// statusAt gives the last status that a replica had given by t.
func (j *judge) statusAt(replica string, t record.Time) *record.Status {
	polls := j.polls[replica]
	n, _ := slices.BinarySearchFunc(polls, t, func(c *record.Call, t record.Time) int { return cmp.Compare(c.End, t) })
	if n == 0 {
		return &record.Status{}
	}
	return polls[n-1].Status
}

func (j *judge) gatherPolls() {
	for _, call := range j.Calls {
		if call.Status != nil && strings.HasPrefix(call.Client, "monitor-") {
			j.polls[call.Replica] = append(j.polls[call.Replica], call)
		}
	}
}

// judgeReplicas judges what the replicas say of themselves.
func (j *judge) judgeReplicas() {
	for _, s := range j.Steps {
		j.judgeStep(s)
	}
	digests := map[int]*record.Call{}
	for _, replica := range j.Replicas {
		alarmed := false
		for _, call := range j.polls[replica.Name] {
			status := call.Status
			if other := digests[status.Commit]; other == nil {
				digests[status.Commit] = call
			} else if other.Replica != call.Replica || other.Status.Digest != status.Digest {
				j.expect(oneOrder, other.Status.Digest == status.Digest, "%v and %v have different digests at commit %d", other, call, status.Commit)
			}
			if status.Commit > j.reach(call.End) {
				j.expect(oneOrder, false, "%v is at commit %d, but the final log could have had only %d by then", call, status.Commit, j.reach(call.End))
			}
			ofClock := strings.HasPrefix(string(status.Alarm), `"this machine's clock is`) && j.mayDoubtClock(replica.Name, call.End)
			alarmed = alarmed || !j.expect(staysUp, status.Alarm == nil || ofClock || j.rightlyTellsOfSalvage(call) || j.rightlyTellsOfLostFolder(call), "%v raises an alarm: %s", call, status.Alarm)
		}
		j.judgeServed(replica.Name)
		j.judgeSettling(replica.Name)
	}
	if j.faults.stage(record.Healed) != never {
		j.expect(settles, j.faults.stage(record.Settled) != never, "the replicas never all agreed at one time, so lost writes and the final state were not judged")
	}
	flowing := map[int64]bool{}
	for _, e := range j.log {
		flowing[int64(e.read/time.Second)] = true
	}
	j.met["seconds with new commits"] = len(flowing)
	for _, call := range j.Calls {
		for _, result := range call.Results {
			if result.Commit > 0 && !j.replicas[call.Replica].Voter() && result.Commit > j.statusAt(call.Replica, call.End+time.Second).Commit {
				j.met["results ahead of the log, in answers"]++
				if r := j.only(result.ID); r != nil && (r.Plan != nil || r.plan != nil) {
					j.met["results ahead of the log, in answers about plans"]++
				}
			}
		}
	}
}

func (j *judge) judgeStep(s *record.Step) {
	what := fmt.Sprintf("%s %s at %.3f s failed: %s", s.Kind, s.Target, s.Begin.Seconds(), s.Error)
	switch {
	case s.Kind == record.Scene:
		j.scenes[s.Target]++
	case s.Kind == record.Remove, s.Kind == record.Enrol: // See judgeVoters.
	case s.Kind == record.Force && s.Error == "":
		j.met["elections forced"]++
	case s.Kind == record.Force:
		j.met["forces refused"]++
	case s.Kind == record.Recovered:
		j.expect(recovers, s.Error == "", "at %.3f s, over a minute after an aimed scene, %s", s.End.Seconds(), s.Error)
	case s.Kind == "start", s.Kind == record.Stop:
		j.expect(staysUp, s.Error == "", "%s", what)
	case s.Kind == record.Restore && j.faults.copies[s.Copy].Kind == record.Backup:
		j.met["backups restored"]++
		j.expect(backups, s.Error == "", "%s", what)
	case s.Kind == record.Backup:
		j.expect(backups, s.Error == "" || !j.statusAt(s.Target, s.Begin).Ready || !j.statusAt(s.Target, s.End+time.Second).Ready || j.yetToFollow(s), "%s", what)
	case s.Error != "":
		j.troubles = append(j.troubles, fmt.Errorf("%s", what))
	}
}

// yetToFollow says that a step's target is a voter which has lost its disk, and has said ever since that it is stalled.
func (j *judge) yetToFollow(s *record.Step) bool {
	return j.replicas[s.Target].Voter() && slices.ContainsFunc(j.faults.losses[s.Target], func(loss *record.Step) bool {
		return loss.End < s.Begin && !slices.ContainsFunc(j.polls[s.Target], func(c *record.Call) bool {
			return loss.End < c.Begin && c.End < s.End-time.Second && c.Status.Ready && c.Status.Stalled == nil
		})
	})
}

// judgeServed sees that a replica is never ready with fewer commits than it has served, but for the last moments before a crash.
func (j *judge) judgeServed(replica string) {
	var served []*record.Call // With rising commits.
	var previous *record.Call
	for _, call := range j.polls[replica] {
		if !call.Status.Ready {
			continue
		}
		for _, down := range j.faults.down[replica] {
			if previous != nil && down.overlaps(period{previous.Begin, call.End}) {
				served = slices.DeleteFunc(served, func(c *record.Call) bool { return j.faults.running(replica, period{c.End, down.begin}) < markLag })
				j.met["starts seen to serve again"]++
			}
		}
		previous = call
		best := last(served)
		if best != nil && call.Status.Commit < best.Status.Commit && j.unmarked(replica, call.End).overlaps(during(best)) {
			continue
		}
		if best != nil {
			j.expect(oldFolder, call.Status.Commit >= best.Status.Commit, "%v is ready at commit %d, after %v had %d", call, call.Status.Commit, best, best.Status.Commit)
		}
		if best != nil && call.Status.Commit < best.Status.Commit {
			served = nil // One fall counts once.
		} else if best == nil || call.Status.Commit > best.Status.Commit {
			served = append(served, call)
		}
	}
}

// judgeSettling counts from the end of the last fault or the sending of the last write, whichever is later.
func (j *judge) judgeSettling(replica string) {
	healed := j.faults.stage(record.Healed)
	if healed == never {
		return
	}
	var quiet record.Time
	for _, s := range j.Steps {
		if s.Begin < healed {
			quiet = max(quiet, s.End)
		}
	}
	head := 0
	for _, r := range j.requests {
		for _, s := range r.sends {
			if s.Begin < healed {
				quiet = max(quiet, s.Begin)
			}
		}
		if r.sent() < healed && r.first() != nil {
			head = max(head, last(r.entries).Commit)
		}
	}
	took := never
	for _, call := range slices.Backward(j.polls[replica]) {
		if s := call.Status; call.End > quiet && s.Ready && s.Tentative == 0 && s.Commit >= head {
			took = call.End - quiet
		}
	}
	status := j.statusAt(replica, quiet+settleLimit)
	j.expect(settles, took <= settleLimit,
		"60 s after the last fault and write, at %.3f s, %s had %d of %d commits and %d tentative writes; ready %v, stalled %s, old folder %s",
		(quiet + settleLimit).Seconds(), replica, status.Commit, head, status.Tentative, status.Ready, status.Stalled, status.OldFolder)
	if took != never {
		j.met["seconds to settle"] = max(j.met["seconds to settle"], int(took.Seconds())+1)
	}
}

// judgeCouriers follows each pair of carried files. No other fault touches their two replicas meanwhile.
func (j *judge) judgeCouriers() {
	written, read := map[string]*record.Call{}, map[string]*record.Call{} // By courier: its latest file.
	for _, call := range j.Calls {
		file, reading := written[call.Client], read[call.Client]
		switch {
		case call.Route == record.GetCarry:
			written[call.Client], read[call.Client] = call, nil
		case call.Route == record.PostCarry:
			j.expect(carried, slices.Contains([]int{200, 409, 503}, call.Code), "%v got %d for a sound file: %s", call, call.Code, call.Problem)
			if call.OK() {
				read[call.Client] = call
				j.met["writes carried"] += call.Carried.NewWrites
				j.met["commits carried"] += call.Carried.NewCommits
			}
		case reading == nil:
		case call.Route == record.GetResult && reading.Carried.Awaiting == 0 && (call.OK() || call.Code == 404):
			// The reader has said that all of the file's writes are committed.
			r := j.only(call.ID)
			if r != nil && (r.first() == nil || r.first().Commit > reading.Carried.Commit) && slices.ContainsFunc(r.acknowledged(), func(ack send) bool {
				holds, _ := j.faults.holds(file.Replica, file.Begin, ack.Call)
				return holds && !ack.result.Committed()
			}) {
				j.expect(carried, call.OK(), "%v got 404, after %v said that all of %s's writes were committed", call, reading, file.Replica)
			}
		case call.Route == record.GetHolds && j.statusAt(call.Replica, reading.Begin).Ready && j.bounds[call].from <= reading.Carried.Commit:
			j.expect(carried, call.OK(), "%v got %d, though %v had brought the commits up to %d: %s", call, call.Code, reading, reading.Carried.Commit, call.Problem)
		}
	}
}

// surveys gives the last of them at each replica of a camp.
func (j *judge) surveys() map[string]*record.Call {
	latest := map[string]*record.Call{}
	for _, call := range j.Calls {
		if strings.HasPrefix(call.Client, "surveyor-") {
			latest[call.Replica] = call
		}
	}
	return latest
}

// judgeCamps compares the last tentative views that were read in each camp, while it was cut off and nobody wrote.
// They may differ in what they have forgotten, and a replica that refuses reads is left out.
func (j *judge) judgeCamps() {
	latest := j.surveys()
	lines := func(call *record.Call) (lines []string) {
		for _, row := range call.Rows {
			for _, b := range row.Bookings {
				if b.End > j.world.archived(forever) {
					lines = append(lines, fmt.Sprint(b.ID, " ", record.Slot{Resource: row.Resource.ID, Window: b.Window}))
				}
			}
		}
		return lines
	}
	first := map[string]*record.Call{} // By site.
	for _, replica := range j.Replicas {
		call, other := latest[replica.Name], first[replica.Site]
		if call == nil || !call.OK() {
			continue
		}
		if other == nil {
			first[replica.Site] = call
			continue
		}
		here, there := lines(call), lines(other)
		only := func(a, b []string) []string {
			return slices.DeleteFunc(slices.Clone(a), func(line string) bool { return slices.Contains(b, line) })
		}
		j.expect(campAgrees, slices.Equal(here, there), "only %v has %v, and only %v has %v", call, only(here, there), other, only(there, here))
	}
}
