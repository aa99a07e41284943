package booking

import (
	"fmt"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// at commits the next write of a stream, whose replica has the session's writes up to these positions. A taken id makes it a duplicate.
func (s telling) at(stream bayou.Stream, id string, r Request, after ...bayou.Name) *schema.Result {
	r.After = after
	return s.pass(&bayou.Write{Name: next(s, stream), ID: id, Body: asAccepted(r)})
}

// pass commits a write. A taken id makes it a duplicate.
func (s telling) pass(w *bayou.Write) *schema.Result {
	if _, taken := s.Lookup(w.ID); !taken {
		e, _ := s.commit(s, w)
		equal(s.T, "the result contradicts its own body", Contradicts(w.Body, e.result), false)
		return decoded(s, e.result)
	}
	e := entry{w, s.rules.Repeat(s.Tables, w, true, nil)}
	s.commits++
	e.applyTo(s, s.Tables, s.commits)
	return decoded(s, e.result)
}

// atOld is at for a write that release 0.2.0 has accepted.
func (s telling) atOld(stream bayou.Stream, id string, r Request, after ...bayou.Name) *schema.Result {
	r.After = after
	return s.pass(&bayou.Write{Name: next(s, stream), ID: id, Body: r.Encode()})
}

const (
	office bayou.Stream = 1 + iota
	laptop
	neighbour
	elsewhere
)

func upTo(stream bayou.Stream, seq uint64) bayou.Name { return bayou.Name{Stream: stream, Seq: seq} }

func TestALaterCopyWithoutItsSessionLeavesAnOldWriteSuperseded(t *testing.T) {
	s, amend := newTelling(t), asking("a:1", "B", "B")
	s.write(s, "a:1", asking("", "A", "A"))
	s.atOld(office, "tablet:2", amend, upTo(elsewhere, 1))
	s.atOld(laptop, "tablet:2", amend)
	equal(t, "the earlier amend", s.atOld(elsewhere, "older", amend).Cause, schema.CauseSuperseded)
}

func moveTo(id string, lat float64) Request {
	return Request{Op: Move, By: dispatcher, Resource: schema.Resource{ID: id, At: geo.PointAt(lat, -121)}}
}

func brokenAt(id string, lat float64, tags ...string) Request {
	r := putAt(id, lat, -121, tags...)
	r.Resource.InService = false
	return r
}

func (s telling) expectResource(want Request) {
	s.Helper()
	got, _, _ := s.Resource(want.Resource.ID)
	equal(s.T, "resource", fmt.Sprint(got), fmt.Sprint(want.Resource))
}

func TestAMoveSupersedesOnlyThePosition(t *testing.T) {
	s := newTelling(t)
	s.at(office, "d:3", moveTo("A", 46), upTo(laptop, 2))
	equal(t, "the earlier move", s.at(laptop, "d:1", moveTo("A", 43)).Cause, schema.CauseSuperseded)
	equal(t, "the earlier put", s.at(laptop, "d:2", brokenAt("A", 45, "foam")).Outcome, schema.Applied)
	s.expectResource(brokenAt("A", 46, "foam"))

	s.at(office, "d:5", putAt("A", 47, -121), upTo(laptop, 3))
	equal(t, "a move behind a put", s.at(laptop, "d:4", moveTo("A", 43)).Cause, schema.CauseSuperseded)
}

func leaving(p Parts, r Request) Request {
	r.Leave(p)
	return r
}

func TestAPutLeavesWhatItIsToldTo(t *testing.T) {
	s := newTelling(t)
	s.at(office, "d:1", brokenAt("A", 44, "pump"))
	s.at(laptop, "e:1", leaving(Service, putAt("A", 45, -121, "foam")))
	s.expectResource(brokenAt("A", 45, "foam"))
	s.at(laptop, "e:2", leaving(Tags|Service, putAt("A", 46, -121)))
	s.expectResource(brokenAt("A", 46, "foam"))
	s.at(laptop, "e:3", leaving(Tags|Service, putAt("new", 46, -121)))
	s.expectResource(putAt("new", 46, -121))

	// What it leaves, an earlier write of its session still sets.
	s.at(office, "d:4", leaving(Service, putAt("B", 47, -121, "foam")), upTo(neighbour, 2))
	equal(t, "a put of the same parts", s.at(neighbour, "d:2", leaving(Service, putAt("B", 43, -121))).Cause, schema.CauseSuperseded)
	s.at(neighbour, "d:3", brokenAt("B", 43, "pump"))
	s.expectResource(brokenAt("B", 47, "foam"))

	equal(t, "level", LevelOf(new(leaving(Tags, putAt("A", 44, -121))).Encode()), 2)
	equal(t, "a move that leaves is valid", new(leaving(Tags, moveTo("A", 44))).Validate() == nil, false)
}

func TestAPutBackInServiceLeavesALaterMove(t *testing.T) {
	s := newTelling(t)
	s.at(office, "d:1", brokenAt("A", 44, "pump"))
	s.at(office, "x:1", moveTo("A", 46))
	back := leaving(Tags|KindPart|PlacePart, putAt("A", 44, -121))
	back.Resource.Kind = "stale"
	s.at(laptop, "d:3", back)
	s.expectResource(putAt("A", 46, -121, "pump"))

	s.at(neighbour, "d:2", moveTo("A", 47)) // which the put has not superseded
	s.expectResource(putAt("A", 47, -121, "pump"))
	equal(t, "a put that leaves everything is valid", new(leaving(allParts, putAt("A", 44, -121))).Validate() == nil, false)
}

// A session amends three times, with ids that have no counter, and then sends the first again at the office.
func TestAnEarlierAmendDoesNotHideALaterOneThatARetrySuperseded(t *testing.T) {
	s, first := newTelling(t), asking("a:1", "B", "B")
	s.write(s, "a:1", asking("", "A", "A"))
	s.atOld(office, "first", first, upTo(laptop, 2), upTo(neighbour, 1))
	s.atOld(neighbour, "third", asking("a:1", "A", "A"), upTo(laptop, 2))
	s.expect("moved A>B superseded")
	s.atOld(laptop, "first", first)
	s.atOld(laptop, "second", asking("a:1", "C", "C"))
	equal(t, "changes listed, while the crew counts on A", len(anasChanges(s.Tables)), 1)
}

func TestAnEarlierPutDoesNotMakeNewsOfAnAcknowledgedOutage(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	s.at(office, "d:2", leaving(Tags, brokenAt("A", 44)), upTo(laptop, 1))
	s.see(anasChanges(s.Tables)[0].Mark)
	s.expect("")
	s.at(laptop, "d:1", putAt("A", 44, -121, "foam"))
	s.expectResource(brokenAt("A", 44, "foam"))
	s.expect("")
}
