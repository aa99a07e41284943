package replica

import (
	"errors"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

var carrier = wire.Member{Name: "peer", Role: wire.Camp, Site: "afar"}

// carry reads a file whose messages are all admitted at once.
func (g *rig) carry(file ...wire.Message) error {
	d, err := g.BeginDelivery(carrier.Name, carrier.Role.String(), file[0])
	for i := 1; i < len(file) && err == nil; i++ {
		_, err = g.Deliver(d, file[i])
	}
	if err == nil {
		_, err = g.EndDelivery(d)
	}
	return err
}

func TestCarriedWritesWaitForWhatTheyFollow(t *testing.T) {
	write := func(seq uint64) *bayou.Write {
		return &bayou.Write{Name: bayou.Name{Stream: 7, Seq: seq}, ID: "peer:1", Body: cancelBody}
	}
	for name, file := range map[string][]wire.Message{
		"commits that the reader lacks": {wire.Hello{Self: carrier, Commit: 1}, wire.Writes{write(1)}},
		"a parked write":                {wire.Hello{Self: carrier}, wire.Parked{write(3)}, wire.Writes{write(1)}},
		"another history":               {wire.Hello{Self: carrier, Digest: bayou.Digest{1}}, wire.Writes{write(1)}},
		"a Hello in another's name":     {wire.Hello{Self: wire.Member{Name: "other", Role: wire.Camp}}, wire.Writes{write(1)}},
		"a message of the commit group": {wire.Hello{Self: carrier}, wire.Group{1}, wire.Writes{write(1)}},
	} {
		voter, _ := newRig(t, []string{"self", "second", "third"}, nil)
		if err := voter.carry(file...); !errors.Is(err, ErrCarry) || voter.log.Uncommitted() > 0 {
			t.Errorf("after %s, the voter took %d writes: %v", name, voter.log.Uncommitted(), err)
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
		var voters []string
		if voter {
			voters = []string{"self", "second", "third"}
		}
		g, _ := newRig(t, voters, nil)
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
		if voter && g.head() > 0 {
			t.Fatal("a voter took commits from a file")
		}
		g.write("a write that no file may name")
		shipment, err := g.Ship("", new(bayou.CSN))
		g.must(err)
		for _, err := range shipment.Messages() {
			g.must(err)
		}
	})
}

func TestParkedWritesThatFollowNothingDoNotSpoilAFile(t *testing.T) {
	voter, _ := newRig(t, []string{"self"}, nil)
	voter.write("own:1")
	write := func(stream bayou.Stream, seq uint64) *bayou.Write {
		return &bayou.Write{Name: bayou.Name{Stream: stream, Seq: seq}, ID: "peer:1", Body: cancelBody}
	}
	voter.must(voter.carry(wire.Hello{Self: carrier}, wire.Parked{write(6, 9)}, wire.Writes{write(7, 1)}))
	if voter.run(); voter.head() != 2 || voter.log.HasParked() {
		t.Errorf("the voter is at commit %d; with parked writes: %v", voter.head(), voter.log.HasParked())
	}
	if err := voter.carry(wire.Hello{Self: carrier}, wire.Parked{write(7, 2)}); !errors.Is(err, ErrCarry) {
		t.Errorf("a write that is parked for a real commit: %v", err)
	}
}
