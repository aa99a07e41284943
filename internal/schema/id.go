package schema

import (
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// CounterDigitsMax bounds the counter of a CLIENT:COUNTER, so that the number of a page of 32 ids has 32 bits.
const CounterDigitsMax = 11

// SplitID takes apart CLIENT:COUNTER, if the counter is written as strconv would write it.
func SplitID(id string) (client string, counter uint64, ok bool) {
	colon := len(id) - 1
	for worth := uint64(1); colon >= 0 && id[colon]-'0' <= 9; colon-- {
		counter, worth = counter+uint64(id[colon]-'0')*worth, worth*10
	}
	if digits := len(id) - 1 - colon; colon < 0 || id[colon] != ':' || digits == 0 || digits > CounterDigitsMax || digits > 1 && id[colon+1] == '0' {
		return "", 0, false
	}
	return id[:colon], counter, true
}

// JoinID is the inverse of SplitID.
func JoinID(client string, counter uint64) string {
	var digits [CounterDigitsMax]byte
	return client + ":" + string(strconv.AppendUint(digits[:0], counter, 10))
}

// ClientOf returns the CLIENT of an id. One without a counter is its own.
func ClientOf(id string) string {
	if client, _, ok := SplitID(id); ok {
		return client
	}
	return id
}

// IsCounted reports whether an id is a CLIENT:COUNTER.
func IsCounted(id string) bool {
	_, _, ok := SplitID(id)
	return ok
}

// CountedBefore reports whether two ids are of one client, and the first has the lower counter.
func CountedBefore(first, second string) bool {
	client, counter, ok := SplitID(first)
	otherClient, otherCounter, otherOK := SplitID(second)
	return ok && otherOK && client == otherClient && counter < otherCounter
}

// Anybody can read a CLIENT in the log and count on from there. So our clients end theirs with the name whose it is.

// OwnerSeparator comes before that name, which can have neither an equals sign nor a colon.
const OwnerSeparator = ".by="

// NamedOwner returns the name with which the CLIENT of an id ends, if any.
func NamedOwner(id string) string {
	client := id[:max(strings.LastIndexByte(id, ':'), 0)]
	if i := strings.LastIndexByte(client, '='); i >= 0 && strings.HasSuffix(client[:i+1], OwnerSeparator) {
		return client[i+1:]
	}
	return ""
}

// NamesAnother reports whether an id says that it is another name's.
func NamesAnother(id, by string) bool {
	owner := NamedOwner(id)
	return owner != "" && owner != by
}

// NameHash returns a short hash that is never zero, and is the same in every release.
func NameHash(name string) uint32 { return uint32(xxhash.Sum64String(name))>>5 | 1<<27 }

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

// A packed id is an id as it is kept. That of a UUID is PackedUUID and its 16 bytes. Any other id follows PackedText as it is.
const (
	PackedUUID = "u"
	PackedText = "o"
)

// PackedIDRoom is enough for most ids, so that packing one allocates nothing.
const PackedIDRoom = 64

// AppendPackedID appends an id in its packed form.
func AppendPackedID(b []byte, id string) []byte {
	if uuid, ok := ParseUUID(id); ok {
		return append(append(b, PackedUUID...), uuid[:]...)
	}
	return append(append(b, PackedText...), id...)
}

// UnpackID returns the id that a packed one stands for.
func UnpackID(spelling string) string {
	if len(spelling) == 1+len(UUID{}) && spelling[:1] == PackedUUID {
		return UUID([]byte(spelling[1:])).String()
	}
	return spelling[min(1, len(spelling)):]
}

// AppendUnpackedID appends the id that a packed one stands for.
func AppendUnpackedID(b []byte, spelling string) []byte {
	if spelling[:1] == PackedUUID {
		return UUID([]byte(spelling[1:])).Append(b)
	}
	return append(b, spelling[1:]...)
}

// IsPackedID reports whether a text is the packed form of an id without a counter.
func IsPackedID(text string) bool {
	if id, ok := strings.CutPrefix(text, PackedText); ok {
		_, isUUID := ParseUUID(id)
		return !isUUID && !IsCounted(id)
	}
	return len(text) == 1+len(UUID{}) && text[:1] == PackedUUID
}
