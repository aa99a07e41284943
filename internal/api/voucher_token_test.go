package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/session"
)

// vouched returns a session after its nth covered answer, with as many vouchers as a token has room for.
func vouched(n int) session.Session {
	s := session.Session{Commit: 7, Writes: []bayou.Name{{Stream: 1, Seq: uint64(n)}}}
	for i := max(n-replica.VoucherBytesMax/14, 0); i < n; i++ {
		s.Vouchers = append(s.Vouchers, booking.Voucher(fmt.Sprintf("%14d", i+1)))
		s.Stamps.Clock, s.Stamps.Vouchers = uint64(i+1), append(s.Stamps.Vouchers, uint64(i+1))
	}
	return s
}

// A read that overlaps a write is answered with the older token, and the client then sends both.
func TestMergedTokensKeepTheLatestVouchers(t *testing.T) {
	var c session.Codec
	c.tag = []byte("tag!")
	for _, answers := range [][]int{{3}, {100}, {2, 3}, {3, 2}, {100, 101}, {101, 100}, {120, 100, 110}, {100, 200}, {200, 100}} {
		var tokens []string
		for _, n := range answers {
			tokens = append(tokens, c.encode(vouched(n)))
		}
		got, err := c.decode(strings.Join(tokens, ","))
		if want := vouched(slices.Max(answers)); err != nil || !slices.Equal(got.Vouchers, want.Vouchers) {
			t.Errorf("the tokens of the answers %v give the vouchers %v, and the error %v", answers, strings.Fields(fmt.Sprint(got.Vouchers)), err)
		}
	}
}

func TestATokenWithMoreVouchersThanAnyReplicaGivesIsGarbled(t *testing.T) {
	var c session.Codec
	c.tag = []byte("tag!")
	for name, vouchers := range map[string][]booking.Voucher{"too short": {"x"}, "too many": append(vouched(40).Vouchers, vouched(41).Vouchers...)} {
		s := vouched(1)
		s.Vouchers = vouchers
		if _, err := c.decode(c.encode(s)); err != errGarbled {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

// A session that is refused for its size never gets the one token that would replace all the others.
func TestAHeaderHasRoomForTheVouchersOfAllOpenRequests(t *testing.T) {
	s, session := newVoter(t), vouched(100)
	session.Commit, session.Unshown = 0, make([]uint32, replica.UnshownMax)
	session.Stamps.Clock, session.Stamps.Unshown = 1<<20+100, make([]uint64, replica.UnshownMax)
	for i := range session.Stamps.Vouchers {
		session.Stamps.Vouchers[i] += 1 << 20
	}
	for i := range session.Stamps.Unshown {
		session.Stamps.Unshown[i] = 1<<20 + uint64(i)
	}
	for i := range 64 {
		session.Writes = append(session.Writes, bayou.Name{Stream: bayou.Stream(i + 2), Seq: 1000})
	}
	session.Numbering = replica.Numbering{ID: 1, Count: 1000, Streams: map[bayou.Stream]bool{65: true}}
	header := strings.Repeat(s.server.tokens.Encode(session)+",", client.InFlightMax)
	if r := s.raw("GET /v1/resources?stale=ok", "", client.SessionHeader, header); r.StatusCode != http.StatusOK {
		t.Errorf("a header of %d bytes got %s", len(header), r.Status)
	}
}

// Overlapping writes all go with one token, so each answer has its old vouchers and one new one.
func TestABurstOfCoveredAnswersKeepsItsLatestVouchers(t *testing.T) {
	var c session.Codec
	c.tag = []byte("tag!")
	const before = 100
	for _, burst := range []int{2, 40, 41, 64, 200} {
		var tokens []string
		for n := before + 1; n <= before+burst; n++ {
			s := vouched(n)
			copy(s.Vouchers, vouched(before).Vouchers[1:])
			s.Stamps = vouched(before + 1).Stamps
			tokens = append(tokens, c.encode(s))
		}
		got, err := c.decode(strings.Join(tokens, ","))
		if err != nil || !slices.Equal(got.Vouchers, vouched(before+burst).Vouchers) {
			t.Errorf("%d overlapping answers give the vouchers %v, and the error %v", burst, strings.Fields(fmt.Sprint(got.Vouchers)), err)
		}
	}
}
