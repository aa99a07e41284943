package main

import (
	"fmt"
	"io"
	"os"

	"emberline/internal/disk"
	"emberline/internal/parcel"
)

// saveFile writes the file that a user has named, and spares the last good one if it fails.
// After a success the stick may be pulled.
func saveFile(path string, write func(io.Writer) error) error {
	if isStandardOutput(path) {
		return write(os.Stdout)
	}
	return disk.Save(path, write)
}

func isStandardOutput(path string) bool {
	named, _ := os.Stat(path)
	output, _ := os.Stdout.Stat()
	return path == "" || path == "-" || os.SameFile(named, output) // which is false of nil
}

// saveParcel saves a download only if it is a whole, signed file. A proxy may pass a part of
// one on as complete, or answer with a page of its own.
func saveParcel(path string, kind parcel.Kind, download func(io.Writer) error) error {
	bar := newSpinner("Bytes written")
	err := saveFile(path, func(file io.Writer) error { return parcel.Copy(io.MultiWriter(file, bar), kind, download) })
	if bar.Finish(); err != nil {
		return fmt.Errorf("%s was not saved: %w", path, err)
	}
	if !isStandardOutput(path) {
		fmt.Printf("Wrote %s.\n", path)
	}
	return nil
}
