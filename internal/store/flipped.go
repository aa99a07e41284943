package store

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math/bits"
	"slices"
	"sync"
)

// A table's block is followed by its type, which is zero without compression, and a CRC of both. A flipped bit
// changes a CRC by a value that depends only on the bit's distance from the end, so the CRC says where the bit is.

const (
	// mendedBytesMax bounds the search for a block's end. A longer block is nearly all one record.
	mendedBytesMax = 64 << 10
	crcMask        = 0xa282ead8 // Pebble rotates a CRC, and adds this
)

var blockCRC = crc32.MakeTable(crc32.Castagnoli)

// mendedBlocks yields copies of a table's damaged blocks, each with a bit flipped back. The blocks' ends are
// not known, so some are wrong guesses. Those do no harm, since every record has a checksum of its own.
func mendedBlocks(file []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		starts := []int{0}
		for at := range occurrences(file, blockSignature) {
			starts = append(starts, at-blockSignatureAt)
		}
		next := 0
		for _, start := range starts {
			if start < next {
				continue
			}
			for n := soundLength(file[start:]); n > 0; n = soundLength(file[start:]) {
				start += n // this also finds a block whose signature is damaged
			}
			next = start + 1
			for length, change := range blockEnds(file[start:]) {
				if distance, ok := flipDistances()[change]; ok && distance < 8*length {
					block, bit := slices.Clone(file[start:start+length]), 8*length-1-distance
					if block[bit/8] ^= 1 << (bit % 8); !yield(block) {
						return
					}
				}
			}
		}
	}
}

// soundLength returns that of the block at the start of data, with its CRC, or zero if there is no sound one.
func soundLength(data []byte) int {
	for length, change := range blockEnds(data) {
		if change == 0 {
			return length + crc32.Size
		}
	}
	return 0
}

// blockEnds yields each length that a block at the start of data may have, and how its CRC then differs from the stored one.
func blockEnds(data []byte) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		var sum uint32
		var summed int
		for at := range occurrences(data[:max(0, min(len(data)-crc32.Size, mendedBytesMax))], "\x00") {
			sum, summed = crc32.Update(sum, blockCRC, data[summed:at+1]), at+1
			if stored := bits.RotateLeft32(binary.LittleEndian.Uint32(data[summed:])-crcMask, 15); !yield(summed, sum^stored) {
				return
			}
		}
	}
}

// flipDistances maps the change of a CRC to the number of bits that follow the flipped one. It takes a tenth of a second to make.
var flipDistances = sync.OnceValue(func() map[uint32]int {
	distances, change := make(map[uint32]int, 8*mendedBytesMax), uint32(1)
	for distance := range 8 * mendedBytesMax {
		change = change>>1 ^ crc32.Castagnoli*(change&1)
		distances[change] = distance
	}
	return distances
})
