package timesheet

import (
	"fmt"
	"testing"
	"time"

	"emberline/client"
)

// BenchmarkASeason takes 300,000 bookings of 4,900 units, none of which has changed.
func BenchmarkASeason(b *testing.B) {
	for b.Loop() {
		var sheet Sheet
		for n := range 300_000 {
			id, start := fmt.Sprint("e41:", n), oClock(6).AddDate(0, 0, n/4900)
			slots := []client.Slot{{Resource: fmt.Sprint("T-", n%4900), Start: start, End: start.Add(12 * time.Hour)}}
			sheet.Follow(&client.Entry{
				Write: &client.Write{ID: id, Book: book.Book}, By: &client.Author{Name: "e41", Rights: "crew"}, AcceptedAt: oClock(1), CommittedAt: oClock(1),
				Shown: &client.Shown{Outcome: client.Booked, Slots: slots}, Result: client.Result{Outcome: client.Booked, Slots: slots},
				Bookings: []client.Stated{{ID: id, Owner: "e41", Incident: "Cedar", Slots: slots}},
			})
		}
		if lines := sheet.Lines(oClock(0).AddDate(1, 0, 0)); len(lines) != 300_000 {
			b.Fatal(len(lines))
		}
	}
}

// BenchmarkABusyBooking has a dispatcher's program amend one booking 5,000 times, and its crew acknowledge nothing.
func BenchmarkABusyBooking(b *testing.B) {
	var sheet Sheet
	sheet.Follow(booked.entry(0))
	for n := range 5000 {
		slots := fmt.Sprintf("%c6-18", 'A'+n%9)
		e := logged{Write: withID(fmt.Sprint("hq:", n), amend), by: "hq", shown: slots, holds: slots}.entry(n)
		e.AcceptedAt = oClock(6).Add(time.Duration(n) * 8 * time.Second)
		e.CommittedAt = e.AcceptedAt
		sheet.Follow(e)
	}
	for b.Loop() {
		sheet.Lines(oClock(23))
	}
}
