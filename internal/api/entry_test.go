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

func TestABodyInTheLogHasNoSecretAndNoCode(t *testing.T) {
	window := schema.Window{Start: 60, End: 120}
	hold := booking.Request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "ridge", Site: "ridge", Resources: []string{"T-1"}, Window: window}}
	book := booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-1", Window: window}}}
	hold.Secret, book.Shown = "sixteen bytes...", booking.Shown{Known: true, Slots: []schema.Slot{{Resource: "T-1", Window: window}}, Code: "a code"}
	for _, r := range []booking.Request{hold, book} {
		r.By, r.Accepted = schema.Author{Name: "desk", Rights: schema.Dispatcher}, 60
		record := &replica.Record{Request: &r}
		entry := EntryOf(record, true)
		entry.Body = publicBody(record, entry)
		if stored := must(StoredRequestOf(entry)); entry.Body == "" || stored.Hash() != r.Hash() || stored.Secret+stored.Shown.Code != "" {
			t.Errorf("a client gets %+v", stored)
		}
	}
}
