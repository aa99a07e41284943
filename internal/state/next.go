package state

import "github.com/cespare/xxhash/v2"

// Probed is the new effect of the test-only next release; see release.Next. It has a text in
// Note, and changes only the sum, so the digests show whether a replica has applied it.
const Probed EffectKind = 254

func (v *view) probe(e *Effect) { v.sum += xxhash.Sum64String(e.Note) }
