package booking

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A camp that is behind can't know where a booking is by now, and so which slot a waiting cancel will free. The primary
// knows, but has yet to get the cancel. So an urgent write has a hint that says what it passes, of all that may free
// a slot: the last such write in each stream, and marks for what they act on. No result depends on it, only the order.

// marksMax bounds the hint. One without marks stands for writes that may free anything.
const marksMax = 128

// A mark stands for a name or an id. Two may have the same one, which only makes a write wait for nothing.
func markOf(s string) uint16 { return uint16(sumOf(s)) }

// passedHint returns the hint for an urgent write with some id, or nothing if its backlog can free no slot.
func (b *Backlog) passedHint(id string) string {
	var marks []uint16
	var marked [1 << 16]bool
	last := bayou.Vector{}
	for stream, keys := range b.keys(markKeys) {
		found := false
		for _, k := range slices.Backward(keys) {
			if found && len(marks) > marksMax {
				break
			}
			if found && marked[k.sum] || b.Writes.Find(bayou.Name{Stream: stream, Seq: k.seq}).ID == id {
				continue
			}
			found, last[stream] = true, max(last[stream], k.seq)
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
	return append(r.named(), r.Resource.ID)
}

// Declines implements bayou.Rules. It declines nothing until a write can have two copies with one answer.
func (rs *Rules) Declines(state.Reader, *bayou.Write, string) string { return "" }

// readPassed returns the writes of the hint that have yet to commit, and the marks.
func readPassed(r state.Reader, hint string) (passed []bayou.Name, marks string) {
	in := state.ReadRow(hint)
	for range in.Count(len(hint)) {
		if n := (bayou.Name{Stream: bayou.Stream(in.Uint64()), Seq: in.Uint64()}); n.Seq > r.Passed(uint64(n.Stream)) {
			passed = append(passed, n)
		}
	}
	return passed, in.Rest()
}

// inWayOf returns what stands between a request and a slot that it names or was shown, or nothing if any slot might have done.
func inWayOf(r state.Reader, req *Request, res *state.Result) (rows rowList) {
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
