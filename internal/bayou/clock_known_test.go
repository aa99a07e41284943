package bayou

import (
	"testing"
	"time"
)

// A member is believed about its clock; see the rule for thieves in spec/limits.md.
func TestAWildStampLetsASlowClockPassAWriteThatItHasSeen(t *testing.T) {
	var fast, slow clock
	now := time.Unix(1_800_000_000, 0)
	fast.observe(1 << 63)
	first := fast.next(now, false)
	slow.observe(first)
	if next := slow.next(now.Add(-time.Minute), false); next >= first {
		t.Errorf("the stamp %d follows %d", next, first)
	}
}
