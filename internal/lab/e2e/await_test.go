package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/client"
)

// eventually polls until check has no complaint.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience, err)
		}
		time.Sleep(25 * time.Millisecond)
	}
}

// awaitStatus fails at once if the replica doesn't answer.
func (l *lab) awaitStatus(name, what string, holds func(client.Status) bool) {
	l.t.Helper()
	eventually(l.t, func() error {
		if s := l.status(name); !holds(s) {
			return fmt.Errorf("%s is not %s: %+v", name, what, s)
		}
		return nil
	})
}

func (l *lab) awaitTentative(name string, count int) {
	l.t.Helper()
	l.awaitStatus(name, fmt.Sprintf("holding %d tentative writes", count), func(s client.Status) bool { return s.Tentative == count })
}

func (l *lab) awaitLinked(name, peer string, linked bool) {
	l.t.Helper()
	l.awaitStatus(name, fmt.Sprintf("linked to %s: %t", peer, linked), func(s client.Status) bool {
		return slices.ContainsFunc(s.Links, func(k client.Link) bool { return k.Peer == peer }) == linked
	})
}

func (l *lab) awaitWrite(name, id string) {
	l.t.Helper()
	eventually(l.t, func() error {
		_, err := l.at(name).Result(l.t.Context(), id)
		return err
	})
}

// awaitResult waits for a replica to learn of a write by itself, with no session to tell it.
func (l *lab) awaitResult(name, id, want string) {
	l.t.Helper()
	eventually(l.t, func() error {
		r, err := l.at(name).Result(l.t.Context(), id)
		if err != nil || describe(r) != want {
			return fmt.Errorf("%s has %s as %q (%v), want %q", name, id, describe(r), err, want)
		}
		return nil
	})
}

// settle waits until the named replicas, or else all that run, hold the same
// committed state and nothing tentative.
func (l *lab) settle(names ...string) {
	l.t.Helper()
	if len(names) == 0 {
		names = l.running()
	}
	eventually(l.t, func() error {
		first := l.status(names[0])
		for _, name := range names {
			s := l.status(name)
			if !s.Ready || s.Tentative > 0 || s.Commit != first.Commit {
				return fmt.Errorf("not settled:\n%+v\n%+v", first, s)
			}
			if s.Digest != first.Digest || s.Alarm != "" {
				l.t.Fatalf("replicas have diverged:\n%+v\n%+v", first, s)
			}
		}
		return nil
	})
}

// awaitSaved waits until a replica's commits would survive a crash. It shows them a sync
// earlier than that.
func (l *lab) awaitSaved(name string) {
	l.t.Helper()
	eventually(l.t, func() error {
		if n := l.metric(name, "emberline_unsaved_commits"); n > 0 {
			return fmt.Errorf("%s has yet to save %v commits", name, n)
		}
		return nil
	})
}

// primary waits until all voters are in service under one primary, and returns that.
func (l *lab) primary() (name string) {
	l.t.Helper()
	eventually(l.t, func() error {
		name = l.status("voter-1").Primary
		for _, r := range l.Replicas() {
			if r.Role != "voter" {
				continue
			}
			if s := l.status(r.Name); name == "" || s.Primary != name || s.Stalled != "" {
				return fmt.Errorf("voter-1 follows %q, and: %+v", name, s)
			}
		}
		return nil
	})
	return name
}
