package history

import (
	"iter"
	"sort"
	"time"

	"emberline/client"
)

const minutesPerDay = 24 * 60

// A timeline is the committed calendars at every commit number at once.
type timeline struct {
	days      map[day][]*tenure
	puts      map[string][]put     // by resource, in order
	downtimes map[string][]*tenure // service windows, by resource
	// sentBy[n-1] is the earliest time at which the first n entries of the log had all been sent.
	sentBy []time.Duration
}

// A day is one page of a resource's calendar. A tenure is listed on every page that its window touches.
type day struct {
	resource string
	number   Minute
}

// A tenure is a booking's hold on a window, in the states from commit from up to but not including until.
type tenure struct {
	booking     *request
	window      Window
	from, until uint64
}

// A version is a booking as the commit from left it.
type version struct {
	from      uint64
	id        string // of that commit's write
	cancelled bool
	diverted  bool // which counts as cancelled too
	slots     []Slot
}

// A put is a resource as the commit from left it.
type put struct {
	from     uint64
	resource *client.Resource
}

// currentPut returns the index of the put that stands at a commit, or else of the first.
func currentPut(puts []put, commit uint64) int {
	return max(0, sort.Search(len(puts), func(i int) bool { return puts[i].from > commit })-1)
}

func newTimeline() *timeline {
	return &timeline{days: map[day][]*tenure{}, puts: map[string][]put{}, downtimes: map[string][]*tenure{}}
}

// reach is the highest commit number that can have existed at the given time.
func (t *timeline) reach(at time.Duration) uint64 {
	return uint64(sort.Search(len(t.sentBy), func(i int) bool { return t.sentBy[i] > at }))
}

func (t *timeline) extend(firstCall time.Duration) {
	if n := len(t.sentBy); n > 0 {
		firstCall = max(firstCall, t.sentBy[n-1])
	}
	t.sentBy = append(t.sentBy, firstCall)
}

// tenures yields, once each, all the tenures of a resource that ever overlapped w.
func (t *timeline) tenures(resource string, w Window) iter.Seq[*tenure] {
	return func(yield func(*tenure) bool) {
		for n := w.Start / minutesPerDay; n*minutesPerDay < w.End; n++ {
			for _, h := range t.days[day{resource, n}] {
				firstSharedDay := max(h.window.Start, w.Start) / minutesPerDay
				if n == firstSharedDay && h.window.overlaps(w) && !yield(h) {
					return
				}
			}
		}
	}
}

// revise gives a booking its next version, and returns a booking that it now overlaps, if any.
func (t *timeline) revise(booking *request, v version) (clash *request) {
	if n := len(booking.versions); n > 0 {
		for _, slot := range booking.versions[n-1].slots {
			for h := range t.tenures(slot.Resource, slot.Window) {
				if h.booking == booking {
					h.until = min(h.until, v.from)
				}
			}
		}
	}
	booking.versions = append(booking.versions, v)
	for _, slot := range v.slots {
		for h := range t.tenures(slot.Resource, slot.Window) {
			if h.until == never {
				clash = h.booking
			}
		}
		h := &tenure{booking, slot.Window, v.from, never}
		for n := slot.Start / minutesPerDay; n*minutesPerDay < slot.End; n++ {
			page := day{slot.Resource, n}
			t.days[page] = append(t.days[page], h)
		}
	}
	return clash
}
