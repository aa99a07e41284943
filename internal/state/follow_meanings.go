package state

import (
	"math/bits"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/intern"
	"emberline/internal/state/names"
)

// meanings says what the terms of one edition of a dictionary stand for in some tables. Each is looked up
// by its text when it is first needed, and is zero until then.
type meanings struct {
	edition *numbered.Edition
	fleet   *fleet.Fleet // of the tables that last used them

	resources []resourceMeaning
	clients   []clientMeaning
	sources   []names.SourceNumber // by stream, without credentials
	passed    []uint64             // by stream; see follower.stirred
	combined  combinations

	// These are the sources of earlier answers, by their bytes in a notice.
	spelledSources intern.Table[uint32]
	sourcesSpelled []names.SourceNumber
}

type resourceMeaning struct {
	number fleet.Number // plus one
	span   numbered.Span
}

const noResource = ^fleet.Number(0)

type clientMeaning struct {
	ids.KnownClient

	orderHash uint32        // see HashClient
	author    numbered.Term // whose that is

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
	mem.Extend(&m.sources, g.Len(numbered.StreamTerm))
	mem.Extend(&m.passed, g.Len(numbered.StreamTerm))
	if size := min(16<<bits.Len(uint(g.Len(numbered.CrewTerm))), 1<<16); size > len(m.combined) {
		m.combined = make(combinations, size)
	}
}

// combinations is a cache of what several terms stand for together: an author, a crew and an incident for an owner, or
// credentials and a stream for a source. A word has the terms above the number, and each combination has a pair of places.
type combinations []uint64

const combinedBits = 64 - 3*numbered.TermBits - 1

func ownerCombination(c *numbered.Commit) uint64 {
	return (1<<(3*numbered.TermBits) | uint64(c.Author)<<(2*numbered.TermBits) | uint64(c.Crew)<<numbered.TermBits | uint64(c.Incident)) << combinedBits
}

func sourceCombination(c *numbered.Commit) uint64 {
	return (1<<(2*numbered.TermBits) | uint64(c.Given)<<numbered.TermBits | uint64(c.Stream)) << combinedBits
}

func (cs combinations) places(terms uint64) *[2]uint64 {
	return (*[2]uint64)(cs[int((terms>>combinedBits)*0x9e3779b97f4a7c15>>48)&(len(cs)-2):])
}

// find returns zero for a combination that is not there.
func (cs combinations) find(terms uint64) uint32 {
	p := cs.places(terms)
	if n := min(p[0]^terms, p[1]^terms); n>>combinedBits == 0 {
		return uint32(n)
	}
	return 0
}

func (cs combinations) add(terms uint64, n uint32) {
	if p := cs.places(terms); n>>combinedBits == 0 {
		p[0], p[1] = terms|uint64(n), p[0]
	}
}

// resource reports false if that is not in the fleet. An earlier commit of the batch may yet put it.
func (f *follower) resource(n numbered.Term) (fleet.Number, bool) {
	if known := f.meanings.resources[n].number; known != 0 {
		return known - 1, true
	}
	return f.findResource(n)
}

func (f *follower) findResource(n numbered.Term) (fleet.Number, bool) {
	number, ok := f.fleet.Find(f.from.Dictionary().Text(numbered.ResourceTerm, n))
	if ok {
		f.meanings.resources[n] = resourceMeaning{number + 1, f.from.Dictionary().Span(numbered.ResourceTerm, n)}
	}
	return number, ok
}

func (f *follower) ownerOf(s *followStep) names.Owner {
	terms := ownerCombination(s.Commit)
	o := names.Owner(f.meanings.combined.find(terms))
	if o == 0 {
		o = f.names.owners.Label(names.Labels{Labels: f.labelsOf(s)})
		f.meanings.combined.add(terms, uint32(o))
	}
	return o
}

func (f *follower) labelsOf(s *followStep) schema.Labels {
	return schema.Labels{Owner: f.by(s), Crew: f.from.Dictionary().Text(numbered.CrewTerm, s.Crew), Incident: f.from.Dictionary().Text(numbered.IncidentTerm, s.Incident)}
}

func (f *follower) source(s *followStep) names.SourceNumber {
	g := f.from.Dictionary()
	if s.Flags&schema.ResultGiven == 0 {
		n := &f.meanings.sources[s.Stream]
		if *n == 0 {
			*n = f.names.sources.Intern(names.Source{Stream: g.Stream(s.Stream)})
		}
		return *n
	}
	terms := sourceCombination(s.Commit)
	n := names.SourceNumber(f.meanings.combined.find(terms))
	if n == 0 {
		n = f.names.sources.Intern(names.Source{Stream: g.Stream(s.Stream), Credentials: new(schema.ReadRow(g.Text(numbered.GivenTerm, s.Given))).Credentials()})
		f.meanings.combined.add(terms, uint32(n))
	}
	return n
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
