package state

import (
	"github.com/cespare/xxhash/v2"

	"emberline/internal/schema"
)

func (v *view) probe(e *schema.Effect) { v.sum += xxhash.Sum64String(e.Note) }
