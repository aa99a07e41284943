package wire

import "emberline/internal/release"

// A FileEncoder makes the frames of a carried file. No reader of a file can ask for the plain form, as the
// peer on a link does. So it reads each frame back, and goes on in the plain form if that fails.
type FileEncoder struct {
	encoder Encoder
	back    Decoder
}

// NewFileEncoder returns one for a new file, which every later release reads.
func NewFileEncoder() *FileEncoder {
	return &FileEncoder{encoder: Encoder{Far: true, Link: release.LinkStored}}
}

// Encode returns m as the next frame.
func (e *FileEncoder) Encode(m Message) []byte {
	frame := e.encoder.Encode(m)
	if !e.encoder.Far {
		return frame
	}
	back, err := e.back.Decode(frame)
	if err != nil {
		e.encoder = Encoder{}
		return e.encoder.Encode(m)
	}
	Release(back)
	return frame
}
