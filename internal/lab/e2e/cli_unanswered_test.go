package e2e

import (
	"os"
	"strings"
	"testing"

	"emberline/internal/lab/cluster"
)

func TestBookWarnsOfAnUnansweredPlanAndNotOfARefusedSeries(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u := l.user("voter-1")
	u.expect("book T-14"+thatDay+"--id a:1", 0)
	u.expect("book T-22"+thatDay+"--repeat 3 --id a:1", 2)
	if out, err := u.command("book T-31" + thatDay).CombinedOutput(); err != nil || strings.Contains(string(out), "no answer") {
		t.Errorf("after a series that was refused: %v\n%s", err, out)
	}
	l.must(l.Kill("voter-1"))
	u.expect("book T-22"+thatDay+"--repeat 2 --all-or-none", 7)
	u.expect("book T-22"+thatDay+"--repeat 2 --all-or-none", 7, "has had no answer and may be stored")
}

func TestATokenThatCantBeWrittenIsAFailure(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	readOnly, err := os.Open(os.DevNull)
	l.must(err)
	defer readOnly.Close()
	cmd := l.user("voter-1").command("token e41 --identity " + l.identityDir(campServer))
	l.must(cmd.Run())
	cmd = l.user("voter-1").command("token e41 --identity " + l.identityDir(campServer))
	if cmd.Stdout = readOnly; cmd.Run() == nil {
		t.Error("it has exited with 0")
	}
}
