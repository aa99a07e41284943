package changes

import (
	"encoding/binary"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state"
)

// An AckToken is what a listed change showed, and the API calls it the change's mark. It spells that out, so that the rules know what the owner
// has seen even if it was tentative and never commits.
type AckToken struct {
	Booking  string
	Owner    uint32 // NameHash of its name
	Slots    []schema.Slot
	Replaces Scope
	Outages  []uint32
	// ReadAt is the stream of the replica that gave it, if its view had all of that stream.
	ReadAt uint64
	// Forgotten is set if that replica lacked the booking, and so could not show slots in archived time.
	Forgotten bool
	// Labelled is the booking's LabelSum, if somebody else's waiting amend had changed its labels. That may yet be undone.
	Labelled uint32

	old string // the row, if an earlier release gave it
}

// ackTokenBytesMax leaves room in a write for its author.
const ackTokenBytesMax = 7800

// AckTokenOf returns the ack token of a change. It names as many of the outages as one write can take.
func AckTokenOf(c *state.Change, readAt uint64) AckToken {
	if c.Kind == schema.Pending {
		return AckToken{Booking: c.Booking} // it is nobody's and ends no change, or the owner would never hear the outcome
	}
	t := AckToken{
		Booking: c.Booking, Owner: schema.NameHash(c.Owner), Slots: c.Now, Replaces: ScopeOf(c.Answers, c.Head, 0),
		ReadAt: readAt, Forgotten: c.Kind == schema.Archived, Labelled: c.Labelled,
	}
	t.Outages = c.Outages[:min(len(c.Outages), (ackTokenBytesMax-len(t.Append(nil)))/4)]
	return t
}

// IsOld reports whether an earlier release gave the ack token. It then names no answers.
func (t *AckToken) IsOld() bool { return t.old != "" }

// A View is the state at the replica that accepts an ack token.
type View interface {
	Log
	Head() uint64
}

// IsOutdated reports whether the replica that gave the ack token has since answered an edit of the booking successfully. The crew
// then goes by that answer, although it acknowledges the ack token afterwards. The stream is that of the view's own replica.
func (t *AckToken) IsOutdated(view View, stream uint64, n schema.Notice) bool {
	isLater := func(a schema.Answer) bool {
		return a.Stream == t.ReadAt && a.Request != 0 && a.Says == schema.SaysSlots && !t.Replaces.Has(&a)
	}
	// Another replica must have all that the ack token names, and all that those have replaced. Otherwise
	// an edit that is open here may be an earlier one, which had been replaced where the ack token was read.
	lacks := func(p schema.Position) bool { return p.Seq == 0 || p.Seq > view.Passed(p.Stream) }
	hasAll := view.Head() >= t.Replaces.Through && !slices.ContainsFunc(t.Replaces.Named, lacks) && len(n.Awaited) == 0 && !t.Forgotten
	return (t.ReadAt == stream || hasAll) && slices.ContainsFunc(n.Answers, isLater)
}

// Append appends the row of t. It starts with a zero, where that of an earlier release has the length of an id.
func (t *AckToken) Append(b []byte) []byte {
	if t.IsOld() {
		return append(b, t.old...)
	}
	rare := uint64(t.Labelled) << 1
	if t.Forgotten {
		rare++
	}
	b = binary.AppendUvarint(schema.AppendText(binary.AppendUvarint(append(b, 0), rare), t.Booking), uint64(t.Owner))
	b = t.Replaces.Append(schema.AppendSlots(b, t.Slots))
	return schema.AppendOutages(binary.AppendUvarint(b, t.ReadAt), t.Outages)
}

// Read reads what Append wrote.
func (t *AckToken) Read(in *schema.RowReader) {
	if row := in.Rest(); row != "" && row[0] != 0 {
		t.readOld(in)
		t.old = row[:len(row)-len(in.Rest())]
		return
	}
	in.Byte()
	rare := in.Uint64()
	in.Require(rare>>33 == 0)
	*t = AckToken{Forgotten: rare&1 == 1, Labelled: uint32(rare >> 1), Booking: in.Text(), Owner: in.Uint32(), Slots: in.Slots(nil)}
	t.Replaces, t.ReadAt, t.Outages = ReadScope(in), in.Uint64(), in.Outages()
}

// ReadAckToken is Read for a row that has nothing else.
func ReadAckToken(row string) (t AckToken, ok bool) {
	in := schema.ReadRow(row)
	t.Read(&in)
	return t, in.Done()
}

// readOld reads an ack token of rules level 2, as waiting writes and saved lists have them.
func (t *AckToken) readOld(in *schema.RowReader) {
	const said, acknowledged, labelled, outages, trail = 1, 2, 4, 8, 32
	*t = AckToken{Booking: in.Text(), Owner: in.Uint32()}
	_, _, flags := in.Text(), in.Text(), in.Byte()
	in.Require(flags&^(said|acknowledged|labelled|outages|trail) == 0)
	if t.Slots = in.Slots(nil); flags&outages != 0 {
		t.Outages = schema.OldOutages(in.Text())
	}
	if flags&labelled != 0 {
		_, _ = in.Text(), in.Text()
	}
	if flags&said != 0 {
		in.Text()
	}
	if flags&trail != 0 {
		in.Uint64()
	}
}
