package bayou

import (
	"errors"
	"testing"
	"time"

	"emberline/internal/knownbug"
)

func TestAWildStampReordersNoHonestWrites(t *testing.T) {
	var fast, slow clock
	now := time.Unix(1_800_000_000, 0)
	fast.observe(1 << 63)
	first := fast.next(now, false)
	slow.observe(first)
	var symptom error
	if slow.next(now.Add(-time.Minute), false) < first {
		symptom = errors.New("a write comes before one that its replica had seen")
	}
	knownbug.Stands(t, "access-5", symptom)
}
