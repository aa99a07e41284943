package peer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/proxy"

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
	guests         *Guests
	congestion     string
	direct, paced  *net.Dialer
	proxy          string

	mu      sync.Mutex
	shaking map[string]time.Time // when the running handshake with an address began
	shaken  map[string]time.Time // when one ended well, if lately
}

// Options say how to use the network. Only Linux heeds the last two.
type Options struct {
	Proxy      string // SOCKS5, for peers that are not known to be in this site
	Congestion string // AutoCongestion if empty
	// UplinkKbit is the rate of the site's uplink, if known. Sending a little slower keeps
	// its queue empty, and so the acknowledgements of the download moving.
	UplinkKbit uint32
}

// NewTransport returns a transport.
func NewTransport(id *trust.Identity, o Options) *Transport {
	return &Transport{
		id: id, client: id.ClientTLS(), server: id.ServerTLS(), congestion: cmp.Or(o.Congestion, AutoCongestion),
		direct:  &net.Dialer{KeepAlive: -1, Control: tuner(o.Congestion, 0)}, // heartbeats do that job
		paced:   &net.Dialer{KeepAlive: -1, Control: tuner(o.Congestion, bytesPerSecond(o.UplinkKbit, uplinkPercent))},
		proxy:   o.Proxy,
		shaking: map[string]time.Time{}, shaken: map[string]time.Time{},
	}
}

// Listen opens the port that peers dial. An empty congestion means AutoCongestion.
func Listen(addr, congestion string) (net.Listener, error) {
	cfg := net.ListenConfig{KeepAlive: -1, Control: tuner(congestion, 0)}
	cfg.SetMultipathTCP(false) // its sockets ignore the tuning
	return cfg.Listen(context.Background(), "tcp", addr)
}

// Dial connects to a peer, without the proxy if it is local.
func (t *Transport) Dial(ctx context.Context, addr string, local bool) (_ *Conn, err error) {
	dialed := time.Now()
	raw, pace, err := t.connect(ctx, addr, local)
	if err != nil {
		return nil, err
	}
	if !t.beginHandshake(addr, dialed) {
		raw.Close()
		return nil, ErrSurplus
	}
	defer func() { t.endHandshake(addr, err == nil) }()
	s := &socket{Conn: quiet(raw), starter: newStarter(raw, t.congestion), pace: pace}
	conn := tls.Client(s, t.client)
	if err := handshake(ctx, s, conn); err != nil {
		return nil, err
	}
	if conn.ConnectionState().NegotiatedProtocol == "" {
		return nil, t.hearRange(s, conn)
	}
	return t.newConn(s, conn)
}

func (t *Transport) connect(ctx context.Context, addr string, local bool) (conn net.Conn, p *pace, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectMax)
	defer cancel()
	if local {
		conn, err = t.direct.DialContext(ctx, "tcp", addr)
		return conn, nil, err
	}
	p = &pace{Dialer: t.paced}
	var dialer proxy.Dialer = p
	if t.proxy != "" {
		if dialer, err = proxy.SOCKS5("tcp", t.proxy, nil, p); err != nil {
			return nil, nil, err
		}
	}
	began := time.Now()
	conn, err = dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", addr)
	if err == nil && time.Since(began) >= connectStale {
		time.Sleep(staleGivesWay)
	}
	return conn, p, err
}

// Answer completes a connection that a listener accepted. A guest's it serves to the end,
// and then returns ErrGuest.
func (t *Transport) Answer(ctx context.Context, raw net.Conn) (*Conn, error) {
	s := &socket{Conn: quiet(raw), starter: newStarter(raw, t.congestion)}
	config, theirs := t.sortDialer()
	conn := tls.Server(s, config)
	if err := handshake(ctx, s, conn); err != nil {
		return nil, err
	}
	if theirs.guest {
		t.guests.serve(ctx, s, conn)
		return nil, ErrGuest
	}
	if !theirs.common {
		return nil, t.tellRange(s, conn, theirs)
	}
	return t.newConn(s, conn)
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

func handshake(ctx context.Context, s *socket, conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeMax)
	defer cancel()
	err := conn.HandshakeContext(ctx)
	if err != nil {
		s.Close()
	}
	return err
}

func (t *Transport) newConn(s *socket, conn *tls.Conn) (*Conn, error) {
	holder := t.id.PeerOf(conn.ConnectionState())
	role, err := wire.ParseRole(holder.Role)
	if err != nil {
		s.Close()
		return nil, err
	}
	version := release.LinkOf(conn.ConnectionState().NegotiatedProtocol)
	return &Conn{
		Name: holder.Name, Role: role, Site: holder.Site, Credential: holder.Credential,
		Version: version,
		socket:  s, tls: conn, in: bufio.NewReaderSize(conn, 512),
		encoder: &wire.Encoder{Link: version}, decoder: wire.NewDecoder(),
	}, nil
}

func tuner(congestion string, bytesPerSecond int) func(network, addr string, c syscall.RawConn) error {
	if cmp.Or(congestion, AutoCongestion) == AutoCongestion {
		congestion = bbr
	}
	return func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { tune(fd, congestion, bytesPerSecond) })
	}
}
