package state

import (
	"encoding/binary"
	"slices"
	"strings"
)

// A Keeper is a replica that may give covers under a hold, and so must answer before that is stood down.
// A server stays one until it leaves or is revoked, or the hold is put again. Any other stays one until it is stood down.
type Keeper struct {
	Name   string
	Key    Credential // zero for a server that was known only by its name, until that joins
	Server bool       // it speaks for its site, and may rely on the hold while that looks dormant
	Back   bool       // a server has called since it was asked, so the site's other servers need not hold on
	Duty   Duty
	Since  uint64 // the Place of the write that named it, or that asked it last
}

// A Duty says how far a keeper has come in giving up a hold.
type Duty uint8

const (
	Keeps Duty = iota
	MustAnswer
	HasAnswered
	HasLeft // only in an effect, which takes the keeper off the list
)

// KeepHold adds keepers to a hold, or changes their duties. It uses Of, and Note for what AppendKeepers writes.
const KeepHold EffectKind = 40

// Limits on keepers.
const (
	KeepersMax      = 1024 // of one hold
	KeepersNamedMax = 64   // in one write
)

// Is reports whether the keeper stands for the replica with this name and key.
func (k *Keeper) Is(name string, key Credential) bool {
	if k.Key == (Credential{}) || key == (Credential{}) {
		return k.Name == name
	}
	return k.Key == key
}

// IsRevoked takes a Reader's Bars.
func (k *Keeper) IsRevoked(bars func(*Author) Cause) bool {
	return k.Key != Credential{} && bars(&Author{Via: k.Key}) != CauseNone
}

// Keeper returns the one that stands for a replica, or nil.
func (h *Hold) Keeper(name string, key Credential) *Keeper {
	for i := range h.Keepers {
		if k := &h.Keepers[i]; k.Is(name, key) {
			return k
		}
	}
	return nil
}

// AppendKeepers appends all their fields but Since.
func AppendKeepers(b []byte, keepers []Keeper) []byte {
	b = binary.AppendUvarint(b, uint64(len(keepers)))
	for _, k := range keepers {
		b = append(appendFlag(appendFlag(AppendAuthor(b, &Author{Name: k.Name, Via: k.Key}), k.Server), k.Back), byte(k.Duty))
	}
	return b
}

// Keepers reads what AppendKeepers wrote.
func (in *RowReader) Keepers(most int) (keepers []Keeper) {
	for range in.Count(most) {
		var a Author
		in.Author(&a)
		keepers = append(keepers, Keeper{Name: strings.Clone(a.Name), Key: a.Via, Server: in.Count(1) == 1, Back: in.Count(1) == 1, Duty: Duty(in.Count(int(HasLeft)))})
	}
	return keepers
}

// setKeepers carries out a KeepHold on a copy of a hold.
func (h *Hold) setKeepers(e *Effect, here uint64) {
	in := ReadRow(e.Note)
	h.Keepers = slices.Clone(h.Keepers)
	for _, k := range in.Keepers(KeepersMax) {
		k.Since = here
		switch old := h.Keeper(k.Name, k.Key); {
		case old == nil:
			h.Keepers = append(h.Keepers, k)
		case k.Duty == HasAnswered, k.Duty == HasLeft, k.Back:
			old.Duty, old.Back = k.Duty, k.Back
		default:
			*old = k
		}
	}
	h.Keepers = slices.DeleteFunc(h.Keepers, func(k Keeper) bool { return k.Duty == HasLeft })
}

// switchKeepers leaves a copy of a hold that has just been switched with its unrevoked servers, which must answer if it is in force.
func (h *Hold) switchKeepers(here uint64, bars func(*Author) Cause) {
	var servers []Keeper
	for _, k := range h.Keepers {
		if !k.Server || k.IsRevoked(bars) {
			continue
		}
		k.Duty, k.Back, k.Since = Keeps, false, here
		if h.InForce {
			k.Duty = MustAnswer
		}
		servers = append(servers, k)
	}
	h.Keepers = servers
}
