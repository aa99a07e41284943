//go:build unix

package disk

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
)

func TestConnectionsLeaveDescriptorsForFiles(t *testing.T) {
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 128, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		defer l.Close()
		for sparing := SpareDescriptors(l); ; {
			conn, err := sparing.Accept()
			if err != nil {
				return
			}
			t.Cleanup(func() { conn.Close() })
			_, _ = conn.Write([]byte{1})
		}
	}()
	served := -1
	for ; err == nil; served++ {
		var conn net.Conn
		if conn, err = net.Dial("tcp", l.Addr().String()); err == nil {
			defer conn.Close()
			_, err = conn.Read(make([]byte, 1))
		}
	}
	if _, failed := os.ReadFile(os.DevNull); err != io.EOF || served == 0 || failed != nil {
		t.Errorf("after %d connections the next gives %v, and a file %v", served, err, failed)
	}
}
