package replica

import (
	"cmp"
	"slices"
	"sync"

	"emberline/internal/booking"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// A server lends a hold only to the laptops that a voter has named to it. If the server then loses its disk, the
// voters name the same laptops again, and the hold waits for them. They also name the keys that have been retired.

// liveLaptops returns them by name. It leaves out any whose key is not known, since no revocation would end the wait for it.
func (s *steward) liveLaptops() (laptops wire.Census) {
	for m := range s.census.All {
		if s.isLiveLaptop(m) {
			laptops = append(laptops, m)
		}
	}
	slices.SortFunc(laptops, func(a, b wire.Report) int { return cmp.Compare(a.Name, b.Name) })
	return laptops
}

func (s *steward) laptopsOf(site string) wire.Census {
	laptops := s.liveLaptops()
	if m, known := s.census.Lone(site); known && s.isLiveLaptop(m) {
		laptops = append(laptops, m)
	}
	return slices.DeleteFunc(laptops, func(m wire.Report) bool { return m.Site != site || m.Retired == m.Key })
}

func (s *steward) isLiveLaptop(m wire.Report) bool {
	return m.Role == wire.Laptop && m.Level >= booking.KeepersLevel && m.Key != schema.KeyID{} && !s.db.log.Tables().ShutsOut(m.Credential())
}

// reportLaptops has a server tell the voters at once of a laptop that they have yet to name, since its camp may be cut off at any moment.
func (s *steward) reportLaptops() {
	if s.isServer() && s.links.find(func(l *Link) bool { return l.mayBorrow() && l.Key.Role == wire.Laptop && !s.lendsTo(l) }) != nil {
		s.census.Take(s.router.Parent())
	}
}

// shareLaptops waits for the census to be saved, or a restart could forget a laptop that has borrowed on this word.
func (s *steward) shareLaptops() {
	laptops := sync.OnceValue(s.liveLaptops)
	for _, l := range s.links.listed {
		if l.Peer.Greeted() && s.census.Saved() {
			s.nameLaptops(l, laptops)
		}
	}
}

// nameLaptops has a voter tell a server of its camp's laptops, unless it has done so already.
func (s *steward) nameLaptops(l *Link, laptops func() wire.Census) {
	if !s.isVoter() || l.Key.Role != wire.Camp || l.Aside || !l.knowsKeepers() || l.named != nil && l.namedAt == s.census.News() {
		return
	}
	names := namesFor(l.Peer.Site, laptops())
	if l.named == nil || !slices.Equal(l.named, names) {
		l.Session.Send(names)
	}
	l.named, l.namedAt = names, s.census.News()
}

func namesFor(site string, laptops wire.Census) wire.Census {
	names := wire.Census{}
	for _, m := range laptops {
		if m.Site == site && m.Retired != m.Key {
			names = append(names, wire.Report{Name: m.Name, Key: m.Key, Issuer: m.Issuer})
		}
	}
	for _, m := range laptops { // of any site, since a laptop may be retired away from its camp
		if m.Retired == m.Key {
			names = append(names, wire.Report{Retired: m.Key})
		}
	}
	return names
}

// hearLaptops takes what a voter has named.
func (k *keeper) hearLaptops(names wire.Census) {
	if k.named = true; slices.Equal(k.book.Laptops, names) {
		return
	}
	if k.book.Laptops = names; k.disk.Space() != flush.Full {
		k.save()
	}
}

func (k *keeper) lendsTo(l *Link) bool {
	return l.mayBorrow() && slices.ContainsFunc(k.book.Laptops, func(m wire.Report) bool { return m.Credential() == l.Key.Credential })
}

func (k *keeper) isRetired(b schema.Keeper) bool {
	return slices.ContainsFunc(k.book.Laptops, func(m wire.Report) bool { return m.Retired == b.Key.ID })
}

// noteSite keeps a laptop that has changed its site from borrowing until the offices can have heard of that. They name
// it only to the server of the site at which they last heard of it.
func (k *keeper) noteSite() {
	switch {
	case k.book.Site != k.Self.Site:
		k.book.Site, k.book.Moved = k.Self.Site, k.book.Site != ""
	case k.book.Moved && k.inTouch() && k.Now()-k.backAt >= steadyAfter:
		k.book.Moved = false
	default:
		return
	}
	k.save()
}

func (k *keeper) hasRetired() bool {
	return k.book.RetiredKey != nil && *k.book.RetiredKey == k.Credential.ID
}

// Retire is for a laptop whose writes have all committed. It borrows no hold again with this key, and tells its peers so.
func (sv *Service) Retire() {
	if k := sv.steward.keeper; !k.hasRetired() && k.disk.Space() != flush.Full {
		k.book.RetiredKey = new(k.Credential.ID)
		k.save()
	}
}
