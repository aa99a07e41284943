package store

// GroupState is what a voter has saved of the commit group. Its bytes are opaque here.
type GroupState struct {
	Hard, Snapshot []byte
	First          uint64 // the index of Entries[0]; zero if there are no entries
	Entries        [][]byte
}

// A GroupChange is an edit to a GroupState. The saved entries have no gaps: if From lies
// beyond their end, they are all dropped.
type GroupChange struct {
	Hard, Snapshot []byte // nil leaves them as they are
	DropBefore     uint64 // entries below this index are dropped
	From           uint64 // if not zero, Entries replace everything at or after this index
	Entries        [][]byte
}

// SaveGroup buffers a change, and keeps its slices. The change becomes durable together
// with every block appended before it, so the group's snapshot is never ahead of the history.
func (h *History) SaveGroup(c GroupChange) SyncPoint {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.changes = append(h.changes, c)
	h.point++
	return h.point
}

// LoadGroup returns the state of the commit group as of the last Flush.
func (h *History) LoadGroup() (GroupState, error) {
	h.flushing.Lock()
	defer h.flushing.Unlock()
	s, err := loadGroup(h.kv, h.durable.group)
	return s, asDamage(err)
}

func loadGroup(kv KV, span groupSpan) (s GroupState, err error) {
	if s.Hard, err = get(kv, groupHardKey); err != nil {
		return GroupState{}, err
	}
	if s.Snapshot, err = get(kv, groupSnapshotKey); err != nil {
		return GroupState{}, err
	}
	s.First = span.first
	for p, err := range scan(kv, key(groupPrefix, span.first), key(groupPrefix, span.end)) {
		if err != nil {
			return GroupState{}, err
		}
		s.Entries = append(s.Entries, p.Value)
	}
	if uint64(len(s.Entries)) != span.end-span.first {
		return GroupState{}, corruptf("the commit group's log has %d of its %d entries", len(s.Entries), span.end-span.first)
	}
	return s, nil
}

// A groupSpan holds the indexes of the saved entries, from first up to but not including
// end. It is zero if there are none.
type groupSpan struct{ first, end uint64 }

// apply appends the edits that make the change, and moves the span to match.
func (s *groupSpan) apply(edits []Edit, c GroupChange) []Edit {
	if c.Hard != nil {
		edits = append(edits, put(groupHardKey, c.Hard))
	}
	if c.Snapshot != nil {
		edits = append(edits, put(groupSnapshotKey, c.Snapshot))
	}
	if c.From > 0 {
		if c.From < s.first || c.From > s.end {
			edits = dropEntries(edits, s.first, s.end)
			*s = groupSpan{c.From, c.From}
		}
		edits = dropEntries(edits, c.From, s.end)
		for i, entry := range c.Entries {
			edits = append(edits, put(key(groupPrefix, c.From+uint64(i)), entry))
		}
		s.end = c.From + uint64(len(c.Entries))
	}
	if c.DropBefore > s.first {
		edits = dropEntries(edits, s.first, min(c.DropBefore, s.end))
		s.first = c.DropBefore
	}
	if s.first >= s.end {
		*s = groupSpan{}
	}
	return edits
}

func dropEntries(edits []Edit, first, end uint64) []Edit {
	if first >= end {
		return edits
	}
	return append(edits, Edit{Key: key(groupPrefix, first), End: key(groupPrefix, end)})
}
