package booking

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// A seen of rules level 2 lists its session's waiting writes in other streams, as an amend does.
func TestAnOldSeenMayComeAfterOtherWrites(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", asking("", "A", "A"))
	seen := Request{Op: Seen, By: ana, Marks: []aMark{{Booking: "a:1", Owner: schema.NameHash(ana.Name)}}}
	p := split(seen.Encode())
	body := string(appendAccepted([]byte(p.author), Amend, "camp", []bayou.Name{upTo(neighbour, 1)})) + p.operation
	res := s.pass(&bayou.Write{Name: next(s, laptop), ID: "a:2", Body: body})
	equal(t, "the result", outline(res), "applied")
	equal(t, "the changes, since the mark shows no slots", len(anasChanges(s.Tables)), 1)

	var r Request
	must(t, r.Decode(body))
	equal(t, "the body", r.Encode(), body)
}

func TestAnOldWaitingAmendDoesNotReplaceAnOldMark(t *testing.T) {
	const putOldNotices, acknowledged, ofBook = 16, 2, 16
	s := newTelling(t)
	commit := func(id string, outcome schema.Outcome, e schema.Effect) {
		s.commits++
		res := schema.Result{Old: true, Outcome: outcome, By: ana.Name, Effects: []schema.Effect{e}}
		must(t, s.Apply(uint64(s.commits), uint64(office), next(s, office).Seq, id, res.Encode()))
	}
	commit("a:1", schema.Booked, schema.Effect{Kind: schema.MakeBooking, Slots: []schema.Slot{{Resource: "A", Window: theHour}}})
	notice := append(schema.AppendText([]byte{1}, "a:1"), byte(schema.Unchanged), 0, acknowledged|ofBook, 0)
	commit("a:3", schema.Applied, schema.Effect{Kind: putOldNotices, Note: string(notice)})
	s.atOld(laptop, "a:2", asking("a:1", "B", "B"))
	s.expect("moved A>B concurrent")
}

func TestAnOldWaitingWriteReplacesNoAnswerThatItsReplicaLacked(t *testing.T) {
	const putOldNotices, unsure, ofBook = 16, 1, 16
	commit := func(s telling, stream bayou.Stream, id string, outcome schema.Outcome, effects ...schema.Effect) {
		s.commits++
		res := schema.Result{Old: true, Outcome: outcome, By: ana.Name, Effects: effects}
		must(t, s.Apply(uint64(s.commits), uint64(stream), next(s, stream).Seq, id, res.Encode()))
	}
	onA := []schema.Slot{{Resource: "A", Window: theHour}}
	book := schema.Effect{Kind: schema.MakeBooking, Slots: onA}
	for name, story := range map[string]func(s telling){
		"a later word has come before the stream's last commit": func(s telling) {
			notice := append(schema.AppendText([]byte{1}, "a:1"), byte(schema.Gained), byte(schema.CauseWasPending), unsure, 0)
			commit(s, laptop, "a:2", schema.Booked, schema.Effect{Kind: schema.SetSlots, Booking: "a:1", Slots: onA},
				schema.Effect{Kind: putOldNotices, Note: string(schema.AppendText(notice, "a:9"))})
		},
		"a retry of the book has committed before the upgrade": func(s telling) {
			notice := []byte{1, 0, byte(schema.Gained), byte(schema.CauseRetried), unsure | ofBook, 0}
			commit(s, office, "a:1", schema.Duplicate, schema.Effect{Kind: putOldNotices, Note: string(notice)})
		},
		"or after it": func(s telling) { s.atOld(office, "a:1", asking("", "A", "rejected")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTelling(t)
			commit(s, laptop, "a:1", schema.Booked, book)
			story(s)
			s.atOld(laptop, "a:3", asking("a:1", "B", "B"))
			equal(t, "the changes", len(anasChanges(s.Tables)), 1)
		})
	}
}
