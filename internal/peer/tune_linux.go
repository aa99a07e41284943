package peer

import "golang.org/x/sys/unix"

// unsentMax keeps what is not yet on the wire in the log rather than in the kernel, where
// it could be neither overtaken by a heartbeat nor packed with what comes after it.
const unsentMax = 64 << 10

// tune asks for BBR, which unlike CUBIC doesn't take a satellite's random loss for
// congestion. The link works without either setting, so failures are ignored.
func tune(fd uintptr) {
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentMax)
}
