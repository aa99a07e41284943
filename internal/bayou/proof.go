package bayou

import (
	"crypto/sha256"
	"encoding/binary"
)

// A Proof lets a relay show that a write is as its origin made it. The log only carries
// it, and keeps runs together; package origin makes and checks it.
//
// A run is consecutive writes of one stream under one signature. They share a stamp, so no
// other write comes between them in the tentative order.
type Proof struct {
	Before    Digest    // the hash chain over the stream, up to this write
	Signature Signature // of the chain after this write; zero unless it ends a run
	Papers    *Papers
}

// A Signature is one of Ed25519.
type Signature [64]byte

// Papers say whose key signs a stream, and for which author. They are immutable.
type Papers struct {
	ID   PapersID
	Text string
}

// A PapersID tells the papers of a stream apart.
type PapersID struct {
	Stream Stream
	Hash   uint64 // of the text
}

// NewPapers names a text.
func NewPapers(s Stream, text string) *Papers {
	sum := sha256.Sum256([]byte(text))
	return &Papers{ID: PapersID{s, binary.BigEndian.Uint64(sum[:])}, Text: text}
}

// EndsRun reports whether a message may end with this write.
func (w *Write) EndsRun() bool { return w.Proof == nil || w.Proof.Signature != Signature{} }

// A Quota is the room left in a message. A run that has begun may overdraw it.
type Quota struct {
	Writes, Bytes int

	begun, inRun bool
}

// Admit reports whether w still goes into the message, and if so counts it.
func (q *Quota) Admit(w *Write) bool {
	size := len(w.ID) + len(w.Body)
	if !q.inRun && (q.Writes <= 0 || q.begun && size > q.Bytes) {
		return false
	}
	q.Writes, q.Bytes, q.begun, q.inRun = q.Writes-1, q.Bytes-size, true, !w.EndsRun()
	return true
}
