package replica

import (
	"testing"
	"time"

	"emberline/internal/bayou"
)

func TestProposalsGoAsColumnsOnlyWhileALinkToAVoterIsTheLimit(t *testing.T) {
	var form proposalForm
	links, now := []*Link{{}, {}}, time.Minute
	links[0].Blocked.Store(int64(time.Second)) // under an earlier primary
	long, short := bayou.Block{Entries: make([]bayou.Entry, 1000)}, bayou.Block{Entries: make([]bayou.Entry, 10)}
	for _, c := range []struct {
		lasts   time.Duration
		percent int64
		want    bool
	}{{200 * time.Millisecond, 0, false}, {time.Second, 30, false}, {200 * time.Millisecond, 90, true}, {time.Second, 0, true}, {columnsFor, 0, false}} {
		for end := now + c.lasts; now < end; now += voterTickEvery {
			links[1].Blocked.Add(int64(voterTickEvery) * c.percent / 100)
			form.watch(links, now)
		}
		if form.wantsColumns(long) != c.want || form.wantsColumns(short) {
			t.Errorf("after %v in which a link was blocked for %d%%, columns are wanted: %t", c.lasts, c.percent, !c.want)
		}
	}
}
