package api

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/knownbug"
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
	const unit = `{"resource": "T-2", `
	var minute time.Duration
	for bad, want := range map[string][2]string{ // the name, and a part of the reason
		unit + `"lat": 44, "lon": 121.31}`:                                                          {"T-2", "km"},
		unit + `"lat": 45, "lon": -121, "at": "2007-05-01T00:00:00Z"}`:                              {"T-2", "at:"},
		unit + `"lat": 45, "lon": -121, "at": "` + s.minute(-200*24*60).Format(time.RFC3339) + `"}`: {"T-2", "at:"},
		unit + `"lat": 45, "lon": -121, "at": ""}`:                                                  {"T-2", "at:"},
		unit + `"lat": 44, "lon": -271.5}`:                                                          {"T-2", "lon:"},
		unit + `"lon": 1}`:                                                                          {"T-2", "lat:"},
		`{"lat": null, "lon": null, "resource": "T-2"}`:                                             {"T-2", "lat:"},
		`null`: {"", "resource:"},
		`7`:    {"", "resource:"},
		`{"resource": "", "lat": 45, "lon": -121}`:                                               {"", "resource:"},
		`{"resource": "T-2\u009b", "lat": 45, "lon": -121}`:                                      {"", "resource:"},
		`{"resource": "` + strings.Repeat("x", booking.NameMax+1) + `", "lat": 45, "lon": -121}`: {"", "resource:"},
	} {
		// Each request has good reports of its own, before the bad one and after it.
		minute += 10
		s.setClock(minute)
		km := 2 * float64(minute)
		good := func(id string) string { return string(must(json.Marshal(s.seen(id, km, minute)))) }
		reply := s.raw("POST /v1/positions?wait=committed", `{"positions": [`+good("T-1")+","+bad+","+good("T-3")+`]}`)
		reply.want(t, http.StatusOK, "")
		var answer client.Reported
		if err := json.Unmarshal([]byte(reply.text), &answer); err != nil || len(answer.Dropped) != 1 || answer.Dropped[0].Resource != want[0] || !strings.Contains(answer.Dropped[0].Reason, want[1]) {
			t.Errorf("%s gets %s (%v)", bad, reply.text, err)
		}
		same(t, [][2]float64{s.places(1), s.places(2), s.places(3)}, [][2]float64{{km, km}, {1, 1}, {km, km}})
	}
	same(t, s.report(client.Move{Resource: "T-2", Lat: 0.000001}).NoFix, []string{"T-2"})

	s.report(s.seen("T-2", 50, -200*24*60), client.Move{Resource: "T-2", Lat: 44, Lon: 121.31}, s.seen("T-2", 2, minute-1))
	same(t, s.places(2), [2]float64{1, 2})
	s.raw("POST /v1/positions", `{"positions": [{"resource": "T-1", "lat": 45, "lng": -121}]}`).want(t, http.StatusBadRequest, "positions[0].lng")
	s.raw("POST /v1/positions", `{"positions": [{"resource": 7, "lat": null, "lng": -121}]}`).want(t, http.StatusBadRequest, "positions[0].lng")
}

func TestAFeedIsFollowedHoweverFastItsClockIs(t *testing.T) {
	s := track(newCluster(t))
	first := []client.Move{s.seen("T-1", 50, 60), s.seen("T-1", 30, 21), s.seen("T-2", 50, 6), s.seen("T-3", 50, 200*365*24*60)}
	s.report(first...)
	same(t, [][2]float64{s.places(1), s.places(2), s.places(3)}, [][2]float64{{50, 50}, {50, 50}, {50, 50}})
	s.setClock(10)
	s.report(s.seen("T-1", 80, 10), s.seen("T-2", 80, 16), s.seen("T-3", 80, 10))
	s.setClock(20)
	s.report(first...)
	same(t, [][2]float64{s.places(1), s.places(2), s.places(3)}, [][2]float64{{80, 80}, {80, 80}, {80, 80}})
}

func TestAFastTrackersBurstUndoesNoLaterMove(t *testing.T) {
	s := track(newCluster(t))
	burst := []client.Move{s.seen("T-1", 50, 1), s.seen("T-1", 51, 2), s.seen("T-1", 52, 3), s.seen("T-1", 53, 4)}
	s.report(burst...)
	move := s.seen("T-1", 0, 0)
	move.At = move.At.Add(time.Second)
	must(s.Submit(t.Context(), client.Write{Move: &move}, final))
	s.report(burst[3])
	same(t, s.places(1), [2]float64{0, 0})
}

func TestTwoTrackersUnderOneNameMakeFewWrites(t *testing.T) {
	s, writes := track(newCluster(t)), 0
	for minute := range time.Duration(20) {
		s.setClock(minute)
		writes += len(s.report(s.seen("T-1", float64(50+minute%2*50), minute)).Results)
	}
	same(t, writes, 2)
}

// forget does to the kept reports what a restart or a failover does.
func (s tracked) forget() {
	s.server.tracker.mu.Lock()
	defer s.server.tracker.mu.Unlock()
	clear(s.server.tracker.latest)
}

// misplaced says so if the nth unit is not recorded at a place, once all that is due has been recorded.
func (s tracked) misplaced(n int, km float64) error {
	s.server.tracker.recordDue(s.t.Context(), true)
	if got := s.places(n)[0]; got != km {
		return fmt.Errorf("T-%d is recorded at %v km, and not at %v", n, got, km)
	}
	return nil
}

func TestAReportThatIsResentAfterARestart(t *testing.T) {
	s := track(newCluster(t))
	s.report(s.seen("T-1", 120, -10), s.seen("T-2", 120, -20), s.seen("T-3", 120, -10))
	last := []client.Move{s.seen("T-1", 121, -5), s.seen("T-2", 121, -5), s.seen("T-3", 150, -5)}
	s.report(last...)
	must(s.SubmitBatch(t.Context(), []client.Write{put("T-1", 44.01), put("T-2", 44.01)}, final))
	s.forget()
	s.setClock(90)
	s.report(last...)
	same(t, s.misplaced(1, 0), nil)
	knownbug.Stands(t, "tracker-1", s.misplaced(2, 0))
	knownbug.Stands(t, "tracker-2", s.misplaced(3, 150))
}

func TestAFalseFixNearTheFleetDoesNotKeepOutTheNext(t *testing.T) {
	s := track(newCluster(t))
	s.report(s.seen("T-1", 500, -1))
	s.report(s.seen("T-1", 0, 0))
	knownbug.Stands(t, "tracker-3", s.misplaced(1, 0))
	s.setClock(9)
	s.report(s.seen("T-1", 0, 9))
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
