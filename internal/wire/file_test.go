package wire

import (
	"testing"

	"emberline/internal/bayou"
)

func TestAFileGoesOnInThePlainFormAfterAFrameThatCannotBeRead(t *testing.T) {
	file, reader := NewFileEncoder(), NewDecoder()
	for n, want := range []kind{kindColumnWrites, kindWrites, kindWrites} {
		if n == 1 {
			file.back = Decoder{} // now out of step, as a slip in the coder would leave it
		}
		w := &bayou.Write{Name: bayou.Name{Stream: 1, Seq: uint64(1 + n)}, ID: "a:1", Body: "body"}
		frame := file.Encode(Writes{w})
		if m, err := reader.Decode(frame); err != nil || kind(frame[0]) != want || m.(Writes)[0].Name != w.Name {
			t.Fatalf("frame %d is of kind %d, and reads as %v, %v", n, frame[0], m, err)
		}
	}
}
