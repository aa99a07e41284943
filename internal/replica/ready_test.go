package replica

import (
	"testing"
	"time"
)

func TestTimeSpentLoadingIsNoSearchForPeers(t *testing.T) {
	g := newLaptop(t)
	g.setInStepAtZero(true)
	must(g.tail.Flush())
	g.Replica = must(New(g.cfg, g.tail, g.history))
	g.now += time.Minute
	g.must(g.Loaded())
	if g.pass(aloneAfterLaptop/4, nil); g.ready {
		t.Error("it serves what may be an old disk, before any peer could answer")
	}
	if g.pass(aloneAfterLaptop, nil); !g.ready {
		t.Error("it is alone, and serves nothing")
	}
}
