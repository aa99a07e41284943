package state

import (
	"encoding/binary"
	"slices"
)

// Credentials are what a revocation can name of an author, besides its name.
type Credentials struct {
	Token  Credential
	Issued uint32
	Via    Credential
}

// Credentials returns those of a.
func (a *Author) Credentials() Credentials { return Credentials{a.Token, a.Issued, a.Via} }

func (c Credentials) of(name string) *Author {
	return &Author{Name: name, Token: c.Token, Issued: c.Issued, Via: c.Via}
}

func appendCredentials(b []byte, c Credentials) []byte { return AppendAuthor(b, c.of("")) }

func (in *RowReader) credentials() Credentials {
	var a Author
	in.Author(&a)
	in.Require(a.Name == "" && a.Rights == 0)
	return a.Credentials()
}

// A source says where an answer was given and to whom. Millions of answers have a few thousand sources.
type source struct {
	stream uint64
	Credentials
}

// A sourceNumber stands for a source. Zero stands for the zero source, which is that of no stream.
type sourceNumber uint32

// A sourceTable gives numbers to sources, for good.
type sourceTable struct {
	list    []source
	numbers dictionary[sourceNumber]
}

func newSourceTable() *sourceTable {
	t := new(sourceTable)
	t.intern(source{})
	return t
}

func (t *sourceTable) clone() *sourceTable {
	return &sourceTable{slices.Clone(t.list), t.numbers.clone()}
}

func (t *sourceTable) intern(s source) sourceNumber {
	row := frozen(appendSource(make([]byte, 0, 48), s.stream, &s.Credentials))
	return t.internRow(&s, row, hashText(row))
}

func (t *sourceTable) internRow(s *source, row string, hash textHash) sourceNumber {
	n := t.numbers.internHashed(row, hash)
	if int(n) == len(t.list) {
		t.list = append(t.list, *s)
	}
	return n
}

func appendSource(b []byte, stream uint64, s *Credentials) []byte {
	if b = binary.LittleEndian.AppendUint64(b, stream); *s != (Credentials{}) {
		for _, id := range [...]*KeyID{&s.Token.ID, &s.Token.Issuer, &s.Via.ID, &s.Via.Issuer} {
			b = binary.LittleEndian.AppendUint64(b, binary.LittleEndian.Uint64(id[:]))
		}
		b = binary.LittleEndian.AppendUint32(b, s.Issued)
	}
	return b
}

func (t *tape) sources(table *sourceTable) {
	all := table.list
	list(t, &all, func(s *source) {
		t.long(&s.stream)
		in := ReadRow(string(appendCredentials(nil, s.Credentials)))
		if t.text(&in.row); t.loading {
			table.intern(source{s.stream, in.credentials()})
		}
	})
}
