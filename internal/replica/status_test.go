package replica

import (
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/local"
	"emberline/internal/wire"
)

func TestStatusSaysWhenNoWriteIsTaken(t *testing.T) {
	g := newLaptop(t)
	for space, want := range map[flush.Space]string{flush.Plenty: "", flush.Low: "", flush.Full: diskFull} {
		g.step(SpaceLeft(space))
		if s := g.report().Status(); s.Refusing != want || want != "" && s.Stalled != want {
			t.Errorf("with space %d the status is %+v", space, s)
		}
	}
}

func TestADiskThatHangsRaisesAnAlarmUntilItAnswers(t *testing.T) {
	g := newLaptop(t)
	g.call(func() { g.Tail.SetNote("any", []byte("thing")); g.disk.Tail.Sync() })
	g.now += time.Hour
	if g.step(Tick{}); g.report().Status().Alarm != "" {
		t.Error("a pause of the machine is blamed on its disk")
	}
	for range flush.Patience / planEvery {
		g.now += planEvery
		g.step(Tick{})
	}
	if s := g.report().Status(); s.Alarm != diskHangs || s.Refusing != diskHangs || s.Stalled != diskHangs {
		t.Errorf("the status is %+v", s)
	}
	g.work()
	if s := g.report().Status(); s.Alarm != "" || s.Refusing != "" {
		t.Errorf("after the sync the status is %+v", s)
	}
}

func TestClonesRaiseAnAlarmAndRestartsDoNot(t *testing.T) {
	for name, c := range map[string]struct {
		starts []bayou.Stream
		cloned bool
	}{
		"restarts":           {[]bayou.Stream{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, false},
		"a bad cable":        {[]bayou.Stream{1, 1, 1, 1, 1, 1}, false},
		"a Hello comes late": {[]bayou.Stream{1, 2, 1, 2, 2, 2}, false},
		"two clones":         {[]bayou.Stream{1, 2, 1, 2, 1}, true},
		"three clones":       {[]bayou.Stream{1, 2, 3, 1, 2, 3}, true},
	} {
		g := install(t, server).switchOn()
		g.now += time.Second
		var l *Link
		for _, stream := range c.starts {
			l = g.opened(wire.Hello{Self: neighbour, Stream: stream})
		}
		alarm, answer := g.report().Status().Alarm, only[wire.Hello](g.sent(l))[0]
		if strings.Contains(alarm, "both "+neighbour.Name) != c.cloned || answer.Cloned != c.cloned {
			t.Errorf("%s: the alarm is %q, and the answer %+v", name, alarm, answer)
		}
		if g.now += 2 * time.Minute; g.report().Status().Alarm != "" {
			t.Errorf("%s: the alarm outlasts its cause", name)
		}
	}
	g := newLaptop(t)
	g.now += time.Second
	if g.opened(wire.Hello{Self: server, Cloned: true}); !strings.Contains(g.report().Status().Alarm, "both "+self.Name) {
		t.Error("a clone that is told so raises no alarm")
	}
}

func TestAVoterRemembersOverARestartHowLongASiteHasBeenDark(t *testing.T) {
	g := newVoterAmong(t)
	g.pass(3*local.ReportEvery, nil)
	camp := g.greeted(wire.Member{Name: "server", Site: "camp-1", Role: wire.Camp})
	g.pass(20*time.Second, func() { g.say(camp, wire.Status{Waiting: 5}) })
	g.drop(camp)
	g.pass(20*time.Second, nil)
	before := g.report().Overview().Sites[0]
	g.restart()
	if after := g.report().Overview().Sites; len(after) != 1 || !after[0].Heard || after[0].Backlog != 5 || (after[0].Silent-before.Silent).Abs() > time.Second {
		t.Errorf("it was %+v, and is %+v", before, after)
	}
}
