package replica

import (
	"testing"
	"time"

	"emberline/internal/bayou"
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

func TestASilentSourceIsGivenLongerInAFlood(t *testing.T) {
	for ahead, patience := range map[bayou.CSN]time.Duration{1000: starveShort, 4 * bayou.BlockEntriesMax: starveFlooded} {
		g, status := newLaptop(t), wire.Status{Hops: 1, Primary: "primary"}
		source := g.hear(wire.Member{Name: "source", Site: "office", Role: wire.Voter}, status)
		standby := g.hear(wire.Member{Name: "standby", Site: "another", Role: wire.Voter}, status)
		status.Commit = ahead
		g.must(g.Receive(standby, status))
		g.Effects()
		if g.pass(patience-planEvery, nil); g.route.source != source {
			t.Errorf("%d behind: it left its source within %v", ahead, patience)
		}
		if g.pass(planEvery, nil); g.route.source != standby {
			t.Errorf("%d behind: it kept its source beyond %v", ahead, patience)
		}
	}
}
