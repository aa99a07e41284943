package quorum

import (
	"fmt"
	"slices"
	"strings"

	"emberline/internal/trust"
)

// There are two kinds of quorum, and any two quorums have a voter or two arbiters in common:
//
//   - Voters that suffice. They are a majority, and where the voters stand in two offices, both are among them.
//   - Voters that block, which means that the others don't suffice, with the consent of the arbiters. A whole
//     office blocks. Such a quorum can elect a leader and decide a roster, but it commits nothing.
//
// model/offices.pml checks these rules.

const (
	// ArbitersMin is the fewest arbiters whose quorums can overlap in two, so that one may be stolen.
	ArbitersMin = 2
	ArbitersMax = 64
)

// A Place says at which site the holder of a key stands.
type Place struct {
	_    struct{} `cbor:",toarray"`
	Key  trust.KeyID
	Site string
}

// A Set is some voters or arbiters, by their keys.
type Set func(trust.KeyID) bool

// SetOf returns the set of the given voters.
func SetOf(voters ...Voter) Set {
	return func(key trust.KeyID) bool {
		return slices.ContainsFunc(voters, func(v Voter) bool { return v.Key == key })
	}
}

// Not returns all the others.
func (s Set) Not() Set { return func(key trust.KeyID) bool { return !s(key) } }

// Counts reports whether v is a voter that is not absent.
func (r Roster) Counts(v Voter) bool { return r.Votes(v) && !slices.Contains(r.Absent, v.Key) }

// Present lists the voters that count.
func (r Roster) Present() []Voter {
	return slices.DeleteFunc(slices.Clone(r.Voters), func(v Voter) bool { return !r.Counts(v) })
}

// Minority reports whether less than a majority of the voters counts.
func (r Roster) Minority() bool { return len(r.Voters)-len(r.Absent) < r.Majority() }

// OneDisk reports whether a single voter counts though there are others. Only a force brings that about.
func (r Roster) OneDisk() bool { return len(r.Absent) > 0 && len(r.Voters)-len(r.Absent) == 1 }

// Alone reports whether the voters that count are a minority, or one of two offices.
func (r Roster) Alone() bool {
	present := r.Present()
	return len(r.Absent) > 0 && (r.Minority() ||
		r.TwoOffices() && !slices.ContainsFunc(present, func(v Voter) bool { return r.SiteOf(v.Key) != r.SiteOf(present[0].Key) }))
}

// Copies is how many voters must hold an entry. Absence lowers that only when no majority is left.
func (r Roster) Copies() int { return max(min(r.Majority(), len(r.Voters)-len(r.Absent)), 1) }

// SiteOf returns where a voter stands, or "" if the roster doesn't say.
func (r Roster) SiteOf(key trust.KeyID) string {
	if i := slices.IndexFunc(r.Sites, func(p Place) bool { return p.Key == key }); i >= 0 {
		return r.Sites[i].Site
	}
	return ""
}

// offices returns the voters' sites if there are just two, and arbiters to choose between them.
func (r Roster) offices() (sites [2]string, two bool) {
	for _, v := range r.Voters {
		switch site := r.SiteOf(v.Key); {
		case site == "":
			return sites, false
		case sites[0] == "" || sites[0] == site:
			sites[0] = site
		case sites[1] == "" || sites[1] == site:
			sites[1] = site
		default:
			return sites, false
		}
	}
	return sites, sites[1] != "" && len(r.Arbiters) > 0
}

// TwoOffices reports whether voters suffice only if both offices are among them.
func (r Roster) TwoOffices() bool {
	_, two := r.offices()
	return two
}

// Arbitrated reports whether the arbiters can make a difference.
func (r Roster) Arbitrated() bool { return r.TwoOffices() || len(r.Absent) > 0 }

func (r Roster) count(s Set) (n int) {
	for _, v := range r.Voters {
		if s(v.Key) && !slices.Contains(r.Absent, v.Key) {
			n++
		}
	}
	return n
}

// Suffices reports whether some voters are a quorum by themselves.
func (r Roster) Suffices(s Set) bool {
	if sites, two := r.offices(); two {
		for _, site := range sites {
			there := func(key trust.KeyID) bool { return r.SiteOf(key) == site }
			if r.count(there) > 0 && r.count(func(key trust.KeyID) bool { return there(key) && s(key) }) == 0 {
				return false
			}
		}
	}
	return r.count(s) >= r.Copies()
}

// Needs says in words who suffices.
func (r Roster) Needs() string {
	needs := fmt.Sprintf("%d of the voters %s", r.Copies(), strings.Join(Names(r.Present()), ", "))
	if r.TwoOffices() && r.Copies() < len(r.Present()) {
		needs += ", with both offices among them"
	}
	return needs
}

// Blocks reports whether nothing can be committed without one of some voters.
func (r Roster) Blocks(s Set) bool { return !r.Suffices(s.Not()) }

// ArbitersFor returns how many arbiters some voters need. Two majorities of the voters overlap anyway,
// so such a one needs only a majority, which still has two in common with what any others need.
// That majority is of the voters that would go on, who outside two offices include absent ones.
func (r Roster) ArbitersFor(voters Set) int {
	n := max(len(r.Arbiters), ArbitersMin)
	if next := r.Keeping(voters); !r.TwoOffices() && !next.Minority() || r.count(voters) >= r.Majority() {
		return n/2 + 1
	}
	return (n + 3) / 2
}

// ArbitersAmong counts the arbiters among some camp servers.
func (r Roster) ArbitersAmong(camps Set) (n int) {
	for _, a := range r.Arbiters {
		if camps(a.Key) {
			n++
		}
	}
	return n
}

// Consents reports whether some camp servers are enough for some voters.
func (r Roster) Consents(voters, camps Set) bool {
	return r.ArbitersAmong(camps) >= r.ArbitersFor(voters)
}

// Prevails reports whether some voters and camp servers are a quorum of either kind.
func (r Roster) Prevails(voters, camps Set) bool {
	return r.Suffices(voters) || r.Blocks(voters) && r.Consents(voters, camps)
}

// Keeping returns the next roster, in which only the given voters count.
func (r Roster) Keeping(s Set) Roster {
	r.Epoch, r.Absent = r.Epoch+1, nil
	for _, v := range r.Voters {
		if !s(v.Key) {
			r.Absent = append(r.Absent, v.Key)
		}
	}
	return r
}

// Failover returns the roster with which some voters would go on without the rest, if they may. Only in two offices may they
// be less than a majority, and never just one. Those that were absent make the number up, however long they take to catch up.
func (r Roster) Failover(s Set) (next Roster, may bool) {
	if r.TwoOffices() && r.count(s) > 1 {
		return r.Keeping(func(key trust.KeyID) bool { return s(key) && !slices.Contains(r.Absent, key) }), r.Blocks(s)
	}
	next = r.Keeping(s)
	return next, r.Blocks(s) && !next.OneDisk() && (r.TwoOffices() || !next.Minority())
}

// A Joint is the rosters that may be in force, the oldest first. A quorum must be one in each.
type Joint []Roster

// Last returns the newest.
func (j Joint) Last() Roster { return j[len(j)-1] }

// All reports whether something holds for each roster.
func (j Joint) All(holds func(Roster) bool) bool {
	return !slices.ContainsFunc(j, func(r Roster) bool { return !holds(r) })
}

// Any reports whether something holds for some roster.
func (j Joint) Any(holds func(Roster) bool) bool { return slices.ContainsFunc(j, holds) }

// Suffices is that of each roster.
func (j Joint) Suffices(s Set) bool { return j.All(func(r Roster) bool { return r.Suffices(s) }) }

// FailsOver reports whether some voters could go on without the others, if some camp servers agreed.
func (j Joint) FailsOver(voters, camps Set) bool {
	_, may := j.Last().Failover(voters)
	return may && j.All(func(r Roster) bool { return r.Prevails(voters, camps) })
}

// Epoch returns the highest.
func (j Joint) Epoch() (epoch uint64) {
	for _, r := range j {
		epoch = max(epoch, r.Epoch)
	}
	return epoch
}

// Needs is that of each roster.
func (j Joint) Needs() string {
	var needs []string
	for _, r := range j {
		needs = append(needs, r.Needs())
	}
	return strings.Join(slices.Compact(needs), ", and also ")
}
