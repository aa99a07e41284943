package column

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/fse"
	"github.com/klauspost/compress/zstd"
)

// A packed sheet is a mask of the columns in use, each of those, and then the noise. The mask has
// a bit for each column, seven to a byte, and the top bit of a byte says that another follows.
// A column is a varint of a size and a method, and what that method makes of it.
const (
	methodPlain    = iota // that many symbols
	methodRepeat          // one symbol, which stands for that many
	methodFSE             // that many bytes
	methodZstd            // likewise
	methodKeptCode        // likewise, in the Huffman code of the column's table
	methodNewCode         // likewise, after a new code for that table
	methodBits     = 3
)

const (
	// symbolsMax bounds all columns of a message together.
	symbolsMax = 4 << 20

	// Below these sizes a method's tables cost more than it saves.
	fseSymbolsMin  = 12
	zstdSymbolsMin = 256
)

// Only text has repeats worth looking for, and little of it is left, so all connections
// share one small zstd coder.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(64<<10),
			zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false)))
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true),
			zstd.WithDecoderMaxMemory(symbolsMax)))
	})
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("column: %v", err))
	}
	return v
}

type mask [columnCount/7 + 1]byte

const maskGoesOn = 1 << 7

func (m *mask) has(col column) bool { return m[col/7]&(1<<(col%7)) != 0 }

func (s *sheet) pack(b []byte, kept *tables) []byte {
	var used mask
	total, last := 0, column(0)
	for col := range columnCount {
		if n := len(s.columns[col].symbols); n > 0 {
			used[col/7], total, last = used[col/7]|1<<(col%7), total+n, col
		}
	}
	for i := range last / 7 {
		used[i] |= maskGoesOn
	}
	if s.require(total <= symbolsMax, "too many symbols"); s.err != nil {
		return nil
	}
	s.bits(0, 7) // pushes out the last byte
	b = append(slices.Grow(b, total/2+len(s.noise)), used[:last/7+1]...)
	for col := range columnCount {
		if used.has(col) {
			b = s.packColumn(b, col, &kept[col])
		}
	}
	return append(b, s.noise...)
}

func (s *sheet) packColumn(b []byte, col column, t *table) []byte {
	symbols := s.columns[col].symbols
	if bytes.Count(symbols, symbols[:1]) == len(symbols) {
		return append(binary.AppendUvarint(b, uint64(len(symbols)<<methodBits|methodRepeat)), symbols[0])
	}
	method, best := methodPlain, symbols
	if col == colText && len(symbols) >= zstdSymbolsMin {
		if coded := compressor().EncodeAll(symbols, nil); len(coded) < len(best) {
			method, best = methodZstd, coded
		}
	}
	if coded, how := t.compress(symbols, len(best), &s.huffman); coded != nil {
		method, best = how, coded
	} else if len(symbols) >= fseSymbolsMin {
		if coded, err := fse.Compress(symbols, &s.fse); err == nil && len(coded) < len(best) {
			method, best = methodFSE, coded
		}
	}
	return append(binary.AppendUvarint(b, uint64(len(best)<<methodBits|method)), best...)
}

func (s *sheet) unpack(b []byte, kept *tables) {
	var used mask
	n := 1 + slices.IndexFunc(b, func(c byte) bool { return c < maskGoesOn })
	if s.require(n > 0 && copy(used[:], b[:n]) == n && used[len(used)-1]>>(columnCount%7) == 0, "a bad mask"); s.err != nil {
		return
	}
	b = b[n:]
	room := symbolsMax
	for col := range columnCount {
		if !used.has(col) {
			continue
		}
		c := &s.columns[col]
		if c.symbols, b, s.err = s.unpackColumn(col, b, &kept[col]); s.err != nil {
			return
		}
		room -= len(c.symbols)
		if s.require(room >= 0, "too many symbols"); s.err != nil {
			return
		}
	}
	s.noise = append(s.noise, b...)
}

// unpackColumn returns the symbols of the column that leads b, and the rest of b.
func (s *sheet) unpackColumn(col column, b []byte, t *table) (symbols, rest []byte, err error) {
	header, n := binary.Uvarint(b)
	if n <= 0 || header>>methodBits > symbolsMax {
		return nil, nil, errors.New("a bad column header")
	}
	method, size := header&(1<<methodBits-1), int(header>>methodBits)
	length := size
	if method == methodRepeat {
		length = 1
	}
	if length > len(b)-n {
		return nil, nil, errors.New("a column is cut short")
	}
	payload, rest := b[n:n+length], b[n+length:]
	symbols = s.columns[col].symbols
	switch method {
	case methodPlain:
	case methodRepeat:
		payload = bytes.Repeat(payload, size)
	case methodFSE:
		s.fse.DecompressLimit = symbolsMax
		payload, err = fse.Decompress(payload, &s.fse)
	case methodZstd:
		payload, err = decompressor().DecodeAll(payload, nil)
	case methodKeptCode, methodNewCode:
		symbols, err = t.decompress(symbols, payload, int(method), &s.huffman)
		return symbols, rest, err
	default:
		err = errors.New("an unknown method")
	}
	return append(symbols, payload...), rest, err
}
