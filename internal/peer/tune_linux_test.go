package peer

import (
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestCongestionControl(t *testing.T) {
	setting, err := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	if err != nil {
		t.Skip(err)
	}
	system := strings.TrimSpace(string(setting))
	// Every kernel has Reno, and lets every user choose it.
	for asked, want := range map[string]string{"reno": "reno", SystemCongestion: system, "unheard-of": system} {
		listener, err := Listen("127.0.0.1:0", asked)
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		raw, err := listener.(*net.TCPListener).SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		var got string
		_ = raw.Control(func(fd uintptr) {
			got, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		})
		if got != want {
			t.Errorf("asked for %s: got %q (%v), want %q", asked, got, err, want)
		}
	}
}

// dialTuned returns a socket that a Transport could have dialed, and a way to look at it.
func dialTuned(t *testing.T, congestion string) (net.Conn, func(func(fd uintptr)) error) {
	listener := must(Listen("127.0.0.1:0", congestion))
	conn := must((&net.Dialer{Control: tuner(congestion)}).Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { _ = errors.Join(conn.Close(), listener.Close()) })
	return conn, must(conn.(*net.TCPConn).SyscallConn()).Control
}

func TestTheKernelTellsOfThePath(t *testing.T) {
	_, control := dialTuned(t, AutoCongestion)
	var p path
	if _ = control(func(fd uintptr) { p = pathOf(fd) }); p.least <= 0 || p.lengthened() || p.narrowed {
		t.Errorf("after a handshake the path is %+v", p)
	}
	if p.present = 2*p.least + 600*time.Millisecond; !p.lengthened() {
		t.Error("a fall back to a satellite goes unnoticed")
	}
}

func TestARestartLeavesASocketWithTheControlThatItHad(t *testing.T) {
	for _, congestion := range []string{AutoCongestion, SystemCongestion, reno} {
		conn, control := dialTuned(t, congestion)
		var before, after string
		_ = control(func(fd uintptr) { before = congestionOf(fd) })
		s, later := newStarter(conn, congestion), time.Now().Add(restartEvery)
		s.sending(1, later)
		_ = control(func(fd uintptr) { after = congestionOf(fd) })
		if restarted := s.startedAt.Equal(later); after != before || restarted != (congestion == AutoCongestion && before == bbr) {
			t.Errorf("%s: from %s to %s, restarted: %v", congestion, before, after, restarted)
		}
	}
}
