package stories

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"emberline/client"
)

// trace tells a story hour by hour. A booking is named by its book, and a window by its hours.
func (r *record) trace(w io.Writer, found []Difference) {
	var out strings.Builder
	for t, h := range r.hours {
		now := r.weather[t]
		fmt.Fprintf(&out, "hour %d%s%s%s%s%s\n", t, when(now.dark[ridge], ", ridge dark"), when(now.dark[creek], ", creek dark"),
			when(now.ahead != 0, fmt.Sprintf(", laptop %+d h", now.ahead)), when(now.misdated, ", ridge goes by the laptop"), now.mishaps())
		for _, e := range r.events {
			if e.hour == t {
				fmt.Fprintf(&out, "    %s at %v %s%s%s\n", e.by, e.at, r.describe(e), when(e.revoked, " (revoked)"), when(e.destroyed, " (destroyed)"))
			}
		}
		var sheet []string
		for _, s := range h.sheet {
			sheet = append(sheet, s.line.String()+when(!s.paid, " LOST")+when(s.mark != "", " "+s.mark))
		}
		if len(h.worked)+len(h.office)+len(sheet) > 0 && t < hours || h.wanted {
			fmt.Fprintf(&out, "        worked %s  office %s  sheet %s%s%s\n", list(h.worked), list(h.office), list(sheet), when(h.listed, "  unfilled"), when(h.doubles != nil, "  doubles "+list(h.doubles)))
		}
		for _, d := range found {
			if d.Hour == t {
				fmt.Fprintf(&out, "        %s: %s: %s\n", when(d.IsFault(), "FAULT ")+string(d.Limit)+when(d.Unmarked, " (no mark)"), d.Kind, d.What)
			}
		}
	}
	fmt.Fprintf(w, "story %d\n%s\n", r.seed, r.short(out.String()))
}

func (c conditions) mishaps() string {
	return when(c.closes != 0, fmt.Sprint(", archive before ", c.closes)) + when(c.carried[ridge], ", a file from ridge") +
		when(c.carried[creek], ", a file from creek") + when(c.wiped, ", creek wiped")
}

func (r *record) describe(e *event) string {
	if c := e.change; c != nil {
		return fmt.Sprintf("reads %s%s %s %s %s: now %s %s", when(e.acknowledged, "and acknowledges "), c.Booking, c.State, c.Kind, c.Cause, r.slots(c.Now), c.Incident)
	}
	words := []string{when(e.first != nil, "again"), when(e.bare, "bare"), when(e.urgent, "urgent"), when(e.sent.Ticket != "", "with ticket"), when(e.sent.Plan != nil, "in a plan"), e.write.ID}
	switch w := e.write; {
	case w.Book != nil:
		words = append(words, "book", when(w.Book.For != "", "for "+w.Book.For), w.Book.Incident, when(w.Book.Request != "", "request "+w.Book.Request),
			when(w.Book.Divert != nil, "divert "+list(w.Book.Divert)), when(!*w.Book.Keep, "without keep"))
	case w.Amend != nil:
		words = append(words, "amend", e.booking(), when(w.Amend.For != "", "for "+w.Amend.For), *cmp.Or(w.Amend.Incident, new("")), when(w.Amend.Rewrite, "rewrite"))
	case w.Release != nil:
		words = append(words, "release", e.booking(), when(!w.Release.At.IsZero(), fmt.Sprint("at ", r.hourOf(w.Release.At))))
	default:
		words = append(words, "cancel", e.booking())
	}
	for _, n := range e.needs() {
		words = append(words, r.slots([]client.Slot{{Resource: n.Resource, Start: n.Start, End: n.End}}))
		for _, f := range n.Else {
			words = append(words, "else", f.Resource)
		}
	}
	a := e.answer
	words = append(words, "->", cmp.Or(string(a.Outcome), "403"), string(a.Cause), when(len(a.Slots) > 0, r.slots(a.Slots)),
		when(a.State == client.Committed, "final"), when(a.CoveredBy != "", "covered"), when(e.stale, "stale"), when(e.lost, "(answer lost)"))
	return strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " ")
}

func (r *record) slots(slots []client.Slot) string {
	var words []string
	for _, s := range slots {
		words = append(words, fmt.Sprintf("%s %d..%d", s.Resource, r.hourOf(s.Start), r.hourOf(s.End)))
	}
	return list(words)
}

// short leaves out what all names of the story have.
func (r *record) short(text string) string {
	return strings.NewReplacer("@"+siteNames[ridge], "@", fmt.Sprint("-", r.seed), "", "run0.by=", "", ".by=", ".").Replace(text)
}

func list[T any](items []T) string {
	var words []string
	for _, item := range items {
		words = append(words, fmt.Sprint(item))
	}
	return "[" + strings.Join(words, ", ") + "]"
}

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}
