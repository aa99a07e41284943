//go:build unix

package disk

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func save(t *testing.T, path, text string) {
	t.Helper()
	if err := Save(path, func(w io.Writer) error { _, err := io.WriteString(w, text); return err }); err != nil {
		t.Fatal(err)
	}
}

func TestSavingFollowsLinksAndKeepsPermissions(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.Mkdir("other", 0o700), os.Symlink("other/file", "near"), os.Symlink("near", "far")); err != nil {
		t.Fatal(err)
	}
	save(t, "far", "first") // the links lead nowhere yet
	expectOnly(t, "other/file", "first")
	if err := os.Chmod("other/file", 0o644); err != nil {
		t.Fatal(err)
	}
	save(t, "far", "second")
	expectOnly(t, "other/file", "second")
	if info, err := os.Stat("other/file"); err != nil || info.Mode() != 0o644 {
		t.Errorf("got %v, %v; want it readable as before", info, err)
	}
}

func TestSavingWritesStraightToAPipe(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	save(t, path, "through")
	if got, err := io.ReadAll(reader); string(got) != "through" {
		t.Errorf("read %q, %v", got, err)
	}
}
