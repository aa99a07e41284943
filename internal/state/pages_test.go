package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
)

// Rows of every length come and go, in pages that forks share and whose memory is used again.
func TestBoardAgreesWithAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(8, 0))
	type copied struct {
		board
		want map[key]string
	}
	now := copied{want: map[key]string{}}
	var forks []copied
	var spare spareRows
	for step := range 30_000 {
		k := key(rng.IntN(oneOf(rng, 2, 5, 40) * boardPageSize))
		row := strings.Repeat(fmt.Sprint(step, " "), oneOf(rng, 0, 0, 1, 2, 18, rng.IntN(60)))
		if now.set(k, []byte(row), &spare); row == "" {
			delete(now.want, k)
		} else {
			now.want[k] = row
		}
		if equal(t, "row", now.get(k), row); step%3000 == 0 {
			forks = append(forks, copied{now.fork(), maps.Clone(now.want)})
		}
	}
	for _, c := range append(forks, now) {
		equal(t, "rows", maps.Collect(c.all()), c.want)
	}
}

func TestDictionaryAndItsCloneGoTheirOwnWays(t *testing.T) {
	var d dictionary[uint32]
	for i := range uint32(100) {
		equal(t, "number", d.intern(fmt.Sprint(i)), i)
	}
	clone := d.clone()
	for range 40 {
		d.removeLast()
	}
	equal(t, "new numbers", []uint32{d.intern("a"), clone.intern("")}, []uint32{60, 100})
	for i := range uint32(100) {
		_, kept := d.find(fmt.Sprint(i))
		n, _ := clone.find(fmt.Sprint(i))
		equal(t, "kept, and in the clone", []any{kept, n, clone.text(i)}, []any{i < 60, i, fmt.Sprint(i)})
	}
}
