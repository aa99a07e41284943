package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/state"
)

const (
	eventStream = "text/event-stream"

	eventsPerRead = 1024                  // commits fetched at a time
	eventBytesMax = 64 << 10              // buffered before they are sent
	eventPause    = 10 * time.Millisecond // a busy replica wakes a subscriber no oftener
)

// A subscriber turns the node's log into one client's events. It pulls at the client's pace
// and holds only two cursors, so nothing queues behind a slow reader.
type subscriber struct {
	node    *node.Node
	allowed func() error // fails once the client's token is revoked
	prefix  string
	view    replica.View
	commit  bayou.CSN // the last one covered: every event's id
	changes uint64    // the cursor for Node.Changes

	w      http.ResponseWriter
	buffer bytes.Buffer
	sent   time.Time
}

func (s *Server) getEvents(c *call) (any, error) {
	sub := &subscriber{node: s.Node, prefix: c.query.text(clientParam), view: c.query.view, w: c.w}
	sub.allowed = func() error { return s.refuseRevoked(c.caller) }
	last := c.r.Header.Get(lastEventParam.name)
	resumed, err := strconv.ParseUint(cmp.Or(last, "0"), 10, 63)
	if err != nil {
		return nil, invalid(lastEventParam.name, quote(last)+" is not an event id", lastEventParam.doc)
	}
	if err := s.read(c, func(state.Reader) {}); err != nil {
		return nil, err
	}
	// An id can't say which tentative results its holder has seen, least of all at another
	// replica, so a resumed stream starts by repeating all that have changed.
	sub.commit = bayou.CSN(resumed)
	if last == "" {
		sub.commit = s.Node.Status().Commit
		_, sub.changes = s.Node.Changes(0)
	}
	return rawAnswer(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", eventStream)
		if r.Method != http.MethodHead {
			s.Log.Debug("event stream ended", "cause", sub.run(r.Context()))
		}
	}), nil
}

func (sub *subscriber) run(ctx context.Context) error {
	for ctx.Err() == nil {
		if time.Since(sub.sent) >= client.KeepAlive {
			// This opens the stream and keeps it alive. It also moves the position past
			// commits that the prefix has filtered out.
			fmt.Fprintf(&sub.buffer, "id: %d\n\n", sub.commit)
			if err := sub.flush(); err != nil {
				return err
			}
		}
		moved := sub.node.Moved() // taken first, so that nothing slips in before the wait
		more, err := sub.step(ctx)
		if err != nil {
			return err
		}
		if more {
			continue
		}
		select {
		case <-moved:
			time.Sleep(eventPause)
		case <-time.After(client.KeepAlive - time.Since(sub.sent)):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// step sends the next commits and, if there are no more, the changed tentative results.
// In that order no write is shown as tentative after it was shown as committed.
func (sub *subscriber) step(ctx context.Context) (more bool, err error) {
	records, err := sub.node.Log(ctx, &replica.Session{}, sub.commit, eventsPerRead, false)
	if err != nil {
		return false, err
	}
	for i := range records {
		sub.commit = records[i].Commit
		if err := sub.add(client.EventCommitted, &records[i].Result); err != nil {
			return false, err
		}
	}
	served := sub.node.Status().Commit
	// A subscriber that resumed here from a replica further on may know better than we do.
	if sub.view == replica.Tentative && served >= sub.commit && len(records) < eventsPerRead {
		var changed []replica.Result
		changed, sub.changes = sub.node.Changes(sub.changes)
		for i := range changed {
			if err := sub.add(client.EventChanged, &changed[i]); err != nil {
				return false, err
			}
		}
	}
	return len(records) == eventsPerRead, sub.flush()
}

func (sub *subscriber) add(kind client.EventKind, r *replica.Result) error {
	if !strings.HasPrefix(r.ID, sub.prefix) {
		return nil
	}
	fmt.Fprintf(&sub.buffer, "id: %d\nevent: %s\ndata: ", sub.commit, kind)
	if err := json.MarshalWrite(&sub.buffer, new(resultOf(r)), encodeOptions); err != nil {
		return err
	}
	sub.buffer.WriteString("\n\n")
	if sub.buffer.Len() < eventBytesMax {
		return nil
	}
	return sub.flush()
}

func (sub *subscriber) flush() error {
	if err := sub.allowed(); err != nil || sub.buffer.Len() == 0 {
		return err
	}
	allowWrite(sub.w)
	if _, err := sub.buffer.WriteTo(sub.w); err != nil {
		return err
	}
	sub.sent = time.Now()
	return http.NewResponseController(sub.w).Flush()
}
