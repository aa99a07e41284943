package node

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"emberline/internal/peer"
)

// mismatches are the peers with which there has lately been no link version in common. They are
// kept only to tell people.
type mismatches struct {
	mu     sync.Mutex
	byPeer map[string]mismatch
}

type mismatch struct {
	text string
	at   time.Time
}

const (
	mismatchMemory = 2 * time.Minute // outlasts the longest pause between dials
	mismatchesMax  = 64
)

// note takes the error of a handshake, and logs a mismatch the first time that it is seen.
func (ms *mismatches) note(err error, log *slog.Logger) {
	e, ok := errors.AsType[*peer.VersionError](err)
	if !ok {
		return
	}
	ms.mu.Lock()
	defer ms.mu.Unlock()
	ms.expire()
	_, known := ms.byPeer[e.Peer]
	if !known && len(ms.byPeer) >= mismatchesMax {
		return
	}
	if !known {
		log.Warn("no link version in common", "peer", e.Peer, "err", e)
	}
	if ms.byPeer == nil {
		ms.byPeer = map[string]mismatch{}
	}
	ms.byPeer[e.Peer] = mismatch{e.Error(), time.Now()}
}

func (ms *mismatches) expire() {
	maps.DeleteFunc(ms.byPeer, func(_ string, m mismatch) bool { return time.Since(m.at) > mismatchMemory })
}

// forget is for a peer that has got a link after all.
func (ms *mismatches) forget(name string) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	delete(ms.byPeer, name)
}

// Mismatches explains each peer that has lately got no link for want of a common version.
func (n *Node) Mismatches() (texts []string) {
	ms := &n.shell.Load().mismatches
	ms.mu.Lock()
	defer ms.mu.Unlock()
	ms.expire()
	for _, name := range slices.Sorted(maps.Keys(ms.byPeer)) {
		texts = append(texts, ms.byPeer[name].text)
	}
	return texts
}
