package booking

import (
	"slices"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// An edit is superseded, part by part, exactly when one that it precedes has taken effect. state/order.go says
// which edits precede which. This file applies that to requests.

// Parts is a set of the parts of a row. The numbers are stored.
type Parts = schema.Parts

// The parts of a booking. Releases may come in any order among themselves, so they have a part of their own.
const (
	slotsPart Parts = 1 << iota
	releasedPart
	ownerPart
	CrewPart
	IncidentPart
	NotePart

	labelParts = CrewPart | IncidentPart | NotePart
)

// wholeHold is the one part of a hold.
const wholeHold Parts = 1

// LinesMax is the most lines of one request.
const LinesMax = schema.LinesMax

// latestPerWork is for the earlier edits of a row that a write looks through, and that its own is then added to.
const latestPerWork = 4

// orderID returns the id by which a step is ordered. One that was given none has its plan's counter.
func orderID(plan, step string) string {
	if dot := strings.LastIndexByte(step, '.'); plan != "" && dot >= 0 && step[:dot] == plan && schema.IsCounted(plan) && !schema.IsCounted(step) {
		return plan
	}
	return step
}

// HasLines reports whether a request takes a place on its session's lines. Besides the edits that can be superseded,
// those are the writes that can speak of a request after another has.
func (r *Request) HasLines(level release.Level) bool {
	return r.Op.IsEdit() || level >= PastLevel && (r.Op == Cancel || r.Op == Book && r.Number != "")
}

// precedes reports whether one session has made the request before another.
func (r *Request) precedes(o *Request) bool {
	if r.By.Name != o.By.Name {
		return false
	} else if schema.IsCounted(r.orderID) && schema.IsCounted(o.orderID) && schema.ClientOf(r.orderID) == schema.ClientOf(o.orderID) {
		return schema.CountedBefore(r.orderID, o.orderID)
	}
	return slices.ContainsFunc(r.Lines, func(own schema.Line) bool {
		return !IsAfterOld(own) && slices.ContainsFunc(o.Lines, func(l schema.Line) bool { return l.ID == own.ID && own.Epoch < l.Epoch&^afterOld })
	})
}

// superseded returns the parts of its row that later edits of the write's author have set.
func superseded(r state.Reader, w *bayou.Write, req *Request) Parts {
	lines := req.Lines
	if req.IsOld() {
		lines = req.oldPlaces(w)
	} else if slices.ContainsFunc(lines, IsAfterOld) {
		lines = slices.DeleteFunc(slices.Clone(lines), IsAfterOld)
	}
	if req.placedInStream { // see Resent
		lines = append(slices.Clip(lines), schema.Line{ID: uint64(w.Stream), Epoch: w.Seq})
	}
	parts, looked := r.Superseded(req.target(), req.By.Name, req.orderID, lines)
	req.looked += looked
	return parts
}

// addOrder lets a write that has set some parts of its row supersede the edits that precede it.
func addOrder(w *bayou.Write, req *Request, res *schema.Result, parts Parts) {
	lines := req.Lines
	if req.IsOld() {
		lines = req.oldLines()
	}
	follows := func(l schema.Line) bool { return l.Epoch > 0 }
	if !schema.IsCounted(req.orderID) && !slices.ContainsFunc(lines, follows) {
		return
	}
	e := res.Add(schema.Order)
	if e.Parts = parts; req.orderID != w.ID {
		e.Parts |= schema.ByPlan
	}
	for _, l := range lines {
		if follows(l) {
			e.Lines = append(e.Lines, schema.Line{ID: l.ID, Epoch: l.Epoch &^ afterOld})
		}
	}
}

const afterOld = 1 << 61

// AfterOld returns the line that puts an edit after the old writes up to a position. Other devices have used that
// stream too, so the edit has no place of its own there, and nothing supersedes it by that line.
func AfterOld(n bayou.Name) schema.Line {
	return schema.Line{ID: uint64(n.Stream), Epoch: afterOld | (n.Seq+1)%afterOld}
}

// Resent returns the body with which a write is sent again in another stream. An edit then supersedes those that
// came before it in its first stream, since one of those may yet turn up.
func Resent(w *bayou.Write) string {
	var r Request
	if r.Decode(w.Body) != nil || !r.Op.IsEdit() || r.IsOld() || len(r.Lines) == LinesMax {
		return w.Body
	}
	r.Lines = append(r.Lines, AfterOld(bayou.Name{Stream: w.Stream, Seq: w.Seq - 1}))
	body := r.Encode()
	if !r.hasRoomFor(body) {
		return w.Body
	}
	return body
}

// IsAfterOld reports whether a line is such a one.
func IsAfterOld(l schema.Line) bool { return l.Epoch&afterOld != 0 }

// oldSessionSeq marks a position in After as one in a session, which a session with too many streams counted from here.
const oldSessionSeq = 1 << 52

// oldPlaces returns the lines in which an old write can be superseded. Its stream and number act as a line and an epoch.
func (r *Request) oldPlaces(w *bayou.Write) []schema.Line {
	places := []schema.Line{{ID: uint64(w.Stream), Epoch: w.Seq}}
	if n := len(r.After); n > 0 && r.After[n-1].Seq >= oldSessionSeq {
		places = append(places, r.oldLines()[n-1])
	}
	return places
}

// oldLines returns those in which it supersedes the writes that it came after.
func (r *Request) oldLines() (lines []schema.Line) {
	for _, n := range r.After {
		lines = append(lines, schema.Line{ID: uint64(n.Stream), Epoch: n.Seq + 1})
	}
	return lines
}
