package link

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"time"
)

// A site that is added with AddHost has no proxy. It is a network namespace whose IP packets cross
// the same wires one by one, so the kernel's TCP meets real delay, queues and loss.

const (
	mtu = segmentBytes + headerBytes
	// A modem queues what its wire carries in one round trip, but at least this much.
	queueMin = 50 * time.Millisecond
	// linePacketsMax is more than the fastest profile has under way.
	linePacketsMax = 1 << 14
	hostsMax       = 250
)

// A Host is a site's own network.
type Host struct {
	Addr netip.Addr
	// Enter is a command that runs the rest of its command line there.
	Enter []string
}

// labAddr is where hosts find the lab, which reaches them past their links.
var labAddr = netip.AddrFrom4([4]byte{198, 19, 0, 1})

// AddHost creates a site with real packets. A congestion control, if given, is forced on all that
// it sends to other sites. It needs Linux, and a process that has a network namespace to itself.
func (n *Network) AddHost(name string, kind Kind, p Profile, congestion string) (Host, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.sites[name] != nil || len(n.hosts) == hostsMax {
		return Host{}, fmt.Errorf("site %q exists already, or is one too many", name)
	}
	addr := netip.AddrFrom4([4]byte{198, 18, 0, byte(1 + len(n.hosts))})
	ns, err := newNamespace(addr, congestion, len(n.hosts) == 0)
	if err != nil {
		return Host{}, fmt.Errorf("real packets for %s: %w", name, err)
	}
	s := n.newSite(kind, p)
	n.sites[name], n.hosts[addr], s.tunnel = s, s, ns.tunnel
	n.serving.Go(func() {
		<-n.ctx.Done()
		ns.close()
	})
	n.serving.Go(func() { n.route(s) })
	return Host{Addr: addr, Enter: ns.enter}, nil
}

// A datagram is an IP packet, and the time at which it leaves the line that it is in.
type datagram struct {
	data []byte
	size int // with its headers
	udp  bool
	to   *site
	exit io.Writer // which takes the data there
	due  time.Time
}

// line returns a queue that passes on each datagram when it is due, in order.
func (n *Network) line(pass func(*datagram)) chan<- *datagram {
	queue := make(chan *datagram, linePacketsMax)
	n.serving.Go(func() {
		for {
			select {
			case d := <-queue:
				time.Sleep(time.Until(d.due))
				pass(d)
			case <-n.ctx.Done():
				return
			}
		}
	})
	return queue
}

// uplinkOf returns the line that carries a site's packets from its link to another's.
func (n *Network) uplinkOf(from *site) chan<- *datagram {
	flying := map[*site]chan<- *datagram{}
	return n.line(func(d *datagram) {
		if flying[d.to] == nil {
			flying[d.to] = n.line(func(d *datagram) { n.land(from, d) })
		}
		if n.admit(d.to, &d.to.down, d) {
			d.due = d.due.Add(path{&n.mu, from, d.to}.roundTrip() / 2)
			offer(flying[d.to], d)
		}
	})
}

func (n *Network) send(from *site, d datagram) {
	if d.due = time.Now(); n.admit(from, &from.up, &d) {
		offer(from.uplink, &d)
	}
}

// route sends a host's packets, until the network closes.
func (n *Network) route(from *site) {
	const protocolAt, udp = 9, 17
	for {
		data := make([]byte, mtu)
		size, err := from.tunnel.Read(data)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		if to := n.addressee(data[:size]); to != nil {
			n.send(from, datagram{data: data[:size], size: size, udp: data[protocolAt] == udp, to: to, exit: to.tunnel})
		}
	}
}

func offer(line chan<- *datagram, d *datagram) {
	select {
	case line <- d:
	default:
	}
}

func (n *Network) addressee(packet []byte) *site {
	const version, destinationAt = 4, 16
	if len(packet) < destinationAt+4 || packet[0]>>4 != version {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.hosts[netip.AddrFrom4([4]byte(packet[destinationAt:]))]
}

// admit books one of a site's wires, and makes the packet due when it has crossed. It reports false if the
// packet is lost: to a cut, a firewall or a full queue, or else in the air, where it has had its turn.
func (n *Network) admit(s *site, w *wire, d *datagram) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if w.cut || s.noUDP && d.udp || w.free.Sub(d.due) > max(s.roundTrip, queueMin) {
		return false
	}
	d.due = w.book(d.size, d.due)
	return rand.Float64()*100 >= s.lossPercent
}

// land delivers a packet, unless a cut has caught it on its way.
func (n *Network) land(from *site, d *datagram) {
	if !(path{&n.mu, from, d.to}).cutSince(d.due) {
		_, _ = d.exit.Write(d.data) // a packet may be lost
	}
}
