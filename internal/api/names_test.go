package api

import (
	"strings"
	"testing"
)

func TestNoRouteFoldsAnEndlessName(t *testing.T) {
	s, name := newVoter(t), strings.Repeat("x", nameBytesMax+1)
	const search = "/v1/availability?lat=1&lon=1&within_km=1&start=2099-08-03T08:00:00Z&end=2099-08-03T09:00:00Z&"
	for _, path := range []string{"/v1/unfilled?kind", "/v1/unfilled?crew", "/v1/bookings?incident", "/v1/changes?crew", search + "kind", search + "kind=tender&tags"} {
		s.raw("GET "+path+"="+name, "").want(t, 400, path[strings.LastIndexAny(path, "?&")+1:])
	}
}
