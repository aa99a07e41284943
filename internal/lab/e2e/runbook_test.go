//go:build unix

package e2e

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/release"
)

var (
	replicaPrompt = regexp.MustCompile(`(?m)^([\w-]+)\$ (.*)\n((?:[^$\n]*\n)*)`)
	placeholder   = regexp.MustCompile(`\b(OLD|NEW|N\+1|N)\b`)
)

// An upgrade leads from one program to another, whose rules level is one higher.
type upgrade struct {
	from, to         string
	fromName, toName string
	fromLevel, level release.Level
	use              []client.Write // the last has an effect that only the new level knows
}

func TestUpgradeRunbook(t *testing.T) {
	long.Only(t)
	t.Parallel()
	upgrade{emberline, nextRelease(t), release.Name, release.Name + "+next", nextLevel - 1, nextLevel, []client.Write{probe("use:1")}}.follow(t)
}

// The first start of each voter is cold, and must not wait for the dark camp.
func TestUpgradeRunbookFromTheLastRelease(t *testing.T) {
	long.Only(t)
	t.Parallel()
	upgrade{buildCommit(t, lastRelease), emberline, "0.4.0", release.Name, 5, release.LevelMax, nil}.follow(t)
}

// follow types the commands of docs/upgrades.md, while crews write at every replica.
// The page's comments say when a camp is dark, and when somebody uses the new level.
func (u upgrade) follow(t *testing.T) {
	l := startLab(t, cluster.Spec{Binary: u.from, Level: u.fromLevel, Voters: 3, Camps: 2, Laptops: 1})
	page, err := os.ReadFile("../../../docs/upgrades.md")
	l.must(err)
	r := runbook{lab: l, upgrade: u, folder: t.TempDir(), installed: map[string]string{}}
	l.awaitCensus("voter-1", len(l.Replicas()))
	stop := l.writeEverywhere()
	for _, block := range consoleBlock.FindAllStringSubmatch(string(page), -1) {
		switch event, where, _ := strings.Cut(block[2], " "); event {
		case "cut":
			l.must(l.Cut(where))
		case "heal":
			l.must(l.Heal(where))
		case "use":
			if len(u.use) > 0 {
				l.submitAll(l.at(where), u.use)
				l.expect(l.final(l.at(where), u.use[len(u.use)-1].ID), "committed applied")
			}
		}
		for _, step := range replicaPrompt.FindAllStringSubmatch(block[1], -1) {
			t.Logf("%s$ %s", step[1], step[2])
			r.enter(step[1], step[2], step[3])
		}
	}
	writes := stop()
	l.expectCommittedOnce(writes...)
	t.Logf("%d writes were acknowledged meanwhile", len(writes))
	for _, name := range l.running() {
		if s := l.status(name); s.Level != uint8(u.level) || s.LevelMax != s.Level {
			t.Errorf("%s ends as %+v", name, s)
		}
	}
}

type runbook struct {
	*lab
	upgrade
	folder    string
	installed map[string]string // by replica: its program, unless that is the lab's
}

func (r runbook) enter(name, line, want string) {
	r.t.Helper()
	switch words := strings.Fields(line); {
	case words[0] == "install":
		r.installed[name] = map[string]string{"emberline-OLD": r.from, "emberline-NEW": r.to}[words[1]]
		r.must(r.SetBinary(name, r.installed[name]))
	case line == "systemctl restart emberline":
		r.shutDown(name)
		r.start(name)
	case slices.Contains([]string{"status", "replicas", "handover"}, words[1]) || strings.HasSuffix(line, "# fails"):
		eventually(r.t, func() error { return r.run(name, line, want) }) // as an operator would, until it says what it should
	default:
		r.must(r.run(name, line, want))
	}
}

func (r runbook) run(name, line, want string) error {
	line, fails := strings.CutSuffix(strings.TrimPrefix(line, "emberline "), "# fails")
	cmd := r.user(name).command(line)
	if cmd.Dir = r.folder; r.installed[name] != "" {
		cmd.Path = r.installed[name]
	}
	output, err := cmd.CombinedOutput()
	if (err != nil) != fails {
		return fmt.Errorf("%s: %v\n%s", line, err, output)
	}
	values := map[string]any{"OLD": r.fromName, "NEW": r.toName, "N": r.fromLevel, "N+1": r.level}
	want = placeholder.ReplaceAllStringFunc(want, func(word string) string { return fmt.Sprint(values[word]) })
	told := strings.Join(strings.Fields(string(output)), " ")
	for words := range strings.Lines(want) {
		if len(r.use) == 0 && strings.HasPrefix(words, "Upgrade needed") { // the old release can apply all that the new level brings
			words = "Commits are flowing."
		}
		if !strings.Contains(told, strings.TrimSpace(words)) {
			return fmt.Errorf("%s: the output lacks %q:\n%s", line, words, output)
		}
	}
	return nil
}

// writeEverywhere has a crew book at each replica until it is stopped. The crews want the same hours.
// A crew sends a write again if it gets no answer, but no replica may refuse one.
func (l *lab) writeEverywhere() (stop func() []client.Write) {
	stopped, replicas := make(chan struct{}), l.Replicas()
	made := make([][]client.Write, len(replicas))
	var crews sync.WaitGroup
	for i, r := range replicas {
		c := l.at(r.Name)
		crews.Go(func() {
			for flights := bookFlights(r.Name, 20_000); len(made[i]) < len(flights); {
				w := flights[len(made[i])]
				if _, err := c.Submit(l.t.Context(), w); err == nil {
					made[i] = append(made[i], w)
				} else if statusOf(err) != 0 {
					l.t.Errorf("%s refused %s: %v", r.Name, w.ID, err)
					return
				}
				select {
				case <-stopped:
					return
				case <-time.After(5 * time.Millisecond):
				}
			}
		})
	}
	stop = sync.OnceValue(func() []client.Write {
		close(stopped)
		crews.Wait()
		return slices.Concat(made...)
	})
	l.t.Cleanup(func() { stop() })
	return stop
}
