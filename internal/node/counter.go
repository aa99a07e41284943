package node

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"emberline/internal/commit"
)

// A counterFile keeps a voter's commit.Counter in a folder that is in memory, so that the counter outlasts the program
// but not the machine's run. Nothing is lost without it: the voter then starts cold.
type counterFile struct {
	latest commit.Counter // for the next shell of this process
	file   *os.File       // nil if there is none
	log    *slog.Logger
}

func openCounter(cfg Config) *counterFile {
	f := &counterFile{log: cfg.Log}
	if !cfg.isVoter() || cfg.CounterDir == "" {
		return f
	}
	// The boot's ID keeps a folder that is on a disk after all from passing for memory after a reboot.
	name := sha256.Sum256(fmt.Append(nil, cfg.Identity.KeyID(), bootID()))
	dir, err := os.OpenRoot(cfg.CounterDir) // others may write there, so no link is followed out of it
	if err == nil {
		defer dir.Close()
		f.file, err = dir.OpenFile(fmt.Sprintf("emberline-%x", name[:16]), os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err != nil {
		f.giveUp(err)
		return f
	}
	data, _ := io.ReadAll(f.file) // the checksum then fails
	if _, err := binary.Decode(withoutChecksum(data), binary.BigEndian, &f.latest); err != nil {
		f.latest = commit.Counter{}
	}
	return f
}

// set does not sync, and takes about a microsecond.
func (f *counterFile) set(c commit.Counter) {
	if f.latest = c; f.file == nil {
		return
	}
	record, _ := binary.Append(nil, binary.BigEndian, c) // fixed-size numbers always encode
	if _, err := f.file.WriteAt(withChecksum(record), 0); err != nil {
		f.giveUp(errors.Join(err, f.file.Truncate(0)))
	}
}

func (f *counterFile) giveUp(err error) {
	f.log.Warn("can't keep the counter in memory, so this voter's next start will be cold, as after a reboot", "err", err)
	f.close()
}

func (f *counterFile) close() {
	_ = f.file.Close() // nothing is buffered, and nil does no harm
	f.file = nil
}
