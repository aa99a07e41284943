package node

import (
	"slices"

	"emberline/internal/auth"
	"emberline/internal/replica"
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

// Knows reports whether a replica has this name, and is not known to be revoked.
func (n *Node) Knows(name string) bool {
	return slices.ContainsFunc(n.Keys(), func(k replica.KeyStatus) bool { return k.Name == name && !k.Revoked })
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
