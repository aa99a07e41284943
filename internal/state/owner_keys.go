package state

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"
	"unicode/utf8"

	"emberline/internal/fold"
)

// ownerKeys has the keys of the labels that are slow to fold. They are made when an owner is, so the write that brings
// a label pays for it, and no list or condition that passes over many bookings does.
type ownerKeys struct {
	upTo owner          // all up to this one have been looked at
	slow []foldedLabels // in order; only ever appended to
}

type foldedLabels struct {
	owner          owner
	crew, incident string
}

// labelKey is equal for all spellings of a label. It is the fold.Key, or a digest if that is long.
func labelKey(label string) string {
	const bytesMax = 256
	key := fold.Key(label)
	if len(key) <= bytesMax {
		return key
	}
	sum := sha256.Sum256([]byte(key))
	return "\xff" + string(sum[:])
}

// foldNew adds the keys of the latest owners.
func (t *ownerTable) foldNew() {
	beyondASCII := func(r rune) bool { return r >= utf8.RuneSelf }
	for int(t.keys.upTo) < t.names.Len() {
		t.keys.upTo++
		if l := t.labels(t.keys.upTo); strings.ContainsFunc(l.Crew, beyondASCII) || strings.ContainsFunc(l.Incident, beyondASCII) {
			t.keys.slow = append(t.keys.slow, foldedLabels{t.keys.upTo, strings.Clone(labelKey(l.Crew)), strings.Clone(labelKey(l.Incident))})
		}
	}
}

// key is Labels.key for an owner's labels.
func (t *ownerTable) key(o owner, kind labelKind) string {
	i, slow := slices.BinarySearchFunc(t.keys.slow, o, func(f foldedLabels, o owner) int { return cmp.Compare(f.owner, o) })
	switch {
	case slow && kind == byCrew:
		return t.keys.slow[i].crew
	case slow && kind == byIncident:
		return t.keys.slow[i].incident
	}
	return labelsKey(t.labels(o), kind)
}
