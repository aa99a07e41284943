package column

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

func TestTermsStayFoundAndInOrderOfUse(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for _, keys := range []int{scannedMax, manyTerms / 2, 3 * manyTerms} {
		var d names
		m, terms := new(model), map[string]*name{}
		for use := range 2 * usesPerTermMax * keys {
			n := r.IntN(1 + r.IntN(keys))
			key := strings.Repeat("x", n%40) + strconv.Itoa(n) // some fit into their terms
			found := d.find(key)
			if found != terms[key] {
				t.Fatalf("%q is found as %v", key, found)
			} else if found == nil {
				terms[key] = d.add(m, key)
			} else if d.use(int(found.rank)) != found || found.key != key {
				t.Fatalf("%q is not at its rank", key)
			}
			for rank := 1; rank < len(d.ranked); rank++ {
				if d.ranked[rank].count > d.ranked[rank-1].count {
					t.Fatalf("rank %d of %d is out of order after %d uses", rank, keys, use)
				}
			}
		}
	}
}
