// Package origin proves who made a tentative write, however many relays it has passed.
//
// A stream is derived from its origin's key. The origin chains its writes by hash, and signs
// the chain at the end of each run (signer.go). Credentials name the key, and show that the
// origin was given the author's token (notary.go). Relays keep every run's signature, but
// send a voter only the last of each stream in a message (sender.go), and whoever gets
// writes checks them before its replica sees them (checker.go, unchecked.go).
//
// Voters are trusted. They need no proofs from each other. What they pass to others has its origin's
// proof if they have that (spare.go), and otherwise they sign in the origin's stead. But a voter may have missed
// another's revocation. So if it has a write only on other voters' word, it names those *sources*
// in its credentials and signs the write for everybody, and whoever knows better can refuse it. It signs its own
// clients' writes as any origin does, so those rest on nobody's word.
//
// The package is deterministic. journal/signed-writes.md has its costs.
package origin

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// A Notary makes and checks the signatures and credentials of tentative writes. It is safe for concurrent use.
type Notary interface {
	// Stream returns the stream that a nonce gives this replica.
	Stream(nonce uint64) bayou.Stream
	// Warrant returns the credentials by which its stream may hold writes of the token's bearer. Its own AuthorOf needs no token.
	Warrant(own Own, bearer schema.Author, token string) (*bayou.Credentials, error)
	// Transfer returns the same, given the sound credentials that Warrant or Transfer has made for another of its streams.
	Transfer(own Own, from *bayou.Credentials) *bayou.Credentials
	// Vouch returns the credentials by which this replica, a voter, signs for any stream.
	Vouch(s bayou.Stream, sources ...schema.KeyID) *bayou.Credentials
	// Sign signs a chain.
	Sign(chain bayou.Digest) bayou.Signature
	// Examine checks credentials, and says what they show.
	Examine(*bayou.Credentials) (Mandate, error)
	// Vouchers returns the key in sound credentials and then their sources, if they are a voter's. That
	// is cheap if they are not.
	Vouchers(*bayou.Credentials) []schema.KeyID
}

// Own is a replica's stream, with the nonce that gives it.
type Own struct {
	Stream bayou.Stream
	Nonce  uint64
}

// A Mandate is what sound credentials show: whose writes a key may sign.
type Mandate struct {
	Key     schema.KeyID
	Voter   bool           // the key is a voter's that vouches, and may sign for any author
	Author  schema.Author  // otherwise it is the origin's, and may sign for this one
	Sources []schema.KeyID // the voters on whose word a voter has the writes, the nearest first
	// Tokenless is set if the author is the replica itself, which may then write only as a keeper of holds.
	Tokenless bool
	Server    bool   // it is a camp's server
	Site      string // in its certificate, if any
	// Signed reports whether the key made a signature.
	Signed func(chain bayou.Digest, signature bayou.Signature) bool
}

// AuthorOf returns the author of what a replica writes in its own name. It has no token, so no revocation of a name is later.
func AuthorOf(name string, key schema.Credential) schema.Author {
	return schema.Author{Name: name, Rights: schema.Admin, Issued: math.MaxUint32, Via: key}
}

// SourcesMax is more voters than a write honestly passes. The nearest are kept, so a thief can't
// hide behind keys that he makes up.
const SourcesMax = 16

// withSources returns what is signed in place of a chain if the credentials have sources. A relay could
// otherwise show the same voter's plain credentials.
func withSources(chain bayou.Digest, p *bayou.Credentials) bayou.Digest {
	return sha256.Sum256(slices.Concat([]byte("sources"), chain[:], []byte(p.Text)))
}

// Voters at rules level 1 put the sources into the start of a chain, and gave each such write a chain of its own.
// None is made any more, but relays and carried files may still hold writes that were signed so.
const loneMark = "sources:"

// loneStart returns the start of such a chain.
func loneStart(p *bayou.Credentials) bayou.Digest {
	start := sha256.Sum256([]byte(p.Text))
	copy(start[:], loneMark)
	return start
}

func isLoneStart(chain bayou.Digest) bool { return string(chain[:len(loneMark)]) == loneMark }

// extend adds a write to a chain.
func extend(chain bayou.Digest, w *bayou.Write) bayou.Digest {
	b := append(make([]byte, 0, 512), chain[:]...)
	for _, n := range [...]uint64{uint64(w.Stream), w.Seq, uint64(w.Stamp)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	b = append(binary.AppendUvarint(b, uint64(len(w.ID))), w.ID...)
	return sha256.Sum256(append(b, w.Body...))
}
