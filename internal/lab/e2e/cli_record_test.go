package e2e

import (
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

func TestAFillWithAUnitOfAnotherKindSaysWhatThatDoes(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Level: booking.MendsLevel - 1})
	dispatch := l.as("hq", trust.Dispatcher, "voter-1")
	dispatch.expect("book H-1"+thatDay+"--wait", 0)
	dispatch.expect("book T-14"+thatDay+"--wait", 0)
	dispatch.expect("book H-1"+thatDay+"--for h7 --incident Cedar --request A-5 --wait", 3)
	dispatch.expect("fill A-5 T-14 --wait", 3, "T-14 is of the kind tender, and A-5 asks for helicopter. Even if this is refused, the request is now for tender")
	dispatch.expect("unfilled", 0, "A-5 +Cedar +T-14")
	dispatch.expect("fill A-5 H-1 --wait", 3, "now for helicopter")
	dispatch.expect("unfilled", 0, "A-5 +Cedar +H-1")
}

func TestARefusedFillLeavesItsRequestAsItWas(t *testing.T) {
	dispatch := up(t, cluster.Spec{Voters: 1}).as("hq", trust.Dispatcher, "voter-1")
	dispatch.expect("book H-1 T-14"+thatDay+"--wait", 0)
	dispatch.expect("book H-1"+thatDay+"--id hq:2 --for h7 --incident Cedar --request A-5 --wait", 3)
	dispatch.expect("fill A-5 T-14 --wait", 3, "To withdraw it: emberline cancel hq:2\n")
	dispatch.expect("unfilled", 0, "A-5 +Cedar +H-1 .* hq:2")
}

func TestTheListOfUnfilledRequestsShowsWhatFillWouldBook(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.importFleet("id,kind,lat,lon,tags\nD-1,dozer,44,-121,type2\nD-2,dozer,44.1,-121,type1\n")
	u.expect("book D-1"+thatDay+"--wait", 0)
	u.expect("book D-1"+thatDay+"--id a:1 --wait", 3)
	u.expect("book D-1"+thatDay+"--id a:2 --wait", 3)
	u.expect("unfilled", 0, `\na:1 .* D-2 \(11 km\) .*\na:2 .* none `)
	u.expect("fill --all --wait", 0, `\na:1 .* D-2 \(11 km\)\na:2 .* nothing`)
}

func TestDispatchFillsWhatACampCouldNotGet(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	dispatch, engine := l.as("hq", trust.Dispatcher, "voter-1"), l.as("e41", trust.Crew, campServer)
	dispatch.expect("book T-14"+thatDay+"--id hq:1 --wait", 0)
	l.settle()
	engine.expect("book T-14"+thatDay+"--id e41:1 --wait", 3)
	engine.expect("book T-14"+thatDay+"--id e41:2 --incident Cedar --request E-7 --urgent --wait", 3)
	dispatch.expect("unfilled", 0, `E-7 +Cedar +T-14 .* T-22 \(.*URGENT, held +final +e41 +e41:2\ne41:1 `)
	engine.expect("cancel e41:1 --wait", 0)
	dispatch.expect("fill e41:1", 5, "no unfilled request")

	l.must(l.Cut("camp-1"))
	engine.expect("fill e-7 --id e41:3", 0, "booked T-22")
	engine.expect("unfilled --mine", 0, "No unfilled")
	for range 2 {
		dispatch.expect("fill E-7 --id hq:2 --note radioed --wait", 0, "booked T-22")
	}
	l.must(l.Heal("camp-1"))
	engine.expect("show e41:3 --wait", 3, "filled by")
	engine.expect("show hq:2", 0, `Request +E-7\n.*\nOwner +e41`)

	dispatch.expect("amend hq:2 T-14"+thatDay+"--note closer --wait", 3)
	dispatch.expect("history hq:2", 0, `hq:2 +book T-22 .* for e41 +booked T-22 .*radioed\n.*amend T-14 .*rejected.*closer\n$`)
	engine.expect("history hq:2", 5, "only a voter keeps", "office server")
	dispatch.expect("move T-14 T-22 --wait", 0)
	l.user(campServer).expect("move T-14 44,-121 --id late:1 --wait --at "+time.Now().UTC().Add(-time.Hour).Format("15:04"), 3, "a later report")
}

func TestDispatchIsShownWhatARadioCallMayHaveDoubled(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	dispatch, engine := l.as("hq", trust.Dispatcher, "voter-1"), l.as("e41", trust.Crew, campServer)
	l.settle()
	l.must(l.Cut("camp-1"))
	engine.expect("book T-14"+thatDay+"--id e41:1 --incident Cedar --request E-7", 0)
	engine.expect("book T-14"+thatDay+"--id e41:2 --incident Birch --request E-7", 3, "ask by radio")
	dispatch.expect("book T-22"+thatDay+"--id hq:1 --incident Pine --request E-7 --for e41 --wait", 0)
	dispatch.expect("unfilled --doubles", 0, "No request has more")
	l.must(l.Heal("camp-1"))
	l.settle()
	dispatch.expect("unfilled", 0, `Birch .*may be filled by e41:1 \(T-14, Cedar\) or hq:1 \(T-22, Pine\)`, `more than one unit.*\n.*\nE-7 +Cedar +T-14 .* e41:1\nE-7 +Pine +T-22 .* hq:1\n`)
	dispatch.expect("cancel hq:1 --wait", 0)
	dispatch.expect("unfilled --doubles --json", 0, `^\[\]`)

	dispatch.expect("book tendr:30km"+thatDay+"--near T-14 --wait", 3, `no unit of the kind "tendr"`, "Dispatch sees this")
	dispatch.expect("book tender:30km,4wd"+thatDay+"--near T-14 --count 10 --incident Oak --wait", 3)
	dispatch.expect("unfilled --incident Oak", 0, `BOOKING\n.* 10 x any tender \(4wd\) .*too few nearby.*\n$`)
}

func TestHoursMarkWhatADarkCampMayHaveWorked(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	dispatch, engine := l.as("hq", trust.Dispatcher, "voter-1"), l.as("e41", trust.Crew, campServer)
	start := " " + time.Now().UTC().Add(-9*time.Hour).Format("2006-01-02T15:04")
	l.settle()
	l.must(l.Cut("camp-1"))
	engine.expect("book T-14"+start+"+4h --incident Cedar --id e41:1", 0)
	engine.expect("book T-22"+start+"+2h --incident cedar --id e41:2", 0)
	engine.expect("cancel e41:2 --rewrite", 0)
	dispatch.expect("book T-14 T-22"+start+"+90m --incident Pine --id hq:1 --wait", 0)
	l.must(l.Heal("camp-1"))
	l.settle()
	dispatch.expect("export --format hours", 0, `total_lost_hours\nCedar,,e41:1,T-14,,e41,.*,,1.50,shown_then_lost,,\nCedar,,e41:1,T-14,,e41,.*,2.50,,,,\nCedar,+total,2.50,1.50\n.*,1.50,,,,\n.*\nPine,+total,3.00,0.00\n$`)
	engine.expect("export --format hours", 5, "office server")
}

func TestHoursPayALostBookThatWasReleasedForLater(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	dispatch, engine := l.as("hq", trust.Dispatcher, "voter-1"), l.as("e41", trust.Crew, campServer)
	now := time.Now().UTC()
	at := func(hours time.Duration) string { return " " + now.Add(hours*time.Hour).Format("2006-01-02T15:04") }
	l.settle()
	l.must(l.Cut("camp-1"))
	engine.expect("book T-14"+at(-4)+"+10h --incident Cedar --id e41:1", 0)
	engine.expect("release e41:1 --at"+at(4), 0)
	dispatch.expect("book T-14"+at(2)+"+1h --incident Pine --wait", 0)
	dispatch.expect("out-of-service T-14"+at(-1)+"+30m --wait", 0)
	l.must(l.Heal("camp-1"))
	l.settle()
	engine.expect("show e41:1", 3, "rejected")
	dispatch.expect("export --format hours --during"+at(-9)+"+9h", 0, `total_lost_hours\nCedar,,e41:1,T-14,,e41,.*,3.00,,,,\n.*,0.50,,out_of_service,,\n.*,0.50,,,,\nCedar,+total,4.00,0.00\n$`)
}

func TestFillAllInADarkCampAndAtTheOfficeGivesEachRequestOneUnit(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, camp := l.as("hq", trust.Dispatcher, "voter-1"), l.as("ridge", trust.Dispatcher, campServer)
	office.expect("book T-14"+thatDay+"--wait", 0)
	office.expect("book T-14"+thatDay+"--for e41 --incident Cedar --request E-1 --wait", 3)
	office.expect("book T-14"+thatDay+"--for h7 --incident Pine --request E-2 --urgent --wait", 3)
	l.settle()
	office.expect("fill", 2, "either a request, or --all")
	office.expect("fill --all --id hq:9", 2, "for one request")
	office.expect("fill --all --dry-run", 0, `E-2 URGENT +Pine +h7 +T-14 .* T-22 \(\d+ km\)\nE-1 +Cedar`, "Nothing was booked")
	office.expect("fill --all --within 0.001", 0, "none as capable is free", "Filled 0 of 2")

	l.must(l.Cut("camp-1"))
	camp.expect("fill --all --incident Cedar", 0, `E-1 .* T-22 \(`, "Filled 1 of 1 requests. 1 books are TENTATIVE")
	camp.expect("fill --all --incident Cedar", 0, "Filled 0 of 0")
	office.expect("fill --all --within 500 --wait", 0, `Filled 2 of 2 requests.\n`)
	l.must(l.Heal("camp-1"))
	l.settle()
	office.expect("unfilled", 0, "No unfilled")
	camp.expect("list --owner e41", 0, `^[^\n]*\n[^\n]*final[^\n]*\n$`)
}

func TestFillSaysWhyItBookedNothing(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	chief := l.as("chief", trust.Admin, "voter-1")
	chief.expect("book T-14"+thatDay+"--wait", 0)
	chief.expect("book T-14"+thatDay+"--request E-1 --wait", 3)
	l.as("map", trust.Read, "voter-1").expect("fill --all", 6, "lacks the rights; use a token[^\n]*\n$")
	chief.expect("limit put day 1m 24h --kind tender --wait", 0)
	chief.expect("book T-22"+thatDay+"--request E-2 --wait", 3)
	chief.expect("fill E-2", 3, "duty limits.*--override")
	chief.expect("fill --all --dry-run", 0, "E-2 .* duty limits")
}

func TestAHandoverIsReadAtTheOfficeAndInADarkCamp(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, camp := l.as("hq", trust.Dispatcher, "voter-1"), l.as("ridge", trust.Dispatcher, campServer)
	office.expect("book T-14"+thatDay+"--id hq:1 --incident Cedar --wait", 0)
	office.expect("book T-22"+thatDay+"--id hq:2 --incident Pine --wait", 0)
	office.expect("cancel hq:1 --reason rain --wait", 0)
	l.settle()
	office.expect("history --incident Cedar", 2, "or --since")
	office.expect("history T-99 --since 1h", 5)
	office.expect("history T-14 --since 1h", 0, `booked +T-14 .*\n.* final +hq +cancelled +nothing +T-14 .* Cedar +hq:1 +rain\n$`)

	l.must(l.Cut("camp-1"))
	camp.expect("cancel hq:2 --reason wind", 0)
	camp.expect("history --since 1h", 0, `cancelled +nothing +T-14 .*\n.* TENTATIVE +ridge +cancelled +nothing +T-22 .* hq:2 +wind\n$`)
	camp.expect("history --since 1h --incident Oak", 0, "Nothing since")
}

func TestAHandoverSaysThatACampHasForgotten(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, camp := l.user("voter-1"), l.user(campServer)
	office.expect("book T-14"+thatDay+"--id hq:1 --wait", 0)
	l.awaitForgotten(l.archive("voter-1", time.Date(2020, time.December, 1, 0, 0, 0, 0, time.UTC)), campServer)
	camp.expect("history --since 1h", 0, "may have gaps")

	// The cancel is not found under its unit, though the list begins after the archive.
	office.expect("book T-22"+thatDay+"--wait", 0)
	since := time.Now().Truncate(time.Second).Add(2 * time.Second)
	time.Sleep(time.Until(since.Add(time.Second)))
	office.expect("cancel hq:1 --wait", 0)
	l.settle()
	partial := false
	_, err := client.Collect(l.at(campServer).HistorySince(t.Context(), since, client.HistoryFilter{Resource: "T-14"}, client.OnForgotten(func(time.Time) { partial = true })))
	if l.must(err); !partial {
		t.Error("the camp doesn't say that it can't tell which unit the cancelled booking had")
	}
	office.expect("history T-14 --since 1h", 0, `^WHEN`, `cancelled +nothing +T-14`)
}

func TestARefilledLossBlamesTheRivalAndLastsAsLongAsAnyOfItsLosses(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, crew := l.as("hq", trust.Dispatcher, "voter-1"), l.as("e41", trust.Crew, campServer)
	inTheDark := func(crews, offices string) {
		l.settle()
		l.must(l.Cut("camp-1"))
		office.expect(offices+" --wait", 0)
		crew.expect(crews, 0)
		l.must(l.Heal("camp-1"))
		l.settle()
	}
	hours := func(from, to time.Duration) string {
		now := time.Now().Truncate(time.Hour)
		return " " + now.Add(from*time.Hour).Format(time.RFC3339) + "/" + now.Add(to*time.Hour).Format(time.RFC3339) + " "
	}
	past, rival := hours(-6, -4), hours(50, 51)
	inTheDark("book T-14"+past+"--request E-1", "book T-14"+past)
	inTheDark("book T-14"+hours(10, 12)+"--request E-1", "book T-22"+past+"--request E-1 --for e41")
	crew.expect("changes", 0, `refilled as .* T-22 .* T-14 .*, T-14 `)

	inTheDark("book T-14"+hours(20, 120)+"--request E-2", "book T-14"+rival)
	office.expect("fill E-2 --wait", 0)
	l.settle()
	crew.expect("changes", 0, `refilled as \S+ +T-14 .*, T-14 .* taken by hq `)
}
