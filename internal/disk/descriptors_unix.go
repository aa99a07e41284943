//go:build unix

package disk

import (
	"net"
	"syscall"
)

// descriptorsKept is more than a replica's two stores and its links need.
const descriptorsKept = 512

// SpareDescriptors returns a listener that hangs up on connections which would take the last file descriptors.
// A replica reads its disk under its lock, so it could not wait there for clients to leave.
func SpareDescriptors(l net.Listener) net.Listener { return sparingListener{l} }

type sparingListener struct{ net.Listener }

func (l sparingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !hasKeptDescriptor(conn) {
			return conn, err
		}
		conn.Close()
	}
}

// hasKeptDescriptor relies on the system giving out the lowest number that is free. The limit can change at any time.
func hasKeptDescriptor(conn net.Conn) (kept bool) {
	var limit syscall.Rlimit
	socket, ok := conn.(syscall.Conn)
	if !ok || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		most := uint64(limit.Cur)
		_ = raw.Control(func(fd uintptr) { kept = uint64(fd) >= most-min(descriptorsKept, most/2) }) // it fails only once closed
	}
	return kept
}
