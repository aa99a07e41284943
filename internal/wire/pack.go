package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// A packed form is the Version, a method, and what that method makes of the rows.
const (
	methodPlain = 0 // the rows themselves
	methodZstd  = 1 // their size, then one zstd frame
	// Only credentials on a far link have this one, and they don't stand alone.
	methodColumns = 2
	methodNumbers = 3 // only segments have this one; see numbers.go
	methodS2      = 4 // one block of S2, which begins with their size
)

const (
	// BatchBytesMax is how many bytes of IDs and bodies a sender puts into one Writes. Only the
	// rest of a run may follow them.
	BatchBytesMax = 1 << 20

	// These bound the rows that a decoder will expand, with room for names and lengths.
	writeRowsMax   = 2 * BatchBytesMax
	blockRowsMax   = bayou.BlockBytesMax + 32*bayou.BlockEntriesMax
	requestRowsMax = bayou.BlockEntriesMax * (booking.AcceptedBodyMax + 64) // the largest bodies, with their hashes

	// Fewer rows than this are a write or two, of which zstd saves nothing.
	compressBytesMin = 256
	// Packed writes are short-lived and stay in their site, and a hub packs them for each link.
	compressWritesMin = 4 << 10
)

func newCompressor() *zstd.Encoder {
	return must(zstd.NewWriter(nil,
		zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithWindowSize(256<<10),
		zstd.WithLowerEncoderMem(true),
		zstd.WithEncoderCRC(false), // TLS and the store have their own checks
	))
}

// compress keeps one coder, which is all that a laptop needs. A busy server borrows more
// for as long as it is busy, so that a proposal never waits for a segment to be packed.
func compress(dst, rows []byte) []byte {
	if compressing.TryLock() {
		defer compressing.Unlock()
		return compressor().EncodeAll(rows, dst)
	}
	spare := spareCompressors.Get().(*zstd.Encoder)
	defer spareCompressors.Put(spare)
	return spare.EncodeAll(rows, dst)
}

// The coders are shared by all connections, since each costs far more memory than a
// connection does. Every call runs on its caller's goroutine.
var (
	compressor       = sync.OnceValue(newCompressor)
	compressing      sync.Mutex
	spareCompressors = sync.Pool{New: func() any { return newCompressor() }}

	decompressor = sync.OnceValue(func() *zstd.Decoder {
		return must(zstd.NewReader(nil,
			zstd.WithDecoderConcurrency(4), // history is decoded in parallel at start
			zstd.WithDecoderLowmem(true),
			zstd.WithDecoderMaxMemory(requestRowsMax),
			zstd.WithDecodeAllCapLimit(true),
		))
	})
	scratch = sync.Pool{New: func() any { return new([]byte) }}
)

// PackBlock encodes b without its Requests, whatever b.Packed holds.
func PackBlock(b bayou.Block) []byte {
	return pack(compressBytesMin, func(rows []byte) []byte { return appendBlockRows(rows, b) })
}

// UnpackBlock is the inverse of PackBlock. The block's Packed is packed itself.
func UnpackBlock(packed []byte) (bayou.Block, error) { return unpackBlock(packed, new(bayou.Loan)) }

var loans = sync.Pool{New: func() any { return new(bayou.Loan) }}

// lendBlock is UnpackBlock for a caller that may Release the block.
func lendBlock(packed []byte) (bayou.Block, error) {
	loan := loans.Get().(*bayou.Loan)
	b, err := unpackBlock(packed, loan)
	b.Lent = loan
	return b, err
}

// Release takes back the memory that a Decoder has lent to a message, once a replica has taken that. It wipes
// the memory, so that whoever has wrongly kept some of it fails at once, and in every test.
func Release(m Message) {
	if c, ok := m.(Commits); ok && c.Lent != nil {
		clear(c.Lent.Texts)
		clear(c.Lent.Entries)
		loans.Put(c.Lent)
	}
}

func unpackBlock(packed []byte, into *bayou.Loan) (b bayou.Block, err error) {
	if into.Texts, err = unpackInto(into.Texts, packed, blockRowsMax); err == nil {
		b, err = readBlockRows(asString(into.Texts), into.Entries)
	}
	if err != nil {
		return bayou.Block{}, fmt.Errorf("unpacking a block: %w", err)
	}
	b.Packed, into.Entries = packed, b.Entries
	return b, nil
}

// PackRequests encodes each request's body, or else its hash.
func PackRequests(requests []bayou.Request) []byte {
	return pack(compressBytesMin, func(rows []byte) []byte { return appendRequestRows(rows, requests) })
}

// PackRequestsLightly is PackRequests in a fraction of the time, and in somewhat more bytes.
func PackRequestsLightly(requests []bayou.Request) []byte {
	buf := scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	*buf = appendRequestRows((*buf)[:0], requests)
	size := len(*buf)
	*buf = appendLightlyPacked(*buf, *buf)
	return slices.Clone((*buf)[size:])
}

// UnpackRequests is the inverse of both. A request with a body has no hash.
func UnpackRequests(packed []byte) (requests []bayou.Request, err error) {
	rows, err := unpack(packed, requestRowsMax)
	if err == nil {
		requests, err = readRequestRows(rows)
	}
	if err != nil {
		return nil, fmt.Errorf("unpacking requests: %w", err)
	}
	return requests, nil
}

// AppendWithRequests appends a block with its Requests, as one voter sends it to another.
func AppendWithRequests(data []byte, b bayou.Block) []byte {
	if b.Packed == nil || b.Dictionary != nil {
		b.Packed = PackBlock(b)
	}
	data = append(binary.AppendUvarint(data, uint64(len(b.Packed))), b.Packed...)
	if b.PackedRequests == nil {
		b.PackedRequests = PackRequests(b.Requests)
	}
	return append(data, b.PackedRequests...)
}

// UnpackWithRequests is the inverse of AppendWithRequests.
func UnpackWithRequests(data []byte) (bayou.Block, error) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return bayou.Block{}, errShort
	}
	end := n + int(size)
	b, err := UnpackBlock(data[n:end:end])
	if err != nil {
		return bayou.Block{}, err
	}
	b.PackedRequests = data[end:]
	if b.Requests, err = UnpackRequests(b.PackedRequests); err == nil && len(b.Requests) != len(b.Entries) {
		err = fmt.Errorf("%d requests for %d entries", len(b.Requests), len(b.Entries))
	}
	return b, err
}

// PackWrites encodes at most bayou.BlockEntriesMax writes, of at most BatchBytesMax.
func PackWrites(ws []*bayou.Write) []byte {
	return pack(compressWritesMin, func(rows []byte) []byte { return appendWriteRows(rows, ws) })
}

// UnpackWrites is the inverse of PackWrites.
func UnpackWrites(packed []byte) ([]*bayou.Write, error) {
	rows, err := unpack(packed, writeRowsMax)
	if err != nil {
		return nil, fmt.Errorf("unpacking writes: %w", err)
	}
	ws, err := readWriteRows(rows)
	if err != nil {
		return nil, fmt.Errorf("unpacking writes: %w", err)
	}
	return ws, nil
}

// pack works in a scratch buffer and returns a copy of just the right size, because
// packed forms stay in memory for a while.
func pack(compressMin int, appendRows func([]byte) []byte) []byte {
	buf := scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	*buf = appendRows((*buf)[:0])
	size := len(*buf)
	*buf = appendPacked(*buf, *buf, compressMin)
	return slices.Clone((*buf)[size:])
}

func appendPacked(b, rows []byte, compressMin int) []byte {
	if at := len(b); len(rows) >= compressMin {
		if b = compress(binary.AppendUvarint(append(b, Version, methodZstd), uint64(len(rows))), rows); len(b)-at-2 < len(rows) {
			return b
		}
		b = b[:at]
	}
	return append(append(b, Version, methodPlain), rows...)
}

// appendLightlyPacked is appendPacked in a fraction of the time, and in somewhat more bytes.
func appendLightlyPacked(b, rows []byte) []byte {
	head := append(slices.Grow(b, 2+s2.MaxEncodedLen(len(rows))), Version, methodS2)
	if packed := s2.Encode(head[len(head):cap(head)], rows); len(packed) < len(rows) {
		return append(head, packed...) // which moves nothing
	}
	return append(append(b, Version, methodPlain), rows...)
}

// unpack returns the rows as one string, from which all IDs and bodies are then cut.
func unpack(packed []byte, rowsMax int) (string, error) {
	rows, err := unpackInto(nil, packed, rowsMax)
	return asString(rows), err
}

func asString(rows []byte) string { return unsafe.String(unsafe.SliceData(rows), len(rows)) }

// unpackInto uses the memory of buf, if that is enough.
func unpackInto(buf, packed []byte, rowsMax int) ([]byte, error) {
	packed, err := cutVersion(packed)
	if err != nil {
		return nil, err
	}
	if len(packed) == 0 {
		return nil, errShort
	}
	method, payload := packed[0], packed[1:]
	if len(payload) > rowsMax {
		return nil, fmt.Errorf("%d bytes, of at most %d", len(payload), rowsMax)
	}
	switch method {
	case methodPlain:
		return append(buf[:0], payload...), nil
	case methodZstd, methodS2:
		return decompress(method, buf, payload, rowsMax)
	}
	return nil, fmt.Errorf("unknown method %d", method)
}

func decompress(method byte, buf, payload []byte, rowsMax int) ([]byte, error) {
	size, n := binary.Uvarint(payload)
	if n <= 0 {
		return nil, errShort
	}
	if size > uint64(rowsMax) {
		return nil, fmt.Errorf("expands to %d bytes, of at most %d", size, rowsMax)
	}
	if uint64(len(payload)) >= size { // a packed block is stored and passed on as it came
		return nil, fmt.Errorf("%d bytes are padded to %d", size, len(payload))
	}
	const slack = 64 // lets the decoder copy in whole words
	buf = slices.Grow(buf[:0], int(size)+slack)
	if method == methodS2 {
		return s2.Decode(buf[:size], payload)
	}
	rows, err := decompressor().DecodeAll(payload[n:], buf[:0:size+slack])
	if err != nil {
		return nil, err
	}
	if uint64(len(rows)) != size {
		return nil, fmt.Errorf("expands to %d bytes, not the stated %d", len(rows), size)
	}
	return append(buf, rows...), nil // which moves nothing
}
