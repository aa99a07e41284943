package peer

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"emberline/internal/trust"
	"emberline/internal/wire"
)

func TestALinkThatProvesNearIsNoLongerPaced(t *testing.T) {
	const bytesPerSecond = 220_000
	listener, err := Listen("127.0.0.1:0", AutoCongestion)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	transport := &Transport{paced: &net.Dialer{Control: tuner(AutoCongestion, bytesPerSecond)}}
	raw, pace, err := transport.connect(t.Context(), listener.Addr().String(), false)
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	conn := &Conn{socket: &socket{Conn: raw, pace: pace}, encoder: wire.NewEncoder()}
	for _, far := range []bool{true, false} {
		conn.SetFar(far)
		var rate int
		_ = pace.raw.Control(func(fd uintptr) { rate, err = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE) })
		if err != nil || (rate == bytesPerSecond) != far {
			t.Errorf("far %v: the limit is %d (%v)", far, rate, err)
		}
	}
}

func TestAPeersDownlinkPacesTheAnswerer(t *testing.T) {
	voter := answered(t)
	voter.SetPeerKbit(10_000)
	var rate int
	_ = voter.socket.Conn.(*quietConn).raw.Control(func(fd uintptr) {
		rate = must(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE))
	})
	if rate != 1_187_500 {
		t.Errorf("the limit is %d bytes a second", rate)
	}
}

// answered returns a voter's end of a connection that a camp has dialed.
func answered(t *testing.T) *Conn {
	authority := must(trust.NewAuthority())
	camp := NewTransport(must(authority.Enrol("camp", "camp")), Options{})
	voter := NewTransport(must(authority.Enrol("voter", "voter")), Options{})
	listener := must(Listen("127.0.0.1:0", ""))
	defer listener.Close()
	answer := make(chan *Conn)
	go func() { answer <- must(voter.Answer(t.Context(), must(listener.Accept()))) }()
	dialed, conn := must(camp.Dial(t.Context(), listener.Addr().String(), false)), <-answer
	t.Cleanup(func() {
		dialed.Close()
		conn.Close()
	})
	return conn
}
