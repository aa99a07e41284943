package state

import "encoding/hex"

// A UUID is the 16 bytes of an id that is spelled as one.
type UUID [16]byte

// UUIDLength is the length of a UUID's text.
const UUIDLength = 36

// uuidGroups gives the bytes in each group of the text.
var uuidGroups = [...]int{4, 2, 2, 2, 6}

// ParseUUID accepts only what Append writes.
func ParseUUID(text string) (u UUID, ok bool) {
	if len(text) != UUIDLength || text[8] != '-' {
		return u, false
	}
	digits := text[:8] + text[9:13] + text[14:18] + text[19:23] + text[24:]
	_, err := hex.Decode(u[:], []byte(digits))
	return u, err == nil && string(u.Append(make([]byte, 0, UUIDLength))) == text
}

// Append appends the text of u, in lower case.
func (u UUID) Append(text []byte) []byte {
	rest := u[:]
	for i, n := range uuidGroups {
		if i > 0 {
			text = append(text, '-')
		}
		text, rest = hex.AppendEncode(text, rest[:n]), rest[n:]
	}
	return text
}

func (u UUID) String() string { return string(u.Append(make([]byte, 0, UUIDLength))) }
