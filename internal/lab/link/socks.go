package link

import (
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"slices"
)

// The part of SOCKS5 (RFC 1928) that replicas on loopback need: CONNECT to an
// IPv4 address, without authentication.
const (
	socksVersion   = 5
	methodNone     = 0
	commandConnect = 1
	addressIPv4    = 1
)

type reply byte

const (
	replyConnected   reply = 0
	replyNotAllowed  reply = 2
	replyUnreachable reply = 4
	replyRefused     reply = 5
)

var errUnsupported = errors.New("not a plain SOCKS5 CONNECT to an IPv4 address")

// readRequest answers a dialler's greeting and returns where it wants to go.
func readRequest(conn io.ReadWriter) (netip.AddrPort, error) {
	var greeting [2]byte // version, number of methods
	if _, err := io.ReadFull(conn, greeting[:]); err != nil {
		return netip.AddrPort{}, err
	}
	methods := make([]byte, greeting[1])
	if _, err := io.ReadFull(conn, methods); err != nil {
		return netip.AddrPort{}, err
	}
	if greeting[0] != socksVersion || !slices.Contains(methods, methodNone) {
		return netip.AddrPort{}, errUnsupported
	}
	if _, err := conn.Write([]byte{socksVersion, methodNone}); err != nil {
		return netip.AddrPort{}, err
	}

	var request [10]byte // version, command, reserved, address type, address, port
	if _, err := io.ReadFull(conn, request[:]); err != nil {
		return netip.AddrPort{}, err
	}
	if [4]byte(request[:4]) != [4]byte{socksVersion, commandConnect, 0, addressIPv4} {
		return netip.AddrPort{}, errUnsupported
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:8])), binary.BigEndian.Uint16(request[8:])), nil
}

func writeReply(conn io.Writer, r reply) error {
	_, err := conn.Write([]byte{socksVersion, byte(r), 0, addressIPv4, 0, 0, 0, 0, 0, 0})
	return err
}

func refuse(conn io.Writer, r reply) {
	_ = writeReply(conn, r) // the dialler may have left already
}
