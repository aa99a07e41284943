package model

import (
	"maps"
	"slices"

	"emberline/client"
)

// put sets the fields of a resource that the write neither leaves, nor has been overtaken in.
func (m *Model) put(e *client.Entry) verdict {
	r := *e.Write.PutResource
	about := subject{authorOf(e).Name, ofResource, m.fleet.spelling(r.ID)}
	var asked parts
	for name, part := range map[string]parts{"position": positionPart, "kind": kindPart, "tags": tagsPart, "in_service": servicePart} {
		asked |= part.when(!slices.Contains(e.Write.Leave, name))
	}
	asked |= attributesPart.when(r.Attributes != nil)
	sets := asked &^ m.overtaken(about, e, asked)
	if sets == 0 {
		return rejected(client.Superseded)
	}
	old, known := m.fleet.get(r.ID)
	if known && sets&attributesPart != 0 && slices.Contains(e.Write.Leave, "attributes") {
		r.Attributes = map[string]string{}
		maps.Copy(r.Attributes, old.Attributes)
		maps.Copy(r.Attributes, e.Write.PutResource.Attributes)
	}
	r.Attributes = maps.Clone(r.Attributes)
	if maps.DeleteFunc(r.Attributes, func(_, value string) bool { return value == "" }); len(r.Attributes) > attributesMax {
		return rejected("too_many")
	}
	if known {
		if r.ID = old.ID; sets&positionPart == 0 {
			r.Lat, r.Lon = old.Lat, old.Lon
		}
		if sets&kindPart == 0 {
			r.Kind = old.Kind
		}
		if sets&attributesPart == 0 {
			r.Attributes = old.Attributes
		}
		if sets&tagsPart == 0 {
			r.Tags = old.Tags
		}
		if sets&servicePart == 0 {
			r.InService = old.InService
		}
	}
	if !r.InService && (!known || old.InService) {
		m.withdrawn[r.ID] = m.commit
	}
	limits := m.limitsOn(r.ID)
	if m.fleet.put(r); !slices.Equal(limits, m.limitsOn(r.ID)) {
		m.rebound = m.commit
	}
	m.noteEdit(about, e, asked|undatedPart.when(asked&positionPart != 0)) // what supersedes a part of it is later than all that it supersedes
	return verdict{outcome: client.Applied}
}

func (m *Model) move(e *client.Entry) verdict {
	op := e.Write.Move
	r, known := m.fleet.get(op.Resource)
	if !known {
		return rejected()
	}
	about := subject{authorOf(e).Name, ofResource, r.ID}
	sighted := min(op.At.Unix(), e.CommittedAt.Unix())
	losesTo := positionPart
	if sighted > m.sighted[r.ID] { // it is the latest sighting
		losesTo = undatedPart
	}
	if m.overtaken(about, e, losesTo) != 0 || !op.At.IsZero() && sighted < m.sighted[r.ID] {
		return rejected(client.Superseded)
	}
	m.sighted[r.ID] = max(m.sighted[r.ID], sighted)
	moved := *r
	moved.Lat, moved.Lon = op.Lat, op.Lon
	m.fleet.put(moved)
	m.noteEdit(about, e, positionPart|undatedPart.when(op.At.IsZero()))
	return verdict{outcome: client.Applied}
}

// Resource returns a resource as it stands.
func (m *Model) Resource(id string) (client.Resource, bool) {
	if r, known := m.fleet.get(id); known {
		return *r, true
	}
	return client.Resource{}, false
}

// A downtime is a service window.
type downtime struct {
	commit uint64 // of the write that made it
	window
}

func (m *Model) inService(r *client.Resource, w window) bool {
	return r.InService && !slices.ContainsFunc(m.downtimes[r.ID], func(d downtime) bool { return d.overlaps(w) })
}

func (m *Model) takeOutOfService(own *record, op *client.Downtime) bool {
	r, known := m.fleet.get(op.Resource)
	if !known || len(m.downtimes[r.ID]) == windowsMax {
		return false
	}
	m.downtimes[r.ID] = append(m.downtimes[r.ID], downtime{m.commit, windowOf(op.Start, op.End)})
	own.down = r.ID
	return true
}

func (m *Model) putBackInService(own *record) {
	m.downtimes[own.down] = slices.DeleteFunc(m.downtimes[own.down], func(d downtime) bool { return d.commit == own.commit })
	own.down = ""
}

// outages returns the commits that have taken some slots out of service.
func (m *Model) outages(slots []slot) (commits []uint64) {
	for _, s := range slots {
		if r, _ := m.fleet.get(s.resource); !r.InService {
			commits = append(commits, m.withdrawn[r.ID])
		}
		for _, d := range m.downtimes[s.resource] {
			if d.overlaps(s.window) {
				commits = append(commits, d.commit)
			}
		}
	}
	return commits
}
