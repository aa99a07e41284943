package booking

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A seen of rules level 2 lists its session's waiting writes in other streams, as an amend does.
func TestAnOldSeenMayComeAfterOtherWrites(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	seen := Request{Op: Seen, By: ana, Marks: []aMark{{Booking: "a:1", Owner: state.NameHash(ana.Name)}}}
	p := split(seen.Encode())
	body := string(appendAccepted([]byte(p.author), Amend, "camp", []bayou.Name{upTo(neighbour, 1)})) + p.operation
	res := s.pass(&bayou.Write{Name: next(s, laptop), ID: "a:2", Body: body})
	equal(t, "the result", outline(res), "applied")
	equal(t, "the changes, since the mark shows no slots", len(anasChanges(s.Tables)), 1)

	var r Request
	must(t, r.Decode(body))
	equal(t, "the body", r.Encode(), body)
}
