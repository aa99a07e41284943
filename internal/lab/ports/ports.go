// Package ports gives out loopback ports that nothing else on the machine takes, for TCP or for UDP.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

// Replicas keep their ports while they are dead, so the ports must be ones that
// nobody else takes meanwhile. They lie below the usual ephemeral ranges,
// and come in blocks: a lab owns a block by listening on its first port.
const (
	portFirst     = 10240
	portEnd       = 32768
	portsPerBlock = 64
	portBlocks    = (portEnd - portFirst) / portsPerBlock
)

// A Pool gives out loopback addresses for replicas. The zero value is ready to use.
type Pool struct {
	guards    []net.Listener
	next, end int // what is left of the newest block
}

// Take returns a free loopback address that no other lab will use until Release.
func (p *Pool) Take() (string, error) {
	for {
		if p.next == p.end {
			if err := p.claimBlock(); err != nil {
				return "", err
			}
		}
		addr := loopback(p.next)
		p.next++
		if probe, err := net.Listen("tcp", addr); err == nil {
			return addr, probe.Close()
		}
	}
}

func (p *Pool) claimBlock() error {
	for _, first := range blocksToTry(ephemeralPorts()) {
		if guard, err := net.Listen("tcp", loopback(first)); err == nil {
			p.guards = append(p.guards, guard)
			p.next, p.end = first+1, first+portsPerBlock
			return nil
		}
	}
	return errors.New("no loopback ports are left; stop another lab")
}

// blocksToTry shuffles the blocks' first ports. Blocks that touch the ephemeral range
// come last, since any outgoing connection may be given a dead replica's port there.
func blocksToTry(ephemeralLow, ephemeralHigh int) []int {
	var safe, risky []int
	for _, block := range rand.Perm(portBlocks) {
		first := portFirst + block*portsPerBlock
		if first+portsPerBlock <= ephemeralLow || first > ephemeralHigh {
			safe = append(safe, first)
		} else {
			risky = append(risky, first)
		}
	}
	return append(safe, risky...)
}

// ephemeralPorts asks Linux, where the range is often changed. Elsewhere it returns IANA's.
func ephemeralPorts() (low, high int) {
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		if _, err := fmt.Sscan(string(text), &low, &high); err == nil {
			return low, high
		}
	}
	return 49152, 65535
}

// Release gives all the addresses back.
func (p *Pool) Release() {
	for _, guard := range p.guards {
		guard.Close()
	}
	*p = Pool{}
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
