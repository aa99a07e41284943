package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"testing"
)

func TestCheckpointIsReadBackWholeOrNotAtAll(t *testing.T) {
	f, err := Open(t.TempDir(), "cascades", "voter-1", 10)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	load := func() (data []byte, err error) {
		err = f.LoadCheckpoint(func(in *io.LimitedReader) error {
			data, err = io.ReadAll(in)
			return err
		})
		return data, err
	}
	if _, err := load(); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("with none saved: %v", err)
	}
	save := func(text string, failure error) error {
		return f.SaveCheckpoint(func(w io.Writer) error {
			_, err := io.WriteString(w, text)
			return errors.Join(err, failure)
		})
	}
	if err := save("the state", nil); err != nil {
		t.Fatal(err)
	}
	if save("half of the next", io.ErrShortWrite) == nil {
		t.Error("a failed save reported success")
	}
	if data, err := load(); string(data) != "the state" {
		t.Fatalf("loaded %q, %v", data, err)
	}

	file, err := os.ReadFile(f.checkpointPath())
	if err != nil {
		t.Fatal(err)
	}
	file[2] ^= 1
	if err := os.WriteFile(f.checkpointPath(), file, 0o600); err != nil {
		t.Fatal(err)
	}
	if data, err := load(); err == nil {
		t.Errorf("loaded %q from a damaged file", data)
	}
}
