package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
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

// lasts returns the end of all the slots that the owner may count on.
func (n *Notice) lasts() (end Minute) {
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
	Refilled     // never in a notice: a loss whose request has another booking; see refilled.go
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

// holdsNothing reports whether the kind is one of a booking without open slots.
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

// The causes that only changes have.
const (
	CauseEdited       Cause = 255 - iota // somebody else amended, cancelled or diverted the booking
	CauseBetterChoice                    // what was shown is still free, but the write's own rule found something that it prefers
	CauseUndone                          // what the owner acknowledged was tentative, and has not stood
	CauseWasPending                      // this is the first real result
	CauseRetried                         // the request was answered more than once
	CauseCatchingUp                      // a view has the change ahead of the commits that explain it
	CauseAssigned                        // a dispatcher has made the booking this owner's
	CauseReassigned                      // or another's
	CauseConcurrent                      // the owner has edited it at two replicas that had not met
	CauseRevived                         // its book was rejected, and an amend has made it all the same
	CauseForgotten                       // of a tentative result only: an archive has taken from the view what decides
)

// PutNotice replaces one name's notice of a booking, and acknowledges some outages for that name. It always fits
// the state, and even a write whose id was taken may have it. It uses Notice and Outages. In the notice an empty
// Booking stands for the write's id, and an empty Owner for its author.
const PutNotice EffectKind = 23

const (
	answerDoubtful = 1 << (2 + iota) // what it says is below these
	answerOfBook                     // beside answerRequest it stands for Aside
	answerOwn
	answerStands
	answerRequest
	answerUntil
)

// noticeGivesUp is set in the count of answers.
const noticeGivesUp = 1 << 6

func (a *Answer) flags() byte {
	return byte(a.Says) | flagIf(a.Doubtful, answerDoubtful) | flagIf(a.OfBook || a.Aside, answerOfBook) | flagIf(a.Own, answerOwn) |
		flagIf(a.Stands, answerStands) | flagIf(a.Request != 0, answerRequest) | flagIf(a.Until != 0, answerUntil)
}

// appendBody appends all of a notice but its booking, its labels and its kind. With a table of sources,
// the row is shorter and means something only beside that table.
func (n *Notice) appendBody(b []byte, sources *sourceTable) []byte {
	b = appendSlots(AppendText(append(b, byte(n.Cause)), n.By), n.Asked)
	b = binary.AppendUvarint(AppendPositions(b, n.Awaited), uint64(len(n.Answers))|uint64(flagIf(n.GivesUp, noticeGivesUp)))
	for i := range n.Answers {
		a := &n.Answers[i]
		if b = append(b, a.flags()); !a.Own {
			if sources != nil {
				b = binary.AppendUvarint(b, uint64(sources.intern(source{a.Stream, a.To})))
			} else {
				b = appendCredentials(binary.AppendUvarint(b, a.Stream), a.To)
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
			b = appendSlots(b, a.Slots)
		}
	}
	return b
}

func (in *RowReader) noticeBody(n *Notice, sources *sourceTable) {
	n.Cause, n.By, n.Asked, n.Awaited = Cause(in.Byte()), in.Text(), in.anySlots(n.Asked), in.Positions(n.Awaited, AwaitedMax)
	count := in.Count(AnswersMax | noticeGivesUp)
	n.Answers, n.GivesUp = resize(n.Answers, count&^noticeGivesUp), count&noticeGivesUp != 0
	in.Require(len(n.Answers) <= AnswersMax)
	for i := range n.Answers {
		a, flags := &n.Answers[i], in.Byte()
		*a = Answer{
			Says: Saying(flags % answerDoubtful), Slots: a.Slots[:0],
			Doubtful: flags&answerDoubtful != 0, OfBook: flags&answerOfBook != 0, Own: flags&answerOwn != 0, Stands: flags&answerStands != 0,
		}
		if !a.Own {
			if sources != nil {
				s := sources.list[in.Count(len(sources.list)-1)]
				a.Stream, a.To = s.stream, s.Credentials
			} else {
				a.Stream, a.To = in.Uint64(), in.credentials()
			}
			a.Seq, a.Commit = in.Uint64(), in.Uint64()
		}
		if flags&answerRequest != 0 {
			a.Request, a.Aside, a.OfBook = in.word(), a.OfBook, false
		}
		if flags&answerUntil != 0 {
			a.Until = Minute(in.Uint32())
		}
		if !a.Stands {
			a.Slots = in.anySlots(a.Slots)
		}
		in.Require(flags == a.flags() && a.Says <= SaysRelabelled && a.Until <= MinuteMax)
	}
}

// Append appends the row of n, which means the same at every replica.
func (n *Notice) Append(b []byte) []byte {
	b = AppendText(AppendText(AppendText(AppendText(b, n.Booking), n.Owner), n.Crew), n.Incident)
	return n.appendBody(append(b, byte(n.Kind)), nil)
}

func (in *RowReader) notice(n *Notice) {
	n.Booking, n.Labels, n.Kind = in.Text(), Labels{in.Text(), in.Text(), in.Text()}, ChangeKind(in.Count(int(Diverted)))
	in.noticeBody(n, nil)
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

// OnNotices reports whether an effect of this kind changes only what is known of owners and of the order of their edits.
func (k EffectKind) OnNotices() bool {
	return k == PutNotice || k == PutTelling || k == PutWant || k == PutRequest || k == Order || k == AddFence || putOldNotices <= k && k <= recall
}

// Differs reports whether an answer makes a change of a booking that has a status and these slots. Another's has neither.
// A booking that has ended holds only time that is over, so a crew that takes it to be gone is right.
func (a *Answer) Differs(status Status, now []Slot) bool {
	if a.Aside && status == 0 {
		return false
	}
	agrees := SameSlots(a.Slots, now) || len(a.Slots) == 0 && status.hasEnded()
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
