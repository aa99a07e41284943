package peer

import (
	"bufio"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"emberline/internal/wire"
)

// A Prelude carries messages to a peer during the handshake with it, and so before anybody
// knows who that is. They go encrypted, under a random key that is used once. If the handshake
// shows the right peer, a cue inside TLS gives it the key and says where in the stream they
// belong. So they are as secret and as authentic as the rest, and a copy of them is worthless.
//
// A prelude has a TCP connection of its own. On the same one, the end of the handshake would
// queue behind it, for as long as a thin link or slow start takes. And the answerer need
// buffer nothing for a stranger: it leaves that connection unread until the cue.
//
// Each message is encrypted by itself, as a numbered piece, and read as soon as it is there. Read all
// at once, they would commit in a burst that the other camps' connections take seconds to follow.
//
//	on its own connection:   preludeMark, ticket, a frame for each piece, the last with no message
//	the cue, inside TLS:     an empty frame, ticket, key
type Prelude struct {
	conn    net.Conn
	cue     cue
	encoder *wire.Encoder
}

// preludeMark is a byte that neither TLS nor a text protocol begins with.
const preludeMark = 0xeb

// ErrPrelude means that a connection was a prelude's, and has been passed on or given up.
var ErrPrelude = errors.New("it carried a prelude")

// A ticket names a prelude, and is no secret.
type ticket [16]byte

// A cue is a ticket and then an AES-256 key.
type cue [len(ticket{}) + 32]byte

func (c *cue) ticket() ticket { return ticket(c[:]) }

func (c *cue) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(c[len(ticket{}):]) // both fail only for another size of key
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// DialPrelude connects by way of the uplink. The caller must Close the prelude.
func (t *Transport) DialPrelude(ctx context.Context, addr string) (*Prelude, error) {
	conn, _, err := t.connect(ctx, addr, false)
	if err != nil {
		return nil, err
	}
	p := &Prelude{conn: conn, encoder: wire.NewEncoder()}
	p.encoder.Far = true
	rand.Read(p.cue[:])
	return p, nil
}

// Encode returns the bytes to Send for all of the prelude's messages.
func (p *Prelude) Encode(messages []wire.Message) []byte {
	ticket, aead := p.cue.ticket(), p.cue.cipher()
	buf := append([]byte{preludeMark}, ticket[:]...)
	for i, m := range messages {
		buf = appendFrame(buf, aead.Seal(nil, nil, appendFrame(nil, p.encoder.Encode(m)), pieceNumber(i)))
	}
	return appendFrame(buf, aead.Seal(nil, nil, nil, pieceNumber(len(messages))))
}

func pieceNumber(i int) []byte { return binary.AppendUvarint(nil, uint64(i)) }

// Send writes what Encode returned.
func (p *Prelude) Send(buf []byte) error {
	if err := p.conn.SetWriteDeadline(time.Now().Add(stallMax)); err != nil {
		return err
	}
	_, err := p.conn.Write(buf)
	return err
}

// Close lets what has been sent go on its way.
func (p *Prelude) Close() error { return p.conn.Close() }

// Cue returns the bytes to Send that let the peer read an encoded prelude. The connection goes on
// with the prelude's dictionaries, so it must not have encoded any writes or commits itself.
func (c *Conn) Cue(p *Prelude) []byte {
	c.encoder = p.encoder
	return append(appendFrame(nil, nil), p.cue[:]...)
}

// keepPrelude hands the connection to the link that brings its ticket, or closes it when ctx ends.
func (t *Transport) keepPrelude(ctx context.Context, s *socket) {
	var head [1 + len(ticket{})]byte
	if s.readFirst(ctx, head[:]) != nil {
		return
	}
	handover, leave := t.meet(ticket(head[1:]))
	defer leave()
	select {
	case handover <- s:
	case <-ctx.Done():
		s.Close()
	}
}

// meet returns the channel on which a prelude and its link find each other. Either may come first.
func (t *Transport) meet(at ticket) (handover chan *socket, leave func()) {
	place, _ := t.meetings.LoadOrStore(at, make(chan *socket))
	return place.(chan *socket), func() { t.meetings.CompareAndDelete(at, place) }
}

// followCue reads the rest of a cue, and puts its prelude's frames next in the stream.
func (c *Conn) followCue() error {
	fetch := c.fetchPrelude
	if c.fetchPrelude = nil; fetch == nil {
		return errors.New("a link has one prelude at most")
	}
	var cue cue
	if _, err := io.ReadFull(c.in, cue[:]); err != nil {
		return err
	}
	makeRoom(c.socket.Conn) // or the link's own slow start would stop while it is left unread
	s, err := fetch(cue.ticket())
	if err != nil {
		return fmt.Errorf("prelude: %w", err)
	}
	pieces := &preludeReader{socket: s, in: bufio.NewReader(s), aead: cue.cipher()}
	c.in = bufio.NewReaderSize(io.MultiReader(pieces, c.in), c.in.Size())
	return nil
}

// fetchPrelude waits for the connection under a ticket, and closes it when ctx ends.
func (t *Transport) fetchPrelude(ctx context.Context, at ticket) (*socket, error) {
	handover, leave := t.meet(at)
	defer leave()
	select {
	case s := <-handover:
		context.AfterFunc(ctx, func() { s.Close() })
		s.silence.Store(int64(handshakeMax))
		return s, nil
	case <-time.After(handshakeMax):
		return nil, errors.New("it never came")
	case <-ctx.Done():
		return nil, net.ErrClosed
	}
}

// A preludeReader decrypts a prelude. Only its last piece ends it well: otherwise whoever cut that
// connection could leave a hole in the link's stream.
type preludeReader struct {
	socket *socket
	in     *bufio.Reader
	aead   cipher.AEAD
	pieces int
	unread []byte
}

func (r *preludeReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		piece, err := readFrame(r.in)
		if err == nil {
			piece, err = r.aead.Open(piece[:0], nil, piece, pieceNumber(r.pieces))
		}
		if err != nil {
			return 0, fmt.Errorf("prelude: %w", err) // wrapped, an EOF is not the end of a MultiReader's part
		}
		if len(piece) == 0 {
			r.socket.Close()
			return 0, io.EOF
		}
		r.pieces, r.unread = r.pieces+1, piece
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
