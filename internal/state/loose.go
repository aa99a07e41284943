package state

import "hash/maphash"

// looseIDs is a map from id to key, and from number to id, without a pointer for each id
// that the garbage collector would have to follow.
type looseIDs struct {
	groups []looseGroup // one for each pageSize ids, in order of arrival
	index  []looseEntry // open addressing; a power of two long
	seed   maphash.Seed // secret, so that nobody can choose ids that collide
	total  uint32
	// tops spares most new CLIENT:COUNTER ids a look at the index, which would miss the
	// cache. Clients share its places by hash, and each is above all their loose counters.
	tops [1024]uint64
}

type looseGroup struct {
	arena []byte
	first key
	uuids uint32 // a bit for each id that the arena has as 16 bytes
	ends  [pageSize]uint32
}

type looseEntry struct {
	hash   uint32 // never 0, which marks a vacancy
	number uint32
}

func (l *looseIDs) hash(id string) uint32 { return max(uint32(maphash.String(l.seed, id)), 1) }

// text returns an id, using buf if it has to be spelled out.
func (l *looseIDs) text(number uint32, buf []byte) []byte {
	g, i := &l.groups[number/pageSize], number%pageSize
	kept := g.arena[:g.ends[i]]
	if i > 0 {
		kept = kept[g.ends[i-1]:]
	}
	if g.uuids&(1<<i) != 0 {
		return UUID(kept).Append(buf)
	}
	return kept
}

func (l *looseIDs) id(number uint32) string {
	return string(l.text(number, make([]byte, 0, UUIDLength)))
}

func (l *looseIDs) top(client string) *uint64 {
	return &l.tops[maphash.String(l.seed, client)%uint64(len(l.tops))]
}

func (l *looseIDs) find(id string) key {
	hash, mask := l.hash(id), uint32(len(l.index)-1)
	for i := hash & mask; l.index[i].hash != 0; i = (i + 1) & mask {
		if e := l.index[i]; e.hash == hash && string(l.text(e.number, make([]byte, 0, UUIDLength))) == id {
			return l.groups[e.number/pageSize].first + key(e.number%pageSize)
		}
	}
	return noKey
}

// add takes keys that are consecutive within each group.
func (l *looseIDs) add(id string, k key) {
	if client, counter, ok := splitID(id); ok {
		top := l.top(client)
		*top = max(*top, counter+1)
	}
	i := l.total % pageSize
	if i == 0 {
		l.groups = append(l.groups, looseGroup{first: k})
	}
	g := &l.groups[len(l.groups)-1]
	if uuid, ok := ParseUUID(id); ok {
		g.arena, g.uuids = append(g.arena, uuid[:]...), g.uuids|1<<i
	} else {
		g.arena = append(g.arena, id...)
	}
	g.ends[i] = uint32(len(g.arena))
	if i == pageSize-1 {
		g.arena = append([]byte(nil), g.arena...) // shed the room to grow
	}
	if int(l.total) >= len(l.index)/3*2 {
		old := l.index
		l.index = make([]looseEntry, 2*len(old))
		for _, e := range old {
			if e.hash != 0 {
				l.insert(e)
			}
		}
	}
	l.insert(looseEntry{l.hash(id), l.total})
	l.total++
}

func (l *looseIDs) insert(e looseEntry) {
	mask := uint32(len(l.index) - 1)
	i := e.hash & mask
	for l.index[i].hash != 0 {
		i = (i + 1) & mask
	}
	l.index[i] = e
}
