package column_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/long"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/wire/column"
)

// bulky draws rows whose sizes lie on both sides of the limits on a row that is taken apart.
type bulky struct{ *rand.Rand }

// size is mostly small or at the limit.
func (b bulky) size(limit int) int {
	return [...]int{0, min(1, limit), b.IntN(limit + 1), limit}[b.IntN(4)]
}

// text is often one that has been drawn before, so that dictionaries multiply it.
func (b bulky) text(limit int) string {
	return strings.Repeat(string(rune('a'+b.IntN(3))), max(b.size(limit), 1))
}

func (b bulky) maybe(limit int) string { return [...]string{"", b.text(limit)}[b.IntN(2)] }

func (b bulky) id() string {
	return [...]string{fmt.Sprint(b.text(booking.IDMax-4), ":", b.IntN(9)), b.text(booking.IDMax)}[b.IntN(2)]
}

func (b bulky) note() string { return strings.Repeat(b.text(19)+" ", b.size(booking.NoteMax/20)) }

func (b bulky) tags() (tags []string) {
	for range b.size(booking.TagsMax) {
		tags = append(tags, b.text(booking.TagMax))
	}
	return tags
}

func (b bulky) window() schema.Window {
	start := schema.Minute(b.IntN(1 << 25))
	return schema.Window{Start: start, End: start + 1 + schema.Minute(b.IntN(600))}
}

func (b bulky) needs() []booking.Need {
	needs := make([]booking.Need, 1+b.size([...]int{2, booking.NeedsMax - 1}[b.IntN(2)]))
	for i := range needs {
		n := &needs[i]
		if n.Resource, n.Window = b.maybe(booking.NameMax), b.window(); n.Resource == "" || b.IntN(2) == 0 {
			n.Else = []booking.Fallback{{Kind: b.text(booking.NameMax), WithinM: 20_000, Tags: b.tags(), Where: b.maybe(booking.WhereMax)}}
		}
	}
	return needs
}

func (b bulky) slots() (slots []schema.Slot) {
	for range b.size([...]int{2, booking.NeedsMax}[b.IntN(2)]) {
		slots = append(slots, schema.Slot{Resource: b.text(booking.NameMax), Window: b.window()})
	}
	return slots
}

func (b bulky) lines() (lines []schema.Line) {
	for range b.size(schema.LinesMax) {
		lines = append(lines, schema.Line{ID: schema.LineID(1, b.Uint64N(80)), Epoch: b.Uint64N(9)})
	}
	return lines
}

func (b bulky) request() *booking.Request {
	r := &booking.Request{Needs: b.needs(), Crew: b.maybe(booking.LabelMax), Incident: b.maybe(booking.LabelMax), Note: b.note()}
	switch b.IntN(4) {
	case 0:
		r = &booking.Request{Op: booking.Put, Resource: schema.Resource{ID: b.text(booking.NameMax), Kind: b.text(booking.NameMax), Tags: b.tags()}}
	case 1:
		r.Op, r.Booking, r.IfVersion, r.Lines = booking.Amend, b.id(), b.id(), b.lines()
		r.Shown = booking.Shown{Known: true, Slots: b.slots()}
	}
	r.By.Name, r.Site = b.text(booking.NameMax), b.text(booking.NameMax)
	return r
}

// result is often about the request, as a reply is.
func (b bulky) result(q *booking.Request) *schema.Result {
	labels := schema.Labels{Owner: b.maybe(booking.NameMax), Crew: q.Crew, Incident: b.maybe(booking.LabelMax)}
	needs := q.Needs
	if len(needs) == 0 || b.IntN(2) == 0 {
		needs = b.needs()
	}
	var wanted schema.Shortage
	booking.SetNeeds(&wanted, needs)
	effects := []schema.Effect{
		{Kind: schema.PutBooking, Status: schema.StatusActive, Changed: true, Booking: q.Booking, Version: b.id(), Owner: labels.Owner, Slots: b.slots(), Crew: q.Crew, Note: q.Note},
		{Kind: schema.PutNotice, Notice: schema.Notice{Booking: b.id(), Labels: labels, Asked: b.slots(), Answers: []schema.Answer{{Own: true, Slots: q.Shown.Slots}, {Slots: b.slots()}}}},
		{Kind: schema.PutShortage, Shortage: wanted},
		{Kind: schema.PutRequest, RequestRow: &schema.RequestRow{Number: b.text(booking.LabelMax), Labels: labels, Shortage: wanted}},
		{Kind: schema.PutResource, Resource: schema.Resource{ID: b.text(booking.NameMax), Kind: "k", Tags: b.tags()}},
		{Kind: schema.Order, Lines: b.lines()},
	}
	b.Shuffle(len(effects), func(i, j int) { effects[i], effects[j] = effects[j], effects[i] })
	return &schema.Result{By: q.By.Name, Effects: effects[:1+b.IntN(3)], Attributes: schema.WithAttribute("", schema.TagBooking, b.id())}
}

// An encoder that counts less than its decoder sends a row that the decoder refuses, where it should have fallen back on the plain form.
func TestBothEndsCountAlikeNearTheLimits(t *testing.T) {
	for _, version := range []uint16{release.LinkStored, release.LinkMax} {
		b := bulky{rand.New(rand.NewPCG(uint64(version), 1))}
		camp := column.Requests{Sent: new(column.Crossed), Received: new(column.Crossed)}
		voter := column.Requests{Sent: new(column.Crossed), Received: new(column.Crossed)}
		up, upEnd := column.Encoder{Link: version, Requests: camp}, column.Decoder{Requests: voter}
		down, downEnd := column.Encoder{Link: version, Requests: voter}, column.Decoder{Requests: camp}
		var patterns link
		var refused, nearly int
		for n := range uint64(long.Count(600, 3000, 40_000)) {
			q := b.request()
			w := &bayou.Write{Name: bayou.Name{Stream: 1, Seq: n + 1}, ID: b.id(), Body: q.Encode()}
			if message, ok := up.AppendWrites(nil, []*bayou.Write{w}); ok {
				if got, err := upEnd.Writes(message); err != nil || got[0].Body != w.Body {
					t.Fatalf("version %d, write %d: %v", version, n, err)
				} else if up.Counts() != upEnd.Counts() {
					t.Fatalf("version %d, write %d: the encoder counts %+v, and the decoder %+v", version, n, up.Counts(), upEnd.Counts())
				}
			}

			entries := []bayou.Entry{{Name: w.Name, ID: w.ID, Result: b.result(q).Encode()}}
			patterns.carry(t, asCommits(entries, 1)...)
			if message, ok := down.AppendEntries(nil, entries); !ok {
				refused++
			} else if got, err := downEnd.Entries(message, new(bayou.Loan)); err != nil || got[0] != entries[0] {
				t.Fatalf("version %d, entry %d: %v", version, n, err)
			} else if down.Counts() != downEnd.Counts() {
				t.Fatalf("version %d, entry %d: the encoder counts %+v, and the decoder %+v", version, n, down.Counts(), downEnd.Counts())
			} else if down.Counts().Repeated > 3<<10 {
				nearly++
			}
		}
		if refused == 0 || nearly == 0 {
			t.Errorf("version %d: only %d rows were over the limit, and %d near it", version, refused, nearly)
		}
	}
}
