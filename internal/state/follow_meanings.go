package state

import (
	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
)

// meanings says what the terms of one edition of a dictionary stand for in some tables. Each is looked up
// by its text when it is first needed, and is zero until then.
type meanings struct {
	edition *numbered.Edition
	fleet   *fleet.Fleet // of the tables that last used them

	resources []fleet.Number // plus one
	clients   []clientMeaning
	given     []*schema.Credentials // nil until they are needed
	passed    []uint64              // by stream; see follower.stirred
}

const noResource = ^fleet.Number(0)

type clientMeaning struct {
	ids.KnownClient

	noted bool // among the owners of CLIENTs
}

// fit makes room for the terms of a dictionary. It forgets what doesn't hold for that, or for these tables.
func (m *meanings) fit(t *Tables, g *numbered.Dictionary) {
	if m.edition != g.Edition() {
		*m = meanings{edition: g.Edition()}
	}
	if m.fleet != t.fleet {
		m.fleet, m.resources, m.clients = t.fleet, m.resources[:0], m.clients[:0]
	}
	mem.Extend(&m.resources, g.Len(numbered.ResourceTerm))
	mem.Extend(&m.clients, g.Len(numbered.ClientTerm))
	mem.Extend(&m.given, g.Len(numbered.GivenTerm))
	mem.Extend(&m.passed, g.Len(numbered.StreamTerm))
}

// resource reports false if that is not in the fleet. An earlier commit of the batch may yet put it.
func (f *follower) resource(n numbered.Term) (fleet.Number, bool) {
	if known := f.meanings.resources[n]; known != 0 {
		return known - 1, true
	}
	return f.findResource(n)
}

func (f *follower) findResource(n numbered.Term) (fleet.Number, bool) {
	number, ok := f.fleet.Find(f.from.Dictionary().Text(numbered.ResourceTerm, n))
	if ok {
		f.meanings.resources[n] = number + 1
	}
	return number, ok
}

func (f *follower) credentials(n numbered.Term) schema.Credentials {
	if f.meanings.given[n] == nil {
		f.meanings.given[n] = new(new(schema.ReadRow(f.from.Dictionary().Text(numbered.GivenTerm, n))).Credentials())
	}
	return *f.meanings.given[n]
}

// countedKey is ids.Table.Intern for a CLIENT:COUNTER. Only the first of a page needs its text.
func (f *follower) countedKey(client numbered.Term, counter uint64) ids.Key {
	c := &f.meanings.clients[client].KnownClient
	k, ok := f.names.ids.InternCounter(*c, counter)
	if !ok {
		f.text = f.from.Dictionary().AppendCounted(f.text[:0], client, counter)
		k = f.names.ids.InternOf(c, mem.Frozen(f.text))
	}
	return k
}
