package store

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"

	"emberline/internal/disk"
)

// Opening a store writes a table and a manifest. A ballast is a file that holds the room for
// that, so that a replica can start on a disk which something else has filled. It is only a
// precaution, so no failure to tend it is an error.
const (
	ballastName  = "BALLAST"
	ballastBytes = 8 << 20 // more than the logs of both stores hold
)

func dropBallastIfFull(dir string) {
	if free, err := FreeBytes(dir); err == nil && free < ballastBytes {
		_ = os.Remove(filepath.Join(dir, ballastName))
		_ = disk.SyncDir(dir) // some file systems free the room only then
	}
}

func takeBallastIfRoom(dir string) {
	path := filepath.Join(dir, ballastName)
	if info, err := os.Stat(path); err == nil && info.Size() == ballastBytes {
		return
	}
	if free, err := FreeBytes(dir); err != nil || free < 4*ballastBytes {
		return
	}
	if file, err := os.Create(path); err == nil {
		_, _ = io.CopyN(file, rand.Reader, ballastBytes) // zeros would take no room on a disk that compresses
		_ = file.Close()
	}
}
