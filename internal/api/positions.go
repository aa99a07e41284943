package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/danielgtaylor/huma/v2"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/schema/geo"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/trust"
)

// A tracker serves the routes by which a feed says where units are, and a map follows them.
//
// Every write is kept for good and sent to every camp, so a report becomes a move only if it matters to a search. The others
// stay in this replica's memory, one for each unit, and only its map shows them. journal/positions.md has the figures.
type tracker struct {
	reads  *reader
	writes *writer
	gate   *gate

	mu     sync.Mutex
	latest map[string]sighting // by resource
	drawn  drawing
}

// A sighting is where a unit was at some second since 1970, or at an unknown time if that is zero.
type sighting struct {
	place geo.Point
	at    uint32
}

// mattersBeside reports whether a sighting should replace the recorded one. A short way counts only after an hour, or the units
// that shuttle round a fire would write all day. Three times as far counts after ten minutes.
func (s sighting) mattersBeside(recorded sighting, least uint32) bool {
	metres, later := s.place.Vector().DistanceTo(recorded.place.Vector()).Metres(), time.Duration(int64(s.at)-int64(recorded.at))*time.Second
	return s.place != recorded.place && (metres >= least && later >= time.Hour || metres >= 3*least && later >= 10*time.Minute)
}

const (
	moveMetresDefault = 5000 // see mattersBeside

	positionsBytesMax = 4 << 20
)

var (
	movedParam    = param{name: "min_km", schema: radius, doc: "give how far a unit must have gone for a move to be written, in kilometres; the default is 5"}
	mapSinceParam = param{name: "since", schema: huma.Schema{Type: huma.TypeString}, doc: "give the cursor of the last answer, or leave it out for all units"}
)

func (t *tracker) routes() []route {
	return []route{{
		method: http.MethodPost, path: "/v1/positions", rights: trust.Track, writes: true, serve: t.postPositions,
		name: "report-positions", summary: "Take up to 10,000 reports of trackers, and move the units that have gone far",
		params: []param{movedParam, waitParam, retryParam, staleParam, timeoutParam}, body: client.Positions{}, answer: client.Reported{},
		problems: []int{http.StatusRequestTimeout, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusInsufficientStorage},
	}, {
		method: http.MethodGet, path: "/v1/fleet.geojson", rights: trust.Read, serve: t.getMap,
		name: "get-fleet-map", summary: "The fleet as GeoJSON, with each unit's present booking; or only the units that have changed",
		params: reading(mapSinceParam), answer: client.FleetMap{},
	}}
}

// sightingsIn returns those of a request's body, each with the name that it gives.
func sightingsIn(c *call, now time.Time) (names []string, seen []sighting, err error) {
	var sent client.Positions
	body := newBody(c.r.Body)
	body.ceiling = positionsBytesMax
	if err = body.only(&sent); body.read > positionsBytesMax || len(sent.Positions) > client.BatchMax {
		return nil, nil, problem(http.StatusRequestEntityTooLarge, "positions", fmt.Sprintf("holds more than %d, or %d MiB", client.BatchMax, positionsBytesMax>>20), "send them in several requests")
	} else if err != nil {
		return nil, nil, err
	} else if sent.Positions == nil {
		return nil, nil, invalid("positions", "is missing", `send {"positions": […]}`)
	}
	for i, report := range sent.Positions {
		place, p := pointOf(report.Lat, report.Lon)
		if p == nil && (report.Resource == "" || utf8.RuneCountInString(report.Resource) > booking.NameMax) {
			p = invalid("resource", "is missing or too long", "give the unit's id")
		} else if p == nil && strings.ContainsFunc(report.Resource, unicode.IsControl) {
			p = invalid("resource", "has a control character", "remove it")
		}
		if p != nil {
			return nil, nil, within(element("positions", i), p)
		}
		names = append(names, c.query.folded(idParam, report.Resource))
		seen = append(seen, sighting{place, uint32(max(min(cmp.Or(report.At, now).Unix(), now.Unix(), math.MaxUint32), 1))})
	}
	return names, seen, nil
}

func (t *tracker) postPositions(c *call) (any, error) {
	least := uint32(moveMetresDefault)
	if c.query.text(movedParam) != "" {
		var p *client.Problem
		if least, p = metresOf(c.query.number(movedParam)); p != nil {
			c.query.refuse(movedParam)
		}
	}
	names, seen, err := sightingsIn(c, t.reads.clock())
	if err != nil {
		return nil, err
	}
	ids, recorded, err := t.lookUp(c, names)
	if err = cmp.Or(err, t.gate.recheck(c)); err != nil {
		return nil, err
	}
	var answer client.Reported
	latest := map[string]sighting{}
	for i, s := range seen {
		if ids[i] == "" {
			answer.Unknown = append(answer.Unknown, names[i])
		} else if s.place == (geo.Point{}) {
			answer.NoFix = append(answer.NoFix, names[i])
		} else if s.at >= latest[ids[i]].at {
			latest[ids[i]] = s
		}
	}
	var far []string
	for id, s := range latest {
		if s.mattersBeside(recorded[id], least) {
			far = append(far, id)
		}
	}
	slices.Sort(far)
	if answer.Results, err = t.move(c, far, latest); err == nil {
		t.note(latest)
	}
	return &answer, err
}

// lookUp returns the id of the unit that each name stands for, or "", and where those are recorded. A report is a write, so it waits behind no list.
func (t *tracker) lookUp(c *call, names []string) (ids []string, recorded map[string]sighting, err error) {
	if c.query.err != nil {
		return nil, nil, c.query.err
	}
	ctx, cancel := c.patience()
	defer cancel()
	recorded = map[string]sighting{}
	err = t.reads.inSession(ctx, c, func(ctx context.Context, s *session.Session) error {
		return t.reads.node.ReadInTurns(ctx, s, c.query.view, func(view state.Reader) {
			for len(ids) < len(names) {
				id, twins := view.Spelling(names[len(ids)])
				if unit, _, known := view.Resource(id); known && twins == nil {
					recorded[id] = sighting{unit.At, view.Sighted(id)}
				} else {
					id = ""
				}
				ids = append(ids, id)
			}
		})
	})
	return ids, recorded, err
}

func (t *tracker) move(c *call, units []string, to map[string]sighting) ([]client.Result, error) {
	if len(units) == 0 {
		return nil, nil
	}
	writes := make([]replica.Write, len(units))
	for i, id := range units {
		move := &client.Move{Resource: id, At: secondOf(to[id].at)}
		move.Lat, move.Lon = to[id].place.Degrees()
		var p *client.Problem
		if writes[i], p = t.writes.convert(c, &client.Write{Move: move}); p != nil {
			return nil, p
		}
	}
	call := t.writes.callOf(c, writes)
	end, err := t.writes.awaitTurn(c, call, len(writes))
	defer end()
	if err != nil {
		return nil, err
	}
	return t.writes.submit(c, call, nil, func(_ int, p *client.Problem) *client.Problem { return p })
}

func (t *tracker) note(seen map[string]sighting) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(seen, func(id string, s sighting) bool { return s.at < t.latest[id].at })
	if t.latest == nil {
		t.latest = map[string]sighting{}
	}
	maps.Copy(t.latest, seen)
}
