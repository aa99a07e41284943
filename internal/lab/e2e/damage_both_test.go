package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
	"emberline/internal/long"
)

// A dark camp's server has the only copies of its own writes, and of a laptop's that is gone. Some writes are damaged in both
// copies. Over a thin link all the others must commit once, in the order in which they were made.
func TestWritesThatOutlastDamageToBothCopiesCommitInOrder(t *testing.T) {
	long.Only(t)
	for seed := range uint64(long.Count(2, 3, 100)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			l, rng := up(t, cluster.Spec{Voters: 1 + 2*int(seed%2), Camps: 1, Laptops: 1}), rand.New(rand.NewPCG(seed, 1))
			l.awaitSaved(campServer)
			l.must(l.Cut("camp-1"))
			writes := bookFlights("helitack", 1200)
			for _, w := range writes {
				w.Book.Note = fmt.Sprintf("%016x%016x", rng.Uint64(), rng.Uint64())
			}
			l.writeInTheDark(rng, writes)
			l.must(l.Kill(campLaptop))
			l.must(l.Kill(campServer))
			l.damageBothCopies(l.replica(campServer).Dir)

			l.start(campServer)
			l.awaitStatus(campServer, "alarmed", func(s client.Status) bool { return s.Ready && s.Alarm != "" })
			sound, err := strconv.Atoi(regexp.MustCompile(`(\d+) writes were salvaged`).FindStringSubmatch(l.status(campServer).Alarm)[1])
			if l.must(err); sound == 0 || sound >= len(writes) {
				t.Fatalf("%d of %d writes have outlasted the damage", sound, len(writes))
			}
			l.awaitTentative(campServer, sound)
			thin, err := link.Named("thin")
			l.must(err)
			l.must(l.SetLink("camp-1", thin))
			l.must(l.Heal("camp-1"))
			l.awaitTentative(campServer, 0)
			l.awaitStatus("voter-1", "as far", func(s client.Status) bool { return s.Commit >= l.status(campServer).Commit })

			committed := slices.DeleteFunc(slices.Clone(writes), func(w client.Write) bool {
				_, err := l.at("voter-1").Result(t.Context(), w.ID)
				return err != nil
			})
			if len(committed) != sound {
				t.Fatalf("%d of %d sound writes have committed", len(committed), sound)
			}
			l.expectInOrder(committed)
		})
	}
}

// damageBothCopies deletes the second copy, and zeroes three sectors in the largest file of the first.
func (l *lab) damageBothCopies(dir string) {
	paths, err := filepath.Glob(filepath.Join(dir, "writes", "*.*"))
	l.must(err)
	var largest string
	var data []byte
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if l.must(err); filepath.Ext(path) == ".spare" {
			l.must(os.Remove(path))
		} else if len(content) > len(data) {
			largest, data = path, content
		}
	}
	used := len(bytes.TrimRight(data, "\x00"))
	for _, at := range []int{used / 4, used / 2, used * 3 / 4} {
		clear(data[at:min(at+512, used)])
	}
	l.must(os.WriteFile(largest, data, 0o600))
}
