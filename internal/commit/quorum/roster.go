// Package quorum says who is in the commit group, and who of them are enough to decide.
package quorum

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"emberline/internal/trust"
)

const (
	membersMax = 9
	// removedMax bounds the removed keys, which are kept for ever. A group that could come to
	// pass it admits nobody more.
	removedMax = 1024
	epochMax   = 1 << 62
	// BytesMax has room for the longest roster.
	BytesMax = 64 << 10
)

// A Voter is the holder of a voter's certificate. Another machine that is enrolled under
// the same name has another key, and so is another Voter.
type Voter struct {
	_    struct{} `cbor:",toarray"`
	Name string
	Key  trust.KeyID
}

// ID is the voter's in Raft. It avoids those that the library reserves: zero and the two highest.
func (v Voter) ID() uint64 { return binary.BigEndian.Uint64(v.Key[:])>>1 + 1 }

// A Roster says who is in the group. Each is an entry in the group's log, and differs from
// the one before in a single member at most, or in a voter and the learner that replaces it. Its slices are never changed.
type Roster struct {
	_        struct{} `cbor:",toarray"`
	Epoch    uint64   // counts the rosters; zero if none is known
	Voters   []Voter
	Learners []Voter // are sent the log, and don't count
	Removed  []trust.KeyID

	Absent   []trust.KeyID // voters that have fallen silent, and count again once they have caught up
	Arbiters []Place       // camp servers that can break a tie; none, or at least ArbitersMin
	Sites    []Place       // of the voters, while there are arbiters
}

// UnmarshalCBOR also takes a roster from before folder format 7, which ends after Removed.
func (r *Roster) UnmarshalCBOR(data []byte) error {
	var items []cbor.RawMessage
	err := cbor.Unmarshal(data, &items)
	fields := []any{&r.Epoch, &r.Voters, &r.Learners, &r.Removed, &r.Absent, &r.Arbiters, &r.Sites}
	if err != nil || len(items) != len(fields) && len(items) != 4 {
		return cmp.Or(err, fmt.Errorf("%d fields", len(items)))
	}
	for i, item := range items {
		err = cmp.Or(err, cbor.Unmarshal(item, fields[i]))
	}
	return err
}

// Abridged leaves out what only voters need.
func (r Roster) Abridged() Roster {
	r.Arbiters, r.Sites = nil, nil
	return r
}

// FirstRoster is that of a new cluster. Each founder must list the voters in the same order.
func FirstRoster(voters ...Voter) Roster { return Roster{Epoch: 1, Voters: voters} }

// Members lists the voters and then the learners.
func (r Roster) Members() []Voter { return slices.Concat(r.Voters, r.Learners) }

// Names lists those of the members.
func (r Roster) Names() []string { return Names(r.Members()) }

// Has reports whether v is a member.
func (r Roster) Has(v Voter) bool { return r.Votes(v) || slices.Contains(r.Learners, v) }

// Votes reports whether v is a voter, absent or not.
func (r Roster) Votes(v Voter) bool { return slices.Contains(r.Voters, v) }

// HasRemoved reports whether the key was a member's once, and so can never be again.
func (r Roster) HasRemoved(key trust.KeyID) bool { return slices.Contains(r.Removed, key) }

// Follows reports whether r can be a later roster than the other, where both are from before
// folder format 7. No two of those have the same members.
func (r Roster) Follows(other Roster) bool {
	same := slices.Equal(r.Voters, other.Voters) && slices.Equal(r.Learners, other.Learners) && slices.Equal(r.Removed, other.Removed)
	return r.Epoch > other.Epoch && !same
}

// Named returns the member of that name.
func (r Roster) Named(name string) (Voter, bool) {
	return r.find(func(v Voter) bool { return v.Name == name })
}

// AllNamed returns the members of those names in the roster's order, and whether there is one for each name.
func (r Roster) AllNamed(wanted []string) ([]Voter, bool) {
	named := slices.DeleteFunc(r.Members(), func(v Voter) bool { return !slices.Contains(wanted, v.Name) })
	return named, !slices.ContainsFunc(wanted, func(name string) bool { return !slices.Contains(r.Names(), name) })
}

// WithID returns the member with that ID.
func (r Roster) WithID(id uint64) (Voter, bool) {
	return r.find(func(v Voter) bool { return v.ID() == id })
}

func (r Roster) find(match func(Voter) bool) (Voter, bool) {
	for _, list := range [...][]Voter{r.Voters, r.Learners} {
		if i := slices.IndexFunc(list, match); i >= 0 {
			return list[i], true
		}
	}
	return Voter{}, false
}

// Majority is that of all the voters, absent or not.
func (r Roster) Majority() int { return len(r.Voters)/2 + 1 }

// VotersBut lists the voters that are not among the given ones.
func (r Roster) VotersBut(those []Voter) []Voter {
	return slices.DeleteFunc(slices.Clone(r.Voters), func(v Voter) bool { return slices.Contains(those, v) })
}

// RankAfter counts the voters between leader and v, going round the list.
func (r Roster) RankAfter(leader uint64, v Voter) int {
	n, at := len(r.Voters), slices.IndexFunc(r.Voters, func(l Voter) bool { return l.ID() == leader })
	return (slices.Index(r.Voters, v) - at - 1 + n) % n
}

func (r Roster) next(v Voter) Roster {
	others := func(list []Voter) []Voter {
		return slices.DeleteFunc(slices.Clone(list), func(o Voter) bool { return o == v })
	}
	r.Epoch, r.Voters, r.Learners = r.Epoch+1, others(r.Voters), others(r.Learners)
	r.Absent = slices.DeleteFunc(slices.Clone(r.Absent), func(key trust.KeyID) bool { return key == v.Key })
	return r
}

// Admitting returns the next roster, with v as a learner.
func (r Roster) Admitting(v Voter) Roster {
	r = r.next(v)
	r.Learners = append(r.Learners, v)
	return r
}

// Promoting returns the next roster, with v as a voter.
func (r Roster) Promoting(v Voter) Roster {
	r = r.next(v)
	r.Voters = append(r.Voters, v)
	return r
}

// Removing returns the next roster, without v.
func (r Roster) Removing(v Voter) Roster {
	r = r.next(v)
	r.Removed = append(slices.Clip(r.Removed), v.Key)
	return r
}

// Obstacle says why v, which is no member, can't become one, or returns "".
func (r Roster) Obstacle(v Voter) string {
	_, nameTaken := r.Named(v.Name)
	_, idTaken := r.WithID(v.ID())
	switch members := len(r.Voters) + len(r.Learners); {
	case r.HasRemoved(v.Key):
		return "it has been removed, and its key can never vote again"
	case nameTaken:
		return fmt.Sprintf("another machine is a member under its name, until `emberline voters remove %s`", v.Name)
	case idTaken:
		return "its key is a member's"
	case members >= membersMax:
		return fmt.Sprintf("the group has %d members, which is the most", members)
	case members+len(r.Removed) >= removedMax:
		return fmt.Sprintf("the group has had %d members, which is the most", removedMax)
	}
	return ""
}

// Encode is the inverse of DecodeRoster.
func (r Roster) Encode() []byte {
	data, _ := cbor.Marshal(r) // strings and numbers always encode
	return data
}

// DecodeRoster refuses what no group could have agreed on.
func DecodeRoster(data []byte) (Roster, error) {
	var r Roster
	if len(data) > BytesMax {
		return r, fmt.Errorf("a roster of %d bytes, of at most %d", len(data), BytesMax)
	}
	if err := cbor.Unmarshal(data, &r); err != nil {
		return Roster{}, fmt.Errorf("roster: %w", err)
	}
	if err := r.Check(); err != nil {
		return Roster{}, err
	}
	return r, nil
}

// Check reports whether a group could have this roster.
func (r Roster) Check() error {
	if r.Epoch == 0 || r.Epoch > epochMax || len(r.Voters) == 0 {
		return errors.New("a roster needs an epoch and a voter")
	}
	if present := len(r.Present()); present == 0 || present+len(r.Absent) != len(r.Voters) {
		return errors.New("only voters can be absent, and not all of them")
	}
	sofar := Roster{Removed: r.Removed}
	for _, v := range r.Members() {
		if why := sofar.Obstacle(v); why != "" {
			return fmt.Errorf("%q can't be in the roster: %s", v.Name, why)
		}
		sofar.Voters = append(sofar.Voters, v)
	}
	return nil
}

// Names lists those of some voters.
func Names(voters []Voter) (names []string) {
	for _, v := range voters {
		names = append(names, v.Name)
	}
	return names
}
