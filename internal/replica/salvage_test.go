package replica

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
	"weak"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/schema"
	"emberline/internal/store/storetest"
	"emberline/internal/topology"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

func archiving(n schema.Minute) Submission {
	return Submission{ID: fmt.Sprint("archive:", int(n)), Body: byAdmin(booking.Request{Op: booking.Archive, Before: n})}
}

// The follower hears of no commit after the first, and the camp has commits on both sides of its base.
func TestVotersTakeTheProposalsUpToACampsBaseAndThenItsCommits(t *testing.T) {
	n := founded(t, threeVoters+"server camp ridge\n")
	lost, follower, third := n.roles()
	camp := n.machine("server")
	n.crash(third)
	n.cuts[sitesOf("ridge", follower.name)] = true
	n.run(20 * time.Second)
	subs := []Submission{{ID: "hq:1", Body: cancelBody}, archiving(1), {ID: "hq:2", Body: cancelBody}, archiving(2), {ID: "hq:3", Body: cancelBody}}
	lost.submit(new(Session), subs...)
	for lost.db.head() < 6 {
		n.run(beat)
	}
	n.crash(follower)
	lost.backUp()
	n.run(5 * time.Second)
	n.crash(lost)
	n.crash(camp)
	clear(n.cuts)
	for _, m := range []*machine{camp, follower, third} {
		n.start(m)
	}
	if n.run(15 * time.Second); camp.History.Bases().Floor().Commit != 5 || camp.db.head() != 6 || follower.db.head() != 1 {
		t.Fatalf("setup: the camp has commits %d to %d, and the follower is at %d", camp.History.Bases().Floor().Commit, camp.db.head(), follower.db.head())
	}
	third.call(func() { must(third.voter.group.Admin().Begin(commit.RemoveLost, lost.name)) })
	n.mustCommit(third, "e41:1")
	n.run(10 * time.Second)
	for _, m := range []*machine{follower, third} {
		if m.db.log.Head() != camp.db.log.Head() || m.History.Bases().Newest().Commit != 5 {
			t.Errorf("%s is at %+v with the base %+v, and the camp is at %+v", m.name, m.db.log.Head(), m.History.Bases().Newest(), camp.db.log.Head())
		}
		for c := bayou.CSN(2); c <= 6; c++ {
			if got, want := must(m.History.Hash(c)), m.db.rules.Hash(subs[c-2].Body); got != want {
				t.Errorf("%s has the hash %x for commit %d, not %x", m.name, got, c, want)
			}
		}
	}
}

// A deposed primary's log proposes one archive as commit 2, and the camp has started from another. The only other voter
// that remains has gone back unnoticed. Neither the camp's base nor a thief's word may make that proposal a commit.
func TestVotersTakeNoOverruledProposalForACampsArchive(t *testing.T) {
	n := founded(t, threeVoters+"server camp ridge\n")
	deposed, second, third := n.roles()
	camp := n.machine("server")
	n.run(20 * time.Second)
	backup := third.historyDisk.Clone()
	for _, site := range []string{second.name, third.name, "ridge"} {
		n.cuts[sitesOf(site, deposed.name)] = true
	}
	deposed.submit(new(Session), archiving(1))
	n.run(20 * time.Second)
	n.crash(deposed)
	second.submit(new(Session), archiving(2))
	n.run(time.Second)
	second.backUp()
	third.backUp()
	n.run(20 * time.Second)
	for _, m := range []*machine{second, third, camp} {
		n.crash(m)
	}
	clear(n.cuts)
	third.historyDisk = *backup.Clone()
	for _, m := range []*machine{camp, deposed, third} {
		n.start(m)
	}
	n.run(15 * time.Second)
	proposals := deposed.voter.group.Proposals(2, 2)
	if len(proposals) != 1 || camp.History.Bases().Floor().Commit != 2 || third.db.head() != 1 {
		t.Fatalf("setup: %d proposals, the camp starts from commit %d, and the third voter is at %d", len(proposals), camp.History.Bases().Floor().Commit, third.db.head())
	}
	third.call(func() { must(third.voter.group.Admin().Begin(commit.RemoveLost, second.name)) })
	n.run(10 * time.Second)
	if !deposed.voter.salvaging() || deposed.links.find(func(l *Link) bool { return l.proof.base == camp.History.Bases().Floor().BaseID }) == nil {
		t.Fatal("setup: the camp's base has not been tried")
	}

	forged, _, err := camp.History.Bases().Part(camp.History.Bases().Floor().BaseID, 0)
	camp.must(err)
	forged.Digest = must(wire.UnpackWithRequests(proposals[0])).Digest
	deposed.say(deposed.hear(thief, wire.Status{Commit: 2, Hops: 2, Base: forged.BaseID}), forged)
	if n.commits(third, "e41:1", time.Minute) || deposed.db.head() != 1 {
		t.Errorf("the deposed primary has gone on to %+v, and the camp is at %+v", deposed.db.log.Head(), camp.db.log.Head())
	}
}

// A thief with a voter's key can sign the digest of any proposal, and no log tells his part from one that the voter made.
func TestABaseThatARevokedVoterHasSignedIsNoProof(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		g, log := install(t, office, office.Name), newTestPrimary()
		g.cfg.Roster = commit.Roster{Epoch: 5, Voters: []commit.Voter{{Name: office.Name, Key: keyOf(office.Name)}}, Removed: []trust.KeyID{somePrimaryKey}}
		g.cfg.Mark.Commit = someBase.Commit
		g.switchOn()
		g.beginForce("")
		g.pass(time.Second, nil)
		body := cancelBody
		if revoked {
			body = byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: somePrimaryKey}})
		}
		log.Accept("ada:1", body, time.Unix(1e9, 0))
		part := wire.Part{PartHeader: wire.PartHeader{Base: someBase, Sealer: somePrimaryKey}}
		part.Signature = somePrimary.Sign(part.Statement())
		l := g.say(g.hear(server, wire.Status{Commit: someBase.Commit, Hops: 2, Base: someBase.BaseID}), wire.Commits{Block: log.commitAll()[0]}, part)
		if proven := l.proof.committed.Commit != 0; proven == revoked || l.closed || g.wantsProofFrom(l) {
			t.Errorf("with the signer revoked (%t), the proof is %+v, and the link is closed: %t", revoked, l.proof, l.closed)
		}
	}
}

// doneFetching returns a voter that has fetched the one commit that it lacked from a peer, and makes further blocks.
func doneFetching(t *testing.T, from wire.Member) (*rig, *Link, func(id string) wire.Commits) {
	g, log := install(t, office, office.Name), newTestPrimary()
	g.cfg.Roster = commit.Roster{Epoch: 5, Voters: []commit.Voter{{Name: office.Name, Key: keyOf(office.Name)}}, Removed: []trust.KeyID{somePrimaryKey}}
	g.cfg.Mark.Commit = 1
	g.switchOn()
	g.beginForce(from.Site)
	g.pass(time.Second, nil)
	next := func(id string) wire.Commits {
		log.Accept(id, cancelBody, time.Unix(1e9, 0))
		return wire.Commits{Block: log.commitAll()[0]}
	}
	l := g.say(g.hear(from, wire.Status{Commit: 1, Hops: 2}), next("ada:1"))
	for g.voter.salvaging() && g.now < 2*time.Minute {
		g.pass(100*time.Millisecond, nil)
	}
	if g.pass(2*time.Second, nil); g.voter.salvaging() || l.closed {
		t.Fatalf("setup: it is %t that the voter still fetches, and %t that the link is closed", g.voter.salvaging(), l.closed)
	}
	return g, l, next
}

// The voter has asked the camp for its commits. It needs no more once it has the first, but the second is on its way.
func TestAVoterKeepsItsLinkToACampWhoseCommitsItNoLongerNeeds(t *testing.T) {
	g, l, next := doneFetching(t, server)
	head, late := g.db.log.Head(), next("ada:2")
	if g.say(l, late); l.closed || g.db.log.Head() != head {
		t.Fatalf("the voter has gone from %+v to %+v, and it is %t that the link is closed", head, g.db.log.Head(), l.closed)
	}
	if g.deliver(g.greeted(thief), late) == nil {
		t.Error("it takes a block from a peer that it has not asked")
	}
	for sent := 1; g.deliver(l, late) == nil; sent++ {
		if sent >= lateBlocksMax {
			t.Fatal("it puts aside any number of blocks")
		}
	}
}

// A thief sends his late blocks as a voter would, with requests. Such a frame may have 48 MiB, and a decoded block points into it.
func TestALateBlockDoesNotKeepItsFrameInMemory(t *testing.T) {
	g, l, next := doneFetching(t, thief)
	late, kept := next("ada:2"), 0
	noise := make([]byte, 1<<20)
	must(rand.NewChaCha8([32]byte{}).Read(noise))
	late.Requests = []bayou.Request{{Body: string(noise)}}
	var frames []weak.Pointer[byte]
	for range lateBlocksMax {
		frame := wire.NewEncoder().Encode(late)
		frames = append(frames, weak.Make(&frame[0]))
		g.say(l, must(wire.NewDecoder().Decode(frame)))
	}
	g.pass(time.Second, nil)
	runtime.GC()
	for _, frame := range frames {
		if frame.Value() != nil {
			kept++
		}
	}
	if kept > 0 || len(l.late) != lateBlocksMax {
		t.Errorf("the voter holds %d frames for %d blocks", kept, len(l.late))
	}
}

// The two remaining voters lose each other for a moment, and one stops fetching just as the camp's first block arrives.
// The camp won't send that again.
func TestAVoterThatFetchesAgainTakesTheCommitsThatCameLate(t *testing.T) {
	for _, then := range []string{"nothing", "the next block", "a forged seal"} {
		n := founded(t, threeVoters)
		lost, follower, third := n.roles()
		followersBackup, thirdsBackup := follower.historyDisk.Clone(), third.historyDisk.Clone()
		first := lost.db.head() + 1
		n.mustCommit(lost, "hq:1")
		n.mustCommit(lost, "hq:2")
		blocks := []bayou.Block{must(lost.History.Read(first)), must(lost.History.Read(first + 1))}
		for _, m := range []*machine{lost, follower, third} {
			n.crash(m)
		}
		follower.historyDisk, third.historyDisk = *followersBackup.Clone(), *thirdsBackup.Clone()
		n.start(follower)
		n.start(third)
		n.run(3 * time.Second)
		l := follower.hear(server, wire.Status{Commit: first + 1, Hops: topology.NoRoute})
		third.call(func() { must(third.voter.group.Admin().Begin(commit.RemoveLost, lost.name)) })
		n.run(2 * time.Second)
		n.cuts[sitesOf(follower.name, third.name)] = true
		if n.run(2 * time.Second); !l.Peer.Used() || follower.voter.salvaging() || follower.db.head() != first-1 {
			t.Fatalf("setup: at commit %d, the camp has been asked (%t), and still is (%t)", follower.db.head(), l.Peer.Used(), follower.voter.salvaging())
		}
		want, forged := first, then == "a forged seal"
		if forged {
			blocks[0].Seal.Signature[0]++
			want--
		}
		follower.say(l, wire.Commits{Block: blocks[0]})
		clear(n.cuts)
		for end := n.now + time.Minute; !follower.voter.salvaging() && n.now < end; {
			n.run(beat)
		}
		if then == "the next block" {
			follower.say(l, wire.Commits{Block: blocks[1]})
			want++
		}
		if n.run(time.Second); follower.db.head() != want || l.closed != forged {
			t.Errorf("with %s: the voter is at commit %d and not %d, and it is %t that the link is closed", then, follower.db.head(), want, l.closed)
		}
	}
}

// The primary has made a commit that the third voter holds only as a proposal, and that no camp has.
func TestAProposalThatLeadsToAMarkCountsAsItsCommit(t *testing.T) {
	n := founded(t, threeVoters)
	primary, second, third := n.roles()
	backups := []*storetest.Memory{primary.historyDisk.Clone(), second.historyDisk.Clone()}
	n.crash(second)
	n.submit(primary, "e41:1 book T-14")
	for primary.report().CommitOf("e41:1") == 0 {
		n.run(beat)
	}
	n.crash(third)
	n.run(3 * time.Second)
	want := primary.db.log.Head()
	if got := primary.db.mark.Mark().Point(); got != want || third.db.head() >= want.Commit {
		t.Fatalf("the mark is at %+v of %+v, and the third voter at %d", got, want, third.db.head())
	}
	must(second.Tail.Flush())
	second.reclaim()
	n.putBack(primary, backups[0])
	n.putBack(second, backups[1])
	n.start(third)
	n.run(time.Second)
	second.must(n.force(second, ""))
	n.mustCommit(second, "e41:2")
	if got, _ := second.db.digestAt(want.Commit); got != want.Digest {
		t.Errorf("commit %d has gone to another write", want.Commit)
	}
}
