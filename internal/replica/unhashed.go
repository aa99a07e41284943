package replica

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/replica/notes"
	"emberline/internal/wire"
)

// A commit that comes from a camp has no hash. A voter finds that in the commit's proposal, if its log has or gets one.
// But it may be down until a snapshot has taken the proposal's place, so it also asks the other voters, anew under each primary.

// unhashedMax is more than a primary can have committed without telling a voter. Any older ones have come
// back after a restore of most voters, and nobody has their hashes.
const unhashedMax = draftedMax

// seekHashes is told of commits that have just come.
func (v *voter) seekHashes(fresh bayou.Block) {
	if !slices.Contains(fresh.Requests, bayou.Request{Hash: lostHash}) {
		return
	}
	v.group.ShowOvertaken(fresh.First, fresh.Last())
	for c := fresh.First; c <= fresh.Last(); c++ {
		if v.lacksHash(c) {
			v.unhashed = append(v.unhashed, c)
		}
	}
	v.unhashed = v.unhashed[max(len(v.unhashed)-unhashedMax, 0):]
	for _, l := range v.links.voters {
		l.askedForHashes = ""
	}
	notes.Save(v.Tail, notes.Unhashed, v.unhashed)
	v.disk.Tail.Sync()
}

func (v *voter) lacksHash(c bayou.CSN) bool { return v.hashAt(c) == lostHash }

// hashAt returns nothing if the history can't be read, which will show again where it matters.
func (v *voter) hashAt(c bayou.CSN) bayou.BodyHash {
	var request bayou.Request
	if 0 < c && c <= v.db.head() {
		request, _ = v.History.Request(c) // unlike Hash, this reads the disk only once for a run of commits
	}
	return request.Hash
}

// askForHashes leaves the note as it is, since the hashes that have come may have yet to reach the disk.
func (v *voter) askForHashes() {
	if len(v.unhashed) == 0 || !v.group.Current() {
		return
	}
	leader, last := v.group.Leader(), min(v.unhashed[len(v.unhashed)-1], v.db.head())
	for _, l := range v.links.voters {
		// One that has yet to get these commits could not answer.
		if s := l.Peer.Status(); !l.InGroup() || l.askedForHashes == leader || !l.Session.Answered() || s.Primary != leader || s.Commit < last {
			continue
		}
		l.askedForHashes = leader
		v.unhashed = slices.DeleteFunc(v.unhashed, func(c bayou.CSN) bool { return !v.lacksHash(c) })
		for some := range slices.Chunk(v.unhashed, wire.HashesMax) {
			l.Session.Send(wire.Hashes{Commits: slices.Clone(some)})
		}
	}
}

func (v *voter) hearHashes(from *Link, m wire.Hashes) {
	if len(m.Hashes) == 0 {
		for _, c := range m.Commits {
			m.Hashes = append(m.Hashes, v.hashAt(c))
		}
		from.Session.Send(m)
		return
	}
	for i, c := range m.Commits {
		if hash := m.Hashes[i]; hash != lostHash && hash != (bayou.BodyHash{}) && v.lacksHash(c) {
			v.History.MendHash(c, hash)
		}
	}
}

// SeeksHash reports whether a voter will ask the commit group for a commit's hash, once it is a member.
func (r Reporter) SeeksHash(c bayou.CSN) bool {
	return r.voter != nil && slices.Contains(r.voter.unhashed, c)
}
