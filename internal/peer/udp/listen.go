package udp

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/apernet/quic-go"
)

// pendingMax bounds the connections that belong to no link yet, and so what strangers can make a voter hold. A
// site that finds them all taken keeps to TCP.
const pendingMax = 128

var errCrowded = errors.New("too many handshakes")

// A Listener is a voter's UDP port.
type Listener struct {
	transport *quic.Transport
	listener  *quic.Listener
	rates     *Rates
	pending   chan struct{}
}

// A reservation is one of the pending places. It is in its connection's context.
type reservation struct {
	at      time.Time
	release func()
}

type reservationKey struct{}

// Listen opens the port.
func Listen(addr string, config *tls.Config, rates *Rates) (*Listener, error) {
	socket, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	l := &Listener{rates: rates, pending: make(chan struct{}, pendingMax)}
	l.transport = &quic.Transport{
		Conn: socket, ConnContext: l.reserve,
		// Half the places are for those who can show, in a further round trip, that their address isn't forged.
		VerifySourceAddress: func(net.Addr) bool { return len(l.pending) >= pendingMax/2 },
	}
	if l.listener, err = l.transport.Listen(config, configWith(upWindow, 1)); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return l, nil
}

func (l *Listener) reserve(ctx context.Context, _ *quic.ClientInfo) (context.Context, error) {
	select {
	case l.pending <- struct{}{}:
	default:
		return nil, errCrowded
	}
	release := sync.OnceFunc(func() { <-l.pending })
	context.AfterFunc(ctx, release)
	return context.WithValue(ctx, reservationKey{}, reservation{time.Now(), release}), nil
}

// Serve calls admit for each connection, in a goroutine of its own. When ctx ends it closes them all and the port, and waits for those calls.
func (l *Listener) Serve(ctx context.Context, admit func(*Conn)) {
	var answers sync.WaitGroup
	defer answers.Wait()
	defer l.transport.Conn.Close()
	defer l.transport.Close()
	for q, err := l.listener.Accept(ctx); err == nil; q, err = l.listener.Accept(ctx) {
		answers.Go(func() { l.answer(q, admit) })
	}
}

func (l *Listener) answer(q *quic.Conn, admit func(*Conn)) {
	reserved := q.Context().Value(reservationKey{}).(reservation)
	defer reserved.release()
	roundTrip := time.Since(reserved.at)
	ctx, cancel := context.WithTimeout(q.Context(), 2*handshakeIdleMax)
	defer cancel()
	stream, err := q.AcceptStream(ctx)
	if err != nil {
		_ = q.CloseWithError(0, "") // it never fails
		return
	}
	site := q.ConnectionState().TLS.PeerCertificates[0].RawSubjectPublicKeyInfo
	conn := newConn(q, stream, nil, l.rates, string(site), cautiousGuess, roundTrip)
	if conn.guessed {
		go conn.guessFromUpload(l.rates)
	}
	admit(conn)
}
