package wire

import "emberline/internal/bayou"

// A Gatherer collects the entries of a block that is only wanted packed. It holds them as rows,
// which take half the room, keep no other memory alive, and cost the collector nothing to mark.
// Its zero value is empty.
type Gatherer struct {
	count        int
	rows, prints []byte
	names        nameWriter
}

// Len returns the number of entries so far.
func (g *Gatherer) Len() int { return g.count }

// Add copies the next entries.
func (g *Gatherer) Add(entries []bayou.Entry) {
	g.count += len(entries)
	g.rows, g.prints = appendEntryRows(g.rows, &g.names, entries), appendPrints(g.prints, entries)
}

// Next returns an empty Gatherer with room for about as much as g holds.
func (g *Gatherer) Next() *Gatherer {
	return &Gatherer{rows: make([]byte, 0, len(g.rows)+len(g.rows)/16), prints: make([]byte, 0, len(g.prints))}
}

// Pack returns what PackBlock would for a block of the entries.
func (g *Gatherer) Pack(first bayou.CSN, digest bayou.Digest, seal bayou.Seal) []byte {
	return pack(compressBytesMin, func(rows []byte) []byte {
		return append(append(appendBlockHead(rows, first, g.count, digest, seal), g.rows...), g.prints...)
	})
}
