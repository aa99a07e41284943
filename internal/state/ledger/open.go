package ledger

import (
	"emberline/internal/mem"
	"emberline/internal/state/ids"
)

// The effects of one commit come back to the same two entries a dozen times: that of its own id, and that of its booking.
// So the ledger keeps those open while the commit is applied. Each is unpacked once, and stored once if it has changed.
// Whatever walks over pages or chunks needs a ledger that is closed.

// An openEntry is zero while it is not in use.
type openEntry struct {
	Entry
	keyPlusOne ids.Key
	changed    bool
}

// openEntries are the part of a ledger that no fork has.
type openEntries struct {
	own, booking openEntry
	passing      openEntry // any other, from edit to done
	texts        []byte    // of the parts that have been set in those
}

// Open takes the keys that the next effects are about. Either may be None.
func (l *Ledger) Open(own, booking ids.Key) {
	l.openOne(&l.booking, booking)
	if own != booking {
		l.openOne(&l.own, own)
	}
}

func (l *Ledger) openOne(e *openEntry, k ids.Key) {
	if k != ids.None && !l.IsSpilled(k) { // most commits that name a spilled id don't read its record
		l.Load(k, &e.Entry)
		e.keyPlusOne = k + 1
	}
}

// Close stores what has changed since open.
func (l *Ledger) Close() {
	l.closeOne(&l.own)
	l.closeOne(&l.booking)
	l.texts = l.texts[:0]
}

func (l *Ledger) closeOne(e *openEntry) {
	if e.keyPlusOne == 0 {
		return
	} else if e.changed {
		l.Store(e.keyPlusOne-1, &e.Entry)
	}
	e.Reset()
	e.keyPlusOne, e.changed = 0, false
}

// opened returns nil for a key that is not open. For None it may return an entry that is zero.
func (l *Ledger) opened(k ids.Key) *openEntry {
	if l.booking.keyPlusOne == k+1 {
		return &l.booking
	} else if l.own.keyPlusOne == k+1 {
		return &l.own
	}
	return nil
}

// Edit returns the entry of a key, for the caller to change. It must call done before it reads or edits any other.
func (l *Ledger) Edit(k ids.Key) *Entry {
	e := l.opened(k)
	if e == nil {
		e = &l.passing
		l.Load(k, &e.Entry)
		e.keyPlusOne = k + 1
	}
	e.changed = true
	return &e.Entry
}

// Done follows each Edit.
func (l *Ledger) Done() {
	if l.passing.changed {
		l.closePassing()
	}
}

func (l *Ledger) closePassing() {
	if l.closeOne(&l.passing); l.own.keyPlusOne|l.booking.keyPlusOne == 0 {
		l.texts = l.texts[:0]
	}
}

// keep returns the text that has been appended to l.texts. It lasts for as long as any entry is open.
func (l *Ledger) keep(texts []byte) string {
	from := len(l.texts)
	l.texts = texts
	return mem.Frozen(texts[from:])
}
