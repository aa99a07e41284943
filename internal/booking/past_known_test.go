package booking

import (
	"fmt"
	"testing"

	"emberline/internal/knownbug"
)

func TestGivingBackTheMiddleOfOneOfManyShifts(t *testing.T) {
	f := newFire(t)
	var shifts []string
	for day := range NeedsMax {
		shifts = append(shifts, fmt.Sprintf("A%d-%d", 1440*day+60, 1440*day+600))
	}
	f.office.answer("a:1", wants(shifts...))
	f.pass(f.office.waiting[0])
	f.now, shifts[0] = 100, "A300-600"
	var symptom error
	if got := decoded(t, f.office.answer("a:2", wants(shifts...).of("a:1"))); len(got.Slots()) != NeedsMax+1 {
		symptom = fmt.Errorf("the amend is %s", outline(got))
	}
	knownbug.Stands(t, "WORKED-7", symptom)
}
