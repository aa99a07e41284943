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

func TestAVoucherThatIsPassedOnLetsOnlyItsOwnWriteIntoTheHold(t *testing.T) {
	a, r := newAbsence(t), wanting("C", 100, "A")
	a.blind("twice", r, "booked A, covered")
	var first Request
	must(t, first.Decode(a.backlog[0].Body))
	vouch := func(h *state.Hold) Voucher {
		return Vouch(h, "twice", r.Encode(), first.Shown.Slots, first.Shown.Cause)
	}
	voucher, opened := vouch(a.Hold("ridge")), first.Shown.Cover.Opened
	passOn := func(head uint64, id string, r Request, vouchers ...Voucher) *bayou.Write {
		body := AsPending(Accepted(r.Encode(), "valley", nil), tellLevel)
		return &bayou.Write{Name: next(a, 1), ID: id, Body: WithVouchers(bayou.CSN(head), vouchers, id, body)}
	}
	expectOutsider := func(what string, w *bayou.Write) {
		t.Helper()
		equal(t, what, a.rules.Site(a.rules.Redeem(a, w).Body), "valley")
	}
	a.engage(true)

	equal(t, "at a replica that can check it", passOn(opened, "twice", r, voucher).Body, "")
	equal(t, "with another id", passOn(opened-1, "once", r, voucher).Body, "")
	guess := vouch(&state.Hold{Secret: "a guess", Opened: opened})
	expectOutsider("with a guessed secret", passOn(opened-1, "twice", r, guess))
	expectOutsider("for another request", passOn(opened-1, "twice", wanting("C", 200, "A"), voucher))

	retry := passOn(opened-1, "twice", r, voucher, guess)
	equal(t, "its site while it waits", a.rules.Site(retry.Body), "valley")
	equal(t, "its hash", a.rules.Hash(retry.Body), a.rules.Hash(a.backlog[0].Body))
	equal(t, "its body in the log", a.rules.Redeem(a, retry).Body, a.backlog[0].Body)
	tentative, _ := a.rules.Decide(a.Overlay(), retry)
	equal(t, "its tentative result", brief(decoded(t, tentative)), "booked A, covered")
	e, _ := a.commit(t, retry)
	equal(t, "its result", brief(decoded(t, e.result)), "booked A")
	expectOutsider("once its id is taken", retry)
}
