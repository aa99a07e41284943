package topology

import (
	"slices"

	"emberline/internal/wire"
)

// A rumour is a record from a peer that is not believed, such as a laptop. It is one more
// address to try, and never displaces a fact, so a thief can't hide anybody. Rumours are not saved.
const (
	rumoursMax = 64 // further ones are ignored, until a server is heard from
	// sinceMax keeps a lie about this replica from using up the dates of its record.
	sinceMax = 1 << 61
)

// Overhear takes rumours and returns those that were news, at most one for each name. One
// that misplaces this laptop is answered with its own record, dated anew.
func (d *Directory) Overhear(members []wire.Member) (news []wire.Member) {
	for _, m := range members {
		if m.Name == d.self.Name {
			if d.self.Role == wire.Laptop && d.heedRival(m) {
				news = with(news, d.self)
			}
			continue
		}
		i := indexOf(d.rumours, m.Name)
		fresh := i < 0 && len(d.rumours) < rumoursMax || i >= 0 && m.Since > d.rumours[i].Since
		if fresh && Concerns(m, d.self) && !d.settles(m) {
			d.rumours, news = with(d.rumours, m), with(news, m)
		}
	}
	return news
}

// OverhearVoters takes another camp's word on the voters, as rumours. It may know of a move that
// this camp has missed, which a laptop can't.
func (d *Directory) OverhearVoters(members []wire.Member) {
	for _, m := range members {
		fact := indexOf(d.members, m.Name)
		known := fact >= 0 && (samePlace(m, d.members[fact]) || m.Since <= d.members[fact].Since)
		if isVoter(m) && !known && len(d.rumours) < rumoursMax {
			d.rumours = with(d.rumours, m)
		}
	}
}

// Rumours returns the rumours that no fact has settled.
func (d *Directory) Rumours() []wire.Member { return slices.Clone(d.rumours) }

// ForgetRumours is for when the site's own server has spoken, or a voter to a server.
func (d *Directory) ForgetRumours() { d.rumours = nil }

// settles reports whether the facts leave no room for a rumour. Whoever knows of one voter
// has been told of all, and false ones would only slow the search for a real one.
func (d *Directory) settles(rumour wire.Member) bool {
	return slices.ContainsFunc(d.members, func(m wire.Member) bool {
		return m.Name == rumour.Name && m.Since >= rumour.Since || isVoter(m) && isVoter(rumour)
	})
}
