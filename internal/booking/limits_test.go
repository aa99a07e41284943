package booking

import (
	"fmt"
	"strings"
	"testing"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// acknowledgesAll sends a name's list in as few writes as the limit on a request allows.
func (f *fire) acknowledgesAll(who schema.Author) {
	f.Helper()
	for list := changesOf(f.Tables, who); len(list) > 0; {
		r := Request{Op: Seen, By: who}
		for _, c := range list {
			if r.Marks = append(r.Marks, c.Mark); r.Validate() != nil {
				r.Marks = r.Marks[:len(r.Marks)-1]
				break
			}
		}
		f.Logf("a seen of %d marks", len(r.Marks))
		f.do(fmt.Sprint("seen:", f.commits), r, "applied")
		list = list[len(r.Marks):]
	}
	equal(f.T, "changes left", len(changesOf(f.Tables, who)), 0)
}

func TestAFullSeenIsApplied(t *testing.T) {
	const client = "e41.k3xq7mzt2a.by=ana:"
	labelled := func(crew, incident string) func(*Request) {
		return func(r *Request) { r.Crew, r.Incident = crew, incident }
	}
	lost := func(n int, label func(*Request)) func(f *fire) {
		return func(f *fire) {
			camp := f.leave("camp")
			for i := range n {
				camp.answer(fmt.Sprint(client, i+1), wants(fmt.Sprintf("A%d-%d", 60+i, 61+i)).with(label))
			}
			f.do("b:1", wants("A60-1000").from(ben), "booked A60-1000")
			camp.returns(strings.Split(strings.Repeat(",rejected held", n)[1:], ",")...)
			f.acknowledgesAll(ana)
		}
	}
	long := labelled(strings.Repeat("c", LabelMax), strings.Repeat("i", LabelMax))
	fireStories(t, map[string]func(f *fire){
		"of lost books":             lost(125, labelled("Prineville Hotshots", "Cedar Ridge Complex")),
		"of a few with long labels": lost(40, long),
		"of bookings that were handed over": func(f *fire) {
			for i := range 40 {
				id, slot := fmt.Sprint(client, i+1), fmt.Sprintf("A%d-%d", 60+i, 61+i)
				f.do(id, wants(slot).with(long), "booked "+slot)
				f.do(fmt.Sprint("d:", i+1), Request{Op: Amend, By: dispatcher, Booking: id, For: ben.Name}, "booked "+slot)
			}
			f.acknowledgesAll(ana)
		},
	})
}

func TestAnEditDoesNotHideAChangeOfLabels(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("d:1", Request{Op: Amend, By: dispatcher, Booking: "a:1", Sets: IncidentPart | NotePart, Incident: "Pine Gulch", Note: "report at the north gate"}, "booked A60-120")
	f.do("a:2", wants("A60-180").of("a:1"), "booked A60-180") // its answer has slots, and neither label
	equal(t, "changes", len(changesOf(f.Tables, ana)), 1)
}

func TestTheLastWordOutlivesALostBookAndAnEditOfItsLabels(t *testing.T) {
	f := newFire(t)
	camp := f.leave("camp")
	camp.send("a:1", wants("A60-120"), "booked A60-120")
	camp.send("a:2", Request{Op: Amend, By: ana, Booking: "a:1", IfVersion: "a:1", Keep: true, Sets: NotePart, Note: "north gate"}, "booked A60-120")
	camp.send("a:3", wants("A200-300").of("a:1").with(func(r *Request) { r.IfVersion = "a:2" }), "booked A200-300")
	f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
	for _, w := range camp.waiting {
		t.Log(w.ID, outline(f.pass(w)))
	}
	f.holds("a:1", "A200-300")
}

func TestTheOrderOfAResourceStaysSmall(t *testing.T) {
	f := newFire(t)
	for i := range uint64(2_000) { // each begins a line, since the one before has committed
		r := Request{Op: Move, By: dispatcher, Resource: schema.Resource{ID: "A", At: geo.PointAt(44, -121)}}
		r.Lines = []schema.Line{{ID: schema.LineID(uint64(office), i+1), Epoch: 1}}
		f.at(office, fmt.Sprint("tracker:", i+1), r)
	}
	_, looked := f.Superseded(schema.Target{Table: schema.ResourceTable, ID: "A"}, dispatcher.Name, "tracker:99999", nil)
	equal(t, fmt.Sprintf("the %d entries are few", looked), looked < 100, true)
}

func TestMadeUpLinesCostLittle(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	for i := range uint64(500) {
		r := wants("A60-120").of("a:1")
		for j := range uint64(LinesMax) {
			r.Lines = append(r.Lines, schema.Line{ID: i<<8 | j, Epoch: 1})
		}
		f.at(office, fmt.Sprint("a:", i+2), r)
	}
	_, looked := f.Superseded(schema.Target{ID: "a:1"}, ana.Name, "a:99999", nil)
	equal(t, fmt.Sprintf("the %d entries are few", looked), looked < 1000, true)
}

func TestAStrangerCannotAcknowledgeAnOutage(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("d:1", outageOf("A"), "applied")
	m := changesOf(f.Tables, ana)[0].Mark // any crew may read this
	m.Owner, m.Outages = schema.NameHash(ben.Name), []uint32{m.Outages[0] ^ schema.NameHash(ana.Name) ^ schema.NameHash(ben.Name)}
	f.do("b:1", Request{Op: Seen, By: ben, Marks: []aMark{m}}, "applied")
	f.tells(ana, "a:1 out_of_service A60-120>A60-120 out_of_service")
}

func TestADivertMayNameItsLimitOfLargeBookings(t *testing.T) {
	f := newFire(t)
	divert := Request{Op: Book, By: dispatcher}
	for i := range DivertMax {
		unit, id := fmt.Sprint("OR-DEF Prineville Tender ", i), fmt.Sprint("a:", i+1)
		f.write(t, fmt.Sprint("fleet:", i+1), putAt(unit, 44, -121))
		r := Request{Op: Book, By: ana, Crew: "Engine 41", Incident: "Cedar Ridge"}
		for day := range schema.Minute(21) {
			r.Needs = append(r.Needs, Need{Resource: unit, Window: schema.Window{Start: 30e6 + day*1440, End: 30e6 + day*1440 + 720}})
		}
		f.write(t, id, r)
		divert.Needs, divert.Divert = append(divert.Needs, r.Needs[10]), append(divert.Divert, id)
	}
	f.now = 30e6 + 10*1440
	equal(t, "the cause", decoded(t, f.leave("office").answer("d:1", divert)).Cause.String(), "")
}

func TestAnAmendWithAFallbackLeavesABrokenUnit(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.do("d:1", outageOf("A"), "applied")
	f.do("a:2", wants("AB60-120").of("a:1"), "booked B60-120")
}
