package peer

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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
	voter := dialPreluded(t).voter
	voter.SetPeerKbit(10_000)
	if err := voter.Send(make([]byte, bulkBytesMin)); err != nil {
		t.Fatal(err)
	}
	gears := &voter.socket.gears
	var rate int
	_ = gears.raw.Control(func(fd uintptr) { rate = must(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)) })
	if rate != 1_187_500 || !gears.live {
		t.Errorf("the limit is %d bytes a second, and the gears are %+v", rate, gears)
	}

	gears.resentBefore-- // as if a packet had been lost
	if gears.sending(bulkBytesMin, time.Now()); gears.live {
		t.Error("a backlog stays on CUBIC after a loss")
	}
}
