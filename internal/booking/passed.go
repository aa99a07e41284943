package booking

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/fold"
	"emberline/internal/state"
)

// A camp that is behind can't know where a booking is by now, and so which slot a waiting cancel will free. The primary
// knows, but has yet to get the cancel. So an express copy has a hint that says what it passes, of all that may free
// a slot: the last such write in each stream, and marks for what they act on. If one of those could help, the primary
// declines the copy. It can't wait instead, since it can't tell a camp that is cut off from one that is gone.

// marksMax bounds the hint. One without marks stands for writes that may free anything, unless it has a summary.
const marksMax = 128

// A mark stands for a name or an id. Two may have the same one, which only has a copy declined for nothing.
func markOf(s string) uint16 { return uint16(sumOf(s)) }

// passedHint returns the hint for an urgent write with some id, or nothing if its backlog can free no slot.
func (b *Backlog) passedHint(id string) string {
	var marks []uint16
	var marked [1 << 16]bool
	last := bayou.Vector{}
	for stream, s := range b.Index.streams {
		found := false
		for _, k := range slices.Backward(s.keys[markKeys]) {
			if found && len(marks) > marksMax {
				break
			}
			if found && marked[k.sum] || b.Writes.Find(bayou.Name{Stream: stream, Seq: s.seqOf(k)}).ID == id {
				continue
			}
			found, last[stream] = true, max(last[stream], s.seqOf(k))
			if !marked[k.sum] {
				marked[k.sum], marks = true, append(marks, uint16(k.sum))
			}
		}
	}
	if len(last) == 0 {
		return ""
	}
	hint := binary.AppendUvarint(nil, uint64(len(last)))
	for _, s := range slices.Sorted(maps.Keys(last)) {
		hint = binary.AppendUvarint(binary.AppendUvarint(hint, uint64(s)), last[s])
	}
	if len(marks) <= marksMax {
		slices.Sort(marks)
		for _, m := range marks {
			hint = binary.BigEndian.AppendUint16(hint, m)
		}
	}
	return string(hint)
}

// mayFree reports whether a write could make a slot available.
func mayFree(body string) bool {
	op := OpOf(body)
	return op != Book && op != Seen || diverts(split(body).attributes())
}

// actsOn names what a request may free. A crew frees only its own bookings, so its name stands for them all.
func (r *Request) actsOn() []string {
	switch {
	case r.By.Rights < state.Dispatcher:
		return []string{r.By.Name}
	case r.Hold != nil:
		return []string{r.Hold.ID}
	}
	return append(r.named(), fold.Key(r.Resource.ID))
}

// Declines implements bayou.Rules. An express copy of an earlier release has no ordinary one, and is never declined.
func (rs *Rules) Declines(r state.Reader, w *bayou.Write, result string) string {
	if !IsUrgent(w) {
		return ""
	}
	req := rs.loadIfAllowed(r, w)
	if req == nil || req.AnswerOf.Seq <= r.Passed(req.AnswerOf.Stream) || req.Shown.Stands {
		return ""
	}
	var res state.Result
	if res.Decode(result) != nil || res.Outcome == state.Booked && state.SameSlots(req.Shown.Slots, res.Slots()) {
		return ""
	}
	// Otherwise it has its first choices, for an amend from its moment on, or fails for something else than a slot.
	loses := (needCauses[res.Cause] || res.Cause == state.CauseFilled) && !(req.Op == Amend && res.Outcome == state.Booked && res.Cause == state.CausePast)
	hint, _ := req.Field(tagPassed, rs.Level(r))
	long, hint := cutSummary(hint)
	waiting, marks := readPassed(r, hint)
	if !waiting {
		return ""
	}
	var declines bool
	if loses && (long == nil || long.mayHelp(r, req, &res)) {
		inWay := inWayOf(r, w.ID, req, &res)
		declines = len(inWay) == 0 || marksFit(marks, inWay)
	}
	if units := unitsNotShown(req, &res); len(units) > 0 && (loses || req.Keep && len(req.Shown.Slots) > 0) && rs.Level(r) >= PastLevel {
		// A write that it has passed may have taken one of those out of service.
		declines = declines || long == nil && marksFit(marks, units) || long != nil && long.groups != "" && marksFit(long.groups, units)
	}
	if !declines {
		return ""
	}
	return (&state.Result{Outcome: state.Declined, By: res.By, At: res.At}).Encode()
}

// unitsNotShown returns the resources that a request's needs have been granted, and that its answer did not have.
func unitsNotShown(req *Request, res *state.Result) (rows rowList) {
	if res.Outcome != state.Booked || res.Cause == state.CauseSuperseded || len(req.Needs) == 0 {
		return nil
	}
	for _, s := range since(res.Slots(), state.Minute(res.At/60)+1) {
		if !slices.ContainsFunc(req.Shown.Slots, func(shown state.Slot) bool { return shown.Resource == s.Resource }) {
			rows.add(resourceRow, s.Resource)
		}
	}
	return rows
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

// readPassed reports whether some write of the hint has yet to commit, and returns the marks.
func readPassed(r state.Reader, hint string) (waiting bool, marks string) {
	in := state.ReadRow(hint)
	for range in.Count(len(hint)) {
		stream, seq := in.Uint64(), in.Uint64()
		waiting = waiting || seq > r.Passed(stream)
	}
	return waiting, in.Rest()
}

// inWayOf returns what stands between a request and a slot that it names or was shown, or nothing if any slot might have done.
func inWayOf(r state.Reader, id string, req *Request, res *state.Result) (rows rowList) {
	if res.Cause == state.CauseFilled {
		rows.addRival(r, id, req)
		return rows
	}
	for i := range req.Needs {
		n := &req.Needs[i]
		if res.Outcome == state.Rejected && slices.ContainsFunc(n.Else, func(f Fallback) bool { return f.Searches() || f.steps() > 1 }) {
			return nil
		}
		rows.addNeed(r, req, i)
		rows.addChoices(r, n)
	}
	return rows
}

func marksFit(marks string, rows []bayou.Row) bool {
	return marks == "" || slices.ContainsFunc(rows, func(row bayou.Row) bool {
		if row.Kind == ownedRow {
			_, row.ID, _ = strings.Cut(row.ID, " ")
		}
		for rest, m := marks, markOf(row.ID); len(rest) >= 2; rest = rest[2:] {
			if uint16(rest[0])<<8|uint16(rest[1]) == m {
				return true
			}
		}
		return false
	})
}
