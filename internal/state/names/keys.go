package names

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"emberline/internal/fold"
	"emberline/internal/schema"
)

// A LabelKind is one of the fields of Labels.
type LabelKind uint8

const (
	ByOwner LabelKind = iota
	ByCrew
	ByIncident
	LabelKinds
)

// KeyOf returns one of some labels, in the form in which it is compared.
func KeyOf(l schema.Labels, kind LabelKind) string {
	switch kind {
	case ByCrew:
		return LabelKey(l.Crew)
	case ByIncident:
		return LabelKey(l.Incident)
	}
	return l.Owner
}

// ownerKeys has the keys of the labels that are slow to fold. They are made when an owner is, so the write that brings
// a label pays for it, and no list or condition that passes over many bookings does.
type ownerKeys struct {
	upTo Owner          // all up to this one have been looked at
	slow []foldedLabels // in order; only ever appended to
}

type foldedLabels struct {
	owner          Owner
	crew, incident string
}

// LabelKey is equal for all spellings of a label. It is the fold.Key, or a digest if that is long.
func LabelKey(label string) string {
	const bytesMax = 256
	key := fold.Key(label)
	if len(key) <= bytesMax {
		return key
	}
	sum := sha256.Sum256([]byte(key))
	return "\xff" + string(sum[:])
}

// foldNew adds the keys of the latest owners.
func (t *Owners) foldNew() {
	for int(t.keys.upTo) < t.names.Len() {
		t.keys.upTo++
		if l := t.Labels(t.keys.upTo); fold.Cost(l.Crew, l.Incident) > 0 {
			t.keys.slow = append(t.keys.slow, foldedLabels{t.keys.upTo, strings.Clone(LabelKey(l.Crew)), strings.Clone(LabelKey(l.Incident))})
		}
	}
}

// Key is KeyOf for an owner's labels.
func (t *Owners) Key(o Owner, kind LabelKind) string {
	i, slow := slices.BinarySearchFunc(t.keys.slow, o, func(f foldedLabels, o Owner) int { return cmp.Compare(f.owner, o) })
	switch {
	case slow && kind == ByCrew:
		return t.keys.slow[i].crew
	case slow && kind == ByIncident:
		return t.keys.slow[i].incident
	}
	return KeyOf(t.Labels(o), kind)
}
