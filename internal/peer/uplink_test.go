package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/lab/ports"
	"emberline/internal/peer/uplink"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// freeAddr has a port that is free for UDP too, as one that the system picks for TCP may not be.
func freeAddr(t *testing.T) string {
	var pool ports.Pool
	t.Cleanup(pool.Release)
	return must(pool.Take())
}

// answering serves a port, and passes on what comes of each connection.
func answering(t *testing.T, transport *Transport) (addr string, conns chan *Conn, errs chan error) {
	listener := must(Listen(freeAddr(t), ""))
	t.Cleanup(func() { listener.Close() })
	conns, errs = make(chan *Conn, 1), make(chan error, uplink.ConnsMax)
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			go func() {
				if conn, err := transport.Answer(context.Background(), raw); err != nil {
					errs <- err
				} else {
					conns <- conn
				}
			}()
		}
	}()
	return listener.Addr().String(), conns, errs
}

func TestOnlyASitesWayToAVoterIsPaced(t *testing.T) {
	authority := must(trust.NewAuthority())
	transport := func(role string) *Transport { return NewTransport(must(authority.Enrol(role, role)), Options{}) }
	for name, c := range map[string]struct {
		from, to     *Transport
		local, paced bool
	}{
		"a camp to a voter":      {transport(trust.Camp), transport(trust.Voter), false, true},
		"a laptop in the office": {transport(trust.Laptop), transport(trust.Voter), true, false},
		"a laptop to its server": {transport(trust.Laptop), transport(trust.Camp), false, false},
		"two voters":             {transport(trust.Voter), transport(trust.Voter), false, false},
	} {
		addr, conns, errs := answering(t, c.to)
		dialed, answered := must(c.from.Dial(t.Context(), addr, c.local)), <-conns
		sent := wire.Group(bytes.Repeat([]byte("backlog"), 500_000))
		go dialed.Send(dialed.Encode([]wire.Message{sent}))
		if got, _, err := answered.Receive(); err != nil || !bytes.Equal(got.(wire.Group), sent) {
			t.Errorf("%s: the message differs: %v", name, err)
		}
		if _, paced := answered.stream.(*uplink.Stream); paced != c.paced || answered.Version != dialed.Version || dialed.Version == 0 {
			t.Errorf("%s: paced is %v, at versions %d and %d", name, paced, dialed.Version, answered.Version)
		}
		for n := 1; c.paced && n < connsWanted; n++ {
			if err := <-errs; err != ErrJoined {
				t.Errorf("%s: a further connection gives %v", name, err)
			}
		}
		dialed.Close()
		answered.Close()
	}
}

func TestNobodyElseCanJoinAStreamEvenWithItsSecret(t *testing.T) {
	t.Parallel()
	authority := must(trust.NewAuthority())
	transport := func(name, role string) *Transport { return NewTransport(must(authority.Enrol(name, role)), Options{}) }
	voter := transport("voter", trust.Voter)
	addr, conns, errs := answering(t, voter)
	dialed := must(transport("camp", trust.Camp).Dial(t.Context(), addr, false))
	defer dialed.Close()
	defer (<-conns).Close()
	var name [16]byte
	for key := range voter.streams.Range {
		name = key.(streamKey).name
	}
	thief := transport("thief", trust.Laptop)
	conn := thief.secure(must(thief.connect(t.Context(), addr, false)), tls.Client, thief.outward)
	defer conn.Close()
	must(0, binary.Write(conn, binary.BigEndian, greeting{name, uplink.ReportsConn}))
	if err := <-errs; name == [16]byte{} || errors.Is(err, ErrJoined) {
		t.Error("the thief has joined")
	}
}

// linked returns both ends of a new link.
func linked(t *testing.T, from, to string, local bool) (dialed, answered *Conn) {
	authority := must(trust.NewAuthority())
	addr, conns, _ := answering(t, NewTransport(must(authority.Enrol(to, to)), Options{}))
	dialed, answered = must(NewTransport(must(authority.Enrol(from, from)), Options{}).Dial(t.Context(), addr, local)), <-conns
	t.Cleanup(func() {
		dialed.Close()
		answered.Close()
	})
	return dialed, answered
}

func TestABeaconReachesAHubThatHasYetToReadItsBacklog(t *testing.T) {
	hub, voter := linked(t, trust.Camp, trust.Voter, false)
	beacon := wire.Beacon{Term: 1, Count: 2, Commit: 3, Time: 4, Sealer: [8]byte{5}, Signature: [64]byte{6}}
	for _, m := range []wire.Message{wire.Group(make([]byte, 1<<20)), wire.Status{Beacon: &beacon}} {
		if err := voter.Send(voter.Encode([]wire.Message{m})); err != nil {
			t.Fatal(err)
		}
	}
	defer time.AfterFunc(time.Minute, func() { hub.Close() }).Stop()
	if got := hub.AwaitBeacon(); got == nil || *got != beacon {
		t.Errorf("got %v", got)
	}
}

// A beacon waits behind all that a hub has sent and its laptop has not read. The laptop reads fast at
// first, which makes the system's buffers grow.
func TestLittleWaitsBetweenNeighbours(t *testing.T) {
	const size, fast, waitingMax = 16 << 10, 4000, 512 << 10
	laptop, hub := linked(t, trust.Laptop, trust.Camp, true)
	laptop.SetNear()
	hub.SetNear()
	var sent atomic.Int64
	go func() {
		for hub.Send(hub.Encode([]wire.Message{wire.Group(make([]byte, size))})) == nil {
			sent.Add(size)
		}
	}()
	for n := range int64(fast + 20) {
		if _, _, err := laptop.Receive(); err != nil {
			t.Fatal(err)
		}
		if n >= fast {
			time.Sleep(10 * time.Millisecond)
		}
		if waiting := sent.Load() - n*size; waiting > waitingMax {
			t.Fatalf("%d bytes are waiting", waiting)
		}
	}
}
