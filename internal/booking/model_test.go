package booking

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// A model follows docs/api.md in the plainest way: maps, full scans and floating point.
type model struct {
	fleet    map[string]Resource
	writes   map[string]Known
	bookings map[string]Booking
	owners   map[string]string
	doomed   map[string][]string // who cancelled them before they came; "" is a dispatcher
	putLate  map[string]bool     // resources that a tentative write put
	revoked  []Revocation
}

func newModel() *model {
	return &model{
		fleet: map[string]Resource{}, writes: map[string]Known{}, bookings: map[string]Booking{},
		owners: map[string]string{}, doomed: map[string][]string{}, putLate: map[string]bool{},
	}
}

func (m *model) clone() *model {
	return &model{
		maps.Clone(m.fleet), maps.Clone(m.writes), maps.Clone(m.bookings),
		maps.Clone(m.owners), maps.Clone(m.doomed), maps.Clone(m.putLate), slices.Clone(m.revoked),
	}
}

func (m *model) bars(a Author) bool {
	return slices.ContainsFunc(m.revoked, func(r Revocation) bool {
		switch {
		case r.Name != "":
			return r.Name == a.Name && a.Issued < r.Before
		case r.Token != KeyID{}:
			return r.Token == a.Token.ID
		}
		return r.Replica == a.Via.ID || r.Issued && (r.Replica == a.Via.Issuer || r.Replica == a.Token.Issuer)
	})
}

// modelConditions are the conditions that the model understands.
var modelConditions = map[string]func(r Resource, metres float64) bool{
	"":                           func(Resource, float64) bool { return true },
	`tags[0] == "foam"`:          func(r Resource, _ float64) bool { return len(r.Tags) > 0 && r.Tags[0] == "foam" },
	`candidate.distance_km > 2`:  func(_ Resource, metres float64) bool { return metres > 2000 },
	`!resource.id.endsWith("1")`: func(r Resource, _ float64) bool { return r.ID[len(r.ID)-1] != '1' },
}

func haversine(a, b Point) float64 {
	const radians = math.Pi / 180 / degree
	latA, latB := float64(a.Lat)*radians, float64(b.Lat)*radians
	north, east := math.Sin((latB-latA)/2), math.Sin((float64(b.Lon)-float64(a.Lon))*radians/2)
	h := min(north*north+math.Cos(latA)*math.Cos(latB)*east*east, 1)
	return 2 * 6_371_000 * math.Atan2(math.Sqrt(h), math.Sqrt(1-h))
}

func (m *model) execute(id string, r *Request, at Known) (Outcome, []Slot) {
	if first, ok := m.writes[id]; ok {
		if first.Print == at.Print {
			return Duplicate, nil
		}
		if at.Commit != 0 && len(first.Conflicts) < ConflictsMax {
			first.Conflicts = append(slices.Clone(first.Conflicts), at.Commit)
			m.writes[id] = first
		}
		return Conflict, nil
	}
	m.writes[id] = at
	target, exists := m.bookings[r.Booking]
	crew := ""
	if r.By.Rights == Crew {
		crew = r.By.Name
	}
	switch {
	case m.bars(r.By), r.Op == Put && crew != "", r.Op == Revoke && r.By.Rights != Admin,
		crew != "" && exists && !target.Cancelled && m.owners[r.Booking] != crew:
		return Rejected, nil
	case r.Op == Revoke:
		m.revoked = append(m.revoked, r.Revocation)
		return Applied, nil
	case r.Op == Put:
		m.fleet[r.Resource.ID], m.putLate[r.Resource.ID] = r.Resource, at.Commit == 0
		return Applied, nil
	case r.Op == Cancel:
		m.doomed[r.Booking] = append(slices.Clone(m.doomed[r.Booking]), crew)
		if exists && !target.Cancelled {
			m.bookings[r.Booking] = Booking{ID: r.Booking, Cancelled: true, Tentative: at.Commit == 0}
		}
		return Applied, nil
	case r.Op == Book && (slices.Contains(m.doomed[id], "") || slices.Contains(m.doomed[id], r.By.Name)),
		r.Op == Amend && (!exists || target.Cancelled):
		return Rejected, nil
	case r.Op == Amend:
		id = r.Booking
	default:
		m.owners[id] = r.By.Name
	}
	var slots []Slot
	for _, n := range r.Needs {
		options := m.options(n)
		i := slices.IndexFunc(options, func(s Slot) bool { return m.passes(s, id, slots) })
		if i < 0 {
			return Rejected, nil
		}
		slots = append(slots, options[i])
	}
	m.bookings[id] = Booking{ID: id, Slots: slots, Tentative: at.Commit == 0}
	return Booked, slots
}

// options lists every slot that would do for n, best first.
func (m *model) options(n Need) []Slot {
	options := []Slot{{n.Resource, n.Window, 0}}
	for i, f := range n.Else {
		if int(n.Start)+int(f.Shift) < 0 {
			continue
		}
		w := Window{n.Start + Minute(f.Shift), n.End + Minute(f.Shift)}
		wanted, placed := m.fleet[n.Resource]
		if f.Kind == "" {
			options = append(options, Slot{cmp.Or(f.Resource, n.Resource), w, i + 1})
		} else if placed || f.Near != nil {
			for _, r := range m.nearest(f, *cmp.Or(f.Near, &wanted.At)) {
				options = append(options, Slot{r.ID, w, i + 1})
			}
		}
	}
	return options
}

func (m *model) nearest(f Fallback, centre Point) (found []Resource) {
	for _, r := range m.fleet {
		metres := haversine(centre, r.At)
		lacksTag := slices.ContainsFunc(f.Tags, func(tag string) bool { return !slices.Contains(r.Tags, tag) })
		if r.Kind == f.Kind && metres <= float64(f.WithinM) && !lacksTag && modelConditions[f.Where](r, metres) {
			found = append(found, r)
		}
	}
	slices.SortFunc(found, func(a, b Resource) int {
		if difference := haversine(centre, a.At) - haversine(centre, b.At); math.Abs(difference) > 1e-6 {
			return cmp.Compare(difference, 0)
		}
		return cmp.Compare(a.ID, b.ID)
	})
	return found
}

func (m *model) passes(s Slot, self string, taken []Slot) bool {
	clashes := func(o Slot) bool { return o.Resource == s.Resource && o.Start < s.End && s.Start < o.End }
	for id, b := range m.bookings {
		if id != self && slices.ContainsFunc(b.Slots, clashes) {
			return false
		}
	}
	return m.fleet[s.Resource].InService && !slices.ContainsFunc(taken, clashes)
}

func (m *model) booking(id string) Booking {
	b, ok := m.bookings[id]
	if ok {
		b.Made = m.writes[id]
		b.OutOfService = slices.ContainsFunc(b.Slots, func(s Slot) bool { return !m.fleet[s.Resource].InService })
	}
	return b
}

func (m *model) holds(resource string, w Window) (holds []Hold) {
	for id, b := range m.bookings {
		for _, s := range b.Slots {
			if s.Resource == resource && s.Start < w.End && w.Start < s.End {
				holds = append(holds, Hold{id, s.Window, b.Tentative})
			}
		}
	}
	slices.SortFunc(holds, func(a, b Hold) int { return cmp.Compare(a.Start, b.Start) })
	return holds
}
