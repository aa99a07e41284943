package topology

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"emberline/internal/wire"
)

// An anchor is a voter's record that only a voter's word can replace. A laptop takes its server's word
// as fact, so a stolen server could otherwise hide every voter from it, and with them its own revocation.
// Anchors are saved, and get every second dial of a voter, however many false records there are.

// secondhandAnchorsMax is more voters than a group has. A server's word adds none beyond that.
const secondhandAnchorsMax = 8

// Anchor takes the voters among some records, and reports whether the anchors have changed. Unless
// the word is a voter's, it counts only for names that have no anchor yet.
func (d *Directory) Anchor(members []wire.Member, votersWord bool) (changed bool) {
	if isVoter(d.self) {
		return false // all its facts are voters' words
	}
	for _, m := range members {
		i := indexOf(d.anchors, m.Name)
		switch {
		case !isVoter(m) || i >= 0 && samePlace(m, d.anchors[i]):
		case votersWord && len(d.anchors) < membersMax, i < 0 && len(d.anchors) < secondhandAnchorsMax:
			d.anchors, changed = with(d.anchors, m), true
		}
	}
	return changed
}

// Anchors returns them all.
func (d *Directory) Anchors() []wire.Member { return slices.Clone(d.anchors) }

func (d *Directory) isAnchor(m wire.Member) bool {
	i := indexOf(d.anchors, m.Name)
	return i >= 0 && samePlace(m, d.anchors[i])
}

// seatedVoters returns every place at which a member of the commit group may be.
func (d *Directory) seatedVoters() []wire.Member {
	voters := d.where(d.isSeated)
	for _, a := range d.anchors {
		if d.isSeated(a) && !slices.ContainsFunc(voters, func(m wire.Member) bool { return m.Name == a.Name && samePlace(m, a) }) {
			voters = append(voters, a)
		}
	}
	return voters
}

// inOwnOrder sorts voters so that the offices alternate, since the first two to answer become the source and the standby.
// Each replica has an order of its own, or else all the sites of a voter would turn to the same standby when it is lost.
func (p *Policy) inOwnOrder(voters []wire.Member) {
	byLot := func(a, b string) int {
		lotA, lotB := sha256.Sum256([]byte(p.dir.self.Name+" "+a)), sha256.Sum256([]byte(p.dir.self.Name+" "+b))
		return bytes.Compare(lotA[:], lotB[:])
	}
	slices.SortStableFunc(voters, func(a, b wire.Member) int { return cmp.Or(byLot(a.Site, b.Site), byLot(a.Name, b.Name)) })
	round, taken := map[wire.Member]int{}, map[string]int{}
	for _, m := range voters {
		round[m], taken[m.Site] = taken[m.Site], taken[m.Site]+1
	}
	slices.SortStableFunc(voters, func(a, b wire.Member) int { return cmp.Compare(round[a], round[b]) })
}

// nextVoter takes voters in turn.
func (p *Policy) nextVoter(voters []wire.Member) wire.Member {
	p.inOwnOrder(voters)
	p.voterTurn++
	others := slices.DeleteFunc(slices.Clone(voters), p.dir.isAnchor)
	if len(others) == 0 || len(others) == len(voters) {
		return voters[p.voterTurn%len(voters)]
	}
	if p.voterTurn%2 == 0 {
		return others[p.voterTurn/2%len(others)]
	}
	anchors := slices.DeleteFunc(slices.Clone(voters), func(m wire.Member) bool { return !p.dir.isAnchor(m) })
	return anchors[p.voterTurn/2%len(anchors)]
}

// Doubt is for a laptop that has heard of a revocation, which may be that of a server that it has
// believed. It takes the dates off the records, so that any later word replaces them. If they are
// a flood, it keeps only the anchors.
func (d *Directory) Doubt() {
	if len(d.members) >= membersMax/2 {
		d.members = slices.DeleteFunc(d.members, func(m wire.Member) bool { return !d.isAnchor(m) })
	}
	for i := range d.members {
		d.members[i].Since = 0
	}
	d.campsSum = 0
}
