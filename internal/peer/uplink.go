package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"emberline/internal/peer/uplink"
	"emberline/internal/release"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// A link from a site to a voter runs on an uplink.Stream. The ends agree on that in the
// handshake, by a suffix to the link version's name.
const (
	pacedSuffix = "+paced"
	// joinProtocol marks a further connection of a stream. Its first bytes are the stream's key and its own number.
	joinProtocol = "emberline-join"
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

// A streamKey is known to both ends of a stream's first connection, and to nobody else.
type streamKey struct {
	secret [16]byte
	dialer state.Credential
}

func secretOf(conn *tls.Conn) [16]byte {
	state := conn.ConnectionState()
	secret, _ := state.ExportKeyingMaterial("EXPORTER-"+joinProtocol, nil, 16) // TLS 1.3 always can
	return [16]byte(secret)
}

// widen gives a stream a connection for its reports once it has a backlog, and more for chunks once it
// has outrun a thin link, whose queue they would only overflow. It works without them, only worse.
func (t *Transport) widen(ctx context.Context, addr string, c *Conn, stream *uplink.Stream, secret [16]byte) {
	join := func(number int) {
		if conn, err := t.dialJoin(ctx, addr, c.Credential, append(secret[:], byte(number))); err == nil {
			stream.Add(number, conn)
		}
	}
	if !stream.AwaitBacklog() || stream.SelfPaced() {
		return
	}
	go join(uplink.ReportsConn)
	if stream.AwaitRate(thinRate) && !stream.SelfPaced() {
		for number := uplink.ReportsConn + 1; number < connsWanted; number++ {
			go join(number)
		}
	}
}

func (t *Transport) dialJoin(ctx context.Context, addr string, voter state.Credential, greeting []byte) (*secured, error) {
	raw, err := t.connect(ctx, addr, false)
	if err != nil {
		return nil, err
	}
	conn := t.secure(raw, tls.Client, withProtocols(t.client, joinProtocol))
	if err = conn.handshake(ctx); err != nil {
		return nil, err
	}
	if t.id.PeerOf(conn.ConnectionState()).Credential != voter {
		err = fmt.Errorf("another replica now answers at %s", addr)
	} else {
		_, err = conn.Write(greeting)
	}
	if err != nil {
		conn.Close()
	}
	return conn, err
}

// joinable are the streams that a voter has answered, while they last.
type joinable struct{ streams sync.Map }

func (j *joinable) offer(key streamKey, stream *uplink.Stream) {
	j.streams.Store(key, stream)
	<-stream.Done()
	j.streams.Delete(key)
}

// admit adds a connection to the stream that it names. It may have overtaken that stream's handshake.
func (j *joinable) admit(conn io.ReadWriteCloser, dialer state.Credential) error {
	var greeting [17]byte
	began := time.Now()
	late := time.AfterFunc(handshakeMax, func() { conn.Close() })
	_, err := io.ReadFull(conn, greeting[:])
	for late.Stop(); err == nil && time.Since(began) < handshakeMax; time.Sleep(5*time.Millisecond + time.Since(began)/16) {
		if stream, ok := j.streams.Load(streamKey{[16]byte(greeting[:]), dialer}); ok {
			stream.(*uplink.Stream).Add(int(greeting[16]), conn)
			return ErrJoined
		}
	}
	conn.Close()
	return errors.Join(errors.New("a connection names no link to join"), err)
}
