package client

import (
	"slices"
	"testing"
)

func TestSplitList(t *testing.T) {
	for list, want := range map[string][]string{
		"":                        nil,
		"T-14,,T-22,":             {"T-14", "T-22"},
		`Tender 3\, reserve,T-14`: {"Tender 3, reserve", "T-14"},
		`a\\,b\c,d\`:              {`a\`, `b\c`, `d\`},
	} {
		if got := SplitList(list); !slices.Equal(got, want) {
			t.Errorf("%s gives %q, want %q", list, got, want)
		}
	}
}

func FuzzListsComeBack(f *testing.F) {
	f.Add(`a\`, `,b\,`)
	f.Fuzz(func(t *testing.T, a, b string) {
		want := slices.DeleteFunc([]string{a, b}, func(item string) bool { return item == "" })
		if got := SplitList(JoinList(want)); !slices.Equal(got, want) {
			t.Errorf("%q comes back as %q", want, got)
		}
	})
}
