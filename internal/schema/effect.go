package schema

import (
	"encoding/binary"

	"emberline/internal/release"
)

// An EffectKind is one way in which a write can change the tables. The numbers are stored.
type EffectKind uint8

const (
	// CancelBooking marks an id that no write has yet as cancelled: for anybody, or with IfOwn for the author
	// alone. In an old result it also ends a booking. It uses Booking and IfOwn.
	CancelBooking EffectKind = 2
	// PutResource adds or replaces a resource. It uses Resource.
	PutResource EffectKind = 3
	// AddRevocation bars a token or a replica. It uses Revocation and Note.
	AddRevocation EffectKind = 4
	// RaiseLevel puts a higher rules level in force. It uses Level.
	RaiseLevel EffectKind = 6
)

// The effects on service windows.
const (
	// OpenWindow makes the write's id a service window. It uses the first of Slots, and Note.
	OpenWindow EffectKind = 7 + iota
	// CloseWindow removes a service window. It uses Of.
	CloseWindow
)

// The effects on holds.
const (
	// PutHold adds or replaces a hold, or removes it if it has no resources. It uses Hold, InForce, Note and Secret.
	PutHold EffectKind = 9 + iota
	// SwitchHold puts a hold in force or stands it down. It uses Of and InForce.
	SwitchHold
	// YieldHold records that the write's own booking has diverted a slot from a hold. It uses Of.
	YieldHold
)

// A hold covers a slot only if the slot will still be free when the write commits. So an overlay
// keeps track of which of its writes are sure to commit as they stand, and of the slots and bookings
// that a waiting write leaves in doubt. The rules tell it so with four effects, which they
// never give to a committed result.
const (
	// Cover says that a hold covers the write. It uses Of.
	Cover EffectKind = 12 + iota
	// Doubt says that some slots may turn out to be taken. It uses Slots, and with none it means all.
	Doubt
	// Unsettle says that a write which looks rejected may yet change a booking. It uses Of.
	Unsettle EffectKind = 15
	// Contest says that the write would have some slots if no hold were presumed to be in force. It uses Slots.
	Contest EffectKind = 21
)

// AnyUnit is the Choice of a slot in a Doubt whose window is in doubt for every resource.
const AnyUnit = ChoiceMax

// Archive closes the time before a minute. It uses Before, and does nothing until it is committed.
const Archive EffectKind = 14

// PutBooking states a row. It uses Booking, Owner, Crew, Incident, Maker, Noted, Status, Version, Slots, Made and Request,
// which SetRow fills in, and also Changed, Known and Note.
const PutBooking EffectKind = 22

// PutNotice replaces one name's notice of a booking, and acknowledges some outages for that name. It always fits
// the state, and even a write whose id was taken may have it. It uses Notice and Outages. In the notice an empty
// Booking stands for the write's id, and an empty Owner for its author.
const PutNotice EffectKind = 23

// Order records that the write has set some parts of the row of its first effect. It uses Parts and Lines.
// One without parts only gives its lines to a PutShortage.
const Order EffectKind = 24

// PutShortage says what the request of a booking needs, or that it is withdrawn; see RequestRow.Hear. It uses Want.
// From rules level 4 it is the short form of a PutRequest, for the usual cases.
const PutShortage EffectKind = 25

// Step gives one step of a plan its result. It uses Of for the step's id, and Note for the encoded result.
// A result that has one has no effect of another kind.
const Step EffectKind = 27

// PutRequest states a RequestRow whole. It uses RequestRow, and belongs to rules level 4.
const PutRequest EffectKind = 30

// KeepHold adds keepers to a hold, or changes their duties. It uses Of, and Note for what AppendKeepers writes.
const KeepHold EffectKind = 40

// The effects on the register and on a resource's attributes. Each uses Of for the name of its row, and Note for the row.
const (
	PutIncident   EffectKind = 41 + iota // an empty row removes the incident
	PutLimit                             // likewise
	PutAttributes                        // see Attributes
)

// PutTelling replaces the last Telling of one name about a booking. It uses Of for the booking, and Note for the Telling's row.
// Like a PutNotice it always fits the state.
const PutTelling EffectKind = 44

// Probed is the new effect of the test-only next release; see release.Next. It has a text in
// Note, and changes only the sum, so the digests show whether a replica has applied it.
const Probed EffectKind = 254

// OnNotices reports whether an effect of this kind changes only what is known of owners and of the order of their edits.
func (k EffectKind) OnNotices() bool {
	return k == PutNotice || k == PutTelling || k == PutShortage || k == PutRequest || k == Order || k == AddFence || PutOldNotices <= k && k <= Recall
}

// An Effect is one change to the tables. Fields that its Kind doesn't use are not encoded.
type Effect struct {
	Kind           EffectKind
	IfOwn, InForce bool
	// Changed says that the write has made a row so. Known adds that the write's answer, which said so, is the owner's only open one.
	Changed, Known       bool
	Status               Status
	Parts                Parts
	Level                release.Level
	Before               Minute
	Made                 uint32
	Booking, Version     string
	Owner, Maker, Noted  string
	Request              string
	Of                   string // the id of a hold or a service window
	Hold                 *HoldTerms
	Secret               string
	Slots                []Slot
	Crew, Incident, Note string
	Resource             Resource
	Revocation           Revocation
	Lines                []Line
	Notice               Notice
	Shortage             Shortage
	RequestRow           *RequestRow
	Outages              []uint32
	Fence                Fence
}

func (e *Effect) append(b []byte) []byte {
	switch e.Kind {
	case MakeBooking:
		b = AppendText(AppendText(AppendText(AppendSlots(b, e.Slots), e.Crew), e.Incident), e.Note)
	case SetSlots:
		b = AppendSlots(AppendText(b, e.Booking), e.Slots)
	case CancelBooking:
		b = AppendFlag(AppendText(b, e.Booking), e.IfOwn)
	case PutResource:
		b = AppendResource(b, &e.Resource)
	case AddRevocation:
		b = AppendText(AppendRevocation(b, &e.Revocation), e.Note)
	case PutBooking:
		b = e.appendRow(b)
	case PutNotice:
		b = AppendOutages(e.Notice.Append(b), e.Outages)
	case PutShortage:
		b = e.Shortage.Append(b)
	case PutRequest:
		b = e.RequestRow.append(b)
	case Order:
		b = AppendLines(append(b, byte(e.Parts)), e.Lines)
	case AddFence:
		b = AppendPositions(AppendText(append(b, byte(e.Fence.Target.Table)), e.Fence.Target.ID), e.Fence.UpTo)
	case PutOldNotices, dropOldNotice, TellOwner, narrowFence:
		b = append(b, e.Note...)
	case Archive:
		b = binary.AppendUvarint(b, uint64(e.Before))
	case RaiseLevel:
		b = append(b, byte(e.Level))
	case OpenWindow:
		b = AppendText(AppendSlots(b, e.Slots), e.Note)
	case PutHold:
		b = AppendText(AppendFlag(AppendHoldTerms(b, e.Hold), e.InForce), e.Note)
		b = AppendText(b, e.Secret)
	case SwitchHold:
		b = AppendFlag(AppendText(b, e.Of), e.InForce)
	case CloseWindow, YieldHold, Cover, Unsettle:
		b = AppendText(b, e.Of)
	case Doubt, Contest:
		b = AppendSlots(b, e.Slots)
	case Step, KeepHold, PutIncident, PutLimit, PutAttributes, PutTelling:
		b = AppendText(AppendText(b, e.Of), e.Note)
	case Probed, Recall:
		b = AppendText(b, e.Note)
	}
	return b
}

// Effect reads the fields of e, and reports whether it knows e's kind.
func (in *RowReader) Effect(e *Effect) bool {
	switch e.Kind {
	case MakeBooking:
		e.Slots, e.Crew, e.Incident, e.Note = in.someSlots(e.Slots), in.Text(), in.Text(), in.Text()
	case SetSlots:
		e.Booking, e.Slots = in.Text(), in.someSlots(e.Slots)
	case CancelBooking:
		e.Booking, e.IfOwn = in.Text(), in.Count(1) == 1
	case PutResource:
		in.Resource(&e.Resource)
	case AddRevocation:
		in.Revocation(&e.Revocation)
		e.Note = in.Text()
	case PutBooking:
		in.booking(e)
	case PutNotice:
		in.Notice(&e.Notice)
		e.Outages = in.Outages()
	case PutShortage:
		in.Shortage(&e.Shortage)
	case PutRequest:
		e.RequestRow = in.requestRow()
	case Order:
		e.Parts, e.Lines = Parts(in.Byte()), in.Lines(e.Lines)
	case AddFence:
		e.Fence = Fence{Target{Table(in.Byte()), in.Text()}, in.Positions(nil, PositionsMax)}
	case PutOldNotices, dropOldNotice, TellOwner, narrowFence:
		e.Note, in.at = in.Rest(), len(in.row)
	case Archive:
		e.Before = Minute(in.Uint32())
	case RaiseLevel:
		e.Level = release.Level(in.Byte())
	case OpenWindow:
		e.Slots, e.Note = in.someSlots(e.Slots), in.Text()
	case PutHold:
		e.Hold, e.InForce, e.Note, e.Secret = in.HoldTerms(), in.Count(1) == 1, in.Text(), in.Text()
	case SwitchHold:
		e.Of, e.InForce = in.Text(), in.Count(1) == 1
	case CloseWindow, YieldHold, Cover, Unsettle:
		e.Of = in.Text()
	case Doubt, Contest:
		e.Slots = in.Slots(e.Slots)
	case Step, KeepHold, PutIncident, PutLimit, PutAttributes, PutTelling:
		e.Of, e.Note = in.Text(), in.Text()
	case Recall:
		e.Note = in.Text()
	case Probed:
		e.Note = in.Text()
		return release.Next
	default:
		return false
	}
	return true
}
