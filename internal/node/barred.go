package node

import (
	"context"

	"emberline/internal/auth"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// Barred returns whom the replica shuts out. It takes no lock.
func (n *Node) Barred() *auth.Barred { return n.shell.Load().barred.Load() }

// Keys lists the replicas that this one knows of.
func (n *Node) Keys() (keys []replica.KeyStatus) {
	n.shell.Load().look(func(r replica.Reporter) { keys = r.Keys() })
	return keys
}

// Names returns those of all the replicas that this one has heard of. Each says whether one that is not revoked has it.
func (n *Node) Names() (names map[string]bool) {
	n.shell.Load().look(func(r replica.Reporter) { names = r.Names() })
	return names
}

// HasBookings reports whether a name owns any.
func (n *Node) HasBookings(ctx context.Context, name string) (has bool, err error) {
	err = n.Read(ctx, new(session.Session), replica.Tentative, func(view state.Reader) {
		page, _ := view.Bookings(state.Filter{Labels: schema.Labels{Owner: name}, Window: schema.Window{End: schema.MinuteMax}}, paging.Cursor{}, 1)
		has = len(page) > 0
	})
	return has, err
}

// Members counts the replicas that this one keeps track of, or has enrolled and not seen since.
func (n *Node) Members() int {
	names := map[string]bool{}
	for _, r := range n.Replicas() {
		names[r.Name] = true
	}
	for _, k := range n.Keys() {
		if !k.Revoked {
			names[k.Name] = true
		}
	}
	return len(names)
}

// IsRevoked reports whether any revocation names a key.
func (n *Node) IsRevoked(key trust.KeyID) bool {
	var k auth.Key
	k.ID = key
	return n.Barred().Revoked(k)
}

// Enrolled notes a key that has just been certified here.
func (n *Node) Enrolled(h trust.Holder) {
	n.shell.Load().step(replica.Enrolled{Key: keyOf(h), Site: h.Site})
}

// keyOf takes a holder whose chain has been checked, and whose role is therefore valid.
func keyOf(h trust.Holder) auth.Key {
	role, _ := wire.ParseRole(h.Role)
	return auth.Key{Name: h.Name, Role: role, Credential: h.Credential}
}
