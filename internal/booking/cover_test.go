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
