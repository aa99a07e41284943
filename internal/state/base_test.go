package state

import (
	"bytes"
	"compress/gzip"
	"encoding/pem"
	"flag"
	"io"
	"os"
	"slices"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/idfilter"
	"emberline/internal/state/paging"
	"emberline/internal/state/spill"
)

var rewriteBase = flag.Bool("rewrite-base", false, "make testdata/base-3.pem anew; only until the format has been released")

func rowsOf(s *Tables) (rows []string) {
	for _, row := range s.Detach().Condense() {
		rows = append(rows, string(row))
	}
	return rows
}

func loaded(t *testing.T, rows []string) *Tables {
	t.Helper()
	s, err := LoadBase(slices.Values(rows), spill.Policy{})
	expect.Equal(t, "error", err, nil)
	return s
}

// closedSeason has one of everything, and is archived before minute 100.
func closedSeason(t *testing.T, s *Tables) *Tables {
	slot := func(start, end schema.Minute) schema.Slot {
		return schema.Slot{Resource: "T", Window: schema.Window{Start: start, End: end}}
	}
	lost := func(was schema.Slot) []schema.Effect {
		n := schema.Notice{Kind: schema.Lost, Cause: schema.CauseHeld, Answers: []schema.Answer{{Own: true, OfBook: true, Doubtful: true, Slots: []schema.Slot{was}}}}
		return []schema.Effect{{Kind: schema.PutBooking, Status: schema.StatusRefused, Changed: true}, {Kind: schema.PutNotice, Notice: n}}
	}
	straddling := book(slot(60, 70), slot(90, 120))
	straddling.Crew = "E"
	commit(t, s, put("T"))
	commit(t, s, book(slot(0, 60))) // w:2 is archived
	commit(t, s, straddling)        // w:3
	commit(t, s, book(slot(70, 80)))
	commit(t, s, edit("w:4", slot(200, 260))) // w:5 is the version of w:4
	commit(t, s, lost(slot(300, 360))...)
	commit(t, s, lost(slot(0, 10))...) // w:7 is past
	commit(t, s, schema.Effect{Kind: schema.OpenWindow, Slots: []schema.Slot{slot(250, 400)}, Note: "brakes"})
	commit(t, s, schema.Effect{Kind: schema.PutHold, Hold: &schema.HoldTerms{ID: "h", Site: "camp", Resources: []string{"T"}, Window: schema.Window{Start: 500, End: 600}}})
	commit(t, s, schema.Effect{Kind: schema.AddRevocation, Revocation: schema.Revocation{Name: "x", Before: 5}})
	commit(t, s, schema.Effect{Kind: schema.AddFence, Fence: schema.Fence{Target: theTender, UpTo: []schema.Position{{Stream: 7, Seq: 300}}}})
	commit(t, s, schema.Effect{Kind: schema.Archive, Before: 100})
	return s
}

// openChanges returns what a list shows of the changes in open time. An old base doesn't name their answers.
func openChanges(s *Tables) []Change {
	list := s.Changes(Filter{Window: schema.Window{Start: 100, End: schema.MinuteMax}}, 0, paging.Cursor{}, 10).Changes
	for i := range list {
		list[i].Answers = nil
	}
	return list
}

func expectNewSeason(t *testing.T, got, whole *Tables) {
	t.Helper()
	for _, id := range []string{"w:3", "w:4"} {
		b, _ := got.Booking(id)
		want, _ := whole.Booking(id)
		expect.Equal(t, id, b, want)
	}
	for _, id := range []string{"w:2", "w:7"} {
		_, known := got.Lookup(id)
		expect.Equal(t, id, []any{known, got.Forgot(id)}, []any{false, idfilter.Likely})
	}
	expect.Equal(t, "changes", openChanges(got), openChanges(whole))
	expect.Equal(t, "how many", len(openChanges(got)), 2)
	expect.Equal(t, "the rest", []any{got.Sum(), got.Season(), got.Holds(), got.ServiceWindows("T"), got.Bars(&schema.Author{Name: "x"}), got.Passed(1)},
		[]any{whole.Sum(), whole.Season(), whole.Holds(), whole.ServiceWindows("T"), schema.CauseTokenRevoked, whole.Passed(1)})
	superseded, _ := got.Superseded(theTender, "ana", "other", []schema.Line{{ID: 7, Epoch: 1}})
	expect.Equal(t, "a write is superseded", superseded != 0, true)
	expect.Equal(t, "a new id", got.Forgot("w:13"), idfilter.No)
}

func TestEveryVoterMakesTheSameBase(t *testing.T) {
	other := New()
	other.SetSpilling(spill.Policy{Eager: true})
	other.Overlay().Apply(9, 1, "w:9", (&schema.Result{Outcome: schema.Rejected, By: "bo"}).Encode()) // so its keys and owners differ
	expect.Equal(t, "rows", rowsOf(closedSeason(t, other)), rowsOf(closedSeason(t, New())))
}

// A base is signed and kept, so every later release must read what this one makes.
func TestBasesOfEveryReleaseAreRead(t *testing.T) {
	whole := closedSeason(t, New())
	if *rewriteBase {
		var file bytes.Buffer
		packer := gzip.NewWriter(&file)
		for _, row := range rowsOf(whole) {
			_, _ = packer.Write(schema.AppendText(nil, row)) // a buffer takes everything
		}
		expect.Equal(t, "error", packer.Close(), nil)
		expect.Equal(t, "error", os.WriteFile("testdata/base-3.pem", pem.EncodeToMemory(&pem.Block{Type: "BASE", Bytes: file.Bytes()}), 0o644), nil)
	}
	expectNewSeason(t, loaded(t, rowsIn(t, "testdata/base.pem")), whole)
	expectNewSeason(t, loaded(t, rowsIn(t, "testdata/base-3.pem")), whole)
	expectNewSeason(t, loaded(t, rowsOf(whole)), whole)
}

func rowsIn(t *testing.T, path string) (rows []string) {
	file, err := os.ReadFile(path)
	expect.Equal(t, "error", err, nil)
	block, _ := pem.Decode(file)
	unpacker, err := gzip.NewReader(bytes.NewReader(block.Bytes))
	expect.Equal(t, "error", err, nil)
	all, err := io.ReadAll(unpacker)
	expect.Equal(t, "error", err, nil)
	for in := schema.ReadRow(string(all)); in.Rest() != ""; {
		rows = append(rows, in.Text())
	}
	return rows
}

func TestADuplicateOfAForgottenWriteIsApplied(t *testing.T) {
	s, duplicate := loaded(t, rowsOf(closedSeason(t, New()))), (&schema.Result{Outcome: schema.Duplicate, By: "ana"}).Encode()
	expect.Equal(t, "of a new id", s.Apply(13, 2, 1, "v:1", duplicate) != nil, true)
	expect.Equal(t, "error", s.Apply(13, 2, 1, "w:2", duplicate), nil)
	expect.Equal(t, "taken", s.Standing("w:2").Taken, true)
}

func TestABaseKeepsTheWritesOfRevocations(t *testing.T) {
	k, _ := loaded(t, rowsOf(closedSeason(t, New()))).Lookup("w:10")
	expect.Equal(t, "commit", k.Commit, uint64(10))
}

// A cancel that has committed at level 1 has left no notice that would keep its id.
func TestABaseKeepsACancelAheadWithoutANotice(t *testing.T) {
	s := New()
	commit(t, s, schema.Effect{Kind: schema.CancelBooking, Booking: "to-come"})
	commit(t, s, schema.Effect{Kind: schema.Archive, Before: 100})
	expect.Equal(t, "cancelled", loaded(t, rowsOf(s)).Standing("to-come").IsCancelledFor("ana"), true)
}
