package booking

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"emberline/internal/state"
)

func TestACrewCannotFillAnothersNextID(t *testing.T) {
	f := newFire(t)
	f.do("b:1", wants("B60-120").numbered("t.by=ana:1").from(ben), "rejected no_rights")
	f.do("b:2", wants("B60-120").numbered("T.by=ana\uff1a1").from(ben), "rejected no_rights")
	f.do("t.by=ana:1", wants("A60-120").numbered(""), "booked A60-120")
	f.do("t.by=ana:2", ending("t.by=ana:1", ana), "applied")
	f.do("b:3", wants("B60-120").numbered("t.by=ana:1").from(ben), "booked B60-120")
	f.do("hq:1", wants("C60-120").numbered("t.by=ana:3").byDispatchFor(ana), "booked C60-120")
}

// Allocations stand in for time here: each fold makes a dozen, and each reading of a want makes some.
func TestOddNamesAreFoldedOnceAndCharged(t *testing.T) {
	f, tags := newFire(t), slices.Repeat([]string{strings.Repeat("\ufdfa", 21)}, 30)
	if n := testing.AllocsPerRun(10, func() { f.Search(state.Query{Kind: "tender", Tags: tags, Around: "A"}) }); n > 30 {
		t.Errorf("a repeated search allocates %v times", n)
	}
	odd := wants("A60-120").with(func(r *Request) { r.Needs[0].Else = []Fallback{{Kind: "tender", WithinM: 1, Tags: tags}} })
	camp := f.leave("camp")
	camp.answer("a:1", odd)
	if _, work := new(Rules).Decide(f.Tables, camp.waiting[0]); work < 10_000 {
		t.Errorf("the write is charged %d", work)
	}
}

func TestTheTriesOfOneRequestAreReadOnce(t *testing.T) {
	const tries = 500
	f := newFire(t)
	f.do("hq:1", wants("A60-600").from(ben), "booked A60-600")
	f.do("a:0", wants("B60-120").numbered(""), "booked B60-120")
	for i := range tries {
		f.write(t, fmt.Sprint("a:", i+1), wants("A60-120").numbered("a:0"))
	}
	f.do("c:1", ending("a:0", ana), "applied")
	f.do("c:2", wants("A300-400").numbered("a:0"), "rejected held")
	if n := testing.AllocsPerRun(1, func() { f.unfilled("a:0 ana A300-400 held") }); n > 50*tries {
		t.Errorf("the list allocates %v times", n)
	}
}

func TestAListOfOneKindReportsTheWorkOfOddNames(t *testing.T) {
	f, unknown := newFire(t), strings.Repeat("\ufdfa", 42)
	odd := wants("A60-120").with(func(r *Request) {
		r.Needs = slices.Repeat([]Need{{Resource: unknown, Window: r.Needs[0].Window}}, NeedsMax)
	})
	for i := range 100 {
		f.write(t, fmt.Sprint("a:", i+1), odd)
	}
	f.do("b:1", wants("A200-300"), "booked A200-300")
	f.do("b:2", wants("A200-300"), "rejected held")
	tenders := state.UnfilledFilter{Kind: "tender"}
	total, most := 0, 0
	f.SetMeter(func(work int) { total, most = total+work, max(most, work) })
	equal(t, "the list", unfilledIn(f.Tables, tenders, f.now, 10), []string{"b:2 ana A200-300 held"})
	equal(t, "its reader can make way all along", total > 1_500_000 && most < 10_000, true)
}
