package booking

import (
	"cmp"

	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/idfilter"
)

// An edit's if_version guards against changes that its author has not seen. It doesn't guard against what
// becomes of the author's own edits: one that has found no slots, has been overtaken, or is still on its way.

// changed reports whether a booking has changed since the version that a request names.
func (rs *Rules) changed(r state.Reader, row *schema.Row, req *Request) bool {
	if req.IfVersion == "" || req.IfVersion == row.Version {
		return false
	}
	s := r.Standing(req.IfVersion)
	if !s.Taken {
		onItsWay := req.keepsPast && schema.CountedBefore(req.IfVersion, req.orderID) && r.Forgot(req.IfVersion) == idfilter.No
		return !onItsWay || row.Version != row.ID && !schema.CountedBefore(row.Version, req.IfVersion)
	}
	named, _ := r.Lookup(req.IfVersion)
	version, _ := r.Lookup(row.Version)
	part, _ := r.Row(req.IfVersion) // the row of a lost part has its booking's owner
	rs.merge.revised = rs.merge.revised || s.Unfilled && part.ID != ""
	failed := s.Unfilled && cmp.Or(part.By, s.Owner) == req.By.Name && version.Place() <= named.Place()
	if rs.recalls(req) && (failed || schema.CountedBefore(row.Version, req.IfVersion)) {
		return !rs.isUndisturbed(r, req, false)
	}
	return !failed
}

// isUndisturbed reports whether the version that a request names is in its booking's history, and only the author's
// earlier edits have changed the booking since. If the request has been overtaken, the author's later edits may have too.
func (rs *Rules) isUndisturbed(r state.Reader, req *Request, overtaken bool) bool {
	named := req.IfVersion
	for p := range rs.history(r, req.Booking) {
		if p == nil {
			break
		}
		left, changed := p.left(req.Booking)
		own := p.res.By == req.By.Name
		switch {
		case p.id == named && (changed || p.id == req.Booking || own && r.Standing(named).Unfilled):
			return true
		case p.id == named && overtaken && own && p.wasOvertaken() && p.req != nil: // its own guard was never judged
			if named = p.req.IfVersion; named == "" {
				return true
			}
		case p.id == named, changed && !own:
			return false
		case !changed, schema.CountedBefore(p.id, named), place(r, p.id) == place(r, named):
		case !overtaken || left.Status == schema.StatusActive && (p.edit == nil || !req.precedes(p.edit)):
			return false
		}
	}
	return false
}
