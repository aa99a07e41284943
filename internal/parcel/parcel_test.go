package parcel

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"emberline/internal/trust"
)

var frames = []string{"one", "two", strings.Repeat("three", 20)}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func enrol() *trust.Identity { return must(must(trust.NewAuthority()).Enrol("camp-1", "camp")) }

func parcelOf(t testing.TB, kind Kind, id *trust.Identity) []byte {
	var file bytes.Buffer
	w := NewWriter(&file, kind, id)
	for _, frame := range frames {
		if err := w.Add([]byte(frame)); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestFramesComeBack(t *testing.T) {
	id := enrol()
	r := must(Open(bytes.NewReader(parcelOf(t, Carry, id)), Carry, id))
	var got []string
	for frame, err := r.Next(); err != io.EOF; frame, err = r.Next() {
		got = append(got, string(must(frame, err)))
	}
	if !slices.Equal(got, frames) || r.Signer.Name != "camp-1" || r.Signer.Role != "camp" {
		t.Errorf("got %q from %+v", got, r.Signer)
	}
}

func TestRefusals(t *testing.T) {
	id := enrol()
	good := parcelOf(t, Carry, id)
	expect := func(file []byte, words string) {
		t.Helper()
		if _, err := Open(bytes.NewReader(file), Carry, id); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), words) {
			t.Fatalf("got %v, want a refusal with %q", err, words)
		}
	}
	expect(parcelOf(t, Carry, enrol()), "another cluster")
	expect(parcelOf(t, Backup, id), "not an Emberline carry file")
	expect(bytes.Replace(good, []byte("carry 3"), []byte("carry 1"), 1), "format version 1, from before release 0.1.0")
	expect(bytes.Replace(good, []byte("carry 3"), []byte("carry 9"), 1), "format version 9, but")
	expect(append(slices.Clone(good), 0), "damaged")
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1
		expect(flipped, "")
		expect(good[:i], "")
	}
}

func FuzzOpen(f *testing.F) {
	id := enrol()
	good := parcelOf(f, Carry, id)
	f.Add(good)
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, err := Open(bytes.NewReader(file), Carry, id); !errors.Is(err, ErrRefused) && !bytes.Equal(file, good) {
			t.Errorf("not refused: %v", err)
		}
	})
}
