package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"
)

const (
	requestTimeout = 10 * time.Second
	acceptPause    = 100 * time.Millisecond

	// A dialler sends its SYN at 0, 1, 3, 7, … 63 s and gives up at 127 s.
	synRetryFirst = time.Second
	synsMax       = 7

	// Left alone, the kernel would grow loopback buffers to megabytes and hide
	// the link's rate from senders. Less than one loopback packet makes it stall.
	socketBufferBytes = 64 << 10
)

func (n *Network) accept(listener *net.TCPListener, from *site) {
	context.AfterFunc(n.ctx, func() { listener.Close() })
	for {
		client, err := listener.AcceptTCP()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			slog.Warn("link proxy can't accept", "error", err)
			time.Sleep(acceptPause)
		default:
			n.serving.Go(func() { n.serve(client, from) })
		}
	}
}

// serve carries one connection from its SOCKS request to its end. A failure
// concerns only the dialler, who sees a refusal or a close.
func (n *Network) serve(client *net.TCPConn, from *site) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { client.Close() })

	if client.SetReadDeadline(time.Now().Add(requestTimeout)) != nil {
		return
	}
	target, udp, err := readRequest(client)
	if err != nil {
		return
	}
	if udp {
		n.associate(ctx, client, from)
		return
	}
	out := path{mu: &n.mu, from: from, to: n.siteOf(target)}
	if out.to == nil {
		refuse(client, replyNotAllowed)
		return
	}
	if out.to != from && !handshake(client, out) {
		refuse(client, replyUnreachable)
		return
	}
	server, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(target))
	if err != nil {
		refuse(client, replyRefused)
		return
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if errors.Join(prepare(client), prepare(server), writeReply(client, replyConnected, 0)) != nil {
		return
	}

	relayBothWays(ctx, client, server, out)
}

// An end is one of the two connections that a relay joins.
type end interface {
	net.Conn
	CloseWrite() error
}

func relayBothWays(ctx context.Context, client, server end, out path) {
	var both sync.WaitGroup
	if out.to == out.from {
		both.Go(func() { relayUnshaped(server, client) })
		both.Go(func() { relayUnshaped(client, server) })
	} else {
		// The server can't speak until the last packet of the handshake reaches it.
		accepted := time.Now().Add(out.roundTrip() / 2)
		both.Go(func() { relay(ctx, server, client, &flow{path: out}) })
		both.Go(func() { relay(ctx, client, server, &flow{path: out.reverse(), upAfter: accepted}) })
	}
	both.Wait()
}

func prepare(conn *net.TCPConn) error {
	return errors.Join(
		conn.SetReadDeadline(time.Time{}),
		conn.SetReadBuffer(socketBufferBytes),
		conn.SetWriteBuffer(socketBufferBytes),
	)
}

// handshake takes as long as TCP would to hear from the far end. It reports
// false if the dialler leaves first, or if no SYN is ever answered.
func handshake(client net.Conn, out path) bool {
	sent, retry := time.Now(), synRetryFirst
	for range synsMax {
		if signal(client, out, sent) && signal(client, out.reverse(), time.Now()) {
			return true
		}
		sent, retry = sent.Add(retry), 2*retry
		if !waitsUntil(client, sent) {
			return false
		}
	}
	return false
}

// signal sends an empty segment and reports whether it arrived while the dialler waited.
func signal(client net.Conn, p path, sent time.Time) bool {
	if p.cutSince(sent) {
		return false
	}
	// A downlink that was booked ahead would stand idle, for everybody, behind this uplink's queue.
	crossed := p.carryUp(0, sent)
	if !waitsUntil(client, crossed) {
		return false
	}
	arrives := p.carryDown(0, crossed).Add(p.roundTrip() / 2)
	return waitsUntil(client, arrives) && !p.cutSince(sent)
}

// waitsUntil sleeps until t, or reports false as soon as the dialler hangs up.
func waitsUntil(client net.Conn, t time.Time) bool {
	if client.SetReadDeadline(t) != nil {
		return false
	}
	_, err := client.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func relayUnshaped(dst, src end) {
	// However the copy ends, the other side is told that no more will come.
	_, _ = io.Copy(dst, src)
	_ = dst.CloseWrite()
}

// relay runs a flow against the clock until it has delivered src's close, or dst is gone.
func relay(ctx context.Context, dst, src end, f *flow) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	packets := make(chan packet)
	go readPackets(ctx, src, f.path, packets)

	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		var incoming <-chan packet
		if f.hasRoom() {
			incoming = packets
		}
		if due, ok := f.due(); ok {
			timer.Reset(time.Until(due))
		}
		select {
		case <-ctx.Done():
			return
		case p := <-incoming:
			f.push(p)
		case <-timer.C:
		}
		if !deliver(dst, f) {
			return
		}
	}
}

// deliver writes what has arrived and reports whether the flow goes on.
func deliver(dst end, f *flow) bool {
	for {
		p, ok := f.arrival(time.Now())
		if !ok {
			return true
		}
		if len(p.data) == 0 {
			_ = dst.CloseWrite() // fails only if dst is gone already
			return false
		}
		if _, err := dst.Write(p.data); err != nil {
			return false
		}
	}
}

// readPackets ends with an empty packet, whether src closed or was reset.
func readPackets(ctx context.Context, src end, p path, packets chan<- packet) {
	buffer := make([]byte, segmentBytes) // it grows with use, since there may be thousands
	for {
		n, _ := src.Read(buffer[:min(len(buffer), p.packetBytes())]) // a socket returns bytes or an error, never both
		select {
		case <-ctx.Done():
			return
		case packets <- packet{data: bytes.Clone(buffer[:n]), ready: time.Now()}:
		}
		if n == 0 {
			return
		} else if n == len(buffer) && n < p.packetBytes() {
			buffer = make([]byte, p.packetBytes())
		}
	}
}
