package replica

import (
	"testing"

	"emberline/internal/wire"
)

// Two voters that both sent a range of long notes would share a thin link for minutes.
func TestAVoterIsNotLeftInTheMidstOfALongMessage(t *testing.T) {
	ahead := wire.Status{Commit: 1, Hops: 1, Primary: "office"}
	for name, talks := range map[string]bool{"only bytes come": false, "only heartbeats come": true} {
		g := newLaptop(t)
		first := g.hear(office, ahead)
		standby := g.hear(wire.Member{Name: "standby", Site: "elsewhere", Role: wire.Voter}, ahead)
		g.pass(starveLong*3/2, func() {
			if g.must(g.Receive(standby, ahead)); talks {
				g.must(g.Receive(first, ahead))
			}
		})
		if left := g.route.source != first; left != talks {
			t.Errorf("%s: the source is %s", name, g.route.source.Peer())
		}
	}
}
