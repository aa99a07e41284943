package peer

import (
	"bytes"
	"net"
	"testing"
	"time"

	"emberline/internal/lab/link"
	"emberline/internal/peer/udp"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// farApart returns transports that take loopback for a long path.
func farApart(o Options) (camp, voter *Transport) {
	authority := must(trust.NewAuthority())
	camp, voter = NewTransport(must(authority.Enrol("camp", trust.Camp)), o), NewTransport(must(authority.Enrol("voter", trust.Voter)), Options{})
	camp.quic.roundTripMin = 0
	return camp, voter
}

func exchange(t *testing.T, a, b *Conn) {
	t.Helper()
	sent := wire.Group(bytes.Repeat([]byte("backlog"), 50_000))
	for from, to := range map[*Conn]*Conn{a: b, b: a} {
		must(0, from.Send(from.Encode([]wire.Message{sent})))
		if got, _, err := to.Receive(); err != nil || !bytes.Equal(got.(wire.Group), sent) {
			t.Fatalf("the message differs: %v", err)
		}
	}
}

func answerQUIC(t *testing.T, voter *Transport, addr string, conns chan<- *Conn) {
	go voter.serveQUIC(t.Context(), must(udp.Listen(addr, voter.server, &voter.quic.rates)), func(c *Conn) { conns <- c })
}

func TestALinkMovesToQUIC(t *testing.T) {
	t.Parallel()
	camp, voter := farApart(Options{})
	addr, conns, _ := answering(t, voter)
	answerQUIC(t, voter, addr, conns)
	dialed, answered := must(camp.Dial(t.Context(), addr, false)), <-conns
	defer dialed.Close()
	for giveUp := time.Now().Add(time.Minute); !dialed.OnQUIC() || !answered.OnQUIC(); exchange(t, dialed, answered) {
		if time.Now().After(giveUp) {
			t.Fatal("it is still on TCP")
		}
	}
	for range 15 { // more than a stream may hold unreported
		exchange(t, dialed, answered)
	}
	answered.Close()
	if _, _, err := dialed.Receive(); err == nil {
		t.Error("the link outlives its other end")
	}
}

func TestALinkKeepsToTCPWhereUDPIsBlockedOrNotWanted(t *testing.T) {
	t.Parallel()
	network := link.New()
	defer network.Close()
	proxy := must(network.AddSite("site", link.Camp, link.Profile{NoUDP: true}))
	must(network.AddSite("office", link.Office, link.Profile{}))
	for options, tries := range map[Options]bool{{}: true, {TCPOnly: true}: false, {Proxy: proxy}: false} {
		camp, voter := farApart(options)
		addr, conns, _ := answering(t, voter)
		must(0, network.Place(addr, "office"))
		silent := must(net.ListenPacket("udp", addr))
		dialed, answered := must(camp.Dial(t.Context(), addr, false)), <-conns
		exchange(t, dialed, answered)
		silent.SetReadDeadline(time.Now().Add(time.Second))
		if _, _, err := silent.ReadFrom(make([]byte, 2000)); (err == nil) != tries || dialed.OnQUIC() {
			t.Errorf("%+v: reading the UDP port gives %v", options, err)
		}
		silent.Close()
		dialed.Close()
		answered.Close()
	}
}

func TestQUICIsPausedWhileItKeepsFallingSilent(t *testing.T) {
	var q quicUse
	now := time.Now()
	for range silentEndsMax {
		if q.paused(now) {
			t.Fatal("it is paused too soon")
		}
		opened := now.Add(time.Second)
		now = opened.Add(8 * time.Second)
		q.fellSilent(opened, now)
		q.fellSilent(opened, now) // its standby
	}
	if !q.paused(now) || q.paused(now.Add(quicPause)) {
		t.Error("the pause doesn't begin, or doesn't end")
	}
}

func TestCutsDoNotPauseQUIC(t *testing.T) {
	for cut, paused := range map[time.Duration]bool{time.Second: true, 20 * time.Second: false} {
		var q quicUse
		now := time.Now()
		for range silentEndsMax {
			q.fellSilent(now, now.Add(10*time.Second))
			now = now.Add(10*time.Second + cut)
			q.reached(now)
		}
		if q.paused(now) != paused {
			t.Errorf("TCP was answered %v after each silence, and paused is %v", cut, !paused)
		}
	}
}
