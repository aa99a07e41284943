package column_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// changesOfLongSessions returns changes, and their commits, by sessions that each have writes waiting in many
// streams. Now and then a session's oldest stream commits, another moves on, and the replica starts a new one.
func changesOfLongSessions(streams int) (writes, commits []wire.Message) {
	const sessions, messages, perMessage = 20, 200, 100
	rng := rand.New(rand.NewPCG(1, 1))
	fresh := func() bayou.Name {
		return bayou.Name{Stream: bayou.Stream(rng.IntN(200)) << 40, Seq: rng.Uint64N(50_000)}
	}
	var after [sessions][]bayou.Name
	for n := range messages {
		ws, block := wire.Writes{}, bayou.Block{First: bayou.CSN(1 + n*perMessage)}
		for i := range perMessage {
			who := i % sessions
			names := after[who]
			if len(names) > 0 && rng.IntN(20) == 0 {
				names = names[1:]
				names[rng.IntN(len(names))].Seq++
			}
			for len(names) < streams {
				names = append(names, fresh())
			}
			after[who] = names
			name, id := bayou.Name{Stream: bayou.Stream(1 + n/5), Seq: uint64(1 + n%5*perMessage + i)}, fmt.Sprintf("crew-%d:%d", who, (n*perMessage+i)/sessions)
			r, res := booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T-1"}, Copy: booking.Copy{After: names}}, schema.Result{Old: true, Outcome: schema.Applied}
			fence := &res.Add(schema.AddFence).Fence
			for _, p := range names {
				fence.UpTo = append(fence.UpTo, schema.Position{Stream: uint64(p.Stream), Seq: p.Seq})
			}
			ws = append(ws, &bayou.Write{Name: name, ID: id, Body: r.Encode()})
			block.Entries = append(block.Entries, bayou.Entry{Name: name, ID: id, Result: res.Encode()})
		}
		writes, commits = append(writes, ws), append(commits, wire.Commits{Block: block})
	}
	return writes, commits
}

func TestASessionsPositionsCrossALinkAboutOnce(t *testing.T) {
	const changes, bytesMax = 20_000, 2
	bareWrites, bareCommits := changesOfLongSessions(0)
	writes, commits := changesOfLongSessions(46)
	if more := new(link).carry(t, writes...) - new(link).carry(t, bareWrites...); more > changes*bytesMax {
		t.Errorf("they took %d bytes a write", more/changes)
	}
	if more := new(link).carry(t, commits...) - new(link).carry(t, bareCommits...); more > changes*bytesMax {
		t.Errorf("they took %d bytes a commit", more/changes)
	}
}

func TestDamagedPositionsDoNotPanic(t *testing.T) {
	writes, commits := changesOfLongSessions(46)
	rng := rand.New(rand.NewPCG(1, 1))
	for _, m := range []wire.Message{writes[0], commits[0]} {
		frame := (&wire.Encoder{Far: true}).Encode(m)
		for range 1000 {
			damaged := slices.Clone(frame)
			damaged[rng.IntN(len(damaged))] ^= 1 << rng.IntN(8)
			_, _ = wire.NewDecoder().Decode(damaged) // a flip in a name is no error
		}
	}
}
