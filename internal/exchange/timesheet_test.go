package exchange

import (
	"strings"
	"testing"
	"time"

	"emberline/client"
)

func TestTimeThatIsTakenCountsAsLostUntilTheCrewHasSeenThat(t *testing.T) {
	hour := func(h int) time.Time { return time.Date(2027, 8, 3, h, 0, 0, 0, time.UTC) }
	sheet := Timesheet{Marked: func(mark string) string { return mark }}
	commit := func(at int, by string, w client.Write, outcome client.Outcome, from, to int) {
		e := client.Entry{Write: &w, By: &client.Author{Name: by}, AcceptedAt: hour(at), CommittedAt: hour(at), Result: client.Result{ID: w.ID, Outcome: outcome}}
		if from < to {
			e.Result.Slots = []client.Slot{{Resource: "T-14", Start: hour(from), End: hour(to)}}
		}
		sheet.Follow(&e)
	}
	totals := func(now int, want string) {
		t.Helper()
		var out strings.Builder
		if err := sheet.WriteHours(&out, hour(now), func(_ client.Booking, s client.Slot) client.Slot { return s }); err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("at %d o'clock the sheet lacks %q: %v\n%s", now, want, err, &out)
		}
	}
	commit(1, "e41", client.Write{ID: "e41:1", Book: &client.Book{Incident: "=Cedar"}}, client.Booked, 6, 18)
	commit(8, "hq", client.Write{ID: "hq:1", Book: &client.Book{Divert: []string{"e41:1"}}}, client.Booked, 9, 10)
	totals(13, "taken_unseen,,\n'=Cedar,,,,,,,,,,total,2.00,5.00")
	commit(11, "e41", client.Write{ID: "e41:2", Seen: &client.Seen{Marks: []string{"e41:1"}}}, client.Applied, 0, 0)
	totals(23, "total,2.00,3.00")
}
