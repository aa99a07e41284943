// Package warn finds what a dispatcher should know of bookings that stand all the same: an incident that is not
// registered, two slots that are too far apart to travel between, and time beyond a duty limit.
//
// A warning is worked out from a view when somebody asks. Nothing is stored, and no result depends on one. So it comes
// and goes with its cause, as when an incident is registered after its bookings were made.
package warn

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"emberline/internal/booking"
	"emberline/internal/booking/condition"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/state/register"
)

// A Kind is what a warning is about.
type Kind string

// The kinds of warning.
const (
	UnknownIncident Kind = "unknown_incident"
	TooFar          Kind = "too_far"
	OverLimit       Kind = "over_limit"
)

// A Warning has those of its fields that suit its kind.
type Warning struct {
	Kind     Kind
	Text     string // a sentence for people
	Resource string
	Bookings []string
	// Window is the time between the two slots, or the limit's window in which the excess is largest.
	schema.Window
	Limit   string        // its id
	Excess  schema.Minute // beyond the limit, or that the journey lacks
	Metres  uint32        // between the two incidents
	Nearest []string      // the registered names that are most alike
}

// A unit is taken to travel in a straight line, at the speed that its attribute gives or else at the default.
const (
	SpeedAttribute  = "speed_kmh"
	speedAsHeading  = "speed_km_h" // what an import makes of "Speed (km/h)"
	speedDefaultKMH = 100
	// journeyMax is the longest gap between two slots that is looked at, in minutes.
	journeyMax = 3 * 24 * 60
)

// These are in the units of a state.Meter.
const (
	workPerJourney  = 2
	workPerWarning  = 20
	workPerIncident = 2 // whose name is compared with a label
)

// A finder is told where each warning starts. It calls spell, at once, only for those that it wants.
type finder func(start schema.Minute, spell func() Warning)

// OfBooking returns the warnings about one booking, unless it has ended.
func OfBooking(view state.Reader, id string) (warnings []Warning) {
	if len(view.Incidents())+len(view.Limits()) == 0 {
		return nil
	}
	row, _ := view.Row(id)
	if row.Status != schema.StatusActive {
		return nil
	}
	if warnings = OfIncident(view, row.Incident); warnings != nil {
		warnings[0].Bookings = []string{id}
	}
	for _, s := range row.Slots {
		unit, _, _ := view.Resource(s.Resource)
		ofUnit(view, &unit, s.Window, "", func(_ schema.Minute, spell func() Warning) {
			w := spell()
			same := func(o Warning) bool { return o.Text == w.Text }
			if view.Spend(len(warnings)); slices.Contains(w.Bookings, id) && !slices.ContainsFunc(warnings, same) {
				warnings = append(warnings, w)
			}
		})
	}
	return warnings
}

// First returns the first warnings about the calendars of all units during a window, by start, and counts the rest.
// The kind may be empty for both.
func First(view state.Reader, during schema.Window, kind Kind, limit int) (warnings []Warning, more int) {
	const unitsAtOnce = 256
	list, count := paging.New(paging.Cursor{}, limit, func(*Warning) string { return "" }), 0
	found := func(start schema.Minute, spell func() Warning) {
		if count++; list.Wants(uint64(start)<<32 | uint64(count)) {
			list.Add(uint64(start)<<32|uint64(count), new(spell()))
		}
	}
	for after := ""; len(view.Incidents())+len(view.Limits()) > 0; {
		units := view.Resources(after, unitsAtOnce)
		if len(units) == 0 {
			break
		}
		for i := range units {
			ofUnit(view, &units[i], during, kind, found)
		}
		after = units[len(units)-1].ID
	}
	page, _ := list.Page()
	for _, w := range page {
		warnings = append(warnings, *w)
	}
	return warnings, count - len(page)
}

func ofUnit(view state.Reader, unit *schema.Resource, during schema.Window, kind Kind, found finder) {
	if kind != OverLimit && len(view.Incidents()) > 1 {
		journeys(view, unit, during, found)
	}
	if kind != TooFar {
		excesses(view, unit.ID, during, found)
	}
}

// journeys looks at each two slots of a unit that follow each other, if either overlaps a window.
func journeys(view state.Reader, unit *schema.Resource, during schema.Window, found finder) {
	speed, ok := condition.NumberIn(cmp.Or(unit.Attributes.Get(SpeedAttribute), unit.Attributes.Get(speedAsHeading)))
	if !ok || speed < 1 {
		speed = speedDefaultKMH
	}
	var last state.Visit
	for _, c := range view.Visits(unit.ID, schema.DutyReach(during, journeyMax, view.Season().Before)) {
		from, to := last.Incident, c.Incident
		if from != nil && to != nil && from != to && (last.Overlaps(during) || c.Overlaps(during)) {
			view.Spend(workPerJourney)
			metres := from.At.Vector().DistanceTo(to.At.Vector()).Metres()
			if takes, has := schema.Minute(float64(metres)*60/1000/speed), c.Start-last.End; takes > has && has < journeyMax {
				found(last.End, func() Warning {
					view.Spend(workPerWarning)
					return Warning{
						Kind: TooFar, Resource: unit.ID, Bookings: []string{last.Booking(), c.Booking()}, Window: schema.Window{Start: last.End, End: c.Start}, Excess: takes - has, Metres: metres,
						Text: fmt.Sprintf("%s has %s from %s to travel %d km from %s to %s, which takes %s at %g km/h.",
							unit.ID, length(has), moment(last.End), (metres+500)/1000, from.Name, to.Name, length(takes), speed),
					}
				})
			}
		}
		last = c
	}
}

func length(m schema.Minute) string {
	switch {
	case m == 1:
		return "1 minute"
	case 0 < m && m <= 60:
		return fmt.Sprintf("%d minutes", m)
	}
	return m.Hours() + " hours"
}

// excesses gives one warning for each limit and each run of slots that pass it, of those that overlap a window.
func excesses(view state.Reader, unit string, during schema.Window, found finder) {
	for _, l := range view.LimitsOn(nil, unit) {
		reach := schema.DutyReach(during, l.Per, view.Season().Before)
		load := schema.WorkloadOf(booking.AppendLostHours(view.Booked(nil, unit, reach, "", nil), view, unit), reach)
		if most, _ := load.Peak(during, l.Per); most <= l.Most {
			continue
		}
		var worst []Warning
		for _, stretch := range load {
			if stretch = (schema.Window{Start: max(stretch.Start, during.Start), End: min(stretch.End, during.End)}); stretch.Start >= stretch.End {
				continue
			}
			near := load.Around(stretch, l.Per)
			view.Spend(1 + len(near)/4)
			most, in := near.Peak(stretch, l.Per)
			if most <= l.Most {
				continue
			}
			w := Warning{Kind: OverLimit, Resource: unit, Window: in, Limit: l.ID, Excess: most - l.Most}
			if n := len(worst); n == 0 || !worst[n-1].Overlaps(in) {
				worst = append(worst, w)
			} else if w.Excess > worst[n-1].Excess {
				worst[n-1] = w
			}
		}
		for _, w := range worst {
			found(w.Start, func() Warning { return spellExcess(view, w, l) })
		}
	}
}

func spellExcess(view state.Reader, w Warning, l *register.Limit) Warning {
	listed := map[string]bool{}
	for _, c := range view.Claims(w.Resource, w.Window, math.MaxInt) {
		if view.Spend(1); !listed[c.Booking] {
			w.Bookings, listed[c.Booking] = append(w.Bookings, c.Booking), true
		}
	}
	view.Spend(workPerWarning)
	w.Text = fmt.Sprintf("%s is booked for %s hours in the %s from %s, which is %s more than the duty limit %s allows.",
		w.Resource, (l.Most + w.Excess).Hours(), l.Per.Hours(), moment(w.Start), w.Excess.Hours(), l)
	var booked schema.Minute
	for _, stretch := range schema.WorkloadOf(view.Booked(nil, w.Resource, w.Window, "", nil), w.Window) {
		booked += stretch.End - stretch.Start
	}
	if lost := l.Most + w.Excess - booked; lost > 0 {
		w.Text += fmt.Sprintf(" That counts %s under bookings that were lost after their work had begun.", length(lost))
	}
	return w
}

func moment(m schema.Minute) string { return m.Time().Format(time.RFC3339) }

// OfIncident warns of a label that names no registered incident. An agency that registers none gets no such warning.
func OfIncident(view state.Reader, name string) []Warning {
	if strings.TrimSpace(name) == "" || len(view.Incidents()) == 0 || view.Incident(name) != nil {
		return nil
	}
	view.Spend(workPerIncident * len(view.Incidents()))
	w := Warning{Kind: UnknownIncident, Text: fmt.Sprintf("The incident %q is not registered.", name), Nearest: nearestNames(view.Incidents(), name)}
	if len(w.Nearest) > 0 {
		w.Text += " Did you mean " + strings.Join(w.Nearest, " or ") + "?"
	}
	return []Warning{w}
}
