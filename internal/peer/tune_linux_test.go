package peer

import (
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

func TestTheKernelTellsRoundTrips(t *testing.T) {
	listener, err := Listen("127.0.0.1:0", AutoCongestion)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var least, present time.Duration
	_ = newGearbox(conn, AutoCongestion).raw.Control(func(fd uintptr) { least, present = roundTrips(fd) })
	if least <= 0 || pathLengthened(least, present) {
		t.Errorf("after a handshake the least round trip is %v, and the present one %v", least, present)
	}
	if !pathLengthened(least, 2*least+600*time.Millisecond) {
		t.Error("a fall back to a satellite goes unnoticed")
	}
}
