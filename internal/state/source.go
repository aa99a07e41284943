package state

import (
	"encoding/binary"
	"slices"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/intern"
	"emberline/internal/state/tape"
)

// A source says where an answer was given and to whom. Millions of answers have a few thousand sources.
type source struct {
	stream uint64
	schema.Credentials
}

// A sourceNumber stands for a source. Zero stands for the zero source, which is that of no stream.
type sourceNumber uint32

// A sourceTable gives numbers to sources, for good.
type sourceTable struct {
	list    []source
	numbers intern.Table[sourceNumber]
}

func newSourceTable() *sourceTable {
	t := new(sourceTable)
	t.intern(source{})
	return t
}

func (t *sourceTable) clone() *sourceTable {
	return &sourceTable{slices.Clone(t.list), t.numbers.Clone()}
}

func (t *sourceTable) intern(s source) sourceNumber {
	n := t.numbers.Intern(mem.Frozen(appendSource(make([]byte, 0, 48), s.stream, &s.Credentials)))
	if int(n) == len(t.list) {
		t.list = append(t.list, s)
	}
	return n
}

// Number implements schema.Sources.
func (t *sourceTable) Number(stream uint64, to schema.Credentials) uint32 {
	return uint32(t.intern(source{stream, to}))
}

// Source implements schema.Sources.
func (t *sourceTable) Source(n uint32) (stream uint64, to schema.Credentials) {
	return t.list[n].stream, t.list[n].Credentials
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

func transferSources(t *tape.Tape, table *sourceTable) {
	all := table.list
	tape.List(t, &all, func(s *source) {
		t.Long(&s.stream)
		row := string(schema.AppendCredentials(nil, s.Credentials))
		if t.Text(&row); t.Loading() {
			table.intern(source{s.stream, new(schema.ReadRow(row)).Credentials()})
		}
	})
}
