package peer

import (
	"time"

	"golang.org/x/sys/unix"
)

// unsentMax keeps what is not yet on the wire in the log rather than in the kernel, where
// it could be neither overtaken by a heartbeat nor packed with what comes after it.
const unsentMax = 64 << 10

// tune ignores failures: the link works without these settings.
func tune(fd uintptr, congestion string) {
	if congestion != SystemCongestion {
		setCongestion(fd, congestion)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentMax)
	}
}

func setCongestion(fd uintptr, name string) {
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

func congestionOf(fd uintptr) string {
	name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return name
}

func pathOf(fd uintptr) path {
	const (
		stateOpen       = 0 // TCP_CA_Open: no loss is being repaired
		measuringWindow = 4 // packets, while BBR measures the round trip
	)
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return path{}
	}
	return path{
		least: time.Duration(info.Min_rtt) * time.Microsecond, present: time.Duration(info.Rtt) * time.Microsecond,
		unsent: int(info.Notsent_bytes), narrowed: info.Ca_state != stateOpen || info.Snd_cwnd <= measuringWindow,
	}
}
