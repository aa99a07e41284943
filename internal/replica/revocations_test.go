package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/origin"
	"emberline/internal/origin/origintest"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/store/storetest"
	"emberline/internal/wire"
)

func holder(name string, rights schema.Rights) schema.Author {
	return schema.Author{Name: name, Rights: rights, Token: schema.Credential{ID: keyOf("token of " + name)}}
}

// revokeToken has an administrator revoke somebody's token at this replica.
func (g *rig) revokeToken(by, whose string) {
	r := booking.Request{Op: booking.Revoke, By: holder(by, schema.Admin), Revocation: schema.Revocation{Token: holder(whose, 0).Token.ID}}
	r.By.Via = g.Credential
	g.submit(new(Session), Submission{ID: by + ":" + whose, Body: r.Encode(), Token: "shown"})
}

func (g *rig) bars(name string) bool { return g.db.revocations.Barred().Token(holder(name, 0)) }

func (n *network) expectBarred(name string, barred bool, at ...string) {
	n.t.Helper()
	for _, m := range at {
		if n.machine(m).bars(name) != barred {
			n.t.Errorf("at %s, %s is barred: %t", m, name, !barred)
		}
	}
}

const twoCamps = "hq voter office\nserver camp ridge\ne41 laptop ridge\nvalley camp valley\ne52 laptop valley\n"

func TestAFinalRevocationReachesALaptopThatIsLowOnDiskThroughItsServer(t *testing.T) {
	t.Parallel()
	n := founded(t, twoCamps)
	n.mustCommit(n.machine("e41"), "e41:1")
	n.run(10 * time.Second)
	laptop, hq := n.machine("e41"), n.machine("hq")
	laptop.db.setSpace(flush.Low)
	n.run(5 * time.Second)
	head := laptop.db.head()
	hq.revokeToken("ada", "dana")
	laptop.revokeToken("dana", "crew")
	n.run(5 * time.Second)
	n.expectBarred("dana", true, "e41")
	if n.expectBarred("crew", false, "e41", "server", "hq"); laptop.db.head() != head {
		t.Error("the laptop has taken commits")
	}
}

func TestATentativeRevocationPassesWhereNoWritesDo(t *testing.T) {
	t.Parallel()
	n := founded(t, twoCamps)
	n.mustCommit(n.machine("e41"), "e41:1")
	n.run(10 * time.Second)
	n.cut(true, "office", "ridge", "valley")
	n.cut(true, "ridge", "valley")
	laptop := n.machine("e41")
	for i := 0; !laptop.laden(); i++ {
		long := booking.Request{Op: booking.Cancel, Booking: strings.Repeat("b", 100) + ":1", Note: strings.Repeat("n", booking.NoteMax)}
		laptop.submit(new(Session), Submission{ID: fmt.Sprint("crew:", i+1), Body: long.Encode()})
	}
	n.machine("e52").db.setSpace(flush.Low)
	n.run(30 * time.Second)
	laptop.revokeToken("ada", "dana")
	n.cut(false, "ridge", "valley")
	n.run(time.Minute)
	if n.expectBarred("dana", true, "server", "valley", "e52"); n.machine("valley").db.log.Uncommitted() != 0 {
		t.Error("the camps have traded writes")
	}
	n.cut(false, "office", "ridge", "valley")
	n.run(2 * time.Minute)
	for _, m := range n.hosts {
		if b := m.db.revocations.Barred(); len(b.Final()) != 1 || len(b.Tentative()) != 0 || len(b.Kept().Notices) != 1 {
			t.Errorf("in the end %s has %v, %v and %d notices", m.name, b.Final(), b.Tentative(), len(b.Kept().Notices))
		}
	}
}

// The replica has lost the file beside its key too, so it can't know that dana is revoked.
func TestAReplicaThatIsBehindItsMarkOnlyPassesOnItsClientsRevocations(t *testing.T) {
	t.Parallel()
	n := founded(t, "hq voter office\nserver camp ridge\n")
	hq, server := n.machine("hq"), n.machine("server")
	n.mustCommit(server, "e41:1")
	hq.revokeToken("ada", "dana")
	n.run(10 * time.Second)
	n.cut(true, "office", "ridge")
	n.crash(server)
	server.cfg.Mark, server.tailDisk, server.historyDisk = server.db.mark.Mark(), storetest.Memory{}, storetest.Memory{}
	n.start(server)
	n.run(time.Second)
	server.revokeToken("dana", "crew")
	server.revokeToken("ada", "lost")
	for range 2 {
		n.run(20 * time.Second)
		n.expectBarred("crew", false, "server")
		n.crash(server)
		n.start(server)
	}
	n.cut(false, "office", "ridge")
	n.run(time.Minute)
	n.expectBarred("crew", false, "server", "hq")
	n.expectBarred("lost", true, "server", "hq")
}

// noticeBy returns a notice that revokes somebody's token.
func noticeBy(signer origintest.Notary, under *bayou.Credentials, final bool, by, whose string) wire.Revocations {
	r := schema.Revoked{ID: by + ":" + whose, By: by, Revocation: schema.Revocation{Token: holder(whose, 0).Token.ID}}
	m := wire.Revocations{Final: final, Rows: wire.AppendRevoked(nil, r), Stream: under.ID.Stream, Credentials: []byte(under.Text)}
	m.Signature = signer.Sign(m.Statement())
	return m
}

func TestANoticeNeedsAVoterOrAnAdministratorBehindIt(t *testing.T) {
	laptop, voter := origintest.Notary{Name: thief.Name}, origintest.Notary{Name: office.Name, Voter: true}
	warrant := func(rights schema.Rights) *bayou.Credentials {
		return must(laptop.Warrant(origin.Own{Stream: laptop.Stream(1), Nonce: 1}, holder("dana", rights), ""))
	}
	altered, promoted := noticeBy(voter, voter.Vouch(0), true, "ada", "lost"), noticeBy(laptop, warrant(schema.Admin), false, "dana", "crew")
	altered.Rows, promoted.Final = promoted.Rows, true
	for name, m := range map[string]wire.Revocations{
		"a crew's": noticeBy(laptop, warrant(schema.Crew), false, "dana", "crew"), "in another's name": noticeBy(laptop, warrant(schema.Admin), false, "ada", "crew"),
		"final by a laptop": noticeBy(laptop, warrant(schema.Admin), true, "dana", "crew"), "made final": promoted,
		"under a voter's credentials": noticeBy(laptop, voter.Vouch(0), true, "ada", "crew"), "altered": altered,
	} {
		if g := newLaptop(t); g.deliver(g.greeted(thief), m) == nil || g.bars("crew") {
			t.Errorf("%s is taken", name)
		}
	}
	g := newLaptop(t)
	l, danas := g.greeted(thief), noticeBy(laptop, warrant(schema.Admin), false, "dana", "crew")
	if g.say(l, danas); !g.bars("crew") {
		t.Error("an administrator's is not taken")
	}
	if g.say(l, noticeBy(voter, voter.Vouch(0), true, "ada", "dana"), danas); g.bars("crew") {
		t.Error("it outlasts that administrator")
	}
	g.cfg.Revoked = g.db.revocations.Barred().Kept()
	if g.restart(); !g.bars("dana") || g.bars("crew") {
		t.Errorf("after a restart it has %v", g.cfg.Revoked)
	}
}

func TestWhatAStolenVoterHasSignedEndsWithItsRevocation(t *testing.T) {
	stolen := origintest.Notary{Name: "stolen", Voter: true}
	g, primary, forged := newLaptop(t), newTestPrimary(), noticeBy(stolen, stolen.Vouch(0), true, "ada", "crew")
	l := g.say(g.greeted(thief), forged)
	primary.Accept("ada:1", byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf("stolen")}}), time.Unix(1e9, 0))
	if !g.bars("crew") {
		t.Fatal("a voter's word is not taken")
	}
	g.commit(primary.commitAll()[0])
	if g.say(l, forged); g.bars("crew") || len(g.db.revocations.Barred().Final()) != 1 {
		t.Errorf("it has %v", g.db.revocations.Barred().Final())
	}
}

func TestAPeerIsSentOnlyTheNoticesThatItLacks(t *testing.T) {
	voter, g := origintest.Notary{Name: office.Name, Voter: true}, newLaptop(t)
	source, sums := g.greeted(server), []wire.RevokedSum{g.db.revocations.Sum()}
	for _, whose := range []string{"a", "b", "c"} {
		g.say(source, noticeBy(voter, voter.Vouch(0), true, "ada", whose))
		sums = append(sums, g.db.revocations.Sum())
	}
	var counts []int
	for _, sum := range append(sums, wire.RevokedSum{Count: 1, Sum: 9}, wire.RevokedSum{}) { // then another history, and release 0.4.0
		hello := g.helloAt(neighbour, 0)
		hello.Revoked = sum
		counts = append(counts, len(only[wire.Revocations](g.sent(g.opened(hello)))))
	}
	if !slices.Equal(counts, []int{3, 2, 1, 0, 3, 0}) {
		t.Errorf("they are sent %v", counts)
	}
}

// The write comes behind its camp's backlog, and can't commit once its carriers are shut out.
func TestATentativeNoticeNeverShutsOutThoseWhoBringItsWrite(t *testing.T) {
	laptop, dana := origintest.Notary{Name: thief.Name}, holder("dana", schema.Admin)
	dana.Via = certified(thief).Credential
	warrant := must(laptop.Warrant(origin.Own{Stream: laptop.Stream(1), Nonce: 1}, dana, ""))
	ofItsSigner := wire.Revocations{Stream: warrant.ID.Stream, Credentials: []byte(warrant.Text)}
	ofItsSigner.Rows = wire.AppendRevoked(nil, schema.Revoked{ID: "dana:1", By: "dana", Revocation: schema.Revocation{Replica: keyOf(thief.Name)}})
	ofItsSigner.Signature = laptop.Sign(ofItsSigner.Statement())
	voter := newVoterAmong(t)
	voter.run()
	for g, m := range map[*rig]wire.Revocations{newLaptop(t): ofItsSigner, voter: noticeBy(laptop, warrant, false, "dana", "crew")} {
		if g.say(g.greeted(thief), m); len(g.db.revocations.Barred().Tentative()) > 0 {
			t.Errorf("%s acts on %v", g.Self.Name, g.db.revocations.Barred().Tentative())
		}
	}
}
