package taken

import (
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
)

func TestATileThatNoSearchUsesIsDropped(t *testing.T) {
	var x Index
	var used, unused Probe
	early, late := schema.Window{End: 60}, schema.Window{Start: 60_000, End: 60_060}
	x.Probe(&unused, late, 10, true)
	for range dropIdleEvery {
		x.Probe(&used, early, 10, true)
		used[0].learned++
		x.Forget([]fleet.Slot{{Window: early}, {Window: late}})
	}
	expect.Equal(t, "tiles", x.order, []tileID{used[0].id})
	expect.Equal(t, "the tile in use", x.tiles[used[0].id] == used[0].tile && len(x.tiles) == 1, true)
}
