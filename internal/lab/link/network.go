// Package link emulates the long-distance links between sites, in user space.
//
// Each site has a SOCKS5 proxy through which its replicas dial. A connection to
// another site crosses the uplink of one and the downlink of the other, with
// their delay, rates and cuts. It pays what TCP would for its handshake, its
// headers and its recovery from a cut. A new connection's slow start, random
// loss and acknowledgements are not modelled; journal/link-emulation.md says why.
// For those, a network is made of hosts instead, which send real packets. UDP crosses packet by packet in either kind.
package link

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"
)

// Kind says how a site's round trip combines with another's.
type Kind uint8

const (
	// Camp is a site at the far end of its own link, whose round trip is added to every path.
	Camp Kind = iota
	// Office is a site on the backbone. Its round trip counts only toward other offices.
	Office
)

// A Network is a set of sites. It is safe for concurrent use.
type Network struct {
	ctx     context.Context // ends with Close
	cancel  context.CancelFunc
	serving sync.WaitGroup

	mu     sync.Mutex // also guards every site and its wires
	sites  map[string]*site
	placed map[netip.AddrPort]*site
	hosts  map[netip.Addr]*site
}

type site struct {
	kind      Kind
	roundTrip time.Duration
	up, down  wire

	lossPercent float64
	noUDP       bool
	uplink      chan<- *datagram
	tunnel      *os.File // only a host has one
}

func (s *site) setProfile(p Profile) {
	s.roundTrip, s.up.bits, s.down.bits, s.lossPercent, s.noUDP = p.RoundTrip, p.UpBits, p.DownBits, p.LossPercent, p.NoUDP
}

// New returns a network with no sites.
func New() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, cancel: cancel, sites: map[string]*site{}, placed: map[netip.AddrPort]*site{}, hosts: map[netip.Addr]*site{}}
}

// Close stops the proxies and ends every connection.
func (n *Network) Close() {
	n.cancel()
	n.serving.Wait()
}

// AddSite creates a site and returns the loopback address of its proxy.
func (n *Network) AddSite(name string, kind Kind, p Profile) (proxy string, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.sites[name] != nil {
		return "", fmt.Errorf("site %q exists already", name)
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", err
	}
	s := n.newSite(kind, p)
	n.sites[name] = s
	n.serving.Go(func() { n.accept(listener, s) })
	return listener.Addr().String(), nil
}

func (n *Network) newSite(kind Kind, p Profile) *site {
	s := &site{kind: kind}
	s.setProfile(p)
	s.uplink = n.uplinkOf(s)
	return s
}

// Place declares that an address, IP:PORT, lies in a site. The proxies connect to no others.
func (n *Network) Place(addr, siteName string) error {
	parsed, err := netip.ParseAddrPort(addr)
	if err != nil {
		return err
	}
	return n.withSite(siteName, func(s *site) { n.placed[parsed] = s })
}

// SetProfile changes a site's link, also under established connections.
func (n *Network) SetProfile(siteName string, p Profile) error {
	return n.withSite(siteName, func(s *site) { s.setProfile(p) })
}

// Cut silently drops everything between a site and the rest.
func (n *Network) Cut(siteName string) error {
	return n.withSite(siteName, func(s *site) { s.up.cut, s.down.cut = true, true })
}

// CutOneWay drops what a site sends (up) or else what it receives. Established
// connections keep flowing the other way; new ones need both.
func (n *Network) CutOneWay(siteName string, up bool) error {
	return n.withSite(siteName, func(s *site) {
		if up {
			s.up.cut = true
		} else {
			s.down.cut = true
		}
	})
}

// Heal ends any cut of a site's link.
func (n *Network) Heal(siteName string) error {
	return n.withSite(siteName, func(s *site) {
		now := time.Now()
		s.up.heal(now)
		s.down.heal(now)
	})
}

// Traffic returns the bytes that a site's link has carried, headers included.
func (n *Network) Traffic(siteName string) (up, down uint64, err error) {
	err = n.withSite(siteName, func(s *site) { up, down = s.up.carried, s.down.carried })
	return up, down, err
}

func (n *Network) withSite(name string, do func(*site)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.sites[name]
	if s == nil {
		return fmt.Errorf("no site is named %q", name)
	}
	do(s)
	return nil
}

func (n *Network) siteOf(addr netip.AddrPort) *site {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.placed[addr]
}
