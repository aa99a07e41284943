package wire

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/long"
)

var someLog = someBlock(1, 600)

// someReceipts are those of some commits in someLog.
func someReceipts(commits ...bayou.CSN) Receipts {
	m := Receipts{Sealer: someSeal.Sealer, Signature: someSeal.Signature}
	for _, c := range commits {
		m.List = append(m.List, bayou.Receipt{Commit: c, Entry: someLog.Entries[c-1]})
	}
	return m
}

func someCommits(first, last bayou.CSN) Commits {
	return Commits{bayou.Block{First: first, Digest: someLog.Digest, Seal: someSeal, Entries: someLog.Entries[first-1 : last]}}
}

func farEncoder() *Encoder { return &Encoder{Far: true} }

func TestReceiptsAndBlocksArriveUnchangedInAnyOrder(t *testing.T) {
	long.Only(t)
	for seed := range uint64(200) {
		rng, e, d := rand.New(rand.NewPCG(seed, 1)), farEncoder(), NewDecoder()
		for next, end := bayou.CSN(1), someLog.Last(); next <= end; {
			var want Message
			if e.Far = rng.IntN(10) > 0; rng.IntN(2) == 0 {
				// They may repeat, go back before earlier ones, or be for commits that have gone already.
				var commits []bayou.CSN
				for c := 1 + bayou.CSN(rng.IntN(int(end))); c <= end && (commits == nil || rng.IntN(30) > 0); c += bayou.CSN(1 + rng.IntN(2)*rng.IntN(4)) {
					commits = append(commits, c)
				}
				want = someReceipts(commits...)
			} else {
				first := next - bayou.CSN(rng.IntN(2)*rng.IntN(int(next)))
				next = min(first+bayou.CSN(rng.IntN(120)), end) + 1
				want = someCommits(first, next-1)
			}
			got, err := d.Decode(e.Encode(want))
			if m, ok := got.(Receipts); ok {
				if passedOn, err := UnpackReceipts(m.Packed); err != nil || !reflect.DeepEqual(withoutPacked(passedOn), want) {
					t.Fatalf("seed %d: a hub would pass on %+v, %v", seed, passedOn, err)
				}
			}
			if err != nil || !reflect.DeepEqual(withoutPacked(got), want) {
				t.Fatalf("seed %d: sent %+v, got %+v, %v", seed, want, got, err)
			}
		}
	}
}

func TestABlockLeavesOutWhatHasGoneAhead(t *testing.T) {
	var all []bayou.CSN
	for c := range someLog.Last() {
		all = append(all, c+1)
	}
	e, d := farEncoder(), NewDecoder()
	if _, err := d.Decode(e.Encode(someReceipts(all...))); err != nil {
		t.Fatal(err)
	}
	frame := e.Encode(Commits{someLog})
	if got, err := d.Decode(frame); err != nil || !reflect.DeepEqual(withoutPacked(got), Commits{someLog}) || len(frame) > 200 {
		t.Errorf("the block took %d bytes: %v", len(frame), err)
	}
	if len(e.ahead.commits)+len(d.ahead.entries) > 0 {
		t.Error("the link still keeps the receipts")
	}
}

func TestEntriesThatNeverWentAheadCannotBeLeftOut(t *testing.T) {
	e := farEncoder()
	e.ahead.add(someReceipts(2).List, false)
	if m, err := NewDecoder().Decode(e.Encode(someCommits(1, 3))); err == nil {
		t.Errorf("got %+v", m)
	}
}

func TestTheSignatureCoversEveryFieldOfAReceipt(t *testing.T) {
	for name, alter := range map[string]func(*bayou.Receipt){
		"commit": func(r *bayou.Receipt) { r.Commit++ },
		"stream": func(r *bayou.Receipt) { r.Stream++ },
		"seq":    func(r *bayou.Receipt) { r.Seq++ },
		"id":     func(r *bayou.Receipt) { r.ID += "x" },
		"result": func(r *bayou.Receipt) { r.Result += "x" },
		"border": func(r *bayou.Receipt) { r.ID, r.Result = r.ID+r.Result[:1], r.Result[1:] },
	} {
		m := someReceipts(3, 9)
		if alter(&m.List[1]); bytes.Equal(m.Statement(), someReceipts(3, 9).Statement()) {
			t.Errorf("the %s is not covered", name)
		}
	}
	if n := len(someReceipts(1).Statement()); n == len(someLog.Statement()) || n == len(new(Beacon).Statement()) {
		t.Error("the statement could pass for a block's or a beacon's")
	}
}

func TestHostileCommitNumbersAreRefused(t *testing.T) {
	for name, runs := range map[string][]uint64{
		"none":        {0},
		"too few":     {1, 0, 1},
		"too many":    {1, 0, 3},
		"huge run":    {1, 0, 1 << 40},
		"many runs":   {1 << 40},
		"huge commit": {1, 1<<64 - 2, 2},
		"wraps round": {2, 5, 1, 1<<64 - 3, 1},
	} {
		var packed []byte
		for _, n := range runs {
			packed = binary.AppendUvarint(packed, n)
		}
		if m, err := UnpackReceipts(append(packed, PackBlock(someBlock(1, 2))...)); err == nil {
			t.Errorf("%s: got %+v", name, m)
		}
	}
}

// FuzzFarReceipts gives one decoder two frames, since the second may rest on the first.
func FuzzFarReceipts(f *testing.F) {
	e := farEncoder()
	f.Add(e.Encode(someReceipts(2, 3, 7)), e.Encode(someCommits(1, 5)))
	f.Add(NewEncoder().Encode(someReceipts(1)), NewEncoder().Encode(Ask{}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		d := NewDecoder()
		for _, frame := range [][]byte{first, second} {
			m, err := d.Decode(frame)
			if err != nil {
				return
			}
			if r, ok := m.(Receipts); ok {
				inOrder := slices.IsSortedFunc(r.List, func(a, b bayou.Receipt) int { return cmp.Compare(a.Commit, b.Commit) })
				if again, err := UnpackReceipts(r.Packed); err != nil || !inOrder || r.List[0].Commit == 0 || !reflect.DeepEqual(again.List, r.List) {
					t.Fatalf("%+v came back as %+v, %v", r, again, err)
				}
			}
		}
	})
}
