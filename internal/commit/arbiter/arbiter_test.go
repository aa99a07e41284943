package arbiter

import (
	"testing"

	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
	"emberline/internal/trust"
)

func TestArbiterVotesAndRecordsAsARaftVoterWould(t *testing.T) {
	at := func(term, index uint64) raftlog.Position { return raftlog.Position{Term: term, Index: index} }
	const north, south, incarnation = 1, 2, 7
	a := New(incarnation)
	for _, step := range []struct {
		what string
		ask  Question
		want Reply
	}{
		{"no vote before a briefing", Question{Asker: north, Kind: Vote, Term: 3, Last: at(2, 9)}, Reply{}},
		{"nor a record", Question{Asker: north, Kind: Record, Term: 3, Last: at(3, 10)}, Reply{}},
		{"a briefing for an earlier start", Question{Asker: north, Kind: Brief, For: 6, Last: at(2, 4)}, Reply{}},
		{"one for this start", Question{Asker: north, Kind: Brief, For: incarnation, Last: at(2, 8)}, Reply{Term: 2, Record: at(2, 8)}},
		{"no vote in the briefing's term", Question{Asker: north, Kind: Vote, Term: 2, Last: at(2, 9)}, Reply{Term: 2, Record: at(2, 8)}},
		{"nor for a log before the record", Question{Asker: north, Kind: Vote, Term: 3, Last: at(2, 7)}, Reply{Term: 2, Record: at(2, 8)}},
		{"a vote", Question{Asker: north, Kind: Vote, Term: 3, Last: at(2, 9)}, Reply{Term: 3, Voted: true, Record: at(2, 8)}},
		{"no second one in that term", Question{Asker: south, Kind: Vote, Term: 3, Last: at(2, 9)}, Reply{Term: 3, Record: at(2, 8)}},
		{"but one in the next", Question{Asker: south, Kind: Vote, Term: 4, Last: at(2, 9)}, Reply{Term: 4, Voted: true, Record: at(2, 8)}},
		{"no record for the earlier leader", Question{Asker: north, Kind: Record, Term: 3, Last: at(3, 11)}, Reply{Term: 4, Record: at(2, 8)}},
		{"a record", Question{Asker: south, Kind: Record, Term: 4, Last: at(4, 11)}, Reply{Term: 4, Voted: true, Record: at(4, 11)}},
		{"a late copy of the briefing", Question{Asker: north, Kind: Brief, For: incarnation, Last: at(2, 8)}, Reply{Term: 4, Record: at(4, 11)}},
	} {
		step.want.Asker, step.want.Incarnation = step.ask.Asker, incarnation
		if got := a.Answer(step.ask, View{}); got != step.want {
			t.Fatalf("%s: it replies %+v", step.what, got)
		}
	}
}

func TestPanelTakesOneReplyForEachQuestion(t *testing.T) {
	camp := quorum.Place{Key: trust.KeyID{1}}
	p := NewPanel(func(trust.KeyID, Question) {})
	p.LinkUp(camp)
	if p.Ask(Question{}); !p.Hear(camp.Key, Reply{}) || p.Hear(camp.Key, Reply{}) {
		t.Error("it drops the first, or takes a second")
	}
}

func TestDarkCampKeepsItsSeatForThreeDays(t *testing.T) {
	seated := []quorum.Place{{Key: trust.KeyID{1}, Site: "ridge"}, {Key: trust.KeyID{2}, Site: "valley"}}
	p, nobody := NewPanel(nil), quorum.SetOf()
	if before, after := p.Choose(seated, nobody, dropAfter-1), p.Choose(seated, nobody, dropAfter); len(before) != 2 || len(after) != 0 {
		t.Errorf("the arbiters are %v, and then %v", before, after)
	}
}
