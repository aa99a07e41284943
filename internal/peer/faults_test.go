package peer

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"emberline/internal/lab/link"
	"emberline/internal/wire"
)

var satellite = link.Profile{RoundTrip: 100 * time.Millisecond, UpBits: 2e6, DownBits: 4e6}

// A farLink is a camp and a voter on the lab's emulated network.
type farLink struct {
	*link.Network
	camp  *Transport
	addr  string
	conns chan *Conn
}

func newFarLink(t *testing.T, p link.Profile) farLink {
	l := farLink{Network: link.New()}
	t.Cleanup(l.Close)
	must(l.AddSite("office", link.Office, link.Profile{}))
	var voter *Transport
	l.camp, voter = farApart(Options{Proxy: must(l.AddSite("camp", link.Camp, p))})
	l.addr, l.conns, _ = answering(t, voter)
	answerQUIC(t, voter, l.addr, l.conns)
	must(0, l.Place(l.addr, "office"))
	return l
}

func (l farLink) become(change func(*link.Profile)) {
	p := satellite
	change(&p)
	must(0, l.SetProfile("camp", p))
}

// flood fills one direction until the link ends. The count is of the messages that have come whole and in order.
func flood(from, to *Conn) (count *atomic.Uint64, ended <-chan error) {
	message := func(n uint64) wire.Group {
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], n)
		m := make(wire.Group, 5000)
		rand.NewChaCha8(seed).Read(m)
		return m
	}
	go func() {
		for n := uint64(0); from.Send(from.Encode([]wire.Message{message(n)})) == nil; n++ {
		}
	}()
	count, failure := new(atomic.Uint64), make(chan error, 1)
	go func() {
		m, _, err := to.Receive()
		for ; err == nil && bytes.Equal(m.(wire.Group), message(count.Load())); m, _, err = to.Receive() {
			count.Add(1)
		}
		failure <- err // which is nil for a wrong message
	}()
	return count, failure
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("waited in vain for", what)
		}
	}
}

func TestAFullLinkOnQUICOutlastsFaults(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*testing.T, farLink){
		"a cut":          func(_ *testing.T, l farLink) { l.Cut("camp") },
		"a cut upward":   func(_ *testing.T, l farLink) { l.CutOneWay("camp", true) },
		"a cut downward": func(_ *testing.T, l farLink) { l.CutOneWay("camp", false) },
		"heavy loss":     func(_ *testing.T, l farLink) { l.become(func(p *link.Profile) { p.LossPercent = 25 }) },
		"a slower link":  func(_ *testing.T, l farLink) { l.become(func(p *link.Profile) { p.UpBits, p.DownBits = 64e3, 64e3 }) },
		"a longer path":  func(_ *testing.T, l farLink) { l.become(func(p *link.Profile) { p.RoundTrip *= 8 }) },
		"no UDP":         func(_ *testing.T, l farLink) { l.become(func(p *link.Profile) { p.NoUDP = true }) },
		"a rival": func(t *testing.T, l farLink) {
			dialed, answered := must(l.camp.Dial(t.Context(), l.addr, false)), <-l.conns
			flood(dialed, answered)
			flood(answered, dialed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newFarLink(t, satellite)
			dialed, answered := must(l.camp.DialEagerly(t.Context(), l.addr)), <-l.conns
			up, upEnded := flood(dialed, answered)
			down, downEnded := flood(answered, dialed)
			flows := func(when string) {
				wasUp, wasDown := up.Load(), down.Load()
				eventually(t, "messages "+when, func() bool {
					return up.Load() > wasUp+100 && down.Load() > wasDown+100 && dialed.OnQUIC() && answered.OnQUIC() || len(upEnded)+len(downEnded) > 0
				})
			}
			flows("before it")
			fault(t, l)
			time.Sleep(2 * time.Second)
			l.Heal("camp")
			l.become(func(*link.Profile) {})
			if flows("after it"); len(upEnded)+len(downEnded) > 0 {
				t.Error("the link has ended, or has brought a wrong message")
			}
		})
	}
}

func TestALinkWhoseUDPIsBlockedMidwayEndsAndTheNextIsOnTCP(t *testing.T) {
	t.Parallel()
	l := newFarLink(t, satellite)
	dialed, answered := must(l.camp.DialEagerly(t.Context(), l.addr)), <-l.conns
	eventually(t, "QUIC", func() bool { return dialed.OnQUIC() && answered.OnQUIC() })
	flood(dialed, answered)
	_, ended := flood(answered, dialed)
	l.become(func(p *link.Profile) { p.NoUDP = true })
	if dialed.SetSilence(time.Second); <-ended == nil {
		t.Fatal("a message was wrong")
	}
	dialed.Close()
	l.camp.quic.reached(time.Time{}) // so that the dial is eager again
	dialed, answered = must(l.camp.DialEagerly(t.Context(), l.addr)), <-l.conns
	exchange(t, dialed, answered)
}

// The voter's TCP port takes the connection, and never answers TLS.
func TestAnEagerDialNeedsNoSecondRoundTrip(t *testing.T) {
	t.Parallel()
	camp, voter := farApart(Options{})
	mute, conns := must(net.Listen("tcp", freeAddr(t))), make(chan *Conn, 1)
	defer mute.Close()
	answerQUIC(t, voter, mute.Addr().String(), conns)
	exchange(t, must(camp.DialEagerly(t.Context(), mute.Addr().String())), <-conns)
}

// A voter that is down answers nothing, and the uplink is paid for by the byte.
func TestAnEagerDialThatNobodyAnswersSendsOneGreeting(t *testing.T) {
	t.Parallel()
	l := newFarLink(t, satellite)
	l.Cut("office")
	if _, err := l.camp.DialEagerly(t.Context(), l.addr); err == nil {
		t.Fatal("it was answered")
	}
	if up, _, _ := l.Traffic("camp"); up < 2000 || up > 3000 {
		t.Errorf("it sent %d bytes", up)
	}
}

func TestADatagramNamesItsAddressToAProxy(t *testing.T) {
	for addr, want := range map[string]string{
		"10.0.0.1:258": "\x01\x0a\x00\x00\x01\x01\x02", "hq:258": "\x03\x02hq\x01\x02", "[::1]:258": "\x04" + string(net.IPv6loopback) + "\x01\x02",
	} {
		if got := must(socksHeader(addr)); string(got) != "\x00\x00\x00"+want || socksAddrEnd(append(got, "data"...)) != len(got) {
			t.Errorf("%s: got %q", addr, got)
		}
	}
}

func TestADialOutlastsASlowPath(t *testing.T) {
	t.Parallel()
	camp, voter := farApart(Options{TCPOnly: true})
	addr, conns, _ := answering(t, voter)
	camp.dialer.Control = func(string, string, syscall.RawConn) error {
		time.Sleep(connectMax + 100*time.Millisecond)
		return nil
	}
	dialed, err := camp.Dial(t.Context(), addr, false)
	if err != nil {
		t.Fatal(err)
	}
	exchange(t, dialed, <-conns)
}

func TestUnansweredGreetingsLeaveASlowUplinkRoom(t *testing.T) {
	const greetingBits, uplinkBits, seconds = 2600 * 8, 32_000, 120
	var q quicUse
	sent, began := 0, time.Now()
	for dial := range 5 * seconds {
		if q.mayGreet(began.Add(time.Duration(dial) * time.Second / 5)) {
			sent += greetingBits
		}
	}
	if sent == 0 || sent > uplinkBits*seconds/2 {
		t.Errorf("they take %d bit/s", sent/seconds)
	}
}
