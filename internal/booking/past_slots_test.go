package booking

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"emberline/internal/changes"
	"emberline/internal/schema"
)

// dailyShifts returns as many needs as a write may have, each from some minute of its day.
func dailyShifts(start int) (shifts []string) {
	for day := range NeedsMax {
		shifts = append(shifts, fmt.Sprintf("A%d-%d", 1440*day+start, 1440*day+600))
	}
	return shifts
}

func TestGivingBackTheMiddleOfManyShifts(t *testing.T) {
	f := newFire(t)
	shifts := dailyShifts(60)
	f.do("a:1", wants(shifts...), "booked "+strings.Join(shifts, "+"))
	f.now, shifts[0] = 100, "A300-600"
	left := strings.Join(shifts, "+") + "+A60-100"
	f.do("a:2", wants(shifts...).of("a:1"), "booked "+left)
	f.holds("a:1", left)

	f.do("hq:1", takingFrom("a:1", "A300-600"), "booked A300-600")
	f.unfilled("a:1 ana " + strings.Join(shifts, "+") + " diverted")
	f.tells(ana, "a:1 diverted "+left+">A60-100 edited")
}

func TestManySlotsNeedLevel4AndShortNames(t *testing.T) {
	slots := func(n, nameBytes int) []schema.Slot {
		return slices.Repeat([]schema.Slot{{Resource: strings.Repeat("x", nameBytes), Window: theHour}}, n)
	}
	level3, level4 := Request{}, Request{timing: timing{keepsPast: true}}
	equal(t, "what fits", []bool{
		level3.mayLeave(slots(32, NameMax)), level3.mayLeave(slots(33, 1)),
		level4.mayLeave(slots(64, 57)), level4.mayLeave(slots(64, 58)), level4.mayLeave(slots(65, 1)),
	}, []bool{true, false, true, false, false})

	f := newFire(t)
	f.rules.FirstLevel = 3
	f.do("a:1", Request{Op: Seen, By: ana, Marks: []changes.AckToken{{Booking: "a:0", Owner: schema.NameHash(ana.Name), Slots: slots(33, 1)}}}, "rejected malformed")
}
