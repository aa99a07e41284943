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
	Before      Digest    // the hash chain over the stream, up to this write
	Signature   Signature // of the chain after this write; zero unless it ends a run
	Credentials *Credentials
	Checked     bool // the signature is known to be sound, and not only covered by a later one; this is not stored
	Spare       bool // a voter has kept it, and could vouch for the write without it; this is not stored either
}

// Secondhand returns what stands for a proof at a voter that has a write only on other voters' word.
// It has no chain and no signature, and the credentials name those voters.
func Secondhand(p *Credentials) *Proof { return &Proof{Credentials: p, Signature: secondhand} }

// Warranted stands for a proof at a voter whose own client has made the write. The credentials are those of an origin.
func Warranted(p *Credentials) *Proof { return &Proof{Credentials: p, Signature: warranted} }

// No key has made these. A folder of format 6 may have oldSecondhand in the place of secondhand.
var secondhand, oldSecondhand, warranted = Signature{0: 'h'}, Signature{0: 'l'}, Signature{0: 'w'}

// HasOnlyCredentials reports whether a voter has yet to sign the write under the credentials of its proof.
func (w *Write) HasOnlyCredentials() bool {
	return w.IsSecondhand() || w.Proof != nil && w.Proof.Signature == warranted
}

// IsSecondhand reports whether the write has a proof from Secondhand.
func (w *Write) IsSecondhand() bool {
	return w.Proof != nil && (w.Proof.Signature == secondhand || w.Proof.Signature == oldSecondhand)
}

// A Signature is one of Ed25519.
type Signature [64]byte

// Credentials say whose key signs a stream, and for which author. They are immutable.
type Credentials struct {
	ID   CredentialsID
	Text string
}

// A CredentialsID tells the credentials of a stream apart.
type CredentialsID struct {
	Stream Stream
	Hash   uint64 // of the text
}

// NewCredentials names a text.
func NewCredentials(s Stream, text string) *Credentials {
	sum := sha256.Sum256([]byte(text))
	return &Credentials{ID: CredentialsID{s, binary.BigEndian.Uint64(sum[:])}, Text: text}
}

// Shown is the credentials that the other end of a link remembers. Its zero value has none.
type Shown struct {
	ids   map[CredentialsID]bool
	bytes int
}

// ShownBytesMax bounds what both ends remember, by Size. It is some 35,000 sets of credentials.
const ShownBytesMax = 32 << 20

// Size is about the memory that credentials take.
func (p *Credentials) Size() int { return max(len(p.Text), 512) }

// Show takes note of credentials, and reports whether they are new.
func (s *Shown) Show(p *Credentials) bool {
	if s.ids[p.ID] {
		return false
	}
	if s.ids == nil {
		s.ids = map[CredentialsID]bool{}
	}
	s.ids[p.ID], s.bytes = true, s.bytes+p.Size()
	return true
}

// Afresh comes before each message. It forgets all if there are too many, and reports that.
func (s *Shown) Afresh() bool {
	full := s.bytes >= ShownBytesMax
	if full {
		s.ids, s.bytes = nil, 0
	}
	return full
}

// EndsRun reports whether a message may end with this write.
func (w *Write) EndsRun() bool { return w.Proof == nil || w.Proof.Signature != Signature{} }

// Weight estimates the bytes that a write takes between sites. The fields of an ordinary write
// shrink to a tenth there, but a long note or condition hardly shrinks.
func (w *Write) Weight() int {
	const ordinaryMax = 192
	size := len(w.ID) + len(w.Body)
	return min(size, ordinaryMax)/10 + max(size-ordinaryMax, 0)
}

// A run ends with the write that reaches one of these limits. No message ends inside a run,
// so they bound how far one can be over its own.
const (
	runWritesMax = 256
	runBytesMax  = 32 << 10
)

// A Run measures the writes since the last signature. Its zero value has none.
type Run struct {
	Last          *Write
	writes, bytes int
}

// Add makes w the run's last write.
func (r *Run) Add(w *Write) {
	r.Last, r.writes, r.bytes = w, r.writes+1, r.bytes+w.Weight()
}

// Full reports whether the run must end.
func (r *Run) Full() bool { return r.writes >= runWritesMax || r.bytes >= runBytesMax }

// Takes reports whether the run has begun, and w may be next in it.
func (r *Run) Takes(w *Write) bool {
	return r.Last != nil && !r.Full() && w.Stream == r.Last.Stream && w.Seq == r.Last.Seq+1 && w.Stamp == r.Last.Stamp
}

// A Quota is the room left in a message. A run that has begun may overdraw it, but only as
// far as an honest one could: pieces of a thief's twin streams can make one with no end.
type Quota struct {
	Writes      int
	Bytes       int // by Weight
	Credentials int // the bytes that each set takes which is new to the peer

	begun bool
	open  Run
}

// Admit reports whether w still goes into the message, and if so counts it.
func (q *Quota) Admit(w *Write) bool {
	size := w.Weight()
	if !q.open.Takes(w) {
		if q.Writes <= 0 || q.begun && size > q.Bytes {
			return false
		}
		q.open = Run{}
	}
	q.Writes, q.Bytes, q.begun = q.Writes-1, q.Bytes-size, true
	if q.open.Add(w); w.EndsRun() {
		q.open = Run{}
	}
	return true
}
