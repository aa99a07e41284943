package exchange

import (
	"encoding/csv"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"emberline/internal/timesheet"
)

func TestHoursAreTotalledByIncident(t *testing.T) {
	line := func(incident string, from, to int, paid bool, mark string) timesheet.Line {
		day := time.Date(2027, 8, 3, 0, 0, 0, 0, time.UTC)
		return timesheet.Line{
			Booking: "b", Resource: "T-14", Owner: "e41", Incident: incident, Paid: paid, Mark: mark,
			Start: day.Add(time.Duration(from) * time.Hour), End: day.Add(time.Duration(to) * time.Hour),
		}
	}
	var got strings.Builder
	err := WriteHours(&got, []timesheet.Line{line("cedar", 9, 12, false, "taken_unseen"), line("=Pine", 1, 2, true, ""), line("Cedar", 6, 8, true, "out_of_service")})
	const want = `incident,request,booking,resource,crew,owner,start,end,hours,lost_hours,mark,total_hours,total_lost_hours
'=Pine,,b,T-14,,e41,2027-08-03T01:00:00Z,2027-08-03T02:00:00Z,1.00,,,,
'=Pine,,,,,,,,,,total,1.00,0.00
Cedar,,b,T-14,,e41,2027-08-03T06:00:00Z,2027-08-03T08:00:00Z,2.00,,out_of_service,,
cedar,,b,T-14,,e41,2027-08-03T09:00:00Z,2027-08-03T12:00:00Z,,3.00,taken_unseen,,
cedar,,,,,,,,,,total,2.00,3.00
`
	if err != nil || got.String() != want {
		t.Errorf("the file has\n%s(%v), want\n%s", &got, err, want)
	}
}

func TestRowsOfHoursAddUpToTheirTotal(t *testing.T) {
	var sheet []timesheet.Line
	for i := range 3000 {
		start := time.Date(2027, 8, 3, i, 0, 0, 0, time.UTC)
		sheet = append(sheet, timesheet.Line{Booking: "b", Resource: "H-1", Paid: true, Start: start, End: start.Add(20 * time.Minute)})
	}
	var file strings.Builder
	if err := WriteHours(&file, sheet); err != nil {
		t.Fatal(err)
	}
	rows, err := csv.NewReader(strings.NewReader(file.String())).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	added := 0.0
	for _, row := range rows[1 : len(rows)-1] {
		hours, _ := strconv.ParseFloat(row[8], 64)
		added += hours
	}
	if total := rows[len(rows)-1][11]; total != "1000.00" || math.Abs(added-1000) > .005 {
		t.Errorf("the rows add up to %f, and the total is %s; want 1000 for both", added, total)
	}
}
