package schema

import (
	"fmt"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema/geo"
)

// Results are stored and signed, so their rows must never change.
func TestRowsOfLevelTwoDoNotChange(t *testing.T) {
	r := Result{Old: true, Outcome: Booked, Cause: CauseHeld, Need: 1, By: "ana", Attributes: "\x09\x01x", Effects: []Effect{
		{Kind: MakeBooking, Slots: []Slot{{"T", Window{60, 90}, 2}}, Crew: "E", Note: "n"},
		{Kind: SetSlots, Booking: "b", Slots: []Slot{{"T", Window{1, 2}, 0}}},
		{Kind: CancelBooking, Booking: "b", IfOwn: true},
		{Kind: PutResource, Resource: Resource{"T", "k", geo.Point{Lat: 1, Lon: -1}, []string{"t"}, true, ""}},
		{Kind: AddRevocation, Revocation: Revocation{Name: "x", Before: 5}, Note: "n"},
		{Kind: AddFence, Fence: Fence{Target{ResourceTable, "T"}, []Position{{7, 300}}}},
	}}
	row := "\x00\x01\x01\x03ana\x06" +
		"\x00\x0b\x01\x01T\x3c\x1e\x02\x01E\x00\x01n" +
		"\x01\x08\x01b\x01\x01T\x01\x01\x00" +
		"\x02\x03\x01b\x01" +
		"\x03\x0a\x01T\x01k\x02\x01\x01\x01t\x01" +
		"\x04\x16" + string(make([]byte, 16)) + "\x01x\x05\x00\x01n" +
		"\x05\x07\x01\x01T\x01\x07\xac\x02" +
		"\x09\x01x"
	expect.Equal(t, "row", r.Encode(), row)
	var decoded Result
	expect.Equal(t, "error", decoded.Decode(row), nil)
	expect.Equal(t, "decoded", decoded, r)
}

func TestRowsDoNotChange(t *testing.T) {
	answer := Answer{Position: Position{7, 300}, Commit: 9, Request: 1, Slots: []Slot{{"T", Window{1, 2}, 0}}, Until: 5, Doubtful: true}
	r := Result{Outcome: Booked, By: "ana", At: 600, Effects: []Effect{
		{Kind: PutBooking, Booking: "b", Status: StatusActive, Changed: true, Slots: []Slot{{"T", Window{60, 90}, 2}}, Owner: "bo", Crew: "E", Made: 3},
		{Kind: Order, Parts: 1, Lines: []Line{{8, 2}}},
		{Kind: PutNotice, Notice: Notice{Booking: "b", Kind: Moved, Cause: CauseHeld, Answers: []Answer{answer}, Awaited: []Position{{8, 1}}}, Outages: []uint32{4}},
	}}
	const row = "00008003616e61d80403" +
		"16142901620101543c1e020145000002626f00000003" + "180401010802" +
		"172401620000000201000001080101c4070000ac020901000000050101540101000104000000"
	expect.Equal(t, "row", fmt.Sprintf("%x", r.Encode()), row)
	var decoded Result
	expect.Equal(t, "error", decoded.Decode(r.Encode()), nil)
	expect.Equal(t, "decoded", decoded, r)
}
