package booking

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
)

// A Revocation names one of three things, whose later writes are all rejected, for good.
type Revocation struct {
	Replica KeyID
	// Issued extends that to the laptops and tokens that the replica has signed, or ever signs.
	Issued bool

	Token KeyID

	Name   string // all of its tokens that were issued
	Before uint32 // before this second
}

// bars returns the cause for which r rejects a's writes, if it does. Of several causes the
// highest counts, so that the order of revocations doesn't show in a verdict.
func (r *Revocation) bars(a *Author) Cause {
	switch none := (KeyID{}); {
	case r.Replica != none && (a.Via.ID == r.Replica || r.Issued && a.Via.Issuer == r.Replica):
		return CauseReplicaRevoked
	case r.Replica != none && r.Issued && a.Token.Issuer == r.Replica,
		r.Token != none && a.Token.ID == r.Token,
		r.Name != "" && a.Name == r.Name && a.Issued < r.Before:
		return CauseTokenRevoked
	}
	return CauseNone
}

func appendRevocation(b []byte, r *Revocation) []byte {
	b = append(append(b, r.Replica[:]...), r.Token[:]...)
	b = binary.AppendUvarint(appendText(b, r.Name), uint64(r.Before))
	return appendFlag(b, r.Issued)
}

func (in *reader) revocation(r *Revocation) {
	*r = Revocation{Replica: in.keyID(), Token: in.keyID(), Name: in.text(), Before: in.uint32(), Issued: in.count(1) == 1}
}

func (in *reader) keyID() (id KeyID) {
	for i := range id {
		id[i] = in.byte()
	}
	return id
}

func checkRevocation(r *Revocation) *FieldError {
	switch {
	case r.Replica != KeyID{} && *r == Revocation{Replica: r.Replica, Issued: r.Issued}:
		return nil
	case r.Token != KeyID{} && *r == Revocation{Token: r.Token}:
		return nil
	case r.Name == "" || *r != Revocation{Name: r.Name, Before: r.Before}:
		return &FieldError{"", "must name one thing", "give replica (and perhaps issued), or token, or name with issued_before"}
	case r.Before == 0:
		return &FieldError{"issued_before", "is missing", "give the time now, to revoke the tokens so far"}
	}
	return checkName("name", r.Name, NameMax)
}

// Revoked is a revocation with what its write said.
type Revoked struct {
	Revocation
	ID, By, Note string
}

// RevokedBy returns what the write with this id revokes. It shares no memory with either.
func RevokedBy(id string, r *Request) Revoked {
	revoked := Revoked{r.Revocation, strings.Clone(id), strings.Clone(r.By.Name), strings.Clone(r.Note)}
	revoked.Name = strings.Clone(revoked.Name)
	return revoked
}

// Revocations is a list of revocations that can quickly tell whom they bar. Its zero value
// is empty. It has no ceiling but the log's: one stolen token could fill any other, and
// then nothing could be revoked again.
type Revocations struct {
	list    []Revoked
	earlier []int          // for each, the previous with its target, counted from 1
	latest  map[target]int // likewise
	owned   bool           // otherwise a fork may see all of the above
}

// A target is what a revocation is filed under.
type target struct {
	key  KeyID
	name string
}

func (r *Revocation) target() target {
	if r.Replica != (KeyID{}) {
		return target{key: r.Replica}
	}
	return target{r.Token, r.Name}
}

// Fork returns an independent copy. The two need no lock in common.
func (rs *Revocations) Fork() Revocations {
	rs.owned = false
	return *rs
}

// All lists the revocations in order. The caller must not change them.
func (rs *Revocations) All() []Revoked { return rs.list }

// Add appends a revocation.
func (rs *Revocations) Add(r Revoked) {
	if !rs.owned {
		latest := make(map[target]int, len(rs.latest))
		maps.Copy(latest, rs.latest)
		*rs = Revocations{slices.Clone(rs.list), slices.Clone(rs.earlier), latest, true}
	}
	rs.list, rs.earlier = append(rs.list, r), append(rs.earlier, rs.latest[r.target()])
	rs.latest[r.target()] = len(rs.list)
}

// removeLast undoes an Add, with no Fork since.
func (rs *Revocations) removeLast() {
	last := len(rs.list) - 1
	if t := rs.list[last].target(); rs.earlier[last] == 0 {
		delete(rs.latest, t)
	} else {
		rs.latest[t] = rs.earlier[last]
	}
	rs.list, rs.earlier = rs.list[:last], rs.earlier[:last]
}

// Bars returns CauseReplicaRevoked or CauseTokenRevoked if a's writes are to be rejected.
func (rs *Revocations) Bars(a *Author) (cause Cause) {
	if len(rs.list) == 0 {
		return CauseNone
	}
	for _, t := range [...]target{{key: a.Via.ID}, {key: a.Via.Issuer}, {key: a.Token.ID}, {key: a.Token.Issuer}, {name: a.Name}} {
		for n := rs.latest[t]; n > 0; n = rs.earlier[n-1] {
			cause = max(cause, rs.list[n-1].bars(a))
		}
	}
	return cause
}

// Revocations returns a fork of what the state's writes have revoked. Nothing tentative
// may be executed.
func (s *State) Revocations() Revocations {
	s.requireCommitted("Revocations")
	return s.revoked.Fork()
}

func (s *State) revoke(id string, r *Request) {
	s.revoked.Add(RevokedBy(id, r))
	if s.undo.recording() {
		s.undo.top().change = addedRevocation
	}
}
