package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/origin"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

const ridgeAndValley = ridge + "mill camp valley\n"

// relay lets the ridge reach the office by way of the valley, or not at all.
func (c *heldCamp) relay(up bool, d time.Duration) {
	c.t.Helper()
	c.cuts[sitesOf("ridge", "valley")] = !up
	c.link(false, d)
	if post := c.machine("post"); (!post.router.Lost() && post.router.Unproven(post.now) == 0) != up {
		c.t.Fatalf("it is not %t that the server is relayed", up)
	}
}

func TestALaptopThatJoinsARelayedCampGivesCovers(t *testing.T) {
	c := newHeldCamp(t, ridgeAndValley+"new laptop ridge off\n")
	c.relay(true, 3*longLight)
	c.start(c.machine("new"))
	c.run(longLight)
	c.relay(false, longDark+longLight)
	c.book("new", true)
}

func TestARelayedServerThatHasForgottenALaptopCallsOnIt(t *testing.T) {
	for _, how := range []string{"wiped", "put back"} {
		for _, withheld := range [][]string{nil, {"laptops"}} {
			t.Run(fmt.Sprint(how, withheld), func(t *testing.T) {
				c := newHeldCamp(t, ridgeAndValley+"new laptop ridge off\n")
				post := c.machine("post")
				must(post.Tail.Flush())
				tail, history := post.tailDisk.Clone(), post.historyDisk.Clone()
				c.start(c.machine("new"))
				c.run(10 * time.Second)
				c.relay(false, longDark)
				c.machine("new").withheld = []string{"writes"}
				c.book("new", true)
				c.crash(c.machine("new"))
				if c.wipe("post"); how == "put back" {
					post.tailDisk, post.historyDisk = *tail.Clone(), *history.Clone()
				}
				post.cfg.Seeds, c.machine("mill").withheld = []string{"hq", "mill"}, withheld
				c.start(post)
				if c.relay(true, 3*longLight); withheld != nil {
					c.expectAwaited("post")
					c.link(true, 2*longLight)
				}
				c.expectAwaited("post", "new")
			})
		}
	}
}

func TestNoRelayCanAlterWhatIsSaidOfLaptops(t *testing.T) {
	c := newHeldCamp(t, ridgeAndValley)
	hq, mill, post := c.machine("hq"), c.machine("mill"), c.machine("post")
	mill.withheld = []string{"laptops"}
	c.relay(true, 3*longLight)
	q, invented := post.asked, wire.Census{{Name: "invented", Site: "ridge", Role: wire.Laptop, Key: keyOf("invented")}}
	signed := func(by *machine, answer bool) wire.Laptops {
		m := wire.Laptops{Answer: answer, Stream: q.Stream, Term: q.Term, Count: q.Count, List: invented}
		switch by {
		case hq:
			m.Credentials = []byte(by.Proofs.Vouch(m.Stream).Text)
		case post:
			m.Credentials = q.Credentials
		default:
			signer := origin.NewSigner(by.Proofs, 1, false)
			m.Stream, m.Credentials = signer.Stream(), []byte(must(signer.OwnCredentials(origin.AuthorOf(by.name, by.Credential))).Text)
		}
		m.Signature = by.Proofs.Sign(m.Statement())
		return m
	}
	emptied := func(m wire.Laptops) wire.Laptops { m.List = nil; return m }
	renamed := func(m wire.Laptops) wire.Laptops { m.List = append(wire.Census{invented[0]}, invented...); return m }
	earlierRun := signed(hq, true)
	earlierRun.Stream++
	earlierRun.Credentials = []byte(hq.Proofs.Vouch(earlierRun.Stream).Text)
	earlierRun.Signature = hq.Proofs.Sign(earlierRun.Statement())

	book := string(post.Tail.Note(notes.Keeper))
	for _, m := range []wire.Laptops{emptied(signed(hq, true)), signed(post, true), earlierRun, signed(hq, true)} {
		if string(post.Tail.Note(notes.Keeper)) != book {
			t.Fatal("the server has taken a false answer")
		}
		post.call(func() { post.receiveLaptops(post.parentLink(), m) })
	}
	for _, m := range []wire.Laptops{renamed(signed(post, false)), signed(mill, false), signed(post, false)} {
		if _, known := hq.census.Of("invented"); known {
			t.Fatal("the voter has taken a false question")
		}
		hq.call(func() { hq.receiveLaptops(hq.links.open[0], m) })
	}
	if _, known := hq.census.Of("invented"); !known || !strings.Contains(string(post.Tail.Note(notes.Keeper)), "invented") {
		t.Error("the true ones were not taken")
	}
}

func TestADarkNeighbourDoesNotKeepACampFromItsOwnHold(t *testing.T) {
	for rival, want := range map[string]schema.Outcome{"mill": schema.Booked, "e41": schema.Rejected} {
		t.Run("the rival books at "+rival, func(t *testing.T) {
			c := newHeldCamp(t, ridgeAndValley)
			c.run(longLight)
			c.cuts[sitesOf("valley", "office")] = true
			c.link(false, longDark+longLight)
			book := func(at string) Result {
				m := c.machine(at)
				r := booking.Request{Op: booking.Book, Keep: true, By: schema.Author{Name: at, Via: m.Credential}, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{Start: heldFrom, End: heldFrom + 60}}}}
				call := m.submit(new(Session), Submission{ID: "app.by=" + at + ":1", Body: r.Encode()})
				c.run(10 * time.Second)
				return call.writes[0].answer
			}
			if book(rival); c.machine("post").db.log.FindTentative("app.by="+rival+":1") == nil {
				t.Fatal("the rival's write has not reached the camp's server")
			}
			if answer := book("post"); (answer.Outcome == schema.Rejected) != (want == schema.Rejected) {
				t.Errorf("the camp answers %v", answer.Outcome)
			}
			c.cuts[sitesOf("valley", "office")] = false
			c.link(true, longLight)
			if _, got := c.machine("hq").db.log.Tables().Booking("app.by=post:1"); got != (want == schema.Booked) {
				t.Errorf("the camp's crew has the unit: %t", got)
			}
		})
	}
}
