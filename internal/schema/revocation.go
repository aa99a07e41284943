package schema

import (
	"encoding/binary"
	"maps"
	"slices"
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
// highest counts, so that the order of revocations doesn't show in a result.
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

// AppendRevocation appends all the fields of r.
func AppendRevocation(b []byte, r *Revocation) []byte {
	b = append(append(b, r.Replica[:]...), r.Token[:]...)
	b = binary.AppendUvarint(AppendText(b, r.Name), uint64(r.Before))
	return AppendFlag(b, r.Issued)
}

// Revocation reads what AppendRevocation wrote.
func (in *RowReader) Revocation(r *Revocation) {
	*r = Revocation{Replica: in.keyID(), Token: in.keyID(), Name: in.Text(), Before: in.Uint32(), Issued: in.Count(1) == 1}
}

func (in *RowReader) keyID() (id KeyID) {
	for i := range id {
		id[i] = in.Byte()
	}
	return id
}

// Revoked is a revocation with what its write said.
type Revoked struct {
	Revocation
	ID, By, Note string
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

// Borrow returns a copy that is good only until rs next changes. Unlike Fork it only reads rs.
func (rs *Revocations) Borrow() Revocations {
	return Revocations{rs.list, rs.earlier, rs.latest, false}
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

// RemoveLast undoes an Add, with no Fork since.
func (rs *Revocations) RemoveLast() {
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

// BarsGiven returns the cause for which r covers those to whom an answer was given, or CauseNone.
func (r *Revocation) BarsGiven(to Credentials, name string) Cause {
	if to == (Credentials{}) {
		return CauseNone
	}
	return r.bars(to.of(name))
}
