package main

import (
	"net"
	"time"
)

// peerAddress is the flags that say where a replica's peers find it.
type peerAddress struct {
	Listen    string `default:":7401" help:"Where peers connect."`
	Advertise string `placeholder:"HOST:PORT" help:"The address that peers should dial. Default: --listen, with this machine's present address if that has no host."`
}

// lookupTimeout keeps a name server that is out of reach from holding up a start.
const lookupTimeout = 500 * time.Millisecond

// advertised returns the address to give to others, as seen from the first of the peers.
func (a peerAddress) advertised(peers []string) string {
	addr, _ := a.locate(peers)
	return addr
}

// locate also reports whether the machine has an address at all. If not, loopback is all there is.
func (a peerAddress) locate(peers []string) (addr string, found bool) {
	if a.Advertise != "" {
		return a.Advertise, true
	}
	host, port, err := net.SplitHostPort(a.Listen)
	if err != nil || !isEverywhere(host) {
		return a.Listen, true
	}
	if ip := ownIP(peers); ip != nil {
		return net.JoinHostPort(ip.String(), port), true
	}
	return net.JoinHostPort("127.0.0.1", port), false
}

// isEverywhere reports whether listening at this host means at all of the machine's addresses.
func isEverywhere(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func ownIP(peers []string) net.IP {
	if len(peers) > 0 {
		// Dialling UDP sends nothing, but makes the system choose the way.
		if conn, err := net.DialTimeout("udp", peers[0], lookupTimeout); err == nil {
			defer conn.Close()
			return conn.LocalAddr().(*net.UDPAddr).IP
		}
	}
	addrs, _ := net.InterfaceAddrs() // an error is as good as none
	for _, addr := range addrs {
		if network, ok := addr.(*net.IPNet); ok && network.IP.IsGlobalUnicast() {
			return network.IP
		}
	}
	return nil
}
