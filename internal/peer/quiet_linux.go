package peer

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A quietConn reads and writes without telling the scheduler that it may block, which
// a non-blocking socket never does. Each ordinary system call wakes the runtime's monitor
// thread, which then polls every 20 µs until the process is idle again. For a replica
// that wakes for every message, that was a sixth of its CPU time.
type quietConn struct {
	net.Conn
	raw syscall.RawConn
}

// quiet wraps conn if it is a plain socket.
func quiet(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &quietConn{conn, raw}
		}
	}
	return conn
}

func (c *quietConn) Read(p []byte) (int, error) {
	n, err := transfer(c.raw.Read, "read", unix.SYS_READ, p)
	if n == 0 && len(p) > 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *quietConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = transfer(c.raw.Write, "write", unix.SYS_WRITE, p[written:])
		written += n
	}
	return written, err
}

// transfer makes one read or write. whenReady does the waiting, and honours deadlines.
func transfer(whenReady func(func(fd uintptr) bool) error, name string, call uintptr, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := whenReady(func(fd uintptr) (done bool) {
		for {
			n, _, errno = unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
			if errno != unix.EINTR {
				return errno != unix.EAGAIN
			}
		}
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError(name, errno)
	}
	return int(n), nil
}
