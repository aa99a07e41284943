package link

import (
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"slices"
)

// The part of SOCKS5 (RFC 1928) that replicas on loopback need: CONNECT and UDP ASSOCIATE for
// IPv4 addresses, without authentication.
const (
	socksVersion   = 5
	methodNone     = 0
	commandConnect = 1
	commandUDP     = 3
	addressIPv4    = 1

	datagramHeaderBytes = 10 // two that are reserved, a fragment number, address type, address, port
)

type reply byte

const (
	replyConnected   reply = 0
	replyNotAllowed  reply = 2
	replyUnreachable reply = 4
	replyRefused     reply = 5
)

var errUnsupported = errors.New("not a plain SOCKS5 request for an IPv4 address")

// readRequest answers a dialler's greeting and returns where it wants to go, or else that it wants UDP relayed.
func readRequest(conn io.ReadWriter) (target netip.AddrPort, udp bool, err error) {
	var greeting [2]byte // version, number of methods
	if _, err := io.ReadFull(conn, greeting[:]); err != nil {
		return target, false, err
	}
	methods := make([]byte, greeting[1])
	if _, err := io.ReadFull(conn, methods); err != nil {
		return target, false, err
	}
	if greeting[0] != socksVersion || !slices.Contains(methods, methodNone) {
		return target, false, errUnsupported
	}
	if _, err := conn.Write([]byte{socksVersion, methodNone}); err != nil {
		return target, false, err
	}

	var request [10]byte // version, command, reserved, address type, address, port
	if _, err := io.ReadFull(conn, request[:]); err != nil {
		return target, false, err
	}
	if udp = request[1] == commandUDP; request[0] != socksVersion || !udp && request[1] != commandConnect || request[3] != addressIPv4 {
		return target, false, errUnsupported
	}
	return addressAt(request[4:]), udp, nil
}

func addressAt(b []byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(b)), binary.BigEndian.Uint16(b[4:]))
}

// addresseeOf reads a datagram's header.
func addresseeOf(datagram []byte) (target netip.AddrPort, ok bool) {
	if len(datagram) < datagramHeaderBytes || [4]byte(datagram) != [4]byte{3: addressIPv4} {
		return target, false
	}
	return addressAt(datagram[4:]), true
}

// writeReply names a port at the proxy's own address.
func writeReply(conn io.Writer, r reply, port int) error {
	_, err := conn.Write(binary.BigEndian.AppendUint16([]byte{socksVersion, byte(r), 0, addressIPv4, 0, 0, 0, 0}, uint16(port)))
	return err
}

func refuse(conn io.Writer, r reply) {
	_ = writeReply(conn, r, 0) // the dialler may have left already
}
