package model

import (
	"fmt"
	"slices"
	"time"

	"emberline/client"
)

type slot struct {
	resource string
	window
	choice int
}

func (s slot) String() string {
	return fmt.Sprintf("{%s %s to %s choice %d}",
		s.resource, s.start.time().Format(time.RFC3339), s.end.time().Format(time.RFC3339), s.choice)
}

func (s slot) same(o slot) bool { return s.resource == o.resource && s.window == o.window }

func (s slot) clashes(o slot) bool { return s.resource == o.resource && s.overlaps(o.window) }

func same(a, b []slot) bool { return slices.EqualFunc(a, b, slot.same) }

func slotsOf(given []client.Slot) (slots []slot) {
	for _, s := range given {
		slots = append(slots, slot{s.Resource, windowOf(s.Start, s.End), s.Choice})
	}
	return slots
}

func asSent(slots []slot) (sent []client.Slot) {
	for _, s := range slots {
		sent = append(sent, client.Slot{Resource: s.resource, Start: s.start.time(), End: s.end.time(), Choice: s.choice})
	}
	return sent
}

// before returns the part of some slots that lies before a minute.
func before(slots []slot, cut minute) (part []slot) {
	for _, s := range slots {
		if s.end = min(s.end, cut); s.start < s.end {
			part = append(part, s)
		}
	}
	return part
}

// since returns the part of some slots from a minute on.
func since(slots []slot, cut minute) (part []slot) {
	for _, s := range slots {
		if s.start = max(s.start, cut); s.start < s.end {
			part = append(part, s)
		}
	}
	return part
}

// without returns the part of some slots that others don't have.
func without(slots, others []slot) []slot {
	for _, o := range others {
		var rest []slot
		for _, s := range slots {
			if !s.clashes(o) {
				rest = append(rest, s)
				continue
			}
			if rest = append(rest, before([]slot{s}, o.start)...); o.end < s.end {
				rest = append(rest, slot{s.resource, window{o.end, s.end}, s.choice})
			}
		}
		slots = rest
	}
	return slots
}

// within reports whether slots lie inside those that are held, and apart from each other.
func within(slots, held []slot) bool {
	for i, s := range slots {
		if slices.ContainsFunc(slots[:i], s.clashes) {
			return false
		}
	}
	return len(held) > 0 && len(without(slots, held)) == 0
}

func endOf(slots []slot) (end minute) {
	for _, s := range slots {
		end = max(end, s.end)
	}
	return end
}
