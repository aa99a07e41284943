package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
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
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"emberline/client"
	"emberline/internal/area"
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
	log    *slog.Logger

	mu     sync.Mutex
	latest map[string]report // by resource
	drawn  drawing
}

const (
	moveMetresDefault = 5000 // see report.matters

	reportAgeMax = 30 * 24 * time.Hour // an older report is from a receiver that has lost its date

	noFixMetres = 1000 // from 0,0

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

// An arrival is a report that has just come, with the time that it gives. Its id is the name that it gives, until that is looked up.
type arrival struct {
	id string
	sighting
}

// arrivalsIn returns the sound reports of a request's body, and names the others in the answer.
func arrivalsIn(c *call, now time.Time, answer *client.Reported) (sound []arrival, err error) {
	var sent struct {
		Positions []jsontext.Value `json:"positions"`
	}
	body := newBody(c.r.Body)
	body.ceiling = positionsBytesMax
	if err = body.only(&sent); body.read > positionsBytesMax || len(sent.Positions) > client.BatchMax {
		return nil, problem(http.StatusRequestEntityTooLarge, "positions", fmt.Sprintf("holds more than %d, or %d MiB", client.BatchMax, positionsBytesMax>>20), "send them in several requests")
	} else if err != nil {
		return nil, err
	} else if sent.Positions == nil {
		return nil, invalid("positions", "is missing", `send {"positions": […]}`)
	}
	for i, text := range sent.Positions {
		var m client.Move
		err := json.Unmarshal(text, &m, decodeOptions)
		place, p := pointOf(m.Lat, m.Lon)
		if err != nil {
			var fields struct {
				Resource any            `json:"resource"`
				Lat      jsontext.Value `json:"lat"`
				Lon      jsontext.Value `json:"lon"`
				At       jsontext.Value `json:"at"`
			}
			if err := json.Unmarshal(text, &fields, json.RejectUnknownMembers(true)); errors.Is(err, json.ErrUnknownName) { // that is the feed's mistake, and no tracker's
				return nil, within(element("positions", i), body.problem(err))
			}
			m.Resource, _ = fields.Resource.(string) // failing that, it has no name
			p = body.problem(err)
		}
		name, at := c.query.folded(idParam, m.Resource), cmp.Or(m.At, now)
		switch {
		case name == "" || utf8.RuneCountInString(m.Resource) > booking.NameMax || strings.ContainsFunc(name, unicode.IsControl):
			drop(answer, "", "resource: is missing, is too long or has a control character")
		case p != nil:
			drop(answer, name, p.Detail)
		case place.IsWithin(noFixMetres, geo.Point{}):
			answer.NoFix = append(answer.NoFix, name)
		case at.Before(now.Add(-reportAgeMax)):
			drop(answer, name, fmt.Sprintf("at: is %s, and this replica's clock says %s", at.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339)))
		default:
			sound = append(sound, arrival{name, sighting{place, uint32(min(at.Unix(), math.MaxUint32))}})
		}
	}
	return sound, nil
}

func drop(answer *client.Reported, name, reason string) {
	answer.Dropped = append(answer.Dropped, client.Dropped{Resource: name, Reason: reason})
}

func (t *tracker) postPositions(c *call) (any, error) {
	from := &reporter{bearer: c.bearer, author: t.writes.identity.Author(c.caller), least: moveMetresDefault}
	if c.query.text(movedParam) != "" {
		var p *client.Problem
		if from.least, p = metresOf(c.query.number(movedParam)); p != nil {
			c.query.refuse(movedParam)
		}
	}
	now, answer := t.reads.clock(), new(client.Reported)
	arrivals, err := arrivalsIn(c, now, answer)
	if err = cmp.Or(err, c.query.err); err != nil {
		return nil, err
	}
	arrivals, recorded, err := t.place(c, arrivals, answer)
	if err = cmp.Or(err, t.gate.recheck(c)); err != nil {
		return nil, err
	}
	answer.Results, err = t.move(c, t.keep(arrivals, recorded, from, uint32(now.Unix())), from)
	return answer, err
}

// place returns the reports that fit a unit of the fleet, and where those units are recorded. It names the others in the answer.
// A report is a write, so it doesn't wait for its session. A move that the replica lacks is ordered by its time.
func (t *tracker) place(c *call, arrivals []arrival, answer *client.Reported) (fit []arrival, recorded map[string]sighting, err error) {
	ctx, cancel := c.patience()
	defer cancel()
	current := serves(t.reads.node, c.session, replica.Tentative)
	reach, err := t.reads.node.WithinReach(c.session)
	if err != nil {
		return nil, nil, err
	}
	names := make([]string, len(arrivals))
	for i, a := range arrivals {
		names[i] = a.id
	}
	ids, recorded, err := t.lookUp(ctx, &reach, names)
	if err != nil {
		return nil, nil, err
	}
	fleet := sync.OnceValues(func() (area.Area, error) { return t.area(ctx) })
	for i, a := range arrivals {
		var doubt error
		if a.id = ids[i]; a.id == "" && (current || c.query.staleOK) {
			answer.Unknown, c.stale = append(answer.Unknown, names[i]), !current
			continue
		} else if a.id == "" {
			doubt = errors.New("this replica is behind your session, and has not heard of the unit")
		} else if to := degreesOf(a.place); !area.IsUsualMove(degreesOf(recorded[a.id].place), to) {
			around, err := fleet()
			if err != nil {
				return nil, nil, err
			}
			doubt = around.Doubt(to)
		}
		if doubt != nil {
			drop(answer, names[i], doubt.Error())
		} else {
			fit = append(fit, a)
		}
	}
	return fit, recorded, nil
}

func degreesOf(p geo.Point) (in client.Point) {
	in.Lat, in.Lon = p.Degrees()
	return in
}

// lookUp returns the id of the unit that each name stands for, or "", and where those are recorded. It waits behind no list.
func (t *tracker) lookUp(ctx context.Context, s *session.Session, names []string) (ids []string, recorded map[string]sighting, err error) {
	recorded = map[string]sighting{}
	err = t.reads.node.ReadInTurns(ctx, s, replica.Tentative, func(view state.Reader) {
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
	return ids, recorded, err
}

func (t *tracker) area(ctx context.Context) (area.Area, error) {
	var places []client.Point
	var last string
	err := t.reads.node.ReadInTurns(ctx, new(session.Session), replica.Tentative, func(view state.Reader) {
		for some := view.Resources(last, unitsAtOnce); len(some) > 0; some = view.Resources(last, unitsAtOnce) {
			for _, r := range some {
				places, last = append(places, degreesOf(r.At)), r.ID
			}
		}
	})
	return area.Of(places, nil), err
}

func movesOf(units map[string]sighting, from *reporter) (writes []replica.Write, err error) {
	for _, id := range slices.Sorted(maps.Keys(units)) {
		to := degreesOf(units[id].place)
		request, p := requestOf(&client.Write{Move: &client.Move{Resource: id, Lat: to.Lat, Lon: to.Lon, At: secondOf(units[id].at)}}, from.author)
		if p != nil {
			return nil, p
		}
		writes = append(writes, replica.Write{Request: request})
	}
	return writes, nil
}

func (t *tracker) move(c *call, units map[string]sighting, from *reporter) ([]client.Result, error) {
	writes, err := movesOf(units, from)
	if len(writes) == 0 {
		return nil, err
	}
	call := t.writes.callOf(c, writes)
	end, err := t.writes.awaitTurn(c, call, len(writes))
	defer end()
	if err != nil {
		return nil, err
	}
	return t.writes.submit(c, call, nil, func(_ int, p *client.Problem) *client.Problem { return p })
}
