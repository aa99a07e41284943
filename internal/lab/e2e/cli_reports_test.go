package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"emberline/internal/knownbug"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

func TestEndingAnIncidentSparesABookingThatLeavesItMeanwhile(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch, other := l.user("voter-1"), l.user("voter-1")
	dispatch.expect("book T-14"+thatDay+"--incident Cedar --id hq:1 --wait", 0)
	dispatch.expect("book T-22"+thatDay+"--incident Cedar --id hq:2 --wait", 0)
	var once sync.Once
	way := l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if r.URL.Path == "/v1/bookings" && !r.URL.Query().Has("steady") {
			once.Do(func() { _ = other.command("amend hq:2 --incident Pine --wait").Run() }) // the list below shows that it has worked
		}
		replica.ServeHTTP(w, r)
	})
	dispatch.expect("cancel --incident Cedar --yes --wait"+way, 0, "1 applied")
	dispatch.expect("list --incident Pine", 0, "hq:2 .*T-22")
}

func TestWatchNamesTheLabelsThatItAcknowledges(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, "voter-1")
	crew.expect("book T-14"+thatDay+"--incident Cedar --id e41:1 --wait", 0)
	dispatch.expect("amend e41:1 T-22"+thatDay+"--incident Pine --crew Hotshots --booking-note Gate --wait", 0)
	await := crew.screen("watch --seen")
	await("e41:1 .*Pine.*Hotshots.*Gate")
	dispatch.expect("amend e41:1 --booking-note Bridge --wait", 0)
	await("e41:1 .*its note is (now )?.Bridge")
}

func TestWatchNamesTheLabelsOfBothBookingsOfARefill(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, campServer)
	crew.expect("book T-14 2040-08-03T06:00+4h --id e41:1 --wait", 0)
	l.must(l.Cut("camp-1"))
	crew.expect("amend e41:1 T-14 2040-08-03T06:00+8h --id e41:2", 0)
	dispatch.expect("book T-14 2040-08-03T10:00+4h --wait", 0)
	l.must(l.Heal("camp-1"))
	l.settle()
	dispatch.expect("fill e41:2 T-22 --id hq:2 --wait", 0)
	dispatch.expect("amend e41:1 --booking-note Bridge --wait", 0)
	dispatch.expect("amend hq:2 --booking-note Gate --wait", 0)
	await := l.as("e41", trust.Crew, "voter-1").screen("watch --seen")
	await("e41:1 .*its note is .Bridge")
	await("hq:2 .*its note is .Gate")
}

func TestGivingBackARefilledLossNamesTheNewBooking(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, campServer)
	l.must(l.Cut("camp-1"))
	crew.expect("book T-14"+thatDay+"--id e41:1", 0)
	crew.expect("book T-22"+thatDay+"--id e41:2", 0)
	dispatch.expect("book T-14 T-22"+thatDay+"--id hq:1 --wait", 0)
	l.must(l.Heal("camp-1"))
	l.settle()
	dispatch.expect("cancel hq:1 --wait", 0)
	dispatch.expect("fill e41:1 T-22 --id hq:2 --wait", 0)
	dispatch.expect("fill e41:2 T-14 --id hq:3 --wait", 0)
	l.settle()
	crew.expect("cancel e41:1 --wait", 3, "stays booked as hq:2")
	crew.expect("changes --seen", 0)
	crew.expect("release e41:2 --wait", 3, "stays booked as hq:3")
	crew.expect("cancel hq:2 --wait", 0)
}

func TestARefillIsOfTheSameIncidentAndDoesNotFailAnErasure(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, "voter-1")
	crew.expect("book T-14"+thatDay+"--incident Cedar --request E-7 --id e41:1 --wait", 0)
	crew.expect("book T-22"+thatDay+"--incident Pine --request E-8 --id e41:2 --wait", 0)
	dispatch.expect("book T-14 T-22"+thatDay+"--divert e41:1 --divert e41:2 --wait", 0)
	crew.expect("book T-31"+thatDay+"--incident cedar --request e-7 --id e41:3 --wait", 0)
	crew.expect("book T-31 2041-08-03T14:00+1h --incident Cedar --request E-8 --wait", 0)
	crew.expect("changes --seen", 0)
	crew.expect("cancel e41:2 --wait", 0)
	crew.expect("cancel e41:1 --rewrite --wait", 0, "stays booked as e41:3")
}

func TestWatchSaysThatALabelWasRemovedWithAChangeOfSlots(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, "voter-1")
	crew.expect("book T-14"+thatDay+"--note Gate --id e41:1 --wait", 0)
	dispatch.expect("amend e41:1 T-22"+thatDay+"--booking-note= --wait", 0)
	dispatch.lacks("show e41:1", "Gate")
	var said strings.Builder
	watch := crew.command("watch --seen")
	watch.Stdout = &said
	l.must(watch.Start())
	stop := func() { _, _ = watch.Process.Kill(), watch.Wait() }
	t.Cleanup(stop)
	eventually(t, func() error {
		if listed, err := dispatch.command("changes").CombinedOutput(); err != nil || strings.Contains(string(listed), "e41:1") {
			return fmt.Errorf("%v: %s", err, listed)
		}
		return nil
	})
	var symptom error
	if stop(); !strings.Contains(said.String(), "no note") {
		symptom = fmt.Errorf("it has acknowledged the change, and said only %s", &said)
	}
	knownbug.Stands(t, "watch-1", symptom)
}

func TestASecondLossUnderOneRequestIsFoundByItsID(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch, crew := l.user("voter-1"), l.as("e41", trust.Crew, "voter-1")
	crew.expect("book T-14"+thatDay+"--id e41:1 --wait", 0)
	dispatch.expect("book T-14"+thatDay+"--divert e41:1 --wait", 0)
	dispatch.expect("fill e41:1 T-22 --id hq:2 --wait", 0)
	dispatch.expect("book T-22"+thatDay+"--divert hq:2 --wait", 0)
	dispatch.expect("fill e41:1 T-31 --id hq:3 --wait", 0)
	crew.expect("changes e41:1", 0, "refilled as hq:3")
	crew.expect("changes hq:2", 0, "hq:2 +final +diverted")
}

func TestEndingAnIncidentInTheDarkPointsToWhatTellsOfALostCancel(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	dispatch, crew := l.user(campServer), l.as("e41", trust.Crew, "voter-1")
	crew.expect("book T-14"+thatDay+"--incident Cedar --id e41:1 --wait", 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	crew.expect("amend e41:1 --booking-note Gate --wait", 0)
	dispatch.expect("cancel --incident Cedar --yes", 0, "`emberline watch` tells you", "`emberline list --incident`")
	l.must(l.Heal("camp-1"))
	l.settle()
	dispatch.screen("watch")("CHANGED .* final +rejected")
	dispatch.expect("list --incident Cedar", 0, "e41:1 .*T-14")
}

func TestARefusedRepeatOfASeriesSaysThatTheFirstMayBeStored(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, series := l.user("voter-1"), "book T-14"+thatDay+"--repeat 2 --id e41:1"
	u.expect(series+l.through("voter-1", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusBadGateway) }), 7)
	u.expect(series+l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		r.Header.Del("Authorization")
		replica.ServeHTTP(w, r)
	}), 6, "earlier command may have stored")
}
