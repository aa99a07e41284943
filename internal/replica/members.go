package replica

import (
	"slices"

	"emberline/internal/partner"
	"emberline/internal/wire"
)

// A server's word on where others are is taken as fact, and a laptop's only as rumour.
// So servers pass on no rumours. A voter takes only voters' word, or one stolen camp server
// could part the commit group for good.

func (r *Replica) receiveMembers(from *Link, members []wire.Member) {
	if from.member.Role == wire.Voter || from.member.Role == wire.Camp && !r.isVoter() {
		r.dir.ForgetRumours()
		r.learn(members...)
		return
	}
	if i := slices.IndexFunc(members, func(m wire.Member) bool { return m.Name == from.member.Name }); i >= 0 {
		own := members[i] // which it may have dated anew since its Hello
		own.Role = from.member.Role
		r.learn(own)
	}
	if news := r.dir.Overhear(members); r.cfg.Self.Role == wire.Laptop {
		r.passOn(news)
	}
}

// acquaintances returns all the members that this replica may tell of.
func (r *Replica) acquaintances() []wire.Member {
	if r.cfg.Self.Role == wire.Laptop {
		return append(r.dir.All(), r.dir.Rumours()...)
	}
	return r.dir.All()
}

// learn takes news of members, saves it and passes it on.
func (r *Replica) learn(members ...wire.Member) { r.spread(r.dir.Learn(members)) }

func (r *Replica) spread(news []wire.Member) {
	if len(news) == 0 {
		return
	}
	r.saveNote(noteMembers, r.dir.All())
	r.passOn(news)
}

func (r *Replica) passOn(news []wire.Member) {
	for _, l := range r.links {
		if l.greeted {
			r.introduce(l, news)
		}
	}
}

// introduce tells the peer of the members that it might dial.
func (r *Replica) introduce(l *Link, members []wire.Member) {
	// A voter that it has dialed has no use for a laptop's rumours, and they may cross a satellite.
	onlySelf := r.cfg.Self.Role == wire.Laptop && l.member.Role == wire.Voter && l.dialed != nil
	members = slices.DeleteFunc(slices.Clone(members), func(m wire.Member) bool {
		return m == l.member || !partner.Concerns(m, l.member) || onlySelf && m != r.dir.Self()
	})
	size := 0
	for _, m := range members {
		size += len(m.Name) + len(m.Site) + len(m.Addr)
	}
	if len(members) > 0 {
		r.enqueue(l, wire.Members{List: members}, size)
	}
}
