package torture

import (
	"testing"
	"time"

	"emberline/internal/lab/history"
)

func TestWastedBytesBuyNoTime(t *testing.T) {
	const upBits, downBits = 2_000_000, 10_000_000
	for _, c := range []struct {
		name   string
		hauls  []haul
		writes uint64
		want   time.Duration
	}{
		{"a large backlog that is sent once", []haul{{up: 32_000_000}, {up: 1_000_000}}, 730_000, 128 * time.Second},
		{"a promised one that is sent three times", []haul{{up: 33_000_000}}, 250_000, 48 * time.Second},
		{"both camps send the same writes", []haul{{up: 24_000_000}, {up: 24_000_000}}, 500_000, 0},
		{"one camp sends twice, beside another's backlog", []haul{{up: 24_000_000}, {up: 12_000_000}}, 500_000, 48 * time.Second},
		{"a camp fetches what it already had", []haul{{down: 100_000_000, lacked: 625_000}}, 0, 16 * time.Second},
		{"a stall", []haul{{up: 250_000}}, 730_000, time.Second},
	} {
		if got := linkFloor(c.hauls, c.writes, upBits, downBits); got != c.want {
			t.Errorf("%s: the links needed %v, want %v", c.name, got, c.want)
		}
	}
}

func TestWritesThatAVoterHoldsBuyNoTime(t *testing.T) {
	o := &lookout{peak: 1000, latest: map[string]history.Status{
		"restarted": {Role: "voter"},
		"camp":      {Role: "camp", Commit: 900, Tentative: 9000},
	}}
	if got := o.atVoters(); got != 1000 {
		t.Errorf("with only commits, the voters have %d", got)
	}
	o.latest["stranded"] = history.Status{Role: "voter", Commit: 950, Tentative: 5000}
	if got := o.atVoters(); got != 5950 {
		t.Errorf("with a tail, the voters have %d", got)
	}
}
