package judge

import "check/record"

// judgeVoters follows each replacement of a voter. That it loses and reorders nothing is judged by the other rules.
func (j *judge) judgeVoters() {
	for _, s := range j.Steps {
		if s.Kind != record.Remove && s.Kind != record.Enrol ||
			!j.expect(voterChanges, s.Error == "", "%s %s failed from %.3f s to %.3f s: %s", s.Kind, s.Target, s.Begin.Seconds(), s.End.Seconds(), s.Error) || s.Kind == record.Enrol {
			continue
		}
		j.met["voters replaced"]++
		if j.statusAt(s.Target, s.Begin).Primary == s.Target {
			j.met["primaries replaced"]++
		}
		for _, replica := range j.Replicas {
			if replica.Voter() && j.faults.stage(record.Settled) != never {
				status := j.statusAt(replica.Name, never)
				key := status.Voting(s.Target)
				j.expect(voterChanges, key != "" && key != s.Key, "%s, with the key %s, was replaced at %.3f s, but in the end %s has the voters %v", s.Target, s.Key, s.End.Seconds(), replica.Name, status.Voters)
			}
		}
	}
}
