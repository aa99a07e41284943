package state

import (
	"bytes"
	"compress/gzip"
	"encoding/pem"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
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
	s, err := LoadBase(slices.Values(rows), Shelving{})
	equal(t, "error", err, nil)
	return s
}

// closedSeason has one of everything, and is archived before minute 100.
func closedSeason(t *testing.T, s *Tables) *Tables {
	slot := func(start, end Minute) Slot { return Slot{Resource: "T", Window: Window{start, end}} }
	lost := func(was Slot) []Effect {
		n := Notice{Kind: Lost, Cause: CauseHeld, Answers: []Answer{{Own: true, OfBook: true, Doubtful: true, Slots: []Slot{was}}}}
		return []Effect{{Kind: PutBooking, Status: StatusRefused, Changed: true}, {Kind: PutNotice, Notice: n}}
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
	commit(t, s, Effect{Kind: OpenWindow, Slots: []Slot{slot(250, 400)}, Note: "brakes"})
	commit(t, s, Effect{Kind: PutHold, Hold: &HoldTerms{ID: "h", Site: "camp", Resources: []string{"T"}, Window: Window{500, 600}}})
	commit(t, s, Effect{Kind: AddRevocation, Revocation: Revocation{Name: "x", Before: 5}})
	commit(t, s, Effect{Kind: AddFence, Fence: Fence{theTender, []Position{{7, 300}}}})
	commit(t, s, Effect{Kind: Archive, Before: 100})
	return s
}

// openChanges returns what a list shows of the changes in open time. An old base doesn't name their answers.
func openChanges(s *Tables) []Change {
	list := s.Changes(Filter{Window: Window{100, MinuteMax}}, 0, Cursor{}, 10).Changes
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
		equal(t, id, b, want)
	}
	for _, id := range []string{"w:2", "w:7"} {
		_, known := got.Lookup(id)
		equal(t, id, []any{known, got.Forgot(id)}, []any{false, Likely})
	}
	equal(t, "changes", openChanges(got), openChanges(whole))
	equal(t, "how many", len(openChanges(got)), 2)
	equal(t, "the rest", []any{got.Sum(), got.Season(), got.Holds(), got.ServiceWindows("T"), got.Bars(&Author{Name: "x"}), got.Passed(1)},
		[]any{whole.Sum(), whole.Season(), whole.Holds(), whole.ServiceWindows("T"), CauseTokenRevoked, whole.Passed(1)})
	superseded, _ := got.Superseded(theTender, "ana", "other", []Line{{7, 1}})
	equal(t, "a write is superseded", superseded != 0, true)
	equal(t, "a new id", got.Forgot("w:13"), No)
}

func TestEveryVoterMakesTheSameBase(t *testing.T) {
	other := New()
	other.SetShelving(Shelving{Eager: true})
	other.Overlay().Apply(9, 1, "w:9", (&Result{Outcome: Rejected, By: "bo"}).Encode()) // so its keys and owners differ
	equal(t, "rows", rowsOf(closedSeason(t, other)), rowsOf(closedSeason(t, New())))
}

// A base is signed and kept, so every later release must read what this one makes.
func TestBasesOfEveryReleaseAreRead(t *testing.T) {
	whole := closedSeason(t, New())
	if *rewriteBase {
		var file bytes.Buffer
		packer := gzip.NewWriter(&file)
		for _, row := range rowsOf(whole) {
			_, _ = packer.Write(AppendText(nil, row)) // a buffer takes everything
		}
		equal(t, "error", packer.Close(), nil)
		equal(t, "error", os.WriteFile("testdata/base-3.pem", pem.EncodeToMemory(&pem.Block{Type: "BASE", Bytes: file.Bytes()}), 0o644), nil)
	}
	expectNewSeason(t, loaded(t, rowsIn(t, "testdata/base.pem")), whole)
	expectNewSeason(t, loaded(t, rowsIn(t, "testdata/base-3.pem")), whole)
	expectNewSeason(t, loaded(t, rowsOf(whole)), whole)
}

func rowsIn(t *testing.T, path string) (rows []string) {
	file, err := os.ReadFile(path)
	equal(t, "error", err, nil)
	block, _ := pem.Decode(file)
	unpacker, err := gzip.NewReader(bytes.NewReader(block.Bytes))
	equal(t, "error", err, nil)
	all, err := io.ReadAll(unpacker)
	equal(t, "error", err, nil)
	for in := ReadRow(string(all)); in.Rest() != ""; {
		rows = append(rows, in.Text())
	}
	return rows
}

func TestADuplicateOfAForgottenWriteIsApplied(t *testing.T) {
	s, duplicate := loaded(t, rowsOf(closedSeason(t, New()))), (&Result{Outcome: Duplicate, By: "ana"}).Encode()
	equal(t, "of a new id", s.Apply(13, 2, 1, "v:1", duplicate) != nil, true)
	equal(t, "error", s.Apply(13, 2, 1, "w:2", duplicate), nil)
	equal(t, "taken", s.Standing("w:2").Taken, true)
}

func TestManyLooseIDsDoNotMakeNewOnesSeemOld(t *testing.T) {
	s := sketchOf(1, func(yield func(string, bool) bool) {
		for i := range 500_000 {
			yield(fmt.Sprint("loose-", i), i != 8)
		}
		for i := range 50_000 {
			yield(fmt.Sprint("client-", i%5000, ":", i/5000), true)
		}
		yield("client-7:999999999", false) // another crew's
	})
	equal(t, "old", []Likelihood{s.has("loose-7"), s.has("loose-8"), s.has("client-7:3")}, []Likelihood{Maybe, Likely, Likely})
	equal(t, "runs", len(s.runs), 5002)
	for i := range 10_000 {
		if s.has(fmt.Sprint("new-", i)) == Likely || s.has(fmt.Sprint("new-", i, ":1")) != No || s.has(fmt.Sprint("client-", i%5000, ":10")) != No {
			t.Fatal("mistaken about", i)
		}
	}
}

func TestABaseKeepsTheWritesOfRevocations(t *testing.T) {
	k, _ := loaded(t, rowsOf(closedSeason(t, New()))).Lookup("w:10")
	equal(t, "commit", k.Commit, uint64(10))
}

// A cancel that has committed at level 1 has left no notice that would keep its id.
func TestABaseKeepsACancelAheadWithoutANotice(t *testing.T) {
	s := New()
	commit(t, s, Effect{Kind: CancelBooking, Booking: "to-come"})
	commit(t, s, Effect{Kind: Archive, Before: 100})
	equal(t, "cancelled", loaded(t, rowsOf(s)).Standing("to-come").IsCancelledFor("ana"), true)
}
