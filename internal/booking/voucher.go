package booking

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A Voucher is a client's proof that one of its writes was answered as covered. The client may send that write
// again, to a replica that lacks the covered copy. Without the voucher the new copy would be an outsider
// to the hold, and if it committed first the crew would lose its slots to its own hold.
//
// A voucher is a tag, a code, the hold's Opened and the picks. The tag only saves work, by saying which id the voucher may be for.
// The code is made with the hold's secret, which every replica has and no crew does, or any crew could enter any hold.
type Voucher string

const (
	voucherTagBytes  = 2
	voucherCodeBytes = 6
	holdSecretBytes  = 16

	// VoucherBytesMin is less than any real voucher has.
	VoucherBytesMin = voucherTagBytes + voucherCodeBytes
)

// WithSecret returns the body of a put_hold with a secret in it, and any other body as it is. A hold that is put
// again gets the secret that it had, so that a replica which knows it only as it was can check its vouchers.
func WithSecret(t *state.Tables, body string, random *rand.Rand) string {
	var req Request
	if OpOf(body) != PutHold || req.Decode(body) != nil || len(req.Hold.Resources) == 0 {
		return body
	}
	req.Secret = string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Uint64()))
	known := slices.Clip(t.FormerHolds())
	if h := t.Hold(req.Hold.ID); h != nil { // whose end may be waiting
		known = append(known, formerOf(h))
	}
	for _, h := range known {
		if h.ID == req.Hold.ID && h.Site == req.Hold.Site && h.Secret != "" {
			req.Secret = h.Secret
		}
	}
	return req.encodeOr(body)
}

func formerOf(h *state.Hold) state.FormerHold {
	return state.FormerHold{ID: h.ID, Site: h.Site, Secret: h.Secret, Opened: h.Opened}
}

// encodeOr returns the row of r, or the other body if that row is too large.
func (r *Request) encodeOr(other string) string {
	if body := r.Encode(); len(body) <= BodyMax || Check(body) == nil {
		return body
	}
	return other
}

// Vouch returns the voucher for a write that has been answered with these slots, under the cover of h. It is empty if h has no secret.
func Vouch(h *state.Hold, id, body string, slots []state.Slot, cause state.Cause) Voucher {
	var req Request
	if h == nil || h.Secret == "" || req.Decode(body) != nil || !req.CouldFill(slots) {
		return ""
	}
	req.Shown = Shown{Slots: slots, Cause: cause}
	terms := string(req.appendShown(binary.AppendUvarint(nil, h.Opened)))
	return Voucher(voucherTag(id) + voucherCode(h.Secret, id, body, terms) + terms)
}

// AsCovered returns a retry's body with the site and the answer of its covered copy, or nothing if no voucher is good for it.
// A cover rests on no waiting write, so this copy may commit ahead of all the camp's.
func AsCovered(r state.Reader, vouchers []Voucher, id, body string) string {
	if len(vouchers) == 0 || !OpOf(body).books() {
		return ""
	}
	tag := voucherTag(id)
	for _, v := range slices.Backward(vouchers) {
		var req Request
		rest, ok := strings.CutPrefix(string(v), tag)
		if !ok || len(rest) < voucherCodeBytes || req.Decode(body) != nil {
			continue
		}
		code, terms := rest[:voucherCodeBytes], rest[voucherCodeBytes:]
		in := state.ReadRow(terms)
		opened := in.Uint64()
		if req.Shown = (Shown{}); !req.readShown(&in) || len(req.Shown.Slots) == 0 {
			continue
		}
		for _, h := range possibleCovers(r, req.Shown.Slots[0], opened) {
			if h.Secret != "" && hmac.Equal([]byte(code), []byte(voucherCode(h.Secret, id, body, terms))) {
				req.Site, req.Shown.Cover = h.Site, Cover{h.ID, opened}
				return req.encodeOr("")
			}
		}
	}
	return ""
}

// vouchersPassedMax bounds the work of redeeming one write. Several vouchers seldom have the same tag.
const vouchersPassedMax = 4

// WithVouchers is for a replica that can't check a voucher, since its log ends before the hold was opened. It returns the body
// with a hint that passes on the vouchers which may be for it, or nothing if there are none. The body should record no answer.
func WithVouchers(head bayou.CSN, vouchers []Voucher, id, body string) string {
	if len(vouchers) == 0 || !OpOf(body).books() {
		return ""
	}
	var hint []byte
	tag, room := voucherTag(id), vouchersPassedMax
	for _, v := range slices.Backward(vouchers) {
		if room == 0 || len(v) < VoucherBytesMin || !strings.HasPrefix(string(v), tag) {
			continue
		}
		if terms := state.ReadRow(string(v[VoucherBytesMin:])); terms.Uint64() > uint64(head) {
			hint, room = state.AppendText(hint, string(v)), room-1
		}
	}
	var req Request
	if hint == nil || req.Decode(body) != nil {
		return ""
	}
	req.setVouchers(string(hint))
	return req.encodeOr("")
}

// setVouchers puts that hint in its place among the attributes. An empty one is taken out.
func (r *Request) setVouchers(hint string) {
	var before, after []byte
	for in := state.ReadRow(r.Attributes); in.Rest() != ""; {
		if tag, value := in.Byte(), in.Text(); tag < tagVouchers {
			before = state.AppendAttribute(before, tag, value)
		} else if tag > tagVouchers {
			after = state.AppendAttribute(after, tag, value)
		}
	}
	if hint != "" {
		before = state.AppendAttribute(before, tagVouchers, hint)
	}
	r.Attributes = string(before) + string(after)
}

// Redeem implements bayou.Rules. It does for a voucher that was passed on what AsCovered would have done
// where the write was accepted. Until then the write has that replica's site, so a false voucher gains nothing.
func (*Rules) Redeem(r state.Reader, w *bayou.Write) *bayou.Write {
	if r.HoldCount() == 0 && len(r.FormerHolds()) == 0 {
		return w
	}
	hint := state.ReadRow(attributeOf(w.Body, tagVouchers))
	if hint.Rest() == "" {
		return w
	}
	var req Request
	if r.Standing(w.ID).Taken || req.Decode(w.Body) != nil {
		return w
	}
	var vouchers []Voucher
	for hint.Rest() != "" && len(vouchers) < vouchersPassedMax {
		vouchers = append(vouchers, Voucher(hint.Text()))
	}
	req.setVouchers("")
	if covered := AsCovered(r, vouchers, w.ID, req.Encode()); covered != "" && Check(covered) == nil {
		return &bayou.Write{Name: w.Name, Stamp: w.Stamp, ID: w.ID, Body: covered}
	}
	return w
}

// possibleCovers returns the holds that a voucher for a slot may be of. The hold may have changed or ended unknown to its camp.
func possibleCovers(r state.Reader, slot state.Slot, opened uint64) (holds []state.FormerHold) {
	for _, h := range r.HoldsOn(slot.Resource, slot.Window) {
		holds = append(holds, formerOf(h))
	}
	former := r.FormerHolds()
	if i := slices.IndexFunc(former, func(h state.FormerHold) bool { return h.Opened == opened }); i >= 0 {
		holds = append(holds, former[i])
	}
	return holds
}

func voucherTag(id string) string {
	sum := sha256.Sum256([]byte(id))
	return string(sum[:voucherTagBytes])
}

func voucherCode(secret, id, body, terms string) string {
	request := hashOf(body)
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write(state.AppendText(state.AppendText(request[:], id), terms))
	return string(mac.Sum(nil)[:voucherCodeBytes])
}
