package schema

import (
	"encoding/binary"
	"slices"
)

// Results of rules levels 1 and 2 are signed, and so stay in the log as they are. These are the effects that only they have.
// Package state turns each into one of today's as it applies it.
const (
	// MakeBooking makes the write's id a booking that its author owns. It uses Slots, Crew, Incident and Note.
	MakeBooking EffectKind = 0
	// SetSlots replaces the slots of an active booking. It uses Booking and Slots.
	SetSlots EffectKind = 1
	// AddFence says that the author's writes up to some positions were made before this one. It uses Fence.
	AddFence EffectKind = 5

	// These have their row in Note.
	PutOldNotices EffectKind = 16
	dropOldNotice EffectKind = 17
	TellOwner     EffectKind = 18
	narrowFence   EffectKind = 19
	Recall        EffectKind = 20
)

// IsInNote reports whether an effect of this kind is old, and has nothing but Note.
func (k EffectKind) IsInNote() bool { return PutOldNotices <= k && k <= Recall }

// A Fence guards a row against one author's writes up to some positions.
type Fence struct {
	Target Target
	UpTo   []Position
}

// PositionsMax is the most positions of a fence.
const PositionsMax = 64

// OldOutages returns the words in which an old mark names outages.
func OldOutages(named string) (words []uint32) {
	for word := range slices.Chunk([]byte(named[:len(named)/4*4]), 4) {
		words = append(words, binary.BigEndian.Uint32(word))
	}
	return words
}
