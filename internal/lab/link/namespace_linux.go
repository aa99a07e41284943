package link

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const tunnelName = "uplink"

// A namespace is a network whose only ways out are a tunnel, which this process reads, and a cable
// to this process's own network. It has no name, and so ends with its last user.
type namespace struct {
	handle, tunnel *os.File
	enter          []string
	cable          string
}

func newNamespace(addr netip.Addr, congestion string, first bool) (ns namespace, err error) {
	if interfaces, err := net.Interfaces(); first && (err != nil || slices.ContainsFunc(interfaces, isInUse)) {
		return ns, errors.New("the lab needs a network of its own; put `unshare --net --map-root-user` before the command")
	}
	opened := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		opened <- ns.open()
	}()
	if err := <-opened; err != nil {
		ns.close()
		return ns, err
	}
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), ns.handle.Fd())
	ns.enter = []string{"nsenter", "--net=" + path}
	if congestion != "" {
		congestion = "congctl lock " + congestion
	}
	ns.cable = fmt.Sprint("site", addr.As4()[3])
	names := strings.NewReplacer("CABLE", ns.cable, "TUNNEL", tunnelName, "HOST", addr.String(), "LAB", labAddr.String())
	err = errors.Join(
		configure(nil, names.Replace(`link set lo up
			link add CABLE type veth peer name CABLE netns `+path+`
			addr add LAB peer HOST dev CABLE
			link set CABLE up`)),
		configure(ns.enter, names.Replace(`link set lo up
			addr add HOST peer LAB dev CABLE
			link set CABLE up
			link set TUNNEL txqueuelen 10000 up
			route add default dev TUNNEL src HOST `+congestion)),
	)
	if err != nil {
		ns.close()
	}
	return ns, err
}

func isInUse(i net.Interface) bool { return i.Flags&net.FlagUp != 0 && i.Flags&net.FlagLoopback == 0 }

// open makes the namespace, and visits it with the calling thread.
func (ns *namespace) open() (err error) {
	const own = "/proc/thread-self/ns/net"
	home, err := os.Open(own)
	if err != nil {
		return err
	}
	defer home.Close()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	defer func() { err = errors.Join(err, unix.Setns(int(home.Fd()), unix.CLONE_NEWNET)) }()
	if ns.handle, err = os.Open(own); err != nil {
		return err
	}
	if ns.tunnel, err = openTunnel(); err != nil {
		return err
	}
	// Or a returning camp would start from what TCP had learnt of the set-up's unlimited link.
	return os.WriteFile("/proc/sys/net/ipv4/tcp_no_metrics_save", []byte("1"), 0)
}

func openTunnel() (*os.File, error) {
	request, err := unix.NewIfreq(tunnelName)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("/dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(os.NewSyscallError("TUNSETIFF", err), unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), tunnelName), nil
}

// configure runs lines of ip(8).
func configure(enter []string, script string) error {
	line := slices.Concat(enter, []string{"ip", "-batch", "-"})
	cmd := exec.Command(line[0], line[1:]...)
	cmd.Stdin = strings.NewReader(script + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(line, " "), err, output)
	}
	return nil
}

func (ns namespace) close() {
	if ns.cable != "" {
		_ = configure(nil, "link del "+ns.cable) // the kernel would do it too late for the next lab
	}
	ns.tunnel.Close()
	ns.handle.Close()
}
