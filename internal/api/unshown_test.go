package api

import (
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/session"
)

// unshown returns a session after its nth pending answer.
func unshown(n int) session.Session {
	s := session.Session{Commit: 7, Writes: []bayou.Name{{Stream: 1, Seq: uint64(n)}}}
	for i := max(n-replica.UnshownMax, 0); i < n; i++ {
		s.Unshown = append(s.Unshown, uint32(i+1))
		s.Stamps.Clock, s.Stamps.Unshown = uint64(i+1), append(s.Stamps.Unshown, uint64(i+1))
	}
	return s
}

// The list never shrinks, so that of an old session is full.
func TestMergedTokensKeepTheLatestPendingWrites(t *testing.T) {
	for _, answers := range [][]int{{3}, {100}, {2, 3}, {3, 2}, {100, 101}, {101, 100}, {120, 100, 110}, {100, 200}, {200, 100}} {
		var tokens []string
		for _, n := range answers {
			tokens = append(tokens, codec.Encode(unshown(n)))
		}
		if got := must(codec.Decode(strings.Join(tokens, ","))); !slices.Equal(got.Unshown, unshown(slices.Max(answers)).Unshown) {
			t.Errorf("the tokens of the answers %v give %v", answers, got.Unshown)
		}
	}

	var overlapping []string
	for n := 101; n <= 105; n++ {
		s := unshown(100)
		s.Writes[0].Seq, s.Unshown = uint64(n), append(s.Unshown[1:], uint32(n))
		s.Stamps = unshown(101).Stamps
		overlapping = append(overlapping, codec.Encode(s))
	}
	same(t, must(codec.Decode(strings.Join(overlapping, ","))).Unshown, unshown(105).Unshown)
}

// Its copy records an answer, but the client never hears that one.
func TestATokenNamesAWriteThatIsPendingBecauseItsReplicaStops(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	laptop := c.start("laptop", "laptop", node.Config{Join: []string{office.peer}})
	must(office.At(laptop.url).Resource(ctx, "T-1", client.Timeout(20*time.Second)))
	office.stop()

	answer := make(chan client.Result)
	go func() { answer <- must(laptop.Submit(ctx, book("a:1", "T-1", 1, 2), final)) }()
	watcher := client.New(client.Config{URLs: []string{laptop.url}, Token: laptop.token})
	for _, err := watcher.Booking(ctx, "a:1"); err != nil; _, err = watcher.Booking(ctx, "a:1") {
		time.Sleep(10 * time.Millisecond)
	}
	must(watcher.Submit(ctx, book("b:1", "T-2", 1, 2), client.WaitCommitted(200*time.Millisecond))) // by then the first is saved
	laptop.server.Node.Close()
	same(t, (<-answer).Outcome, client.Pending)
	same(t, len(must(laptop.server.tokens.Decode(laptop.Session())).Unshown), 1)
}

// The overlapping request made a later write, but hands back lists that the session has since replaced.
func TestTokensSayWhichOfTwoListsIsTheLater(t *testing.T) {
	old, later := vouched(100), vouched(200)
	old.Unshown, old.Stamps.Unshown, old.Writes[0].Seq = unshown(100).Unshown, unshown(100).Stamps.Unshown, 201
	later.Unshown, later.Stamps.Unshown = unshown(200).Unshown, unshown(200).Stamps.Unshown
	got := must(codec.Decode(codec.Encode(later) + "," + codec.Encode(old)))
	same(t, got.Vouchers, later.Vouchers)
	same(t, got.Unshown, later.Unshown)
	same(t, got.Stamps, later.Stamps)
}
