package column

import (
	"emberline/internal/schema"
)

// This file codes crews and incidents.

type (
	labels    = dictionary[string, labelMemo]
	label     = term[string, labelMemo]
	labelMemo struct {
		crews *dictionary[string, labelMemo] // of an incident; all streams share them
	}
)

// crewAndIncident codes those of a booking. An office books for all camps, but few crews work at one incident.
func (m *model) crewAndIncident(from *sender, crew, incident string) (c, i *label) {
	if !m.v4 {
		return m.crew(from, crew), m.incident(incident)
	}
	if i = m.incident(incident); i.memo.crews == nil {
		if m.crews[i.key] == nil {
			m.crews[i.key], m.learned = new(labels), m.learned+termBytes
		}
		i.memo.crews = m.crews[i.key]
	}
	if c = from.memo.crew; c == nil || !m.flag(colUsualCrew.by(from.memo.votes), !m.decoding && c.key == crew) {
		c = i.memo.crews.code(m, colCrew.by(1+sizeOf(len(i.memo.crews.ranked))), crew, nil, (*model).label)
	}
	return from.memo.vote(c), i
}

// sizeOf sorts dictionaries by their sizes.
func sizeOf(terms int) int { return int(bucketOf(uint64(terms))) / 2 }

func (m *model) incident(incident string) *label {
	known := &m.lastStream.memo.incidents
	return known.code(m, m.since4(colIncident.by(sizeOf(len(known.ranked))), colIncident), incident, nil, (*model).label)
}

func (m *model) crew(from *sender, crew string) *label {
	if m.v4 { // its usual crew is of another dictionary
		return m.lastStream.memo.crews.code(m, colCrew, crew, nil, (*model).label)
	}
	return from.memo.vote(m.lastStream.memo.crews.code(m, colCrew, crew, from.memo.crew, (*model).label))
}

// vote notes that the sender has booked for a crew, and returns that.
func (s *senderMemo) vote(crew *label) *label {
	const votesMax = 8
	switch {
	case crew == s.crew:
		s.votes = min(s.votes+2, votesMax)
	case s.votes == 0:
		s.crew = crew
	default:
		s.votes--
	}
	return crew
}

// rowLabels codes a row's crew and incident, which the row of an edit mostly repeats.
func (m *entryModel) rowLabels(e *schema.Effect, last *bookingSlot, from *sender) {
	known := &m.bookings.labels
	var crew, incident *label
	if last.crew != 0 {
		crew, incident = known.term(last.crew), known.term(last.incident)
	} else if m.v4 && m.rowCrew != &noLabel {
		crew, incident = m.rowCrew, m.rowIncident
	}
	if crew == nil || !m.flag(colSameLabels, !m.decoding && crew.key == e.Crew && incident.key == e.Incident) {
		if crew, incident = m.askedLabels(e); crew == nil {
			crew, incident = m.crewAndIncident(from, e.Crew, e.Incident)
		}
	}
	last.crew, last.incident = known.number(crew), known.number(incident)
	e.Crew, e.Incident, m.rowCrew, m.rowIncident = m.repeat(crew.key), m.repeat(incident.key), crew, incident
}

// noLabel stands for the crew and the incident of an entry that has had no row yet.
var noLabel label

// labelsBesideRow codes a crew and an incident that are likely to be those of the entry's last row.
func (m *entryModel) labelsBesideRow(col column, from *sender, crew, incident string) (_, _ string) {
	c, i := m.rowCrew, m.rowIncident
	if !m.flag(col, crew == c.key && incident == i.key) {
		c, i = m.crewAndIncident(from, crew, incident)
	}
	return m.repeat(c.key), m.repeat(i.key)
}
