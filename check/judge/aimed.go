package judge

import (
	"slices"
	"strings"

	"check/record"
)

// These rules hold for any record, but only one with aimed scenes has cases of them.

// judgeDamage looks at each flipped bit among tentative writes. It may cost the writes around it, but not in silence,
// and not the last write of its author, which lies far behind.
func (j *judge) judgeDamage() {
	for _, s := range j.Steps {
		damaged := j.only(s.Write)
		if s.Kind != record.Damage || s.Error != "" || damaged == nil {
			continue
		}
		if status := j.lastCall(damaged.client(), record.GetStatus); status != nil && damaged.first() == nil {
			j.expect(salvaged, tellsOfSalvage(status.Status), "%s was damaged and never committed, but %v raises no alarm", damaged.ID, status)
		}
		if behind := j.lastCall(damaged.client(), record.PostWrite); behind != nil {
			j.expect(salvaged, j.owners[behind.Writes[0].ID] != nil, "%v never committed, though only %s was damaged", behind, damaged.ID)
		}
	}
}

// lastCall gives the last one of a kind that a client has had answered with 200, or nil.
func (j *judge) lastCall(client string, route record.Route) *record.Call {
	for _, call := range slices.Backward(j.Calls) {
		if call.Client == client && call.Route == route && call.OK() {
			return call
		}
	}
	return nil
}

func tellsOfSalvage(s *record.Status) bool {
	return strings.Contains(string(s.Alarm), "writes were salvaged")
}

// rightlyTellsOfSalvage says that a status has no other alarm, and that its replica has had damage which nobody has tidied up.
func (j *judge) rightlyTellsOfSalvage(call *record.Call) (damaged bool) {
	if !tellsOfSalvage(call.Status) || strings.Contains(string(call.Status.Alarm), "; also, ") {
		return false
	}
	for _, s := range j.Steps {
		if s.Target == call.Replica && (s.Kind == record.Damage && s.Begin < call.End || s.Kind == record.Tidy && s.End+grace < call.Begin) {
			damaged = s.Kind == record.Damage
		}
	}
	return damaged
}

// rightlyTellsOfLostFolder says that a status has no other alarm, and that its replica is no voter and has been wiped or restored.
func (j *judge) rightlyTellsOfLostFolder(call *record.Call) bool {
	alarm := string(call.Status.Alarm)
	replaced := func(s *record.Step) bool { return s.Kind != record.Damage && s.Begin < call.End }
	return strings.HasPrefix(alarm, `"`+lostFolderAlarm) && !strings.Contains(alarm, "; also, ") && !j.replicas[call.Replica].Voter() &&
		slices.ContainsFunc(j.faults.losses[call.Replica], replaced)
}

const lostFolderAlarm = "this replica lacks tentative writes that were lost with its data folder"

// ownLines gives an entry's lines, without the one that a replica adds when it sends a write again after damage.
// That is the last, and is named after the stream which the write has left.
func (j *judge) ownLines(e *entry) []record.Epoch {
	const addedFrom = 1 << 61 // No session's epoch comes near it.
	damaged := func(s *record.Step) bool {
		return s.Kind == record.Damage && slices.ContainsFunc(e.request.sends, func(o send) bool { return o.Replica == s.Target && o.Begin < s.Begin })
	}
	if n := len(e.Lines); n > 0 && e.Lines[n-1].Epoch >= addedFrom && slices.ContainsFunc(j.Steps, damaged) {
		return e.Lines[:n-1]
	}
	return e.Lines
}

// unmarked gives the time of which a replica's mark knows nothing at t, because the whole machine has been put back.
func (j *judge) unmarked(replica string, t record.Time) (p period) {
	for _, s := range j.faults.identities[replica] {
		if s.Begin < t {
			p = period{j.faults.copies[s.Copy].Begin, s.End}
		}
	}
	return p
}

// judgeRevocations sees that a replica takes nothing from a name once it has acknowledged that name's revocation.
// The rules have the writes that commit after it.
func (j *judge) judgeRevocations() {
	for _, call := range j.Calls {
		revocation := j.revocations[call.Author()]
		if revocation != nil && call.Code != 0 && j.acknowledgedBefore(revocation, call) {
			j.expect(shutOut, call.Code == 401, "%v got %d, after that replica had taken %s", call, call.Code, revocation.ID)
		}
	}
}
