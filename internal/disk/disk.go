// Package disk replaces, renames and syncs files in ways that hold on Linux, macOS and Windows.
//
// Windows refuses to rename a file that anybody has open, or to rename another onto it. Virus
// scanners and indexers open each new file for a moment, so a refusal there is tried again.
package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/rogpeppe/go-internal/robustio"
)

// Replace gives a file its name only once all of it is on disk, so a failure spares the last
// good file of that name. Only its owner can read it.
func Replace(path string, write func(io.Writer) error) error { return replace(path, ownerOnly, write) }

const ownerOnly os.FileMode = 0o600

func replace(path string, mode os.FileMode, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if mode != ownerOnly {
		_ = file.Chmod(mode) // a stick's file system may have no permissions
	}
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// WriteFile is Replace for bytes that are at hand.
func WriteFile(path string, data []byte) error {
	return Replace(path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// ReadFile reads a file that another process may be replacing.
func ReadFile(path string) ([]byte, error) { return robustio.ReadFile(path) }

// Rename waits up to two seconds for other programs to close the files. It doesn't sync.
func Rename(from, to string) error {
	err := robustio.Rename(from, to)
	if robustio.IsEphemeralError(err) && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w; close the program that has it open, or exclude it from virus scans, and try again", err)
	}
	return err
}
