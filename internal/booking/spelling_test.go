package booking

import (
	"fmt"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

var laterHour = schema.Window{Start: 40_000_000, End: 40_000_060}

func needing(resource string, otherwise ...Fallback) Request {
	return Request{Op: Book, By: dispatcher, Needs: []Need{{Resource: resource, Window: laterHour, Else: otherwise}}}
}

func resourcesOf(res *schema.Result) (ids []string) {
	for _, s := range res.Slots() {
		ids = append(ids, s.Resource)
	}
	return ids
}

func TestAnotherSpellingIsTheSameResource(t *testing.T) {
	for id, other := range map[string]string{"T-14": "t-14", "Tender 7": "Tender\u00a07", "Cami\u00f3n-2": "Camio\u0301n-2", "T-9": " T-9\u200b"} {
		p := newPrimary()
		p.write(t, "put", putAt(id, 44, -121))
		terms := schema.HoldTerms{ID: "ridge", Site: "camp", Resources: []string{other, id}, Window: schema.Window{End: 60}}
		for i, r := range []Request{
			putAt(other, 45, -121),
			{Op: Move, By: dispatcher, Resource: schema.Resource{ID: other, At: geo.PointAt(46, -121)}},
			{Op: OutOfService, By: dispatcher, Resource: schema.Resource{ID: other}, Window: schema.Window{End: 60}},
			{Op: PutHold, By: dispatcher, Hold: &terms},
			needing(other),
		} {
			w := p.accept(fmt.Sprint("w", i), r)
			if e, _ := p.commit(t, w); schema.OutcomeOf(e.result) == schema.Rejected || Contradicts(w.Body, e.result) {
				t.Errorf("a %s of %+q is rejected, or its retry would be a conflict: %q", r.Op, other, e.result)
			}
		}
		equal(t, "the fleet", p.Resources("", 9), []schema.Resource{{ID: id, Kind: "tender", At: geo.PointAt(46, -121), InService: true}})
		equal(t, "its windows and its hold", []any{len(p.ServiceWindows(id)), p.Hold("ridge").Resources}, []any{1, []string{id}})

		second := needing(id, Fallback{Resource: other}, Fallback{Kind: "tender", WithinM: 9000})
		equal(t, "a second booking", p.write(t, "second", second).Outcome, schema.Rejected)
		clash := needing(other)
		equal(t, "the reason", Explain(p, "third", &clash, p.write(t, "third", clash)), id+" is held by w4")
	}
}

func TestKindsAndTagsMatchInAnySpellingButConditionsSeeThemAsStored(t *testing.T) {
	p := newPrimary()
	for i, kind := range []string{"Water Tender", "water tender", "water tender"} {
		put := putAt(fmt.Sprint("T-", i), 44+float64(i)/100, -121, []string{"Foam", "Foam", "foam"}[i])
		put.Resource.Kind = kind
		p.write(t, put.Resource.ID, put)
	}
	p.Tables = throughCheckpoint(t, p.Tables).Fork()
	for _, c := range []struct {
		search Fallback
		want   []string
	}{
		{Fallback{Kind: "WATER\u00a0TENDER", Tags: []string{"FOAM "}}, []string{"T-0"}},
		{Fallback{Kind: "Water Tender", Where: `kind == "water tender"`}, []string{"T-1"}},
		{Fallback{Kind: "Water Tender", Where: `"foam" in tags`}, []string{"T-2"}},
		{Fallback{Kind: "Water Tender", Tags: []string{"foam", "pump"}}, nil},
		{Fallback{Kind: "WaterTender"}, nil},
	} {
		c.search.WithinM, c.search.Near = 9000, new(geo.PointAt(44, -121))
		var res schema.Result
		e, _ := p.decide(p.accept("book", needing("", c.search)))
		must(t, res.Decode(e.result))
		equal(t, fmt.Sprint(c.search.Kind, c.search.Tags, c.search.Where), resourcesOf(&res), c.want)
	}
}

// withTwins has what only an earlier release could store.
func withTwins(t *testing.T) *primary {
	p := newPrimary()
	for _, id := range []string{"Tender 7", "tender 7", "T-14"} {
		w := p.accept("put."+strings.ReplaceAll(id, " ", ""), putAt(id, 44, -121))
		put := schema.Result{Outcome: schema.Applied, Effects: []schema.Effect{{Kind: schema.PutResource, Resource: putAt(id, 44, -121).Resource}}}
		p.commits++
		entry{Write: w, result: put.Encode()}.applyTo(t, p.Tables, p.commits)
	}
	p.Tables = throughCheckpoint(t, p.Tables).Fork()
	return p
}

func TestStoredTwinsStayApartAndAThirdSpellingIsAmbiguous(t *testing.T) {
	p := withTwins(t)
	equal(t, "twins", p.Twins(), [][]string{{"Tender 7", "tender 7"}})
	for i, id := range p.Twins()[0] {
		equal(t, "the booking", resourcesOf(p.write(t, fmt.Sprint("book", i), needing(id))), []string{id})
	}
	for i, r := range []Request{needing("TENDER 7"), needing("T-14", Fallback{Resource: "TENDER 7"}), putAt("TENDER 7", 44, -121)} {
		res := p.write(t, fmt.Sprint("third", i), r)
		if why := Explain(p, "", &r, res); res.Outcome != schema.Rejected || res.Cause != schema.CauseAmbiguous || !strings.Contains(why, `"Tender 7" "tender 7"`) {
			t.Errorf("a %s is %v: %s", r.Op, res.Outcome, why)
		}
	}
	retired := putAt("tender 7", 44, -121)
	retired.Resource.InService = false
	p.write(t, "retire", retired)
	equal(t, "twins, once one is out of service", len(p.Twins()), 0)
}

func TestATentativeResourceLeavesNoSpellingBehind(t *testing.T) {
	p := withTwins(t)
	view, w := p.Overlay(), p.accept("put", putAt("T-15", 44, -121))
	result, _ := p.rules.Decide(view, w)
	view.Apply(9, 1, w.ID, result)
	spelling := func(r state.Reader) string { id, _ := r.Spelling("t-15"); return id }
	equal(t, "in the view, and below it", []string{spelling(view), spelling(p)}, []string{"T-15", "t-15"})
	view.Undo(0)
	equal(t, "after an undo", spelling(view), "t-15")
}

// The camp's put loses to one of the office's, so the unit that the crew was shown gets another id.
func TestAnAnswerRecordsTheStoredIDAndIsKeptUnderAnother(t *testing.T) {
	for _, typed := range []Request{needing("T-15"), needing("t-15"), needing("gone", Fallback{Resource: "T–15"})} {
		p, name := newPrimary(), bayou.Name{Stream: 9, Seq: 2}
		view := p.Fork().Overlay()
		result, _ := p.rules.Decide(view, &bayou.Write{ID: "camp", Body: asAccepted(putAt("t-15", 44, -121))})
		view.Apply(9, 1, "camp", result)
		req := typed
		req.Keep, req.Accepted = true, 1
		if result, _ = p.rules.Offer(view, name, "book", &req, Setting{}); result == "" {
			t.Fatal("it is pending")
		}
		var copied Request
		must(t, copied.Decode(req.Encode()))
		retry := typed
		if !retry.UseTicket(view, "book", req.Ticket(view, "book")) {
			t.Fatal("its ticket is refused")
		}
		equal(t, "what its copies were shown", []string{copied.Shown.Slots[0].Resource, retry.Shown.Slots[0].Resource}, []string{"t-15", "t-15"})
		equal(t, "its needs", copied.Needs[0].Resource, typed.Needs[0].Resource)

		p.write(t, "office", putAt("T-15", 44, -121))
		p.commit(t, &bayou.Write{Name: bayou.Name{Stream: 8, Seq: 1}, ID: "book", Body: req.Encode()})
		b, _ := p.Booking("book")
		changes := p.Changes(state.Filter{Window: laterHour}, 0, paging.Cursor{}, 9).Changes
		equal(t, "its unit, and the changes", []any{b.Slots[0].Resource, len(changes)}, []any{"T-15", 0})
	}
}

func TestWorkedTimeIsRegainedUnderTheStoredSpelling(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	camp := f.leave("camp")
	camp.answer("d:1", putAt("z", 44, -121))
	camp.send("a:2", wants("A60-120", "z120-300").of("a:1"), "booked A60-120+z120-300")
	f.do("hq:1", putAt("Z", 44, -121), "applied")
	f.do("b:1", wants("Z250-300").from(ben), "booked Z250-300")
	f.now = 200
	camp.send("a:3", wants("B200-300").of("a:1"), "booked B200-300+A60-120+z120-200")
	camp.returns("applied", "rejected held", "booked B200-300+A60-120+Z120-200")
}
