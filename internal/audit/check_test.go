package audit

import (
	"encoding/base64"
	"errors"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/release"
	"emberline/internal/schema"
)

// clash is a true log: two tenders, two bookings of the first, a copy of one of those, and a cancel.
func clash() []client.Entry {
	start := time.Date(2027, 8, 3, 14, 0, 0, 0, time.UTC)
	end := start.Add(time.Hour)
	book := &client.Book{Needs: []client.Need{{Resource: "T-1", Start: start, End: end, Else: []client.Fallback{{Resource: "T-2"}}}}}
	var log []client.Entry
	add := func(w client.Write, outcome client.Outcome, slots ...client.Slot) {
		commit := uint64(len(log) + 1)
		log = append(log, client.Entry{
			Commit: commit, Position: client.Position{Stream: "1", Seq: commit}, AcceptedAt: start, CommittedAt: start,
			Write: &w, By: &client.Author{Name: "desk", Rights: "dispatcher"},
			Result: client.Result{ID: w.ID, Commit: commit, Outcome: outcome, Slots: slots},
		})
	}
	add(client.Write{ID: "p:1", PutResource: &client.Resource{ID: "T-1", Kind: "tender", InService: true}}, client.Applied)
	add(client.Write{ID: "p:2", PutResource: &client.Resource{ID: "T-2", Kind: "tender", InService: true}}, client.Applied)
	add(client.Write{ID: "a:1", Book: book}, client.Booked, client.Slot{Resource: "T-1", Start: start, End: end})
	add(client.Write{ID: "b:1", Book: book}, client.Booked, client.Slot{Resource: "T-2", Start: start, End: end, Choice: 1})
	log[3].Result.Cause = "held"
	add(client.Write{ID: "b:1", Book: book}, client.Duplicate)
	add(client.Write{ID: "a:2", Cancel: &client.Cancel{Booking: "a:1"}}, client.Applied)
	return log
}

func TestWhatEachKindOfCheckCatches(t *testing.T) {
	for _, c := range []struct {
		name             string
		forge            func([]client.Entry)
		whole, truncated bool // whether it is caught in such a log
	}{
		{"nothing", func([]client.Entry) {}, false, false},
		{"a double booking", func(log []client.Entry) { log[3].Result.Slots = log[2].Result.Slots }, true, false},
		{"a slot not asked for", func(log []client.Entry) { log[3].Result.Slots[0].Resource = "T-9" }, true, true},
		{"a copy with an effect", func(log []client.Entry) { log[4].Result.Outcome = client.Rejected }, true, true},
		{"another's write taken for a copy", func(log []client.Entry) { log[4].By.Name = "h7" }, true, false},
		{"a wrong cause", func(log []client.Entry) { log[3].Result.Cause = "out_of_service" }, true, false},
		{"a put by a crew", func(log []client.Entry) { log[1].By.Rights = "crew" }, true, true},
		{"a cancel rejected for no reason", func(log []client.Entry) { log[5].Result.Outcome = client.Rejected }, true, true},
		{"a double booking that is hidden as malformed", func(log []client.Entry) {
			log[3].Write, log[3].Result.Cause, log[3].Result.Slots = nil, client.Malformed, log[2].Result.Slots
			log[4].Write = nil
		}, true, true},
		{"an effect that is hidden as above the level", func(log []client.Entry) { log[5].Write, log[5].Result.Cause = nil, client.AboveLevel }, true, true},
		{"a hidden copy with slots", func(log []client.Entry) { log[4].Write, log[4].Result.Slots = nil, log[2].Result.Slots }, true, true},
		{"a cancel of what may have been archived", func(log []client.Entry) {
			log[5].Result.Outcome, log[5].Result.Cause = client.Rejected, client.Archived
		}, true, false},
		{"a gap", func(log []client.Entry) { log[4].Commit++ }, true, true},
	} {
		for truncated, want := range map[bool]bool{false: c.whole, true: c.truncated} {
			log, check := clash(), newChecker()
			c.forge(log)
			if truncated {
				log[0].Write = nil
			}
			var err error
			for i := 0; i < len(log) && err == nil; i++ {
				err = check.next(log[i], new(Report))
			}
			if (err != nil) != want {
				t.Errorf("%s, truncated %t: got %v", c.name, truncated, err)
			}
		}
	}
}

func TestAThiefsWriteDoesNotEndTheAudit(t *testing.T) {
	for name, spoil := range map[string]func(e *client.Entry){
		"malformed": func(e *client.Entry) {
			e.Write.Cancel.Booking, e.Result.Outcome, e.Result.Cause = "a\x01", client.Rejected, client.Malformed
		},
		"malformed, and so not shown": func(e *client.Entry) {
			e.Write, e.Result.Outcome, e.Result.Cause = nil, client.Rejected, client.Malformed
		},
		"a condition that doesn't compile": func(e *client.Entry) {
			need := clash()[2].Write.Book.Needs[0]
			need.Else = []client.Fallback{{Kind: "tender", WithinKM: 5, Where: "(("}}
			recorded := schema.Result{Outcome: schema.Rejected}
			recorded.SetRevision(booking.Revision) // since its request keeps the condition
			e.Row = base64.RawURLEncoding.EncodeToString([]byte(recorded.Encode()))
			e.Write, e.Result.Outcome, e.Result.Cause = &client.Write{ID: e.Write.ID, Book: &client.Book{Needs: []client.Need{need}}}, client.Rejected, "held"
		},
	} {
		log, check, report := clash(), newChecker(), Report{Commits: 6}
		spoil(&log[5])
		for _, e := range log {
			if err := check.next(e, &report); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
		if !report.Complete() {
			t.Errorf("%s: the audit is partial: %+v", name, report)
		}
	}
}

func TestAWriteThatLostItsIDToAStepIsNoAlarm(t *testing.T) {
	for _, truncated := range []bool{false, true} {
		log, check := clash()[:4], newChecker()
		log[2].Write = &client.Write{ID: "plan:1", Plan: []client.Alternative{{Do: []client.Step{log[3].Write.Step()}}}}
		log[2].Result = client.Result{ID: "plan:1", Commit: 3, Outcome: client.Applied}
		log[3].Result = client.Result{ID: "b:1", Commit: 4, Outcome: client.Conflict}
		if truncated {
			log[0].Write = nil
		}
		for _, e := range log {
			if err := check.next(e, new(Report)); err != nil {
				t.Errorf("truncated %t: commit %d %v", truncated, e.Commit, err)
			}
		}
	}
}

func TestAnArchiveWithALaterDateMovesAnAmendsMoment(t *testing.T) {
	e := clash()[2]
	open := e.Write.Book.Needs[0]
	closed := client.Need{Resource: "T-2", Start: open.Start.Add(-2 * time.Hour), End: open.Start.Add(-time.Hour)}
	e.Write, e.CommittedAt = &client.Write{Amend: &client.Amend{Needs: []client.Need{open, closed}}}, closed.Start
	if err := (&checker{archived: open.Start}).fit(e); err != nil {
		t.Errorf("a need in archived time has no slot: %v", err)
	}
	if new(checker).fit(e) == nil {
		t.Error("a need in open time has no slot, and that passes")
	}
}

func TestACommitIsDecidedAgainOnlyByItsOwnRevisionOfTheRules(t *testing.T) {
	for _, c := range []struct {
		name     string
		leave    string // release 0.3.1 takes a put that leaves the position for malformed
		revision uint8
		passes   bool
	}{
		{"a mended rule, at an earlier primary", "position", 0, true},
		{"a mended rule, at a primary that has it", "position", booking.Revision, false},
		{"a rule that is the same in both", "tags", 0, false},
		{"a later primary", "tags", booking.Revision + 1, true},
	} {
		log, check, report := clash(), newChecker(), Report{Commits: 6}
		recorded := schema.Result{Outcome: schema.Rejected, Cause: schema.CauseMalformed, By: "desk", At: uint32(log[5].CommittedAt.Unix())}
		if c.revision != 0 {
			recorded.SetRevision(c.revision)
		}
		log[5].Write = &client.Write{ID: "a:2", PutResource: log[0].Write.PutResource, Leave: []string{c.leave}}
		log[5].Result.Outcome, log[5].Result.Cause = client.Rejected, client.Malformed
		log[5].Row = base64.RawURLEncoding.EncodeToString([]byte(recorded.Encode()))
		var err error
		for i := 0; i < len(log) && err == nil; i++ {
			err = check.next(log[i], &report)
		}
		if (err == nil) != c.passes || c.passes && (report.Earlier != 1 || !report.Complete()) {
			t.Errorf("%s: got %v and %+v", c.name, err, report)
		}
	}
}

func TestACommitOfThisReleaseIsComparedWhole(t *testing.T) {
	for name, c := range map[string]struct {
		forge  func(*schema.Result)
		level  release.Level
		passes bool
	}{
		"a true row":                   {func(*schema.Result) {}, booking.MendsLevel, true},
		"another crew":                 {func(r *schema.Result) { r.Effects[0].Crew = "other" }, booking.MendsLevel, false},
		"which 0.4.0 may have written": {func(r *schema.Result) { r.Effects[0].Crew = "other" }, booking.AgencyLevel, true},
	} {
		log, primary, check, report := clash(), newChecker(), newChecker(), Report{}
		check.rules.FirstLevel = c.level
		var err error
		for i := 0; i < len(log) && err == nil; i++ {
			var row schema.Result
			e := log[i]
			if err := errors.Join(primary.next(e, new(Report)), row.Decode(primary.recalled[bayou.CSN(e.Commit)].result)); err != nil {
				t.Fatal(err)
			} else if e.Result.ID == "a:1" {
				c.forge(&row)
			}
			e.Row, e.Body = base64.RawURLEncoding.EncodeToString([]byte(row.Encode())), base64.RawURLEncoding.EncodeToString([]byte(primary.recalled[bayou.CSN(e.Commit)].body))
			err = check.next(e, &report)
		}
		if (err == nil) != c.passes {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
