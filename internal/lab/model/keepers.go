package model

import (
	"cmp"
	"fmt"
	"slices"

	"emberline/client"
)

// keepersMax is the limit that spec/holds.md gives.
const keepersMax = 1024

// A keeper is on a hold's list. The model works that out from what the writes say.
type keeper struct {
	client.Keeper
	asked bool
	since uint64 // the commit that named it, or asked it last
}

func (h *hold) keeper(name, key string) *keeper {
	for i := range h.keepers {
		if k := &h.keepers[i]; k.Replica == key && key != "" || k.Name == name && (k.Replica == "" || key == "") {
			return k
		}
	}
	return nil
}

func (m *Model) isLost(k keeper) bool {
	return m.isRevoked(client.Author{Replica: k.Replica, ReplicaIssuer: k.ReplicaIssuer})
}

// enlist puts replicas on the list, in the place of any entries that they have.
func (m *Model) enlist(h *hold, named []client.Keeper, server, asked bool) {
	for _, n := range named {
		k := keeper{client.Keeper{Name: n.Name, Replica: n.Replica, ReplicaIssuer: n.ReplicaIssuer, Server: server}, asked, m.commit}
		if old := h.keeper(n.Name, n.Replica); old != nil {
			*old = k
		} else {
			h.keepers = append(h.keepers, k)
		}
		m.changedKeepers = append(m.changedKeepers, k.Keeper)
	}
}

// calledBy returns the laptops that a server's call asks: those that it names, and any on the list that were not asked yet.
func (h *hold) calledBy(said *client.Keeping) (called []client.Keeper) {
	for _, n := range said.Named {
		if k := h.keeper(n.Name, n.Replica); k == nil || !k.Server && k.asked {
			called = append(called, n)
		}
	}
	for _, k := range h.keepers {
		if !k.asked {
			called = append(called, k.Keeper)
		}
	}
	return called
}

// act takes a keeper's write. The hold is stood down by the last answer that it waits for, and by no other.
func (m *Model) act(h *hold, e *client.Entry) verdict {
	act, by, said := e.Write.SwitchHold.Act, authorOf(e), cmp.Or(e.Keeping, new(client.Keeping))
	own := h.keeper(by.Name, by.Replica)
	if !m.mayAct(h, own, e, said) {
		return rejected(client.Changed)
	}
	var named []client.Keeper
	if act == "join" {
		named = []client.Keeper{{Name: by.Name, Replica: by.Replica, ReplicaIssuer: by.ReplicaIssuer}}
	} else if act != "leave" && own.Server {
		named = h.calledBy(said)
	}
	awaited := func(k keeper) bool { return k != *own && !k.Answered && !m.isLost(k) }
	if act == "answer" && len(named) == 0 && !slices.ContainsFunc(h.keepers, awaited) {
		m.flip(h, e)
		return verdict{outcome: client.Applied}
	}
	otherServer := func(k keeper) bool { return k != *own && k.Server && !m.isLost(k) }
	changesOwn := act == "answer" || act == "leave" || act == "call" && !own.Answered && slices.ContainsFunc(h.keepers, otherServer)
	room := keepersMax - len(h.keepers) - len(named)
	if (room < 0 || room == 0 && changesOwn) && slices.ContainsFunc(named, func(n client.Keeper) bool { return h.keeper(n.Name, n.Replica) == nil }) {
		return rejected("too_many")
	}
	m.enlist(h, named, act == "join" && said.Server, act != "join" || said.Server && h.inForce)
	if changesOwn {
		own = h.keeper(by.Name, by.Replica)
		own.Back, own.Answered, own.Left = act == "call", act == "answer", act == "leave"
		m.changedKeepers = append(m.changedKeepers, own.Keeper)
		h.keepers = slices.DeleteFunc(h.keepers, func(k keeper) bool { return k.Left })
	}
	return verdict{outcome: client.Applied}
}

func (m *Model) mayAct(h *hold, own *keeper, e *client.Entry, said *client.Keeping) bool {
	switch act := e.Write.SwitchHold.Act; {
	case own != nil && own.Server && !said.Server:
		return false
	case act == "join":
		return (own == nil || said.Server) && e.Site == h.site && (said.Server || h.inForce)
	case own == nil:
		return false
	case act == "call":
		return own.Server && own.asked
	case act == "answer":
		return own.asked && own.since == said.Asked && !slices.ContainsFunc(said.After, func(p client.Position) bool { return m.passed[p.Stream] < p.Seq })
	}
	return true
}

// checkKeepers compares what an entry says that its write has done to a hold with what the model has done.
func (m *Model) checkKeepers(e *client.Entry) error {
	if m.FromResults || e.Result.Outcome != client.Applied {
		return nil
	}
	if op := e.Write.SwitchHold; op != nil && op.Act == "answer" && op.InForce != m.holds[op.ID].inForce {
		return fmt.Errorf("%s at commit %d has in_force %t, but the rules say otherwise", e.Write.ID, e.Commit, op.InForce)
	}
	if !slices.Equal(e.Keepers, m.changedKeepers) {
		return fmt.Errorf("%s at commit %d changes the keepers %+v, but the rules say %+v", e.Write.ID, e.Commit, e.Keepers, m.changedKeepers)
	}
	return nil
}
