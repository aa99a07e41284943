package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"emberline/internal/trust"
)

// saveFile gives a file its name only once all of it is on disk. So a failure spares the
// last good file of that name, and after a success the stick may be pulled.
func saveFile(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	bar := newSpinner("Bytes written")
	err = write(io.MultiWriter(file, bar))
	bar.Finish()
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	if err := trust.SyncDir(filepath.Dir(path)); err != nil {
		return err
	}
	fmt.Printf("Wrote %s.\n", path)
	return nil
}
