// Package link has what every part of a replica may know of a connection to a peer.
//
// Package replica opens and ends links, and alone assigns to a Link. A part that keeps something for each link
// wraps it in a type of its own, and is given Lists of those. So it has nothing to forget when a link ends.
package link

import (
	"emberline/internal/antientropy"
	"emberline/internal/auth"
	"emberline/internal/commit"
	"emberline/internal/release"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A Link is one connection.
type Link struct {
	Key           auth.Key // that the peer has proved
	CertifiedSite string   // in its certificate, if that has any; the shell sets it

	Peer    *topology.Peer       // what it has said, and when
	Session *antientropy.Session // what it is sent
	Kind    antientropy.Kind
	Build   release.Build // as its Hello said
	Aside   bool          // the peer is shut out or has another log, so the link is in no List
}

// Voter returns the peer as a roster would name it.
func (l *Link) Voter() commit.Voter { return commit.Voter{Name: l.Key.Name, Key: l.Key.ID} }

// ToVoter reports whether the peer has a voter's certificate.
func (l *Link) ToVoter() bool { return l.Key.Role == wire.Voter }

// InGroup reports whether the link joins two voters, seated or not.
func (l *Link) InGroup() bool { return l.Kind == antientropy.Group && !l.Aside }

// Posing reports whether the peer is a camp server that names a site other than its certificate's.
func (l *Link) Posing() bool {
	return l.Key.Role == wire.Camp && l.CertifiedSite != "" && l.CertifiedSite != l.Peer.Site
}

// A List shows some of a replica's links as they are now, in the order in which they opened.
type List[L any] struct {
	Len func() int
	At  func(int) *L
}

// All yields them.
func (list List[L]) All(yield func(*L) bool) {
	for i := 0; i < list.Len() && yield(list.At(i)); i++ {
	}
}

// Find returns the first that matches, or nil.
func (list List[L]) Find(match func(*L) bool) *L {
	for l := range list.All {
		if match(l) {
			return l
		}
	}
	return nil
}
