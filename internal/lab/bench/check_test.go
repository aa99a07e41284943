package bench

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/model"
	"emberline/internal/lab/traffic"
)

// A story is what clients sent and were told, and the log that came of it.
type story struct {
	sent []client.Write
	told []client.Result
	log  []client.Entry
}

// trueStory ends with a booking that got its slot.
func trueStory() *story {
	world := traffic.NewWorld(traffic.Config{Seed: 1, Camps: 1, Aircraft: 2, Tenders: 8})
	s := &story{sent: append(world.Fleet(), world.History(5, 0)...)}
	rules := model.New()
	for i := range s.sent {
		result := rules.Decide(&s.sent[i])
		result.Commit = uint64(i + 1)
		s.log = append(s.log, client.Entry{Commit: result.Commit, Write: &s.sent[i], Result: result})
		result.Slots = slices.Clone(result.Slots)
		s.told = append(s.told, result)
	}
	return s
}

func (s *story) audit() (*audit, error) {
	var l ledger
	l.enter(&replica{}, livePhase, time.Second, false, s.sent, s.told)
	a := newAudit(&l)
	page := logPage{entries: s.log}
	for _, entry := range s.log {
		page.fates = append(page.fates, a.fates[entry.Result.ID])
	}
	if err := a.replay(page); err != nil {
		return a, err
	}
	return a, a.checkReceipts(&l)
}

func TestAuditFindsWrongAnswers(t *testing.T) {
	if _, err := trueStory().audit(); err != nil {
		t.Fatal(err)
	}
	last := len(trueStory().log) - 1
	for name, spoil := range map[string]func(*story){
		"a lost write":  func(s *story) { s.log = s.log[:last] },
		"a gap":         func(s *story) { s.log[last].Commit++ },
		"a stray write": func(s *story) { s.log[last].Result.ID = "stranger:1" },
		"a write that took effect twice": func(s *story) {
			s.log = append(s.log, s.log[last])
			s.log[last+1].Commit++
		},
		"a declined write that never came again": func(s *story) {
			s.log[last].Write, s.log[last].Result = nil, client.Result{State: client.Committed, Outcome: client.Declined}
		},
		"a result against the rules": func(s *story) { s.log[last].Result.Slots[0].Choice, s.told[last].Slots[0].Choice = 1, 1 },
		"a final slot that changed":  func(s *story) { s.told[last].Slots[0].Resource = "T-99" },
		"a final commit that moved":  func(s *story) { s.told[last].Commit-- },
	} {
		s := trueStory()
		spoil(s)
		if _, err := s.audit(); err == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

func TestTentativeResultsMayChange(t *testing.T) {
	s := trueStory()
	told := &s.told[len(s.told)-1]
	told.State, told.Commit, told.Slots[0].Resource = client.Tentative, 0, "T-99"
	if a, err := s.audit(); err != nil || a.Changed != 1 {
		t.Errorf("got %d changed results and %v, want 1 and no error", a.Changed, err)
	}
}
