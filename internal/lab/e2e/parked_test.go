package e2e

import (
	"os/exec"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/wire"
)

func TestCampOutlastsAParkedWriteThatFollowsNothing(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	thief := l.newForger("thief")
	thief.next("withheld:1", 1)
	thief.link(campServer, wire.Writes{thief.next("parked:1", 2)})
	l.awaitTentative(campServer, 1)

	l.submit(l.at(campServer), bookTender("e41:1"))
	l.final(l.at(campServer), "e41:1")
	l.awaitStatus(campServer, "rid of it", func(s client.Status) bool { return s.Tentative == 0 })

	l.must(l.Kill(campServer))
	retire := exec.CommandContext(t.Context(), emberline, "--home", t.TempDir(), "retire", "--site", "camp-1",
		"--data", l.replica(campServer).Dir, "--identity", l.identityDir(campServer), "--listen", l.replica(campServer).Peer)
	if output, err := retire.CombinedOutput(); err != nil {
		t.Errorf("retire ended with %v:\n%s", err, output)
	}
}
