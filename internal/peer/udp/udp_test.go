package udp

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/trust"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A rig is a voter's port, behind a router that a test can tamper with.
type rig struct {
	*Listener
	conns  chan *Conn
	client *tls.Config

	front *net.UDPConn
	drops func(up bool) bool
	mu    sync.Mutex
	ports map[netip.AddrPort]net.Conn

	onlyAcks atomic.Bool // longer packets are lost on the way up
}

func newRig(t *testing.T, drops func(up bool) bool) *rig {
	authority := must(trust.NewAuthority())
	server, client := must(authority.Enrol("voter", trust.Voter)).ServerTLS(), must(authority.Enrol("camp", trust.Camp)).ClientTLS()
	r := &rig{
		Listener: must(Listen("127.0.0.1:0", server, new(Rates))), conns: make(chan *Conn, 1), client: client,
		front: must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})), drops: drops, ports: map[netip.AddrPort]net.Conn{},
	}
	go r.Serve(t.Context(), func(c *Conn) { r.conns <- c })
	go r.route()
	t.Cleanup(func() {
		r.front.Close()
		r.forgetPorts()
	})
	return r
}

func (r *rig) route() {
	packet := make([]byte, packetMax)
	for n, from, err := r.front.ReadFromUDPAddrPort(packet); err == nil; n, from, err = r.front.ReadFromUDPAddrPort(packet) {
		r.mu.Lock()
		if r.ports[from] == nil {
			r.ports[from] = must(net.Dial("udp", r.listener.Addr().String()))
			go r.routeBack(r.ports[from], from)
		}
		if (n < 60 || !r.onlyAcks.Load()) && !r.drops(true) {
			r.ports[from].Write(packet[:n])
		}
		r.mu.Unlock()
	}
}

func (r *rig) routeBack(port net.Conn, to netip.AddrPort) {
	packet := make([]byte, packetMax)
	for n, err := port.Read(packet); err == nil; n, err = port.Read(packet) {
		if !r.drops(false) {
			r.front.WriteToUDPAddrPort(packet[:n], to)
		}
	}
}

func (r *rig) forgetPorts() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, port := range r.ports {
		port.Close()
	}
	clear(r.ports)
}

func (r *rig) dial(t *testing.T, rates *Rates) *Attempt {
	socket := func(context.Context) (net.Conn, error) { return net.Dial("udp", r.front.LocalAddr().String()) }
	a := Dialer{socket, r.client, rates}.Dial(t.Context(), time.Microsecond)
	t.Cleanup(a.Abandon)
	return a
}

// echo sends bytes up and back, and returns the voter's end.
func (r *rig) echo(t *testing.T, site, voter *Conn, size int) *Conn {
	t.Helper()
	sent, got := make([]byte, size), make([]byte, size)
	rand.Read(sent)
	if must(site.Write(sent)); voter == nil {
		voter = <-r.conns
	}
	must(io.CopyN(voter, voter, int64(size)))
	if must(io.ReadFull(site, got)); !bytes.Equal(got, sent) {
		t.Fatal("the bytes differ")
	}
	return voter
}

func dropsNothing(bool) bool { return false }

func TestBytesArriveThroughLossAndANewPort(t *testing.T) {
	t.Parallel()
	var count atomic.Int64
	r := newRig(t, func(bool) bool { return count.Add(1)%29 == 0 })
	site := must(r.dial(t, new(Rates)).Await())
	voter := r.echo(t, site, nil, 200_000)
	r.forgetPorts()
	r.echo(t, site, voter, 10_000)
	moved := time.Now()
	if r.echo(t, site, voter, 100_000); voter.Unanswered() > time.Since(moved) {
		t.Error("the voter has lost its congestion control")
	}
	site.Close()
	if _, err := site.Write([]byte{1}); err == nil {
		t.Error("a closed connection takes bytes")
	}
}

// A site whose window is full acknowledges the challenge of its new port at once, and answers it later. The library
// repeats neither, so a voter that waited for that answer would never speak again.
func TestANewPortIsFollowedThoughOnlyAcknowledgementsGetThroughAtFirst(t *testing.T) {
	t.Parallel()
	var moved atomic.Bool
	var r *rig
	r = newRig(t, func(up bool) bool {
		if up && moved.Swap(false) {
			r.onlyAcks.Store(true)
			time.AfterFunc(2*time.Second, func() { r.onlyAcks.Store(false) })
		}
		return false
	})
	site := must(r.dial(t, new(Rates)).Await())
	voter := r.echo(t, site, nil, 10_000)
	r.forgetPorts()
	moved.Store(true)
	r.echo(t, site, voter, 500_000)
}

func TestAConnectionOpensAtTheRememberedRate(t *testing.T) {
	t.Parallel()
	var rates Rates
	rates.keep("", 48_000, time.Microsecond, time.Now())
	if got := must(newRig(t, dropsNothing).dial(t, &rates).Await()).control.carriedIn(time.Second); got != 48_000 {
		t.Errorf("it opens at %d", got)
	}
}

func TestAStandbyOpensAtTheRateThatItsSiteHasLatelyHad(t *testing.T) {
	t.Parallel()
	var rates Rates
	r := newRig(t, dropsNothing)
	site := must(r.dial(t, &rates).Await())
	voter := r.echo(t, site, nil, 10)
	for voter.control.carriedIn(time.Second) < 900_000 && !t.Failed() {
		rates.noteArrival(new(Conn), 900_000, time.Now())
		r.echo(t, site, voter, 10)
		time.Sleep(50 * time.Millisecond)
		if voter.meter.began.Add(time.Minute).Before(time.Now()) {
			t.Errorf("the voter expects %d bytes a second", voter.control.carriedIn(time.Second))
		}
	}
	if _, ok := rates.hintFor(site, time.Now().Add(2*peakFor)); ok {
		t.Error("an idle link goes on hinting")
	}
}

func TestARateIsRememberedOnlyForItsPath(t *testing.T) {
	var rates Rates
	const ms = time.Millisecond
	now := time.Now()
	rates.keep("camp", 1, 600*ms, now)
	for _, c := range []struct {
		key              string
		roundTrip, after time.Duration
		want             bool
	}{
		{"camp", 700 * ms, 36 * time.Hour, true}, {"another", 600 * ms, 0, false},
		{"camp", 50 * ms, 0, false}, {"camp", 1000 * ms, 0, false}, {"camp", 600 * ms, 2 * rememberFor, false},
	} {
		if _, ok := rates.recall(c.key, c.roundTrip, now.Add(c.after)); ok != c.want {
			t.Errorf("%+v: got %v", c, ok)
		}
	}
}

func TestAStrangerGetsNoConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, dropsNothing)
	r.client = must(must(trust.NewAuthority()).Enrol("camp", trust.Camp)).ClientTLS()
	r.client.VerifyConnection = nil
	if conn, err := r.dial(t, new(Rates)).Await(); err == nil {
		conn.Write([]byte("hello"))
		if _, err := conn.Read(make([]byte, 1)); err == nil || len(r.conns) > 0 {
			t.Error("it was admitted")
		}
	}
}

func TestUnfinishedHandshakesAreBoundedAndKeepNobodyOut(t *testing.T) {
	var deaf atomic.Bool
	deaf.Store(true)
	r := newRig(t, func(up bool) bool { return !up && deaf.Load() })
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc + m.StackInuse)
	}
	before := heap()
	for range 3 * pendingMax {
		r.dial(t, new(Rates)).Abandon()
	}
	grown := heap() - before
	if t.Logf("%d are pending, in %d KB", len(r.pending), grown>>10); len(r.pending) > pendingMax/2 || grown > 16<<20 {
		t.Error("that is too much")
	}
	deaf.Store(false)
	r.echo(t, must(r.dial(t, new(Rates)).Await()), nil, 100)
}
