package node

import (
	"runtime"
	"time"

	"emberline/internal/bayou"
)

// draftLanes returns how a primary shares deciding among cores. The rest of a flood needs half of them, and all if there are fewer than six.
func draftLanes() bayou.Lanes {
	const coresMin, lanesMax = 6, 6
	cores := runtime.GOMAXPROCS(0)
	if cores < coresMin {
		return bayou.Lanes{}
	}
	began := time.Now()
	return bayou.Lanes{Count: min(cores/2, lanesMax), Start: func(lane func()) { go lane() }, Now: func() time.Duration { return time.Since(began) }}
}
