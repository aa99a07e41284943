package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/origin"
	"emberline/internal/origin/origintest"
	"emberline/internal/replica/local"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

func cancelVia(replica string) string {
	by := schema.Author{Via: schema.Credential{ID: keyOf(replica)}}
	return (&booking.Request{Op: booking.Cancel, Booking: "e41:1", By: by}).Encode()
}

// A client's first try went to the thief, who passed it on and gave no answer. He then has
// another write committed under the same name.
func TestRetryOutlivesTheCopyThatAThiefTakesBack(t *testing.T) {
	g, b := newLaptop(t), someLog.span(0, 0)
	g.say(g.greeted(thief), wire.Writes{{Name: b.Entries[0].Name, ID: "crew:1", Body: cancelVia("thief")}})
	for range 3 {
		g.submit(new(Session), Submission{ID: "crew:1", Body: cancelVia("self")})
	}
	g.say(g.greeted(server), wire.Commits{Block: b})
	g.run()
	if _, err := g.service.Record(new(Session), Tentative, "crew:1"); err != nil || g.db.log.Uncommitted() != 1 {
		t.Errorf("%d writes are left, and the acknowledged one gives: %v", g.db.log.Uncommitted(), err)
	}
}

func TestReplicaWithTooManyStreamsToListCanStillLink(t *testing.T) {
	g, flood := newLaptop(t), make([]*bayou.Write, wire.ListMax+1)
	for i := range flood {
		flood[i] = &bayou.Write{Name: bayou.Name{Stream: bayou.Stream(i + 1), Seq: 1}, ID: "thief:1", Body: cancelBody}
	}
	must(g.db.log.Receive(bayou.NewPeer(), flood))
	l := g.greeted(server)
	sent := g.sent(l)
	g.now += local.ReportEvery
	g.confirmArrivals(g.now)
	confirmed := g.sent(l)
	if len(only[wire.Have](confirmed)) == 0 {
		t.Error("it has confirmed no arrivals")
	}
	for _, m := range append(sent, confirmed...) {
		if _, err := wire.NewDecoder().Decode(wire.NewEncoder().Encode(m)); err != nil {
			t.Errorf("its peer refuses a %T: %v", m, err)
		}
	}
}

func TestLaptopCannotPassOnSealsThatAVoterMadeAfterItsRevocation(t *testing.T) {
	log := newTestPrimary()
	sealed := func(id string, r booking.Request) wire.Commits {
		log.Accept(id, r.Encode(), time.Unix(1e9, 0))
		return wire.Commits{Block: log.commitAll()[0]}
	}
	cancel := booking.Request{Op: booking.Cancel, Booking: "e41:1"}
	old := sealed("old:1", cancel)
	revocation := sealed("ada:1", booking.Request{
		Op: booking.Revoke, By: schema.Author{Name: "ada", Rights: schema.Admin}, Revocation: schema.Revocation{Replica: somePrimaryKey},
	})
	roster := commit.Roster{Epoch: 2, Voters: []commit.Voter{{Name: office.Name, Key: keyOf(office.Name)}}, Removed: []trust.KeyID{somePrimaryKey}}

	g := newLaptop(t)
	g.say(g.greeted(office), wire.Config{Roster: roster.Encode()})
	l := g.greeted(thief)
	otherDigest := revocation
	otherDigest.Digest[0]++
	otherDigest.Seal.Signature = somePrimary.Sign(otherDigest.Statement())
	for _, m := range []wire.Commits{old, revocation, old, otherDigest} {
		g.say(l, m)
	}
	if err := g.deliver(l, sealed("forged:1", cancel)); !errors.Is(err, auth.ErrForged) || g.db.head() != 2 || g.report().Status().Alarm != "" {
		t.Errorf("got %v at commit %d, with the alarm %q", err, g.db.head(), g.report().Status().Alarm)
	}
}

// A stolen voter's key has signed a revocation, in a stream in which this laptop had acknowledged a write.
func TestAReplicaDropsWhatARevokedVoterHasSignedAndNothingElse(t *testing.T) {
	g, log := newLaptop(t), newTestPrimary()
	g.write("own:1")
	own := g.db.log.Own()
	g.restart()
	revoke := func(name string) string {
		return byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf(name), Issued: true}})
	}
	vouched := func(voter string, name bayou.Name, body string) *bayou.Write {
		credentials := origintest.Notary{Name: voter, Voter: true}.Vouch(name.Stream)
		return &bayou.Write{Name: name, Stamp: 1 << 61, ID: voter + ":1", Body: body, Proof: &bayou.Proof{Credentials: credentials, Signature: bayou.Signature{1}}}
	}
	honest, forged := vouched("honest", bayou.Name{Stream: 7, Seq: 1}, cancelBody), vouched("stolen", bayou.Name{Stream: own.Stream, Seq: 2}, revoke(neighbour.Name))
	startAgain := false
	g.observe = func(out Output) {
		if startAgain = startAgain || out.StartAgain; out.Mark != nil {
			g.cfg.Mark = *out.Mark
		}
	}
	link := g.say(g.greeted(server), wire.Writes{honest, forged})
	if g.run(); startAgain || g.connect(neighbour, nil) != nil {
		t.Fatal("the writes were not taken")
	}

	log.Accept("ada:1", revoke("stolen"), time.Unix(1e9, 0))
	g.say(link, wire.Commits{Block: log.commitAll()[0]})
	if g.work(); !startAgain {
		t.Fatal("the replica goes on with the forged write")
	}
	startAgain = false
	g.switchOn() // as after a crash
	for range 2 {
		if g.run(); !g.db.log.Lacks(forged.Name) || g.connect(neighbour, nil) == nil {
			t.Error("the forged write is still here, or still shuts the neighbour out")
		}
		if _, behind := errors.AsType[*BehindError](g.read(Session{Writes: []bayou.Name{forged.Name}}, Tentative)); !behind || g.read(Session{}, Tentative) != nil {
			t.Error("had it been honest, its session would not be told that it is missing")
		}
		if g.db.log.Lacks(own) || g.db.log.Lacks(honest.Name) || g.db.isOld() || startAgain {
			t.Error("another write has gone too, or the folder seems old, or the replica starts once more")
		}
		g.restart()
	}
	g.say(g.greeted(server), wire.Writes{forged}) // which had been checked before the news came
	if g.work(); !startAgain {
		t.Error("a late one is kept")
	}
}

// stolenVoter has no seat. Its address leads to nobody new.
var stolenVoter = wire.Member{Name: "stolen", Role: wire.Voter, Site: "afar", Addr: "c"}

// Two voters are out of reach of the others, and a stolen one has given the first a write.
func TestVotersPassOnOnWhoseWordTheyHaveAWrite(t *testing.T) {
	n := founded(t, threeVoters+"d voter d\ne voter e\n")
	first, second := n.machine("a"), n.machine("b")
	for _, m := range n.hosts[2:] {
		n.crash(m)
	}
	n.run(voterPatience)
	forged := bayou.Name{Stream: 7, Seq: 1}
	first.say(first.hear(stolenVoter, wire.Status{Hops: topology.NoRoute}), wire.Writes{{Name: forged, ID: "forged:1", Body: cancelBody}})
	n.run(2 * voterPatience)
	n.crash(second)
	n.start(second)
	n.crash(first)
	n.run(time.Second)
	if w := second.db.log.Find(forged); !w.IsSecondhand() || !slices.Contains(second.Proofs.Vouchers(w.Proof.Credentials), keyOf(stolenVoter.Name)) {
		t.Errorf("the second voter has it under %+v", w.Proof)
	}
}

// The second voter has it from the first while both are cut off, and will keep it if the first is revoked.
func TestAVotersOwnWriteIsNotSecondhandAtAnother(t *testing.T) {
	g := install(t, wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}, self.Name, "b", "c")
	g.switchOn()
	w := &bayou.Write{Name: bayou.Name{Stream: 7, Seq: 1}, ID: "e41:1", Body: cancelBody, Proof: origin.Proven}
	if g.say(g.hear(stolenVoter, wire.Status{Hops: topology.NoRoute}), wire.Writes{w}); g.db.log.Find(w.Name).Proof != nil {
		t.Error("it is kept on that voter's word")
	}
}

// It hears of the revocation, and is then elected before it has started again.
func TestNewPrimaryDraftsNothingThatARevokedVoterHasGivenIt(t *testing.T) {
	n := founded(t, threeVoters)
	primary, second, third := n.roles()
	third.withheld, n.cuts[sitesOf(third.name, primary.name)], n.cuts[sitesOf(third.name, second.name)] = []string{"writes"}, true, true
	revocation := schema.Revocation{Replica: keyOf("stolen"), Issued: true}
	primary.submit(new(Session), Submission{ID: "ada:1", Body: byAdmin(booking.Request{Op: booking.Revoke, Revocation: revocation})})
	n.run(time.Second)
	third.say(third.hear(stolenVoter, wire.Status{Hops: topology.NoRoute}), wire.Writes{{Name: bayou.Name{Stream: 7, Seq: 1}, ID: "forged:1", Body: cancelBody}})
	clear(n.cuts)
	n.run(30 * time.Second)
	for tries := 0; third.voter.primary == nil && tries < 50; tries++ {
		leader, _, _ := n.roles()
		n.crash(leader)
		n.run(10 * time.Second)
		n.start(leader)
		n.run(10 * time.Second)
	}
	if third.voter.primary == nil || third.report().CommitOf("forged:1") != 0 {
		t.Fatal("the forged write has committed, or its holder was never elected")
	}
	n.crash(third)
	third.withheld = nil
	n.start(third)
	n.run(10 * time.Second)
	if n.mustCommit(third, "e41:1"); third.db.log.Uncommitted() != 0 || third.report().CommitOf("forged:1") != 0 {
		t.Error("the forged write has outlasted the start")
	}
}

func TestAVoterKeepsOnWhoseWordItHasAWrite(t *testing.T) {
	g := install(t, wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}, self.Name, "b", "c")
	g.switchOn()
	forged := bayou.Name{Stream: 7, Seq: 1}
	g.say(g.hear(stolenVoter, wire.Status{Hops: topology.NoRoute}), wire.Writes{{Name: forged, ID: "forged:1", Body: cancelBody}})
	if w := g.db.log.Find(forged); !w.IsSecondhand() || !slices.Contains(g.Proofs.Vouchers(w.Proof.Credentials), keyOf(stolenVoter.Name)) {
		t.Errorf("a voter that is cut off has a stolen voter's write under %+v", w.Proof)
	}
}

// The voter had accepted the write before it was revoked, and had passed it to this laptop while it was cut off.
func TestAWriteThatARevokedVoterHadAcceptedIsKeptToBeRejected(t *testing.T) {
	voter := install(t, wire.Member{Name: "stolen", Site: "afar", Role: wire.Voter}, "stolen", "b", "c")
	voter.switchOn()
	var session Session
	voter.submit(&session, Submission{ID: "e41:1", Body: cancelVia("stolen"), Token: "e41's"})
	if laptopThatHearsOfTheTheft(t, voter, "e41:1").db.log.Lacks(session.Writes[0]) {
		t.Error("it is dropped")
	}
}

// laptopThatHearsOfTheTheft has got some of the voter's writes before that is revoked with all that it has signed.
func laptopThatHearsOfTheTheft(t *testing.T, voter *rig, ids ...string) *rig {
	var writes wire.Writes
	for _, id := range ids {
		writes = append(writes, new(*voter.db.log.FindTentative(id)))
	}
	sent := origin.NewSender(voter.Proofs, wire.Voter, wire.Laptop).Prove(writes)

	g, log := newLaptop(t), newTestPrimary()
	g.observe = func(out Output) {
		if out.Mark != nil {
			g.cfg.Mark = *out.Mark
		}
	}
	checker := origin.NewChecker(g.Proofs, self, stolenVoter, func(err error) { t.Error(err) })
	g.say(g.greeted(server), must(checker.Check(sent)))
	g.pass(time.Minute, nil)
	log.Accept("ada:1", byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf("stolen"), Issued: true}}), time.Unix(1e9, 0))
	g.say(g.greeted(server), wire.Commits{Block: log.commitAll()[0]})
	g.work()
	g.restart()
	g.pass(time.Minute, nil)
	return g
}

// Those two have no warrant, and are dropped. A write that followed one in its stream could then never commit.
func TestNoClientsWriteWaitsBehindARevokedVotersSwitchOrRaise(t *testing.T) {
	for _, op := range []booking.Op{booking.SwitchHold, booking.Upgrade} {
		voter := install(t, wire.Member{Name: "stolen", Site: "afar", Role: wire.Voter}, "stolen").switchOn()
		voter.run()
		hold := booking.Request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "ridge", Site: "camp", Resources: []string{"T-14"}, Window: schema.Window{End: 1000}}}
		voter.call(func() { // in another replica's stream
			must(voter.db.log.Receive(bayou.NewPeer(), []*bayou.Write{
				{Name: bayou.Name{Stream: 7, Seq: 1}, Stamp: 1, ID: "put", Body: byAdmin(putOfT14)},
				{Name: bayou.Name{Stream: 7, Seq: 2}, Stamp: 2, ID: "hold", Body: byAdmin(hold)},
			}))
		})
		voter.run()
		voter.held[Drafting] = true
		var session Session
		own := "own"
		if op == booking.Upgrade {
			voter.submit(new(Session), Submission{ID: own, Body: byAdmin(booking.Request{Op: op, Level: 2})})
		} else {
			voter.pass(30*time.Second, nil) // without word of the camp
			own = voter.db.log.Find(voter.db.log.Tokenless()).ID
		}
		ticket := voter.submit(&session, Submission{ID: "e41:1", Body: cancelVia("stolen"), Token: "e41's"})
		if voter.work(); !voter.service.Durable(ticket.SyncPoint) {
			t.Fatal("the write is not acknowledged")
		}

		g := laptopThatHearsOfTheTheft(t, voter, own, "e41:1")
		if g.db.log.FindTentative(own) != nil || g.db.log.FindTentative("e41:1") == nil {
			t.Errorf("the %s should be dropped, and the client's write be ready to go on", op)
		}
	}
}

// A thief's laptop has taken writes under ada's next ids, and its stamps are the earliest.
func TestAnIDThatNamesItsOwnerIsNobodyElses(t *testing.T) {
	g, primary := install(t, self), newTestPrimary()
	g.switchOn()
	primary.Accept("first:1", cancelBody, time.Unix(1, 0))
	g.commit(primary.commitAll()[0])
	own := Submission{ID: "tablet.by=ada:1", Body: byAdmin(putOfT14)}
	g.call(func() {
		if err := g.service.admit(callOf(new(Session), Submission{ID: own.ID, Body: cancelBody})); err == nil {
			t.Errorf("another name's write is accepted")
		}
	})
	squat := primary.Accept(own.ID, cancelBody, time.Unix(1, 0))
	g.say(g.greeted(thief), wire.Writes{squat})
	g.run()
	expect := func(when string, commit bayou.CSN, want error) {
		t.Helper()
		g.pass(time.Minute, nil)
		rec, err := g.service.Record(new(Session), Tentative, own.ID)
		if err != want || err == nil && (rec.By != "ada" || rec.Outcome != schema.Applied || rec.Commit != commit) {
			t.Errorf("%s: the id has %+v, %v", when, rec, err)
		}
	}
	expect("at first", 0, ErrUnknown)
	g.submit(new(Session), own)
	expect("beside the thief's", 0, nil)
	g.commit(primary.commitAll()[0])
	expect("after the thief's commit", 0, nil)
	must(primary.Receive(bayou.NewPeer(), []*bayou.Write{g.db.log.FindTentative(own.ID)}))
	g.commit(primary.commitAll()[0])
	expect("in the end", 3, nil)
}
