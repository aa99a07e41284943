package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"
)

// A proxy also relays UDP. Each datagram crosses the wires as a real packet does, so it may meet a
// full queue or be lost, and QUIC's own handshake, acknowledgements and repeats are all paid for.

const (
	udpHeaderBytes = 28
	// relayBufferBytes rides out a late wake-up of the lab, which must not look like a link's loss.
	relayBufferBytes = 1 << 20
)

// associate relays a dialler's datagrams until it closes the connection on which it has asked for that.
func (n *Network) associate(ctx context.Context, client *net.TCPConn, from *site) {
	front, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		refuse(client, replyUnreachable)
		return
	}
	context.AfterFunc(ctx, func() { front.Close() })
	_ = front.SetReadBuffer(relayBufferBytes) // the system may allow less
	if errors.Join(client.SetReadDeadline(time.Time{}), writeReply(client, replyConnected, front.LocalAddr().(*net.UDPAddr).Port)) == nil {
		n.serving.Go(func() { n.relayOut(ctx, front, from) })
		_, _ = io.Copy(io.Discard, client) // however it ends
	}
}

func (n *Network) relayOut(ctx context.Context, front *net.UDPConn, from *site) {
	backs := map[netip.AddrPort]*net.UDPConn{}
	for buffer := make([]byte, datagramHeaderBytes+mtu); ; {
		size, dialler, err := front.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		target, ok := addresseeOf(buffer[:max(size, 0)])
		to := n.siteOf(target)
		if !ok || to == nil {
			continue
		}
		back := backs[target]
		if back == nil {
			if back, err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(target)); err != nil {
				continue
			}
			backs[target] = back
			context.AfterFunc(ctx, func() { back.Close() })
			_ = back.SetReadBuffer(relayBufferBytes)
			home := returnAddress{front, dialler, bytes.Clone(buffer[:datagramHeaderBytes])}
			n.serving.Go(func() { n.relayBack(back, home, to, from) })
		}
		n.sendUDP(from, to, buffer[datagramHeaderBytes:size], back)
	}
}

func (n *Network) relayBack(back *net.UDPConn, home returnAddress, from, to *site) {
	for buffer := make([]byte, mtu); ; {
		if size, err := back.Read(buffer); err == nil {
			n.sendUDP(from, to, buffer[:size], home)
		} else if errors.Is(err, net.ErrClosed) { // any other is a closed port's complaint, which many networks drop
			return
		}
	}
}

func (n *Network) sendUDP(from, to *site, payload []byte, exit io.Writer) {
	if from == to {
		_, _ = exit.Write(payload) // a datagram may be lost
		return
	}
	n.send(from, datagram{data: bytes.Clone(payload), size: len(payload) + udpHeaderBytes, udp: true, to: to, exit: exit})
}

// A returnAddress writes datagrams to a dialler, as coming from the address in its header.
type returnAddress struct {
	front   *net.UDPConn
	dialler netip.AddrPort
	header  []byte
}

func (r returnAddress) Write(p []byte) (int, error) {
	_, err := r.front.WriteToUDPAddrPort(slices.Concat(r.header, p), r.dialler)
	return len(p), err
}
