package column

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A packed sheet is its text if it has any, its symbols, and then its noise. The first two are parts.
// A part is a varint of a size and a method, and that many bytes.
const (
	methodPlain    = iota // only old files have this
	methodRepeat          // and this: one byte, which stands for that many
	methodFSE             // and this
	methodZstd            // of the text
	methodKeptCode        // only old files have this
	methodNewCode         // and this
	methodLetters         // the length of the text, and then an interval
	methodSymbols         // an interval
	methodBits     = 3
)

const (
	// symbolsMax bounds the symbols of a message, and also its text.
	symbolsMax = 4 << 20
	// Below this size zstd's tables cost more than it saves.
	zstdBytesMin = 256
)

var (
	errCutShort = errors.New("a part is cut short")
	errMethod   = errors.New("an unknown method")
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

func appendPart(b []byte, method int, part []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(part)<<methodBits|method)), part...)
}

func cutPartHead(b []byte) (method, size int, rest []byte, err error) {
	head, n := binary.Uvarint(b)
	if n <= 0 || head>>methodBits > symbolsMax {
		return 0, 0, nil, errCutShort
	}
	return int(head & (1<<methodBits - 1)), int(head >> methodBits), b[n:], nil
}

func cutPart(b []byte) (method int, part, rest []byte, err error) {
	method, size, b, err := cutPartHead(b)
	if err != nil || size > len(b) {
		return 0, nil, nil, errCutShort
	}
	return method, b[:size], b[size:], nil
}

func (s *sheet) pack(b []byte) []byte {
	s.noise = binary.LittleEndian.AppendUint32(s.noise, uint32(s.pending))[:len(s.noise)+int(s.pendingN+7)/8]
	symbols := s.symbols.end()
	if s.require(max(len(symbols), len(s.letters)) <= symbolsMax/2, "too many symbols"); s.err != nil {
		return nil
	}
	if len(s.letters) > 0 {
		b = s.packText(b)
	}
	return append(appendPart(b, methodSymbols, symbols), s.noise...)
}

// packText codes letter by letter, unless zstd finds enough repeats.
func (s *sheet) packText(b []byte) []byte {
	t := s.table(colText)
	before := t.snapshot()
	s.symbols = newEncoding(len(s.letters))
	for _, letter := range s.letters {
		s.symbol(colText, letter)
	}
	spelled := append(binary.AppendUvarint(nil, uint64(len(s.letters))), s.symbols.end()...)
	if len(s.letters) >= zstdBytesMin {
		if compressed := compressor().EncodeAll(s.letters, nil); len(compressed) < len(spelled) {
			*t = before
			return appendPart(b, methodZstd, compressed)
		}
	}
	return appendPart(b, methodLetters, spelled)
}

func (s *sheet) unpack(b []byte, entries int) (err error) {
	if s.old != nil {
		s.noise, err = s.old.unpack(b, entries)
		return err
	}
	method, part, b, err := cutPart(b)
	if err == nil && method != methodSymbols {
		if err = s.unpackText(method, part); err == nil {
			method, part, b, err = cutPart(b)
		}
	}
	if err == nil && method != methodSymbols {
		return errMethod
	}
	s.symbols, s.noise = newDecoding(part), b
	return err
}

func (s *sheet) unpackText(method int, part []byte) (err error) {
	if method == methodZstd {
		s.letters, err = decompressor().DecodeAll(part, nil)
		return err
	}
	size, n := binary.Uvarint(part)
	if method != methodLetters || n <= 0 || size > symbolsMax {
		return errMethod
	}
	s.letters, s.symbols = make([]byte, size), newDecoding(part[n:])
	for i := range s.letters {
		s.letters[i] = s.symbol(colText, 0)
	}
	return s.err
}
