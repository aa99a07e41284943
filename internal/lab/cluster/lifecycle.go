package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"emberline/client"
)

const (
	// Generous, because a start replays all history, on a machine that may be busy.
	awaitTimeout  = 5 * time.Minute
	statusTimeout = 5 * time.Second
	pollEvery     = 20 * time.Millisecond
	logLinesShown = 10
)

// oneShot keeps no connections, which would otherwise outlive their replicas.
var oneShot = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// start runs m unless it runs already, and waits until it takes writes.
func (l *lab) start(ctx context.Context, m *member) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := l.launch(m); err != nil {
		return fmt.Errorf("start %s: %w", m.Name, err)
	}
	return l.childOf(m).await(ctx, m.Name, m.URL, l.token, takesWrites)
}

func (l *lab) launch(m *member) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.closing:
		return errors.New("the lab is down")
	case m.paused:
		return errors.New("it is paused; resume it instead")
	case m.Running:
		return nil
	}
	line := slices.Concat(l.sites[m.Site].host.Enter, []string{cmp.Or(m.binary, l.spec.Binary)}, l.args(m))
	c, err := startChild(line[0], line[1:], l.logPath(m), childAttributes(), func() { l.noteExit(m) })
	if err != nil {
		return err
	}
	m.child, m.PID, m.Running = c, c.process.Pid, true
	return l.publish()
}

func (l *lab) noteExit(m *member) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m.Running, m.paused = false, false
	if l.closing {
		return // close publishes once for all
	}
	if err := l.publish(); err != nil {
		slog.Error("lab.json is out of date", "replica", m.Name, "error", err)
	}
}

func (l *lab) childOf(m *member) *child {
	l.mu.Lock()
	defer l.mu.Unlock()
	return m.child
}

func (l *lab) kill(m *member) error {
	if c := l.childOf(m); c != nil {
		return c.kill()
	}
	return nil
}

func (l *lab) wipe(m *member) error {
	if err := l.kill(m); err != nil {
		return err
	}
	return os.RemoveAll(m.Dir)
}

func (l *lab) setPaused(m *member, paused bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if m.paused == paused {
		return nil
	}
	if !m.Running {
		return fmt.Errorf("%s is not running; start it first", m.Name)
	}
	if err := freeze(m.child.process, paused); err != nil {
		return fmt.Errorf("signal %s: %w", m.Name, err)
	}
	m.paused = paused
	return nil
}

// A goal is a stage of a start.
type goal struct {
	words   string
	reached func(client.Status) bool
}

var (
	takesWrites = goal{"take writes", func(client.Status) bool { return true }}
	inService   = goal{"serve reads and know the primary", func(s client.Status) bool { return s.Ready && s.Primary != "" }}
)

// await polls a started replica until it reaches a goal, and fails at once if it exits.
func (c *child) await(ctx context.Context, name, url, token string, g goal) error {
	ctx, cancel := context.WithTimeout(ctx, awaitTimeout)
	defer cancel()
	api := client.New(client.Config{URLs: []string{url}, Token: token, HTTP: oneShot, Attempts: 1, Patience: statusTimeout})
	for {
		s, err := api.Status(ctx)
		if err == nil && g.reached(s) {
			return nil
		}
		select {
		case <-c.exited:
			return fmt.Errorf("%s ended (%v) before it could %s; %s", name, c.state, g.words, logTail(c.logPath))
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s to %s: %w; %s", name, g.words, ctx.Err(), logTail(c.logPath))
		case <-time.After(pollEvery):
		}
	}
}

func logTail(path string) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return path + " ends:\n" + strings.Join(lines[max(0, len(lines)-logLinesShown):], "\n")
}
