package booking

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/changes"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A fire is a primary with tenders A, B and C, and a clock. Its writes are answered as a replica answers them.
type fire struct {
	telling
	now     schema.Minute
	office  *desk
	streams bayou.Stream
	log     map[bayou.CSN]entry // of the writes that desks have sent
}

// A desk is a replica. It hears of nothing after it has left, until it returns.
type desk struct {
	*fire
	stream    bayou.Stream
	site      string
	setting   Setting
	view      *state.Overlay
	committed state.Reader // under that
	waiting   []*bayou.Write
	results   map[string]string
	ticket    Ticket // of the last answer
}

var ben = schema.Author{Name: "ben", Rights: schema.Crew, Token: schema.Credential{ID: schema.KeyID{0xb1}}}

func newFire(t *testing.T) *fire {
	f := &fire{telling: newTelling(t), now: 1, streams: office, log: map[bayou.CSN]entry{}}
	f.rules.Recall(func(c bayou.CSN) (id, body, result string) {
		if e, ok := f.log[c]; ok {
			return e.ID, e.Body, e.result
		}
		return "", "", ""
	})
	f.office = f.leave("office")
	return f
}

func (f *fire) leave(site string) *desk {
	f.streams++
	return &desk{fire: f, stream: f.streams, site: site, committed: f.Fork(), view: f.Fork().Overlay(), results: map[string]string{}}
}

// do has the office accept a write and commit it at once.
func (f *fire) do(id string, r Request, want string) {
	f.Helper()
	f.office.committed, f.office.view = f.Fork(), f.Fork().Overlay()
	f.office.answer(id, r)
	f.office.returns(want)
}

func (d *desk) answer(id string, r Request) string {
	d.Helper()
	must(d, r.Validate())
	r.Site, r.Accepted, r.DatesTicket = d.site, uint32(d.now)*60, true
	name, setting := next(d.view, d.stream), d.setting
	setting.First, setting.Committed = d.results[id], d.committed
	rules := Rules{FirstLevel: d.rules.FirstLevel}
	result, _ := rules.Offer(d.view, name, id, &r, setting)
	w := &bayou.Write{Name: name, ID: id, Body: r.Encode()}
	must(d, Check(w.Body))
	if d.ticket, d.waiting = r.Ticket(d.view, id), append(d.waiting, w); setting.First != "" {
		d.view.Apply(uint64(w.Stream), w.Seq, id, rules.Repeat(d.view, w, true, nil))
		return result
	}
	replayed, _ := rules.Decide(d.view, w)
	if result != "" {
		equal(d.T, "the result of "+id+" in a replay", replayed, result)
	}
	d.view.Apply(uint64(w.Stream), w.Seq, id, replayed)
	d.results[id] = replayed
	return result
}

// send has the desk accept a write, and returns its ticket.
func (d *desk) send(id string, r Request, want string) Ticket {
	d.Helper()
	got := "pending"
	if result := d.answer(id, r); result != "" {
		got = outline(decoded(d, result))
	}
	equal(d.T, "the answer to "+id, got, want)
	return d.ticket
}

// resend is send for a retry with a ticket.
func (d *desk) resend(id string, r Request, ticket Ticket, want string) {
	d.Helper()
	equal(d.T, "the ticket fits", r.UseTicket(d.view, id, ticket), true)
	d.send(id, r, want)
}

// returns commits what waits, on tables that have been through a checkpoint.
func (d *desk) returns(want ...string) {
	d.Helper()
	d.Tables = throughCheckpoint(d.T, d.Tables).Fork()
	d.rules.Tick(d.now.Time().Add(time.Second))
	var got []string
	for _, w := range d.waiting {
		got = append(got, outline(d.pass(w)))
	}
	equal(d.T, "the results", got, want)
	d.waiting, d.committed, d.view, d.results = nil, d.Fork(), d.Fork().Overlay(), map[string]string{}
}

// pass commits a write, and keeps it for the rules to recall.
func (f *fire) pass(w *bayou.Write) *schema.Result {
	f.Helper()
	result := f.telling.pass(w)
	f.log[bayou.CSN(f.commits)] = entry{w, result.Encode()}
	return result
}

func spell(slots []schema.Slot) string {
	var words []string
	for _, s := range slots {
		words = append(words, fmt.Sprintf("%s%d-%d", s.Resource, s.Start, s.End))
	}
	return strings.Join(words, "+")
}

func outline(res *schema.Result) string {
	if res.HasSteps() && res.Outcome == schema.Applied {
		return outlinePlan(res)
	}
	if res.Outcome == schema.Rejected {
		return "rejected " + res.Cause.String()
	}
	return strings.TrimSpace(res.Outcome.String() + " " + spell(res.Slots()))
}

// wants returns ana's book of needs such as "AB60-120", which is A or else B in those minutes.
func wants(needs ...string) Request {
	r := Request{Op: Book, By: ana, Keep: true}
	for _, need := range needs {
		n, tenders := Need{Resource: need[:1]}, need[:strings.IndexAny(need, "0123456789")]
		_, _ = fmt.Sscanf(need[len(tenders):], "%d-%d", &n.Start, &n.End) // Validate finds a slip
		for _, other := range tenders[1:] {
			n.Else = append(n.Else, Fallback{Resource: string(other)})
		}
		r.Needs = append(r.Needs, n)
	}
	return r
}

func (r Request) from(by schema.Author) Request { r.By = by; return r }

func (r Request) of(booking string) Request { return amending(booking, r) }

func (r Request) with(change func(*Request)) Request { change(&r); return r }

func (f *fire) holds(id, want string) {
	f.Helper()
	b, _ := f.Booking(id)
	equal(f.T, "the slots of "+id, spell(b.Slots), want)
}

func changesOf(r state.Reader, who schema.Author) []listed {
	return listOf(r, state.Filter{Labels: schema.Labels{Owner: who.Name}, Window: schema.Window{End: schema.MinuteMax}}, 0)
}

// tells checks a name's list, and that one acknowledgement clears it. That is not committed.
func (f *fire) tells(who schema.Author, want ...string) {
	f.Helper()
	var got []string
	var marks []changes.AckToken
	for _, c := range changesOf(f.Tables, who) {
		got, marks = append(got, fmt.Sprintf("%s %v %s>%s %v", c.Booking, c.Kind, spell(c.Was), spell(c.Now), c.Cause)), append(marks, c.Mark)
	}
	if equal(f.T, "the changes of "+who.Name, got, want); len(marks) > 0 {
		d := f.leave("anywhere")
		d.send("seen", Request{Op: Seen, By: who, Marks: marks}, "applied")
		equal(f.T, "the changes once they are seen", changesOf(d.view, who), nil)
	}
}

// acknowledges commits a seen of a name's whole list.
func (f *fire) acknowledges(who schema.Author) {
	f.Helper()
	r := Request{Op: Seen, By: who}
	for _, c := range changesOf(f.Tables, who) {
		r.Marks = append(r.Marks, c.Mark)
	}
	f.do(fmt.Sprint("seen:", f.commits), r, "applied")
}

func fireStories(t *testing.T, stories map[string]func(f *fire)) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) { story(newFire(t)) })
	}
}
