//go:build !linux

package peer

import "net"

// quiet does nothing: only Linux has system calls that a program may make directly.
func quiet(conn net.Conn) net.Conn { return conn }
