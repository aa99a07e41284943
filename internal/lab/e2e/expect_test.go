package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"emberline/client"
)

// expect compares a result with words such as "committed booked T-22/2".
func (l *lab) expect(r client.Result, want string) {
	l.t.Helper()
	if got := describe(r); got != want {
		l.t.Fatalf("%s is %q (%s), want %q", r.ID, got, r.Reason, want)
	}
}

func describe(r client.Result) string {
	words := fmt.Sprintf("%s %s", r.State, r.Outcome)
	for _, slot := range r.Slots {
		words += fmt.Sprintf(" %s/%d", slot.Resource, slot.Choice)
	}
	return words
}

func (l *lab) expectDenied(r client.Result, why client.Denial) {
	l.t.Helper()
	if l.expect(r, "committed rejected"); r.Denied != why {
		l.t.Fatalf("%s was denied for %q (%s), want %q", r.ID, r.Denied, r.Reason, why)
	}
}

func (l *lab) expectNoWrite(name, id, after string) {
	l.t.Helper()
	if r, err := l.at(name).Result(l.t.Context(), id, client.Timeout(patience)); !errors.Is(err, client.ErrNotFound) {
		l.t.Fatalf("after %s, %s knows %s as %q: %v", after, name, id, describe(r), err)
	}
}

// expectCommittedOnce settles, then checks that every running replica lists the
// same results without gaps, and that each of the writes took effect once.
func (l *lab) expectCommittedOnce(writes ...client.Write) {
	l.t.Helper()
	l.settle()
	names := l.running()
	first, effects := l.history(names[0])
	for _, w := range writes {
		if effects[w.ID] != 1 {
			l.t.Fatalf("%s took effect %d times", w.ID, effects[w.ID])
		}
	}
	for _, name := range names[1:] {
		if other, _ := l.history(name); !slices.Equal(first, other) {
			l.t.Fatalf("%s and %s list different results", names[0], name)
		}
	}
}

func (l *lab) history(name string) (lines []string, effects map[string]int) {
	l.t.Helper()
	effects = map[string]int{}
	for entry, err := range l.at(name).Results(l.t.Context(), 0, client.PageSize(10_000), client.Timeout(patience)) {
		l.must(err)
		if entry.Commit != uint64(len(lines)+1) {
			l.t.Fatalf("at %s, commit %d follows %d", name, entry.Commit, len(lines))
		}
		lines = append(lines, historyLine(entry))
		if entry.Result.Outcome != client.Duplicate {
			effects[entry.Result.ID]++
		}
	}
	return lines, effects
}

func historyLine(e client.Entry) string {
	return fmt.Sprint(e.Result.ID, e.Result.Outcome, e.Result.Slots)
}

// expectToCount shows that one of three voters takes part, by killing another.
func (l *lab) expectToCount(voter string) {
	l.t.Helper()
	l.primary()
	others := slices.DeleteFunc([]string{"voter-1", "voter-2", "voter-3"}, func(name string) bool { return name == voter })
	l.must(l.Kill(others[0]))
	desk := l.at(voter)
	l.submit(desk, bookTender("proof:1"))
	l.final(desk, "proof:1")
}

// expectExit waits for a replica to end by itself, having logged why.
func (l *lab) expectExit(name, why string) {
	l.t.Helper()
	eventually(l.t, func() error {
		if l.replica(name).Running {
			return fmt.Errorf("%s still runs", name)
		}
		return nil
	})
	if log := l.logOf(name); !strings.Contains(log, why) || strings.Contains(log, "goroutine ") {
		l.t.Fatalf("%s should end with %q, and without a panic", name, why)
	}
}

func statusOf(err error) int {
	if p, ok := errors.AsType[*client.Problem](err); ok {
		return p.Status
	}
	return 0
}
