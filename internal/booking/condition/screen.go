package condition

import (
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// A Screen applies the `where` of a search for a read. No result depends on a read, so it is charged only the
// work that is really done. The zero value is ready for Start.
type Screen struct {
	evaluator Evaluator
	where     *Compiled // nil admits all
	left      allowance
}

type allowance int

func (a *allowance) Charge(_, work int) { *a -= allowance(work) }
func (a *allowance) Left() int          { return int(*a) }

// Start takes the condition of the next search, which may be empty, and the work that it may cost.
func (s *Screen) Start(where string, work int) {
	if s.where, s.left = nil, allowance(work); where != "" {
		s.evaluator.StartWrite()
		s.where = s.evaluator.Where(where, &s.left)
	}
}

// Left returns the work that is left. Once that is negative, the condition admits nothing.
func (s *Screen) Left() int { return s.left.Left() }

// Admits reports whether the condition is true of a resource at some distance, and what it took to find out.
func (s *Screen) Admits(r *schema.Resource, distance geo.Distance) (admits bool, work int) {
	if s.where == nil || s.left < 0 {
		return s.where == nil, 0
	}
	had := s.left
	admits, _ = s.evaluator.Admits(s.where, r, distance, &s.left)
	return admits, int(had - s.left)
}
