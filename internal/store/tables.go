package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// When a block fails its checksum, Pebble tries 300,000 repairs of one bit, only to word its
// error better. For a block that holds a range that takes ten seconds or more, in which a
// starting replica accepts no writes. So a large block is checked as it is read, and Pebble
// never sees a bad one.

// searchedBlockMax is the largest block that is left to Pebble, which needs 0.1 s for it.
const searchedBlockMax = 16 << 10

// Open implements vfs.FS.
func (g guardedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := g.whenRoom(func() (vfs.File, error) { return g.FS.Open(name, opts...) })
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return table{file, name}, nil
}

// A table is one of Pebble's sorted files. Any large read of it is of one whole block.
type table struct {
	vfs.File
	name string
}

func (t table) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(p, offset)
	if err == nil && n > searchedBlockMax && !endsInItsChecksum(p) {
		return 0, fmt.Errorf("%w: the block at %d of %s fails its checksum", pebble.ErrCorruption, offset, t.name)
	}
	return n, err
}

// endsInItsChecksum follows LevelDB's table format, whose CRCs are rotated and offset.
func endsInItsChecksum(block []byte) bool {
	end := len(block) - crc32.Size
	sum := bits.RotateLeft32(crc32.Checksum(block[:end], castagnoli), -15) + 0xa282ead8
	return sum == binary.LittleEndian.Uint32(block[end:])
}
