package state

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// A Notice records what an owner knows of a booking. Most bookings have none: the owner then knows
// just how the booking stands. The rules keep notices true; see package booking's tell.go.
type Notice struct {
	Booking string
	Kind    ChangeKind
	Cause   Cause  // why the booking is not as the owner knows it
	Was     []Slot // what the owner takes it to hold; left out while the Kind is Unchanged
	// Learnt is the latest write of whose outcome the owner has learnt. In an effect, it and
	// Booking are empty for the write's own id.
	Learnt string
	// Said is the owner's latest write about the booking, by counters or the session if they can say, even if it taught the owner nothing
	// or was ignored. A notice that no such write has put has Learnt here. In an effect it is empty for the write's own id.
	Said string
	// Trail is zero until a write comes whose order nothing can be trusted to give, since it may be a lost copy, or it or another a thief's.
	// From then on each edit changes it, so a mark that repeats it was read after all of them.
	Trail        uint64
	Unsure       bool    // nobody can say what the owner knows, so even no difference is a change
	Acknowledged bool    // the owner's last word was a seen, and not an edit
	Reread       bool    // and its mark was read after another seen, so it is newer than one that was not
	Outages      Outages // those that the owner has acknowledged
	// Until is only for a notice that is Unsure. The owner may count on other slots than Was, which end by then,
	// so the change is not past or archived before. The state never lowers it while the notice stays unsure.
	Until Minute

	// Forgotten is set if a replica with a base may lack what the notice rests on, and no Recall brings that back.
	// Such a replica lists the change as Archived. One with the whole log ignores the flag.
	Forgotten bool

	// These are only for a book that was rejected, since no booking has them.
	Crew, Incident string
	// Asked is only for a change that has no slots, old or new. It has the first choice of each need of the
	// owner's request. Where that is a search, the Choice is 1 and the Resource is the kind.
	Asked []Slot
}

// UnsureOnceEdited returns what Unsure becomes when somebody else edits the booking. An owner that waited
// for its write's commit knows that result, and not the one that the write was shown.
func (n *Notice) UnsureOnceEdited() bool {
	return n.Unsure || n.Kind.IsChange() && n.Cause != CauseEdited && !n.Acknowledged
}

// A ChangeKind says how a booking differs from what its owner knows. The numbers are stored.
type ChangeKind uint8

const (
	Unchanged ChangeKind = iota
	Early                // the owner has spoken of a booking whose book has yet to come
	Moved                // the owner's own write came out otherwise than it was shown
	Lost
	Gained
	Amended
	Cancelled
	Diverted
	OutOfService // never in a notice: outages are found when somebody asks
	Archived     // never in a notice: it stands for any kind, where the notice is Forgotten

	ChangeKinds = iota
)

var changeNames = [ChangeKinds]string{"", "", "moved", "lost", "gained", "amended", "cancelled", "diverted", "out_of_service", "archived"}

// holdsNothing reports whether the kind is one of a booking without slots.
func (k ChangeKind) holdsNothing() bool { return k == Lost || k == Cancelled || k == Diverted }

// String returns the kind's name in the HTTP API.
func (k ChangeKind) String() string {
	if int(k) < len(changeNames) {
		return changeNames[k]
	}
	return fmt.Sprintf("kind(%d)", uint8(k))
}

// IsChange reports whether there is anything to tell.
func (k ChangeKind) IsChange() bool { return k > Early }

// The effects on notices. They always fit the state, and even a write whose id was taken may have them.
const (
	// PutNotices replaces the author's notices of some bookings. It uses Notices. One that is a
	// change but has no cause keeps the cause that was there, and labels are never lost.
	PutNotices EffectKind = 16 + iota
	// DropNotice removes the author's notice of a booking. It uses Booking.
	DropNotice
	// TellOwner says that another effect of the same write changes a booking that is not the author's.
	// Its owner goes on knowing what it knew before. It uses Booking and Change.
	TellOwner
)

// OnNotices reports whether an effect of this kind changes nothing but notices, or what they rest on.
func (k EffectKind) OnNotices() bool { return PutNotices <= k && k <= TellOwner || k == Recall }

// NoticesMax is the most notices in one effect.
const NoticesMax = 500

// The causes that only changes have.
const (
	CauseEdited       Cause = 255 - iota // somebody else amended, cancelled or diverted the booking
	CauseBetterChoice                    // what was shown is still free, but the write's own rule found something that it prefers
	CauseUndone                          // what the owner acknowledged was tentative, and has not stood
	CauseWasPending                      // this is the first real result
	CauseRetried                         // the owner was given two answers, which differ
	CauseCatchingUp                      // never in a notice: a view has the change ahead of the commits that explain it
)

// CauseGone is only in an effect, on a notice that is Unchanged. It says that the booking holds nothing,
// which a view that has the result ahead of the log could not know otherwise.
const CauseGone = CauseCancelled

func (n *Notice) saysGone() bool { return n.Kind == Unchanged && n.Cause == CauseGone }

// AddNotice appends an empty notice and returns it. Like Result.Add, it reuses memory.
func (e *Effect) AddNotice() *Notice {
	e.Notices = slices.Grow(e.Notices, 1)[:len(e.Notices)+1]
	n := &e.Notices[len(e.Notices)-1]
	*n = Notice{Was: n.Was[:0], Asked: n.Asked[:0]}
	return n
}

const (
	noticeUnsure = 1 << iota
	noticeAcknowledged
	noticeLabelled // in an effect, the crew and the incident follow
	noticeOutages
	noticeOfBook // Learnt is Booking, and is left out; so a notice is hardly longer than its mark
	noticeUntil
	noticeAsked
	noticeForgotten
)

// These are set beside a notice's kind, for want of more flags.
const (
	kindSaid   = 1 << 7 // Said is not Learnt, and so follows it
	kindTrail  = 1 << 6
	kindReread = 1 << 5
)

func (n *Notice) flags() (flags byte) {
	for i, set := range [...]bool{n.Unsure, n.Acknowledged, n.Labelled(), n.Outages != "", n.Learnt == n.Booking, n.Until != 0, len(n.Asked) > 0, n.Forgotten} {
		if set {
			flags |= 1 << i
		}
	}
	return flags
}

// setFlags sets the fields that are no more than a flag.
func (n *Notice) setFlags(flags byte) {
	n.Unsure, n.Acknowledged, n.Forgotten = flags&noticeUnsure != 0, flags&noticeAcknowledged != 0, flags&noticeForgotten != 0
}

// Labelled reports whether n has a crew or an incident.
func (n *Notice) Labelled() bool { return n.Crew != "" || n.Incident != "" }

func (n *Notice) append(b []byte) []byte {
	kind := byte(n.Kind)
	if n.Said != n.Learnt {
		kind |= kindSaid
	}
	if n.Trail != 0 {
		kind |= kindTrail
	}
	if n.Reread {
		kind |= kindReread
	}
	b = append(AppendText(b, n.Booking), kind, byte(n.Cause), n.flags())
	if b = appendSlots(b, n.Was); n.Learnt != n.Booking {
		b = AppendText(b, n.Learnt)
	}
	if n.Said != n.Learnt {
		b = AppendText(b, n.Said)
	}
	if n.Trail != 0 {
		b = binary.AppendUvarint(b, n.Trail)
	}
	if n.Outages != "" {
		b = AppendText(b, string(n.Outages))
	}
	if n.Until != 0 {
		b = binary.AppendUvarint(b, uint64(n.Until))
	}
	if n.Labelled() {
		b = AppendText(AppendText(b, n.Crew), n.Incident)
	}
	if len(n.Asked) > 0 {
		b = appendSlots(b, n.Asked)
	}
	return b
}

func (in *RowReader) notice(n *Notice) {
	n.Booking = in.Text()
	kind, cause, flags := in.Byte(), in.Byte(), in.Byte()
	n.Kind, n.Cause, n.Reread = ChangeKind(kind&^(kindSaid|kindTrail|kindReread)), Cause(cause), kind&kindReread != 0
	in.Require(n.Kind <= Diverted)
	n.setFlags(flags)
	if n.Was, n.Learnt = in.anySlots(n.Was), n.Booking; flags&noticeOfBook == 0 {
		n.Learnt = in.Text()
	}
	if n.Said = n.Learnt; kind&kindSaid != 0 {
		n.Said = in.Text()
		in.Require(n.Said != n.Learnt)
	}
	if n.Trail = 0; kind&kindTrail != 0 {
		n.Trail = in.Uint64()
		in.Require(n.Trail != 0)
	}
	if flags&noticeOutages != 0 {
		n.Outages = in.outages()
	}
	if flags&noticeUntil != 0 {
		n.Until = Minute(in.Uint32())
		in.Require(n.Until <= MinuteMax)
	}
	if flags&noticeLabelled != 0 {
		n.Crew, n.Incident = in.Text(), in.Text()
	}
	if flags&noticeAsked != 0 {
		n.Asked = in.slots(n.Asked)
	}
	in.Require(flags == n.flags())
}

func (in *RowReader) changeKind() ChangeKind { return ChangeKind(in.Count(int(Diverted))) }

// A Mark names one state of one booking. It spells the state out, so that the rules know what the
// owner has seen even if that was tentative and never commits.
type Mark struct {
	Booking string
	Owner   uint32 // NameHash of its name
	Version string // of the booking, or the id of a book that was rejected
	Learnt  string // as in the notice, when the mark was read
	Said    string // the same, but empty if it is Learnt
	Trail   uint64 // as in the notice
	Outages Outages
	Slots   []Slot
	// Crew and Incident go with the slots. If the book is rejected after all, the state has them from nowhere else.
	Crew, Incident string
	// Acknowledged is as in the notice too. Without it, Learnt is an edit of the owner's own.
	Acknowledged bool
}

// Append appends the row of m to b.
func (m *Mark) Append(b []byte) []byte {
	b = binary.AppendUvarint(AppendText(b, m.Booking), uint64(m.Owner))
	for _, id := range [...]string{m.Version, m.Learnt} {
		if id == m.Booking {
			id = ""
		}
		b = AppendText(b, id)
	}
	if b = appendSlots(append(b, m.flags()), m.Slots); m.Outages != "" {
		b = AppendText(b, string(m.Outages))
	}
	if m.flags()&noticeLabelled != 0 {
		b = AppendText(AppendText(b, m.Crew), m.Incident)
	}
	if m.Said != "" {
		b = AppendText(b, m.Said)
	}
	if m.Trail != 0 {
		b = binary.AppendUvarint(b, m.Trail)
	}
	return b
}

// These are flags of a notice for which a mark has no other use.
const (
	markSaid  = noticeUnsure
	markTrail = noticeUntil
)

func (m *Mark) flags() byte {
	n := Notice{Booking: m.Booking, Acknowledged: m.Acknowledged, Outages: m.Outages, Crew: m.Crew, Incident: m.Incident}
	flags := n.flags() &^ noticeOfBook
	if m.Said != "" {
		flags |= markSaid
	}
	if m.Trail != 0 {
		flags |= markTrail
	}
	return flags
}

// Mark reads what Mark.Append wrote, and reuses m.Slots.
func (in *RowReader) Mark(m *Mark) {
	m.Booking, m.Owner = in.Text(), in.Uint32()
	for _, id := range [...]*string{&m.Version, &m.Learnt} {
		*id = in.Text()
		if in.Require(*id != m.Booking); *id == "" {
			*id = m.Booking
		}
	}
	flags := in.Byte()
	m.Acknowledged, m.Slots, m.Outages, m.Crew, m.Incident = flags&noticeAcknowledged != 0, in.anySlots(m.Slots), "", "", ""
	if flags&noticeOutages != 0 {
		m.Outages = in.outages()
	}
	if flags&noticeLabelled != 0 {
		m.Crew, m.Incident = in.Text(), in.Text()
	}
	if m.Said = ""; flags&markSaid != 0 {
		m.Said = in.Text()
	}
	if m.Trail = 0; flags&markTrail != 0 {
		m.Trail = in.Uint64()
	}
	in.Require(flags == m.flags())
}

// EndOf returns when the last of some slots ends, or zero if there are none.
func EndOf(slots []Slot) (end Minute) {
	for _, s := range slots {
		end = max(end, s.End)
	}
	return end
}

// SameSlots reports whether two lists hold the same resources at the same times, by whichever choices.
func SameSlots(a, b []Slot) bool {
	return slices.EqualFunc(a, b, func(a, b Slot) bool { return a.Resource == b.Resource && a.Window == b.Window })
}
