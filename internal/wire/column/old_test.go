package column_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"os"
	"testing"

	"emberline/internal/release"
	"emberline/internal/wire"
)

// oldMessages reads the frames of an earlier release's carried file.
func oldMessages(t testing.TB) (messages []wire.Message) {
	text, err := os.ReadFile("testdata/link-1.pem")
	if err != nil {
		t.Fatal(err)
	}
	var d wire.Decoder
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		m, err := d.Decode(block.Bytes)
		sum := sha256.New()
		switch read := m.(type) {
		case wire.Writes:
			for _, w := range read {
				fmt.Fprintf(sum, "%d %d %d %q %q\n", w.Stream, w.Seq, w.Stamp, w.ID, w.Body)
			}
		case wire.Commits:
			for _, e := range read.Entries {
				fmt.Fprintf(sum, "%d %d %q %q\n", e.Stream, e.Seq, e.ID, e.Result)
			}
			read.Packed, read.Lent, read.Numbered, read.Dictionary = nil, nil, nil, nil
			m = read
		}
		if err != nil || fmt.Sprintf("%.16x", sum.Sum(nil)) != block.Headers["Digest"] {
			t.Fatalf("frame %d is not read as it was written: %v", len(messages), err)
		}
		messages = append(messages, m)
	}
	return messages
}

// A link with release 0.3.1 is out of step as soon as one prediction differs. These frames are its coder's, up and down one connection.
func TestLinkVersion3IsCodedAsItWasReleased(t *testing.T) {
	text, err := os.ReadFile("testdata/link-3.pem")
	if err != nil || len(text) == 0 {
		t.Fatal(err)
	}
	up, down := connection()
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		l := map[string]*link{"UP": up, "DOWN": down}[block.Type]
		m, err := l.decoder.Decode(block.Bytes)
		if l.encoder.Far, l.encoder.Link = true, release.LinkStored; err != nil || !bytes.Equal(l.encoder.Encode(m), block.Bytes) {
			t.Fatalf("the frame before the last %d bytes of the file is coded otherwise: %v", len(rest), err)
		}
	}
}

// The rows are signed, so one byte of difference would lose them.
func TestOldCarriedFilesAreReadAndTheirRowsStillCross(t *testing.T) {
	messages := oldMessages(t)
	if len(messages) < 10 {
		t.Fatalf("only %d frames were found", len(messages))
	}
	new(link).carry(t, messages...)
}
