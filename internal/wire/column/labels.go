package column

// This file codes crews and incidents.

// A label is a crew or an incident in some stream's dictionary. A crew's has its home, once that has been looked up.
type label = term[string, *home]

// A home is about the stream with the fewest crews that has named a crew. That is likely to be one of
// its camp, and so to know the few incidents that it works at. An office's knows them all.
type home struct{ stream *streamMemo }

func (m *model) crew(from *sender, crew string) *label {
	const votesMax = 8
	memo, known := &from.memo, &m.lastStream.memo.crews
	t := known.code(m, colCrew.by(known.size()/4*3+memo.votes/3), crew, memo.crew, (*model).label)
	switch {
	case t == memo.crew:
		memo.votes = min(memo.votes+2, votesMax)
	case memo.votes == 0:
		memo.crew = t
	default:
		memo.votes--
	}
	return t
}

// incident codes that of a crew, which may be nil.
func (m *model) incident(crew *label, incident string) *label {
	known := &m.homeOf(crew).incidents
	return known.code(m, colIncident.by(known.size()/2), incident, nil, (*model).label)
}

func (m *model) homeOf(crew *label) *streamMemo {
	here := &m.lastStream.memo
	if crew == nil || m.isOldFile() || m.full() {
		return here
	}
	if crew.memo == nil {
		if crew.memo = m.homes[crew.key]; crew.memo == nil {
			crew.memo = &home{here}
			m.homes[crew.key] = crew.memo
		}
	}
	if 2*len(here.crews.ranked) < len(crew.memo.stream.crews.ranked) {
		crew.memo.stream = here
	}
	return crew.memo.stream
}

// crewAt codes both labels of a booking.
func (m *model) crewAt(from *sender, crew, incident string) (_, _ string) {
	t := m.crew(from, crew)
	return m.repeat(t.key), m.repeat(m.incident(t, incident).key)
}
