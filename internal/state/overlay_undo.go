package state

import (
	"fmt"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state/ids"
)

// An undoLog has what an overlay needs to take its latest steps back.
type undoLog struct {
	frozen    int // the steps before those
	steps     []step
	replaced  []replacement
	reversals []func() // of the rarer effects
}

// A step is what Undo needs to know of the state before one write.
type step struct {
	sum                 uint64
	before              schema.Position // of the write's stream; Seq is 0 if the overlay had no write of it
	replaced, reversals int32           // lengths in the undoLog
	granted             int32           // and in the overlay
}

// A replacement is what a key had before a step changed it.
type replacement struct {
	ref versionRef
	version
}

func (u *undoLog) len() int { return u.frozen + len(u.steps) }

// forget drops the oldest n steps.
func (u *undoLog) forget(n int) {
	first := step{replaced: int32(len(u.replaced)), reversals: int32(len(u.reversals))}
	if n < len(u.steps) {
		first = u.steps[n]
	}
	u.frozen, u.steps = u.frozen+n, slices.Delete(u.steps, 0, n)
	u.replaced, u.reversals = slices.Delete(u.replaced, 0, int(first.replaced)), slices.Delete(u.reversals, 0, int(first.reversals))
	for i := range u.steps {
		u.steps[i].replaced -= first.replaced
		u.steps[i].reversals -= first.reversals
	}
}

// Freeze promises that the first so many steps will not be undone, which saves their memory.
func (o *Overlay) Freeze(steps int) {
	if n := steps - o.undo.frozen; 2*n > len(o.undo.steps) { // or else too many would have to be moved
		o.undo.forget(n)
	}
}

func (o *Overlay) beginStep(stream uint64) {
	u := &o.undo
	u.steps = append(u.steps, step{
		o.sum, schema.Position{Stream: stream, Seq: o.passed[stream]}, int32(len(u.replaced)), int32(len(u.reversals)), int32(len(o.granted)),
	})
}

func (o *Overlay) onUndo(reverse func()) { o.undo.reversals = append(o.undo.reversals, reverse) }

// save notes what k has, before the step at hand changes that.
func (o *Overlay) save(k ids.Key) *versionRef {
	u, ref := &o.undo, o.versions.makeRef(k)
	if n := len(u.replaced); n > int(u.steps[len(u.steps)-1].replaced) && u.replaced[n-1].key == k {
		return ref
	}
	had := version{key: k}
	if ref.number != 0 {
		had = *o.versions.at(ref.number)
	}
	u.replaced = append(u.replaced, replacement{*ref, had})
	return ref
}

// edit returns the version of k for the step at hand to change. It is empty if k had none.
func (o *Overlay) edit(k ids.Key) *version {
	ref := o.save(k)
	if ref.number == 0 {
		ref.number = o.versions.add(k)
	}
	return o.versions.own(ref.number)
}

// Undo takes back the latest writes until keep of them remain.
func (o *Overlay) Undo(keep int) {
	u := &o.undo
	if keep < u.frozen {
		panic(fmt.Sprintf("state: undoing all but %d steps, when %d are frozen", keep, u.frozen))
	}
	for u.len() > keep {
		s := u.steps[len(u.steps)-1]
		for i := len(u.replaced) - 1; i >= int(s.replaced); i-- {
			o.restore(&u.replaced[i])
		}
		for _, reverse := range slices.Backward(u.reversals[s.reversals:]) {
			reverse()
		}
		clear(u.reversals[s.reversals:])
		o.sum, o.passed[s.before.Stream], o.granted = s.sum, s.before.Seq, o.granted[:s.granted]
		u.steps, u.replaced, u.reversals = u.steps[:len(u.steps)-1], u.replaced[:s.replaced], u.reversals[:s.reversals]
	}
	o.reindex()
}

func (o *Overlay) restore(had *replacement) {
	ref := o.versions.ref(had.key)
	if ref.number != 0 {
		v := o.versions.own(ref.number)
		o.taken.Forget(o.grantedTo(v))
		o.moveClaims(had.key, o.grantedTo(v), o.grantedTo(&had.version))
		if *v = had.version; had.ref.number == 0 {
			o.versions.len--
		}
	}
	*ref = had.ref
}
