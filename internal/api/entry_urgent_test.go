package api

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
)

func TestTheLogCallsTheExpressCopyOfAHurriedBookUrgent(t *testing.T) {
	waiting := &booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14"}}}
	express := waiting.Express(bayou.Name{Stream: 1, Seq: 1}, "")
	for request, want := range map[*booking.Request]bool{waiting: false, express: true} {
		if e := EntryOf(&replica.Record{Request: request}, true); e.Urgent != want {
			t.Errorf("urgent is %v, want %v", e.Urgent, want)
		}
	}
}
