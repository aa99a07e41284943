// Package traffic makes up a fire season: a fleet, camps with their crews and
// incidents, and the requests that their clients send.
//
// Everything follows from a seed, and each seed gives new names, words and
// places, so that nothing in the product can be tuned to the data.
// lab/bench/README.md lists the properties that the traffic must keep.
package traffic

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"emberline/client"
)

const (
	// firesMin keeps the fleet equally dense in small and large deployments;
	// a camp of a small one looks after several fires.
	firesMin     = 35
	fireSpreadKM = 11

	// The Zipf exponents. That of resources makes the hottest 1% wanted by
	// more than a tenth of the bookings.
	campSkew     = 0.7
	resourceSkew = 0.85
	nameSkew     = 1.0

	step        = 15 * time.Minute
	stepsPerDay = 96
	stepsMin    = 2  // 30 minutes
	stepsMax    = 24 // 6 hours
	// stepsWhenFull is the room for each reservation of a history that leaves few gaps worth having.
	stepsWhenFull = 8

	tender   = "tender"
	aircraft = "aircraft"
)

// SeasonStart is the earliest start of any window. It lies far ahead, because a need that has begun gets less from its fallbacks.
var SeasonStart = time.Date(2127, time.May, 15, 0, 0, 0, 0, time.UTC)

// tagsOf lists the tags of each kind. A resource has one of the first two,
// and any of the others.
var tagsOf = map[string][]string{
	tender:   {"type1", "type2", "4wd", "foam", "pump"},
	aircraft: {"rotor", "fixed-wing", "night", "bucket", "hoist"},
}

// Config sizes a World. A zero field takes the value of the benchmarks: 900
// aircraft, 4,000 tenders and 150 days. Fewer of them give more clashes.
type Config struct {
	Seed     uint64
	Camps    int // at least 1
	Aircraft int
	Tenders  int
	Days     int

	Habits Habits
	Notes  bool // on four writes in five, and not on one booking in four
	UUIDs  bool // all ids, and not one in twenty
	// FullWith takes the place of Days: the season is so short that a History of this many nearly fills it.
	FullWith int
}

// A World is the setting of one run. Call History, if at all, before the first
// NewClient, and neither concurrently; clients can then run side by side.
type World struct {
	seed      uint64
	habits    Habits
	notes     bool // on other writes than books too
	steps     int  // length of the season
	resources []resource
	fires     []fire
	camps     []camp
	campRanks zipf
	words     []string
	wordRanks zipf
	names     map[string]bool // of clients
}

type resource struct {
	id, kind string
	tags     []string
	fire     int
	at       client.Point
}

type fire struct {
	at        client.Point
	resources []int // most wanted first
	ranks     zipf
}

type camp struct {
	fires     []int
	crews     ranked
	incidents ranked
	history   []booked
}

// NewWorld draws a world from cfg.Seed.
func NewWorld(cfg Config) *World {
	rng := rand.New(rand.NewPCG(cfg.Seed, 0))
	w := &World{
		seed:      cfg.Seed,
		habits:    cmp.Or(cfg.Habits, usual),
		notes:     cfg.Notes,
		steps:     cmp.Or(cfg.Days, 150) * stepsPerDay,
		camps:     make([]camp, cfg.Camps),
		campRanks: newZipf(cfg.Camps, campSkew),
		words:     vocabulary(rng),
		names:     map[string]bool{},
	}
	if cfg.Notes {
		w.habits.note = manyNotes
	}
	if cfg.UUIDs {
		w.habits.uuid = 100
	}
	w.wordRanks = newZipf(len(w.words), nameSkew)
	w.drawFleet(rng, cmp.Or(cfg.Aircraft, 900), cmp.Or(cfg.Tenders, 4000))
	if cfg.FullWith > 0 {
		w.steps = cfg.FullWith * stepsWhenFull / len(w.resources)
	}
	for i := range w.camps {
		c := &w.camps[i]
		for f := i % len(w.fires); f < len(w.fires); f += len(w.camps) {
			c.fires = append(c.fires, f)
		}
		c.crews = newRanked(20+rng.IntN(30), func() string { return crewName(rng) })
		c.incidents = newRanked(3+len(c.fires)+rng.IntN(3), func() string { return incidentName(rng) })
	}
	return w
}

func (w *World) drawFleet(rng *rand.Rand, aircraftCount, tenderCount int) {
	total := aircraftCount + tenderCount
	const resourcesPerFireMin = 8
	w.fires = make([]fire, max(1, min(max(firesMin, len(w.camps)), total/resourcesPerFireMin)))
	for i := range w.fires {
		w.fires[i].at = client.Point{Lat: 39 + 8*rng.Float64(), Lon: -123.5 + 9*rng.Float64()}
	}
	// A resource's number says nothing about where it is or how much it is wanted.
	for i, number := range rng.Perm(total) {
		r := resource{id: fmt.Sprintf("T-%d", number+1), kind: tender, fire: i % len(w.fires)}
		if number >= tenderCount {
			r.id, r.kind = fmt.Sprintf("A-%d", number-tenderCount+1), aircraft
		}
		tags := tagsOf[r.kind]
		r.tags = []string{tags[rng.IntN(2)]}
		for _, tag := range tags[2:] {
			if chance(rng, 40) {
				r.tags = append(r.tags, tag)
			}
		}
		f := &w.fires[r.fire]
		r.at = around(rng, f.at)
		f.resources = append(f.resources, i)
		w.resources = append(w.resources, r)
	}
	for i := range w.fires {
		w.fires[i].ranks = newZipf(len(w.fires[i].resources), resourceSkew)
	}
}

// Fleet returns the writes that put every resource in service.
func (w *World) Fleet() []client.Write {
	writes := make([]client.Write, len(w.resources))
	for i, r := range w.resources {
		writes[i] = client.Write{ID: fmt.Sprintf("fleet-office:%d", i+1), PutResource: r.put(r.at, true)}
		writes[i].PutResource.Attributes = w.attributesOf(i)
	}
	return writes
}

// Season returns the length of the season.
func (w *World) Season() time.Duration { return time.Duration(w.steps) * step }

// CampShare is the part of all camps' traffic that one camp sends.
func (w *World) CampShare(camp int) float64 { return w.campRanks.share(camp) }

// wanted draws the resource that a crew of the home camp asks for.
func (w *World) wanted(rng *rand.Rand, home int) int {
	if w.habits.anywhere {
		home = rng.IntN(len(w.camps))
	} else if len(w.camps) > 1 && chance(rng, 30) {
		for own := home; home == own; {
			home = w.campRanks.draw(rng)
		}
	}
	f := &w.fires[oneOf(rng, w.camps[home].fires)]
	return f.resources[f.ranks.draw(rng)]
}

func (r resource) put(at client.Point, inService bool) *client.Resource {
	return &client.Resource{ID: r.id, Kind: r.kind, Lat: at.Lat, Lon: at.Lon, Tags: r.tags, InService: inService}
}

// around draws a position near a fire, with the six decimals that a phone reports.
func around(rng *rand.Rand, centre client.Point) client.Point {
	const kmPerDegree = 111.2
	lat := centre.Lat + rng.NormFloat64()*fireSpreadKM/kmPerDegree
	lon := centre.Lon + rng.NormFloat64()*fireSpreadKM/kmPerDegree/math.Cos(lat*math.Pi/180)
	return client.Point{Lat: math.Round(lat*1e6) / 1e6, Lon: math.Round(lon*1e6) / 1e6}
}

// A window counts steps from the start of the season.
type window struct{ start, length int32 }

func (w *World) window(rng *rand.Rand) window {
	length := stepsMin + rng.IntN(stepsMax-stepsMin+1)
	return window{start: int32(rng.IntN(w.steps - length + 1)), length: int32(length)}
}

func (w window) times() (start, end time.Time) {
	start = SeasonStart.Add(time.Duration(w.start) * step)
	return start, start.Add(time.Duration(w.length) * step)
}
