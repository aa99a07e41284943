package bayou

import (
	"maps"
	"slices"

	"emberline/internal/state"
)

// A camp that is cut off can't hear that its hold has come into force, so its view would let other writes take the
// slots that the hold covers. When that happens, the replay starts again and presumes that site's holds to be in force.
// It goes by the waiting writes alone, and not by its replica's links, so replicas that have the same writes still agree.

// A presumption is a dormant hold that binds all the tentative writes of a replay, as do the others of its site.
type presumption struct {
	hold   *state.Hold
	write  *held  // that needed it
	before Vector // the writes that had been executed by then
}

// presume is called before h is executed. It reports whether r has started again for the sake of h.
func (r *replay) presume(rules Rules, h *held, w *Write) bool {
	for _, p := range r.presumed {
		// With this write, a new replay might not have needed the presumption.
		r.skipped = r.skipped || h.Seq > p.before[h.Stream] && h.compare(p.write) < 0
	}
	hold := rules.Presumes(r.forWrite(), w)
	// Whatever the rules say, no site starts the replay again more than once.
	if hold == nil || slices.ContainsFunc(r.presumed, func(p presumption) bool { return p.hold.Site == hold.Site }) {
		return false
	}
	r.presumed = append(r.presumed, presumption{hold, h, maps.Clone(r.have)})
	r.startAgain()
	return true
}

// Presumed returns the dormant holds that the tentative view has needed to be in force, one for each site.
func (v *View) Presumed() (holds []*state.Hold) {
	for _, p := range v.shown.presumed {
		holds = append(holds, p.hold)
	}
	return holds
}
