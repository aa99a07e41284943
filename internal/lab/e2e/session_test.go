package e2e

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

// listen returns a function that gives the stream's next event. The stream opens at the first call.
func (l *lab) listen(c *client.Client, follow client.Follow) (next func() client.Event) {
	ctx, cancel := context.WithTimeout(l.t.Context(), patience)
	pull, stop := iter.Pull2(c.Events(ctx, follow))
	l.t.Cleanup(cancel)
	l.t.Cleanup(stop)
	return func() client.Event {
		l.t.Helper()
		event, err, ok := pull()
		if err != nil || !ok {
			l.t.Fatalf("no event: %v", err)
		}
		return event
	}
}

func (l *lab) expectBehind(c *client.Client, id string) {
	l.t.Helper()
	if r, err := c.Result(l.t.Context(), id, client.Timeout(50*time.Millisecond)); !errors.Is(err, client.ErrBehind) {
		l.t.Fatalf("%s is %q (%v), want a refusal by a replica that is behind", id, describe(r), err)
	}
}

// leaveTail gives a cut-off camp more tentative writes than it replays for each reader.
func (l *lab) leaveTail(name string, batches int) {
	l.t.Helper()
	for range batches {
		writes := make([]client.Write, client.BatchMax)
		for i := range writes {
			writes[i] = cancelOf("", "nothing")
		}
		l.submitAll(l.at(name), writes)
	}
}

func TestCrewThatHasBeenAtTheOfficeChoosesStaleAnswers(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	atOffice := l.at("voter-1")
	l.submit(atOffice, bookFlights("office", 1)[0])
	l.final(atOffice, "office:1")

	crew, staleAnswers := atOffice.At(l.replica(campServer).URL), 0
	willing := crew.AllowStale(func() { staleAnswers++ })
	expectStale := func(want int) {
		t.Helper()
		if staleAnswers != want {
			t.Fatalf("%d answers were marked stale, want %d", staleAnswers, want)
		}
		staleAnswers = 0
	}
	unkept := bookTender("e41:1")
	unkept.Book.Keep = new(false)
	l.expect(l.submit(crew, unkept), "tentative pending")
	l.expectBehind(crew, "e41:1")

	l.expect(l.result(willing, "e41:1"), "tentative booked T-14/0")
	l.expect(l.submit(willing, unkept), "tentative booked T-14/0")
	l.expect(l.submit(willing, bookTender("e41:2")), "tentative booked T-22/2")
	if _, err := willing.Result(t.Context(), "office:1"); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("the camp can't know the office's write: %v", err)
	}
	_, err := client.Collect(willing.Results(t.Context(), 0))
	l.must(err)
	expectStale(5)
	l.awaitTentative(campServer, 3) // a copy for each answer

	// An answer after pending could not be kept, so a write that asks for that gets none.
	kept := client.Write{ID: "kept:1", Book: &client.Book{Needs: onDay("T-14", 1)}}
	l.expect(l.submit(crew, kept), "tentative pending")
	l.expect(l.submit(willing, kept), "tentative pending")
	expectStale(1)

	// The session has lost neither the office's commit nor the camp's writes.
	l.expectBehind(crew, "e41:1")
	l.expectBehind(atOffice, "office:1")

	l.must(l.Heal("camp-1"))
	l.settle()
	l.expect(l.result(willing, "e41:2"), "committed booked T-22/2")
	l.expect(l.submit(willing, bookTender("e41:3")), "tentative rejected")
	expectStale(0)
}

func TestStaleAnswerIsNeverAnotherWritesResult(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, KeepLog: keepLog})
	l.must(l.Kill(campServer))
	atOffice := l.at("voter-1")
	l.submit(atOffice, bookTender("e41:1"))
	l.commitAndTruncate("voter-1")
	l.start(campServer)
	l.settle()
	l.must(l.Cut("camp-1"))
	l.submit(atOffice, bookTender("desk:1"))
	l.final(atOffice, "desk:1")

	// The camp has only the first write's result, which this one might have had as well.
	different := bookTender("e41:1")
	different.Book.Needs[0].Else = nil
	l.expect(l.submit(atOffice.At(l.replica(campServer).URL).AllowStale(func() {}), different), "tentative pending")
}

func TestNoReadGoesBackOnAnEvent(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	crew := l.at("voter-1")
	l.submit(l.at(campServer), bookTender("e41:1"))
	next := l.listen(crew, client.Follow{After: "0"})
	next() // so the stream opens while the camp still has every commit
	l.submit(l.at("voter-1"), bookTender("desk:1"))
	l.submit(l.at("voter-1"), bookTender("e41:1")) // a retry
	until(next, "e41:1 committed booked T-22/2")
	l.expectBehind(crew.At(l.replica(campServer).URL), "e41:1")
}

func TestNoReadGoesBackOnAListedRevocation(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	l.leaveTail(campServer, 6)
	revoke := client.Write{ID: "admin:1", Revoke: &client.Revoke{Token: "0123456789abcdef"}}
	admin, office := l.at(campServer), l.at("voter-1")
	l.submit(admin, revoke)
	l.result(admin, revoke.ID)
	l.submit(office, revoke)
	l.final(office, revoke.ID)

	// With a long tail, the camp has the commit some time before its view shows it.
	var file bytes.Buffer
	l.must(office.WriteCarried(t.Context(), &file, client.AfterCommit(0)))
	carried := make(chan error, 1)
	go func() {
		_, err := l.at(campServer).ReadCarried(t.Context(), &file)
		carried <- err
	}()
	eventually(t, func() error {
		listed, err := admin.Revocations(t.Context())
		if err == nil && (len(listed) == 0 || listed[0].State != client.Committed) {
			return errors.New("the revocation is not listed as committed")
		}
		return err
	})
	l.expect(l.result(admin, revoke.ID), "committed applied")
	l.must(<-carried)
}
