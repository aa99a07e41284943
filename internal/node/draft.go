package node

import (
	"runtime"

	"emberline/internal/bayou"
)

// draftLanes returns how a primary shares deciding among cores. Lanes work for about a third of the time, and leave two cores to the rest of a flood.
// That needs them all if there are fewer than six.
func draftLanes() bayou.Lanes {
	const coresMin, lanesMax = 6, 8
	cores := runtime.GOMAXPROCS(0)
	if cores < coresMin {
		return bayou.Lanes{}
	}
	return bayou.Lanes{Count: min(cores-2, lanesMax), Start: func(lane func()) { go lane() }}
}
