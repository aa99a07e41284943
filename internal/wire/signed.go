package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"emberline/internal/bayou"
)

// Signed is Writes with the evidence of who made them. Package origin turns one
// into the other. The writes' own Proof fields are not sent.
type Signed struct {
	Writes []*bayou.Write
	Marks  []Mark // one for each write

	Afresh bool            // the sender has forgotten the link's earlier papers and chains
	Papers []*bayou.Papers // those that are new on the link
}

// A Mark is what travels of a write's proof. Most are empty.
type Mark struct {
	// Before is set unless the write continues the chain of its stream's last on the link.
	Before *bayou.Digest
	// Signature is of the chain after the write, by the key in the papers with the hash Signer.
	Signature *bayou.Signature
	Signer    uint64
}

// The layout. Only marks that aren't empty are sent, and papers are a packed form, since
// those of one camp have much in common. Between sites they go as columns, which remember those parts.
//
//	signed = count of marks and flags, [size, papers], mark..., a frame of Writes
//	papers = count, (stream, text)...
//	mark   = writes since the last mark and flags, [before], [signer, signature]

const (
	// PapersBytesMax holds two certificates, a token with a third, and a warrant.
	PapersBytesMax = 4 << 10
	papersRowsMax  = bayou.BlockEntriesMax * (PapersBytesMax + 16)

	flagBits = 2

	flagAfresh, flagPapers    = 1, 2 // of a message
	flagBefore, flagSignature = 1, 2 // of a mark
)

func flag(bit uint64, set bool) uint64 {
	if set {
		return bit
	}
	return 0
}

func (e *Encoder) appendSigned(frame []byte, m Signed) []byte {
	var marks []byte
	count, next := uint64(0), 0
	for i, mark := range m.Marks {
		flags := flag(flagBefore, mark.Before != nil) | flag(flagSignature, mark.Signature != nil)
		if flags == 0 {
			continue
		}
		marks = binary.AppendUvarint(marks, uint64(i-next)<<flagBits|flags)
		if mark.Before != nil {
			marks = append(marks, mark.Before[:]...)
		}
		if mark.Signature != nil {
			marks = append(binary.BigEndian.AppendUint64(marks, mark.Signer), mark.Signature[:]...)
		}
		count, next = count+1, i+1
	}
	frame = binary.AppendUvarint(frame, count<<flagBits|flag(flagAfresh, m.Afresh)|flag(flagPapers, len(m.Papers) > 0))
	if len(m.Papers) > 0 {
		frame = appendText(frame, string(e.papers(m.Papers)))
	}
	frame = append(frame, marks...)
	return append(frame, e.Encode(Writes(m.Writes))...)
}

func (d *Decoder) signed(body []byte) (m Signed, err error) {
	r := rowReader{rest: string(body)}
	head := r.uvarint()
	if m.Afresh = head&flagAfresh != 0; head&flagPapers != 0 {
		if m.Papers, err = d.papers([]byte(r.text())); err != nil {
			return Signed{}, fmt.Errorf("papers: %w", err)
		}
	}
	for count := head >> flagBits; count > 0 && r.err == nil; count-- {
		m.Marks = r.appendMark(m.Marks)
	}
	if r.err != nil {
		return Signed{}, r.err
	}
	if m.Writes, err = d.signedWrites(body[len(body)-len(r.rest):]); err != nil {
		return Signed{}, err
	}
	if len(m.Marks) > len(m.Writes) {
		return Signed{}, errors.New("a mark beyond the last write")
	}
	m.Marks = append(m.Marks, make([]Mark, len(m.Writes)-len(m.Marks))...)
	return m, nil
}

// appendMark reads a mark, and appends it after the empty ones that were left out.
func (r *rowReader) appendMark(marks []Mark) []Mark {
	head := r.uvarint()
	empty := head >> flagBits
	if empty+uint64(len(marks)) >= bayou.BlockEntriesMax {
		r.fail(errors.New("too many marks"))
		return nil
	}
	var mark Mark
	if head&flagBefore != 0 {
		mark.Before = new(bayou.Digest)
		copy(mark.Before[:], r.take(uint64(len(mark.Before))))
	}
	if head&flagSignature != 0 {
		mark.Signer, mark.Signature = r.fixed(8), new(bayou.Signature)
		copy(mark.Signature[:], r.take(uint64(len(mark.Signature))))
	}
	return append(append(marks, make([]Mark, empty)...), mark)
}

func (d *Decoder) signedWrites(frame []byte) ([]*bayou.Write, error) {
	if len(frame) == 0 {
		return nil, errShort
	}
	switch kind(frame[0]) {
	case kindWrites:
		return UnpackWrites(frame[1:])
	case kindColumnWrites:
		return d.columnWrites(frame[1:])
	}
	return nil, errors.New("only writes are signed")
}

func (e *Encoder) papers(papers []*bayou.Papers) []byte {
	if e.columns.Link = e.Link; e.Far {
		if packed, ok := e.columns.AppendPapers([]byte{Version, methodColumns}, papers); ok {
			return packed
		}
	}
	return packPapers(papers)
}

func (d *Decoder) papers(packed []byte) ([]*bayou.Papers, error) {
	if columns, ok := bytes.CutPrefix(packed, []byte{Version, methodColumns}); ok {
		return d.columns.Papers(columns)
	}
	return unpackPapers(packed)
}

func packPapers(papers []*bayou.Papers) []byte {
	return pack(compressBytesMin, func(rows []byte) []byte {
		rows = binary.AppendUvarint(rows, uint64(len(papers)))
		for _, p := range papers {
			rows = appendText(binary.BigEndian.AppendUint64(rows, uint64(p.ID.Stream)), p.Text)
		}
		return rows
	})
}

func unpackPapers(packed []byte) ([]*bayou.Papers, error) {
	rows, err := unpack(packed, papersRowsMax)
	if err != nil {
		return nil, err
	}
	r := rowReader{rest: rows}
	papers := make([]*bayou.Papers, r.count())
	for i := range papers {
		stream, text := bayou.Stream(r.fixed(8)), r.text()
		if len(text) > PapersBytesMax {
			return nil, fmt.Errorf("%d bytes, of at most %d", len(text), PapersBytesMax)
		}
		papers[i] = bayou.NewPapers(stream, strings.Clone(text)) // they outlive their neighbours
	}
	return papers, r.end()
}
