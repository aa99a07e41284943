package state

import (
	"maps"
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
	numbers map[source]sourceNumber
}

func newSourceTable() *sourceTable {
	return &sourceTable{[]source{{}}, map[source]sourceNumber{{}: 0}}
}

func (t *sourceTable) clone() *sourceTable {
	return &sourceTable{slices.Clone(t.list), maps.Clone(t.numbers)}
}

func (t *sourceTable) intern(s source) sourceNumber {
	n, ok := t.numbers[s]
	if !ok {
		n = sourceNumber(len(t.list))
		t.list, t.numbers[s] = append(t.list, s), n
	}
	return n
}

func (t *tape) sources(table *sourceTable) {
	all := table.list
	list(t, &all, func(s *source) {
		t.long(&s.stream)
		in := ReadRow(string(appendCredentials(nil, s.Credentials)))
		if t.text(&in.rest); t.loading {
			table.intern(source{s.stream, in.credentials()})
		}
	})
}
