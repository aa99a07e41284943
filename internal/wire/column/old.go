package column

import (
	"bytes"
	"errors"
	"slices"

	"github.com/klauspost/compress/fse"
	"github.com/klauspost/compress/huff0"
)

// This file reads the sheets in the carried files of earlier releases. Such a sheet is a mask of the columns in use, each
// of those as a part, and then the noise. The mask has seven columns to a byte, whose top bit says that another follows.

const (
	maskGoesOn = 1 << 7
	// Fewer entries than this share one column.
	columnEntriesMin = 24
)

// oldColumns are the symbols of such a sheet that have yet to be read.
type oldColumns struct {
	narrow  bool // all are in colNarrow
	symbols [oldColumnCount][]byte
	codes   [oldColumnCount][]byte // the Huffman code of each, which is kept from one message to the next
}

func (o *oldColumns) of(col column) *[]byte {
	if col %= 1 << columnBits; o.narrow || col >= oldColumnCount {
		col = colNarrow
	}
	return &o.symbols[col]
}

func (o *oldColumns) drained() bool {
	return o == nil || !slices.ContainsFunc(o.symbols[:], func(s []byte) bool { return len(s) > 0 })
}

// unpack reads the columns of a sheet, and returns its noise.
func (o *oldColumns) unpack(b []byte, entries int) (noise []byte, err error) {
	n := 1 + slices.IndexFunc(b, func(c byte) bool { return c < maskGoesOn })
	if n == 0 || n > int(oldColumnCount/7)+1 {
		return nil, errors.New("a bad mask")
	}
	mask, b, room := b[:n], b[n:], symbolsMax
	o.narrow = entries < columnEntriesMin
	for col := range 7 * n {
		if mask[col/7]&(1<<(col%7)) == 0 {
			continue
		} else if col >= int(oldColumnCount) {
			return nil, errors.New("no such column")
		}
		if o.symbols[col], b, err = unpackOldColumn(b, &o.codes[col]); err != nil {
			return nil, err
		}
		if room -= len(o.symbols[col]); room < 0 {
			return nil, errors.New("too many symbols")
		}
	}
	return b, nil
}

// unpackOldColumn returns the symbols of the column that leads b, and the rest of b.
func unpackOldColumn(b []byte, code *[]byte) (symbols, rest []byte, err error) {
	method, size, b, err := cutPartHead(b)
	length := size
	if method == methodRepeat {
		length = 1
	}
	if err != nil || length > len(b) {
		return nil, nil, errCutShort
	}
	switch symbols, rest = b[:length], b[length:]; method {
	case methodPlain:
	case methodRepeat:
		symbols = bytes.Repeat(symbols, size)
	case methodFSE:
		symbols, err = fse.Decompress(symbols, &fse.Scratch{DecompressLimit: symbolsMax})
	case methodZstd:
		symbols, err = decompressor().DecodeAll(symbols, nil)
	case methodKeptCode:
		symbols, err = decodeHuffman(slices.Concat(*code, symbols), code)
	case methodNewCode:
		symbols, err = decodeHuffman(symbols, code)
	default:
		err = errMethod
	}
	return symbols, rest, err
}

// decodeHuffman reads a code, which it keeps, and then symbols in that.
func decodeHuffman(b []byte, code *[]byte) ([]byte, error) {
	scratch, coded, err := huff0.ReadTable(b, nil)
	if err != nil {
		return nil, err
	}
	*code = slices.Clone(b[:len(b)-len(coded)])
	// A symbol takes at least a bit, and the library stops at the capacity.
	return scratch.Decoder().Decompress1X(make([]byte, 0, min(8*len(coded), huff0.BlockSizeMax)), coded)
}
