package store_test

import (
	"bytes"
	"fmt"
	"testing"

	"emberline/internal/store"
)

// In a flood most batches are written as tables. Small ones between them leave something in the write-ahead log.
var flood = workload{"flood", startFlood, floodSteps}

func floodEdit(n int) store.Edit {
	return store.Put(fmt.Sprintf("a%03d", n%5), bytes.Repeat([]byte{byte(n)}, 1+min(n%3, 1)*store.IngestBytesMin))
}

func startFlood(_ *testing.T, kv store.KV) (func(int) error, error) {
	kv.(*store.PebbleKV).TakeFloods()
	return func(n int) error { return kv.Commit([]store.Edit{floodEdit(n), {Key: "x", Value: []byte{byte(n)}}}) }, nil
}

func floodSteps(t *testing.T, kv store.KV) (int, error) {
	pairs, err := kv.Scan("a", "y", 9)
	if err != nil || len(pairs) == 0 {
		return 0, err
	}
	last, values := int(pairs[len(pairs)-1].Value[0]), map[string][]byte{}
	for _, p := range pairs {
		values[p.Key] = p.Value
	}
	for n := max(last-4, 1); n <= last; n++ {
		if e := floodEdit(n); !bytes.Equal(values[e.Key], e.Value) {
			t.Fatalf("the store is at step %d, and lacks part of step %d", last, n)
		}
	}
	return last, nil
}

func TestADamagedFloodGivesAnErrorOrTheRightData(t *testing.T) {
	t.Parallel()
	flood.damageEveryFile(t, youngSteps+1)
}
