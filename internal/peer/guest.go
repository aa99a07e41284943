package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"time"
)

// guestStayMax is all the time that a guest has after its handshake.
const guestStayMax = 10 * time.Second

// ErrGuest means that a connection was a guest's, and has ended.
var ErrGuest = errors.New("a guest came and went")

// Guests are those who have no certificate yet. They use the peers' port, so that a
// firewall needs no other, and are told apart by the protocol that they ask for in TLS.
type Guests struct {
	Protocol string
	Serve    func(conn io.ReadWriter)
}

// Admit makes Answer serve guests, unless they are nil. It must be called before Answer.
func (t *Transport) Admit(guests *Guests) { t.guests = guests }

// sortDialer returns the settings for one handshake. The very step that waives the
// certificate sets guest, so no connection can have the waiver and become a link.
func (t *Transport) sortDialer() (config *tls.Config, theirs *offer) {
	config, theirs = t.server.Clone(), new(offer)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if s, byTCP := hello.Conn.(*socket); byTCP && slices.ContainsFunc(hello.SupportedProtos, isPacedName) { // a site's, so no voter waits
			s.awaitTurn()
		}
		theirs.at = time.Now()
		if t.guests == nil || !slices.Contains(hello.SupportedProtos, t.guests.Protocol) {
			if theirs.read(hello.SupportedProtos); theirs.common {
				return nil, nil
			}
			return withProtocols(t.server), nil // see version.go
		}
		theirs.guest = true
		open := withProtocols(t.server, t.guests.Protocol)
		open.ClientAuth, open.VerifyConnection = tls.NoClientCert, nil
		return open, nil
	}
	return config, theirs
}

func (g *Guests) serve(ctx context.Context, conn *secured) {
	ctx, cancel := context.WithTimeout(ctx, guestStayMax)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	g.Serve(conn)
}
