package booking

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

func TestPreferringTheHoldTakesNoUnitFromABooking(t *testing.T) {
	a := newAbsence(t)
	a.atOffice("out", wanting("C", 100), "booked C")
	a.view = a.Fork().Overlay()
	longer := amending("out", wanting("C", 100, "A"))
	longer.Needs[0].End += 60
	longer.Needs = append(longer.Needs, wanting("C", 400, "B").Needs...)
	a.blind("longer", longer, "booked C B")
	a.engage(true)
	a.returns("booked C B")
}

func TestABookForARequestThatIsStillWaitingIsNotCoveredAndDoesNotPassIt(t *testing.T) {
	a := newAbsence(t)
	const first = "app.by=e41:1"
	refused, helps := wanting("none", 100), wanting("A", 100)
	refused.By, helps.By, helps.Number = schema.Author{Name: "e41"}, schema.Author{Name: "h7"}, first
	a.blind(first, refused, "rejected")
	a.blind("app.by=h7:1", helps, "booked A")
	altered := a.rules.Alters(a.Tables, a.backlog[0], false)
	needs := func(row bayou.Row) bool { return row.Kind == freeRow && slices.Contains(altered, row) }
	equal(t, "whether it waits for that write", slices.ContainsFunc(a.rules.DependsOn(a.Tables, a.backlog[1]), needs), true)

	a.returns("rejected", "booked A")
	helps.Needs = wanting("A", 200).Needs
	a.write(t, "app.by=e41:2", refused)
	a.view, helps.Number = a.Fork().Overlay(), "app.by=e41:2"
	a.blind("app.by=h7:2", helps, "booked A, covered")
}

// An office may have moved the booking to another incident, and given its number to another.
func TestAnAmendThatRepeatsItsIncidentIsNotCovered(t *testing.T) {
	f := newFire(t)
	f.do("a.by=ana:1", wants("A60-120").numbered("E-3"), "booked A60-120")
	camp, longer := heldCamp(f), wants("A60-180").of("a.by=ana:1")
	repeats := longer.with(func(r *Request) { r.Sets, r.Incident = IncidentPart, "Cedar" })
	other := f.leave("ridge")
	other.setting = camp.setting
	equal(t, "without the incident", camp.send("a.by=ana:2", longer, "booked A60-180").Covered(), true)
	equal(t, "with it", other.send("a.by=ana:3", repeats, "booked A60-180").Covered(), false)
}
