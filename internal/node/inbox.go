package node

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"emberline/internal/wire"
)

// An inbox holds the messages that a link has decoded, until its turn at the replica's lock. A turn takes all
// that have gathered. With one message a turn, a link would fall ever further behind at a busy replica.
type inbox struct {
	messages chan wire.Message
	room     *semaphore.Weighted
}

// An inbox has so many places. A short message takes one, a block of commits an eighth of them, and any other a quarter.
const inboxPlaces, bytesPerPlace = 256, 4 << 10

func newInbox() *inbox {
	return &inbox{make(chan wire.Message, inboxPlaces), semaphore.NewWeighted(inboxPlaces)}
}

func placesOf(m wire.Message) int64 {
	bytes := 0
	switch m := m.(type) {
	case wire.Status, wire.Optional:
	case wire.Group:
		bytes = len(m)
	case wire.Writes:
		for _, w := range m {
			bytes += 256 + len(w.ID) + len(w.Body)
		}
	case wire.Commits:
		return inboxPlaces / 8
	default:
		return inboxPlaces / 4
	}
	return int64(min(1+bytes/bytesPerPlace, inboxPlaces/4))
}

func mayFlood(m wire.Message) bool {
	_, commits := m.(wire.Commits)
	_, receipts := m.(wire.Receipts)
	return commits || receipts
}

// put waits for room.
func (in *inbox) put(ctx context.Context, m wire.Message) error {
	err := in.room.Acquire(ctx, placesOf(m))
	if err == nil {
		in.messages <- m
	}
	return err
}

func (in *inbox) close() { close(in.messages) }

// take waits for a message. It returns nil once the inbox is closed and empty.
func (in *inbox) take() wire.Message {
	m := <-in.messages
	if m != nil {
		in.room.Release(placesOf(m))
	}
	return m
}

// turn passes a message to step, and then those that had gathered behind it, until the time is up.
// If a step fails, it returns that message.
func (in *inbox) turn(m wire.Message, end time.Time, step func(wire.Message) error) (wire.Message, error) {
	for left := len(in.messages); ; m, left = in.take(), left-1 {
		if err := step(m); err != nil {
			return m, err
		} else if left == 0 || time.Now().After(end) {
			return nil, nil
		}
	}
}
