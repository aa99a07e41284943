package booking

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

func TestAVoucherLetsOnlyItsOwnWriteIntoTheHold(t *testing.T) {
	a, r := newAbsence(t), wanting("C", 100, "A")
	a.blind("twice", r, "booked A, covered")
	var first Request
	must(t, first.Decode(a.backlog[0].Body))
	vouch := func(h *state.Hold) Voucher {
		return Vouch(h, "twice", r.Encode(), first.Shown.Slots, first.Shown.Cause)
	}
	voucher := vouch(a.Hold("ridge"))
	a.write(t, "again", holdFor("camp", true, "A", "B"))
	a.Tables = throughCheckpoint(t, a.Tables)
	atOffice := func(v Voucher, id string, r Request) string {
		return AsCovered(a.Tables, []Voucher{v}, id, Accepted(r.Encode(), "office", nil))
	}

	stranger := r
	stranger.By.Name = "somebody else"
	equal(t, "under another id", atOffice(voucher, "once", r), "")
	equal(t, "under another name", atOffice(voucher, "twice", stranger), "")
	equal(t, "for another request", atOffice(voucher, "twice", wanting("C", 200, "A")), "")
	equal(t, "with a guessed secret", atOffice(vouch(&state.Hold{Secret: "a guess", Opened: first.Shown.Cover.Opened}), "twice", r), "")
	for i := range voucher {
		equal(t, "cut short", atOffice(voucher[:i], "twice", r), "")
		changed := []byte(voucher)
		changed[i] ^= 1
		equal(t, "changed", atOffice(Voucher(changed), "twice", r), "")
	}

	retry := atOffice(voucher, "twice", r)
	equal(t, "the retry's body", retry, a.backlog[0].Body)
	e, _ := a.commit(t, &bayou.Write{Name: next(a, 1), ID: "twice", Body: retry})
	equal(t, "its result", brief(decoded(t, e.result)), "booked A")
}

func TestAVoucherOutlastsItsHoldAndACheckpoint(t *testing.T) {
	a, r := newAbsence(t), wanting("C", 100, "A")
	a.blind("twice", r, "booked A, covered")
	var first Request
	must(t, first.Decode(a.backlog[0].Body))
	voucher := Vouch(a.Hold("ridge"), "twice", r.Encode(), first.Shown.Slots, first.Shown.Cause)
	a.write(t, "end", holdFor("camp", false))
	equal(t, "holds", a.HoldCount(), 0)
	retry := AsCovered(throughCheckpoint(t, a.Tables), []Voucher{voucher}, "twice", Accepted(r.Encode(), "office", nil))
	equal(t, "the retry's body", retry, a.backlog[0].Body)
}
