package state

import (
	"maps"
	"math/rand/v2"
	"testing"
)

// Values come in clusters of every width and at both ends of their range, and forks are
// taken on the way, while chunks are packed and laid out again under them.
func TestLedgerAgreesWithAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 0))
	value := func(k key) uint32 {
		near := [...]uint32{0, 1 << 20, 1 << 31, 1<<32 - 9}[k/chunkSize%4]
		return oneOf(rng, 0, near+rng.Uint32()>>(31-rng.IntN(1+int(k/chunkSize%32))))
	}
	type copied struct {
		ledger
		want map[key]record
	}
	now := copied{want: map[key]record{}}
	var forks []copied
	const steps, keys = 60_000, (plainChunks + 64) * chunkSize
	for step := range steps {
		k := key(rng.IntN(1 + step*2*keys/steps))
		if step%2 == 0 {
			k %= 64 * chunkSize
		}
		r := record{order: value(k), version: value(k), start: Minute(value(k)), bits: value(k)}
		now.set(k, r)
		now.want[k] = r
		if step%10_000 == 0 {
			forks = append(forks, copied{now.fork(), maps.Clone(now.want)})
		}
	}
	for i, c := range append(forks, now) {
		for k := range key(2 * keys) {
			if got := c.get(k); got != c.want[k] {
				t.Fatalf("copy %d, key %d: got %v, want %v", i, k, got, c.want[k])
			}
		}
	}
}

func TestNeighbouringNumbersPackSmall(t *testing.T) {
	var c chunk
	var records [chunkSize]record
	for i := range uint32(chunkSize / 2) {
		records[i] = record{order: 2_000_000 + 500*i, version: i * 0x9e3779b1, start: Minute(30_000_000 + 999*i), bits: i << 17}
	}
	c.pack(&records)
	equal(t, "bytes in a row", c.rowBytes, 11)
	equal(t, "records", c.all() == records, true)
}
