package replica

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// This is what the commit group asks of its host before it goes on without a lost voter.

// lostHash is what a voter keeps for a commit that it has salvaged from a camp, which has no
// hashes. Only the result is then left to tell a retry by.
var lostHash = bayou.BodyHash([]byte("body was lost..."))

func lostRequests(n int) []bayou.Request { return slices.Repeat([]bayou.Request{{Hash: lostHash}}, n) }

// Offered leaves out a laptop that has failed to deliver, or a thief could hold the voters up.
func (h groupHost) Offered() (highest bayou.CSN, by string) {
	for _, l := range h.r.links {
		if l.greeted && !l.discredited && l.status.Commit > highest {
			highest, by = l.status.Commit, l.member.Name
		}
	}
	return highest, by
}

// Overruled says no if it can't tell. Apply would still refuse a block that forks the log.
func (h groupHost) Overruled(proposal []byte) bool {
	proposed, err := wire.UnpackWithRequests(proposal)
	if err != nil {
		return false
	}
	last := min(proposed.Last(), h.r.head())
	for csn := proposed.First; csn <= last; {
		b, err := h.r.history.Read(csn)
		if err != nil {
			return false
		}
		for ; csn <= min(b.Last(), last); csn++ {
			if b.Entries[csn-b.First].Name != proposed.Entries[csn-proposed.First].Name {
				return true
			}
		}
	}
	return false
}

func (h groupHost) FolderIsOld() bool { return h.r.mark.old() }
