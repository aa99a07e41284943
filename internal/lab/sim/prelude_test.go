package sim

import (
	"slices"
	"testing"
	"time"
)

// preludeBacklog is long enough for a prelude, and for early writes after it.
const preludeBacklog = 20_000

// awaitPrelude returns once a camp's backlog has begun to go to a voter that is not yet linked.
func awaitPrelude(t *testing.T, seed uint64) (*field, *site) {
	f, camp := returning(t, seed, preludeBacklog, 1000)
	f.until("a prelude", 2*time.Second, func() bool { return camp.server.process.prelude != nil })
	return f, camp
}

func TestPreludeIsNotSentAgain(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		f, camp := awaitPrelude(t, seed)
		f.until("the backlog to be final", time.Minute, func() bool { return camp.server.process.log().Uncommitted() == 0 })
		if up := f.bodies[&camp.up]; up != preludeBacklog {
			t.Errorf("%d writes went up, for a backlog of %d", up, preludeBacklog)
		}
	})
}

func TestPreludeToAVoterThatDiesLosesNothing(t *testing.T) {
	t.Parallel()
	f, camp := awaitPrelude(t, 1)
	voters := f.voters()
	kill(voters[slices.IndexFunc(voters, func(m *machine) bool { return f.now < camp.server.process.shaking[m.addr] })])
	f.until("the backlog to be final", time.Minute, func() bool { return camp.server.process.log().Uncommitted() == 0 })
}

// A prelude that is cut short brings nothing. With one in every spell, a backlog might never move.
func TestBacklogThatOutlastsASpellHasNoSecondPrelude(t *testing.T) {
	t.Parallel()
	f, camp := awaitPrelude(t, 1)
	server := camp.server.process
	f.until("a way to the primary", 10*time.Second, func() bool { return f.parentOf(camp.server) != nil })
	camp.cut(forever)
	f.run(30 * time.Second)
	server.prelude = nil
	camp.cut(0)
	f.until("the backlog to be final", time.Minute, func() bool { return server.log().Uncommitted() == 0 })
	if server.prelude != nil {
		t.Fatal("the same backlog had a second prelude")
	}

	camp.cut(forever)
	f.writeMany(camp.server, 0, preludeBacklog)
	f.run(30 * time.Second)
	camp.cut(0)
	f.until("the next backlog's prelude", 10*time.Second, func() bool { return server.prelude != nil })
}
