package bayou

import (
	"slices"

	"emberline/internal/state"
	"emberline/internal/state/footprint"
)

// Precedents are the steps that the shown replay has lost, to a commit or to a write that came late. Such a write keeps its
// result unless something that it had read has changed. So the view is that of a whole replay, and the rules run only on clashes.
type precedents struct {
	steps []precedent // in the tentative order
	next  int
	drift footprint.Drift
}

type precedent struct {
	*held
	result string
	work   int
	*state.Footprint
}

func (p *precedents) remain() bool { return p.next < len(p.steps) }

func (p *precedents) clear() {
	clear(p.steps)
	p.steps, p.next = p.steps[:0], 0
	p.drift.Clear()
}

// keep takes the last n steps of a replay, which must be recent ones. They come before any that remain.
func (p *precedents) keep(r *replay, n int) {
	if !p.remain() {
		p.clear()
	}
	p.steps = slices.Delete(p.steps, 0, p.next)
	p.steps, p.next = append(p.steps, make([]precedent, n)...), 0
	copy(p.steps[n:], p.steps)
	for i, s := range r.recent[len(r.recent)-n:] {
		p.steps[i] = precedent{r.done[s.step], r.results.at(s.step), s.work, s.footprint}
	}
}

// find returns the precedent of the write that is to be executed next, or nil. It passes those whose writes have left.
func (p *precedents) find(h *held) *precedent {
	for p.remain() && p.steps[p.next].compare(h) <= 0 {
		s := &p.steps[p.next]
		if p.next++; s.held == h {
			return s
		}
		p.drift.AddStep(&s.Step)
	}
	return nil
}

// decided is told of a step for which the rules have run, and of its precedent if it had one.
func (p *precedents) decided(was, is *precedent) {
	switch {
	case !p.remain():
	case was == nil:
		p.drift.AddStep(&is.Step)
	case was.result == is.result:
		p.drift.AddRepeat(&was.Step, &is.Step)
	default:
		p.drift.AddStep(&was.Step)
		p.drift.AddStep(&is.Step)
	}
}
