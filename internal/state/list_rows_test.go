package state

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/paging"
	"emberline/internal/state/spill"
)

func TestASteadyPageReadsOnlyTheChunksOfItsCommits(t *testing.T) {
	const bookings, page = 20_000, 700
	made, want := New(), []string{}
	apply := func(id string, e schema.Effect) {
		if err := made.Apply(made.Head()+1, 1, made.Head()+1, id, resultOf(e)); err != nil {
			t.Fatal(err)
		}
	}
	apply("put", put("A"))
	for i := range schema.Minute(bookings) {
		id := fmt.Sprintf("crew-%d:%d", i%3, i/3+1)
		if i%1000 == 0 { // its keys share a chunk, and its commits lie far apart
			id = fmt.Sprint("rare:", i/1000+1)
		}
		want = append(want, id)
		apply(id, book(schema.Slot{Resource: "A", Window: schema.Window{Start: bookings - i, End: bookings - i + 1}}))
	}
	var saved bytes.Buffer
	if err := made.WriteCheckpoint(&saved); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadCheckpoint(&io.LimitedReader{R: &saved, N: int64(saved.Len())}, spill.Policy{})
	if err != nil {
		t.Fatal(err)
	}
	for _, tables := range []*Tables{made, loaded} {
		var got []string
		for next := new(paging.Cursor); next != nil; {
			var list []Booking
			list, next = tables.Bookings(Filter{Window: schema.Window{End: schema.MinuteMax}, Steady: true}, *next, page)
			for _, b := range list {
				got = append(got, b.ID)
			}
		}
		const pagesPerChunk = 16
		read := 0
		for range tables.ledger.Active(func() (from, to uint32) { return 9000, 9000 + page }, func() { read++ }) {
		}
		read = (read + pagesPerChunk - 1) / pagesPerChunk
		if !slices.Equal(got, want) || read > 5 {
			t.Errorf("%d of %d bookings are listed, and a page reads %d chunks", len(got), len(want), read)
		}
	}
}

func TestAnOpenEndedBookingHidesNoFarOne(t *testing.T) {
	s := New()
	commit(t, s, put("T"))
	endless := commit(t, s, book(schema.Slot{Resource: "T", Window: schema.Window{Start: 60, End: schema.MinuteMax}}))
	const far = 135_000_000 // in the year 2226
	list := func() int {
		page, _ := s.Bookings(Filter{Window: schema.Window{Start: far + 30, End: schema.MinuteMax}, Steady: true}, paging.Cursor{}, 9)
		return len(page)
	}
	expect.Equal(t, "the open-ended one", list(), 1)
	commit(t, s, edit(endless))
	commit(t, s, book(slotOf("T", far)))
	expect.Equal(t, "the far one", list(), 1)
}
