package peer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/proxy"

	"emberline/internal/peer/uplink"
	"emberline/internal/release"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

const (
	// connectMax is short because fresh attempts keep coming, and beat an old one's back-off.
	connectMax = 3500 * time.Millisecond
	// Linux starts a connection whose SYN went three times with a window of one packet, not ten.
	// Over a satellite that costs over a second, so such an attempt gives way to the next fresh one.
	connectStale, staleGivesWay = 2 * time.Second, 300 * time.Millisecond

	handshakeMax = 10 * time.Second
	// handshakeHeadStart is how long one handshake with an address keeps others from starting.
	handshakeHeadStart = 2 * time.Second
)

// ErrSurplus means that another attempt at the same address got there first.
var ErrSurplus = errors.New("already connecting")

// A Transport opens connections in one replica's name. It is safe for concurrent use.
type Transport struct {
	id             *trust.Identity
	client, server *tls.Config
	outward        *tls.Config // for dials that may leave the site
	joinable       joinable
	guests         *Guests
	congestion     string
	dialer         *net.Dialer
	proxy          string
	quic           quicUse

	mu      sync.Mutex
	shaking map[string]time.Time // when the running handshake with an address began
	shaken  map[string]time.Time // when one ended well, if lately
}

// Options say how to use the network.
type Options struct {
	Proxy      string // SOCKS5, for peers that are not known to be in this site
	Congestion string // AutoCongestion if empty; only Linux heeds it
	// TCPOnly is for a network that passes UDP but slows it down. It is off because elsewhere it
	// makes a return over a satellite 3 to 10 s longer; see journal/quic.md.
	TCPOnly bool
}

// NewTransport returns a transport.
func NewTransport(id *trust.Identity, o Options) *Transport {
	t := &Transport{
		id: id, client: id.ClientTLS(), server: id.ServerTLS(), congestion: cmp.Or(o.Congestion, AutoCongestion),
		dialer:  &net.Dialer{KeepAlive: -1, Control: tuner(o.Congestion)}, // heartbeats do that job
		proxy:   o.Proxy,
		quic:    quicUse{off: o.TCPOnly, roundTripMin: quicRoundTripMin},
		shaking: map[string]time.Time{}, shaken: map[string]time.Time{},
	}
	if t.outward = t.client; id.Role == trust.Voter {
		t.server.NextProtos = pacedProtocols()
	} else {
		t.outward = withProtocols(t.client, pacedProtocols()...)
	}
	return t
}

// Listen opens the port that peers dial. An empty congestion means AutoCongestion.
func Listen(addr, congestion string) (net.Listener, error) {
	cfg := net.ListenConfig{KeepAlive: -1, Control: tuner(congestion)}
	cfg.SetMultipathTCP(false) // its sockets ignore the tuning
	return cfg.Listen(context.Background(), "tcp", addr)
}

// Dial connects to a peer, without the proxy if it is local.
func (t *Transport) Dial(ctx context.Context, addr string, local bool) (_ *Conn, err error) {
	dialed := time.Now()
	raw, err := t.connect(ctx, addr, local)
	if err != nil {
		return nil, err
	}
	connecting := time.Since(dialed)
	if !t.beginHandshake(addr, dialed) {
		raw.Close()
		return nil, ErrSurplus
	}
	defer func() { t.endHandshake(addr, err == nil) }()
	config := t.outward
	if local {
		config = t.client
	}
	attempt := t.tryQUIC(ctx, raw, local, connecting)
	defer func() { attempt.Abandon() }()
	conn, began := t.secure(raw, tls.Client, config), time.Now()
	if err := conn.handshake(ctx); err != nil {
		return nil, err
	}
	if conn.ConnectionState().NegotiatedProtocol == "" {
		return nil, t.hearRange(conn)
	}
	c, stream, err := t.newConn(conn, uplink.Dial, min(connecting, time.Since(began)))
	if stream != nil {
		t.moveToQUIC(attempt, c, stream, secretOf(conn.Conn))
		attempt = nil
		go t.widen(ctx, addr, c, stream, secretOf(conn.Conn))
	}
	return c, err
}

func (t *Transport) connect(ctx context.Context, addr string, local bool) (conn net.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectMax)
	defer cancel()
	if local {
		return t.dialer.DialContext(ctx, "tcp", addr)
	}
	var dialer proxy.Dialer = t.dialer
	if t.proxy != "" {
		if dialer, err = proxy.SOCKS5("tcp", t.proxy, nil, dialer); err != nil {
			return nil, err
		}
	}
	began := time.Now()
	conn, err = dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", addr)
	if err == nil && time.Since(began) >= connectStale {
		time.Sleep(staleGivesWay)
	}
	return conn, err
}

// secure puts one end of TLS on a connection: tls.Client or tls.Server.
func (t *Transport) secure(raw net.Conn, end func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *secured {
	s := &socket{Conn: quiet(raw)}
	return &secured{Conn: end(s, config), raw: raw, socket: s, starter: newStarter(raw, t.congestion)}
}

// Answer completes a connection that a listener accepted. A guest's it serves to the end,
// and then returns ErrGuest. One that belongs to an open link gives ErrJoined.
func (t *Transport) Answer(ctx context.Context, raw net.Conn) (*Conn, error) {
	config, theirs := t.sortDialer()
	conn := t.secure(raw, tls.Server, config)
	switch err := conn.handshake(ctx); {
	case err != nil:
		return nil, err
	case theirs.guest:
		t.guests.serve(ctx, conn)
		return nil, ErrGuest
	case theirs.joins:
		return nil, t.joinable.admit(conn, t.id.PeerOf(conn.ConnectionState()).Credential)
	case !theirs.common:
		return nil, t.tellRange(conn, theirs)
	}
	c, stream, err := t.newConn(conn, uplink.New, time.Since(theirs.at))
	if stream != nil {
		go t.joinable.offer(streamKey{secretOf(conn.Conn), c.Credential}, stream)
	}
	return c, err
}

// beginHandshake spares a returning link the handshakes of all the attempts that
// were waiting for it.
func (t *Transport) beginHandshake(addr string, dialed time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.shaking[addr]) < handshakeHeadStart || dialed.Before(t.shaken[addr]) {
		return false
	}
	t.shaking[addr] = time.Now()
	return true
}

func (t *Transport) endHandshake(addr string, well bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.shaking, addr)
	maps.DeleteFunc(t.shaken, func(_ string, at time.Time) bool { return time.Since(at) > connectMax })
	if well {
		t.shaken[addr] = time.Now()
	}
}

type streamStarter func(c io.ReadWriteCloser, roundTrip, patience time.Duration) *uplink.Stream

// newConn also returns the uplink stream, if the ends have agreed on one.
func (t *Transport) newConn(conn *secured, start streamStarter, roundTrip time.Duration) (c *Conn, stream *uplink.Stream, err error) {
	holder := t.id.PeerOf(conn.ConnectionState())
	role, err := wire.ParseRole(holder.Role)
	if err != nil {
		conn.Close()
		return nil, nil, err
	}
	protocol, paced := strings.CutSuffix(conn.ConnectionState().NegotiatedProtocol, pacedSuffix)
	version := release.LinkOf(protocol)
	c = &Conn{
		Name: holder.Name, Role: role, Site: holder.Site, Credential: holder.Credential,
		Version: version, stream: conn, encoder: &wire.Encoder{Link: version}, decoder: wire.NewDecoder(),
	}
	wire.Pair(c.encoder, c.decoder)
	if paced {
		stream = start(conn, roundTrip, stallMax)
		c.stream = stream
	} else {
		c.buffers, _ = conn.raw.(*net.TCPConn)
	}
	c.in = bufio.NewReaderSize(c.stream, 512)
	return c, stream, nil
}

func tuner(congestion string) func(network, addr string, c syscall.RawConn) error {
	if cmp.Or(congestion, AutoCongestion) == AutoCongestion {
		congestion = bbr
	}
	return func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { tune(fd, congestion) })
	}
}
