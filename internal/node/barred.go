package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"emberline/internal/peer"
	"emberline/internal/replica"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

const (
	// turnAwayLinger lets a refusal arrive before the reset that closing may cause.
	turnAwayLinger = 500 * time.Millisecond
	// turnedAwayMemory outlasts the longest pause between dials.
	turnedAwayMemory = 2 * time.Minute
)

var errTurnedAway = errors.New("it says that this replica has been revoked")

// A turnedAway is a peer's word that this replica has been revoked. Any peer can say so,
// so it decides nothing, and unless it is a voter's it only explains why nothing commits.
type turnedAway struct {
	by    string
	voter bool
	at    time.Time
}

func (t *turnedAway) recent() bool { return t != nil && time.Since(t.at) < turnedAwayMemory }

// noteReception keeps track of whether peers let this replica in, and fails if this one doesn't.
func (sh *shell) noteReception(conn *peer.Conn, m wire.Message) error {
	voter := conn.Role == wire.Voter
	switch m.(type) {
	case wire.Revoked:
		if last := sh.turnedAway.Load(); voter || !last.recent() || !last.voter {
			sh.turnedAway.Store(&turnedAway{conn.Name, voter, time.Now()})
		}
		return errTurnedAway
	case wire.Hello, wire.Answer:
		if voter {
			sh.turnedAway.Store(nil)
		}
	}
	return nil
}

// Barred returns whom the replica shuts out. It takes no lock.
func (n *Node) Barred() *replica.Barred { return n.shell.Load().barred.Load() }

// Keys lists the replicas that this one knows of.
func (n *Node) Keys() []replica.KeyStatus {
	sh := n.shell.Load()
	sh.mu.Lock()
	defer sh.mu.Unlock()
	return sh.replica.Keys()
}

// Knows reports whether a replica has this name, and is not known to be revoked.
func (n *Node) Knows(name string) bool {
	return slices.ContainsFunc(n.Keys(), func(k replica.KeyStatus) bool { return k.Name == name && !k.Revoked })
}

// Enrolled notes a key that has just been certified here.
func (n *Node) Enrolled(h trust.Holder) {
	sh := n.shell.Load()
	sh.tell(func() { sh.replica.Meet(keyOf(h)) })
	sh.flushTail.raise()
}

// keyOf takes a holder whose chain has been checked, and whose role is therefore valid.
func keyOf(h trust.Holder) replica.Key {
	role, _ := wire.ParseRole(h.Role)
	return replica.Key{Name: h.Name, Role: role, Credential: h.Credential}
}

func keyOfPeer(conn *peer.Conn) replica.Key {
	return replica.Key{Name: conn.Name, Role: conn.Role, Credential: conn.Credential}
}

// shutsOut must be called under the lock.
func (sh *shell) shutsOut(k replica.Key) bool { return sh.replica.Barred().Replica(k) }

// bar takes a change of whom to shut out, and drops the links to them.
func (sh *shell) bar(barred *replica.Barred) {
	sh.barred.Store(barred)
	for _, l := range sh.links {
		if sh.shutsOut(keyOfPeer(l.conn)) {
			sh.cfg.Log.Warn("dropping a link to a revoked replica", "peer", l.conn.Name, "key", l.conn.Credential.ID)
			sh.replica.Close(l.Link) // it ignores whatever is still on its way
			l.conn.Close()
		}
	}
}

// turnAway tells a revoked peer why it gets no link. It reads nothing of what the peer sends.
func (sh *shell) turnAway(conn *peer.Conn) {
	sh.cfg.Log.Debug("turned a revoked replica away", "peer", conn.Name, "key", conn.Credential.ID)
	if conn.Send(conn.Encode([]wire.Message{wire.Revoked{}})) == nil {
		select {
		case <-time.After(turnAwayLinger):
		case <-sh.ctx.Done():
		}
	}
}

// refuseFile keeps out what a revoked replica has signed.
func (sh *shell) refuseFile(h trust.Holder) error {
	return sh.do(func() error {
		if sh.shutsOut(keyOf(h)) {
			return fmt.Errorf("%w: %s, which wrote it, has been revoked (key %s)", replica.ErrCarry, h.Name, h.Credential.ID)
		}
		return nil
	})
}

// explainRevoked tells a revoked replica's users what is wrong. It must be called under the lock.
func (sh *shell) explainRevoked(s *replica.Status) {
	const remedy = "its writes will be rejected; keep its data folder, and enrol it again"
	switch t := sh.turnedAway.Load(); {
	case sh.replica.Barred().Revoked(keyOf(sh.cfg.Identity.Self())):
		s.Revoked, s.Stalled = true, "this replica has been revoked, and "+remedy
	case t.recent() && (t.voter || s.Stalled != ""):
		s.Revoked, s.Stalled = true, fmt.Sprintf("%s says that this replica has been revoked; if so, %s", t.by, remedy)
	}
}
