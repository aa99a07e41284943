package stories

import (
	"math/rand/v2"
	"slices"
)

// hours is the length of a story. In the hour after that, all camps are in touch and nobody acts.
const hours = 10

// A place is a replica at which people read and write.
type place int

const (
	office place = iota
	ridge        // the server of the first camp
	creek        // the server of the second, for which one unit of each story is on hold
	laptop       // at ridge
	places
)

var (
	placeNames = [places]string{"office", "ridge", "creek", "laptop"}
	siteNames  = [places]string{ridge: "camp-1", creek: "camp-2"}
)

func (p place) String() string { return placeNames[p] }

// site returns the server of a place's site.
func (p place) site() place {
	if p == laptop {
		return ridge
	}
	return p
}

// conditions are what all stories of a fire have in common in one hour.
type conditions struct {
	dark [places]bool // by site

	// The laptop's clock is wrong by woke hours as the hour begins, and is then set wrong by ahead hours.
	woke, ahead int
	// misdated is set during the hour, if ridge is seen to go by the laptop's clock.
	misdated bool

	// These happen as the hour begins.
	closes  int          // unless it is zero, an archive closes the hours before this one
	carried [places]bool // a file takes a dark camp's writes to the office
	wiped   bool         // creek loses its disk, and returns
}

// mayMisdate reports whether the laptop is fast in the dark. To a replica, the leap between two hours looks like a power cut.
func (c conditions) mayMisdate() bool { return c.dark[ridge] && max(c.woke, c.ahead) > 0 }

type weather [hours + 1]conditions

// uncheckedOneIn is the share of fires in which the laptop may once wake fast in the dark, by an error that its server has not met in touch.
const uncheckedOneIn = 20

func drawWeather(fire uint64) (w weather) {
	dice := rand.New(rand.NewPCG(fire, 1))
	// None is one hour, since at a leap such a clock looks as if it had been set right.
	drawError := func() int { return []int{0, 2, 3, -2, -3}[dice.IntN(5)] }
	mayBeUnchecked := dice.IntN(uncheckedOneIn) == 0
	last, met := conditions{ahead: drawError()}, 0
	for t := range w {
		now := &w[t]
		for _, camp := range []place{ridge, creek} {
			now.dark[camp] = t < hours && dice.Float64() < map[bool]float64{false: .5, true: .8}[last.dark[camp]]
		}
		if now.woke = last.ahead; now.woke > 0 && now.woke != met && now.dark[ridge] {
			if !mayBeUnchecked {
				now.woke, met = 0, 0
			}
			mayBeUnchecked = false
		}
		if now.ahead = now.woke; dice.Float64() < .2 {
			now.ahead = drawError()
		}
		if now.ahead > 0 && now.dark[ridge] && now.woke != 0 && now.woke != met {
			now.ahead = now.woke // no two clocks have agreed since the leap, so a fast one could not be checked
		}
		if now.ahead != now.woke {
			met = 0
		} else if !now.dark[ridge] {
			met = now.ahead
		}
		last = *now
	}
	return w
}

// arrival returns the hour in which the office gets what a place has accepted in hour t.
func (w *weather) arrival(at place, t int) int {
	for since := t; w[t].dark[at.site()] && (t == since || !w[t].carried[at.site()]); {
		t++
	}
	return t
}

// linked returns the first hour from t on in which a place is in touch.
func (w *weather) linked(at place, t int) int {
	for w[t].dark[at.site()] {
		t++
	}
	return t
}

// closedAt returns the hour at whose start an archive has closed hour t, or zero.
func (w *weather) closedAt(t int) int {
	return max(slices.IndexFunc(w[:], func(c conditions) bool { return c.closes > t }), 0)
}

// reaches reports whether what one place has accepted in an hour is at another place by a later hour.
func (w *weather) reaches(from place, t int, to place, by int) bool {
	return from.site() == to.site() || w.linked(to, w.arrival(from, t)) <= by
}
