package traffic

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// Habits say what clients ask for. The shares are in per cent.
type Habits struct {
	move, cancel, amend, uuid int // of all writes; the rest book
	several, note             int // of the bookings
	near                      int // of the searches: those that start from where the crew stands

	agency   bool // units have attributes, which some searches test; see also World.Rules
	anywhere bool // a crew wants a resource at any fire, and not mostly at its own
	// writesPerDay, if not zero, has everybody book for tomorrow, and a day pass with that many writes.
	writesPerDay int
}

var (
	usual = Habits{move: 5, cancel: 20, amend: 20, uuid: 5, several: 5, note: 25, near: 5}

	habitsByName = map[string]Habits{
		"usual": usual,
		// One day of the fleet holds few bookings, so they stand only if tomorrow moves on.
		"bad-day": badDay(12_000),
		"one-day": badDay(math.MaxInt),
		"agency":  {move: 5, cancel: 20, amend: 20, uuid: 5, several: 5, note: 25, near: 5, agency: true},
		"churn":   {move: 15, cancel: 20, amend: 40, uuid: 5, several: 5, note: 25, near: 5},
	}
)

func badDay(writesPerDay int) Habits {
	return Habits{move: 3, cancel: 2, amend: 5, uuid: 33, several: 25, note: 95, near: 90, anywhere: true, writesPerDay: writesPerDay}
}

// HabitsNamed returns one of the mixes of lab/bench/README.md.
func HabitsNamed(name string) (Habits, error) {
	habits, known := habitsByName[name]
	if !known {
		return habits, fmt.Errorf("unknown mix %q: use one of %s", name, strings.Join(slices.Sorted(maps.Keys(habitsByName)), ", "))
	}
	return habits, nil
}

// window draws the time that the client wants now.
func (c *Client) window() window {
	w := c.world.window(c.rng)
	if perDay := c.world.habits.writesPerDay; perDay > 0 {
		tomorrow := c.Elapsed / perDay % max(1, c.world.steps/stepsPerDay)
		w.start = min(int32(tomorrow*stepsPerDay)+w.start%stepsPerDay, int32(c.world.steps)-w.length)
	}
	return w
}
