package holds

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
func (s *Manager) liveLaptops() (laptops wire.Census) {
	for m := range s.Census.All {
		if s.isLiveLaptop(m) {
			laptops = append(laptops, m)
		}
	}
	slices.SortFunc(laptops, func(a, b wire.Report) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), slices.Compare(a.Key[:], b.Key[:]))
	})
	return laptops
}

func (s *Manager) laptopsOf(site string) wire.Census {
	laptops := s.liveLaptops()
	for _, m := range s.Census.LoneNamed(site) {
		if s.isLiveLaptop(m) {
			laptops = append(laptops, m)
		}
	}
	return slices.DeleteFunc(laptops, func(m wire.Report) bool { return m.Site != site || m.Retired == m.Key })
}

func (s *Manager) isLiveLaptop(m wire.Report) bool {
	return m.Role == wire.Laptop && m.Level >= booking.KeepersLevel && m.Key != schema.KeyID{} && !s.Writes.Tables().ShutsOut(m.Credential())
}

// ReportLaptops has a server tell the voters at once of a laptop that they have yet to name, since its camp may be cut off at any moment.
func (s *Manager) ReportLaptops() {
	if s.isServer() && s.Links.Listed.Find(func(l *Link) bool { return l.mayBorrow() && l.Key.Role == wire.Laptop && !s.lendsTo(l) }) != nil {
		s.Census.Take(s.Router.Parent())
	}
}

// ShareLaptops waits for the census to be saved, or a restart could forget a laptop that has borrowed on this word.
func (s *Manager) ShareLaptops() {
	laptops := sync.OnceValue(s.liveLaptops)
	for l := range s.Links.Listed.All {
		if l.Peer.Greeted() && s.Census.Saved() {
			s.nameLaptops(l, laptops)
		}
	}
}

// Greet tells a peer that has just said Hello, and the voters, what that changes about laptops. Another voter
// is told of the servers at once, and so has that word before it has the log.
func (s *Manager) Greet(l *Link) {
	if l.InGroup() && s.Writes.Tables().HoldCount() > 0 {
		s.share(s.Now())
	}
	s.nameLaptops(l, s.liveLaptops)
	s.ReportLaptops()
}

// nameLaptops has a voter tell a server of its camp's laptops, unless it has done so already.
func (s *Manager) nameLaptops(l *Link, laptops func() wire.Census) {
	if !s.IsVoter() || l.Key.Role != wire.Camp || l.Aside || l.named != nil && l.namedAt == s.Census.News() {
		return
	}
	names := namesFor(l.Peer.Site, laptops())
	if l.named == nil || !slices.Equal(l.named, names) {
		l.Session.Send(names)
	}
	l.named, l.namedAt = names, s.Census.News()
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

// HearLaptops takes what a voter has named.
func (k *keeper) HearLaptops(names wire.Census) {
	if k.named = true; slices.Equal(k.book.Laptops, names) {
		return
	}
	if k.book.Laptops = names; k.Disk.Space() != flush.Full {
		k.save()
	}
}

// NamedLaptops returns what a voter has last named.
func (k *keeper) NamedLaptops() wire.Census { return k.book.Laptops }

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

// Retire is for a replica whose writes have all committed. It borrows no hold again with this key, and tells its peers so.
func (k *keeper) Retire() {
	if !k.hasRetired() && k.Disk.Space() != flush.Full {
		k.book.RetiredKey = new(k.Credential.ID)
		k.save()
	}
}
