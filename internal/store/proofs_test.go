package store_test

import (
	"reflect"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
)

func provedRun(credentials *bayou.Credentials, first, last uint64) (ws []*bayou.Write) {
	for seq := first; seq <= last; seq++ {
		proof := &bayou.Proof{Before: bayou.Digest{byte(seq)}, Credentials: credentials}
		ws = append(ws, &bayou.Write{Name: bayou.Name{Stream: credentials.ID.Stream, Seq: seq}, ID: "x", Body: "y", Proof: proof})
	}
	ws[len(ws)-1].Proof.Signature[63] = byte(last)
	return ws
}

func TestProofsAndCredentialsLastAsLongAsTheirWrites(t *testing.T) {
	kv := new(storetest.Memory)
	// Each step is a start of its own.
	step := func(change func(*store.Tail), want ...[]*bayou.Write) {
		t.Helper()
		tail, err := store.OpenTail(kv)
		if err != nil {
			t.Fatal(err)
		}
		change(tail)
		if _, err := tail.Flush(); err != nil {
			t.Fatal(err)
		}
		if got, err := tail.Load(); err != nil || !reflect.DeepEqual(got, slices.Concat(want...)) {
			t.Fatalf("loaded %v, %v", got, err)
		}
	}
	origin, voter := bayou.NewCredentials(7, "the origin's"), bayou.NewCredentials(7, "a voter's")
	end, whole, next := provedRun(origin, 3, 4), provedRun(voter, 1, 5), provedRun(origin, 6, 6)
	step(func(tail *store.Tail) { tail.Add(end) }, end)
	step(func(tail *store.Tail) { tail.Add(whole) }, whole)
	step(func(tail *store.Tail) { tail.Forget(bayou.Vector{7: 5}); tail.Add(next) }, next)
	step(func(tail *store.Tail) { tail.Forget(bayou.Vector{7: 6}) })
	if left, err := kv.Scan("", "~", 10); err != nil || len(left) > 0 {
		t.Errorf("%d keys outlive their stream: %v", len(left), err)
	}
}

func FuzzUnpackPiece(f *testing.F) {
	credentials := bayou.NewCredentials(7, "credentials")
	f.Add(store.PackPiece(provedRun(credentials, 1, 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if ws, err := store.UnpackPiece(data, map[bayou.CredentialsID]*bayou.Credentials{credentials.ID: credentials}); err == nil && len(ws) == 0 {
			t.Fatal("a piece of no writes")
		}
	})
}
