package e2e

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
	"emberline/internal/long"
)

// A dark camp's server has the only copy of its own writes, and of a laptop's that is gone. One sector or one bit goes bad
// in any file of its data folder. Over a thin link every write must then commit once, in the order in which it was made.
func TestDamageInOnePlaceLosesAndReordersNoWrite(t *testing.T) {
	long.Only(t)
	for seed := range uint64(long.Count(2, 6, 500)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			l, rng := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1}), rand.New(rand.NewPCG(seed, 0))
			writes := bookFlights("helitack", 1200)
			for i, w := range writes {
				w.Book.Note = fmt.Sprintf("%016x", rng.Uint64())[:i%12]
			}
			l.submitAll(l.at("voter-1"), writes[:200]) // so that there is a history to damage
			l.settle()
			l.must(l.Cut("camp-1"))
			writes = writes[200 : 400+rng.IntN(800)]
			l.writeInTheDark(rng, writes)
			l.must(l.Kill(campLaptop))
			l.must(l.Kill(campServer))

			t.Log(l.damageOnePlace(rng, l.replica(campServer).Dir))
			l.start(campServer)
			thin, err := link.Named("thin")
			l.must(err)
			l.must(l.SetLink("camp-1", thin))
			l.must(l.Heal("camp-1"))
			l.awaitWrite("voter-1", writes[len(writes)-1].ID)
			l.awaitStatus(campServer, "settled", func(s client.Status) bool { return s.Ready && s.Tentative == 0 })
			l.expectInOrder(writes)
		})
	}
}

// writeInTheDark makes the writes one after another, singly and in batches, at the server and the laptop. The server restarts
// now and then, which moves its writes into tables.
func (l *lab) writeInTheDark(rng *rand.Rand, writes []client.Write) {
	for done, last := 0, len(writes)-1; done < last; {
		at := l.at([]string{campServer, campLaptop}[rng.IntN(2)])
		if rng.IntN(3) == 0 {
			batch := writes[done:min(last, done+1+rng.IntN(400))]
			l.submitAll(at, batch)
			done += len(batch)
		} else {
			for end := min(last, done+1+rng.IntN(40)); done < end; done++ {
				l.submit(at, writes[done])
			}
		}
		l.awaitTentative(campServer, done)
		l.awaitTentative(campLaptop, done)
		if rng.IntN(5) == 0 {
			l.must(l.Kill(campServer))
			l.start(campServer)
			l.awaitTentative(campServer, done)
		}
	}
	l.submit(l.at(campServer), writes[len(writes)-1]) // which saves the laptop's writes with it
}

// damageOnePlace picks any file, or else any byte of all the files, and says what it has done there.
func (l *lab) damageOnePlace(rng *rand.Rand, dir string) string {
	const sector = 4096
	var byFile, bySector []string
	l.must(filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && info.Size() > 0 {
			byFile, bySector = append(byFile, path), append(bySector, slices.Repeat([]string{path}, 1+int(info.Size()/sector))...)
		}
		return err
	}))
	paths := [][]string{byFile, bySector}[rng.IntN(2)]
	path := paths[rng.IntN(len(paths))]
	data, err := os.ReadFile(path)
	l.must(err)
	at, how := rng.IntN(len(data)), []string{"a flipped bit", "a sector of zeros", "a sector of noise"}[rng.IntN(3)]
	switch hit := data[at-at%sector : min(len(data), at-at%sector+sector)]; how {
	case "a flipped bit":
		data[at] ^= 1 << rng.IntN(8)
	case "a sector of zeros":
		clear(hit)
	default:
		for i := range hit {
			hit[i] = byte(rng.Uint32())
		}
	}
	l.must(os.WriteFile(path, data, 0o600))
	return fmt.Sprintf("%s at byte %d of %d in %s", how, at, len(data), path[len(dir)+1:])
}

// expectInOrder takes the writes with which the log must end.
func (l *lab) expectInOrder(writes []client.Write) {
	l.t.Helper()
	var logged []string
	for entry, err := range l.at("voter-1").Results(l.t.Context(), 0, client.PageSize(10_000), client.Timeout(patience)) {
		if l.must(err); entry.Result.Outcome != client.Duplicate {
			logged = append(logged, entry.Result.ID)
		}
	}
	logged = logged[max(0, slices.Index(logged, writes[0].ID)):]
	for i, w := range writes {
		if i >= len(logged) || logged[i] != w.ID {
			l.t.Fatalf("write %d of %d is %s, but from there the log has %v", i+1, len(writes), w.ID, logged[min(i, len(logged)):min(i+3, len(logged))])
		}
	}
}
