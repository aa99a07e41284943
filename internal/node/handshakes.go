package node

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// handshakesMax bounds the connections whose peers have yet to prove who they are.
	handshakesMax = 1024
	// handshakeUsual is more than one takes over any satellite.
	handshakeUsual = 4 * time.Second
)

// handshakes are those connections. When there are too many, the address that has the most loses its
// oldest, so strangers who hold connections open push out only each other.
//
// But a newcomer that has no better claim is turned away, unless the oldest is overdue. When thousands of
// sites dial at once, each would otherwise push out one that is about to end, and none might.
type handshakes struct {
	mu    sync.Mutex
	open  []*handshake    // the oldest first
	count map[string]*int // by address
}

type handshake struct {
	conn    net.Conn
	address string
	count   *int
	began   time.Time
}

// begin reports false if it has closed the connection.
func (h *handshakes) begin(conn net.Conn, now time.Time) bool {
	address, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.count == nil {
		h.count = map[string]*int{}
	}
	count := cmp.Or(h.count[address], new(int))
	h.open, h.count[address] = append(h.open, &handshake{conn, address, count, now}), count
	if *count++; len(h.open) <= handshakesMax {
		return true
	}
	loser := slices.MaxFunc(h.open, func(a, b *handshake) int { return *a.count - *b.count })
	if *count >= *loser.count && now.Sub(loser.began) < handshakeUsual {
		loser = h.open[handshakesMax]
	}
	h.remove(loser.conn)
	loser.conn.Close()
	return loser.conn != conn
}

func (h *handshakes) end(conn net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.remove(conn)
}

func (h *handshakes) remove(conn net.Conn) {
	i := slices.IndexFunc(h.open, func(o *handshake) bool { return o.conn == conn })
	if i < 0 {
		return
	}
	if *h.open[i].count--; *h.open[i].count == 0 {
		delete(h.count, h.open[i].address)
	}
	h.open = slices.Delete(h.open, i, i+1)
}
