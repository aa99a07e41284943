package antientropy

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// sharingSide has learnt that another camp sends the same backlog, and has offered its last three ranges.
func sharingSide(t *testing.T) *side {
	s := newSide(t, Far)
	s.terms.Company = new(Company)
	s.must(s.HearHave(wire.Have{}))
	s.accept(2048)
	s.expect("alone", "Offer Writes(1-2048)")
	s.accept(3 * 2048)
	s.HearRangeRequest(wire.RangeRequest{Skip: []uint64{1}}, s.now)
	s.expect("in company", "Offer Offer Offer")
	return s
}

func TestAnUplinkDoesNotStandIdleForLateAnswers(t *testing.T) {
	s := sharingSide(t)
	s.now += Far.Pace().lead
	s.expect("without an answer", "Offer Offer Offer Writes(2049-4096) Writes(4097-6144) Writes(6145-8192)")
}

func TestRangesThatWentEarlyAreNotRepeatedWithTheOneThatHeldThemUp(t *testing.T) {
	for _, arrived := range []bool{true, false} {
		s, patience := sharingSide(t), Far.Pace().patience
		s.HearRangeRequest(wire.RangeRequest{Range: 2, Skip: []uint64{0}}, s.now)
		s.HearRangeRequest(wire.RangeRequest{Range: 3, Skip: []uint64{0}}, s.now)
		s.expect("out of turn", "After Writes(4097-6144) After Writes(6145-8192)")
		s.now += patience
		s.expect("once its patience is up", "Status Offer Writes(2049-4096)")
		want := "Status Offer Writes(4097-6144) Writes(6145-8192)"
		if arrived {
			want = "Status"
			s.HearRangeRequest(wire.RangeRequest{Held: []bayou.Name{s.log.Own()}}, s.now)
		}
		s.now += patience / 2
		s.expect("later", want)
	}
}

func TestASenderClaimsNoMoreForHavingSkippedMuch(t *testing.T) {
	s := sharingSide(t)
	s.accept(40 * 2048)
	skipAll := func() (offers int) {
		for _, r := range s.upload.ranges {
			s.HearRangeRequest(wire.RangeRequest{Range: r.id, Skip: []uint64{2048}}, s.now)
		}
		s.Next(s.now, s.terms)
		return s.upload.underWay()
	}
	if first, second := skipAll(), skipAll(); first == 0 || second != first {
		t.Errorf("it offered %d ranges, and %d once it had skipped those", first, second)
	}
}
