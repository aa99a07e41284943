package api

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/long"
	"emberline/internal/trust"
)

const kmOfLatitude = 1 / 111.2

func TestOnlyAUnitThatHasGoneFarIsMoved(t *testing.T) {
	c := newCluster(t)
	s := track(c)
	feed, began := s.feed, s.began
	seen := func(id string, km float64, minute time.Duration) client.Move {
		if minute < 100 && s.minute(minute).After(s.server.Lab.Now()) {
			s.setClock(minute)
		}
		return s.seen(id, km, minute)
	}
	moves := func(reports ...client.Move) int { return len(s.report(reports...).Results) }
	same(t, moves(seen("T-1", 4, 0)), 0)
	same(t, moves(seen("t-1", 6, 2), seen("T-1", 50, 1)), 1)
	same(t, moves(seen("T-1", 6, 2)), 0)
	same(t, moves(seen("T-1", 90, -30)), 0)
	same(t, moves(seen("T-1", 22, 11)), 0)
	recorded, mapped := must(s.Resource(t.Context(), "T-1")), must(s.FleetMap(t.Context(), "")).Features[0]
	same(t, []any{math.Round((recorded.Lat - 44.01) / kmOfLatitude), recorded.SeenAt}, []any{6, began.Add(2 * time.Minute)})
	same(t, []any{math.Round((mapped.Geometry.Coordinates[1] - 44.01) / kmOfLatitude), mapped.Properties.SeenAt}, []any{22, began.Add(11 * time.Minute)})
	same(t, moves(seen("T-1", 20, 12)), 0)
	same(t, moves(seen("T-1", 22, 12)), 1)
	same(t, moves(seen("T-1", 28, 71)), 0)
	same(t, moves(seen("T-1", 28, 72)), 1)

	// A clock that is far ahead must not keep out the later reports.
	same(t, moves(seen("T-2", 1.2, 100_000)), 0)
	if at := must(s.FleetMap(t.Context(), "")).Features[1].Properties.SeenAt; at.After(s.server.Lab.Now()) {
		t.Errorf("T-2 was seen at %v", at)
	}
	s.report(seen("T-2", 3, 73))
	same(t, s.places(2), [2]float64{1, 3})
	same(t, must(feed.ReportPositions(t.Context(), []client.Move{seen("T-9", 0, 0), {Resource: "T-3"}})), client.Reported{Unknown: []string{"T-9"}, NoFix: []string{"T-3"}})
	const good = `{"resource": "T-3", "lat": 45, "lon": -121}`
	s.raw("POST /v1/positions", `{"positions": [`+strings.Repeat(good+",", client.BatchMax)+good+`]}`).want(t, http.StatusRequestEntityTooLarge, "positions")
	s.raw("POST /v1/positions?min_km=-1", `{"positions": [`+good+`]}`).want(t, http.StatusBadRequest, "min_km")
	s.raw("POST /v1/positions", `{"positions": [`+good+`]}`, "Authorization", "Bearer "+c.token(trust.Crew)).want(t, http.StatusForbidden, "Authorization")
	s.raw("POST /v1/positions?retry=true", `{"positions": []}`).want(t, http.StatusOK, "") // as the libraries send it again
	same(t, must(s.Status(t.Context())).Commit, 6)
}

// One unit in ten drives or flies straight on. Of the others half are parked, and half are anywhere within 3, 6 or 7 km of a fire at each report.
func TestAnHourOfReportsMakesFewCommits(t *testing.T) {
	s, random, units := newVoter(t), rand.New(rand.NewPCG(1, 1)), long.Count(490, 4900, 4900)
	fleet := make([]client.Write, units)
	for i := range fleet {
		fleet[i] = put(fmt.Sprint("U-", i), 30+float64(i)/1000)
	}
	before := must(s.SubmitBatch(t.Context(), fleet, final))[units-1].Commit
	s.server.Lab.adjust(-time.Hour, 0)
	began := s.server.Lab.Now()
	for minute := 0; minute < 60; minute += 2 {
		reports := make([]client.Move, units)
		for i := range reports {
			north, east := random.NormFloat64()/100, random.NormFloat64()/100 // in km
			if i%10 == 0 {
				north += float64(minute) / 60 * float64(50+i%250)
			} else if i%2 == 0 {
				turn, far := 2*math.Pi*random.Float64(), []float64{3, 6, 7}[i%3]*math.Sqrt(random.Float64())
				north, east = far*math.Sin(turn), far*math.Cos(turn)
			}
			at := fleet[i].PutResource
			reports[i] = client.Move{Resource: at.ID, Lat: at.Lat + north*kmOfLatitude, Lon: at.Lon + east*kmOfLatitude, At: began.Add(time.Duration(minute) * time.Minute)}
		}
		must(s.ReportPositions(t.Context(), reports, final))
		s.server.Lab.adjust(2*time.Minute, 0)
		s.server.tracker.recordDue(t.Context(), true)
	}
	commits := int(must(s.Status(t.Context())).Commit - before)
	if t.Logf("%d reports made %d commits", 30*units, commits); commits < units/2 || commits > units {
		t.Errorf("want between %d and %d", units/2, units)
	}
}

func TestAMapGetsOnlyWhatHasChanged(t *testing.T) {
	s := newVoter(t)
	var cursor string
	changed := func(ids ...string) []client.Feature {
		t.Helper()
		page, got := must(s.FleetMap(t.Context(), cursor)), []string{}
		for _, f := range page.Features {
			got = append(got, f.ID)
		}
		same(t, []any{got, page.Complete}, []any{ids, len(ids) == 3})
		cursor = page.Cursor
		return page.Features
	}
	changed("T-1", "T-2", "T-3")
	first := cursor
	must(s.SubmitBatch(t.Context(), []client.Write{at("Cedar", book("b:1", "T-2", 1, 2)), {OutOfService: &client.Downtime{Resource: "T-3", Start: hour(1), End: hour(3)}}}, final))
	changed()
	s.server.Lab.adjust(time.Until(hour(1).Add(time.Minute)), 1)
	now := changed("T-2", "T-3")
	same(t, []any{now[0].Properties.Incident, now[0].Properties.Until, now[0].Properties.InService, now[1].Properties.InService}, []any{"Cedar", hour(2), true, false})
	must(s.ReportPositions(t.Context(), []client.Move{{Resource: "T-1", Lat: 44.011, Lon: -121.31}}))
	must(s.FleetMap(t.Context(), "")) // another map's look takes nothing from this one
	changed("T-1")
	s.server.Lab.adjust(time.Hour, 1)
	same(t, changed("T-2")[0].Properties.Booking, "")
	cursor = "other" + first
	changed("T-1", "T-2", "T-3")
}

func TestAMapStartsAgainWhenAUnitHasGone(t *testing.T) {
	var d drawing
	units := []mappedUnit{{look: look{id: "a"}}, {look: look{id: "b"}}}
	_, cursor, _ := d.redraw(units, "")
	changed, _, complete := d.redraw([]mappedUnit{units[0], {look: look{id: "c"}}}, cursor)
	same(t, []any{len(changed), complete}, []any{2, true})
}
