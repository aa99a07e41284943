package state

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/paging"
	"emberline/internal/state/spill"
)

// noticeFor tells a name that it has lost the booking w:2.
func noticeFor(name string) schema.Effect {
	e := noticeOf("w:2", schema.Lost)
	e.Notice.Owner = name
	return e
}

func withTheBooking(t *testing.T) *Tables {
	s := New()
	commit(t, s, put("T"))
	commit(t, s, book(slotOf("T", 0)))
	return s
}

func TestAnEditCostsAboutTheSameHoweverManyOwnersABookingHasHad(t *testing.T) {
	s := withTheBooking(t)
	o := withTheBooking(t).Overlay()
	owners := 0
	bytesFor := func(edits int) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range edits {
			owners++
			commit(t, s, noticeFor(fmt.Sprint("crew", owners)))
			o.Apply(2, uint64(owners), fmt.Sprint("t:", owners), resultOf(noticeFor(fmt.Sprint("crew", owners))))
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	first := bytesFor(500)
	bytesFor(3000)
	if last := bytesFor(500); last > 3*first {
		t.Errorf("the first 500 edits took %d bytes, and the last 500 took %d", first, last)
	}
}

func TestACrowdOfNoticesIsLikeAListOfThem(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 6))
	// step returns an effect that posts or drops a notice, and the names that then have one, the latest last.
	step := func(names []string) (schema.Effect, []string) {
		name := fmt.Sprint("crew", rng.IntN(3*crowdMin))
		names = slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
		if rng.IntN(4) > 0 {
			return noticeFor(name), append(names, name)
		}
		handover := edit("w:2", slotOf("T", 0))
		handover.Owner = name
		return handover, names
	}
	check := func(v *view, want []string) {
		t.Helper()
		var posted, listed []string
		for h := range heads(v.rows.posting(v.keyOf("w:2")).text()) {
			posted = append(posted, v.names.owners.Name(h.owner))
		}
		expect.Equal(t, "the order", fmt.Sprint(posted), fmt.Sprint(want))
		for _, name := range want {
			own := v.Changes(Filter{Labels: schema.Labels{Owner: name}, Window: schema.Window{End: schema.MinuteMax}}, 0, paging.Cursor{}, 9).Changes
			if len(own) == 1 && v.Notice("w:2", name).Kind == schema.Lost && v.Addressee("w:2", schema.NameHash(name)) == name {
				listed = append(listed, name)
			}
		}
		expect.Equal(t, "those who are told", fmt.Sprint(listed), fmt.Sprint(want))
	}

	s, names := withTheBooking(t), []string(nil)
	for round := range 30 {
		fork, forked := s.Fork(), names
		for range 5 {
			var e schema.Effect
			e, names = step(names)
			commit(t, s, e)
		}
		check(&fork.view, forked)

		o, overlaid := s.Overlay(), [][]string{names}
		for n := range 10 {
			e, next := step(overlaid[n])
			o.Apply(2, uint64(n+1), fmt.Sprint("t:", n), resultOf(e))
			overlaid = append(overlaid, next)
		}
		check(&o.view, overlaid[10])
		o.Undo(4)
		check(&o.view, overlaid[4])

		var checkpoint bytes.Buffer
		expect.Equal(t, "error", s.WriteCheckpoint(&checkpoint), nil)
		loaded, err := LoadCheckpoint(&io.LimitedReader{R: &checkpoint, N: int64(checkpoint.Len())}, spill.Policy{})
		expect.Equal(t, "error", err, nil)
		check(&s.view, names)
		if check(&loaded.view, names); round%10 == 5 {
			s = loaded
		}
	}
	expect.Equal(t, "crowds", len(s.crowds), 1)
}
