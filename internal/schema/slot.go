package schema

import (
	"encoding/binary"
	"slices"

	"emberline/internal/mem"
)

// A Slot is a resource and a window that a booking was granted.
type Slot struct {
	Resource string
	Window
	Choice int // 0 for the wanted resource, n for the nth fallback
}

// Clashes reports whether two slots share a minute of one resource.
func (s Slot) Clashes(o Slot) bool { return s.Resource == o.Resource && s.Overlaps(o.Window) }

// EndOf returns when the last of some slots ends, or zero if there are none.
func EndOf(slots []Slot) (end Minute) {
	for _, s := range slots {
		end = max(end, s.End)
	}
	return end
}

// SameSlots reports whether two lists hold the same resources at the same times, by whichever choices.
func SameSlots(a, b []Slot) bool {
	return slices.EqualFunc(a, b, func(a, b Slot) bool { return a.Resource == b.Resource && a.Window == b.Window })
}

// AppendSlots appends a count and that many slots.
func AppendSlots(b []byte, slots []Slot) []byte {
	b = binary.AppendUvarint(b, uint64(len(slots)))
	for _, s := range slots {
		b = binary.AppendUvarint(AppendText(b, s.Resource), uint64(s.Start))
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.End-s.Start)), uint64(s.Choice))
	}
	return b
}

// Slots reads what AppendSlots wrote, into the memory of slots.
func (in *RowReader) Slots(slots []Slot) []Slot {
	slots = mem.Resize(slots, in.Count(SlotsMax))
	for i := range slots {
		s := &slots[i]
		s.Resource, s.Start = in.Text(), Minute(in.Uint32())
		s.End, s.Choice = s.Start+Minute(in.Uint32()), in.Count(ChoiceMax)
		in.Require(s.Start < s.End && s.End <= MinuteMax)
	}
	return slots
}

func (in *RowReader) someSlots(slots []Slot) []Slot {
	slots = in.Slots(slots)
	in.Require(len(slots) > 0)
	return slots
}
