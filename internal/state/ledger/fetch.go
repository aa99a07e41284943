package ledger

import (
	"math/bits"
	"unsafe"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/state/ids"
)

// FetchPage adds to a batch what says where the row of a key is.
func (l *Ledger) FetchPage(q *prefetch.Batch, k ids.Key) {
	if int(k/ids.PageSize) < len(l.pages) {
		prefetch.Start(q, &l.pages[k/ids.PageSize])
		prefetch.Start(q, &l.chunks[k/chunkSize])
	}
}

// FetchRow adds that row. It follows FetchPage.
func (l *Ledger) FetchRow(q *prefetch.Batch, k ids.Key) {
	if row, head := l.row(k); row != nil {
		prefetch.Start(q, head)
		q.Line(unsafe.Add(unsafe.Pointer(row), rowBytes-1))
	}
}

// FetchAnnex adds the rest of the entry, after FetchRow. It returns the first slot of an active booking.
func (l *Ledger) FetchAnnex(q *prefetch.Batch, k ids.Key) (SlotRef, bool) {
	var r Record
	if row, _ := l.row(k); row != nil {
		if l.chunks[k/chunkSize].readFirstWord(row, &r); row[0]&hasAnnex != 0 {
			l.fetchAnnexOf(q, row)
		}
	}
	return r.FirstSlot(), r.Is(Active)
}

func (l *Ledger) fetchAnnexOf(q *prefetch.Batch, row *[rowBytes]byte) {
	const usualBytes = 56
	annex := l.arena.read(address(little.Uint32(row[8:]) &^ shortAnnex))
	prefetch.Start(q, &annex[0])
	prefetch.Start(q, &annex[min(usualBytes, len(annex)-1)])
}

// fetchDead asks for what spilling a chunk will read.
func (l *Ledger) fetchDead(q *prefetch.Batch, chunk int) {
	for n := chunk * pagesPerChunk; n < (chunk+1)*pagesPerChunk; n++ {
		l.fetchRows(q, n)
	}
	q.Send()
	for n := chunk * pagesPerChunk; n < (chunk+1)*pagesPerChunk; n++ {
		l.fetchAnnexes(q, n, l.keysWith(n, Known|Active|hasAnnex, Known|hasAnnex)&^l.pages[n].noticed)
	}
	q.Send()
}

// fetchRows asks for the rows of a page, if there is such a page.
func (l *Ledger) fetchRows(q *prefetch.Batch, n int) {
	if n >= 0 && l.pages[n].rows != 0 {
		prefetch.Text(q, mem.Frozen(l.arena.read(l.pages[n].rows)[:l.pages[n].size(l.chunks[n/pagesPerChunk].isWide(n))]))
	}
}

// fetchAnnexes asks for those of some keys of a page.
func (l *Ledger) fetchAnnexes(q *prefetch.Batch, n int, keys uint32) {
	for ; keys != 0; keys &= keys - 1 {
		row, _ := l.row(ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys)))
		l.fetchAnnexOf(q, row)
	}
}
