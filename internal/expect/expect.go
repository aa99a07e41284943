// Package expect has the helpers that the tests of packages schema and state share.
package expect

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

// Equal ends the test unless two values are deeply equal.
func Equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

// OneOf draws one of some values.
func OneOf[T any](r *rand.Rand, values ...T) T { return values[r.IntN(len(values))] }
