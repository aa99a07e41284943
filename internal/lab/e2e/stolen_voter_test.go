package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/origin"
	"emberline/internal/peer"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A formerVoter is a voter's key that has no seat.
type formerVoter struct {
	*lab
	id *trust.Identity
}

func (l *lab) newFormerVoter() formerVoter {
	id, err := l.authority().Enrol("former", trust.Voter)
	l.must(err)
	return formerVoter{l, id}
}

// vouch returns a write as a laptop holds it after getting it from the voter.
func (v formerVoter) vouch(w bayou.Write) *bayou.Write {
	keys := origin.NotaryOf(v.id)
	w.Proof = nil
	sent := origin.NewSender(keys, wire.Voter, wire.Laptop).Prove(wire.Writes{&w})
	m, err := origin.NewChecker(keys, wire.Member{Role: wire.Laptop}, wire.Member{Role: wire.Voter}, v.must).Check(sent)
	v.must(err)
	return m.(wire.Writes)[0]
}

func (v formerVoter) revoke(id string, issued bool) {
	office := v.at("voter-1")
	v.submit(office, client.Write{ID: id, Revoke: &client.Revoke{Replica: v.id.KeyID().String(), Issued: issued}})
	v.final(office, id)
}

func TestStolenVotersKeyVouchesForNothingThroughALaptop(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	voter, thief := l.newFormerVoter(), l.newForger("thief")
	asAdmin := func(id string) *bayou.Write {
		body := cancelBy(schema.Author{Name: "ada", Rights: schema.Admin}, "nothing:1")
		return voter.vouch(bayou.Write{Name: bayou.Name{Stream: bayou.Stream(rand.Uint64()), Seq: 1}, Stamp: 1, ID: id, Body: body})
	}
	voter.revoke("admin:1", false)
	thief.link("voter-1", wire.Writes{asAdmin("vouched:1")})
	l.awaitWrite("voter-1", "vouched:1") // what it has signed stays good, so far

	voter.revoke("admin:2", true)
	l.settle()
	for _, name := range l.running() {
		thief.begin(rand.Uint64())
		thief.link(name, wire.Writes{asAdmin("forged:1"), thief.next("after:"+name, 2)})
		l.awaitWrite(name, "after:"+name)
		l.expectNoWrite(name, "forged:1", "a stolen voter's word")
	}
}

// The thief has only the voter's disk, and reaches the honest server of a camp that has not heard.
func TestStolenVotersKeyVouchesForNothingThroughACutOffServer(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	voter, courier := l.newFormerVoter(), l.newForger("courier")
	l.must(l.Cut("camp-1"))
	voter.revoke("admin:1", true)
	archive := booking.Request{Op: booking.Archive, Before: schema.MinuteMax - 1, By: schema.Author{Name: "ada", Rights: schema.Admin}}
	courier.link(campServer, wire.Writes{voter.vouch(bayou.Write{Name: bayou.Name{Stream: 7, Seq: 1}, Stamp: 1, ID: "forged:1", Body: archive.Encode()})})
	l.awaitWrite(campLaptop, "forged:1")
	l.submit(l.at(campLaptop), cancelOf("e41:1", "nothing:1"))

	l.must(l.Heal("camp-1"))
	l.final(l.at(campLaptop), "e41:1")
	l.expectNoWrite("voter-1", "forged:1", "a stolen voter's word")
	l.settle() // so the camp has dropped it
	l.submit(l.at(campLaptop), bookTender("e41:2"))
	l.expect(l.final(l.at(campLaptop), "e41:2"), "committed booked T-14/0")
}

// tell links to a voter as a voter, and so needs no signatures.
func (v formerVoter) tell(addr string, writes wire.Writes) {
	conn, err := peer.NewTransport(v.id, peer.Options{}).Dial(v.t.Context(), addr, true)
	v.must(err)
	v.t.Cleanup(func() { conn.Close() })
	self := wire.Member{Name: v.id.Name, Role: wire.Voter, Site: "nowhere"}
	v.must(conn.Send(conn.Encode([]wire.Message{wire.Hello{Build: release.This(), Self: self}, wire.Have{}, writes})))
}

// The thief reaches a voter that has not heard, both through a laptop and by himself. That voter
// restarts, and passes his writes on to a laptop, which is the first to return.
func TestStolenVotersKeyVouchesForNothingThroughACutOffVoter(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 3})
	voter, courier, site := l.newFormerVoter(), l.newForger("courier"), l.replica("voter-3").Site
	l.awaitSaved("voter-3")
	l.must(l.Cut(site))
	voter.revoke("admin:1", true)
	forged := func(stream bayou.Stream) bayou.Write {
		body := cancelBy(schema.Author{Name: "ada", Rights: schema.Admin}, "nothing:1")
		return bayou.Write{Name: bayou.Name{Stream: stream, Seq: 1}, Stamp: 1, ID: fmt.Sprintf("forged:%d", stream), Body: body}
	}
	courier.link("voter-3", wire.Writes{voter.vouch(forged(1))})
	l.awaitWrite("voter-3", "forged:1")
	voter.tell(l.replica("voter-3").Peer, wire.Writes{new(forged(2))})
	l.awaitWrite("voter-3", "forged:2")
	l.submit(l.at("voter-3"), cancelOf("e41:1", "nothing:1")) // which also saves them
	l.must(l.Kill("voter-3"))
	l.start("voter-3")
	time.Sleep(10 * time.Second) // only then does a voter give up on the primary, and pass writes on
	passedOn := courier.overhear("voter-3")
	courier.link("voter-1", wire.Writes{passedOn, courier.next("after:1", 2)})
	l.awaitWrite("voter-1", "after:1")
	l.expectNoWrite("voter-1", passedOn.ID, "a laptop has brought it")

	l.must(l.Heal(site))
	l.awaitWrite("voter-1", "e41:1")
	l.settle()
	for _, name := range l.running() {
		l.expectNoWrite(name, "forged:1", "a stolen voter's signature")
		l.expectNoWrite(name, "forged:2", "a stolen voter's bare word")
	}
}

// The server tells the write's origin that it has it, and the voter refuses that copy.
func TestHonestWriteGetsPastAServerThatHasItFromAStolenVoter(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	voter, courier := l.newFormerVoter(), l.newForger("courier")
	l.awaitSaved(campServer)
	l.must(errors.Join(l.Cut("camp-1"), l.Kill(campServer)))
	writes := bookFlights("e41", 2)
	l.submit(l.at(campLaptop), writes[0])
	vouched := voter.vouch(*courier.overhear(campLaptop))
	l.must(l.Kill(campLaptop))
	l.start(campServer)
	courier.link(campServer, wire.Writes{vouched})
	l.awaitWrite(campServer, writes[0].ID)
	l.start(campLaptop)
	l.submit(l.at(campLaptop), writes[1])

	voter.revoke("admin:1", true)
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(writes...)
}

// The laptop that will hold the uplink has another's write only as the voter signed it.
func TestHonestWriteGetsRoundARelayThatHasItFromAStolenVoter(t *testing.T) {
	const relay, author = "camp-1-laptop-1", "camp-1-laptop-2"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 2})
	voter, courier := l.newFormerVoter(), l.newForger("courier")
	l.awaitSaved(relay) // it must serve reads after the crash, with nobody to catch up from
	l.must(errors.Join(l.Cut("camp-1"), l.Kill(campServer), l.Kill(relay)))
	writes := bookFlights("e41", 2)
	l.submit(l.at(author), writes[0])
	vouched := voter.vouch(*courier.overhear(author))
	l.must(l.Kill(author))
	l.start(relay)
	courier.link(relay, wire.Writes{vouched})
	l.awaitWrite(relay, writes[0].ID)
	l.start(author)
	l.awaitLinked(author, relay, true)
	l.submit(l.at(author), writes[1])

	voter.revoke("admin:1", true)
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(writes...)
}
