package peer

import (
	"context"
	"errors"
	"net"
	"testing"
)

// cutDialer reaches only one address, and tells of each dial that waits.
type cutDialer struct {
	reachable string
	waiting   chan struct{}
}

func (d cutDialer) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	if addr == d.reachable {
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	d.waiting <- struct{}{}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestVisitsAreCalledOffOnceAVoterAnswersButNotAgainAndAgain(t *testing.T) {
	dialer := &cutDialer{waiting: make(chan struct{})}
	camp, voter := farApart(Options{Far: dialer, TCPOnly: true})
	addr, conns, _ := answering(t, voter)
	dialer.reachable = addr
	ended := make(chan error, 1)
	go func() {
		_, err := camp.Visit(t.Context(), "another-camp:1")
		ended <- err
	}()
	<-dialer.waiting
	defer must(camp.Dial(t.Context(), addr, false)).Close()
	defer (<-conns).Close()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the visit ended with %v", err)
	}
	at := camp.visits.calledOffAt
	if camp.visits.begin(at.Add(visitsPause/2)) != nil {
		t.Error("another may begin at once")
	}
	wanted := camp.visits.begin(at.Add(visitsPause))
	if camp.visits.callOff(at.Add(callOffEvery / 2)); wanted == nil || wanted.Err() != nil {
		t.Error("a later one is called off too")
	}
}
