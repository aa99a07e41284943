package booking

import (
	"fmt"
	"testing"

	"emberline/internal/knownbug"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// The crew is 15 km from the unit that its search finds. A booking's row has no room for that place.
func TestADivertedRequestKeepsThePlaceThatItsSearchNamed(t *testing.T) {
	f, named := twoFires(t), geo.PointAt(44.135, -121)
	f.takesAway()
	f.do("a:1", orNearby(&named), "booked B60-120")
	f.do("hq:1", takingFrom("a:1", "B60-120"), "booked B60-120")
	listed, _ := f.Unfilled(state.UnfilledFilter{}, f.now, paging.Cursor{}, 9)
	var symptom error
	if at := NeedsOf(&listed[0].Shortage)[0].Place; at != named {
		symptom = fmt.Errorf("the next unit is sought from %v, and not from %v", at, named)
	}
	knownbug.Stands(t, "place-1", symptom)
}
