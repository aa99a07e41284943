package checkpoint

import (
	"github.com/klauspost/compress/zstd"
)

const (
	// parcelBytes is about the rows of one range. Chunks are compressed together up to
	// this, so that small ones compress no worse than a range does.
	parcelBytes    = 320 << 10
	parcelBytesMax = 64 << 20
)

// The settings are those of package wire. With valid options neither call fails.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedDefault),
		zstd.WithWindowSize(256<<10), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(parcelBytesMax))
)

// Missing returns the chunks of a checkpoint that the store lacks.
func (s Store) Missing(m *Manifest) (missing []Hash) {
	for _, hashes := range m.Tables {
		for _, h := range hashes {
			if _, ok := s[h]; !ok {
				missing = append(missing, h)
			}
		}
	}
	return missing
}

// Pack returns the chunks in parcels, any of which can be taken without the others.
func (s Store) Pack(wanted []Hash) (parcels [][]byte) {
	var w tableWriter
	for i, h := range wanted {
		if w.text(s[h]); len(w.chunk) >= parcelBytes || i == len(wanted)-1 {
			parcels, w.chunk = append(parcels, compressor.EncodeAll(w.chunk, nil)), w.chunk[:0]
		}
	}
	return parcels
}

// Take adds a parcel's chunks. It hashes them itself, so a damaged one stays missing.
func (s Store) Take(parcel []byte) error {
	rows, err := decompressor.DecodeAll(parcel, nil)
	if err != nil {
		return err
	}
	r := rowReader{rest: string(rows)}
	for r.rest != "" {
		chunk := r.text()
		s[hashOf(chunk)] = chunk
	}
	if r.failed {
		return errMalformed
	}
	return nil
}
