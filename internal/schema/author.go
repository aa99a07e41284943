package schema

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// Rights says what a caller may do.
type Rights int8

// The levels of rights, in rising order. Each includes those below it. The rules treat zero as Crew.
const (
	Crew Rights = iota + 1
	Dispatcher
	Admin
)

// The narrow rights are for programs. They sort below Crew, so that a check which doesn't know them refuses them.
const (
	Track  Rights = -1 - iota // may read, and move units
	Backup                    // may read, and take backups
	Read
)

// Allows reports whether these rights include others.
func (r Rights) Allows(needed Rights) bool {
	switch needed {
	case Read, r:
		return true
	case Track:
		return r >= Dispatcher
	case Backup:
		return r >= Admin
	}
	return r >= needed
}

func (r Rights) String() string {
	switch r {
	case Crew:
		return "crew"
	case Dispatcher:
		return "dispatcher"
	case Admin:
		return "admin"
	case Track:
		return "track"
	case Backup:
		return "backup"
	case Read:
		return "read"
	}
	return fmt.Sprintf("rights(%d)", r)
}

// A KeyID is a short name for a replica's key or for a token: the start of a SHA-256. It
// proves nothing. The zero KeyID names nothing.
type KeyID [8]byte

// String returns 16 hexadecimal digits, or none for zero.
func (id KeyID) String() string {
	if id == (KeyID{}) {
		return ""
	}
	return hex.EncodeToString(id[:])
}

// ParseKeyID is the inverse of KeyID.String.
func ParseKeyID(text string) (id KeyID, ok bool) {
	b, _ := hex.DecodeString(text) // a failure shows in the comparison
	copy(id[:], b)
	return id, id.String() == text
}

// A Credential is a token or a replica's certificate, as far as a revocation can name it.
type Credential struct {
	ID     KeyID
	Issuer KeyID // the deputy that signed it; zero for the cluster's authority
}

// An Author is who made a write, by what right, and where. The rules take it as true.
// Only the name is in a body's hash, so a retry may be made with a new token or at another replica.
type Author struct {
	Name   string // in the token; the owner of what it books
	Rights Rights
	Token  Credential
	Issued uint32     // when the token was, in seconds since 1970 by its issuer's clock
	Via    Credential // the replica that accepted the write
}

// The row of an author is its name, and the rest as one text: fixed fields, less any zeros
// at their end. So it is quick to read, and a name alone takes one byte more.
const fixedBytes = 1 + 4 + 4*len(KeyID{})

// AppendAuthor appends the row of a, which is two texts.
func AppendAuthor(b []byte, a *Author) []byte {
	b = AppendText(b, a.Name)
	if *a == (Author{Name: a.Name}) {
		return append(b, 0)
	}
	fixed := append(make([]byte, 0, fixedBytes), byte(a.Rights))
	fixed = binary.LittleEndian.AppendUint32(fixed, a.Issued)
	for _, k := range [...]KeyID{a.Token.ID, a.Via.ID, a.Via.Issuer, a.Token.Issuer} {
		fixed = append(fixed, k[:]...)
	}
	fixed = bytes.TrimRight(fixed, "\x00")
	return append(append(b, byte(len(fixed))), fixed...)
}

// Author reads what AppendAuthor wrote.
func (in *RowReader) Author(a *Author) {
	*a = Author{Name: in.Text()}
	text := in.Text()
	if text == "" {
		return
	}
	var fixed [fixedBytes]byte
	copy(fixed[:], text)
	in.Require(len(text) <= fixedBytes && text[len(text)-1] != 0 && Track <= Rights(text[0]) && Rights(text[0]) <= Admin) // the other narrow rights make no write
	a.Rights, a.Issued = Rights(fixed[0]), binary.LittleEndian.Uint32(fixed[1:])
	key := func(n int) KeyID { return KeyID(fixed[5+8*n:]) }
	a.Token.ID, a.Via.ID, a.Via.Issuer, a.Token.Issuer = key(0), key(1), key(2), key(3)
}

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

// AppendCredentials appends the row of an author who has these and no name.
func AppendCredentials(b []byte, c Credentials) []byte { return AppendAuthor(b, c.of("")) }

// Credentials reads what AppendCredentials wrote.
func (in *RowReader) Credentials() Credentials {
	var a Author
	in.Author(&a)
	in.Require(a.Name == "" && a.Rights == 0)
	return a.Credentials()
}
