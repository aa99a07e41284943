package node

import (
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/commit/quorum"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

const noNetwork = "127.0.0.1:7401"

// machineAt returns a Config.Locate, and a way to change what it finds.
func machineAt(addr string) (locate func() (string, bool), move func(any)) {
	var at atomic.Value
	at.Store(addr)
	return func() (string, bool) { addr := at.Load().(string); return addr, addr != noNetwork }, at.Store
}

func TestTheAddressChangesOnlyAsTheNetworkComesUp(t *testing.T) {
	for name, c := range map[string]struct {
		last        string
		finds, want []string
	}{
		"late network":     {"a:1", []string{noNetwork, noNetwork, "a:1", "b:1"}, []string{"a:1", "a:1", "a:1", "a:1"}},
		"late, and moved":  {"a:1", []string{noNetwork, "b:1", noNetwork, "c:1"}, []string{"a:1", "b:1", "b:1", "b:1"}},
		"a bridge's first": {"a:1", []string{"b:1", "a:1", "b:1"}, []string{"b:1", "a:1", "a:1"}},
		"never had one":    {"", []string{noNetwork, "a:1"}, []string{noNetwork, "a:1"}},
	} {
		locate, move := machineAt(c.finds[0])
		a := &address{locate: locate}
		a.choose(c.last)
		for i, addr := range c.finds {
			move(addr)
			if got := a.look(); got != c.want[i] {
				t.Errorf("%s: advertises %s after finding %v, want %s", name, got, c.finds[:i+1], c.want[i])
			}
		}
	}
}

func TestAStartBeforeTheNetworkIsNoMove(t *testing.T) {
	for _, role := range []string{trust.Voter, trust.Laptop} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			// Peers never dial these, and a moved voter's dial of its former address fails at once: they have no port.
			const usual, other = "usual", "other"
			cfg := newHome(t, role)
			locate, move := machineAt(usual)
			cfg.Locate = locate
			if cfg.isVoter() {
				mustDo(t, Found(cfg.Dir, cfg.KeyDir, cfg.Identity, quorum.FirstRoster(VoterOf(cfg.Identity))))
			}
			mustDo(t, must(Start(cfg)).Close())
			before := cfg.keptSuccession()

			move(noNetwork)
			n := must(Start(cfg))
			defer n.Close()
			first := n.shell.Load()
			if first.self.Addr != usual || cfg.keptSuccession().Generation != before.Generation {
				t.Fatalf("without a network it advertises %s, as %+v", first.self.Addr, cfg.keptSuccession())
			}
			move(other)
			select {
			case <-first.replaced:
			case <-time.After(5 * time.Minute):
			}
			if got := n.shell.Load().self.Addr; got != other {
				t.Errorf("with a network it advertises %s, want %s", got, other)
			}
		})
	}
}

// A copy of its home may be booting on another machine.
func TestTheOnlyVoterLeadsOnlyOnceItHasItsAddress(t *testing.T) {
	t.Parallel()
	cfg := newHome(t, trust.Voter)
	locate, move := machineAt("usual")
	cfg.Locate = locate
	mustDo(t, Found(cfg.Dir, cfg.KeyDir, cfg.Identity, quorum.FirstRoster(VoterOf(cfg.Identity))))
	mustDo(t, must(Start(cfg)).Close())
	move(noNetwork)
	n := must(Start(cfg))
	defer n.Close()
	first := n.shell.Load()
	<-first.loaded
	first.look(func(r replica.Reporter) {
		if _, group := r.Inspect(); !group.Record().Moved {
			t.Error("without an address it has no doubt")
		}
	})
	if move("usual"); !t.Failed() {
		<-first.replaced
		mustDo(t, submit(t.Context(), n, "e41:1"))
		n.AwaitCommit(t.Context(), "e41:1", "")
	}
}
