package names

import (
	"encoding/binary"
	"slices"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/intern"
	"emberline/internal/state/tape"
)

// A Source says where an answer was given and to whom. Millions of answers have a few thousand sources.
type Source struct {
	Stream uint64
	schema.Credentials
}

// A SourceNumber stands for a source. Zero stands for the zero source, which is that of no stream.
type SourceNumber uint32

// A Sources gives numbers to sources, for good.
type Sources struct {
	list    []Source
	numbers intern.Table[SourceNumber]
}

// NewSources returns a table with only the zero source.
func NewSources() *Sources {
	t := new(Sources)
	t.Intern(Source{})
	return t
}

// At returns the source that has a number.
func (t *Sources) At(n SourceNumber) Source { return t.list[n] }

// All returns the sources by number. The caller must not change them.
func (t *Sources) All() []Source { return t.list }

// SetShared says whether several goroutines are reading t. Meanwhile adding to it panics with intern.ErrShared.
func (t *Sources) SetShared(shared bool) { t.numbers.SetShared(shared) }

// Clone returns a copy that needs no lock in common with t.
func (t *Sources) Clone() *Sources {
	return &Sources{slices.Clone(t.list), t.numbers.Clone()}
}

// Intern returns the number of a source.
func (t *Sources) Intern(s Source) SourceNumber {
	n := t.numbers.Intern(mem.Frozen(appendSource(make([]byte, 0, 48), s.Stream, &s.Credentials)))
	if int(n) == len(t.list) {
		t.list = append(t.list, s)
	}
	return n
}

// Number implements schema.Sources.
func (t *Sources) Number(stream uint64, to schema.Credentials) uint32 {
	return uint32(t.Intern(Source{stream, to}))
}

// Source implements schema.Sources.
func (t *Sources) Source(n uint32) (stream uint64, to schema.Credentials) {
	return t.list[n].Stream, t.list[n].Credentials
}

func appendSource(b []byte, stream uint64, s *schema.Credentials) []byte {
	if b = binary.LittleEndian.AppendUint64(b, stream); *s != (schema.Credentials{}) {
		for _, id := range [...]*schema.KeyID{&s.Token.ID, &s.Token.Issuer, &s.Via.ID, &s.Via.Issuer} {
			b = binary.LittleEndian.AppendUint64(b, binary.LittleEndian.Uint64(id[:]))
		}
		b = binary.LittleEndian.AppendUint32(b, s.Issued)
	}
	return b
}

// TransferSources passes a table through a tape. One that loads must be new.
func TransferSources(t *tape.Tape, table *Sources) {
	all := table.list
	tape.List(t, &all, func(s *Source) {
		t.Long(&s.Stream)
		row := string(schema.AppendCredentials(nil, s.Credentials))
		if t.Text(&row); t.Loading() {
			table.Intern(Source{s.Stream, new(schema.ReadRow(row)).Credentials()})
		}
	})
}
