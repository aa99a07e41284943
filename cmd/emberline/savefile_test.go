package main

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"emberline/internal/parcel"
	"emberline/internal/trust"
)

func signedFile(t *testing.T, kind parcel.Kind) []byte {
	t.Helper()
	authority, err := trust.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	id, err := authority.Enrol("ridge", "camp")
	if err != nil {
		t.Fatal(err)
	}
	var file bytes.Buffer
	w := parcel.NewWriter(&file, kind, id)
	if err := errors.Join(w.Add(bytes.Repeat([]byte("booking"), 9000)), w.Close()); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestOnlyAWholeBackupReplacesTheLast(t *testing.T) {
	path, good := filepath.Join(t.TempDir(), "hq.backup"), signedFile(t, parcel.Backup)
	save := func(answer []byte) error {
		return saveParcel(path, parcel.Backup, func(w io.Writer) error {
			_, err := w.Write(answer)
			return err
		})
	}
	if err := save(good); err != nil {
		t.Fatal(err)
	}
	flipped := slices.Clone(good)
	flipped[len(good)/2] ^= 1
	for name, answer := range map[string][]byte{
		"nothing":             nil,
		"a half":              good[:len(good)/2],
		"no signature":        good[:len(good)-trust.SignatureSize],
		"all but a byte":      good[:len(good)-1],
		"a flipped bit":       flipped,
		"a page after it":     slices.Concat(good, bytes.Repeat([]byte("<p>"), 9000)),
		"a sign-in page":      []byte("<html>\nSign in</html>"),
		"another file's kind": signedFile(t, parcel.Carry),
	} {
		err := save(answer)
		if kept, _ := os.ReadFile(path); !errors.Is(err, parcel.ErrRefused) || !bytes.Equal(kept, good) {
			t.Errorf("%s: got %v, and the file has %d of %d bytes", name, err, len(kept), len(good))
		}
	}
}
