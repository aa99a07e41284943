package client

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json"
)

// walk returns what makes the attempts of one call. They start at the replica that is current, and then take the others in turn,
// whatever other calls have found meanwhile.
func (c *Client) walk() func(try func(url string) error) error {
	at, _ := c.start.current()
	return func(try func(url string) error) error {
		if len(c.urls) == 0 {
			return errNoReplica
		}
		err := try(c.urls[at%len(c.urls)])
		if err != nil && err != errReopen && !Refused(err) {
			c.start.moveOn(at)
		}
		at++
		return err
	}
}

// fetch makes one request. It gives up only when no bytes have moved for the wait and the client's patience, so a slow link costs only time.
func (c *Client) fetch(ctx context.Context, url string, r *request, wait time.Duration, answer any) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(wait+c.patience, func() {
		c.http.CloseIdleConnections() // a router that has forgotten this connection has forgotten those too
		cancel(context.DeadlineExceeded)
	})
	defer silence.Stop()
	r.moved = func() { silence.Reset(wait + c.patience) }
	body, err := c.send(ctx, url, r)
	if err != nil {
		return err
	}
	defer body.Close()
	if err := json.UnmarshalRead(io.LimitReader(watched{body, r.moved}, answerBytesMax), answer); err != nil {
		return fmt.Errorf("answer from %s%s: %w", url, r.path, err)
	}
	return nil
}

// A watched body reports each read.
type watched struct {
	io.ReadCloser
	moved func()
}

func (w watched) Read(p []byte) (int, error) {
	w.moved()
	return w.ReadCloser.Read(p)
}
