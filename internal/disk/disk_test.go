package disk

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func expectOnly(t *testing.T, path, want string) {
	t.Helper()
	files, _ := os.ReadDir(filepath.Dir(path))
	if got, err := ReadFile(path); string(got) != want || len(files) != 1 {
		t.Errorf("read %q, %v among %v; want %q alone", got, err, files, want)
	}
}

func TestAFailureSparesTheOldFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := WriteFile(path, []byte("old")); err != nil {
		t.Fatal(err)
	}
	err := Replace(path, func(w io.Writer) error {
		_, _ = io.WriteString(w, "half")
		return io.ErrUnexpectedEOF
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v", err)
	}
	expectOnly(t, path, "old")
}

// Only Windows minds the reader.
func TestReplacingOutlastsAReader(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	scanner, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(200*time.Millisecond, func() { scanner.Close() })
	if err := WriteFile(path, []byte("new")); err != nil {
		t.Error(err)
	}
	expectOnly(t, path, "new")
}
