package node

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/wire"
)

func TestATurnTakesTheMessagesThatHadGathered(t *testing.T) {
	in := newInbox()
	var put, stepped []uint64
	more := func(n int) {
		for range n {
			put = append(put, uint64(len(put)))
			if err := in.put(t.Context(), wire.Writes{{Name: bayou.Name{Seq: put[len(put)-1]}}}); err != nil {
				t.Fatal(err)
			}
		}
	}
	step := func(m wire.Message) error {
		if len(stepped) == 103 {
			return replica.ErrLater
		}
		stepped = append(stepped, m.(wire.Writes)[0].Seq)
		more(1)
		return nil
	}
	more(100)
	if _, err := in.turn(in.take(), time.Now().Add(time.Hour), step); err != nil || len(stepped) != 100 {
		t.Fatalf("a long turn took %d messages: %v", len(stepped), err)
	}
	if _, err := in.turn(in.take(), time.Time{}, step); err != nil || len(stepped) != 101 {
		t.Fatalf("a turn that was over took %d messages: %v", len(stepped)-100, err)
	}
	m, err := in.turn(in.take(), time.Now().Add(time.Hour), step)
	if err != replica.ErrLater || m.(wire.Writes)[0].Seq != 103 || in.take().(wire.Writes)[0].Seq != 104 || !slices.Equal(stepped, put[:103]) {
		t.Errorf("after %v the turn ended with %v: %v", stepped, m, err)
	}
}

func TestAnInboxHoldsFewLongMessages(t *testing.T) {
	for _, c := range []struct {
		m    wire.Message
		want int
	}{{wire.Writes{{Body: strings.Repeat("x", 1<<20)}}, 4}, {make(wire.Group, 1<<20), 4}, {wire.Commits{}, 8}, {wire.Status{}, inboxPlaces}} {
		in := newInbox()
		for range c.want {
			if err := in.put(t.Context(), c.m); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		if in.put(ctx, c.m) == nil {
			t.Errorf("it holds more than %d of %T", c.want, c.m)
		}
		cancel()
		if in.take(); in.put(t.Context(), c.m) != nil {
			t.Errorf("taking a %T has made no room", c.m)
		}
	}
}
