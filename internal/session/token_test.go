package session

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"reflect"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

var codec = NewCodec("ours")

func at(stream bayou.Stream, seq uint64) bayou.Name { return bayou.Name{Stream: stream, Seq: seq} }

func same(t *testing.T, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

// joined returns what a replica makes of the tokens of some sessions.
func joined(t *testing.T, sessions ...Session) Session {
	t.Helper()
	var tokens []string
	for _, s := range sessions {
		tokens = append(tokens, codec.Encode(s))
	}
	s, err := codec.Decode(strings.Join(tokens, ", "))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func withChecksum(b []byte) string {
	return encoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func streams(n int) (names []bayou.Name) {
	for i := range n {
		names = append(names, at(^bayou.Stream(i), 1_000_000))
	}
	return names
}

func TestATokenCarriesAllOfASession(t *testing.T) {
	s := Session{
		Commit: 9, Writes: []bayou.Name{at(1, 5)}, Early: Early{900, []bayou.Name{at(1, 4)}}, Overflowed: true, GivenUp: []bayou.Name{at(2, 1)},
		Lines: []Line{{schema.Line{ID: 1 << 63, Epoch: 3}, 77}},
	}
	s.Answered("ana", "a:1", at(1, 3))
	give(&s, covered, 1, 2)
	give(&s, plain, 3, 4)
	same(t, joined(t, s), s)
}

func TestTokensJoin(t *testing.T) {
	a := Session{Commit: 9, Writes: []bayou.Name{at(1, 5), at(1<<63, 1)}, Early: Early{900, []bayou.Name{at(1, 4)}}}
	b := Session{Commit: 20, Writes: []bayou.Name{at(2, 1), at(1, 6)}, Early: Early{800, []bayou.Name{at(1, 3), at(2, 1)}}}
	same(t, joined(t, a, b), Session{Commit: 20, Writes: []bayou.Name{at(1<<63, 1), at(2, 1), at(1, 6)}, Early: Early{900, []bayou.Name{at(1, 4), at(2, 1)}}})
	s, err := codec.Decode("900," + codec.Encode(a))
	same(t, []any{s, err}, []any{Session{Commit: 900, Writes: a.Writes}, nil})
}

func TestDamagedTokensAreRefused(t *testing.T) {
	token := codec.Encode(Session{Commit: 1048211, Writes: []bayou.Name{at(77, 207)}})
	for i := 1; i < len(token); i++ {
		for _, damaged := range []string{token[:i], token[:i] + string(token[i]^1) + token[i+1:]} {
			if s, err := codec.Decode(damaged); err == nil {
				t.Errorf("%s passed for %+v", damaged, s)
			}
		}
	}
	for header, want := range map[string]error{
		NewCodec("theirs").Encode(Session{}):              ErrForeign,
		withChecksum(slices.Concat([]byte{3}, codec.tag)): ErrVersion,
		strings.Repeat(token+",", tokensMax) + token:      ErrTooLong,
	} {
		_, err := codec.Decode(header)
		same(t, err, want)
	}
}

func TestALaterReleaseMayAddToAToken(t *testing.T) {
	s, err := codec.Decode(withChecksum(slices.Concat([]byte{version}, codec.tag, []byte("\xa2\x01\x07\x17\x43new"))))
	same(t, []any{s, err}, []any{Session{Commit: 7}, nil})
}

// Release 0.2.0 made these two. The first is also what 0.1.0 makes.
const (
	savedPlain = "Aa4L7J4JAAAAAAAAAAEFAAAAAAAAAAKsAlR3DC4"
	savedFull  = "ga4L7J5CaA1hYmNvZGVFRnRlcm1zZwoAAAAAAAAAAAMHYwAAAAAAAABNBgEEdQIAAAABAAAAAnOsAgABAWUJAAAAAAAAAAEEhAcAAAAAAAAAAQUAAAAAAAAAAqwCyGBRBw"
)

func TestSavedTokensOfEarlierReleasesAreRead(t *testing.T) {
	after := func(names ...bayou.Name) (lines []Line) {
		for _, n := range names {
			lines = append(lines, Line{Line: booking.AfterOld(n)})
		}
		return lines
	}
	writes := []bayou.Name{at(1, 5), at(2, 300)}
	for token, want := range map[string]Session{
		savedPlain: {Commit: 9, Writes: writes, Lines: after(writes...)},
		savedFull: {
			Commit: 9, Writes: writes, Early: Early{900, []bayou.Name{at(1, 4)}}, GivenUp: []bayou.Name{at(3, 7)},
			Lines:   after(at(3, 7), at(1, 5), at(77, firstSessionSeq+6)), // the numbering covers the second stream
			Tickets: []Ticket{{booking.TicketOfVoucher("abcodeEFterms"), 'a'<<8 | 'b', 1}}, Clock: 1,
		},
	} {
		s, err := codec.Decode(token)
		same(t, []any{s, err}, []any{want, nil})
		same(t, joined(t, s), want)
	}
}

func TestAnOrdinaryTokenStaysUnder1KB(t *testing.T) {
	// The most that is ordinary: writes at all 17 replicas of a camp that is cut off, in three of their starts each.
	for _, n := range []int{1, 17, 3 * 17} {
		s := Session{Commit: 1 << 32, Writes: streams(n)}
		s.Edited("tablet:1", s.Place("tablet:1", nil, dice().Uint64))
		give(&s, plain, 1, 1000)
		if token := codec.Encode(s); len(token) >= 1000 || !slices.Equal(joined(t, s).Writes, s.Writes) {
			t.Errorf("a token for %d streams has %d bytes", n, len(token))
		}
	}
}

// Whatever a token leaves out, it lets no replica show less than the session has seen and written.
func TestALongSessionAsksNoLessThanItNeeds(t *testing.T) {
	for _, writes := range []int{0, 51, 190, 300, 5000} {
		for _, early := range []int{0, 61, 512} {
			s := Session{Commit: 1000, Writes: streams(writes), GivenUp: []bayou.Name{at(1, 1)}}
			if early > 0 {
				s.Early = Early{2e6, streams(early)}
			}
			for i := range booking.LinesMax {
				s.Edited("", []schema.Line{{ID: ^uint64(i), Epoch: 1}})
			}
			give(&s, covered, 1, 100)
			sent, got := s.Clone(), joined(t, s)
			name := fmt.Sprintf("with %d streams of writes and %d of early results", writes, early)
			if size := len(codec.Encode(s)); size > TokenMax || !reflect.DeepEqual(s, sent) {
				t.Errorf("%s, the token has %d bytes, or the session has changed", name, size)
			}
			if got.Overflowed != (writes > 190) || !got.Overflowed && !slices.Equal(got.Writes, s.Writes) {
				t.Errorf("%s, %d writes are named, and it is %t that they have overflowed", name, len(got.Writes), got.Overflowed)
			}
			if !reflect.DeepEqual(got.Early, s.Early) && got.Commit != s.Early.Commit {
				t.Errorf("%s, it has neither those results nor their log", name)
			}
			if writes <= 51 && early <= 61 && got.Commit != s.Commit {
				t.Errorf("%s, as at an ordinary camp, reads must wait for the log", name)
			}
		}
	}
}

func FuzzToken(f *testing.F) {
	for _, token := range []string{savedPlain, savedFull, codec.Encode(Session{Commit: 1, Writes: streams(2), Edits: []Edit{{7, streams(1)[0]}}})} {
		b, _ := encoding.DecodeString(token)
		f.Add(b[0], b[1+tagBytes:len(b)-checksumBytes])
	}
	f.Fuzz(func(t *testing.T, version byte, data []byte) {
		// The data gets a checksum, or that check would hide the rest of the decoder.
		if s, err := codec.Decode(withChecksum(slices.Concat([]byte{version}, codec.tag, data))); err == nil {
			once := joined(t, s)
			same(t, codec.Encode(joined(t, once)), codec.Encode(once))
		}
	})
}

// A busy session sends the answers to about six requests, which differ in their last tickets.
func BenchmarkDecodeOverlapping(b *testing.B) {
	s := Session{Commit: 1 << 20, Lines: []Line{{schema.Line{ID: 1 << 60, Epoch: 3}, 1 << 30}}}
	write := func(s *Session, n int) {
		name := bayou.Name{Stream: 7, Seq: uint64(n + 1)}
		s.Wrote(name)
		s.Answered("e41", fmt.Sprint(n), name)
		s.Keep(1, func(int) (string, booking.Ticket) { return fmt.Sprint(n), plain(n) })
	}
	for n := range 100 {
		write(&s, n)
	}
	var tokens []string
	for n := range 6 {
		answer := s.Clone()
		write(&answer, 100+n)
		tokens = append(tokens, codec.Encode(answer))
	}
	b.ReportAllocs()
	for header := strings.Join(tokens, ","); b.Loop(); {
		if _, err := codec.Decode(header); err != nil {
			b.Fatal(err)
		}
	}
}
