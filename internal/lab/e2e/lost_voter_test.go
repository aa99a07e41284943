package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
	"emberline/internal/long"
	"emberline/internal/node"
)

func TestLostVoterIsRemovedAfterAnotherRestarts(t *testing.T) {
	long.Only(t)
	a, b, c, l := threeVoters(t, "camp-1")
	a.makesPrimary("c")
	l.through("losing the primary, and restarting another", func() {
		c.switchOff()
		b.switchOff()
		b.switchOn()
		for _, each := range []*computer{a, b} {
			each.await("naming the command", func(s client.Status) bool {
				return strings.Contains(s.Stalled, "`emberline voters remove --lost c`")
			})
		}
		a.refuses("c does not answer", "voters", "remove", "--lost", "b")
		a.refuses("no majority", "voters", "remove", "--lost", "b", "c")
		l.at.refuses("lacks the rights", "voters", "remove", "--lost", "c")
		if told := a.run("voters", "remove", "--lost", "c"); !strings.Contains(told, "At risk: ") {
			t.Errorf("the command said only %q", told)
		}
	})
	a.awaitGroup("a b")

	// It was not lost after all. It follows the others, and has no vote.
	c.switchOn()
	c.commits(bookTender("c:1"))
	c.awaitGroup("a b c:removed")
	l.expectKept(a, b, c, l.at)
}

func (l *lab) removeLost(at string, names ...string) error {
	_, err := l.at(at).RemoveLostVoters(l.t.Context(), names, client.Timeout(patience))
	return err
}

func (l *lab) expectConflict(err error, why string) {
	l.t.Helper()
	if !errors.Is(err, client.ErrConflict) || !strings.Contains(err.Error(), why) {
		l.t.Fatalf("got %v, want a refusal with %q", err, why)
	}
}

func TestTwoLostVotersOfFiveAreRemovedTogether(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 5, Camps: 1})
	stop := l.keepWriting("camp-1-server", "e41")
	for _, name := range []string{"voter-1", "voter-2", "voter-3", "voter-4", "voter-5"} {
		l.must(l.Kill(name))
	}
	l.start("voter-1", "voter-2", "voter-3")
	l.awaitLinked("voter-1", "voter-2", true)
	l.awaitLinked("voter-1", "voter-3", true)
	l.expectConflict(l.removeLost("voter-1", "voter-4"), "voter-5 does not answer")
	l.must(l.removeLost("voter-1", "voter-4", "voter-5"))
	l.expectCommittedOnce(stop()...)
}

// copyFolders copies a stopped replica's folders, and returns a function that puts them back as unnoticeably as a disk's snapshot does.
func (l *lab) copyFolders(folders ...string) (putBack func()) {
	var copies []string
	for _, folder := range folders {
		copies = append(copies, l.t.TempDir())
		l.must(os.CopyFS(copies[len(copies)-1], os.DirFS(folder)))
	}
	return func() {
		for i, folder := range folders {
			l.must(os.RemoveAll(folder))
			l.must(os.CopyFS(folder, os.DirFS(copies[i])))
			l.must(os.RemoveAll(filepath.Join(folder, node.InstanceFile)))
			l.must(filepath.WalkDir(folder, func(path string, _ os.DirEntry, err error) error {
				return errors.Join(err, os.Chmod(path, 0o700))
			}))
		}
	}
}

// awaitDeposed waits until a voter has noticed that no majority is left. Until then it may still propose a
// removal as the primary, and can then only say that it has not committed.
func (l *lab) awaitDeposed(name string) {
	l.t.Helper()
	l.awaitStatus(name, "without a primary", func(s client.Status) bool { return s.Primary == "" })
}

func TestLostVoterIsNotRemovedBesideAnEmptyOne(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3})
	l.must(l.Kill("voter-3"))
	l.must(l.Wipe("voter-2"))
	l.start("voter-2")
	l.awaitLinked("voter-1", "voter-2", true)
	l.awaitDeposed("voter-1")
	l.expectConflict(l.removeLost("voter-1", "voter-3"), "voter-2 has an empty data folder")
}

func TestLostVoterIsNotRemovedBesideAnOldOne(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 3})
	l.must(l.Kill("voter-2"))
	putBack := l.copyFolders(l.replica("voter-2").Dir)
	l.start("voter-2")
	later := bookFlights("desk", 10)
	l.submitAll(l.at("voter-2"), later)
	l.settle()

	l.must(l.Kill("voter-3"))
	l.must(l.Kill("voter-2"))
	putBack()
	l.start("voter-2")
	l.settle() // it has the commits again, and still not its votes
	l.awaitDeposed("voter-1")
	l.expectConflict(l.removeLost("voter-1", "voter-3"), "voter-2 was started on an old data folder")

	// A restart does not make it forget that. It takes a force.
	l.must(l.Kill("voter-2"))
	l.start("voter-2")
	l.awaitLinked("voter-1", "voter-2", true)
	l.expectConflict(l.removeLost("voter-1", "voter-3"), "the restore or move of voter-2")
	_, err := l.at("voter-1").ForceElection(t.Context(), client.GiveUp("office-3"), client.Timeout(patience))
	l.must(err)
	l.must(l.removeLost("voter-1", "voter-3"))
	l.submit(l.at("voter-2"), bookTender("e41:1"))
	l.expectCommittedOnce(append(later, bookTender("e41:1"))...)
}

// The primary is cut off with a proposal in its log, and the others commit without it. Then one of
// those is lost, and the other's whole machine is put back in time, so that it can't tell.
func TestCommitsThatOnlyACampHoldsOutliveALostVoter(t *testing.T) {
	long.Only(t)
	const camp = "camp-1-server"
	for name, commits := range map[string]int{"a few": 3, "many segments": 20_000} {
		t.Run(name, func(t *testing.T) {
			l := up(t, cluster.Spec{Voters: 3, Camps: 1, KeepLog: keepLog})
			deposed := l.primary()
			others := slices.DeleteFunc([]string{"voter-1", "voter-2", "voter-3"}, func(name string) bool { return name == deposed })
			lost, restored := others[0], others[1]
			l.must(l.Kill(restored))
			putBack := l.copyFolders(l.replica(restored).Dir, l.identityDir(restored))
			l.start(restored)
			if l.primary() != deposed {
				_, err := l.at(deposed).HandOver(t.Context(), deposed, client.Timeout(patience))
				l.must(err)
			}

			l.must(l.Cut(l.replica(deposed).Site))
			overruled, final := bookFlights("desk", 10), bookFlights("e41", commits)
			l.submitAll(l.at(deposed), overruled)
			for batch := range slices.Chunk(final, 10_000) {
				l.submitAll(l.at(camp), batch)
			}
			l.settle(camp, lost, restored)
			last := l.final(l.at(camp), final[commits-1].ID)

			l.must(l.Kill(lost))
			l.must(l.Kill(restored))
			putBack()
			l.start(restored)
			l.awaitLinked(deposed, lost, false) // or the heal would deliver what that one had sent
			l.awaitLinked(deposed, restored, false)
			l.must(l.Heal(l.replica(deposed).Site))
			l.awaitLinked(deposed, restored, true)
			l.must(l.removeLost(deposed, lost))
			l.expectCommittedOnce(append(final, overruled...)...)
			if got := l.final(l.at(deposed), last.ID); got.Commit != last.Commit {
				t.Errorf("%s was commit %d, and is now %d", last.ID, last.Commit, got.Commit)
			}

			// The bodies went with the lost voter, so only the result tells a retry from another write.
			retry, err := l.at(deposed).Submit(t.Context(), final[commits-1], client.WaitCommitted(patience))
			if err != nil || retry.Commit != last.Commit {
				t.Errorf("a retry of commit %d gave %+v, %v", last.Commit, retry, err)
			}
			_, err = l.at(deposed).Submit(t.Context(), bookTender(last.ID))
			l.expectConflict(err, "a different write")
		})
	}
}

// The follower's link is so slow that it is killed before it hears that the archive is final. The camp has started from the base.
func TestLostVoterIsRemovedBesideACampThatHasArchivedACommit(t *testing.T) {
	long.Only(t)
	const camp = "camp-1-server"
	l := up(t, cluster.Spec{Voters: 3, Camps: 1})
	lost := l.primary()
	others := slices.DeleteFunc([]string{"voter-1", "voter-2", "voter-3"}, func(name string) bool { return name == lost })
	follower, third := others[0], others[1]
	l.submit(l.at(camp), bookTender("e41:1"))
	l.settle()
	l.must(l.SetLink(l.replica(follower).Site, link.Profile{RoundTrip: 400 * time.Millisecond}))
	l.must(l.Kill(third))
	archive, err := l.at(lost).Submit(t.Context(), client.Write{ID: "admin:1", Archive: &client.Archive{Before: afternoon}}, client.WaitCommitted(patience))
	l.must(errors.Join(err, l.Kill(follower)))
	l.expect(archive, "committed applied")
	l.backUp(lost)
	l.awaitForgotten(archive.Commit, camp)

	l.must(l.Kill(lost))
	l.must(l.SetLink(l.replica(follower).Site, link.Profile{}))
	l.start(follower, third)
	l.awaitLinked(follower, third, true)
	t.Logf("the archive is commit %d, and the follower is at %d", archive.Commit, l.status(follower).Commit)
	l.must(l.removeLost(third, lost))
	l.submit(l.at(camp), bookTender("e41:2"))
	l.settle()
	if got := l.final(l.at(third), archive.ID); got.Commit != archive.Commit {
		t.Errorf("the archive was commit %d, and is now %d", archive.Commit, got.Commit)
	}
}
