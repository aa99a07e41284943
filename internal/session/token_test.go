package api

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/replica"
)

var codec = newTokenCodec("ours")

func TestTokensMerge(t *testing.T) {
	a := replica.Session{Commit: 9, Writes: []bayou.Name{{Stream: 1, Seq: 5}, {Stream: 1 << 63, Seq: 1}}}
	b := replica.Session{Commit: 7, Writes: []bayou.Name{{Stream: 2, Seq: 1}, {Stream: 1, Seq: 6}}}
	same(t, must(codec.decode(codec.encode(a)+", "+codec.encode(b))),
		replica.Session{Commit: 9, Writes: []bayou.Name{{Stream: 1 << 63, Seq: 1}, {Stream: 2, Seq: 1}, {Stream: 1, Seq: 6}}})
}

func TestDamagedTokensAreRefused(t *testing.T) {
	token := codec.encode(replica.Session{Commit: 1048211, Writes: []bayou.Name{{Stream: 77, Seq: 207}}})
	for i := 1; i < len(token); i++ {
		for _, damaged := range []string{token[:i], token[:i] + string(token[i]^1) + token[i+1:]} {
			if s, err := codec.decode(damaged); err == nil {
				t.Errorf("%s passed for %+v", damaged, s)
			}
		}
	}
	if _, err := newTokenCodec("theirs").decode(token); err != errForeign {
		t.Errorf("at another cluster: %v", err)
	}
}

func FuzzToken(f *testing.F) {
	f.Add([]byte("\x05streamid\x01"))
	f.Add([]byte(codec.encode(replica.Session{Commit: 1})))
	f.Fuzz(func(t *testing.T, data []byte) {
		// Give the data a checksum as well, or that check would hide the rest of the decoder.
		summed := append(append([]byte{tokenVersion}, codec.tag...), data...)
		summed = binary.BigEndian.AppendUint32(summed, crc32.ChecksumIEEE(summed))
		for _, header := range []string{string(data), tokenEncoding.EncodeToString(summed)} {
			if s, err := codec.decode(header); err == nil {
				same(t, must(codec.decode(codec.encode(s))), s)
			}
		}
	})
}

func TestALaterReleaseMayAddToAToken(t *testing.T) {
	codec := newTokenCodec("cluster")
	const commit = 7
	b := append(append([]byte{tokenVersion | tokenExtended}, codec.tag...), 3, 'n', 'e', 'w', commit)
	s, err := codec.decode(tokenEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))))
	if err != nil || s.Commit != commit || len(s.Writes) > 0 {
		t.Fatalf("got %+v, %v", s, err)
	}
}

func TestATokenCarriesResultsThatCameEarly(t *testing.T) {
	a := replica.Session{Commit: 9, Writes: []bayou.Name{{Stream: 1, Seq: 5}}, Early: replica.Early{Commit: 900, Writes: []bayou.Name{{Stream: 1, Seq: 4}}}}
	b := replica.Session{Commit: 20, Early: replica.Early{Commit: 800, Writes: []bayou.Name{{Stream: 1, Seq: 3}, {Stream: 2, Seq: 1}}}}
	same(t, must(codec.decode(codec.encode(a))), a)
	same(t, must(codec.decode(codec.encode(a)+","+codec.encode(b))),
		replica.Session{Commit: 20, Writes: a.Writes, Early: replica.Early{Commit: 900, Writes: []bayou.Name{{Stream: 1, Seq: 4}, {Stream: 2, Seq: 1}}}})
	same(t, must(codec.decode("900,"+codec.encode(a))), replica.Session{Commit: 900, Writes: a.Writes})

	// A release that doesn't know the extension must wait for the log.
	raw := must(tokenEncoding.DecodeString(codec.encode(a)))
	raw = raw[:len(raw)-checksumBytes]
	raw[1+tagBytes+1] = '?'
	unknown := tokenEncoding.EncodeToString(binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)))
	same(t, must(codec.decode(unknown)), replica.Session{Commit: 900, Writes: a.Writes})
}

func TestATokenCarriesItsNumbering(t *testing.T) {
	numbered := func(id bayou.Stream, count uint64, streams ...bayou.Stream) replica.Session {
		s := replica.Session{Writes: []bayou.Name{{Stream: 1, Seq: 1}}, Numbering: replica.Numbering{ID: id, Count: count, Streams: map[bayou.Stream]bool{}}}
		for _, stream := range streams {
			s.Writes, s.Numbering.Streams[stream] = append(s.Writes, bayou.Name{Stream: stream, Seq: 1}), true
		}
		return s
	}
	join := func(a, b replica.Session) replica.Numbering {
		return must(codec.decode(codec.encode(a) + "," + codec.encode(b))).Numbering
	}
	a := numbered(77, 5, 2, 3)
	a.Early = replica.Early{Commit: 900, Writes: []bayou.Name{{Stream: 1, Seq: 1}}}
	same(t, must(codec.decode(codec.encode(a))), a)
	reset := a
	reset.Writes, reset.GivenUp = a.Writes[:2], a.Writes[2:]
	same(t, must(codec.decode(codec.encode(reset))), reset)
	same(t, join(reset, numbered(77, 6, 4)), numbered(77, 6, 2, 3, 4).Numbering)
	same(t, join(a, numbered(77, 6, 4)), numbered(77, 6, 2, 3, 4).Numbering)
	same(t, join(numbered(88, 9, 4), a), a.Numbering)
	// A replica of release 0.1.0 may have added a write to this stream, which has no number.
	same(t, join(a, replica.Session{Writes: []bayou.Name{{Stream: 3, Seq: 2}}}), numbered(77, 5, 2).Numbering)
}

func TestEarlyResultsOfAnyNumberOfStreamsKeepATokenBounded(t *testing.T) {
	var s replica.Session
	for n := range 1000 {
		most := 1024 // for an ordinary camp; a longer token is better than reads that wait for the log
		if n >= 64 {
			most = 8192
		}
		s.Join(replica.Session{Early: replica.Early{Commit: bayou.CSN(2e6 + n), Writes: []bayou.Name{{Stream: bayou.Stream(n), Seq: 200_000}}}})
		if token := codec.encode(s); len(token) >= most || max(s.Commit, s.Early.Commit) != bayou.CSN(2e6+n) || n < 512 && s.Commit != 0 {
			t.Fatalf("after %d streams the token has %d bytes, for %+v", n, len(token), s)
		}
	}
}

func FuzzExtendedToken(f *testing.F) {
	f.Add([]byte("\x0be\x05streamid\x01\x09"))
	f.Add([]byte("\x0cg\x0a\x00streamid\x02\x09streamid\x01"))
	f.Add([]byte("\x0au\x02sum1sum2\x09streamid\x01"))
	f.Add([]byte("\x0ccsession!\x05\x01\x01\x09streamid\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		summed := append(append([]byte{tokenVersion | tokenExtended}, codec.tag...), data...)
		if s, err := codec.decode(tokenEncoding.EncodeToString(binary.BigEndian.AppendUint32(summed, crc32.ChecksumIEEE(summed)))); err == nil {
			same(t, must(codec.decode(codec.encode(s))), s)
		}
	})
}
