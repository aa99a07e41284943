package store_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
)

// In a flood most batches are written as tables. Small ones between them leave something in the write-ahead log.
var flood = workload{"flood", startFlood, floodSteps}

func floodEdit(n int) store.Edit {
	return store.Put(fmt.Sprintf("a%03d", n%5), bytes.Repeat([]byte{byte(n)}, 1+min(n%3, 1)*store.IngestBytesMin))
}

func startFlood(_ *testing.T, kv store.KV) (func(int) error, error) {
	kv.(*store.PebbleKV).TakeFloods()
	return func(n int) error {
		latest := fmt.Sprintf("d%03d", n)
		return kv.Commit([]store.Edit{floodEdit(n), {Key: latest, Value: []byte{1}}, {Key: "d", End: latest}, {Key: "x", Value: []byte{byte(n)}}})
	}, nil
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
	if len(pairs) != min(last, 5)+2 || values[fmt.Sprintf("d%03d", last)] == nil {
		t.Fatalf("the store is at step %d, and its deletions are not", last)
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

type lastBatch struct {
	storetest.Memory
	edits []store.Edit
}

func (kv *lastBatch) Commit(edits []store.Edit) error {
	kv.edits = edits
	return kv.Memory.Commit(edits)
}

// Where few bodies are kept, each flush deletes some.
func TestAFloodThatDropsBodiesIsWrittenAsTables(t *testing.T) {
	kv := new(lastBatch)
	h := must(store.OpenHistory(kv, 1000))
	for segments := range slices.Chunk(bookedSegments(400), 100) {
		for _, b := range segments {
			b.Requests = slices.Repeat([]bayou.Request{{Body: "own"}}, len(b.Entries))
			h.Append(b)
		}
		if flush(h); store.AsTables(kv.edits) == nil {
			t.Errorf("the flush up to commit %d goes through the write-ahead log", h.Synced())
		}
	}
}
