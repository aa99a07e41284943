package api

import (
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/node"
	"emberline/internal/trust"
)

// A tracked site has a feed, and a clock that moves only when it is told to. The clock starts two hours ago.
type tracked struct {
	*site
	feed  *client.Client
	began time.Time
}

func track(c *cluster) tracked {
	s := c.voter(node.Config{})
	s.server.Lab.adjust(-2*time.Hour, 0)
	token := must(c.authority.Token("trackers", trust.Track, time.Time{}))
	return tracked{s, client.New(client.Config{URLs: []string{s.url}, Token: token}), s.server.Lab.Now().Truncate(time.Second).UTC()}
}

func (s tracked) minute(n time.Duration) time.Time { return s.began.Add(n * time.Minute) }

func (s tracked) setClock(minute time.Duration) {
	s.server.Lab.adjust(s.minute(minute).Sub(s.server.Lab.Now()), 0)
}

// seen is a report from so far north of T-1's base.
func (s tracked) seen(id string, km float64, minute time.Duration) client.Move {
	return client.Move{Resource: id, Lat: 44.01 + km*kmOfLatitude, Lon: -121.31, At: s.minute(minute)}
}

func (s tracked) report(reports ...client.Move) client.Reported {
	return must(s.feed.ReportPositions(s.t.Context(), reports, final))
}

// places returns how far north the nth unit is recorded, and how far it is on the map.
func (s tracked) places(n int) [2]float64 {
	mapped := must(s.FleetMap(s.t.Context(), "")).Features[n-1]
	km := func(lat float64) float64 { return math.Abs(math.Round((lat - 44.01) / kmOfLatitude)) }
	return [2]float64{km(must(s.Resource(s.t.Context(), mapped.ID)).Lat), km(mapped.Geometry.Coordinates[1])}
}

// awaitRecord waits until the nth unit is recorded at a place.
func (s tracked) awaitRecord(n int, km float64) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); s.places(n)[0] != km; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("T-%d is at %v, want %v", n, s.places(n), km)
		}
	}
}

func droppedOf(r client.Reported) (ids []string) {
	for _, d := range r.Dropped {
		ids = append(ids, d.Resource)
	}
	return ids
}

func TestTheLatestReportWinsInAnyOrder(t *testing.T) {
	s := track(newCluster(t))
	s.report(s.seen("T-1", 1, -1))
	s.report(s.seen("T-1", 130, -180))
	same(t, s.places(1), [2]float64{0, 1})

	// T-2's clock is a little fast.
	s.report(s.seen("T-2", 30, 4), s.seen("T-2", 20, 2))
	s.setClock(1)
	s.report(s.seen("T-2", 20, 2))
	same(t, s.places(2), [2]float64{30, 30})
}

func TestAParkedUnitIsRecordedWhereItStands(t *testing.T) {
	t.Parallel()
	s := track(newCluster(t))
	s.report(s.seen("T-1", 20, -9), s.seen("T-2", 20, -9), s.seen("T-3", 20, -9))
	s.report(s.seen("T-1", 50, 0), s.seen("T-2", 26, 0), s.seen("T-3", 24, 0))
	same(t, s.places(1), [2]float64{20, 50})
	s.setClock(10)
	s.awaitRecord(1, 50)
	same(t, s.places(2), [2]float64{20, 26})
	s.setClock(60)
	s.awaitRecord(2, 26)
	same(t, s.places(3), [2]float64{20, 24})
	same(t, must(s.Resource(t.Context(), "T-2")).SeenAt, s.minute(0))
}

func TestACorrectionOrARevocationEndsAReport(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	s := track(c)
	s.report(s.seen("T-1", 100, -2), s.seen("T-2", 100, -2), s.seen("T-3", 100, -2))
	last := []client.Move{s.seen("T-1", 101, -1), s.seen("T-2", 101, -1), s.seen("T-3", 116, -1)}
	s.report(last...)
	must(s.SubmitBatch(t.Context(), []client.Write{put("T-1", 44.01), {Move: &client.Move{Resource: "T-2", Lat: 44.01, Lon: -121.31}}}, final))
	same(t, [][2]float64{s.places(1), s.places(2)}, [][2]float64{{0, 0}, {0, 0}})
	s.report(last...)
	same(t, [][2]float64{s.places(1), s.places(2), s.places(3)}, [][2]float64{{0, 0}, {0, 0}, {100, 116}})

	must(s.Submit(t.Context(), client.Write{Revoke: &client.Revoke{Name: "trackers", IssuedBefore: time.Now().Add(time.Hour).Truncate(time.Second)}}, final))
	same(t, s.places(3), [2]float64{100, 100})
	must(s.ReportPositions(t.Context(), []client.Move{s.seen("T-1", 20, 0)}))
	s.setClock(60)
	s.awaitRecord(1, 20)
	same(t, [][2]float64{s.places(2), s.places(3)}, [][2]float64{{0, 0}, {100, 100}})
}

func TestABadReportIsNamedAndStopsNoOther(t *testing.T) {
	s := track(newCluster(t))
	wild := s.seen("T-2", 0, 0)
	wild.Lon *= -1
	for _, bad := range []client.Move{wild, s.seen("T-2", 50, 60), s.seen("T-2", 50, -1024*7*24*60), s.seen("T-2", 50, -200*24*60), {Resource: "T-2", Lat: 44, Lon: -271.5}} {
		same(t, droppedOf(s.report(bad, s.seen("T-2", 2, -1))), []string{"T-2"})
		same(t, s.places(2), [2]float64{1, 2})
	}
	same(t, s.report(client.Move{Resource: "T-2", Lat: 0.000001}).NoFix, []string{"T-2"})

	for _, bad := range []string{`{"lat": null, "lon": null, "resource": "T-9"}`, `{"resource": "T-9", "lon": 1}`, `{"resource": "T-9", "lat": 44, "lon": -121, "at": ""}`, `null`, `7`,
		`{"resource": "", "lat": 45, "lon": -121}`, `{"resource": "T-1\u009b", "lat": 45, "lon": -121}`, `{"resource": "` + strings.Repeat("x", booking.NameMax+1) + `", "lat": 45, "lon": -121}`} {
		answer := s.raw("POST /v1/positions?wait=committed", `{"positions": [`+bad+`, {"resource": "T-1", "lat": 45, "lon": -121.31}]}`)
		answer.want(t, http.StatusOK, "")
		name := map[bool]string{true: "T-9"}[strings.Contains(bad, "T-9")]
		if !strings.Contains(answer.text, `"dropped":[{"resource":"`+name+`"`) {
			t.Errorf("%s gets %s", bad, answer.text)
		}
		same(t, s.places(1), [2]float64{110, 110})
	}
	s.raw("POST /v1/positions", `{"positions": [{"resource": "T-1", "lat": 45, "lng": -121}]}`).want(t, http.StatusBadRequest, "positions[0].lng")
}

func TestAFalseFixNearTheFleetDoesNotKeepOutTheNext(t *testing.T) {
	s := track(newCluster(t))
	s.report(s.seen("T-1", 500, -1))
	s.report(s.seen("T-1", 0, 0))
	same(t, s.places(1), [2]float64{0, 0})
}

func TestAReportWaitsForNoSession(t *testing.T) {
	c := newCluster(t)
	s, lost := track(c), c.start("laptop", "laptop", node.Config{})
	feed := s.feed.At(lost.url)
	must(feed.Submit(t.Context(), client.Write{Move: &client.Move{Resource: "T-3", Lat: 45, Lon: -121}}))
	lost.stop()
	answer := must(s.feed.ReportPositions(t.Context(), []client.Move{s.seen("T-1", 50, 0), s.seen("T-9", 0, 0)}))
	same(t, []any{len(answer.Results), answer.Unknown, droppedOf(answer)}, []any{1, []string(nil), []string{"T-9"}})
	s.awaitRecord(1, 50)
}
