package state

import "strings"

// A UUID is the 16 bytes of an id that is spelled as one.
type UUID [16]byte

// UUIDLength is the length of a UUID's text.
const UUIDLength = 36

// ParseUUID accepts only what Append writes.
func ParseUUID(text string) (u UUID, ok bool) {
	if len(text) != UUIDLength || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return u, false
	}
	var all byte
	for i, at := range &uuidDigits {
		high, low := hexValues[text[at]], hexValues[text[at+1]]
		u[i], all = high<<4|low, all|high|low
	}
	return u, all < 16
}

// uuidDigits says where in the text each byte is.
var uuidDigits = [len(UUID{})]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

// hexValues is 255 for all but the digits in lower case.
var hexValues = func() (values [256]byte) {
	for c := range values {
		values[c] = byte(strings.IndexByte("0123456789abcdef", byte(c)))
	}
	return values
}()

// Append appends the text of u, in lower case.
func (u UUID) Append(text []byte) []byte {
	const digits = "0123456789abcdef"
	text = append(text, "00000000-0000-0000-0000-000000000000"...)
	to := (*[UUIDLength]byte)(text[len(text)-UUIDLength:])
	for i, at := range &uuidDigits {
		to[at], to[at+1] = digits[u[i]>>4], digits[u[i]&15]
	}
	return text
}

func (u UUID) String() string { return string(u.Append(make([]byte, 0, UUIDLength))) }
