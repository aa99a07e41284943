package schema

import (
	"encoding/binary"
	"strings"
)

// HoldTerms are what a dispatcher says of a hold.
type HoldTerms struct {
	ID, Site  string
	Resources []string
	Window         // of the slots that it covers
	Always    bool // otherwise it is in force only while its site is cut off
}

// HoldResourcesMax is the most resources of one hold.
const HoldResourcesMax = 1000

// AppendHoldTerms appends all the fields of h.
func AppendHoldTerms(b []byte, h *HoldTerms) []byte {
	b = AppendTags(AppendText(AppendText(b, h.ID), h.Site), h.Resources)
	return AppendFlag(binary.AppendUvarint(binary.AppendUvarint(b, uint64(h.Start)), uint64(h.End)), h.Always)
}

// HoldTerms reads what AppendHoldTerms wrote.
func (in *RowReader) HoldTerms() *HoldTerms {
	h := &HoldTerms{ID: in.Text(), Site: in.Text(), Resources: make([]string, in.Count(HoldResourcesMax))}
	for i := range h.Resources {
		h.Resources[i] = in.Text()
	}
	h.Start, h.End, h.Always = Minute(in.Uint32()), Minute(in.Uint32()), in.Count(1) == 1
	return h
}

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

// AppendKeepers appends all their fields but Since.
func AppendKeepers(b []byte, keepers []Keeper) []byte {
	b = binary.AppendUvarint(b, uint64(len(keepers)))
	for _, k := range keepers {
		b = append(AppendFlag(AppendFlag(AppendAuthor(b, &Author{Name: k.Name, Via: k.Key}), k.Server), k.Back), byte(k.Duty))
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
