package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"emberline/internal/booking"
	"emberline/internal/knownbug"
	"emberline/internal/state"
)

func keeping(via byte, r booking.Request) Submission {
	r.Keep = true
	return through(via, r)
}

// pendingElsewhere returns a session whose write was answered as pending at another replica.
func pendingElsewhere() *Session { return &Session{Unshown: []uint32{checksumOf("new")}} }

// The answer to this replica's copy was lost, and the copy that was pending may yet commit first.
func TestARetryAfterPendingIsPendingWhereAnotherCopyWasAnswered(t *testing.T) {
	for _, via := range []byte{1, 2} {
		g := laptopAfter(t, holdOfT14)
		g.submit(new(Session), keeping(1, bookingT14))
		for range 3 {
			if answer, shown := g.acknowledged(g.submit(pendingElsewhere(), keeping(via, bookingT14))); !answer.Pending || !shown.Pending {
				t.Errorf("by way of replica %d, the answer is %+v, and the record %+v", via, answer, shown)
			}
		}
		if n := g.db.log.Uncommitted(); n != 2 {
			t.Errorf("by way of replica %d, there are %d copies", via, n)
		}
	}
}

// Every copy that was sent with the voucher records the covered answer.
func TestACoveredAnswerIsGivenAgainAfterARetryWasPending(t *testing.T) {
	hold := holdOfT14
	hold.Secret = "sixteen bytes..."
	g, s := laptopAfter(t, hold), new(Session)
	g.submit(s, keeping(1, bookingT14))
	s.Join(*pendingElsewhere())
	for _, via := range []byte{1, 2} {
		if answer, _ := g.acknowledged(g.submit(s, keeping(via, bookingT14))); answer.CoveredBy != "ridge" {
			t.Errorf("by way of replica %d, the answer is %+v", via, answer)
		}
	}
}

func TestAnUrgentRetryThatIsPendingDoesNotPassACopyThatWasAnswered(t *testing.T) {
	for _, answered := range []bool{true, false} {
		g, first, sub := laptopAfter(t), &Session{Commit: 900}, keeping(1, bookingT14)
		if answered {
			first = new(Session)
		}
		g.submit(first, sub)
		sub.Urgent = true
		if why := g.submit(pendingElsewhere(), sub).Queued(); (why != "") != answered {
			t.Errorf("if it is %t that the first copy was answered, the reason to queue is %q", answered, why)
		}
	}
}

// A copy that is shown nothing can't enter the hold. It gets its fallback, which a waiting cancel has freed.
func TestAnUrgentRetryThatIsPendingIsJudgedByWhatItWillGet(t *testing.T) {
	putOfT15, old, r := putOfT14, bookingT14, bookingT14
	putOfT15.Resource.ID = "T-15"
	old.Needs = []booking.Need{{Resource: "T-15", Window: state.Window{Start: 60, End: 120}}}
	r.Needs = []booking.Need{{Resource: "T-14", Window: state.Window{Start: 60, End: 120}, Else: []booking.Fallback{{Resource: "T-15"}}}}
	g, sub := laptopAfter(t, putOfT15, old, holdOfT14), keeping(1, r)
	g.submit(new(Session), sending("cancel", cancelOfOld))
	sub.Urgent = true
	ticket := g.submit(pendingElsewhere(), sub)
	if result := must(g.service.record(g.db.view.Tentative(), "new")); ticket.Queued() == "" {
		t.Errorf("it passes the cancel, and gets %+v", result.Result)
	}
}

// A batch replaces the whole list, while a request that overlaps it makes a later write and hands the old list back.
func TestAnOverlappingWriteLeavesAFullBatchOfPendingWritesInTheToken(t *testing.T) {
	g := laptopAfter(t)
	batch := func(s *Session, client string) {
		subs := make([]Submission, UnshownMax)
		for i := range subs {
			subs[i] = keeping(1, bookingT14)
			subs[i].ID = fmt.Sprint(client, ":", i+1)
		}
		g.submit(s, subs...)
	}
	first := &Session{Commit: 900}
	batch(first, "old")
	second, joined := first.Clone(), Session{}
	batch(first, "new")
	g.submit(&second, through(1, bookingT14))
	latest := checksumOf(fmt.Sprint("new:", UnshownMax))
	if !slices.Contains(first.Unshown, latest) {
		t.Fatal("setup: the batch was not answered as pending")
	}
	var symptom error
	if joined.Join(*first, second); !slices.Contains(joined.Unshown, latest) {
		symptom = errors.New("the token no longer names the latest write with keep that was pending")
	}
	knownbug.Stands(t, "check-6", symptom)
}
