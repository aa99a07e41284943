package booking

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// An express copy carries a hint about the waiting writes that it passes. The primary declines the copy in two cases:
// it would be rejected though those writes may free a slot for it, or it would get time that they may rule out. They may
// change its unit, have guarded time there, or have hours under a duty limit that their camp has not heard of.
// The ordinary copy then decides in its turn. The primary can't wait instead, since it can't tell a camp that is cut off
// from one that is gone. See journal/urgent-books-take-what-is-free.md.

// A passed is that hint. It errs only toward declining.
type passed struct {
	// last has the last write of each stream that may free a slot, takes a unit out of service, or has guarded time.
	last bayou.Vector
	// fingerprints has two bytes for each crew and each client whose bookings those writes may free, and for each such unit.
	fingerprints string
	// tooMany is set if those would be more than fingerprintsMax. The writes may then act on anything.
	tooMany bool

	// hours has the last write of each stream that asks for slots, and limits is the camp's sumOfLimits for the request's foreseenUnits.
	hours  bayou.Vector
	limits uint32
}

const fingerprintsMax = 1024

// A fingerprint stands for a name. Two may have the same one, which only has a copy declined for nothing.
func fingerprintOf(s string) uint16 { return uint16(sumOf(s)) }

// clientOf returns the name whose fingerprint stands for a booking. All ids without a client share one.
func clientOf(id string) string {
	if !schema.IsCounted(id) {
		return ":"
	}
	return id[:strings.LastIndexByte(id, ':')+1]
}

// mayFree reports whether a write could make a slot available.
func mayFree(body string) bool {
	op := OpOf(body)
	return op != Book && op != Seen && op != Told || diverts(split(body).attributes())
}

func diverts(attributes string) bool {
	for in := schema.ReadRow(attributes); in.Rest() != ""; in.Text() {
		if in.Byte() == tagDivert {
			return true
		}
	}
	return false
}

// freesOf names those whose bookings a request may free. A crew frees only its own.
func (r *Request) freesOf() []string {
	if r.By.Rights < schema.Dispatcher {
		return []string{r.By.Name}
	}
	names := r.named()
	for i, name := range names {
		names[i] = clientOf(name)
	}
	return names
}

// passedHint returns the hint for an urgent write with some id, or nothing if its backlog has no such writes.
func (b *Backlog) passedHint(id string, limits uint32, unfit []string, guarded ...guardedSlot) string {
	var present [noFingerprint + 1]bool
	last, hours := bayou.Vector{}, bayou.Vector{}
	for stream, s := range b.Index.streams {
		for _, c := range slices.Backward(s.shown) {
			if b.Writes.Find(bayou.Name{Stream: stream, Seq: c.seq}).ID != id {
				hours[stream] = c.seq
				break
			}
		}
		for _, k := range slices.Backward(s.frees) {
			if last[stream] == 0 {
				if b.Writes.Find(bayou.Name{Stream: stream, Seq: s.seqOf(k)}).ID == id {
					continue
				}
				last[stream] = s.seqOf(k)
			}
			present[k.sum] = true
		}
	}
	for _, g := range guarded {
		last[g.by.Stream] = max(last[g.by.Stream], g.by.Seq)
		present[fingerprintOf(fold.Key(g.Resource))] = true
	}
	if len(last)+len(hours) == 0 {
		return ""
	}
	for _, unit := range unfit {
		present[fingerprintOf(fold.Key(unit))] = true
	}
	var fingerprints []byte
	for m := range noFingerprint {
		if present[m] {
			fingerprints = binary.BigEndian.AppendUint16(fingerprints, uint16(m))
		}
	}
	if len(fingerprints) > 2*fingerprintsMax {
		for stream, seq := range hours {
			last[stream] = max(last[stream], seq)
		}
		return string(appendVector(nil, last))
	}
	hint := appendVector(schema.AppendText([]byte{0}, string(schema.AppendText(nil, string(fingerprints)))), last)
	if len(hours) > 0 { // release 0.4.0 reads no further
		hint = binary.AppendUvarint(appendVector(hint, hours), uint64(limits))
	}
	return string(hint)
}

func appendVector(b []byte, v bayou.Vector) []byte {
	b = binary.AppendUvarint(b, uint64(len(v)))
	for _, s := range slices.Sorted(maps.Keys(v)) {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s)), v[s])
	}
	return b
}

func readVector(in *schema.RowReader) bayou.Vector {
	v := bayou.Vector{}
	for range in.Count(len(in.Rest())) {
		stream := bayou.Stream(in.Uint64())
		v[stream] = in.Uint64()
	}
	return v
}

// foreseenUnits returns those that a request names or was shown.
func (r *Request) foreseenUnits() (units []string) {
	for _, s := range r.Shown.Slots {
		units = append(units, s.Resource)
	}
	for _, n := range r.Needs {
		units = append(units, n.Resource)
		for _, f := range n.Else {
			units = append(units, f.Resource)
		}
	}
	return units
}

// sumOfLimits is the same for two states in which the same duty limits bind each of some units.
func sumOfLimits(r state.Reader, units []string) (sum uint32) {
	for i, unit := range units {
		for _, l := range r.LimitsOn(nil, unit) {
			sum += uint32(2*i+1) * sumOf(l.Row())
		}
	}
	return sum
}

// readPassed decodes a hint. Behind a short backlog, release 0.3.1 puts the fingerprints last, and takes those of bookings from their own ids.
func readPassed(hint string) (p passed) {
	in := schema.ReadRow(hint)
	if !strings.HasPrefix(hint, "\x00") {
		p.last = readVector(&in)
		if p.fingerprints, p.tooMany = in.Rest(), in.Rest() == ""; p.tooMany {
			p.hours = p.last
		}
		return p
	}
	in.Byte()
	inner := schema.ReadRow(in.Text())
	p.fingerprints, p.last = inner.Text(), readVector(&in)
	p.hours, p.limits = readVector(&in), in.Uint32()
	return p
}

// Declines implements bayou.Rules. An express copy of an earlier release has no ordinary one, and is never declined.
func (rs *Rules) Declines(r state.Reader, w *bayou.Write, result string) string {
	if !IsUrgent(w) {
		return ""
	}
	var res schema.Result
	req := rs.loadIfAllowed(r, w)
	if req == nil || req.AnswerOf.Seq <= r.Passed(req.AnswerOf.Stream) || req.Shown.Stands || res.Decode(result) != nil {
		return ""
	}
	hint, _ := req.Field(tagPassed, rs.Level(r))
	p := readPassed(hint)
	if waits(r, p.last) && (p.mayHelp(r, w.ID, req, &res) || p.mayBreak(req, &res)) || waits(r, p.hours) && (p.mayPassLimit(r, req, &res) || req.mayTripItself(&res)) {
		return (&schema.Result{Outcome: schema.Declined, By: res.By, At: res.At}).Encode()
	}
	return ""
}

// waits reports whether some writes have yet to commit.
func waits(r state.Reader, last bayou.Vector) bool {
	for stream, seq := range last {
		if seq > r.Passed(uint64(stream)) {
			return true
		}
	}
	return false
}

// mayHelp reports whether a request is rejected now, and might not be after the writes. If its camp has
// rejected it too, with those writes in its view, the crew gets what it was shown.
func (p *passed) mayHelp(r state.Reader, id string, req *Request, res *schema.Result) bool {
	switch {
	case res.Outcome != schema.Rejected || req.Shown.Known && len(req.Shown.Slots) == 0:
		return false
	case res.Cause == schema.CauseFilled:
		rival, _ := req.rival(r, id)
		return p.mayEnd(r, rival)
	case !needCauses[res.Cause]:
		return false
	}
	for i := range req.Needs {
		n := &req.Needs[i]
		for choice := range len(n.Else) + 1 {
			f := n.Fallback(choice)
			if f.Searches() && i == int(res.Need) || !f.Searches() && p.mayFree(r, cmp.Or(f.Resource, n.Resource), n.span(f)) {
				return true
			}
		}
	}
	return false
}

// mayTripItself reports whether a request that was shown slots is rejected for a later need, after an earlier one has had a choice.
// That one may have got what the writes would take, and so be in the later one's way.
func (r *Request) mayTripItself(res *schema.Result) bool {
	return res.Outcome == schema.Rejected && needCauses[res.Cause] && len(r.Shown.Slots) > 0 &&
		slices.ContainsFunc(r.Needs[:min(int(res.Need), len(r.Needs))], func(n Need) bool { return len(n.Else) > 0 })
}

// mayFree is false if a slot has nothing in it but bookings that the writes leave alone.
func (p *passed) mayFree(r state.Reader, resource string, w schema.Window) bool {
	cause, claims := r.Obstacle(resource, w, ""), r.Claims(resource, w, claimsJudgedMax)
	limited := len(r.LimitsOn(nil, resource)) > 0 // so a booking at any other time may be in the way
	return cause != schema.CauseNone && cause != schema.CauseHeld || limited || len(r.HoldsOn(resource, w)) > 0 || len(claims) == claimsJudgedMax ||
		slices.ContainsFunc(claims, func(c state.Claim) bool { return p.mayEnd(r, c.Booking) })
}

func (p *passed) mayEnd(r state.Reader, booking string) bool {
	return p.has(clientOf(booking)) || p.has(r.Standing(booking).Owner) || p.has(booking)
}

// mayBreak reports whether a request gets time that it was not shown on a unit which the writes may rule out, or
// have guarded time on. Its camp has seen to the units that it names first, unless it has lost one, or what it asks to keep.
func (p *passed) mayBreak(req *Request, res *schema.Result) bool {
	lost := needCauses[res.Cause] && !(req.Op == Amend && res.Cause == schema.CausePast) || req.keepsSlots()
	if res.Outcome != schema.Booked || res.Cause == schema.CauseSuperseded || len(req.Needs) == 0 {
		return false
	}
	fresh := since(without(res.Slots(), req.Shown.Slots), schema.Minute(res.At/60)+1)
	return slices.ContainsFunc(fresh, func(s schema.Slot) bool { return (lost || s.Choice != 0) && p.has(fold.Key(s.Resource)) })
}

// mayPassLimit reports whether a request adds time to a unit with a duty limit by which its camp may not have guarded the writes' hours.
func (p *passed) mayPassLimit(r state.Reader, req *Request, res *schema.Result) bool {
	row, _ := r.Row(req.Booking)
	units := req.foreseenUnits()
	return res.Outcome == schema.Booked && req.Override == "" && slices.ContainsFunc(without(res.Slots(), row.Slots), func(s schema.Slot) bool {
		return len(r.LimitsOn(nil, s.Resource)) > 0 && (!slices.Contains(units, s.Resource) || p.limits != sumOfLimits(r, units))
	})
}

func (p *passed) has(name string) bool {
	for rest, m := p.fingerprints, fingerprintOf(name); len(rest) >= 2; rest = rest[2:] {
		if uint16(rest[0])<<8|uint16(rest[1]) == m {
			return true
		}
	}
	return p.tooMany
}

// awaitsOrdinaryCopy reports whether a view has only the express copy of a write. That has no effect there: the primary may
// decline it, and a write that had seen its result would then commit before the ordinary copy.
func awaitsOrdinaryCopy(r state.Reader, w *bayou.Write) bool {
	if !r.IsTentative() || !IsUrgent(w) {
		return false
	}
	var req Request
	return req.Decode(w.Body) == nil && req.AnswerOf.Seq > r.Passed(req.AnswerOf.Stream)
}
