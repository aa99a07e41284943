package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/long"
	"emberline/internal/release"
)

// These tests run today's build beside the stand-in for the next release; see release.Next.

const nextLevel = release.LevelMax + 1

var buildNext = sync.OnceValues(func() (string, error) {
	return clustertest.BuildNext(filepath.Join(filepath.Dir(emberline), "next"))
})

func nextRelease(t *testing.T) string {
	t.Helper()
	binary, err := buildNext()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// probe is the next release's operation, which has an effect of its own.
func probe(id string) client.Write { return cancelOf(id, "probe") }

// restartAs kills each replica in turn, and starts another program on its folder.
func (l *lab) restartAs(binary string, names ...string) {
	l.t.Helper()
	for _, name := range names {
		l.must(l.SetBinary(name, binary))
		l.must(l.Kill(name))
		l.start(name)
	}
}

func (l *lab) shutDown(name string) {
	l.t.Helper()
	process, err := os.FindProcess(l.replica(name).PID)
	l.must(err)
	l.must(process.Signal(syscall.SIGTERM))
	l.expectExit(name, "stopping")
}

func (l *lab) awaitCensus(voter string, replicas int) {
	l.t.Helper()
	eventually(l.t, func() error {
		list, err := l.at(voter).Replicas(l.t.Context())
		if err == nil && (len(list.Replicas) != replicas || slices.ContainsFunc(list.Replicas, func(r client.Replica) bool { return r.Version == "" })) {
			err = fmt.Errorf("%s knows only %+v", voter, list)
		}
		return err
	})
}

func (l *lab) raiseLevel() {
	l.t.Helper()
	l.primary()
	eventually(l.t, func() error { _, err := l.at("voter-1").Upgrade(l.t.Context(), 0, true); return err })
}

func (l *lab) awaitUpgradeNeeded(name string) {
	l.t.Helper()
	l.awaitStatus(name, "in need of an upgrade", func(s client.Status) bool { return s.UpgradeNeeded && strings.Contains(s.Alarm, "upgrade needed") })
}

func TestWhatIsAboveTheLevelIsRejectedByEitherPrimary(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	l.restartAs(nextRelease(t), campLaptop)
	for i, primary := range []string{emberline, nextRelease(t)} {
		l.restartAs(primary, "voter-1")
		l.settle()
		crew, id := l.at(campLaptop), fmt.Sprint("e41:", i)
		l.expect(l.submit(crew, probe(id)), "tentative pending")
		if r := l.final(crew, id); r.Outcome != client.Rejected || r.Cause != client.AboveLevel {
			t.Errorf("got %+v", r)
		}
	}
	l.submit(l.at(campLaptop), bookTender("e41:2"))
	if r := l.final(l.at(campLaptop), "e41:2"); r.Reason != "" {
		t.Errorf("a hint was not left out: %+v", r)
	}

	l.restartAs(emberline, "voter-1", campLaptop) // a rollback, with all that in the log
	l.expectCommittedOnce(probe("e41:0"), probe("e41:1"), bookTender("e41:2"))
	l.user("voter-1").expect("audit", 0, `6 +executed again`, `2 +malformed or of a later release`, `(?m)^0 +truncated`)
}

func TestOnlyAllVotersTogetherRaiseTheLevel(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 3, Camps: 1})
	refused := func(at string, yes bool, why string) {
		t.Helper()
		eventually(t, func() error {
			_, err := l.at(at).Upgrade(t.Context(), uint8(nextLevel), yes)
			if err == nil {
				t.Fatalf("the level was raised, though %s", why)
			} else if statusOf(err) == http.StatusConflict && strings.Contains(err.Error(), why) {
				return nil
			}
			return err
		})
	}
	l.awaitCensus("voter-1", 4)
	l.restartAs(nextRelease(t), "voter-1", "voter-2")
	refused("voter-1", true, "voter-3 runs release "+release.Name+",")
	l.restartAs(nextRelease(t), "voter-3")
	refused(campServer, true, "ask at a voter")
	refused("voter-1", false, "would stop, such as "+campServer)
	l.must(l.Kill("voter-3"))
	l.awaitLinked("voter-1", "voter-3", false)
	refused("voter-1", true, "voter-3 is not linked")
	l.start("voter-3")
	if _, err := l.at("voter-1").Submit(t.Context(), client.Write{Upgrade: &client.Upgrade{Level: uint8(nextLevel)}}); statusOf(err)/100 != 4 {
		t.Fatalf("an upgrade as a plain write: %v", err)
	}

	l.raiseLevel()
	if plan, err := l.at("voter-1").Upgrade(t.Context(), uint8(release.LevelMax), true); err != nil || plan.Level != uint8(nextLevel) {
		t.Fatalf("asking for a lower level gave %+v, %v", plan, err)
	}

	// A voter that is rolled back too late stands aside, and loses nothing.
	l.settle()
	l.restartAs(emberline, "voter-3")
	l.awaitUpgradeNeeded("voter-3")
	l.submit(l.at("voter-3"), bookTender("desk:1"))
	l.expect(l.final(l.at("voter-1"), "desk:1"), "committed booked T-14/0")
	l.restartAs(nextRelease(t), "voter-3")
	l.expectToCount("voter-3")
}

func TestOldCampServerPassesOnWhatItCannotRead(t *testing.T) {
	long.Only(t)
	const office, oldLaptop = "voter-1", "camp-1-laptop-2"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 2})
	l.restartAs(nextRelease(t), office, campLaptop)
	l.raiseLevel()
	l.settle()

	// Hints and a result's attributes stop nobody.
	crew := l.at(campLaptop)
	l.submitAll(crew, bookFlights("e41", 100))
	if r := l.final(crew, "e41:100"); r.Reason != "probed" {
		t.Fatalf("the hint did not reach the primary, or its result did not come back: %+v", r)
	}
	l.expectCommittedOnce(bookFlights("e41", 100)...)
	lastKnown := l.status(campServer).Commit

	// An effect does, though not the laptop behind the server.
	l.expect(l.submit(crew, probe("probe:1")), "tentative applied")
	l.expect(l.final(crew, "probe:1"), "committed applied")
	l.awaitUpgradeNeeded(campServer)
	l.awaitUpgradeNeeded(oldLaptop)
	if r := l.submit(l.at(oldLaptop), bookTender("h7:1")); describe(r) != "tentative booked T-14/0" || !strings.Contains(r.Reason, "upgrade needed") {
		t.Fatalf("a stopped laptop answers %+v", r)
	}
	l.expect(l.final(crew, "h7:1"), "committed booked T-14/0")

	// With the uplink gone, all of it goes by carried files, which the old server writes and reads.
	l.must(l.Cut("camp-1"))
	l.restartAs(emberline, campServer)
	l.submitAll(crew, append(bookFlights("e42", 100), probe("probe:2")))
	l.submit(l.at(campServer), bookTender("desk:1"))
	// If the kill has cost it the commit of h7:1, it counts that as tentative too, since it can't show the commit.
	l.awaitStatus(campServer, "holding 102 writes that have no result", func(s client.Status) bool {
		return s.Progress.ToSend == 102 && s.Received == l.status(office).Commit
	})
	if got := l.readCarried(office, l.writeCarried(campServer)); got.NewWrites != 102 || got.Awaiting != 0 {
		t.Fatalf("the office made %+v of the file", got)
	}
	l.readCarried(campServer, l.writeCarried(office, client.ForSite("camp-1")))
	l.expect(l.final(crew, "probe:2"), "committed applied")
	l.expect(l.final(crew, "desk:1"), "committed booked T-22/2")

	l.awaitSaved(campServer)
	l.restartAs(emberline, campServer)
	l.awaitStatus(campServer, "serving reads", func(s client.Status) bool { return s.Ready })
	if s := l.status(campServer); s.Commit != lastKnown || s.Received != l.status(office).Commit || !s.UpgradeNeeded {
		t.Fatalf("the server should show commit %d, and hold the rest: %+v", lastKnown, s)
	}
	if _, err := l.at(campServer).Result(t.Context(), "desk:1", client.Timeout(time.Millisecond)); statusOf(err) != http.StatusServiceUnavailable || !strings.Contains(err.Error(), "upgrade needed") {
		t.Fatalf("of a write that it acknowledged and can't show, the server says: %v", err)
	}

	l.restartAs(nextRelease(t), campServer, oldLaptop) // still without an uplink
	l.expectCommittedOnce(probe("probe:1"), probe("probe:2"), bookTender("h7:1"), bookTender("desk:1"))

	// A laptop that is rolled back too late would have to show less than it has, so it shows nothing.
	l.awaitSaved(oldLaptop)
	l.shutDown(oldLaptop)
	l.restartAs(emberline, oldLaptop)
	l.awaitStatus(oldLaptop, "holding reads back", func(s client.Status) bool { return strings.Contains(s.OldFolder, "upgrade needed") && !s.Ready })
	l.expect(l.submit(l.at(oldLaptop), bookTender("h7:2")), "tentative pending")
	l.awaitWrite(campLaptop, "h7:2")
}

func TestNewClusterStartsAtTheHighestLevel(t *testing.T) {
	long.Only(t)
	t.Parallel()
	office := newComputer(t)
	office.binary = nextRelease(t)
	office.run("init", "--api", office.api, "--listen", office.peer)
	office.switchOn()
	office.commits(probe("desk:1"))
	if version := office.run("version", "--json"); !strings.Contains(strings.Join(strings.Fields(version), ""), fmt.Sprintf(`"level":%d`, nextLevel)) {
		t.Errorf("version says %s", version)
	}
	office.await("past the new effect", func(s client.Status) bool { return s.Commit == 1 && s.FirstLevel == uint8(nextLevel) })
	office.expect(office.result(office.user(), "desk:1"), "committed applied")
}

func TestFoldersOfOtherFormatsAreLeftUntouched(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	server := l.replica(campServer)
	l.must(l.Kill(campServer))
	for format, why := range map[int]string{4: "from before release 0.1.0", release.Folder + 1: "from a later release"} {
		l.must(os.WriteFile(filepath.Join(server.Dir, "emberline.json"), fmt.Appendf(nil, `{"format": %d}`, format), 0o600))
		before := l.fileSums(server.Dir)
		l.expectRefusal(server.Dir, l.identityDir(campServer), why)
		if diff := cmp.Diff(before, l.fileSums(server.Dir)); diff != "" {
			t.Errorf("the folder changed:\n%s", diff)
		}
	}
}

func TestPeerWithNoLinkVersionInCommonIsExplained(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	config := l.laptopKey("future").ClientTLS()
	config.NextProtos = []string{"emberline/91", "emberline/90"}
	conn, err := tls.Dial("tcp", l.replica("voter-1").Peer, config)
	l.must(err)
	var told [4]byte
	_, err = io.ReadFull(conn, told[:])
	l.must(err)
	l.must(conn.Close())
	if told != [4]byte{0, release.LinkMin, 0, release.LinkMax} {
		t.Errorf("the voter gave its range as %v", told)
	}
	l.awaitStatus("voter-1", "explaining the mismatch", func(s client.Status) bool {
		return len(s.Mismatches) == 1 && strings.Contains(s.Mismatches[0], "link versions 90 to 91") && strings.HasSuffix(s.Mismatches[0], "upgrade this replica")
	})
}

func TestAnotherReleaseIgnoresTheCheckpoint(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1})
	l.restartAs(nextRelease(t), "voter-1")
	for batch := range slices.Chunk(bookFlights("desk", 140_000), 10_000) {
		l.submitAll(l.at("voter-1"), batch)
	}
	l.settle()
	eventually(t, func() error {
		_, err := os.Stat(filepath.Join(l.replica("voter-1").Dir, "history", "STATE"))
		return err
	})
	before := l.status("voter-1")
	l.restartAs(emberline, "voter-1")
	l.awaitStatus("voter-1", "where it was", func(s client.Status) bool { return s.Ready && s.Digest == before.Digest })
	if !strings.Contains(l.logOf("voter-1"), "can't use the checkpoint") {
		t.Error("the checkpoint was not set aside")
	}
}
