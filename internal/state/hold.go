package state

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/tape"
)

// A Hold sets resources aside for a site. Package booking says what that means. A caller must not change one.
type Hold struct {
	schema.HoldTerms
	InForce   bool
	Version   string // the id of the write that last put or switched it
	By, Note  string // of the last put
	Secret    string // known to replicas alone; see booking.Ticket
	Tentative bool   // that version is
	Early     bool   // that version is known from a receipt, so what was booked before it may not be
	Presumed  bool   // it is dormant, but a tentative view takes it to be in force; see Presume

	// Opened is the Place of the write that last put it or stood it down. From there on, the
	// hold has let others in only until Engaged, the Place at which it came into force.
	Opened, Engaged uint64
	// Yields lists the latest bookings that have diverted slots from it since it was opened.
	Yields []string
	// Keepers must answer before it is stood down.
	Keepers []schema.Keeper
}

// Binds reports whether the hold keeps others out.
func (h *Hold) Binds() bool { return h.InForce || h.Presumed }

// Presume has the dormant holds of a site bind. A camp that is cut off can't hear that they have
// come into force, as they do together. This is for tentative views alone, and no Undo takes it back.
func (v *view) Presume(site string) {
	for _, h := range v.holds.all() {
		if h.Site == site && !h.Binds() {
			presumed := *h
			presumed.Presumed = true
			v.holds.set(h.ID, &presumed)
		}
	}
}

// A FormerHold is what checks the covers that a hold gave before it was last put, ended or stood down.
// A camp that is cut off goes on giving those.
type FormerHold struct {
	ID, Site, Secret string
	Opened           uint64
}

// Limits on holds.
const (
	YieldsMax      = 256
	formerHoldsMax = 4096 // the latest are kept
)

func (h *Hold) hash() uint64 {
	if h == nil {
		return 0
	}
	return xxhash.Sum64(schema.AppendFlag(schema.AppendHoldTerms(nil, &h.HoldTerms), h.InForce))
}

// changeHold carries out an effect on a hold.
func (v *view) changeHold(c *change, e *schema.Effect) {
	var h Hold
	if e.Kind == schema.PutHold {
		in := schema.ReadRow(string(schema.AppendHoldTerms(nil, e.Hold))) // a copy that keeps no block alive
		h = Hold{HoldTerms: *in.HoldTerms(), By: strings.Clone(c.By), Note: strings.Clone(e.Note), Secret: strings.Clone(e.Secret)}
	} else {
		h = *v.holds.get(e.Of)
	}
	if e.Kind == schema.YieldHold {
		h.Yields = append(slices.Clip(h.Yields[max(len(h.Yields)+1-YieldsMax, 0):]), strings.Clone(c.id))
		v.rows.onUndo(v.holds.set(h.ID, &h))
		return
	}
	here := v.known(c.key, v.rows.record(c.key)).Place()
	if e.Kind == schema.KeepHold {
		h.setKeepers(e, here)
		v.rows.onUndo(v.holds.set(h.ID, &h))
		return
	}
	if e.Kind == schema.PutHold || !e.InForce {
		h.Opened, h.Yields, h.Presumed = here, nil, false
		if t, committed := v.rows.(*Tables); committed {
			t.rememberHold(h.ID)
		}
	}
	if h.InForce, h.Engaged = e.InForce, 0; h.InForce {
		h.Engaged = here
	}
	h.switchKeepers(here, v.Bars)
	_, overlaid := v.rows.(*Overlay)
	h.Version, h.Tentative, h.Early = strings.Clone(c.id), v.tentative, overlaid && !v.tentative
	v.setHold(&h, e.Kind == schema.PutHold)
}

func (t *Tables) rememberHold(id string) {
	if h := t.holds.get(id); h != nil && h.Secret != "" {
		latest := t.former[max(len(t.former)+1-formerHoldsMax, 0):]
		t.former = append(latest, FormerHold{h.ID, h.Site, h.Secret, h.Opened})
	}
}

// FormerHolds implements Reader.
func (t *Tables) FormerHolds() []FormerHold { return t.former }

// FormerHolds implements Reader.
func (o *Overlay) FormerHolds() []FormerHold { return o.base.former }

func (v *view) setHold(h *Hold, newTerms bool) {
	id, old := h.ID, v.holds.get(h.ID)
	if old != nil && newTerms {
		v.refer(old, func(refs []fleet.HoldRef) []fleet.HoldRef {
			return slices.DeleteFunc(slices.Clone(refs), func(r fleet.HoldRef) bool { return r.Id == id })
		})
	}
	if len(h.Resources) == 0 {
		h = nil
	} else if newTerms {
		v.refer(h, func(refs []fleet.HoldRef) []fleet.HoldRef {
			return append(slices.Clip(refs), fleet.HoldRef{Id: id, Window: h.Window})
		})
	}
	v.sum += h.hash() - old.hash()
	v.rows.onUndo(v.holds.set(id, h))
}

// refer changes the lists of holds that a hold's resources have.
func (v *view) refer(h *Hold, change func([]fleet.HoldRef) []fleet.HoldRef) {
	for _, id := range h.Resources {
		m := *v.fleet.Member(v.fleet.Number(id))
		m.Holds = change(m.Holds)
		v.rows.putMember(&m)
	}
}

func (v *view) hasAll(resources []string) bool {
	return !slices.ContainsFunc(resources, func(id string) bool {
		_, ok := v.fleet.Find(id)
		return !ok
	})
}

// Hold implements Reader.
func (v *view) Hold(id string) *Hold { return v.holds.get(id) }

// Holds implements Reader.
func (v *view) Holds() []*Hold {
	v.spend(v.holds.count * workPerRow)
	return v.holds.all()
}

// HoldCount implements Reader.
func (v *view) HoldCount() int { return v.holds.count }

// HoldsOn implements Reader.
func (v *view) HoldsOn(resource string, w schema.Window) []*Hold {
	v.held = v.held[:0]
	if n, ok := v.fleet.Find(resource); ok {
		v.spend(1 + len(v.fleet.Member(n).Holds))
		for _, ref := range v.fleet.Member(n).Holds {
			if ref.Overlaps(w) {
				v.held = append(v.held, v.holds.get(ref.Id))
			}
		}
	}
	slices.SortFunc(v.held, func(a, b *Hold) int { return strings.Compare(a.ID, b.ID) })
	return v.held
}

func transferHolds(t *tape.Tape, s *Tables) {
	tape.List(t, &s.former, func(h *FormerHold) {
		t.Text(&h.ID)
		t.Text(&h.Site)
		t.Text(&h.Secret)
		t.Long(&h.Opened)
	})
	all := s.holds.all()
	tape.List(t, &all, func(row **Hold) {
		var h Hold
		if !t.Loading() {
			h = **row
		}
		terms := schema.AppendFlag(schema.AppendHoldTerms(nil, &h.HoldTerms), h.InForce)
		if len(h.Keepers) > 0 { // a base from before level 4 has none
			terms = schema.AppendKeepers(terms, h.Keepers)
			for _, k := range h.Keepers {
				terms = binary.AppendUvarint(terms, k.Since)
			}
		}
		fields := string(terms)
		for _, text := range [...]*string{&fields, &h.Version, &h.By, &h.Note, &h.Secret} {
			t.Text(text)
		}
		t.Long(&h.Opened)
		t.Long(&h.Engaged)
		if tape.List(t, &h.Yields, t.Text); !t.Loading() {
			return
		}
		in := schema.ReadRow(fields)
		if h.HoldTerms, h.InForce = *in.HoldTerms(), in.Count(1) == 1; in.Rest() != "" {
			h.Keepers = in.Keepers(schema.KeepersMax + schema.KeepersNamedMax)
			for i := range h.Keepers {
				h.Keepers[i].Since = in.Uint64()
			}
		}
		if in.Done() && s.hasAll(h.Resources) {
			s.setHold(&h, true)
		} else {
			t.Fail()
		}
	})
}

// Keeper returns the one that stands for a replica, or nil.
func (h *Hold) Keeper(name string, key schema.Credential) *schema.Keeper {
	for i := range h.Keepers {
		if k := &h.Keepers[i]; k.Is(name, key) {
			return k
		}
	}
	return nil
}

// setKeepers carries out a KeepHold on a copy of a hold.
func (h *Hold) setKeepers(e *schema.Effect, here uint64) {
	in := schema.ReadRow(e.Note)
	h.Keepers = slices.Clone(h.Keepers)
	for _, k := range in.Keepers(schema.KeepersMax) {
		k.Since = here
		switch old := h.Keeper(k.Name, k.Key); {
		case old == nil:
			h.Keepers = append(h.Keepers, k)
		case k.Duty == schema.HasAnswered, k.Duty == schema.HasLeft, k.Back:
			old.Duty, old.Back = k.Duty, k.Back
		default:
			*old = k
		}
	}
	h.Keepers = slices.DeleteFunc(h.Keepers, func(k schema.Keeper) bool { return k.Duty == schema.HasLeft })
}

// switchKeepers leaves a copy of a hold that has just been switched with its unrevoked servers, which must answer if it is in force.
func (h *Hold) switchKeepers(here uint64, bars func(*schema.Author) schema.Cause) {
	var servers []schema.Keeper
	for _, k := range h.Keepers {
		if !k.Server || k.IsRevoked(bars) {
			continue
		}
		k.Duty, k.Back, k.Since = schema.Keeps, false, here
		if h.InForce {
			k.Duty = schema.MustAnswer
		}
		servers = append(servers, k)
	}
	h.Keepers = servers
}
