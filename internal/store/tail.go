package store

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// The keys of a Tail.
const (
	notePrefix        = 'n' // and the note's name
	credentialsPrefix = 'p' // and their stream and ID: the text of credentials
	piecePrefix       = 'w' // and a piece's stream, last seq and first seq: its proofs and packed writes

	spareCredentialsPrefix = 'x' // a second copy of credentials, which only a salvage reads
)

// A piece is consecutive writes of one stream that were flushed together. It is stored
// under one key, and deleted when the last of them is committed.
type piece struct {
	stream      bayou.Stream
	last, first uint64
}

func (pc piece) key() string { return key(piecePrefix, uint64(pc.stream), pc.last, pc.first) }

func parsePiece(key string) (pc piece, err error) {
	err = readNumbers([]byte(key[1:]), (*uint64)(&pc.stream), &pc.last, &pc.first)
	return pc, err
}

// A Tail stores tentative writes, and a few notes beside them.
type Tail struct {
	kv KV

	flushing sync.Mutex // held throughout a Flush; taken before mu
	err      error      // of the Flush that failed

	mu             sync.Mutex
	point, flushed SyncPoint
	added          map[bayou.Stream][]*bayou.Write // buffered, by seq
	stored         map[bayou.Stream][]piece        // on disk or on their way there, by last seq
	forgotten      []piece                         // to be deleted
	credentials    storedCredentials
	notes          map[string][]byte // all of them
	changedNotes   map[string][]byte // buffered
}

// OpenTail returns the Tail in kv, having verified the checksum of everything in it.
func OpenTail(kv KV) (*Tail, error) {
	t := &Tail{
		kv:           kv,
		added:        map[bayou.Stream][]*bayou.Write{},
		stored:       map[bayou.Stream][]piece{},
		credentials:  storedCredentials{},
		notes:        map[string][]byte{},
		changedNotes: map[string][]byte{},
	}
	for p, err := range scan(kv, key(notePrefix), key(notePrefix+1)) {
		if err != nil {
			return nil, err
		}
		t.notes[p.Key[1:]] = p.Value
	}
	for p, err := range scan(kv, key(piecePrefix), key(piecePrefix+1)) {
		if err != nil {
			return nil, err
		}
		pc, err := parsePiece(p.Key)
		if err != nil {
			return nil, err
		}
		t.stored[pc.stream] = append(t.stored[pc.stream], pc)
	}
	credentials, err := loadCredentials(kv)
	if err != nil {
		return nil, err
	}
	for id := range credentials {
		t.credentials.add(id)
	}
	return t, nil
}

// Load returns the flushed writes, by stream and seq. Some may be committed already:
// pieces go only as a whole, and a crash can undo a Forget. A stream has a gap where a
// write arrived committed and so was never added.
func (t *Tail) Load() (all []*bayou.Write, err error) {
	if err := t.Read(func(ws []*bayou.Write) { all = append(all, ws...) }); err != nil {
		return nil, err
	}
	return all, nil
}

// Read is Load that passes the writes on as it reads them, since a long backlog need not fit into memory.
func (t *Tail) Read(take func([]*bayou.Write)) error { return asWritesDamage(t.read(take)) }

func (t *Tail) read(take func([]*bayou.Write)) error {
	t.flushing.Lock()
	defer t.flushing.Unlock()
	credentials, err := loadCredentials(t.kv)
	if err != nil {
		return err
	}
	// Pieces overlap if a write was added twice. Only the start of one may be left out, since
	// its proofs lead to a signature at its end. So they are taken by their first writes.
	var pieces [][]*bayou.Write
	var last *bayou.Write
	pass := func() {
		slices.SortStableFunc(pieces, func(a, b []*bayou.Write) int { return byName(a[0], b[0]) })
		for _, ws := range pieces {
			if ws = slices.DeleteFunc(ws, func(w *bayou.Write) bool { return last != nil && byName(w, last) <= 0 }); len(ws) > 0 {
				last = ws[len(ws)-1]
				take(ws)
			}
		}
		pieces = pieces[:0]
	}
	nested := t.nested()
	for p, err := range scan(t.kv, key(piecePrefix), key(piecePrefix+1)) {
		if err != nil {
			return err
		}
		ws, err := unpackPiece(p.Value, credentials)
		if err != nil {
			return corruptf("at key %q: %w", p.Key, err)
		}
		if pieces = append(pieces, ws); !nested[ws[0].Stream] {
			pass()
		}
	}
	pass()
	return nil
}

// nested returns the streams in which a piece starts before one that has a lower key.
func (t *Tail) nested() map[bayou.Stream]bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	nested := map[bayou.Stream]bool{}
	for stream, pieces := range t.stored {
		nested[stream] = !slices.IsSortedFunc(pieces, func(a, b piece) int { return cmp.Compare(a.first, b.first) })
	}
	for _, pc := range t.forgotten {
		nested[pc.stream] = true // it may be
	}
	return nested
}

func byName(a, b *bayou.Write) int {
	return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Seq, b.Seq))
}

// Add buffers writes of any mix of streams.
func (t *Tail) Add(ws []*bayou.Write) {
	if len(ws) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, w := range ws {
		t.added[w.Stream] = append(t.added[w.Stream], w)
	}
	t.point++
}

// Forget drops the writes that committed covers, which must be durable in the History.
// It dirties the Tail only if there is something to delete from the disk.
func (t *Tail) Forget(committed bayou.Vector) {
	t.mu.Lock()
	defer t.mu.Unlock()
	before := len(t.forgotten)
	for stream, seq := range committed {
		cutWhile(t.added, stream, func(w *bayou.Write) bool { return w.Seq <= seq })
		t.forgotten = append(t.forgotten, cutWhile(t.stored, stream, func(pc piece) bool { return pc.last <= seq })...)
	}
	if len(t.forgotten) > before {
		t.point++
	}
}

// cutWhile removes and returns the leading items of a stream's queue that are done.
func cutWhile[T any](queues map[bayou.Stream][]T, stream bayou.Stream, done func(T) bool) []T {
	queue := queues[stream]
	n := slices.IndexFunc(queue, func(item T) bool { return !done(item) })
	if n < 0 {
		delete(queues, stream)
		return queue
	}
	queues[stream] = queue[n:]
	return queue[:n]
}

// SetNote buffers a small value under a name.
func (t *Tail) SetNote(name string, value []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	value = append([]byte{}, value...) // nil stands for a note that was dropped
	t.notes[name], t.changedNotes[name] = value, value
	t.point++
}

// DropNote removes a note.
func (t *Tail) DropNote(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.notes, name)
	t.changedNotes[name] = nil
	t.point++
}

// NotesFrom returns the names that have a prefix, in order.
func (t *Tail) NotesFrom(prefix string) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.notes)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// Note returns the value last set under a name, or nil.
func (t *Tail) Note(name string) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	return bytes.Clone(t.notes[name])
}

// SyncPoint returns the sync point of all that has been buffered so far.
func (t *Tail) SyncPoint() SyncPoint {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.point
}

// Dirty reports whether a Flush would return a higher sync point than the last one did.
func (t *Tail) Dirty() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.point > t.flushed
}

// Flush makes all that is buffered durable, and returns its sync point.
func (t *Tail) Flush() (SyncPoint, error) {
	t.flushing.Lock()
	defer t.flushing.Unlock()
	if t.err != nil {
		return 0, t.err
	}
	batch := t.takeBatch()
	if edits := batch.edits(); len(edits) > 0 {
		if t.err = asWritesDamage(t.kv.Commit(edits)); t.err != nil {
			return 0, t.err
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.flushed = batch.point
	return batch.point, nil
}

// A tailBatch is what one Flush writes.
type tailBatch struct {
	point     SyncPoint
	forgotten []piece
	pieces    [][]*bayou.Write
	notes     map[string][]byte

	newCredentials []*bayou.Credentials
	oldCredentials []string // their keys
}

// takeBatch empties the buffers. The new pieces count as stored from here on, so that a
// Forget during the Flush deletes them in the next.
func (t *Tail) takeBatch() tailBatch {
	t.mu.Lock()
	defer t.mu.Unlock()
	batch := tailBatch{point: t.point, forgotten: t.forgotten, notes: maps.Clone(t.changedNotes)}
	for _, stream := range slices.Sorted(maps.Keys(t.added)) {
		for ws := t.added[stream]; len(ws) > 0; {
			n := pieceLength(ws)
			pc := pieceOf(ws[:n])
			at, _ := slices.BinarySearchFunc(t.stored[stream], pc, func(a, b piece) int { return cmp.Compare(a.last, b.last) })
			t.stored[stream] = slices.Insert(t.stored[stream], at, pc)
			batch.pieces = append(batch.pieces, ws[:n])
			batch.newCredentials = append(batch.newCredentials, t.credentials.addThoseOf(ws[:n])...)
			ws = ws[n:]
		}
	}
	for _, pc := range t.forgotten {
		if len(t.stored[pc.stream]) == 0 {
			batch.oldCredentials = append(batch.oldCredentials, t.credentials.remove(pc.stream)...)
		}
	}
	t.forgotten = nil
	t.added = map[bayou.Stream][]*bayou.Write{} // a cleared map would stay as slow to walk as its largest size
	clear(t.changedNotes)
	return batch
}

// Pieces are small, since damage costs a whole one. One that is a single run may be larger. A voter's have no proofs,
// and are compressed to about a sector; smaller ones would not be, and took three times as long to save in a return.
const provedPieceBytes, barePieceBytes = 3 << 10, 16 << 10

// pieceLength returns how many of the leading writes can be packed as one piece.
// A full one ends where a run does, so that it has its signature even if the next is lost.
func pieceLength(ws []*bayou.Write) int {
	size, signed, full := 0, 0, provedPieceBytes
	if ws[0].Proof == nil {
		full = barePieceBytes
	}
	for i, w := range ws {
		size += len(w.ID) + len(w.Body)
		switch {
		case i == 0:
		case w.Seq != ws[i-1].Seq+1 || (w.Proof == nil) != (ws[0].Proof == nil):
			return i
		case signed > 0 && size > full || i == bayou.BlockEntriesMax || size > wire.BatchBytesMax:
			return cmp.Or(signed, i)
		}
		if w.EndsRun() {
			signed = i + 1
		}
	}
	return len(ws)
}

func pieceOf(ws []*bayou.Write) piece {
	return piece{stream: ws[0].Stream, first: ws[0].Seq, last: ws[len(ws)-1].Seq}
}

// edits come in an order that owes nothing to maps, so that a simulation repeats.
func (b tailBatch) edits() []Edit {
	edits := make([]Edit, 0, len(b.pieces)+len(b.notes))
	slices.SortStableFunc(b.forgotten, func(a, b piece) int { return cmp.Compare(a.stream, b.stream) })
	for rest := b.forgotten; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].stream == rest[0].stream {
			n++
		}
		edits, rest = appendDeletions(edits, rest[:n]), rest[n:]
	}
	slices.Sort(b.oldCredentials)
	for _, key := range b.oldCredentials {
		edits = append(edits, Edit{Key: key})
	}
	for _, p := range b.newCredentials {
		edits = append(edits, putCredentials(credentialsPrefix, p))
	}
	for _, ws := range b.pieces {
		edits = append(edits, put(pieceOf(ws).key(), packPiece(ws)))
	}
	for _, p := range b.newCredentials {
		edits = append(edits, putCredentials(spareCredentialsPrefix, p))
	}
	for _, name := range slices.Sorted(maps.Keys(b.notes)) {
		if value := b.notes[name]; value == nil {
			edits = append(edits, Edit{Key: key(notePrefix) + name})
		} else {
			edits = append(edits, put(key(notePrefix)+name, value))
		}
	}
	return edits
}

// deletedSinglyMax is the most pieces of a stream that are deleted one by one. A backlog
// has tens of thousands, and so many deletions would have the store rewrite it again and again.
const deletedSinglyMax = 16

// appendDeletions takes the oldest pieces of one stream: all that end by the last one's end.
func appendDeletions(edits []Edit, oldest []piece) []Edit {
	if n := len(oldest); n > deletedSinglyMax {
		stream := uint64(oldest[0].stream)
		return append(edits, Edit{Key: key(piecePrefix, stream, oldest[0].last), End: key(piecePrefix, stream, oldest[n-1].last, math.MaxUint64) + "\x00"})
	}
	for _, pc := range oldest {
		edits = append(edits, Edit{Key: pc.key()})
	}
	return edits
}
