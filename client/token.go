package client

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strconv"
)

// Release 0.1.0 reads only the plain part of a token, and can't be changed. So the client makes up for that
// here, and otherwise treats tokens as opaque. internal/api/session_token.go describes their form.

const (
	tokenVersion  = 1
	tokenExtended = 0x80
	voucherMark   = 'h'
	givenUpMark   = 'g'
	guardMark     = 'o'
	tagBytes      = 4
	streamBytes   = 8
	checksumBytes = 4

	oldAfterMax = 64 // the most streams that a write at release 0.1.0 guards against
	givenUpMax  = 4096
)

// A name is a session's last write in one stream.
type name struct {
	stream string
	seq    uint64
}

// names has each stream once, and the latest last.
type names []name

func (ns names) covers(n name) bool {
	return slices.ContainsFunc(ns, func(o name) bool { return o.stream == n.stream && o.seq >= n.seq })
}

// beyond returns those of ns that others doesn't cover.
func (ns names) beyond(others names) names { return slices.DeleteFunc(slices.Clone(ns), others.covers) }

func (ns names) join(others names) names {
	others = others.beyond(ns)
	return append(ns.beyond(others), others...)
}

func (ns names) last(n int) names { return ns[max(len(ns)-max(n, 0), 0):] }

// progress is what one or more tokens say, as far as the client needs to know.
type progress struct {
	tag             []byte // the cluster's
	commit          uint64
	writes, givenUp names
}

// readTokens returns the union of some tokens, and whether it could read them all.
func readTokens(tokens ...string) (all progress, ok bool) {
	ok = true
	for _, token := range tokens {
		one, read := readToken(token)
		if !read {
			ok = false
			continue
		}
		if one.tag != nil {
			all.tag = one.tag
		}
		all.commit, all.writes, all.givenUp = max(all.commit, one.commit), all.writes.join(one.writes), all.givenUp.join(one.givenUp)
	}
	return all, ok
}

func readToken(token string) (p progress, ok bool) {
	if commit, err := strconv.ParseUint(token, 10, 63); err == nil {
		return progress{commit: commit}, true
	}
	b, err := base64.RawURLEncoding.DecodeString(token)
	end := len(b) - checksumBytes
	if err != nil || end < 1+tagBytes || b[0]&^tokenExtended != tokenVersion || crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return p, false
	}
	p.tag = b[1 : 1+tagBytes]
	var more []byte
	rest := b[1+tagBytes : end]
	if b[0]&tokenExtended != 0 {
		more, rest = cutSized(rest)
	}
	for len(more) > 0 && more[0] == voucherMark {
		_, more = cutSized(more[1:])
	}
	if len(more) > 0 && more[0] == givenUpMark {
		givenUp, _ := cutSized(more[1:])
		_, p.givenUp, _ = readNames(givenUp)
	}
	p.commit, p.writes, ok = readNames(rest)
	return p, ok
}

func cutSized(b []byte) (part, rest []byte) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil
	}
	return b[n:][:size], b[n:][size:]
}

func readNames(b []byte) (commit uint64, ns names, ok bool) {
	commit, n := binary.Uvarint(b)
	for n > 0 && len(b)-n > streamBytes {
		one := name{stream: string(b[n:][:streamBytes])}
		b = b[n+streamBytes:]
		one.seq, n = binary.Uvarint(b)
		ns = append(ns, one)
	}
	if n <= 0 || n != len(b) {
		return 0, nil, false
	}
	return commit, ns, true
}

func appendNames(b []byte, commit uint64, ns names) []byte {
	b = binary.AppendUvarint(b, commit)
	for _, n := range ns {
		b = binary.AppendUvarint(append(b, n.stream...), n.seq)
	}
	return b
}

func appendSized(b, part []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(part))), part...)
}

// token spells out p's commit and writes, with this extension if any.
func (p progress) token(more []byte) string {
	b := append([]byte{tokenVersion}, p.tag...)
	if more != nil {
		b[0] |= tokenExtended
		b = appendSized(b, more)
	}
	b = appendNames(b, p.commit, p.writes)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// guardFor returns a token that makes release 0.1.0 guard a write against those that the session has given up on,
// or nothing if there is no need. Later releases ignore it.
func guardFor(body []byte, tokens []string) string {
	if !slices.ContainsFunc(tokens, extended) || !bytes.Contains(body, []byte(`"amend":`)) && !bytes.Contains(body, []byte(`"put_resource":`)) {
		return ""
	}
	p, _ := readTokens(tokens...)
	lost := p.givenUp.beyond(p.writes).last(oldAfterMax - len(p.writes))
	if len(lost) == 0 {
		return ""
	}
	return progress{tag: p.tag, writes: lost}.token([]byte{guardMark})
}

// afterOldReset adds to the token of a reset at release 0.1.0 the writes that were given up on, which that forgets.
func afterOldReset(sent []string, answer string) string {
	before, _ := readTokens(sent...)
	after, ok := readToken(answer)
	lost := before.givenUp.join(before.writes).beyond(after.writes).last(givenUpMax)
	if !ok || len(lost) == 0 || !bytes.Equal(before.tag, after.tag) {
		return answer
	}
	return after.token(appendSized([]byte{givenUpMark}, appendNames(nil, 0, lost)))
}

// afterOldPending takes the token of a `pending` answer to one write at release 0.1.0. That repeats the commit of a result
// ahead of the log as one that was seen in the log. Such an answer shows nothing, so it is enough to keep the extended
// tokens, and to add the write to the others. But if the write has no new name, it may be the commit that stands for it.
func afterOldPending(sent []string, answer string) string {
	before, whole := readTokens(sent...)
	after, ok := readToken(answer)
	if !whole || !ok || !bytes.Equal(before.tag, after.tag) || len(after.writes.beyond(before.writes)) == 0 || after.commit > before.commit {
		return answer
	}
	plain, _ := readTokens(slices.DeleteFunc(slices.Clone(sent), extended)...)
	after.commit, after.writes = plain.commit, plain.writes.join(after.writes)
	return after.token(nil)
}
