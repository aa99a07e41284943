package ids

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/spill"
)

func TestEveryIDKeepsItsOwnKey(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 0))
	table, keys := New(new(spill.Memory)), map[string]Key{}
	for range 50_000 {
		n := rng.IntN(3000)
		id := expect.OneOf(rng, fmt.Sprint("a:", n), fmt.Sprint("a:0", n), fmt.Sprint("a:b:", n), fmt.Sprint(":", n), fmt.Sprint(n),
			fmt.Sprint("a:", 999_999_999_999_999_000+int64(n)), fmt.Sprint("a:", 99_999_999_000+int64(n)), fmt.Sprint("a:+", n), "a:", "", fmt.Sprintf("%x", rng.Uint64()))
		want, seen := keys[id]
		if !seen {
			want = None
		}
		expect.Equal(t, "key found for "+id, table.Find(id), want)
		k := table.Intern(id)
		if seen {
			expect.Equal(t, "key interned for "+id, k, want)
		}
		keys[id] = k
	}
	for id, k := range keys {
		expect.Equal(t, "id of a key", table.ID(k), id)
	}
}

func TestKeysStayDense(t *testing.T) {
	const count = 10_000
	for name, id := range map[string]func(int) string{
		"consecutive counters": func(i int) string { return fmt.Sprintf("c%d:%d", i%4, i/4) },
		"sparse counters":      func(i int) string { return fmt.Sprint("c:", 1000*i) },
		"one-off clients":      func(i int) string { return fmt.Sprintf("c%d:1", i) },
	} {
		table := New(new(spill.Memory))
		for i := range count {
			table.Intern(id(i))
		}
		if keys := len(table.pages) * PageSize; keys > count*11/10 {
			t.Errorf("%s: %d ids took %d keys", name, count, keys)
		}
		if name == "consecutive counters" && table.loose.total != 4 {
			t.Errorf("%s: kept the text of %d ids, want each client's first", name, table.loose.total)
		}
	}
}

func TestOnlyAUUIDInItsUsualSpellingIsKeptAsBytes(t *testing.T) {
	const uuid = "0f8fad5b-d9cb-469f-a165-70867728950e"
	bytes, _ := schema.ParseUUID(uuid)
	ids := []string{uuid, "0F8FAD5B" + uuid[8:], uuid[:8] + "_" + uuid[9:], uuid[:35] + "g", uuid[:35], string(bytes[:])}
	table := New(new(spill.Memory))
	for i, id := range ids {
		expect.Equal(t, "key of "+id, table.Intern(id), Key(i))
	}
	for i, id := range ids {
		expect.Equal(t, "key of "+id, table.Find(id), Key(i))
		expect.Equal(t, "id", table.ID(Key(i)), id)
	}
	for i := range uint32(len(ids)) {
		expect.Equal(t, "kept as bytes", table.loose.spelling(i) == schema.PackedUUID+string(bytes[:]), i == 0)
	}
}
