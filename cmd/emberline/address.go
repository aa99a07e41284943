package main

import (
	"crypto/tls"
	"errors"
	"fmt"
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
	if a.Advertise != "" {
		return a.Advertise
	}
	host, port, err := net.SplitHostPort(a.Listen)
	if err != nil || (host != "" && !net.ParseIP(host).IsUnspecified()) {
		return a.Listen
	}
	return net.JoinHostPort(ownIP(peers).String(), port)
}

func ownIP(peers []string) net.IP {
	if len(peers) > 0 {
		// Dialling UDP sends nothing, but makes the system choose the way.
		if conn, err := net.DialTimeout("udp", peers[0], lookupTimeout); err == nil {
			defer conn.Close()
			return conn.LocalAddr().(*net.UDPAddr).IP
		}
	}
	addrs, _ := net.InterfaceAddrs() // without any, loopback is all there is
	for _, addr := range addrs {
		if network, ok := addr.(*net.IPNet); ok && network.IP.IsGlobalUnicast() {
			return network.IP
		}
	}
	return net.IPv4(127, 0, 0, 1)
}

// apiSecurity is the flags that keep bearer tokens off open networks.
type apiSecurity struct {
	TLSCert   string `name:"tls-cert" type:"path" and:"tls" placeholder:"FILE" help:"Serve the API over TLS with this PEM certificate, which clients must trust."`
	TLSKey    string `name:"tls-key" type:"path" and:"tls" placeholder:"FILE" help:"The key of --tls-cert."`
	PlainHTTP bool   `name:"plain-http" help:"Allow an API without TLS off loopback. Whoever can watch that network can steal tokens."`
}

// tlsFor returns the API's TLS settings, or nil if it may do without at this address.
func (s apiSecurity) tlsFor(addr net.Addr) (*tls.Config, error) {
	if s.TLSCert != "" {
		cert, err := tls.LoadX509KeyPair(s.TLSCert, s.TLSKey)
		if err != nil {
			return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
		return &tls.Config{Certificates: []tls.Certificate{cert}}, nil
	}
	if s.PlainHTTP || addr.(*net.TCPAddr).IP.IsLoopback() {
		return nil, nil
	}
	return nil, errors.New("--api is not on loopback, so tokens would cross the network in the clear; give --tls-cert and --tls-key, or accept that with --plain-http")
}
