package footprint

import (
	"fmt"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/intern"
)

// Touches collect the parts of a state that are read or changed. A nil one takes no note.
type Touches struct {
	list       []touch
	everything bool
	chain      Chain // of those that are added next
}

const (
	// touchesMax is about where nearly every search of a tail has to be made again.
	touchesMax = 1 << 16
	// footprintMax bounds the reads of one step, and so the time that it takes to compare them with a Drift.
	footprintMax = 128
)

// A touch names a part of the state.
type touch struct {
	kind   touchKind
	chain  Chain  // that has read or changed it
	number uint32 // a key, a Number or a hash
	schema.Window
}

type touchKind uint8

const (
	ofKey      touchKind = iota // the record, slots, notices and extras of an id
	ofName                      // the same, of a request's name that may have no key, by its hash
	ofSlot                      // the claims on a resource during the window
	ofFreed                     // the same, where a claim has gone
	ofPlace                     // a resource as it was last put, with its position
	ofService                   // all of it but its position. Every look at its claims rests on whether it is in service.
	ofForeseen                  // the same, and that its position is the one that stands in the window
)

// A Chain names the writes of one round that are about one booking, each of which is guessed at on top of the last.
// Zero is for a write that is alone, or whose guess has not held.
type Chain uint16

func asWindow(p geo.Point) schema.Window {
	return schema.Window{Start: schema.Minute(p.Lat), End: schema.Minute(p.Lon)}
}

// Clear empties ts.
func (ts *Touches) Clear() { *ts = Touches{list: ts.list[:0]} }

func (ts *Touches) add(t touch) {
	if t.chain = ts.chain; len(ts.list) < touchesMax {
		ts.list = append(ts.list, t)
	} else {
		ts.everything = true
	}
}

// SetChain says whose the touches are that are added next.
func (ts *Touches) SetChain(chain Chain) { ts.chain = chain }

// All notes the whole state.
func (ts *Touches) All() {
	if ts != nil {
		ts.everything = true
	}
}

// Key notes the entry of an id.
func (ts *Touches) Key(k ids.Key) {
	if ts != nil {
		ts.addKey(k)
	}
}

// addKey leaves out most repeats. A step comes back to its two or three ids a dozen times.
func (ts *Touches) addKey(k ids.Key) {
	const recent = 6
	for i := len(ts.list) - 1; i >= max(len(ts.list)-recent, 0); i-- {
		if t := &ts.list[i]; t.number == uint32(k) && t.kind == ofKey && t.chain == ts.chain {
			return
		}
	}
	if k != ids.None {
		ts.add(touch{kind: ofKey, number: uint32(k)})
	}
}

// Name notes the entry of a request's name, which may have no key.
func (ts *Touches) Name(name string) {
	if ts != nil {
		ts.add(touch{kind: ofName, number: uint32(intern.HashOf(name))})
	}
}

// Slot notes the claims on a resource during a window.
func (ts *Touches) Slot(n fleet.Number, w schema.Window) {
	if ts != nil {
		ts.add(touch{kind: ofSlot, number: uint32(n), Window: w})
	}
}

// Place notes a resource as it was last put, with its position.
func (ts *Touches) Place(n fleet.Number) {
	if ts != nil {
		ts.add(touch{kind: ofPlace, number: uint32(n)})
	}
}

// Foreseen notes a resource, and that an earlier write of the round is expected to move it to some point.
func (ts *Touches) Foreseen(n fleet.Number, at geo.Point) {
	ts.add(touch{kind: ofForeseen, number: uint32(n), Window: asWindow(at)})
}

// Service notes all of a resource but its position.
func (ts *Touches) Service(n fleet.Number) {
	if ts != nil {
		ts.add(touch{kind: ofService, number: uint32(n)})
	}
}

// Effect counts any effect as a change to everything, unless its rows are known to be told apart.
func (ts *Touches) Effect(kind schema.EffectKind) {
	switch kind {
	case schema.PutBooking, schema.PutNotice, schema.PutTelling, schema.PutShortage, schema.PutRequest, schema.Order, schema.CancelBooking, schema.PutResource, schema.Step, schema.Cover, schema.Doubt, schema.Unsettle, schema.Contest:
	default:
		ts.All()
	}
}

// Booking notes that a booking gets a record, and exchanges some slots for others.
func (ts *Touches) Booking(k ids.Key, released, granted []fleet.Slot) {
	if ts == nil {
		return
	}
	ts.addKey(k)
	for _, g := range released {
		ts.add(touch{kind: ofFreed, number: uint32(g.Resource), Window: g.Window})
	}
	for _, g := range granted {
		ts.Slot(g.Resource, g.Window)
	}
}

// Put notes that a fleet is about to get a member.
func (ts *Touches) Put(f *fleet.Fleet, m *fleet.Member) {
	if ts == nil {
		return
	}
	if n, ok := f.Find(m.ID); !ok {
		ts.All()
	} else if ts.Place(n); !m.OnlyMoves(f.Member(n)) {
		ts.Service(n)
	}
}

// Describe returns the touches as a set of texts that mean the same in any tables, for comparing two ways of applying a commit.
// It leaves out the names of requests, whose keys are touched too.
func (ts *Touches) Describe(keys *ids.Table) map[string]bool {
	all := map[string]bool{}
	for _, t := range ts.list {
		if t.kind == ofKey {
			all[keys.ID(ids.Key(t.number))] = true
		} else if t.kind != ofName {
			all[fmt.Sprint(t)] = true
		}
	}
	return all
}
