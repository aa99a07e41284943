// Package drift compares two states in all that their digests leave out: labels, versions, notices, requests and the order of edits.
//
// Most commits are applied by a short cut, which states the rules for a booking's row a second time (state/follow_usual.go).
// The simulation and torture hold tables that take it against tables that don't.
package drift

import (
	"cmp"
	"fmt"

	"emberline/internal/schema"
	"emberline/internal/state"
)

// Reference returns tables that never take the short cut.
func Reference() *state.Tables {
	t := state.New()
	t.TakeTheLongWay()
	return t
}

// Check returns an error if two states, at one commit, differ in anything that an earlier result is about.
func Check(got, want *state.Tables, id, result string) error {
	var res schema.Result
	if err := res.Decode(result); err != nil {
		return fmt.Errorf("%s: %w", id, err)
	}
	if got, want := portray(got, id, &res), portray(want, id, &res); got != want {
		return fmt.Errorf("of what %s is about it has\n%s\nand not\n%s", id, got, want)
	}
	for _, step := range res.Steps() {
		if err := Check(got, want, step.ID, step.Result); err != nil {
			return err
		}
	}
	return nil
}

func portray(t *state.Tables, id string, res *schema.Result) string {
	var b []byte
	say := func(what string, values ...any) { b = fmt.Appendf(b, "  %s %+v\n", what, values) }
	request := func(number string, l schema.Labels) {
		q := t.Request(number, l)
		say("request", number, q.Labels, q.Booking, q.AppendValue(nil))
	}
	// An edit that came before all others, by its CLIENT or by one of its lines, meets all of the order that this one is part of.
	order := func(target schema.Target) {
		client, _, _ := schema.SplitID(id)
		first := make([]schema.Line, len(res.Lines()))
		for i, l := range res.Lines() {
			first[i].ID = l.ID
		}
		for _, edit := range []struct {
			id    string
			lines []schema.Line
		}{{id, res.Lines()}, {client + ":1", nil}, {"", first}, {"", res.Lines()}} {
			parts, looked := t.Superseded(target, res.By, edit.id, edit.lines)
			say("order", target, parts, looked)
		}
	}
	booking := func(id string) {
		row, _ := t.Row(id)
		rival, fills := t.Rival(&schema.Row{ID: "another", Labels: row.Labels, Request: cmp.Or(row.Request, id)}, true)
		say("booking", row, t.Standing(id), t.TakenBy(id), t.LostPart(id), rival, fills)
		say("notices", t.Notice(id, res.By), t.Notice(id, row.Owner))
		request(cmp.Or(row.Request, id), row.Labels)
		order(schema.Target{Table: schema.BookingTable, ID: id})
	}

	known, _ := t.Lookup(id)
	say("write", known, t.Standing(id))
	for i := range res.Effects {
		switch e := &res.Effects[i]; e.Kind {
		case schema.PutBooking:
			booking(cmp.Or(e.Booking, id))
		case schema.PutNotice:
			say("notice", t.Notice(cmp.Or(e.Notice.Booking, id), cmp.Or(e.Notice.Owner, res.By)))
		case schema.PutRequest:
			request(e.RequestRow.Number, e.RequestRow.Labels)
		case schema.PutResource:
			order(schema.Target{Table: schema.ResourceTable, ID: e.Resource.ID})
		}
	}
	return string(b)
}
