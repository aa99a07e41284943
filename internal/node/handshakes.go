package node

import (
	"net"
	"slices"
	"sync"
)

// handshakesMax bounds the connections whose peers have yet to prove who they are.
const handshakesMax = 1024

// handshakes are those connections. When there are too many, the address that has the most loses its
// oldest, so strangers who hold connections open push out only each other.
type handshakes struct {
	mu    sync.Mutex
	open  []handshake    // the oldest first
	count map[string]int // by address
}

type handshake struct {
	conn    net.Conn
	address string
}

func (h *handshakes) begin(conn net.Conn) {
	address, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.count == nil {
		h.count = map[string]int{}
	}
	h.open = append(h.open, handshake{conn, address})
	if h.count[address]++; len(h.open) > handshakesMax {
		loser := slices.MaxFunc(h.open, func(a, b handshake) int { return h.count[a.address] - h.count[b.address] })
		h.remove(loser.conn)
		loser.conn.Close()
	}
}

func (h *handshakes) end(conn net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.remove(conn)
}

func (h *handshakes) remove(conn net.Conn) {
	i := slices.IndexFunc(h.open, func(o handshake) bool { return o.conn == conn })
	if i < 0 {
		return
	}
	address := h.open[i].address
	if h.count[address]--; h.count[address] == 0 {
		delete(h.count, address)
	}
	h.open = slices.Delete(h.open, i, i+1)
}
