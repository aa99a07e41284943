package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

type historyCmd struct {
	Subject string `arg:"" optional:"" name:"booking-or-unit" predictor:"booking" help:"The id of a booking. With --since: a unit, or nothing for all."`
	Since   string `env:"-" placeholder:"TIME" help:"List what has become of bookings since then, as in 18:00, \"2027-08-03 18:00\" or 12h."`
	labelFlags
	jsonFlag
	clientFlags
}

func (*historyCmd) Help() string {
	return `With --since, this is the handover between shifts: every book, change, cancel and divert, in the order in which they became final, and then those that are tentative. It works at any replica, but a camp has the reasons and overrides, and tells an erasure from a cancel, only for what is tentative.

Without it, this lists every write about one booking. Only an office server keeps those, so point --url at one. SENT is by the clock of the machine that took the write. FIRST TOLD is what its author was answered there, if the result was another.`
}

func (c *historyCmd) Run(ctx context.Context, h home) error {
	if c.Since == "" && (c.Subject == "" || c.labelFlags != labelFlags{}) {
		return invalidIf(errors.New("give the id of a booking, or --since, which may go with a unit, --incident, --crew, --owner and --mine"))
	}
	return c.at(h, func(d *desk) error {
		if c.Since != "" {
			return c.handOver(ctx, d)
		}
		entries, err := client.Collect(d.History(ctx, c.Subject))
		if err != nil {
			return err
		}
		rows := [][]string{{"SENT", "FINAL", "BY", "SITE", "WRITE", "ASKED", "RESULT", "FIRST TOLD", "NOTE"}}
		for _, whole := range entries {
			for _, e := range whole.Parts() {
				if e.Result.ID == whole.Result.ID || e.Names(c.Subject) {
					rows = append(rows, historyRow(&e))
				}
			}
		}
		return c.print(d, entries, rows...)
	})
}

func historyRow(e *client.Entry) []string {
	moment := func(t time.Time) string {
		if t.IsZero() {
			return "-"
		}
		return t.Local().Format("2006-01-02 15:04:05 MST")
	}
	told, by := "", cmp.Or(e.By, &client.Author{Name: "-"})
	if s := cmp.Or(e.Answered, e.Shown); s != nil && s.Outcome != client.Pending && phrase.Slots(s.Slots, time.UTC) != phrase.Slots(e.Result.Slots, time.UTC) {
		told = phrase.Slots(s.Slots, time.Local)
	}
	asked, note := askedBy(cmp.Or(e.Write, &client.Write{}))
	return []string{moment(e.AcceptedAt), moment(e.CommittedAt), by.Name, e.Site, e.Result.ID, asked, phrase.Outcome(e.Result, time.Local), told, note}
}

// askedBy words a write about a booking.
func askedBy(w *client.Write) (asked, note string) {
	var words []string
	var override string
	describe := func(verb string, needs []client.Need, owner string) {
		words = []string{verb}
		for _, n := range needs {
			words = append(words, wantedBy(n, 1), phrase.Window{Start: n.Start, End: n.End}.In(time.Local))
		}
		if owner != "" {
			words = append(words, "for", owner)
		}
	}
	switch {
	case w.Book != nil:
		if describe("book", w.Book.Needs, w.Book.For); len(w.Book.Divert) > 0 {
			words = append(append(words, "diverting"), w.Book.Divert...)
		}
		note, override = w.Book.Note, w.Book.Override
	case w.Amend != nil:
		describe("amend", w.Amend.Needs, w.Amend.For)
		override = w.Amend.Override
		for i, label := range []*string{w.Amend.Crew, w.Amend.Incident, w.Amend.Note} {
			if label != nil {
				words = append(words, fmt.Sprintf("%s %q", []string{"crew", "incident", "note"}[i], *label))
			}
		}
	case w.Cancel != nil:
		words = []string{"cancel"}
	case w.Release != nil:
		words = []string{"release"}
	}
	if w.Amend != nil && w.Amend.Rewrite || w.Cancel != nil && w.Cancel.Rewrite {
		words = append(words, "--rewrite")
	}
	return cmp.Or(strings.Join(words, " "), "(no longer kept)"), strings.TrimSpace(w.Note + " " + note + overrideWords(override))
}

func overrideWords(reason string) string {
	if reason == "" {
		return ""
	}
	return " (overrides the duty limits: " + reason + ")"
}
