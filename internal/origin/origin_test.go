package origin_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/long"
	"emberline/internal/origin"
	"emberline/internal/origin/origintest"
	"emberline/internal/schema"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var authority = must(trust.NewAuthority())

func token(name string, rights trust.Rights) string {
	return must(authority.Token(name, rights, time.Time{}))
}

// A party is a replica as far as signatures go.
type party struct {
	wire.Member
	id     *trust.Identity
	keys   origin.Notary
	signer *origin.Signer
	seq    uint64
}

func enrol(name string, role wire.Role) *party {
	id := must(authority.Enrol(name, role.String()))
	keys := origin.NotaryOf(id)
	return &party{Member: wire.Member{Name: name, Role: role}, id: id, keys: keys, signer: origin.NewSigner(keys, 1, role == wire.Voter)}
}

// standIn is a party that is quick, and the same in every process.
func standIn(name string, role wire.Role) *party {
	keys := origintest.Notary{Name: name, Voter: role == wire.Voter}
	return &party{Member: wire.Member{Name: name, Role: role}, keys: keys, signer: origin.NewSigner(keys, 1, keys.Voter)}
}

// submitAs is submit for a stand-in.
func (p *party) submitAs(name string, count int, stamp bayou.Stamp) []*bayou.Write {
	body := (&booking.Request{Op: booking.Cancel, Booking: "e41:1", By: schema.Author{Name: name}}).Encode()
	return p.sign(body, must(p.signer.Credentials(body, "")), count, stamp)
}

func (p *party) body(token string) string {
	return (&booking.Request{Op: booking.Cancel, Booking: "e41:1", By: p.id.Author(must(p.id.Verify(token)))}).Encode()
}

// submit accepts so many writes at once.
func (p *party) submit(token string, count int, stamp bayou.Stamp) []*bayou.Write {
	body := p.body(token)
	return p.sign(body, must(p.signer.Credentials(body, token)), count, stamp)
}

func (p *party) sign(body string, credentials *bayou.Credentials, count int, stamp bayou.Stamp) (ws []*bayou.Write) {
	for range count {
		p.seq++
		w := &bayou.Write{Name: bayou.Name{Stream: p.signer.Stream(), Seq: p.seq}, Stamp: stamp, ID: fmt.Sprint(p.Name, ":", p.seq), Body: body}
		p.signer.Add(w, credentials)
		ws = append(ws, w)
	}
	p.signer.EndRun()
	return ws
}

// A link is one direction of a far connection.
type link struct {
	*origin.Sender
	*origin.Checker
	encoder wire.Encoder
	decoder wire.Decoder
	bytes   int
}

func connect(from, to *party) *link {
	return &link{
		Sender: origin.NewSender(from.keys, from.Role, to.Role), Checker: origin.NewChecker(to.keys, to.Member, from.Member, func(error) {}),
		encoder: wire.Encoder{Far: true},
	}
}

func (l *link) send(runs ...[]*bayou.Write) []*bayou.Write {
	return l.deliver(l.Prove(wire.Writes(slices.Concat(runs...))))
}

func (l *link) deliver(m wire.Message) []*bayou.Write {
	frame := l.encoder.Encode(m)
	l.bytes += len(frame)
	return must(l.Check(must(l.decoder.Decode(frame)))).(wire.Writes)
}

func expect(t *testing.T, what string, got []*bayou.Write, want ...[]*bayou.Write) {
	t.Helper()
	same := func(a, b *bayou.Write) bool {
		return a.Name == b.Name && a.Stamp == b.Stamp && a.ID == b.ID && a.Body == b.Body
	}
	if all := slices.Concat(want...); !slices.EqualFunc(got, all, same) {
		t.Errorf("%s: %d writes were taken, and they are not the %d expected", what, len(got), len(all))
	}
}

// Whatever one honest replica has taken, the next must take, from any write on and however
// it is cut into messages.
func TestWritesPassAnyLineOfHonestRelays(t *testing.T) {
	tokens := []string{token("e41", trust.Crew), token("desk", trust.Dispatcher)}
	parties := []*party{enrol("a", wire.Laptop), enrol("b", wire.Laptop), enrol("c", wire.Camp), enrol("v", wire.Voter), enrol("w", wire.Voter)}
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		at, held := parties[0], []*bayou.Write(nil)
		for hop := range 6 {
			for i := range 3 {
				held = append(held, at.submit(tokens[rng.IntN(2)], 1+rng.IntN(2)*rng.IntN(300), bayou.Stamp(3*hop+i))...)
			}
			held = held[rng.IntN(3):] // those have been committed
			next := parties[rng.IntN(len(parties))]
			l, got := connect(at, next), []*bayou.Write(nil)
			for rest := held; len(rest) > 0; {
				n, quota := 0, bayou.Quota{Writes: 1 + rng.IntN(400), Bytes: wire.BatchBytesMax}
				for n < len(rest) && quota.Admit(rest[n]) {
					n++
				}
				got, rest = append(got, l.send(rest[:n])...), rest[n:]
			}
			expect(t, fmt.Sprintf("seed %d, from %s to %s", seed, at.Name, next.Name), got, held)
			at, held = next, got
		}
	}
}

func TestOnlyItsOriginTransfersAWarrantToAnotherStream(t *testing.T) {
	p, thief, voter := enrol("a", wire.Laptop), enrol("thief", wire.Laptop), enrol("v", wire.Voter)
	w := p.submit(token("e41", trust.Crew), 1, 1)[0]
	stolen := thief.sign(w.Body, must(thief.signer.Inherit(w)), 1, 1)
	expect(t, "under another key", connect(thief, voter).send(stolen))
	for nonce := range uint64(2) {
		p.signer, p.seq = origin.NewSigner(p.keys, 2+nonce, false), 0
		again := p.sign(w.Body, must(p.signer.Inherit(w)), 1, 1)
		expect(t, "under the same key", connect(p, enrol("c", wire.Camp)).send(again), again)
		w = again[0]
	}
}

func TestThiefLosesOnlyTheStreamThatItMeddlesWith(t *testing.T) {
	crew, desk := token("e41", trust.Crew), token("desk", trust.Dispatcher)
	type scene struct {
		victim, thief *party
		real          []*bayou.Write // the victim's two runs, as the thief holds them
	}
	unwarranted := func(change func(*schema.Author)) func(scene) []*bayou.Write {
		return func(s scene) []*bayou.Write {
			r := booking.Request{Op: booking.Cancel, Booking: "e41:1", By: booking.AuthorOf(s.thief.body(crew))}
			change(&r.By)
			return s.thief.sign(r.Encode(), must(s.thief.signer.Credentials(s.thief.body(crew), crew)), 1, 3)
		}
	}
	attacks := map[string]func(scene) []*bayou.Write{
		"another body":  func(s scene) []*bayou.Write { s.real[0].Body = s.victim.body(crew); return s.real },
		"another id":    func(s scene) []*bayou.Write { s.real[3].ID = "x:1"; return s.real },
		"another stamp": func(s scene) []*bayou.Write { s.real[2].Stamp, s.real[3].Stamp = 9, 9; return s.real },
		"another seq":   func(s scene) []*bayou.Write { s.real[3].Seq++; return s.real[3:] },
		"one left out":  func(s scene) []*bayou.Write { return slices.Delete(s.real, 1, 2) },
		"half a run":    func(s scene) []*bayou.Write { return s.real[:3] },
		"the thief's signature and credentials": func(s scene) []*bayou.Write {
			s.real[0].Seq = 5
			s.thief.signer.Add(s.real[0], s.thief.keys.Vouch(s.real[0].Stream))
			s.thief.signer.EndRun()
			return s.real[:1]
		},
		"a real warrant for the victim's stream": func(s scene) []*bayou.Write {
			body := s.thief.body(crew)
			s.real[0].Body = body
			s.thief.signer.Add(s.real[0], must(s.thief.keys.Warrant(origin.Own{Stream: s.real[0].Stream, Nonce: 1}, booking.AuthorOf(body), crew)))
			s.thief.signer.EndRun()
			return s.real[:1]
		},
		"the victim's credentials for its own stream": func(s scene) []*bayou.Write {
			return s.thief.sign(s.real[0].Body, bayou.NewCredentials(s.thief.signer.Stream(), s.real[0].Proof.Credentials.Text), 1, 3)
		},
		"the victim's warrant in its own credentials": func(s scene) []*bayou.Write {
			head := s.thief.keys.Vouch(0).Text[8:]
			text := s.real[0].Proof.Credentials.Text
			text = text[:8] + head + text[len(s.victim.keys.Vouch(0).Text):]
			return s.thief.sign(s.thief.body(desk), bayou.NewCredentials(s.thief.signer.Stream(), text), 1, 3)
		},
		"another name":      unwarranted(func(a *schema.Author) { a.Name = "desk" }),
		"higher rights":     unwarranted(func(a *schema.Author) { a.Rights = schema.Admin }),
		"another token":     unwarranted(func(a *schema.Author) { a.Token.ID[0]++ }),
		"another replica":   unwarranted(func(a *schema.Author) { a.Via.ID[0]++ }),
		"a later issue":     unwarranted(func(a *schema.Author) { a.Issued++ }),
		"nobody in its own": unwarranted(func(a *schema.Author) { *a = schema.Author{} }),
	}
	for name, attack := range attacks {
		for _, role := range []wire.Role{wire.Laptop, wire.Camp, wire.Voter} {
			s, bystander := scene{victim: enrol("victim", wire.Laptop), thief: enrol("thief", wire.Laptop)}, enrol("bystander", wire.Laptop)
			s.real = append(s.victim.submit(desk, 2, 1), s.victim.submit(desk, 2, 2)...)
			before, after := bystander.submit(crew, 2, 0), bystander.submit(crew, 1, 10)
			l := connect(s.thief, enrol("target", role))
			expect(t, fmt.Sprint(name, ", at a ", role), l.send(before, attack(s), after), before, after)
		}
	}
}

// A relay that took such a run could be made to send a message that the next must refuse.
func TestRelayRefusesRunsThatNoHonestOriginSigns(t *testing.T) {
	crew := token("e41", trust.Crew)
	for name, submit := range map[string]func(*party) []*bayou.Write{
		"too long":   func(p *party) []*bayou.Write { return p.submit(crew, 257, 1) },
		"two stamps": func(p *party) []*bayou.Write { return append(p.submit(crew, 1, 1), p.submit(crew, 1, 2)...) },
	} {
		thief := enrol("thief", wire.Laptop)
		ws := submit(thief)
		ws[len(ws)-2].Proof.Signature = bayou.Signature{}
		expect(t, name, connect(thief, enrol("relay", wire.Camp)).send(ws))
	}
}

func TestTwoVersionsOfAStreamStillReachAVoter(t *testing.T) {
	crew, thief, relay := token("e41", trust.Crew), enrol("thief", wire.Laptop), enrol("relay", wire.Camp)
	first := thief.submit(crew, 2, 1)
	thief.signer, thief.seq = origin.NewSigner(thief.keys, 1, false), 0
	second := thief.submit(crew, 4, 2)
	held := append(connect(thief, relay).send(first), connect(thief, relay).send(second)[2:]...)
	expect(t, "at the voter", connect(relay, enrol("voter", wire.Voter)).send(held), first, second[2:])
}

func TestNobodyIsBelievedAboutASignature(t *testing.T) {
	ws := enrol("victim", wire.Laptop).submit(token("e41", trust.Crew), 1, 1)
	ws[0].ID = "forged:1"
	for _, c := range []struct {
		from, to wire.Role
		site     string
	}{
		{wire.Camp, wire.Laptop, "here"}, {wire.Camp, wire.Laptop, "afar"}, {wire.Laptop, wire.Laptop, "here"},
		{wire.Camp, wire.Camp, "here"}, {wire.Camp, wire.Voter, "here"}, {wire.Voter, wire.Camp, "afar"},
	} {
		from, to := enrol("from", c.from), enrol("to", c.to)
		from.Site, to.Site = c.site, "here"
		l := connect(from, to)
		l.Sender = origin.NewSender(from.keys, wire.Laptop, to.Role) // or a voter would sign for it
		expect(t, fmt.Sprint(c), l.send(ws), nil)
	}
}

// An honest relay may have come by them, and its own writes wait behind.
func TestLinkOutlastsAnyNumberOfStreamsThatFail(t *testing.T) {
	from := standIn("laptop", wire.Laptop)
	l := connect(from, standIn("voter", wire.Voter))
	const messages, streams = 6, 2048
	for message := range messages {
		var ws []*bayou.Write
		for i := range streams {
			forged := standIn(fmt.Sprint(message, "-", i), wire.Laptop).submitAs("e41", 1, 1)[0]
			forged.ID, ws = "forged:1", append(ws, forged)
		}
		expect(t, "forged writes", l.send(ws), nil)
	}
	own := standIn("other", wire.Laptop).submitAs("e41", 1, 2)
	if expect(t, "an honest write", l.send(own), own); l.Refused() != messages*streams {
		t.Errorf("%d streams are counted as refused", l.Refused())
	}
}

func TestLinkOutlastsMoreCredentialsThanItRemembers(t *testing.T) {
	long.Only(t)
	const remembers = 70_000
	from, held := standIn("laptop", wire.Laptop), 0
	l := connect(from, standIn("voter", wire.Voter))
	for message := range remembers / 1000 {
		var ws []*bayou.Write
		for i := range 2000 {
			ws = append(ws, from.submitAs(fmt.Sprint(i, "-", i%9*message), 1, 1)...)
		}
		m := l.Prove(wire.Writes(ws)).(wire.Signed)
		if m.Afresh {
			held = 0
		}
		if held += len(m.Credentials); held > remembers {
			t.Fatalf("the link must remember %d credentials", held)
		}
		expect(t, fmt.Sprint("message ", message), l.deliver(m), ws)
	}
}

func TestALinkThatNeverStartsAfreshIsEnded(t *testing.T) {
	from := standIn("thief", wire.Laptop)
	l := connect(from, standIn("voter", wire.Voter))
	for sent := 0; sent < 2*bayou.ShownBytesMax; {
		var m wire.Signed
		for range 1000 {
			p := bayou.NewCredentials(from.signer.Stream(), fmt.Sprintf("%*d", wire.CredentialsBytesMax, sent))
			m.Credentials, sent = append(m.Credentials, p), sent+len(p.Text)
		}
		if _, err := l.Check(m); err != nil {
			return
		}
	}
	t.Error("it takes credentials without end")
}

// Each pair of a crew and a replica has credentials of its own, and these 5,100 pairs write in turn.
func TestTheBacklogOfManyCrewsHasItsCredentialsOnceAndInShortMessages(t *testing.T) {
	const replicas, crews, rounds = 17, 300, 3
	var tokens []string
	for n := range crews {
		tokens = append(tokens, token(fmt.Sprint("crew-", n), trust.Crew))
	}
	hub := bayou.NewLog(&booking.Rules{}, 1, nil, func() time.Duration { return 0 })
	for r := range replicas {
		laptop := enrol(fmt.Sprint("laptop-", r), wire.Laptop)
		for n := range rounds * crews {
			must(hub.Receive(bayou.NewPeer(), laptop.submit(tokens[n%crews], 1, bayou.Stamp(n+1))))
		}
	}
	l, voter := connect(enrol("server", wire.Camp), enrol("voter", wire.Voter)), bayou.NewPeer()
	credentials, longest := 0, 0
	for offer := hub.Offer(voter, antientropy.OfferQuota); len(offer) > 0; offer = hub.Offer(voter, antientropy.OfferQuota) {
		m := l.Prove(wire.Writes(offer)).(wire.Signed)
		credentials, longest = credentials+len(m.Credentials), max(longest, len(l.encoder.Encode(m)))
	}
	if credentials != replicas*crews || longest > 64<<10 {
		t.Errorf("%d sets of credentials were sent, in messages of up to %d KiB", credentials, longest>>10)
	}
}

// A replica draws a new stream at each start, so its crews need new credentials. Only one signature in those is new.
func TestATokenCrossesALinkOnceHoweverManyStreamsItWritesIn(t *testing.T) {
	const streams, crews, bytesMax = 10, 50, 100
	var tokens []string
	for n := range crews {
		tokens = append(tokens, token(fmt.Sprint("crew-", n), trust.Crew))
	}
	l, sent := connect(enrol("server", wire.Camp), enrol("voter", wire.Voter)), 0
	for n := range 1 + streams {
		laptop := enrol(fmt.Sprint("laptop-", n), wire.Laptop)
		var ws wire.Writes
		for i, crew := range tokens {
			ws = append(ws, laptop.submit(crew, 1, bayou.Stamp(i+1))...)
		}
		m := l.Prove(ws).(wire.Signed)
		if size := len(l.encoder.Encode(wire.Signed{Credentials: m.Credentials})); n > 0 {
			sent += size
		}
	}
	if each := sent / (streams * crews); each > bytesMax {
		t.Errorf("the credentials of a token that had crossed before took %d bytes", each)
	}
}

// counting is a Notary that counts its work.
type counting struct {
	origin.Notary
	examined, verified atomic.Int64
}

func (c *counting) Examine(p *bayou.Credentials) (origin.Mandate, error) {
	c.examined.Add(1)
	m, err := c.Notary.Examine(p)
	signed := m.Signed
	m.Signed = func(chain bayou.Digest, signature bayou.Signature) bool {
		c.verified.Add(1)
		return signed(chain, signature)
	}
	return m, err
}

func TestABacklogThatAllLaptopsSendAtOnceCostsLessThanACheckAWrite(t *testing.T) {
	const laptops, writes = 16, 500
	ws, server := backlog(laptops, writes), enrol("server", wire.Camp)
	work := &counting{Notary: server.keys}
	server.keys = origin.Sharing(work)
	var links sync.WaitGroup
	for n := range laptops {
		l := connect(enrol(fmt.Sprint("relay-", n), wire.Laptop), server)
		links.Go(func() { expect(t, fmt.Sprint("link ", n), l.send(ws), ws) })
	}
	if links.Wait(); work.examined.Load() != laptops || work.verified.Load() != laptops*laptops {
		t.Errorf("%d sets of credentials were examined, and %d signatures verified", work.examined.Load(), work.verified.Load())
	}

	// A good verdict on one link says nothing of another write under that signature.
	forged := *ws[0]
	forged.ID = "another:1"
	expect(t, "a forgery", connect(enrol("thief", wire.Laptop), server).send([]*bayou.Write{&forged}))
}

// backlog returns single writes from the replicas of a camp, in the tentative order.
func backlog(streams, count int) (ws []*bayou.Write) {
	crew, rng := token("e41", trust.Crew), rand.New(rand.NewPCG(1, 2))
	var camp []*party
	for i := range streams {
		camp = append(camp, enrol(fmt.Sprint("laptop-", i), wire.Laptop))
	}
	for i := range count {
		ws = append(ws, camp[rng.IntN(streams)].submit(crew, 1, bayou.Stamp(i))...)
	}
	return ws
}

func TestOneForgeryIsFoundInABacklog(t *testing.T) {
	ws := backlog(3, 300)
	ws[250].ID = "forged:1"
	others := slices.DeleteFunc(slices.Clone(ws), func(w *bayou.Write) bool { return w.Stream == ws[250].Stream })
	expect(t, "at a relay", connect(enrol("thief", wire.Laptop), enrol("relay", wire.Camp)).send(ws), others)
}

const message = 2048

func TestUploadGrowsByLessThanAByteAWrite(t *testing.T) {
	voter := enrol("voter", wire.Voter)
	signed, bare := connect(enrol("server", wire.Camp), voter), connect(voter, voter)
	var grown int
	for ws := range slices.Chunk(backlog(17, 2*message), message) {
		signed.bytes, bare.bytes = 0, 0
		expect(t, "signed", signed.send(ws), bare.send(ws))
		grown = signed.bytes - bare.bytes
		t.Logf("%d bytes more", grown)
	}
	if grown >= message {
		t.Errorf("once the credentials have gone, %d writes take %d bytes more", message, grown)
	}
}

func BenchmarkAccept(b *testing.B) {
	for _, role := range []wire.Role{wire.Laptop, wire.Voter} {
		for _, batch := range []int{1, 256} {
			b.Run(fmt.Sprint(role, "/", batch), func(b *testing.B) {
				p, crew := enrol("origin", role), token("e41", trust.Crew)
				w := p.submit(crew, 1, 1)[0]
				for i := 1; b.Loop(); i++ {
					if p.signer.Add(w, must(p.signer.Credentials(w.Body, crew))); i%batch == 0 {
						p.signer.EndRun()
					}
					w.Seq++
				}
			})
		}
	}
}

// BenchmarkLink proves and checks a backlog on a new link, without encoding it.
func BenchmarkLink(b *testing.B) {
	ws, server := backlog(17, 16*message), enrol("server", wire.Camp)
	server.Site = "here"
	for _, role := range []wire.Role{wire.Voter, wire.Camp, wire.Laptop} {
		b.Run(role.String(), func(b *testing.B) {
			to := enrol("receiver", role)
			to.Site = "here"
			for b.Loop() {
				l := connect(server, to)
				for batch := range slices.Chunk(ws, message) {
					m := l.Prove(wire.Writes(batch)).(wire.Signed)
					m.Writes = make([]*bayou.Write, len(batch))
					for i, w := range batch {
						m.Writes[i] = &bayou.Write{Name: w.Name, Stamp: w.Stamp, ID: w.ID, Body: w.Body}
					}
					must(l.Check(m))
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(ws)), "ns/write")
		})
	}
}

// FuzzCheck starts from real messages. Whatever a relay takes, it must be able to pass on.
func FuzzCheck(f *testing.F) {
	laptop, relay, voter := standIn("laptop", wire.Laptop), standIn("relay", wire.Camp), standIn("voter", wire.Voter)
	ws := append(laptop.submitAs("e41", 2, 1), laptop.submitAs("h7", 1, 2)...)
	for _, l := range []*link{connect(laptop, relay), connect(laptop, voter), connect(voter, relay)} {
		f.Add(wire.NewEncoder().Encode(l.Prove(wire.Writes(ws[:2]))), l.encoder.Encode(l.Prove(wire.Writes(ws[2:]))))
	}
	f.Fuzz(func(t *testing.T, a, b []byte) {
		in, out := connect(laptop, relay), connect(relay, voter)
		for _, frame := range [][]byte{a, b} {
			m, err := in.decoder.Decode(frame)
			if err == nil {
				m, err = in.Check(m)
			}
			if err != nil {
				return
			}
			writes, _ := m.(wire.Writes)
			expect(t, "passed on", out.send(writes), writes)
		}
	})
}

func FuzzExamine(f *testing.F) {
	laptop := enrol("laptop", wire.Laptop)
	real := laptop.submit(token("e41", trust.Crew), 1, 1)[0].Proof.Credentials
	f.Add(real.Text)
	f.Add("\x00\x00\x00\x00\x00\x00\x00\x01\xff\xff")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := laptop.keys.Examine(bayou.NewCredentials(real.ID.Stream, text)); err == nil && text != real.Text {
			t.Errorf("took %q for credentials", text)
		}
	})
}

// A voter that is cut off has signed for the thief's first write. He signs his next, in another
// name, as if it went on from the voter's chain.
func TestAThiefWhoGoesOnFromAVotersChainLeavesNothingThatVotersRefuse(t *testing.T) {
	thief, relay, stranded, voter := enrol("thief", wire.Laptop), enrol("relay", wire.Camp), enrol("v", wire.Voter), enrol("w", wire.Voter)
	held := connect(stranded, relay).send(thief.submit(token("e41", trust.Crew), 1, 1))
	next := thief.submit(token("e42", trust.Crew), 1, 2)[0]
	next.Proof.Before = origin.Extend(held[0].Proof.Before, held[0])
	next.Proof.Signature = thief.keys.Sign(origin.Extend(next.Proof.Before, next))
	held = append(held, connect(thief, relay).send([]*bayou.Write{next})...)
	expect(t, "from the relay to a voter", connect(relay, voter).send(held), held)
}

func TestWithoutATokenAReplicaWritesOnlyAsAKeeper(t *testing.T) {
	act := func(act booking.Act, server bool) booking.Request {
		r := booking.Request{Op: booking.SwitchHold, Hold: &schema.HoldTerms{ID: "ridge"}, IfVersion: "put"}
		if act != 0 {
			r.Keeping = &booking.Keeping{Act: act, Server: server}
		}
		return r
	}
	for name, c := range map[string]struct {
		role   wire.Role
		r      booking.Request
		passes bool
	}{
		"a laptop's answer":               {wire.Laptop, act(booking.Answer, false), true},
		"a server that joins":             {wire.Camp, act(booking.Join, true), true},
		"a laptop that joins as a server": {wire.Laptop, act(booking.Join, true), false},
		"a voter's switch by a server":    {wire.Camp, act(0, false), false},
		"a cancel":                        {wire.Camp, booking.Request{Op: booking.Cancel, Booking: "e41:1"}, false},
	} {
		p := enrol("post", c.role)
		c.r.By = origin.AuthorOf(p.Name, p.id.Credential())
		body := c.r.Encode()
		got := connect(p, enrol("hq", wire.Voter)).send(p.sign(body, must(p.signer.Credentials(body, "")), 1, 1))
		if (len(got) == 1) != c.passes {
			t.Errorf("of %s, %d writes pass", name, len(got))
		}
	}
}
