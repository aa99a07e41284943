package peer

import (
	"sync"
	"time"

	"emberline/internal/wire"
)

// busyMax is how long a connection speaks for a replica that gives it nothing to send. After that the replica may be hung.
const busyMax = 5 * time.Second

// A busySignal keeps a link from falling silent while its sender waits for the replica's lock, or for a core to
// encode on. Otherwise the peer would take a long step for a death, and add the work of replacing this replica.
// See journal/overload.md.
type busySignal struct {
	mu    sync.Mutex
	timer *time.Timer
	every time.Duration // zero while the sender is not busy
	until time.Time
}

var busyFrame = wire.NewEncoder().AppendFrame(nil, wire.Optional{})

// SetBusy has the connection send a wire.Optional at such intervals, for up to busyMax from now. Zero stops that.
func (c *Conn) SetBusy(every time.Duration) {
	b := &c.busy
	b.mu.Lock()
	defer b.mu.Unlock()
	switch b.every, b.until = every, time.Now().Add(busyMax); {
	case every > 0 && b.timer == nil:
		b.timer = time.AfterFunc(every, c.sayBusy)
	case every > 0:
		b.timer.Reset(every)
	case b.timer != nil:
		b.timer.Stop()
	}
}

func (c *Conn) sayBusy() {
	if c.writing.TryLock() { // or else bytes are on their way already
		if _, err := c.stream.Write(busyFrame); err != nil {
			c.broken = err
		}
		c.writing.Unlock()
	}
	b := &c.busy
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.every > 0 && time.Now().Before(b.until) {
		b.timer.Reset(b.every)
	}
}
