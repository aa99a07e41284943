package main

import (
	"fmt"
	"io"

	"emberline/internal/disk"
)

// saveFile spares the last good file of that name if it fails. After a success the stick may be pulled.
func saveFile(path string, write func(io.Writer) error) error {
	bar := newSpinner("Bytes written")
	err := disk.Replace(path, func(file io.Writer) error { return write(io.MultiWriter(file, bar)) })
	if bar.Finish(); err != nil {
		return err
	}
	fmt.Printf("Wrote %s.\n", path)
	return nil
}
