package replica

import (
	"errors"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

var carrier = wire.Member{Name: "peer", Role: wire.Camp, Site: "afar"}

// carry reads a file whose messages are all admitted at once.
func (g *rig) carry(file ...wire.Message) error {
	c := Courier{g.Replica}
	d, err := c.BeginDelivery(certified(carrier), file[0])
	for i := 1; i < len(file) && err == nil; i++ {
		g.call(func() { _, err = c.Deliver(d, file[i]) })
	}
	if err == nil {
		_, err = c.EndDelivery(d)
	}
	return err
}

func TestCarriedWritesWaitForWhatTheyFollow(t *testing.T) {
	write := func(seq uint64) *bayou.Write {
		return &bayou.Write{Name: bayou.Name{Stream: 7, Seq: seq}, ID: "peer:1", Body: cancelBody}
	}
	for name, file := range map[string][]wire.Message{
		"commits that the reader lacks": {wire.Hello{Self: carrier, Commit: 1}, wire.Writes{write(1)}},
		"another history":               {wire.Hello{Self: carrier, Digest: bayou.Digest{1}}, wire.Writes{write(1)}},
		"a Hello in another's name":     {wire.Hello{Self: wire.Member{Name: "other", Role: wire.Camp}}, wire.Writes{write(1)}},
		"a message of the commit group": {wire.Hello{Self: carrier}, wire.Group{1}, wire.Writes{write(1)}},
	} {
		voter := newVoterAmong(t, "second", "third")
		if err := voter.carry(file...); !errors.Is(err, ErrCarry) || voter.db.log.Uncommitted() > 0 {
			t.Errorf("after %s, the voter took %d writes: %v", name, voter.db.log.Uncommitted(), err)
		}
	}
}

// FuzzDeliver has an enrolled replica sign anything. The reader must go on taking writes,
// and be able to answer with a file of its own.
func FuzzDeliver(f *testing.F) {
	messages := hostileMessages(carrier)
	encode := func(i int) []byte { return wire.NewEncoder().Encode(messages[i%len(messages)]) }
	for i := range messages {
		f.Add(false, encode(0), encode(i), encode(i+1))
		f.Add(true, encode(0), encode(2), encode(i))
		f.Add(false, encode(i), encode(4), encode(2))
	}
	f.Fuzz(func(t *testing.T, voter bool, a, b, c []byte) {
		g := newLaptop(t)
		if voter {
			g = newVoterAmong(t, "second", "third")
		}
		var file []wire.Message
		decoder := wire.NewDecoder()
		for _, frame := range [][]byte{a, b, c} {
			m, err := decoder.Decode(frame)
			if err != nil {
				return
			}
			file = append(file, m)
		}
		if err := g.carry(file...); err != nil && !errors.Is(err, ErrCarry) {
			t.Fatal(err)
		}
		if voter && g.db.head() > 0 {
			t.Fatal("a voter took commits from a file")
		}
		g.write("a write that no file may name")
		shipment, err := Courier{g.Replica}.Ship("", new(bayou.CSN))
		g.must(err)
		for _, err := range shipment.Messages() {
			g.must(err)
		}
	})
}

func TestParkedWritesThatFollowNothingDoNotSpoilAFile(t *testing.T) {
	voter := newVoterAmong(t)
	voter.write("own:1")
	write := func(stream bayou.Stream, seq uint64) *bayou.Write {
		return &bayou.Write{Name: bayou.Name{Stream: stream, Seq: seq}, ID: "peer:1", Body: cancelBody}
	}
	voter.must(voter.carry(wire.Hello{Self: carrier}, wire.Writes{write(6, 9)}, wire.Writes{write(7, 1)}))
	if voter.run(); voter.db.head() != 3 || voter.db.log.Held(6) != 0 || voter.db.log.Held(7) != 1 {
		t.Errorf("the voter is at commit %d", voter.db.head())
	}
}

// The file's writer lacked a commit, and so does the voter that reads it.
func TestCarriedWriteDoesNotOvertakeAParkedOne(t *testing.T) {
	voter, writes := newVoterAmong(t, "second", "third"), wire.Writes{honestWrite(7, 2), honestWrite(8, 1)}
	writes[1].Stamp = writes[0].Stamp + 1
	voter.must(voter.carry(wire.Hello{Self: carrier}, writes))
	voter.pass(voterPatience, nil)
	if ids := voter.offeredOn(voter.greeted(wire.Member{Name: "second", Site: "afar", Role: wire.Voter})); !slices.Equal(ids, idsIn(writes)) {
		t.Errorf("another voter is offered %v", ids)
	}
}

func TestParkedWritesOfAFileAreNotCountedAsCommitted(t *testing.T) {
	g := newLaptop(t)
	g.inTouch()
	c := Courier{g.Replica}
	d := must(c.BeginDelivery(certified(carrier), wire.Hello{Self: carrier}))
	must(c.Deliver(d, wire.Writes{honestWrite(7, 5), honestWrite(7, 6)}))
	if writes, soon := c.Awaiting(d); writes != 2 || soon {
		t.Errorf("%d of 2 are awaited, and they are about to commit: %t", writes, soon)
	}
}
