package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

// This is UDP ASSOCIATE of SOCKS5 (RFC 1928), which golang.org/x/net/proxy lacks.

const (
	socksVersion, socksNoLogin, socksAssociate, socksDone = 5, 0, 3, 0
	socksIPv4, socksName, socksIPv6                       = 1, 3, 4
	// A reply and a datagram each have three bytes ahead of an address.
	socksAddrAt = 3
)

var errNoRelay = errors.New("the proxy relays no UDP")

// A relayed is a socket to one address, by way of a proxy.
type relayed struct {
	*net.UDPConn
	control net.Conn // the proxy relays while this is open
	header  []byte
}

// dialUDP returns a socket for one address. Nothing may go round a proxy.
func (t *Transport) dialUDP(ctx context.Context, addr string) (net.Conn, error) {
	var dialer net.Dialer
	if t.proxy == "" {
		return dialer.DialContext(ctx, "udp", addr)
	}
	header, err := socksHeader(addr)
	if err != nil {
		return nil, err
	}
	control, err := dialer.DialContext(ctx, "tcp", t.proxy)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { control.Close() })()
	r := &relayed{control: control, header: header}
	relay, err := associate(control)
	if err == nil {
		r.UDPConn, err = net.DialUDP("udp", nil, relay)
	}
	if err != nil {
		return nil, errors.Join(err, control.Close())
	}
	return r, nil
}

func socksHeader(addr string) ([]byte, error) {
	host, digits, err := net.SplitHostPort(addr)
	port, badPort := strconv.ParseUint(digits, 10, 16)
	header := make([]byte, socksAddrAt)
	switch ip, _ := netip.ParseAddr(host); {
	case ip.Is4():
		header = append(append(header, socksIPv4), ip.AsSlice()...)
	case ip.Is6():
		header = append(append(header, socksIPv6), ip.AsSlice()...)
	case len(host) > 255:
		return nil, errNoRelay
	default:
		header = append(append(header, socksName, byte(len(host))), host...)
	}
	return binary.BigEndian.AppendUint16(header, uint16(port)), errors.Join(err, badPort)
}

// associate returns where the proxy takes datagrams.
func associate(control net.Conn) (*net.UDPAddr, error) {
	ask := func(size int, question ...byte) (answer []byte, ok bool) {
		answer = make([]byte, size)
		_, unsent := control.Write(question)
		_, unread := io.ReadFull(control, answer)
		return answer, unsent == nil && unread == nil && answer[0] == socksVersion && answer[1] == socksDone
	}
	answer, ok := ask(2, socksVersion, 1, socksNoLogin)
	if ok {
		answer, ok = ask(socksAddrAt+1, socksVersion, socksAssociate, 0, socksIPv4, 0, 0, 0, 0, 0, 0)
	}
	if !ok || answer[socksAddrAt] != socksIPv4 && answer[socksAddrAt] != socksIPv6 {
		return nil, errNoRelay
	}
	rest := make([]byte, socksAddrEnd(answer)-len(answer))
	if _, err := io.ReadFull(control, rest); err != nil {
		return nil, err
	}
	relay := &net.UDPAddr{IP: rest[:len(rest)-2], Port: int(binary.BigEndian.Uint16(rest[len(rest)-2:]))}
	if relay.IP.IsUnspecified() {
		relay.IP = control.RemoteAddr().(*net.TCPAddr).IP
	}
	return relay, nil
}

// socksAddrEnd returns where the address in a reply or a datagram ends, which may be past p.
func socksAddrEnd(p []byte) int {
	const fixed = socksAddrAt + 1 + 2
	switch {
	case len(p) > socksAddrAt && p[socksAddrAt] == socksIPv4:
		return fixed + net.IPv4len
	case len(p) > socksAddrAt+1 && p[socksAddrAt] == socksName:
		return fixed + 1 + int(p[socksAddrAt+1])
	}
	return fixed + net.IPv6len
}

func (r *relayed) Write(p []byte) (int, error) {
	_, err := r.UDPConn.Write(slices.Concat(r.header, p))
	return len(p), err
}

func (r *relayed) Read(p []byte) (int, error) {
	n, err := r.UDPConn.Read(p)
	return copy(p, p[min(socksAddrEnd(p[:n]), n):n]), err
}

func (r *relayed) Close() error { return errors.Join(r.UDPConn.Close(), r.control.Close()) }
