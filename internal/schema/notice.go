package schema

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/mem"
)

// A Notice has the open answers that one name has been given about one booking, and says whether they make a
// change. Package changes has the rule. Most bookings need none: their owner has one answer, which came out as it
// was shown, and the booking's record names that.
type Notice struct {
	Booking string
	Labels  // the crew and the incident count only if the booking is not that owner's
	Answers []Answer
	// Awaited names answers that have yet to come, and are not to be recorded when they do.
	Awaited []Position
	// GivesUp says that the name has acknowledged having no booking, so that no amend revives a lost one. Only an effect has it.
	GivesUp bool

	// The rest only describes a change.
	Kind  ChangeKind
	Cause Cause
	By    string
	// Asked is for a change that has no slots, old or new. It has the first choice of each need of the
	// owner's request. Where that is a search, the Choice is 1 and the Resource is the kind.
	Asked []Slot
}

// An Answer is what one copy of a write told a name about a booking, or what a mark that it acknowledged had shown.
type Answer struct {
	Position        // of that copy, which names the answer
	Commit   uint64 // at which it was recorded, or zero while that is tentative
	Request  uint32 // for an edit, the NameHash of its id
	Says     Saying
	Slots    []Slot
	// Until is set if the name may count on other slots than these, which end by then.
	Until Minute
	// Doubtful is set if the name may go by something else, even if the booking has these slots.
	Doubtful bool
	OfBook   bool
	// Aside is for an edit of somebody else's booking. Its answer counts only if the booking becomes the name's.
	Aside bool
	// To is to whom it was given, if it has replaced any answer.
	To Credentials

	// These two spare bytes in an effect. A Reader gives neither.
	Own    bool // the position is the write's, and To is the result's Given
	Stands bool // the slots are those that the booking has
}

// A Saying is what sort of thing an answer says. The numbers are stored.
type Saying uint8

const (
	SaysSlots      Saying = iota // the booking has these slots, or none
	SaysNoEffect                 // the edit was rejected
	SaysUnknown                  // any slots are only the best guess of what the name goes by
	SaysRelabelled               // as that, for a crew, an incident or a note that somebody else has set
)

// Limits on a notice.
const (
	AnswersMax = 32
	AwaitedMax = AnswersMax
)

// Was returns the slots that a change shows as the old ones: those of the latest answer that has others than now.
func (n *Notice) Was(now []Slot) (was []Slot) {
	for i := len(n.Answers) - 1; i >= 0; i-- {
		if a := &n.Answers[i]; (a.Says == SaysSlots || len(a.Slots) > 0) && (!a.Aside || len(now) > 0) {
			if was = a.Slots; !SameSlots(was, now) {
				break
			}
		}
	}
	return was
}

// Lasts returns the end of all the slots that the owner may count on.
func (n *Notice) Lasts() (end Minute) {
	for _, a := range n.Answers {
		end = max(end, a.Until, EndOf(a.Slots))
	}
	return end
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
	Archived     // never in a notice: it stands for any kind, where the replica has forgotten the booking
	Pending      // likewise, where the replica has yet to get the commits that decide
	Refilled     // never in a notice: a loss whose request has another booking
	ChangeKinds  = iota
)

var changeNames = [ChangeKinds]string{"", "", "moved", "lost", "gained", "amended", "cancelled", "diverted", "out_of_service", "archived", "pending", "refilled"}

// KindOf returns the kind of a change. The status is zero if the booking is not that owner's.
func KindOf(status Status, was, now []Slot, byOther bool) ChangeKind {
	switch {
	case status == StatusDiverted:
		return Diverted
	case status == StatusCancelled:
		return Cancelled
	case len(now) == 0:
		return Lost
	case len(was) == 0:
		return Gained
	case byOther || SameSlots(was, now):
		return Amended
	}
	return Moved
}

// HoldsNothing reports whether the kind is one of a booking without open slots.
func (k ChangeKind) HoldsNothing() bool { return k == Lost || k == Cancelled || k == Diverted }

// String returns the kind's name in the HTTP API.
func (k ChangeKind) String() string {
	if int(k) < len(changeNames) {
		return changeNames[k]
	}
	return fmt.Sprintf("kind(%d)", uint8(k))
}

// IsChange reports whether there is anything to tell.
func (k ChangeKind) IsChange() bool { return k > Early }

// These are the flags in the first byte of an answer.
const (
	AnswerDoubtful = 1 << (2 + iota) // what it says is below these
	AnswerOfBook                     // beside AnswerRequest it stands for Aside
	AnswerOwn
	AnswerStands
	AnswerRequest
	AnswerUntil
)

// NoticeGivesUp is set in the count of answers.
const NoticeGivesUp = 1 << 6

func (a *Answer) flags() byte {
	return byte(a.Says) | flagIf(a.Doubtful, AnswerDoubtful) | flagIf(a.OfBook || a.Aside, AnswerOfBook) | flagIf(a.Own, AnswerOwn) |
		flagIf(a.Stands, AnswerStands) | flagIf(a.Request != 0, AnswerRequest) | flagIf(a.Until != 0, AnswerUntil)
}

// Sources is a table of the streams and the credentials of answers, since millions of those have only a few thousand.
type Sources interface {
	Number(stream uint64, to Credentials) uint32
	// Source takes only what Number has returned.
	Source(n uint32) (stream uint64, to Credentials)
}

// AppendBody appends all of a notice but its booking, its labels and its kind. With a table of sources,
// the row is shorter and means something only beside that table.
func (n *Notice) AppendBody(b []byte, sources Sources) []byte {
	b = AppendSlots(AppendText(append(b, byte(n.Cause)), n.By), n.Asked)
	b = binary.AppendUvarint(AppendPositions(b, n.Awaited), uint64(len(n.Answers))|uint64(flagIf(n.GivesUp, NoticeGivesUp)))
	for i := range n.Answers {
		a := &n.Answers[i]
		if b = append(b, a.flags()); !a.Own {
			if sources != nil {
				b = binary.AppendUvarint(b, uint64(sources.Number(a.Stream, a.To)))
			} else {
				b = AppendCredentials(binary.AppendUvarint(b, a.Stream), a.To)
			}
			b = binary.AppendUvarint(binary.AppendUvarint(b, a.Seq), a.Commit)
		}
		if a.Request != 0 {
			b = binary.LittleEndian.AppendUint32(b, a.Request)
		}
		if a.Until != 0 {
			b = binary.AppendUvarint(b, uint64(a.Until))
		}
		if !a.Stands {
			b = AppendSlots(b, a.Slots)
		}
	}
	return b
}

// NoticeBody reads what Notice.AppendBody wrote, with the same table.
func (in *RowReader) NoticeBody(n *Notice, sources Sources) {
	n.Cause, n.By, n.Asked, n.Awaited = Cause(in.Byte()), in.Text(), in.Slots(n.Asked), in.Positions(n.Awaited, AwaitedMax)
	count := in.Count(AnswersMax | NoticeGivesUp)
	n.Answers, n.GivesUp = mem.Resize(n.Answers, count&^NoticeGivesUp), count&NoticeGivesUp != 0
	in.Require(len(n.Answers) <= AnswersMax)
	for i := range n.Answers {
		a, flags := &n.Answers[i], in.Byte()
		*a = Answer{
			Says: Saying(flags % AnswerDoubtful), Slots: a.Slots[:0],
			Doubtful: flags&AnswerDoubtful != 0, OfBook: flags&AnswerOfBook != 0, Own: flags&AnswerOwn != 0, Stands: flags&AnswerStands != 0,
		}
		if !a.Own {
			if sources != nil {
				a.Stream, a.To = sources.Source(in.Uint32())
			} else {
				a.Stream, a.To = in.Uint64(), in.Credentials()
			}
			a.Seq, a.Commit = in.Uint64(), in.Uint64()
		}
		if flags&AnswerRequest != 0 {
			a.Request, a.Aside, a.OfBook = in.Fixed32(), a.OfBook, false
		}
		if flags&AnswerUntil != 0 {
			a.Until = Minute(in.Uint32())
		}
		if !a.Stands {
			a.Slots = in.Slots(a.Slots)
		}
		in.Require(flags == a.flags() && a.Says <= SaysRelabelled && a.Until <= MinuteMax)
	}
}

// Append appends the row of n, which means the same at every replica.
func (n *Notice) Append(b []byte) []byte {
	b = AppendText(AppendText(AppendText(AppendText(b, n.Booking), n.Owner), n.Crew), n.Incident)
	return n.AppendBody(append(b, byte(n.Kind)), nil)
}

// Notice reads what Notice.Append wrote.
func (in *RowReader) Notice(n *Notice) {
	n.Booking, n.Labels, n.Kind = in.Text(), Labels{in.Text(), in.Text(), in.Text()}, ChangeKind(in.Count(int(Diverted)))
	in.NoticeBody(n, nil)
}

// Differs reports whether an answer makes a change of a booking that has a status and these slots. Another's has neither.
// A booking that has ended holds only time that is over, so a crew that takes it to be gone is right.
func (a *Answer) Differs(status Status, now []Slot) bool {
	if a.Aside && status == 0 {
		return false
	}
	agrees := SameSlots(a.Slots, now) || len(a.Slots) == 0 && status.HasEnded()
	return a.Doubtful || a.Says >= SaysUnknown || a.Says == SaysSlots && !agrees
}

// Differs reports whether any of a notice's answers does.
func (n *Notice) Differs(status Status, now []Slot) bool {
	return slices.ContainsFunc(n.Answers, func(a Answer) bool { return a.Differs(status, now) })
}

// noticeBytesMax leaves a result room for a row and the notices of three names: an author and two owners.
const noticeBytesMax = 3 << 10

// Condense keeps a notice within its limits, by letting its earliest answers say "unknown". A view and the log meet other
// answers, or in another order, and a mark must still replace in one what it names in the other. So each answer keeps its name
// for as long as there is room.
func (n *Notice) Condense() {
	n.Awaited = n.Awaited[max(len(n.Awaited)-AwaitedMax, 0):] // to forget one can only list more
	for len(n.Answers) > AnswersMax {
		n.Answers[1].absorb(&n.Answers[0])
		n.Answers = slices.Delete(n.Answers, 0, 1)
	}
	for i := 0; i < len(n.Answers)-1 && len(n.Append(make([]byte, 0, 256))) > noticeBytesMax; i++ {
		a := &n.Answers[i]
		if a.blur(); slices.ContainsFunc(n.Answers[i+1:], func(later Answer) bool { return len(later.Slots) > 0 && (a.Aside || !later.Aside) }) {
			a.Slots = nil
		}
	}
}

// blur makes an answer say "unknown".
func (a *Answer) blur() {
	a.Says, a.Until, a.To = max(a.Says, SaysUnknown), max(a.Until, EndOf(a.Slots)), Credentials{}
}

// absorb makes one answer of two. A view can replace that if it had both as committed, or has made the same one of them.
func (a *Answer) absorb(earlier *Answer) {
	a.blur()
	earlier.blur()
	both := Answer{
		Position: Position{Stream: xxhash.Sum64(AppendPositions(nil, []Position{earlier.Position, a.Position}))},
		Says:     max(earlier.Says, a.Says), Until: max(earlier.Until, a.Until), Slots: (&Notice{Answers: []Answer{*earlier, *a}}).Was(nil),
	}
	if earlier.Commit != 0 && a.Commit != 0 {
		both.Commit = max(earlier.Commit, a.Commit)
	}
	if earlier.Aside && a.Aside {
		both.Aside, both.Request = true, earlier.Request
	}
	*a = both
}

// Repeat notes that the answer's edit has been answered more than once. Its name may go by any answer that those have replaced.
func (a *Answer) Repeat() { a.Doubtful, a.Until = true, MinuteMax }

// IsRepeated reports whether Repeat has been called for the answer.
func (a *Answer) IsRepeated() bool { return a.Doubtful && a.Until == MinuteMax }

// OutagesMax is the most outages in a list. No write has room for more.
const OutagesMax = 2048

// AppendOutages appends a count and the hashes of that many outages.
func AppendOutages(b []byte, hashes []uint32) []byte {
	b = binary.AppendUvarint(b, uint64(len(hashes)))
	for _, h := range hashes {
		b = binary.LittleEndian.AppendUint32(b, h)
	}
	return b
}

// Outages reads what AppendOutages wrote.
func (in *RowReader) Outages() (hashes []uint32) {
	for range in.Count(min(OutagesMax, len(in.Rest()))) {
		hashes = append(hashes, in.Fixed32())
	}
	return hashes
}

// A Telling is what a dispatcher has told an owner.
type Telling struct {
	By string
	At uint32 // when it was committed, in seconds since 1970; zero while it is tentative

	Owner   uint32 // NameHash of its name
	Slots   []Slot
	Through uint64     // the change had the answers that were recorded up to this commit
	Named   []Position // and these
	Outages []uint32
}

// String keeps a pointer out of the reports of failed checks.
func (t *Telling) String() string { return "told by " + t.By }

// Row leaves out By and At, which are the result's.
func (t *Telling) Row() string {
	b := binary.AppendUvarint(AppendSlots(binary.AppendUvarint(nil, uint64(t.Owner)), t.Slots), t.Through)
	return string(AppendOutages(AppendPositions(b, t.Named), t.Outages))
}
