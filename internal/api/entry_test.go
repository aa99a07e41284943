package api

import (
	"testing"

	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/replica"
	"emberline/internal/schema"
)

// An audit decides each write again from its entry.
func TestAnEntrySaysWhichMarksWereOutdated(t *testing.T) {
	by := schema.Author{Name: "e41", Rights: schema.Crew, Issued: 1, Token: schema.Credential{ID: schema.KeyID{1}}, Via: schema.Credential{ID: schema.KeyID{2}}}
	seen := booking.Request{Op: booking.Seen, By: by, Marks: []changes.AckToken{{Booking: "e41:1"}, {Booking: "e41:2"}}, Copy: booking.Copy{Accepted: 60, Outdated: []int{1}}}
	entry := EntryOf(&replica.Record{Result: replica.Result{ID: "e41:3"}, Request: &seen}, true)
	same(t, must(RequestOf(entry)).Outdated, seen.Outdated)
}
