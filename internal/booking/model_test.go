package booking

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/ledger"
)

// A model follows spec/booking.md and spec/edits.md in the plainest way: maps, full scans and floating point.
type model struct {
	fleet      map[string]schema.Resource
	writes     map[string]state.Known
	bookings   map[string]state.Booking
	owners     map[string]string
	doomed     map[string][]string // who cancelled them before they came; "" is a dispatcher
	unfilled   map[string]string   // the authors of amends that found no slots
	putLate    map[string]bool     // resources that a tentative write put
	revoked    []schema.Revocation
	overwrites []overwrite // the amends and puts that took effect
	passed     bayou.Vector
}

type overwrite struct {
	id string
	Request
}

func newModel() *model {
	return &model{
		fleet: map[string]schema.Resource{}, writes: map[string]state.Known{}, bookings: map[string]state.Booking{},
		owners: map[string]string{}, doomed: map[string][]string{}, unfilled: map[string]string{}, putLate: map[string]bool{}, passed: bayou.Vector{},
	}
}

func (m *model) clone() *model {
	return &model{
		maps.Clone(m.fleet), maps.Clone(m.writes), maps.Clone(m.bookings),
		maps.Clone(m.owners), maps.Clone(m.doomed), maps.Clone(m.unfilled), maps.Clone(m.putLate), slices.Clone(m.revoked), slices.Clone(m.overwrites),
		maps.Clone(m.passed),
	}
}

func (m *model) bars(a schema.Author) bool {
	return slices.ContainsFunc(m.revoked, func(r schema.Revocation) bool {
		switch {
		case r.Name != "":
			return r.Name == a.Name && a.Issued < r.Before
		case r.Token != schema.KeyID{}:
			return r.Token == a.Token.ID
		}
		return r.Replica == a.Via.ID || r.Issued && (r.Replica == a.Via.Issuer || r.Replica == a.Token.Issuer)
	})
}

// modelConditions are the conditions that the model understands.
var modelConditions = map[string]func(r schema.Resource, metres float64) bool{
	"":                           func(schema.Resource, float64) bool { return true },
	`tags[0] == "foam"`:          func(r schema.Resource, _ float64) bool { return len(r.Tags) > 0 && r.Tags[0] == "foam" },
	`candidate.distance_km > 2`:  func(_ schema.Resource, metres float64) bool { return metres > 2000 },
	`!resource.id.endsWith("1")`: func(r schema.Resource, _ float64) bool { return r.ID[len(r.ID)-1] != '1' },
}

func haversine(a, b geo.Point) float64 {
	const radians = math.Pi / 180 / geo.Degree
	latA, latB := float64(a.Lat)*radians, float64(b.Lat)*radians
	north, east := math.Sin((latB-latA)/2), math.Sin((float64(b.Lon)-float64(a.Lon))*radians/2)
	h := min(north*north+math.Cos(latA)*math.Cos(latB)*east*east, 1)
	return 2 * 6_371_000 * math.Atan2(math.Sqrt(h), math.Sqrt(1-h))
}

// superseded reports whether a write that its author made later has overwritten the same thing.
func (m *model) superseded(r *Request, id string, name bayou.Name) bool {
	for _, later := range m.overwrites {
		if later.Op != r.Op || later.By.Name != r.By.Name || later.Booking != r.Booking || later.Resource.ID != r.Resource.ID {
			continue
		}
		var client, counter, laterClient, laterCounter int
		_, err := fmt.Sscanf(id+" "+later.id, "c%d:%d c%d:%d", &client, &counter, &laterClient, &laterCounter)
		counted := err == nil && client == laterClient
		named := slices.ContainsFunc(later.After, func(n bayou.Name) bool { return n.Stream == name.Stream && n.Seq >= name.Seq })
		if counted && counter < laterCounter || !counted && named {
			return true
		}
	}
	return false
}

// repeat notes a write whose id is taken.
func (m *model) repeat(id string, same bool, at state.Known) schema.Outcome {
	if same {
		return schema.Duplicate
	}
	if first := m.writes[id]; at.Commit != 0 && len(first.Conflicts) < ledger.ConflictsMax {
		first.Conflicts = append(slices.Clone(first.Conflicts), at.Commit)
		m.writes[id] = first
	}
	return schema.Conflict
}

func (m *model) execute(id string, name bayou.Name, r *Request, at state.Known) (outcome schema.Outcome, _ []schema.Slot) {
	if at.Commit != 0 && m.bars(schema.Author{Via: r.By.Via}) {
		return schema.Conflict, nil // and its id stays free
	}
	version := id
	defer func() {
		if outcome != schema.Rejected && (r.Op == Amend || r.Op == Put) {
			m.overwrites = append(m.overwrites, overwrite{version, *r})
		}
	}()
	m.writes[id] = at
	target, exists := m.bookings[r.Booking]
	crew := ""
	if r.By.Rights == schema.Crew {
		crew = r.By.Name
	}
	switch {
	case m.bars(r.By), r.Op == Put && crew != "", r.Op == Revoke && r.By.Rights != schema.Admin,
		crew != "" && exists && !target.Cancelled && m.owners[r.Booking] != crew,
		m.superseded(r, id, name), exists && !m.hasVersion(id, r, target):
		return schema.Rejected, nil
	case r.Op == Revoke:
		m.revoked = append(m.revoked, r.Revocation)
		return schema.Applied, nil
	case r.Op == Put:
		m.fleet[r.Resource.ID], m.putLate[r.Resource.ID] = r.Resource, at.Commit == 0
		return schema.Applied, nil
	case r.Op == Cancel:
		m.doomed[r.Booking] = append(slices.Clone(m.doomed[r.Booking]), crew)
		if exists && !target.Cancelled {
			m.bookings[r.Booking] = state.Booking{ID: r.Booking, Crew: target.Crew, Version: version, Cancelled: true, Tentative: at.Commit == 0}
		}
		return schema.Applied, nil
	case r.Op == Book && (slices.Contains(m.doomed[id], "") || slices.Contains(m.doomed[id], r.By.Name)),
		r.Op == Amend && (!exists || target.Cancelled):
		if _, arrived := m.writes[r.Booking]; r.Op == Amend && !exists && arrived && r.Booking != id {
			m.unfilled[id] = r.By.Name // its cause is unknown_booking
		}
		return schema.Rejected, nil
	case r.Op == Amend:
		id = r.Booking
	default:
		m.owners[id] = r.By.Name
	}
	var slots []schema.Slot
	if r.Op == Amend {
		slots = givenBack(r.Needs, target.Slots)
	}
	for _, n := range r.Needs[len(slots):] {
		options := m.options(n)
		i := slices.IndexFunc(options, func(s schema.Slot) bool { return m.passes(s, id, slots) })
		if i < 0 {
			if r.Op == Amend {
				m.unfilled[version] = r.By.Name
			}
			return schema.Rejected, nil
		}
		slots = append(slots, options[i])
	}
	m.bookings[id] = state.Booking{ID: id, Crew: cmp.Or(r.Crew, target.Crew), Version: version, Slots: slots, Tentative: at.Commit == 0}
	return schema.Booked, slots
}

// options lists every slot that would do for n, best first.
func (m *model) options(n Need) []schema.Slot {
	options := []schema.Slot{{Resource: n.Resource, Window: n.Window}}
	for i, f := range n.Else {
		if int(n.Start)+int(f.Shift) < 0 {
			continue
		}
		w := schema.Window{Start: n.Start + schema.Minute(f.Shift), End: n.End + schema.Minute(f.Shift)}
		wanted, placed := m.fleet[n.Resource]
		if f.Kind == "" {
			options = append(options, schema.Slot{Resource: cmp.Or(f.Resource, n.Resource), Window: w, Choice: i + 1})
		} else if placed || f.Near != nil {
			for _, r := range m.nearest(f, *cmp.Or(f.Near, &wanted.At)) {
				options = append(options, schema.Slot{Resource: r.ID, Window: w, Choice: i + 1})
			}
		}
	}
	return options
}

func (m *model) nearest(f Fallback, centre geo.Point) (found []schema.Resource) {
	for _, r := range m.fleet {
		metres := haversine(centre, r.At)
		lacksTag := slices.ContainsFunc(f.Tags, func(tag string) bool { return !slices.Contains(r.Tags, tag) })
		if r.Kind == f.Kind && metres <= float64(f.WithinM) && !lacksTag && modelConditions[f.Where](r, metres) {
			found = append(found, r)
		}
	}
	slices.SortFunc(found, func(a, b schema.Resource) int {
		if difference := haversine(centre, a.At) - haversine(centre, b.At); math.Abs(difference) > 1e-6 {
			return cmp.Compare(difference, 0)
		}
		return cmp.Compare(a.ID, b.ID)
	})
	return found
}

func (m *model) passes(s schema.Slot, self string, taken []schema.Slot) bool {
	clashes := func(o schema.Slot) bool { return o.Resource == s.Resource && o.Start < s.End && s.Start < o.End }
	for id, b := range m.bookings {
		if id != self && slices.ContainsFunc(b.Slots, clashes) {
			return false
		}
	}
	return m.fleet[s.Resource].InService && !slices.ContainsFunc(taken, clashes)
}

func (m *model) booking(id string) state.Booking {
	b, ok := m.bookings[id]
	if ok {
		b.Made, b.By, b.Owner, b.Noted = m.writes[id], m.owners[id], m.owners[id], id
		b.OutOfService = slices.ContainsFunc(b.Slots, func(s schema.Slot) bool { return !m.fleet[s.Resource].InService })
	}
	return b
}

func (m *model) claims(resource string, w schema.Window) (claims []state.Claim) {
	for id, b := range m.bookings {
		for _, s := range b.Slots {
			if s.Resource == resource && s.Start < w.End && w.Start < s.End {
				claims = append(claims, state.Claim{Booking: id, Window: s.Window, Tentative: b.Tentative})
			}
		}
	}
	slices.SortFunc(claims, func(a, b state.Claim) int { return cmp.Compare(a.Start, b.Start) })
	return claims
}

func (m *model) hasVersion(id string, r *Request, b state.Booking) bool {
	failed := m.unfilled[r.IfVersion] == r.By.Name && m.writes[b.Version].Place() < m.writes[r.IfVersion].Place()
	_, arrived := m.writes[r.IfVersion]
	onItsWay := !arrived && schema.CountedBefore(r.IfVersion, id) && (b.Version == b.ID || schema.CountedBefore(b.Version, r.IfVersion))
	return r.IfVersion == "" || r.IfVersion == b.Version || failed || onItsWay
}

// givenBack returns the wanted slots if a booking holds each of their minutes, and none is wanted twice.
func givenBack(needs []Need, held []schema.Slot) (slots []schema.Slot) {
	for _, n := range needs {
		for minute := n.Start; minute < n.End; minute++ {
			has := func(s schema.Slot) bool { return s.Resource == n.Resource && s.Start <= minute && minute < s.End }
			if !slices.ContainsFunc(held, has) || slices.ContainsFunc(slots, has) {
				return nil
			}
		}
		slots = append(slots, schema.Slot{Resource: n.Resource, Window: n.Window})
	}
	return slots
}
