package peer

import (
	"context"
	"sync"
	"time"
)

// A hub that is cut off has dials to dozens of other camps under way. When its link returns they all succeed, and their
// handshakes would fill the uplink for seconds. So they are called off as soon as any other far dial connects, and none
// begins for visitsPause. That happens only once in callOffEvery, since a voter that answers may be of no use.
const visitsPause, callOffEvery = 2 * time.Second, 30 * time.Second

type visits struct {
	mu          sync.Mutex
	wanted      context.Context // nil if there has been none since they were called off
	end         context.CancelFunc
	calledOffAt time.Time
}

type visitKey struct{}

// Visit is Dial for another camp.
func (t *Transport) Visit(ctx context.Context, addr string) (*Conn, error) {
	wanted := t.visits.begin(time.Now())
	if wanted == nil {
		return nil, ErrSurplus
	}
	ctx, cancel := context.WithCancel(context.WithValue(ctx, visitKey{}, true))
	defer cancel()
	defer context.AfterFunc(wanted, cancel)()
	return t.dial(ctx, addr, false, nil)
}

// begin returns a context that ends when the visit is called off, or nil if it is not to begin.
func (v *visits) begin(now time.Time) context.Context {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.wanted == nil && now.Sub(v.calledOffAt) >= visitsPause {
		v.wanted, v.end = context.WithCancel(context.Background())
	}
	return v.wanted
}

func (v *visits) callOff(now time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.wanted != nil && now.Sub(v.calledOffAt) >= callOffEvery {
		v.end()
		v.wanted, v.calledOffAt = nil, now
	}
}
