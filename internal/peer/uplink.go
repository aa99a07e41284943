package peer

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"emberline/internal/peer/uplink"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// A link from a site to a voter runs on an uplink.Stream. The ends agree on that in the
// handshake, by a suffix to the link version's name. Each connection of a stream then begins with a greeting.
const (
	pacedSuffix = "+paced"
	// connsWanted leaves four for chunks. CUBIC takes a satellite's random loss for congestion, and
	// at 1% one connection of it gets a quarter of a VSAT's uplink.
	connsWanted = 5
	thinRate    = 55_000 // bytes a second
)

// ErrJoined means that a connection has become part of a link that was open already.
var ErrJoined = errors.New("it has joined another connection")

// pacedProtocols is release.Protocols, with each paced form ahead of its plain one.
func pacedProtocols() (names []string) {
	for _, name := range release.Protocols() {
		names = append(names, name+pacedSuffix, name)
	}
	return names
}

func isPaced(c proven) bool {
	return isPacedName(c.ConnectionState().NegotiatedProtocol)
}

func isPacedName(protocol string) bool { return strings.HasSuffix(protocol, pacedSuffix) }

func withProtocols(config *tls.Config, names ...string) *tls.Config {
	config = config.Clone()
	config.NextProtos = names
	return config
}

// hasten sends a copy of a beacon past the commits that a slow site has yet to read. They may be
// minutes of work, and its laptops take it for a thief after 20 s without a beacon.
func (c *Conn) hasten(m wire.Message) {
	stream, paced := c.stream.(*uplink.Stream)
	if status, ok := m.(wire.Status); ok && paced && status.Beacon != nil {
		notice, _ := binary.Append(nil, binary.BigEndian, status.Beacon) // its size is fixed
		stream.Notify(notice)
	}
}

// AwaitBeacon returns the next beacon that has passed other messages, or nil if no more will. Receive
// returns it too, in its turn. It may be called alongside that.
func (c *Conn) AwaitBeacon() *wire.Beacon {
	stream, paced := c.stream.(*uplink.Stream)
	if !paced || c.Role != wire.Voter {
		return nil
	}
	b := new(wire.Beacon)
	if _, err := binary.Decode(stream.AwaitNotice(), binary.BigEndian, b); err != nil {
		return nil
	}
	return b
}

// A greeting names a stream, by random bytes of the site's, and gives a connection's number in it.
type greeting struct {
	Stream [16]byte
	Number uint8
}

// A dialedStream is a site's end of a link to a voter.
type dialedStream struct {
	*uplink.Stream
	transport *Transport
	name      [16]byte
	voter     schema.Credential
}

// openStream makes a link of a site's first connection.
func (t *Transport) openStream(number uint8, conn proven, roundTrip time.Duration) (*Conn, dialedStream, error) {
	s := dialedStream{Stream: uplink.Dial(roundTrip, stallMax), transport: t, voter: t.id.PeerOf(conn.ConnectionState()).Credential}
	rand.Read(s.name[:])
	s.join(number, conn)
	c, err := t.newConn(conn, s.Stream)
	return c, s, err
}

// join adds a connection, unless another replica now answers at the address.
func (s dialedStream) join(number uint8, conn proven) {
	if !isPaced(conn) || s.transport.id.PeerOf(conn.ConnectionState()).Credential != s.voter || s.Closed() {
		conn.Close()
		return
	}
	_ = binary.Write(conn, binary.BigEndian, greeting{s.name, number}) // the stream will meet any failure
	s.Add(int(number), conn)
}

// widen gives a stream a connection for its reports once it has a backlog, and more for chunks once it
// has outrun a thin link, whose queue they would only overflow. It works without them, only worse.
func (s dialedStream) widen(ctx context.Context, addr string) {
	join := func(number uint8) {
		if raw, err := s.transport.connect(ctx, addr, false); err == nil {
			if conn := s.transport.secure(raw, tls.Client, s.transport.outward); conn.handshake(ctx) == nil {
				s.join(number, conn)
			}
		}
	}
	if !s.AwaitBacklog() || s.SelfPaced() {
		return
	}
	go join(uplink.ReportsConn)
	if s.AwaitRate(thinRate) && !s.SelfPaced() {
		for number := uint8(uplink.ReportsConn + 1); number < connsWanted; number++ {
			go join(number)
		}
	}
}

// A streamKey names one of the streams that a voter has answered. No other member can join that.
type streamKey struct {
	name   [16]byte
	dialer schema.Credential
}

// admit makes a link of a site's connection, or adds it to the one that it names and returns ErrJoined.
func (t *Transport) admit(conn proven, roundTrip time.Duration) (*Conn, error) {
	var g greeting
	began := time.Now()
	late := time.AfterFunc(handshakeMax, func() { conn.Close() })
	err := binary.Read(conn, binary.BigEndian, &g)
	late.Stop()
	key := streamKey{g.Stream, t.id.PeerOf(conn.ConnectionState()).Credential}
	if err == nil && (g.Number == uplink.FirstConn || g.Number == uplink.SelfPacedConn) {
		stream := uplink.New(roundTrip, stallMax)
		if _, known := t.streams.LoadOrStore(key, stream); !known {
			go func() {
				<-stream.Done()
				t.streams.Delete(key)
			}()
			stream.Add(int(g.Number), conn)
			return t.newConn(conn, stream)
		}
	}
	for ; err == nil && time.Since(began) < handshakeMax; time.Sleep(5*time.Millisecond + time.Since(began)/16) { // it may have overtaken the first
		if stream, ok := t.streams.Load(key); ok {
			stream.(*uplink.Stream).Add(int(g.Number), conn)
			return nil, ErrJoined
		}
	}
	conn.Close()
	return nil, errors.Join(errors.New("a connection names no link to join"), err)
}
