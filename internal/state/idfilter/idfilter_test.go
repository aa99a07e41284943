package idfilter

import (
	"fmt"
	"testing"

	"emberline/internal/expect"
)

func TestManyLooseIDsDoNotMakeNewOnesSeemOld(t *testing.T) {
	s := New(1, func(yield func(string, bool) bool) {
		for i := range 500_000 {
			yield(fmt.Sprint("loose-", i), i != 8)
		}
		for i := range 50_000 {
			yield(fmt.Sprint("client-", i%5000, ":", i/5000), true)
		}
		yield("client-7:999999999", false) // another crew's
	})
	expect.Equal(t, "old", []Likelihood{s.Has("loose-7"), s.Has("loose-8"), s.Has("client-7:3")}, []Likelihood{Maybe, Likely, Likely})
	expect.Equal(t, "runs", len(s.runs), 5002)
	for i := range 10_000 {
		if s.Has(fmt.Sprint("new-", i)) == Likely || s.Has(fmt.Sprint("new-", i, ":1")) != No || s.Has(fmt.Sprint("client-", i%5000, ":10")) != No {
			t.Fatal("mistaken about", i)
		}
	}
}
