package booking

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// hurries has the desk answer an urgent write, and says what becomes of it at the primary: "queued", "declined" or its result. It commits nothing.
func (d *desk) hurries(id string, r Request, want string) {
	d.Helper()
	waiting := newPlainBacklog()
	for _, w := range d.waiting {
		waiting.add(w.Stream, w.ID, w.Body)
		waiting.streams[w.Stream][w.Seq-1].Stamp = bayou.Stamp(w.Seq)
	}
	r.Site, r.Accepted = d.site, uint32(d.now)*60
	rules, ordinary := Rules{}, next(d.view, d.stream)
	rules.Offer(d.view, ordinary, id, &r, d.setting)
	b := Backlog{Committed: d.committed, Tentative: d.view, InView: func(bayou.Name) bool { return true }, Whole: true, Writes: waiting, Index: new(BacklogIndex)}
	got := "queued"
	if passed, why := rules.AsUrgent(&b, id, &r); why == "" {
		w := &bayou.Write{Name: bayou.Name{Stream: 99, Seq: 1}, ID: id, Body: r.Express(ordinary, passed).Encode()}
		rules.Tick(d.now.Time().Add(time.Second))
		result, _ := rules.Decide(d.Tables, w)
		if got = outline(decoded(d, result)); rules.Declines(d.Tables, w, result) != "" {
			got = "declined"
		}
	}
	equal(d.T, "the urgent "+id, got, want)
}

func judgedAnew(r Request) Request { return r.with(func(r *Request) { r.Keep = false }) }

func TestAnUrgentWriteHarmsNoWaitingWrite(t *testing.T) {
	for name, story := range map[string]func(f *fire){
		"it takes no hours that a duty limit leaves them": func(f *fire) {
			f.do("limit:1", limiting("shift", 100, 300), "applied")
			camp := f.leave("camp")
			camp.send("a:1", wants("A1000-1100"), "booked A1000-1100")
			f.do("b:1", wants("B1100-1160").from(ben), "booked B1100-1160")
			camp.hurries("u:1", judgedAnew(wants("A1100-1160")), "queued")
			camp.hurries("u:2", wants("BA1100-1160"), "declined")
			camp.hurries("u:3", wants("BC1100-1160"), "booked C1100-1160")
			camp.hurries("u:4", wants("A1400-1460"), "booked A1400-1460")
		},
		"it passes no new limit": func(f *fire) {
			camp := f.leave("camp")
			camp.send("limit:1", limiting("shift", 100, 300), "applied")
			camp.hurries("u:1", judgedAnew(wants("A1000-1200", "B1000-1010")), "queued")
			camp.hurries("u:2", wants("A1000-1010"), "queued")
		},
		"it passes no new hold for another site": func(f *fire) {
			camp := f.leave("camp")
			camp.send("hold", Request{Op: PutHold, By: dispatcher, Hold: &schema.HoldTerms{
				ID: "ridge", Site: "ridge", Resources: []string{"A"}, Window: schema.Window{Start: 100, End: 2000}, Always: true,
			}}, "applied")
			camp.hurries("u:1", judgedAnew(wants("A100-200")), "queued")
		},
		"it takes no request that one has or had": func(f *fire) {
			f.do("a:0", wants("C500-600").numbered("E-1"), "booked C500-600")
			camp := f.leave("camp")
			camp.send("a:1", wants("A60-120").numbered("E-7"), "booked A60-120")
			camp.hurries("u:1", wants("B60-120").numbered("e-7"), "queued")
			camp.send("a:2", cancelOf("a:1"), "applied")
			camp.hurries("u:2", wants("B60-120").numbered("E-7"), "queued")
			camp.hurries("u:3", wants("B60-120").numbered("E-8"), "booked B60-120")
			camp.hurries("u:4", wants("C500-550").of("a:0"), "booked C500-550")
			camp.send("hq:1", correcting("a:0", "Pine"), "booked C500-600")
			camp.send("a:3", cancelOf("a:0"), "applied")
			inPine := func(r *Request) { r.Incident = "Pine" }
			camp.hurries("u:5", wants("B60-120").numbered("E-1").with(inPine), "queued")
			camp.hurries("u:6", wants("B60-120").numbered("E-2").with(inPine), "booked B60-120")
		},
		"nor one that a cancelled book has named by another's id": func(f *fire) {
			f.do("a:1", wants("A60-120").numbered("E-1"), "booked A60-120")
			f.do("a:2", cancelOf("a:1"), "applied")
			camp := f.leave("camp")
			camp.send("a:3", wants("B60-120").numbered("a:1"), "booked B60-120")
			camp.send("a:4", cancelOf("a:3"), "applied")
			camp.hurries("u:1", wants("C60-120").numbered("E-1"), "queued")
		},
		"it does not pass the book whose id is its request": func(f *fire) {
			camp, id := f.leave("camp"), "desk.by="+dispatcher.Name+":1"
			camp.send(id, wants("A60-120").byDispatchFor(ana), "booked A60-120")
			camp.send("hq:2", takingFrom(id, "A60-120"), "booked A60-120")
			camp.hurries("u:1", wants("B60-120").numbered(id), "queued")
		},
		"its search gets no unit that one has taken out of service": func(f *fire) {
			camp := f.leave("camp")
			camp.send("hq:1", Request{Op: OutOfService, By: dispatcher, Resource: schema.Resource{ID: "A"}, Window: schema.Window{End: 900}}, "applied")
			nearest := Fallback{Kind: "tender", WithinM: 1000, Near: new(geo.PointAt(44, -121))}
			camp.hurries("u:1", Request{Op: Book, By: ana, Needs: []Need{{Window: schema.Window{Start: 60, End: 120}, Else: []Fallback{nearest}}}}, "declined")
		},
		"nor does it get one for hours that are over": func(f *fire) {
			f.now = 200
			camp := f.leave("camp")
			camp.send("hq:1", Request{Op: OutOfService, By: dispatcher, Resource: schema.Resource{ID: "A"}, Window: schema.Window{End: 900}}, "applied")
			camp.hurries("u:1", judgedAnew(wants("A60-120")), "queued")
		},
		"it takes no time that one asks for and a later one gives back": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("A100-300"), "booked A100-300")
			camp.send("a:2", wants("A100-200").of("a:1"), "booked A100-200")
			camp.send("a:3", wants("C100-300"), "booked C100-300")
			camp.send("a:4", cancelOf("a:3"), "applied")
			f.do("b:1", wants("B200-300").from(ben), "booked B200-300")
			camp.hurries("u:1", wants("A200-300"), "queued")
			camp.hurries("u:2", wants("BA200-300"), "declined")
			camp.hurries("u:3", wants("C200-300"), "booked C200-300")
			camp.hurries("u:4", judgedAnew(wants("A100-150")), "booked A100-150") // a plain clash
		},
		"nor that of a cancelled booking which would then have taken another unit": func(f *fire) {
			f.do("a:1", wants("A100-200"), "booked A100-200")
			f.do("a:2", wants("A500-600"), "booked A500-600")
			camp := f.leave("camp")
			camp.send("a:3", wants("B100-200").of("a:1"), "booked B100-200")
			camp.send("a:4", wants("BC300-400"), "booked B300-400")
			camp.send("hq:1", takingFrom("a:2", "A500-550").with(func(r *Request) { r.Needs = append(r.Needs, wants("B500-600").Needs...) }), "booked A500-550+B500-600")
			camp.send("b:1", wants("A100-200", "C300-400", "A550-600").from(ben), "booked A100-200+C300-400+A550-600")
			for _, id := range []string{"a:1", "a:4", "hq:1"} {
				camp.send("end-"+id, cancelOf(id).from(dispatcher), "applied")
			}
			for _, need := range []string{"B100-200", "B300-400", "B500-600"} {
				camp.hurries("u:1", wants(need), "queued")
			}
			camp.send("a:5", wants("BC700-800"), "booked B700-800")
			camp.send("b:2", wants("A700-800").from(ben), "booked A700-800")
			camp.send("a:6", cancelOf("a:5"), "applied")
			camp.send("b:3", wants("C700-800").from(ben), "booked C700-800")
			camp.hurries("u:2", wants("B700-800"), "booked B700-800") // nobody has had its fallback meanwhile
		},
		"its search gets no unit that one has moved or changed": func(f *fire) {
			nearest := Fallback{Kind: "tender", WithinM: 1000, Near: new(geo.PointAt(44, -121))}
			search := Request{Op: Book, By: ana, Needs: []Need{{Window: schema.Window{Start: 60, End: 120}, Else: []Fallback{nearest}}}}
			for _, change := range []Request{
				{Op: Move, Resource: schema.Resource{ID: "A", At: atOtherFire}},
				{Op: Put, Resource: schema.Resource{ID: "a", Kind: "engine", InService: true, At: *nearest.Near}},
			} {
				camp := f.leave("camp")
				camp.send("hq:1", change.from(dispatcher), "applied")
				camp.hurries("u:1", search, "declined")
				camp.hurries("u:2", wants("A60-120"), "booked A60-120")
			}
		},
		"nor is it made from the old place of an incident": func(f *fire) {
			f.do("hq:1", registering("Cedar", geo.PointAt(44, -121), 0), "applied")
			camp := f.leave("camp")
			camp.send("hq:2", registering("cedar", atOtherFire, 0), "applied")
			camp.hurries("u:1", orAnyTender("A60-120").in("Cedar"), "queued")
			camp.hurries("u:2", orAnyTender("A60-120").in("Pine"), "booked A60-120")
			camp.hurries("u:3", wants("A60-120").in("Cedar"), "booked A60-120")
		},
		"it passes no limit that binds a unit only since one has changed it": func(f *fire) {
			f.do("limit:1", limiting("shift", 100, 300).with(func(r *Request) { r.Limit.Kind = "helicopter" }), "applied")
			camp := f.leave("camp")
			camp.send("hq:1", Request{Op: Put, By: dispatcher, Resource: schema.Resource{ID: "A", Kind: "helicopter", InService: true}}, "applied")
			camp.hurries("u:1", judgedAnew(wants("A1000-1200")).with(func(r *Request) { r.Needs[0].Else = []Fallback{{Resource: "B"}} }), "queued")
			camp.hurries("u:2", wants("B1000-1200"), "booked B1000-1200")
		},
		"nor one that has bound it until then": func(f *fire) {
			f.do("limit:1", limiting("shift", 100, 300), "applied")
			camp := f.leave("camp")
			camp.send("a:1", wants("A1150-1240"), "booked A1150-1240")
			camp.send("hq:1", Request{Op: Put, By: dispatcher, Resource: schema.Resource{ID: "a", Kind: "engine", InService: true}}, "applied")
			camp.hurries("u:1", wants("A1000-1090"), "queued")
			camp.hurries("u:2", wants("A2000-2090"), "booked A2000-2090")
		},
		"nor one that its camp has not heard of": func(f *fire) {
			idle, camp := f.leave("idle"), f.leave("camp")
			camp.send("a:1", wants("A1000-1100"), "booked A1000-1100")
			camp.hurries("u:1", wants("A1100-1160"), "booked A1100-1160")
			f.do("limit:1", limiting("shift", 100, 300), "applied")
			camp.hurries("u:2", wants("A1100-1160"), "declined")
			idle.hurries("u:3", wants("A1100-1160"), "booked A1100-1160")
		},
		"nor one that binds a unit since another site has changed it": func(f *fire) {
			f.do("limit:1", limiting("shift", 100, 300).with(func(r *Request) { r.Limit.Kind, r.Limit.Tag = "", "night" }), "applied")
			camp := f.leave("camp")
			camp.send("a:1", wants("B1000-1100"), "booked B1000-1100")
			f.do("hq:1", Request{Op: Put, By: dispatcher, Resource: schema.Resource{ID: "B", Kind: "tender", Tags: []string{"night"}, InService: true, At: geo.PointAt(44, -121)}}, "applied")
			camp.hurries("u:1", wants("B1100-1160"), "declined")
			camp.hurries("u:2", wants("A1100-1160"), "booked A1100-1160")
			f.do("b:1", wants("A1100-1160", "C1100-1160").from(ben), "booked A1100-1160+C1100-1160")
			camp.hurries("u:3", orAnyTender("A1100-1160"), "declined")
		},
		"it is not rejected for a slot that it gets only by passing them": func(f *fire) {
			camp := f.leave("camp")
			camp.send("a:1", wants("B130-220"), "booked B130-220")
			camp.hurries("u:1", judgedAnew(wants("BA100-190", "B10-130")), "declined")
		},
		"it takes no covered slot by diverting the hold": func(f *fire) {
			f.do("hold", Request{Op: PutHold, By: dispatcher, Hold: &schema.HoldTerms{
				ID: "ridge", Site: "ridge", Resources: []string{"A"}, Window: schema.Window{Start: 100, End: 2000}, Always: true,
			}}, "applied")
			camp := f.leave("ridge")
			camp.setting = Setting{Reach: CutOff, MayCover: true}
			equal(f.T, "it is covered", camp.send("a:1", wants("A100-200"), "booked A100-200").Covered(), true)
			camp.hurries("u:1", takingFrom("ridge", "BA100-200"), "queued")

			camp.send("hq:1", takingFrom("ridge", "BA300-400").with(func(r *Request) { r.SkipHold = true }), "booked B300-400")
			equal(f.T, "a slot that a waiting divert may take is covered", camp.send("a:2", wants("A300-400"), "booked A300-400").Covered(), false)
		},
	} {
		t.Run(name, func(t *testing.T) { story(newFire(t)) })
	}
}

func TestAnUrgentEditPassesNoWriteThatChecksItsBooking(t *testing.T) {
	filling := func(request, listed string, hours schema.Window) Request {
		return wants("C" + fmt.Sprint(hours.Start, "-", hours.End)).byDispatchFor(ana).with(func(r *Request) {
			r.Number, r.IfUnfilled = request, &Listing{Booking: listed, Hours: []schema.Window{hours}}
		})
	}
	fireStories(t, map[string]func(f *fire){
		"by its version": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("a:2", wants("B60-120"), "booked B60-120")
			camp := f.leave("camp")
			camp.send("hq:1", cancelOf("a:2").from(dispatcher).with(func(r *Request) { r.IfVersions = []Versioned{{"a:1", "a:1"}} }), "applied")
			camp.hurries("a:3", wants("A60-180").of("a:1"), "queued")
		},
		"in another's condition": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			f.do("a:2", wants("C60-120"), "booked C60-120")
			camp := f.leave("camp")
			camp.send("p:1", planning("s:", when(`stands("a:1")`, wants("B60-120"))).from(dispatcher), "0: [B60-120]")
			camp.hurries("a:3", cancelOf("a:1"), "queued")
			camp.hurries("a:4", cancelOf("a:2"), "applied")
		},
		"or the need of its request": func(f *fire) {
			f.do("a:1", wants("A60-120").with(func(r *Request) { r.Number = "E-7" }), "booked A60-120")
			f.do("hq:1", takingFrom("a:1", "A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("hq:2", filling("E-7", "a:1", schema.Window{Start: 60, End: 120}).in(""), "booked C60-120")
			camp.hurries("a:2", cancelOf("a:1"), "queued")
		},
		"or of its lost part": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:2", wants("A60-180").of("a:1"), "booked A60-180")
			f.do("b:1", wants("A120-180").from(ben), "booked A120-180")
			camp.returns("rejected held")
			camp = f.leave("camp")
			camp.send("hq:1", filling("a:2", "a:2", schema.Window{Start: 120, End: 180}).in(""), "booked C120-180")
			camp.hurries("a:3", cancelOf("a:1"), "queued")
		},
	})
}
