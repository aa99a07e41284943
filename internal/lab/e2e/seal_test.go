package e2e

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/cluster"
	"emberline/internal/parcel"
	"emberline/internal/schema"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// loot is the committed log as any member can get it.
type loot struct {
	sealers [][]byte
	blocks  []bayou.Block
}

func (f *forger) follow(name string) (got loot) {
	head := bayou.CSN(f.status(name).Commit)
	conn := f.link(name, wire.Status{Follow: true, Hops: 255})
	defer conn.Close()
	conn.SetSilence(patience)
	for len(got.blocks) == 0 || got.last().Last() < head {
		m, _, err := conn.Receive()
		f.must(err)
		switch m := m.(type) {
		case wire.Config:
			got.sealers = append(got.sealers, m.Sealers...)
		case wire.Commits:
			m.Packed = nil
			got.blocks = append(got.blocks, m.Block)
		}
	}
	return got
}

func (s loot) last() bayou.Block { return s.blocks[len(s.blocks)-1] }

// forge returns a block that commits w next, and lacks nothing but a voter's signature.
func (f *forger) forge(s loot, w *bayou.Write) (forged bayou.Block) {
	log := bayou.NewLog(new(booking.Rules), 0, nil, func() time.Duration { return 0 })
	for _, b := range s.blocks {
		_, err := log.Commit(b)
		f.must(err)
	}
	_, err := log.Receive(bayou.NewPeer(), []*bayou.Write{w})
	f.must(err)
	for forged, err = range bayou.NewDraft(log, new(booking.Rules), nil).Take(time.Unix(2e9, 0)).Execute() {
		f.must(err)
	}
	forged.Requests, forged.Seal.Sealer = nil, s.last().Seal.Sealer
	forged.Seal.Signature = f.id.Notary().Sign(forged.Statement())
	return forged
}

func (l *lab) expectUnmoved(name, digest, after string) {
	l.t.Helper()
	if s := l.status(name); s.Digest != digest || s.Alarm != "" {
		l.t.Fatalf("after %s, %s says %+v", after, name, s)
	}
}

// A thief gets commits from the office and takes them to a camp that is cut off.
func TestThiefCanCarryCommitsButNotMakeOrAlterThem(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	f := l.newForger("thief")
	forged := f.forge(f.follow(campServer), f.next("forged:1", 1))
	l.must(l.Cut("camp-1"))
	before := l.status(campServer).Digest
	l.submit(l.at("voter-1"), bookTender("office:1"))
	l.final(l.at("voter-1"), "office:1")
	real := f.follow("voter-1").last()

	unsealed, ownKey, misplaced, altered := forged, forged, forged, real
	unsealed.Seal, ownKey.Seal.Sealer, misplaced.Seal = bayou.Seal{}, f.id.KeyID(), real.Seal
	altered.Entries = slices.Clone(real.Entries)
	var r schema.Result
	l.must(r.Decode(real.Entries[len(real.Entries)-1].Result))
	r.Effects[0].Crew = "thief"
	altered.Entries[len(real.Entries)-1].Result = r.Encode()
	attacks := map[string][]wire.Message{
		"a block without a seal":   {wire.Commits{Block: unsealed}},
		"a seal in a voter's name": {wire.Commits{Block: forged}},
		"a laptop's own seal":      {wire.Config{Sealers: [][]byte{f.id.Certificates()}}, wire.Commits{Block: ownKey}},
		"another block's seal":     {wire.Commits{Block: misplaced}},
		"an altered result":        {wire.Commits{Block: altered}},
	}
	for attack, messages := range attacks {
		f := l.newForger("thief") // the last key is shunned
		messages = append([]wire.Message{f.hello()}, messages...)
		for _, victim := range []string{campServer, campLaptop} {
			l.expectHangUp(l.dialAs(f.id, victim), attack, frames(messages...))
			l.expectUnmoved(victim, before, attack)
		}
		l.expectNotCarried(campServer, l.carriedBy(f.id, messages...), "unproven commits")
	}

	// Nor is its word for another history any cause for alarm.
	otherHistory := f.hello()
	otherHistory.Commit = real.Last() - 1
	conn := l.dialAs(f.id, campServer)
	defer conn.Close()
	_, err := conn.Write(frames(otherHistory, wire.Have{}, wire.Commits{Block: real}))
	l.must(err)
	l.expect(l.final(l.at(campServer), "office:1"), "committed booked T-14/0")
	l.settle()
}

func TestBackupWithForgedCommitsIsRefused(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	f := l.newForger("thief")
	s := f.follow(campServer)
	backup := func(owner string, blocks ...bayou.Block) []byte {
		folder, err := store.Open(t.TempDir(), f.id.Cluster, owner, 100)
		l.must(err)
		defer folder.Close()
		folder.History.AddSealers(s.sealers)
		for _, b := range blocks {
			folder.History.Append(b)
		}
		_, _, err = folder.History.Flush()
		l.must(err)
		return l.parcelBy(f.id, parcel.Backup, folder.Backup)
	}
	const anybody = "any camp server or laptop"
	forged := backup(anybody, append(s.blocks, f.forge(s, f.next("forged:1", 1)))...)
	for _, c := range []struct {
		victim, refusal string
		file            []byte
	}{
		{campServer, "unproven commits", forged},
		{campServer, "", backup(anybody, s.blocks...)},
		{"voter-1", "a voter restores only its own", backup("voter-1", s.blocks...)},
	} {
		l.must(l.Wipe(c.victim))
		if output, err := l.restore(c.victim, c.file); (err == nil) != (c.refusal == "") || !strings.Contains(output, c.refusal) {
			t.Errorf("restoring %s gave %v, and should say %q:\n%s", c.victim, err, c.refusal, output)
		}
	}
}

func TestRetireTakesNoThiefsWord(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	l.must(l.Cut("camp-1"))
	l.submit(l.at(campLaptop), bookTender("e41:1"))
	f := l.newForger("thief")
	w := f.overhear(campLaptop)
	forged := f.forge(f.follow(campLaptop), w)
	for _, name := range l.running() {
		l.must(l.Kill(name))
	}

	laptop, output := l.replica(campLaptop), new(bytes.Buffer)
	retire := exec.CommandContext(t.Context(), emberline, "--home", t.TempDir(), "retire", "--timeout", "5s", "--site", "camp-1",
		"--listen", laptop.Peer, "--data", laptop.Dir, "--identity", l.identityDir(campLaptop))
	retire.Stdout, retire.Stderr = output, output
	l.must(retire.Start())
	var conn *tls.Conn
	eventually(t, func() (err error) {
		conn, err = tls.Dial("tcp", laptop.Peer, f.id.ClientTLS())
		return err
	})
	l.expectHangUp(conn, "a forged commit", frames(f.hello(), wire.Have{Names: []bayou.Name{w.Name}},
		wire.Status{Commit: forged.Last(), Hops: 1, Ready: true, Primary: "voter-1"}, wire.Commits{Block: forged}))
	if err := retire.Wait(); err == nil || !strings.Contains(output.String(), "1 of the writes") {
		t.Errorf("retire ended with %v:\n%s", err, output)
	}
}

// A write commits under the name of another, which the camp holds.
func TestTwinWritesRaiseNoAlarm(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	l.must(l.Cut("camp-1"))
	f := l.newForger("thief")
	f.link(campServer, wire.Writes{f.next("twin:1", 1)})
	l.awaitWrite(campLaptop, "twin:1")
	f.begin(f.nonce)
	f.link("voter-1", wire.Writes{f.next("twin:2", 1)})
	l.awaitWrite("voter-1", "twin:2")
	l.final(l.at("voter-1"), "twin:2")

	l.must(l.Heal("camp-1"))
	l.settle()
	l.expectNoWrite(campLaptop, "twin:1", "the commit of its twin")
	l.expect(l.result(l.at(campLaptop), "twin:2"), "committed applied")
}

// The voter's certificate and its segments reach the newcomer at second hand.
func TestEmptyLaptopChecksSealsInACutOffCamp(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, KeepLog: 100})
	flights := bookFlights("office", bayou.BlockEntriesMax+200)
	l.submitAll(l.at("voter-1"), flights)
	l.settle()
	l.must(l.Cut("camp-1"))
	laptop, err := l.AddLaptop(t.Context(), "camp-1")
	l.must(err)
	eventually(t, func() error {
		if s, want := l.status(laptop.Name), l.status(campServer); s.Digest != want.Digest || s.Commit < bayou.BlockEntriesMax {
			return fmt.Errorf("the laptop says %+v", s)
		}
		return nil
	})
}
