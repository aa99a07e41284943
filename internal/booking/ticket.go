package booking

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A Ticket has what one copy of a request was decided by: what it was shown, and its lines. A client sends
// it with a retry, so that the copies are decided alike, whichever commits first.
//
// A crew could make one up, and gains nothing by that outside a hold. So the ticket of an answer inside its site's
// hold has a code, made with the hold's secret, which every replica has and no crew does. Only the rules check it.
type Ticket string

// A ticket starts with one of these. A check of its request follows, then its lines, and then what was shown as attributes.
const (
	ticketVoucher = iota // an earlier release's proof of a cover follows instead
	ticketPlain
	ticketCovered
	ticketPending // and its request has keep
	ticketCoveredPending
)

const (
	ticketCheckBytes = 6
	codeBytes        = 6
	holdSecretBytes  = 16
)

// shownTags are the attributes that make up what was shown, in order.
var shownTags = [...]uint8{tagShown, tagRest, tagRefusal, tagCode, tagSpelt, tagInFull, tagUnsettled, tagStepsShown, tagPending}

// ticketTags add when the request was made.
var ticketTags = slices.Sorted(slices.Values(append(shownTags[:], tagMade)))

// Covered reports whether the ticket is that of a covered answer.
func (t Ticket) Covered() bool { return t != "" && t[0] != ticketPlain && t[0] != ticketPending }

// KeepsPending reports whether the ticket is that of the answer "pending" to a request with keep.
func (t Ticket) KeepsPending() bool { return t != "" && t[0] >= ticketPending }

// AsPending returns the ticket for a client that has heard only "pending" to a request with keep. It still has what
// the first copy was shown, if that answer was lost.
func (t Ticket) AsPending() Ticket {
	return Ticket(rune(ticketPending+flagIf(t.Covered(), 1))) + t[1:]
}

// Ticket returns the ticket of a request that has been answered, or nothing if its operation has none.
func (r *Request) Ticket(t state.Reader, id string) Ticket { return r.TicketOf(t, id, r.Encode()) }

// TicketOf is Ticket, given the encoded request.
func (r *Request) TicketOf(t state.Reader, id, body string) Ticket {
	if !r.Op.shows() && !r.Op.IsEdit() {
		return ""
	}
	first, hash := *r, HashOf(body)
	first.fixForTicket()
	first.editSteps(func(s *Step) { s.fixForTicket() })
	if h := r.holdOfShown(t); h != nil && r.Shown.Code == "" {
		first.Shown.Code = codeOf(h.Secret, id, hash, first.terms())
	}
	b := append(make([]byte, 0, 64), ticketPlain+flagIf(r.Shown.Cover.Hold != "", 1))
	if r.Keep && r.Shown.Pending {
		b[0] = ticketPending
	}
	b = schema.AppendLines(append(b, ticketCheck(id, hash)...), r.Lines)
	if first.Made, first.Accepted = 0, 0; r.DatesTicket && r.isTimed() {
		first.Made = cmp.Or(r.Made, r.acceptedMinute())
	}
	for _, tag := range ticketTags {
		b = first.appendAttribute(b, tag)
	}
	return Ticket(b)
}

// fixForTicket makes a release that gives no time mean the same in a later copy.
func (r *Request) fixForTicket() {
	setIf(&r.Shown.At, r.releasesAt(), r.Op == Release && r.At == 0)
}

// isTimed reports whether the request's result may depend on when it was made. A release that gives no time has that in Shown.At.
// One that does is a correction only if it was made later.
func (r *Request) isTimed() bool {
	return r.Op.mayRewrite() || r.Op == Book || r.Op == Release && r.At != 0 || slices.ContainsFunc(r.Steps, func(s Step) bool { return s.isTimed() })
}

// holdOfShown returns a hold of the request's site that has some of the slots which it was shown.
func (r *Request) holdOfShown(t state.Reader) *state.Hold {
	if t.HoldCount() == 0 || r.Ticketed {
		return nil
	}
	for _, s := range r.shownSlots() {
		for _, h := range t.HoldsOn(s.Resource, s.Window) {
			if cover := r.Shown.Cover.Hold; h.Site == r.Site && h.Secret != "" && !h.Tentative && (cover == "" || cover == h.ID) {
				return h
			}
		}
	}
	return nil
}

// UseTicket has a request decided as the ticket's copy is. It reports false, and changes nothing, if that is of another request.
func (r *Request) UseTicket(t state.Reader, id string, ticket Ticket) bool {
	if ticket == "" || !r.Op.shows() && !r.Op.IsEdit() {
		return false
	}
	retry := *r
	retry.Shown = Shown{}
	retry.editSteps(func(s *Step) { s.Shown, s.Ticketed = Shown{}, true })
	if ticket[0] == ticketVoucher {
		if !retry.useVoucher(t, id, r.Hash(), string(ticket[1:])) {
			return false
		}
	} else if !retry.readTicket(id, ticket) {
		return false
	}
	r.Shown, r.Steps, r.Lines, r.Made, r.Ticketed = retry.Shown, retry.Steps, retry.Lines, retry.Made, r.Op.shows()
	return true
}

func (r *Request) readTicket(id string, ticket Ticket) bool {
	if len(ticket) <= 1+ticketCheckBytes || ticket[0] > ticketCoveredPending || string(ticket[1:1+ticketCheckBytes]) != ticketCheck(id, r.Hash()) {
		return false
	}
	in := schema.ReadRow(string(ticket[1+ticketCheckBytes:]))
	r.Lines = in.Lines(nil)
	attributes := in.Attributes()
	in.Require(r.HasLines(PastLevel) || len(r.Lines) == 0)
	for fields := schema.ReadRow(attributes); in.Done() && fields.Rest() != ""; {
		tag, value := fields.Byte(), fields.Text()
		in.Require(slices.Contains(ticketTags, tag) && len(value) <= planShownMax && r.readField(tag, value))
	}
	return in.Done() && r.shownIsValid()
}

// shownIsValid holds the times and names in a ticket to the limits of a request's own fields, since a client can alter them.
// The decoder of bodies is laxer and must stay so, because logs have writes that were accepted without this check.
func (r *Request) shownIsValid() bool {
	return r.Shown.At <= schema.MinuteMax &&
		!slices.ContainsFunc(slices.Concat(r.Shown.Slots, r.Shown.Unsettled), func(s schema.Slot) bool {
			return first(checkName("", s.Resource, NameMax), checkWindow(s.Window)) != nil
		}) &&
		!slices.ContainsFunc(r.Steps, func(s Step) bool { return !s.shownIsValid() })
}

func ticketCheck(id string, request bayou.BodyHash) string {
	sum := sha256.Sum256(append(request[:], id...))
	return string(sum[:ticketCheckBytes])
}

// terms returns what a code vouches for.
func (r *Request) terms() string {
	if r.isShownInFull() {
		return string(r.appendInFull(nil))
	}
	return string(r.appendOfSteps(r.appendRest(r.appendPicks(binary.AppendUvarint(nil, r.Shown.Cover.Opened))), isShown))
}

func codeOf(secret, id string, request bayou.BodyHash, terms string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write(schema.AppendText(schema.AppendText(request[:], id), terms))
	return string(mac.Sum(nil)[:codeBytes])
}

// vouchingHold returns the hold whose secret has made the request's code. It may have changed or ended unknown to its camp.
func (r *Request) vouchingHold(t state.Reader, id string, hash bayou.BodyHash) (state.FormerHold, bool) {
	var holds []state.FormerHold
	for _, s := range r.shownSlots() {
		for _, h := range t.HoldsOn(s.Resource, s.Window) {
			holds = append(holds, formerOf(h))
		}
	}
	former := t.FormerHolds()
	if i := slices.IndexFunc(former, func(h state.FormerHold) bool { return h.Opened == r.Shown.Cover.Opened }); i >= 0 {
		holds = append(holds, former[i])
	}
	terms := r.terms()
	for _, h := range slices.Compact(holds) {
		if h.Secret != "" && hmac.Equal([]byte(r.Shown.Code), []byte(codeOf(h.Secret, id, hash, terms))) {
			return h, true
		}
	}
	return state.FormerHold{}, false
}

// redeem makes a loaded request one of the site that its code vouches for, if any. It reports whether that is another.
func (r *Request) redeem(t state.Reader, w *bayou.Write) bool {
	if r.IsOld() && r.Op.books() {
		for in, left := schema.ReadRow(attributeOf(w.Body, tagVouchers)), vouchersMax; in.Rest() != "" && left > 0; left-- {
			r.useVoucher(t, w.ID, HashOf(w.Body), in.Text())
		}
	}
	if r.Shown.Code == "" {
		return false
	}
	h, ok := r.vouchingHold(t, w.ID, HashOf(w.Body))
	if ok = ok && h.Site != r.Site; ok {
		r.Site = h.Site
	}
	return ok
}

// vouchersMax is the most that an old write passes on.
const vouchersMax = 4

// TicketOfVoucher returns the ticket for a voucher in the session token of an earlier release.
func TicketOfVoucher(voucher string) Ticket { return Ticket(rune(ticketVoucher)) + Ticket(voucher) }

// useVoucher takes what was shown from a voucher, which is two bytes of its id's hash, a code and the terms.
// Only the code shows whose it is, so a replica that has yet to hear of the hold can't use it.
func (r *Request) useVoucher(t state.Reader, id string, hash bayou.BodyHash, voucher string) bool {
	const tagBytes = 2
	if sum := sha256.Sum256([]byte(id)); len(voucher) < tagBytes+codeBytes || voucher[:tagBytes] != string(sum[:tagBytes]) {
		return false
	}
	retry, in := *r, schema.ReadRow(voucher[tagBytes+codeBytes:])
	opened := in.Uint64()
	if retry.Shown = (Shown{}); !retry.readShown(&in) || len(retry.Shown.Slots) == 0 {
		return false
	}
	retry.Shown.Code, retry.Shown.Cover.Opened = voucher[tagBytes:tagBytes+codeBytes], opened
	h, ok := retry.vouchingHold(t, id, hash)
	if retry.Shown.Cover.Hold = h.ID; ok {
		r.Shown = retry.Shown
	}
	return ok
}

// DrawSecret gives a put_hold its secret. A hold that is put again gets the one that it had, so that a replica
// which knows it only as it was can check its codes.
func (r *Request) DrawSecret(t *state.Tables, random *rand.Rand) {
	if r.Op != PutHold || len(r.Hold.Resources) == 0 {
		return
	}
	r.Secret = string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Uint64()))
	known := slices.Clip(t.FormerHolds())
	if h := t.Hold(r.Hold.ID); h != nil { // whose end may be waiting
		known = append(known, formerOf(h))
	}
	for _, h := range known {
		if h.ID == r.Hold.ID && h.Site == r.Hold.Site && h.Secret != "" {
			r.Secret = h.Secret
		}
	}
}

func formerOf(h *state.Hold) state.FormerHold {
	return state.FormerHold{ID: h.ID, Site: h.Site, Secret: h.Secret, Opened: h.Opened}
}
