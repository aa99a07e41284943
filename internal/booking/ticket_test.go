package booking

import (
	"testing"

	"emberline/internal/schema"
)

// heldCamp returns a dark camp that has a hold on A.
func heldCamp(f *fire) *desk {
	hold := holdFor("ridge", true, "A")
	hold.Secret = "sixteen of these"
	f.do("hold:1", hold, "applied")
	camp := f.leave("ridge")
	camp.setting = Setting{Reach: CutOff, MayCover: true}
	return camp
}

func TestARetryWithATicketIsDecidedAsItsFirstCopy(t *testing.T) {
	fireStories(t, map[string]func(f *fire){
		"it keeps the fallback that was shown": func(f *fire) {
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp := f.leave("camp")
			ticket := camp.send("a:1", wants("AB60-120"), "booked B60-120")
			f.do("b:2", cancelOf("b:1").from(ben), "applied")
			other := f.leave("other")
			other.resend("a:1", wants("AB60-120"), ticket, "booked B60-120")
			other.returns("booked B60-120")
			camp.returns("duplicate")
			f.tells(ana)
		},
		"without one the crew is told of the other answer": func(f *fire) {
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			camp := f.leave("camp")
			camp.send("a:1", wants("AB60-120"), "booked B60-120")
			f.do("b:2", cancelOf("b:1").from(ben), "applied")
			f.do("a:1", wants("AB60-120"), "booked A60-120")
			camp.returns("duplicate")
			f.tells(ana, "a:1 moved B60-120>A60-120 retried")
		},
		"its refusal stands": func(f *fire) {
			f.do("b:1", wants("A60-120").from(ben), "booked A60-120")
			ticket := f.leave("camp").send("a:1", wants("A60-120"), "rejected held")
			f.do("b:2", cancelOf("b:1").from(ben), "applied")
			f.leave("other").resend("a:1", wants("A60-120"), ticket, "rejected held")
		},
		"it has its cover at another site": func(f *fire) {
			ticket := heldCamp(f).send("a:1", wants("AB60-120"), "booked A60-120")
			equal(f.T, "the ticket is covered", ticket.Covered(), true)
			other := f.leave("other")
			other.resend("a:1", wants("AB60-120"), ticket, "booked A60-120")
			other.returns("booked A60-120")
		},
		"even after the hold has been put again": func(f *fire) {
			ticket := heldCamp(f).send("a:1", wants("AB60-120"), "booked A60-120")
			again := holdFor("ridge", true, "A", "C")
			again.DrawSecret(f.Tables, newCrowd(1).Rand)
			f.do("hold:2", again, "applied")
			other := f.leave("other")
			other.resend("a:1", wants("AB60-120"), ticket, "booked A60-120")
			other.returns("booked A60-120")
		},
		"it keeps its place in its line": func(f *fire) {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			inLine := func(need string, epoch uint64) Request {
				return wants(need).of("a:1").with(func(r *Request) { r.Lines = []schema.Line{{ID: 7, Epoch: epoch}} })
			}
			ticket := f.leave("camp").send("first", inLine("B60-120", 0), "booked B60-120")
			f.do("second", inLine("C60-120", 1), "booked C60-120")
			f.leave("other").resend("first", inLine("B60-120", 2), ticket, "rejected superseded")
		},
	})
}

func TestATicketIsGoodOnlyForItsOwnRequest(t *testing.T) {
	f := newFire(t)
	request := wants("AB60-120")
	ticket := f.leave("camp").send("a:1", request, "booked A60-120")
	for name, r := range map[string]Request{"another request": wants("AB60-121"), "another author": request.from(ben)} {
		equal(t, name, r.UseTicket(f.Tables, "a:1", ticket), false)
	}
	equal(t, "another id", request.UseTicket(f.Tables, "a:2", ticket), false)
	equal(t, "the request is unchanged", request, wants("AB60-120"))
}

// A crew can read its own ticket, and change any byte of it.
func TestNoMadeUpTicketOpensAHold(t *testing.T) {
	f := newFire(t)
	real := heldCamp(f).send("a:1", wants("AB60-120"), "booked A60-120")
	theirs := wants("AB60-120").from(ben)
	hash := theirs.Hash()
	copied := real[:1] + Ticket(ticketCheck("b:1", hash)) + real[1+ticketCheckBytes:]
	tickets := []Ticket{copied}
	for i := range len(copied) {
		changed := []byte(copied)
		changed[i] ^= 1
		tickets = append(tickets, Ticket(changed), copied[:i])
	}
	used := 0
	for _, ticket := range tickets {
		if r, d := theirs, f.leave("other"); r.UseTicket(f.Tables, "b:1", ticket) {
			d.answer("b:1", r)
			e, _ := f.decide(d.waiting[0])
			equal(t, "the result", outline(decoded(t, e.result)), "booked B60-120")
			used++
		}
	}
	equal(t, "some were well formed", used > codeBytes, true)
}

// Any ticket is refused, or makes a body that every replica can read.
func FuzzTicket(f *testing.F) {
	requests := []Request{wants("AB60-120", "C0-30"), wants("AB60-120").of("a:0"), releaseOf("a:0", 0), cancelOf("a:0"), moveTo("A", 44)}
	for i := range requests {
		f.Add(uint8(i), "\x00\x00")
		f.Add(uint8(i), string(schema.AppendAttribute([]byte{1, 7, 2}, tagShown, "\x00\x01\x00")))
	}
	f.Fuzz(func(t *testing.T, which uint8, rest string) {
		fire, r := newFire(t), requests[int(which)%len(requests)]
		fire.do("a:0", wants("A200-300"), "booked A200-300")
		if r.UseTicket(fire.Tables, "a:1", Ticket(rune(ticketPlain))+Ticket(ticketCheck("a:1", r.Hash())+rest)) {
			d := fire.leave("camp")
			d.answer("a:1", r)
			cause := fire.pass(d.waiting[0]).Cause
			equal(t, "the body is unsound", cause == schema.CauseMalformed || cause == schema.CauseFaulty, false)
		}
	})
}

func TestTheTicketOfAReleasePassesItsSite(t *testing.T) {
	f := newFire(t)
	camp, other, release := heldCamp(f), f.leave("other"), releaseOf("a:1", 90)
	camp.send("a:1", wants("A60-120"), "booked A60-120")
	ticket := camp.send("a:2", release, "applied A60-90")
	equal(t, "it fits", release.UseTicket(f.Tables, "a:2", ticket), true)
	other.answer("a:2", release)
	var retry Request
	must(t, retry.Decode(other.waiting[0].Body))
	retry.redeem(f.Tables, other.waiting[0])
	equal(t, "the site of the retry", retry.Site, "ridge")
}

func TestTheTicketOfAReleaseForLaterSaysWhenItWasMade(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	f.now = 70
	release := releaseOf("a:1", 90)
	ticket := f.leave("ridge").send("a:2", release, "applied A60-90")
	equal(t, "it fits", release.UseTicket(f.Tables, "a:2", ticket), true)
	equal(t, "the minute in which the retry was made", release.Made, 70)
}
