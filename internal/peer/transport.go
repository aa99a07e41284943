package peer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/proxy"

	"emberline/internal/release"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

const handshakeMax = 10 * time.Second

// A Transport opens connections in one replica's name. It is safe for concurrent use.
type Transport struct {
	id             *trust.Identity
	client, server *tls.Config
	outward        *tls.Config // for dials that may leave the site
	streams        sync.Map    // those that a voter has answered, by streamKey, while they last
	patient        sync.Map    // the addresses for which an attempt is waiting for patientMax
	garbled        sync.Map    // when each peer last said that it could not read a frame
	guests         *Guests
	congestion     string
	dialer         *net.Dialer
	proxy          string
	far            proxy.ContextDialer
	quic           quicUse
	visits         visits

	mu      sync.Mutex
	shaking map[string]time.Time // when the running handshake with an address began
	shaken  map[string]time.Time // when one ended well, if lately
	crowded map[string]time.Time // until when none is to begin
}

// Options say how to use the network.
type Options struct {
	Proxy      string // SOCKS5, for peers that are not known to be in this site
	Congestion string // AutoCongestion if empty; only Linux heeds it
	// TCPOnly is for a network that passes UDP but slows it down. It is off because elsewhere it
	// makes a return over a satellite 3 to 10 s longer; see journal/quic.md.
	TCPOnly bool
	// Far, if set, makes the TCP connections that would go by the proxy.
	Far proxy.ContextDialer
}

// NewTransport returns a transport.
func NewTransport(id *trust.Identity, o Options) *Transport {
	t := &Transport{
		id: id, client: id.ClientTLS(), server: id.ServerTLS(), congestion: cmp.Or(o.Congestion, AutoCongestion),
		dialer:  &net.Dialer{KeepAlive: -1, Control: tuner(o.Congestion)}, // heartbeats do that job
		proxy:   o.Proxy,
		far:     o.Far,
		quic:    quicUse{off: o.TCPOnly, roundTripMin: quicRoundTripMin},
		shaking: map[string]time.Time{}, shaken: map[string]time.Time{}, crowded: map[string]time.Time{},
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
	case !theirs.common:
		return nil, t.tellRange(conn, theirs)
	case isPaced(conn):
		return t.admit(conn, time.Since(theirs.at))
	}
	return t.plainConn(conn)
}

// A proven connection has been through TLS's handshake, on TCP or in QUIC.
type proven interface {
	io.ReadWriteCloser
	ConnectionState() tls.ConnectionState
}

func (t *Transport) plainConn(conn *secured) (*Conn, error) {
	c, err := t.newConn(conn, conn)
	if err == nil {
		c.buffers, _ = conn.raw.(*net.TCPConn)
		c.RoundTrip = conn.roundTrip()
	}
	return c, err
}

// newConn returns a link on a stream, to the peer of one of its connections.
func (t *Transport) newConn(to proven, on stream) (*Conn, error) {
	holder := t.id.PeerOf(to.ConnectionState())
	role, err := wire.ParseRole(holder.Role)
	if err != nil {
		on.Close()
		return nil, err
	}
	version := release.LinkOf(strings.TrimSuffix(to.ConnectionState().NegotiatedProtocol, pacedSuffix))
	c := &Conn{
		Name: holder.Name, Role: role, Site: holder.Site, Credential: holder.Credential,
		Version: version, stream: on, in: bufio.NewReaderSize(on, 512), encoder: &wire.Encoder{Link: version}, decoder: wire.NewDecoder(),
	}
	wire.Pair(c.encoder, c.decoder)
	return c, nil
}

func tuner(congestion string) func(network, addr string, c syscall.RawConn) error {
	if cmp.Or(congestion, AutoCongestion) == AutoCongestion {
		congestion = bbr
	}
	return func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { tune(fd, congestion) })
	}
}
