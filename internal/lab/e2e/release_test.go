package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/long"
	"emberline/internal/release"
)

// buildCommit returns the program of a commit in this repository. It skips the test in a shallow clone or
// an unpacked archive, where the kept homes are all that is left of a release.
func buildCommit(t *testing.T, commit string) string {
	if exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("commit %s is not here: the test needs git, and a clone with the whole history (`git fetch --unshallow`)", commit)
	}
	source := t.TempDir()
	for _, command := range [][]string{
		{"git", "-C", "../../..", "archive", "-o", filepath.Join(source, "source.tar"), commit},
		{"tar", "-xf", filepath.Join(source, "source.tar"), "-C", source},
	} {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
	}
	binary, err := clustertest.BuildFrom(source, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// foundWith returns a voter, a camp's server and a laptop there, which all run the given program.
func foundWith(t *testing.T, binary string) (office, server, laptop *computer) {
	office = newComputer(t)
	office.binary = binary
	office.run("init", "--name", "a", "--api", office.api, "--listen", office.peer)
	office.switchOn()
	office.commits(fleet()...)
	server = office.enrols("server", "--role", "camp", "--site", "camp-1")
	return office, server, server.enrols("e41")
}

// everyOperation has each operation of release 0.1.0 that a crew may make, and a rejection.
func everyOperation(crew string) []client.Write {
	writes := bookFlights(crew, 30)
	writes[0].Book.Note, writes[0].Book.Incident = "east flank", "Cedar Ridge"
	later := client.Need{Resource: "T-31", Start: afternoon, End: afternoon.Add(time.Hour), Else: []client.Fallback{{ShiftMinutes: 60}}}
	return append(writes,
		bookTender(crew+":31"),
		client.Write{ID: crew + ":32", Amend: &client.Amend{Booking: crew + ":2", Needs: []client.Need{later}}},
		cancelOf(crew+":33", crew+":3"),
		client.Write{ID: crew + ":34", Amend: &client.Amend{Booking: crew + ":3", Needs: []client.Need{later}}},
	)
}

// expectAgreement waits until the computers hold one committed state, with each of the writes once.
func expectAgreement(computers []*computer, writes []client.Write) {
	first := computers[0]
	first.t.Helper()
	eventually(first.t, func() error {
		want, _ := first.user().Status(first.t.Context())
		for _, c := range computers {
			if s, err := c.user().Status(c.t.Context()); err != nil || !s.Ready || s.Tentative > 0 || s.Alarm != "" || s.Digest != want.Digest {
				return fmt.Errorf("not settled: %v\n%+v\n%+v", err, want, s)
			}
		}
		return nil
	})
	effects := map[string]int{}
	for entry, err := range first.user().Results(first.t.Context(), 0) {
		if first.must(err); entry.Result.Outcome != client.Duplicate {
			effects[entry.Result.ID]++
		}
	}
	for _, w := range writes {
		if effects[w.ID] != 1 {
			first.t.Fatalf("%s took effect %d times", w.ID, effects[w.ID])
		}
	}
}

// goOnWithoutTheCamp follows the guide at an only voter whose first start is cold, and which can't link with its camp yet.
func goOnWithoutTheCamp(office *computer) {
	office.await("waiting for the camp", func(s client.Status) bool { return strings.Contains(s.Stalled, "--give-up camp-1") })
	office.run("voters", "force", "--give-up", "camp-1,all:laptops")
	office.commits(bookTender("desk:1"))
}

// An earlier release gets no link from this one, so its machine is as if cut off until it is upgraded.
func TestAnEarlierReleaseTakesBookingsAndAsksForTheUpgrade(t *testing.T) {
	long.Only(t)
	t.Parallel()
	earlier := buildCommit(t, "172bb3d7")
	office, server, laptop := foundWith(t, earlier)
	all := []*computer{office, server, laptop}
	expectAgreement(all, nil)
	upgrade := func(c *computer) { c.switchOff(); c.binary = emberline; c.switchOn() }
	advises := func(advice string) func(client.Status) bool {
		return func(s client.Status) bool {
			return slices.ContainsFunc(s.Mismatches, func(m string) bool { return strings.HasSuffix(m, advice) })
		}
	}
	upgrade(office)
	office.commits(bookTender("desk:1"))
	server.await("asking for the upgrade", advises("upgrade this replica"))
	office.await("naming the old server", advises("upgrade server"))
	writes := everyOperation("e41")
	laptop.submitAll(laptop.user(), writes)
	laptop.expect(laptop.result(laptop.user(), "e41:31"), "tentative booked T-14/0")

	upgrade(server)
	laptop.await("asking for the upgrade", advises("upgrade this replica"))
	upgrade(laptop)
	expectAgreement(all, writes)
	laptop.expect(laptop.result(laptop.user(), "e41:31"), "committed booked T-22/2")

	laptop.switchOff()
	laptop.binary = earlier
	laptop.refuses("from a later release", "serve")
}

// Their clusters are at rules levels 3 and 4.
func TestReleases03AreCutOffUntilTheyAreUpgraded(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, commit := range []string{"28fc2a94", "027dbb4e"} {
		t.Run(commit, func(t *testing.T) { isCutOffUntilUpgraded(t, buildCommit(t, commit)) })
	}
}

func isCutOffUntilUpgraded(t *testing.T, old string) {
	office, server, laptop := foundWith(t, old)
	all := []*computer{office, server, laptop}
	expectAgreement(all, nil)
	upgrade := func(c *computer) { c.switchOff(); c.binary = emberline; c.switchOn() }
	upgrade(office)
	goOnWithoutTheCamp(office)
	office.await("naming the old server", func(s client.Status) bool {
		return slices.ContainsFunc(s.Mismatches, func(m string) bool {
			return strings.Contains(m, "link versions 3 to 3") && strings.HasSuffix(m, "upgrade server")
		})
	})
	now := time.Now().Truncate(time.Minute)
	running := client.Write{ID: "use:1", Book: &client.Book{Needs: []client.Need{{Resource: "T-22", Start: now.Add(-time.Hour), End: now.Add(4 * time.Hour)}}}}
	writes := append(everyOperation("e41"), running)
	laptop.submitAll(laptop.user(), writes)
	laptop.expect(laptop.result(laptop.user(), "e41:31"), "tentative booked T-14/0")

	upgrade(server)
	upgrade(laptop)
	expectAgreement(all, writes)
	laptop.expect(laptop.result(laptop.user(), "e41:31"), "committed booked T-22/2")
	office.await("forgetting the mismatch", func(s client.Status) bool {
		return !slices.ContainsFunc(s.Mismatches, func(m string) bool { return strings.HasSuffix(m, "upgrade server") })
	})

	office.run("upgrade", "--yes")
	laptop.await("at the highest level", func(s client.Status) bool { return s.Level == uint8(release.LevelMax) })
	laptop.commits(cancelOf("use:2", "use:1")) // which has an effect that level 3 lacks
	expectAgreement(all, writes)
}

// The kept clusters have only voters' backups, which hold no waiting write. Here each release backs up a dark camp too.
func TestBackupsOfEveryReleaseRestoreWithTheirWaitingWrites(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, commit := range []string{"dd8a116", "172bb3d7", "28fc2a94", "027dbb4e", lastRelease} {
		t.Run(commit, func(t *testing.T) {
			office, server, laptop := foundWith(t, buildCommit(t, commit))
			committed, waiting := everyOperation("early"), everyOperation("dark")
			config := configFor("http://"+server.api, server.token())
			config.NoKeep = true // which release 0.1.0 lacks
			crew := client.New(config)
			server.submitAll(crew, committed)
			server.final(crew, "early:34")
			expectAgreement([]*computer{office, server, laptop}, committed)
			laptop.switchOff()
			replace := func(c *computer) {
				backup := filepath.Join(t.TempDir(), "backup")
				c.run("backup", backup, "--token", office.token())
				c.shutDown()
				c.must(os.RemoveAll(filepath.Join(c.home, "data")))
				c.binary = emberline
				c.run("restore", backup)
			}
			replace(office)
			server.submitAll(crew, waiting)
			server.expect(server.result(crew, "dark:31"), "tentative booked T-22/2")
			replace(server)

			office.switchOn()
			server.switchOn()
			office.forces()
			expectAgreement([]*computer{office, server}, slices.Concat(committed, waiting))
			office.expect(office.result(office.user(), "early:31"), "committed booked T-14/0")
			office.expect(office.result(office.user(), "dark:31"), "committed booked T-22/2")
			office.run("audit")
		})
	}
}
