package changes

import (
	"encoding/binary"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state"
)

// A Mark is what a listed change showed. It spells that out, so that the rules know what the owner
// has seen even if it was tentative and never commits.
type Mark struct {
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

// markBytesMax leaves room in a write for its author.
const markBytesMax = 7800

// MarkOf returns the mark of a change. It names as many of the outages as one write can take.
func MarkOf(c *state.Change, readAt uint64) Mark {
	if c.Kind == schema.Pending {
		return Mark{Booking: c.Booking} // it is nobody's and ends no change, or the owner would never hear the outcome
	}
	m := Mark{
		Booking: c.Booking, Owner: schema.NameHash(c.Owner), Slots: c.Now, Replaces: ScopeOf(c.Answers, c.Head, 0),
		ReadAt: readAt, Forgotten: c.Kind == schema.Archived, Labelled: c.Labelled,
	}
	m.Outages = c.Outages[:min(len(c.Outages), (markBytesMax-len(m.Append(nil)))/4)]
	return m
}

// IsOld reports whether an earlier release gave the mark. It then names no answers.
func (m *Mark) IsOld() bool { return m.old != "" }

// A View is the state at the replica that accepts a mark.
type View interface {
	Log
	Head() uint64
}

// IsOutdated reports whether the replica that gave the mark has since answered an edit of the booking successfully. The crew
// then goes by that answer, although it acknowledges the mark afterwards. The stream is that of the view's own replica.
func (m *Mark) IsOutdated(view View, stream uint64, n schema.Notice) bool {
	isLater := func(a schema.Answer) bool {
		return a.Stream == m.ReadAt && a.Request != 0 && a.Says == schema.SaysSlots && !m.Replaces.Has(&a)
	}
	// Another replica must have all that the mark names, and all that those have replaced. Otherwise
	// an edit that is open here may be an earlier one, which had been replaced where the mark was read.
	lacks := func(p schema.Position) bool { return p.Seq == 0 || p.Seq > view.Passed(p.Stream) }
	hasAll := view.Head() >= m.Replaces.Through && !slices.ContainsFunc(m.Replaces.Named, lacks) && len(n.Awaited) == 0 && !m.Forgotten
	return (m.ReadAt == stream || hasAll) && slices.ContainsFunc(n.Answers, isLater)
}

// Append appends the row of m. It starts with a zero, where that of an earlier release has the length of an id.
func (m *Mark) Append(b []byte) []byte {
	if m.IsOld() {
		return append(b, m.old...)
	}
	rare := uint64(m.Labelled) << 1
	if m.Forgotten {
		rare++
	}
	b = binary.AppendUvarint(schema.AppendText(binary.AppendUvarint(append(b, 0), rare), m.Booking), uint64(m.Owner))
	b = m.Replaces.Append(schema.AppendSlots(b, m.Slots))
	return schema.AppendOutages(binary.AppendUvarint(b, m.ReadAt), m.Outages)
}

// Read reads what Append wrote.
func (m *Mark) Read(in *schema.RowReader) {
	if row := in.Rest(); row != "" && row[0] != 0 {
		m.readOld(in)
		m.old = row[:len(row)-len(in.Rest())]
		return
	}
	in.Byte()
	rare := in.Uint64()
	in.Require(rare>>33 == 0)
	*m = Mark{Forgotten: rare&1 == 1, Labelled: uint32(rare >> 1), Booking: in.Text(), Owner: in.Uint32(), Slots: in.Slots(nil)}
	m.Replaces, m.ReadAt, m.Outages = ReadScope(in), in.Uint64(), in.Outages()
}

// ReadMark is Read for a row that has nothing else.
func ReadMark(row string) (m Mark, ok bool) {
	in := schema.ReadRow(row)
	m.Read(&in)
	return m, in.Done()
}

// readOld reads a mark of rules level 2, as waiting writes and saved lists have them.
func (m *Mark) readOld(in *schema.RowReader) {
	const said, acknowledged, labelled, outages, trail = 1, 2, 4, 8, 32
	*m = Mark{Booking: in.Text(), Owner: in.Uint32()}
	_, _, flags := in.Text(), in.Text(), in.Byte()
	in.Require(flags&^(said|acknowledged|labelled|outages|trail) == 0)
	if m.Slots = in.Slots(nil); flags&outages != 0 {
		m.Outages = schema.OldOutages(in.Text())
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
