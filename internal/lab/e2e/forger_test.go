package e2e

import (
	"math/rand/v2"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/origin"
	"emberline/internal/peer"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A forger is a laptop of camp-1 whose program is the test. It has a crew's token.
type forger struct {
	*lab
	id     *trust.Identity
	keys   origin.Notary
	token  string
	author schema.Author

	nonce  uint64
	signer *origin.Signer
	seq    uint64
}

func (l *lab) newForger(name string) *forger {
	return l.forgerWith(l.laptopKey(name), l.issue(name, trust.Crew).token)
}

// forgeRevocation hands a replica the revocation of a key, as from a thief who has an administrator's token and a program of his own.
// The API would refuse that of a voter. It returns the write's id.
func (l *lab) forgeRevocation(authority *trust.Authority, token, key, addr string) string {
	id, err := authority.Enrol("forger", trust.Laptop)
	l.must(err)
	f := l.forgerWith(id, token)
	target, _ := schema.ParseKeyID(key)
	body := (&booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: target}, By: f.author}).Encode()
	f.linkAt(addr, wire.Writes{f.sign(f.draft("forged:1", 1, body), f.credentials())})
	return "forged:1"
}

func (l *lab) forgerWith(id *trust.Identity, token string) *forger {
	f := &forger{lab: l, id: id, token: token}
	caller, err := f.id.Verify(f.token)
	l.must(err)
	f.keys, f.author = origin.NotaryOf(f.id), f.id.Author(caller)
	f.begin(rand.Uint64())
	return f
}

func (f *forger) begin(nonce uint64) {
	f.nonce, f.signer, f.seq = nonce, origin.NewSigner(f.keys, nonce, false), 0
}

func cancelBy(author schema.Author, target string) string {
	return (&booking.Request{Op: booking.Cancel, Booking: target, By: author}).Encode()
}

func (f *forger) credentials() *bayou.Credentials {
	p, err := f.signer.Credentials(cancelBy(f.author, "nothing:1"), f.token)
	f.must(err)
	return p
}

func (f *forger) sign(w *bayou.Write, credentials *bayou.Credentials) *bayou.Write {
	f.signer.Add(w, credentials)
	f.signer.EndRun()
	return w
}

// next returns the next write of its own stream, as an honest program would make it.
func (f *forger) next(id string, stamp bayou.Stamp) *bayou.Write {
	return f.sign(f.draft(id, stamp, cancelBy(f.author, "nothing:1")), f.credentials())
}

func (f *forger) draft(id string, stamp bayou.Stamp, body string) *bayou.Write {
	f.seq++
	return &bayou.Write{Name: bayou.Name{Stream: f.signer.Stream(), Seq: f.seq}, Stamp: stamp, ID: id, Body: body}
}

func (f *forger) hello() wire.Hello {
	return wire.Hello{Build: release.This(), Self: wire.Member{Name: f.id.Name, Role: wire.Laptop, Site: "camp-1"}}
}

// link sends messages on a new link, which stays open until the test ends or the next is made.
func (f *forger) link(name string, messages ...wire.Message) *peer.Conn {
	return f.linkAt(f.replica(name).Peer, messages...)
}

func (f *forger) linkAt(addr string, messages ...wire.Message) *peer.Conn {
	transport := peer.NewTransport(f.id, peer.Options{})
	conn, err := transport.Dial(f.t.Context(), addr, true)
	f.must(err)
	f.t.Cleanup(func() { conn.Close() })
	sender := origin.NewSender(f.keys, wire.Laptop, conn.Role)
	messages = append([]wire.Message{f.hello(), wire.Have{}}, messages...)
	for i, m := range messages {
		messages[i] = sender.Prove(m)
	}
	f.must(conn.Send(conn.Encode(messages)))
	return conn
}

// overhear returns a replica's one tentative write, with its proof.
func (f *forger) overhear(name string) *bayou.Write {
	conn := f.link(name)
	conn.SetSilence(patience)
	checker := origin.NewChecker(f.keys, f.hello().Self, wire.Member{Role: conn.Role}, f.must)
	for {
		m, _, err := conn.Receive()
		f.must(err)
		m, err = checker.Check(m)
		f.must(err)
		if writes, ok := m.(wire.Writes); ok {
			return writes[0]
		}
	}
}
