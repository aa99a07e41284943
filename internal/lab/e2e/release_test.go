package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster/clustertest"
)

// These tests hold today's build to every release that CHANGELOG.md names. Only the release's own
// program sets a cluster up, so nothing of today's gets into its certificates or folders.

var releaseHeading = regexp.MustCompile(`(?m)^## (\S+) \((\w+)\)`)

func forEachRelease(t *testing.T, test func(t *testing.T, name, commit string)) {
	t.Parallel()
	changes, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	headings := releaseHeading.FindAllStringSubmatch(string(changes), -1)
	if len(headings) == 0 {
		t.Skip("CHANGELOG.md names no release yet")
	}
	for _, h := range headings {
		t.Run(h[1], func(t *testing.T) {
			t.Parallel()
			test(t, h[1], h[2])
		})
	}
}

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

func TestReleasesWorkBesideToday(t *testing.T) {
	forEachRelease(t, func(t *testing.T, _, commit string) {
		released := buildCommit(t, commit)
		a, server, laptop := foundWith(t, released)
		b, c := a.enrolsVoter("b"), a.enrolsVoter("c")
		a.awaitGroup("a b c")
		all := []*computer{a, b, c, server, laptop}

		// Each machine that changes its program has just taken writes, and so has every other.
		var writes []client.Write
		write := func() {
			for _, at := range all {
				batch := everyOperation(fmt.Sprint("crew", len(writes)))
				_, err := at.user().SubmitBatch(t.Context(), batch)
				at.must(err)
				writes = append(writes, batch...)
			}
		}
		change := func(binary string, computers ...*computer) {
			for _, each := range computers {
				write()
				each.switchOff()
				each.binary = binary
				each.switchOn()
				expectAgreement(all, writes)
			}
		}
		change(emberline, b)
		a.makesPrimary("b")
		change(emberline, laptop, server)
		change(released, laptop, b, server) // a rollback
		change(emberline, a, b, c)

		// Crews that use nothing new go on writing at the old machines, and get their results at the voters.
		eventually(t, func() error { _, err := a.try("", "upgrade", "--yes"); return err })
		write()
		a.final(a.user(), writes[len(writes)-1].ID)
		laptop.switchOff()
		laptop.binary = emberline
		laptop.switchOn()
		write()
		expectAgreement([]*computer{a, b, c, laptop}, writes[len(writes)-1:])
		change(emberline, server)
		a.run("audit")
	})
}

// Voters of release 0.1.0 would elect at once, and give the camp's commit numbers out again.
func TestOneVoterOfTodayHoldsRestoredOnesOfAReleaseBack(t *testing.T) {
	forEachRelease(t, func(t *testing.T, _, commit string) {
		a, server, laptop := foundWith(t, buildCommit(t, commit))
		voters := []*computer{a, a.enrolsVoter("b"), a.enrolsVoter("c")}
		a.awaitGroup("a b c")
		all := append([]*computer{server, laptop}, voters...)
		expectAgreement(all, nil)
		for _, v := range voters {
			v.run("backup", filepath.Join(v.home, "backup"), "--token", a.token())
		}
		writes := everyOperation("before")
		laptop.commits(writes...)
		expectAgreement(all, writes)

		voters[2].shutDown() // which saves its mark, so that it waits for the camp however slow that is
		voters[2].binary = emberline
		for _, v := range voters {
			v.switchOff()
		}
		for i, v := range voters {
			v.must(os.RemoveAll(filepath.Join(v.home, "data")))
			v.run("restore", filepath.Join(v.home, "backup"))
			v.switchOn()
			after := everyOperation(fmt.Sprint("after", i))
			_, err := v.user().SubmitBatch(t.Context(), after)
			v.must(err)
			writes = append(writes, after...)
		}
		laptop.commits(bookTender("later:1"))
		expectAgreement(all, writes)
	})
}

<<<<<<< HEAD
func TestAReadAtAReleasedReplicaForgetsNoWriteThatWasGivenUp(t *testing.T) {
	forEachRelease(t, func(t *testing.T, _, commit string) {
		if r := turnUpAfterALaterAmend(t, commit, false, false); r.Cause != client.Superseded {
			t.Errorf("the earlier amend is %+v", r)
		}
	})
}

func TestAnAmendAtReleaseOneGuardsAgainstAWriteThatWasGivenUp(t *testing.T) {
	forEachRelease(t, func(t *testing.T, _, commit string) {
		if r := turnUpAfterALaterAmend(t, commit, false, true); r.Cause != client.Superseded {
			t.Errorf("the earlier amend is %+v", r)
		}
	})
}

func TestAResetAtAReleasedReplicaForgetsNoWrite(t *testing.T) {
	forEachRelease(t, func(t *testing.T, _, commit string) {
		for _, there := range []bool{false, true} {
			if r := turnUpAfterALaterAmend(t, commit, true, there); r.Cause != client.Superseded {
				t.Errorf("the earlier amend is %+v", r)
			}
		}
	})
}

// turnUpAfterALaterAmend returns the result of an amend whose laptop was given up for lost. Before that turns up, the
// session is reset, reads at a replica of a release, and amends the booking again. The reset and the amend are there, or at one of today.
func turnUpAfterALaterAmend(t *testing.T, commit string, resetThere, amendThere bool) client.Result {
	office, server, laptop := foundWith(t, buildCommit(t, commit))
	booking := client.Write{ID: "booking", Book: &client.Book{Needs: onDay("T-14", 0)}}
	amend := func(crew *client.Client, id string, day int) {
		_, err := crew.Submit(t.Context(), client.Write{ID: id, Amend: &client.Amend{Booking: booking.ID, Needs: onDay("T-14", day)}})
		office.must(err)
	}
	office.commits(booking)
	expectAgreement([]*computer{office, server, laptop}, []client.Write{booking})
	office.switchOff()
	server.switchOff()
	crew := laptop.as(office.token())
	amend(crew, "earlier", 1)
	laptop.switchOff()
	office.binary = emberline
	office.switchOn()
	server.switchOn()

	crew = crew.At("http://" + office.api)
	old := crew.At("http://" + server.api)
	at := map[bool]*client.Client{false: crew, true: old}
	read := func(c *client.Client) {
		eventually(t, func() error { _, err := c.Booking(t.Context(), booking.ID); return err })
	}
	eventually(t, func() error { return at[resetThere].ResetSession(t.Context()) })
	read(old)
	amend(at[amendThere], "later", 2)
	read(old) // no read waits for the lost write again
	office.final(crew, "later")
	laptop.switchOn()
	return office.final(crew, "earlier")
}

func TestADeclaredRetryIsAcceptedAtReleaseOne(t *testing.T) {
	t.Parallel()
	spec, err := cluster.Spec{Voters: 1}.From(t.Context(), buildCommit(t, "dd8a116"))
	if err != nil {
		t.Fatal(err)
	}
	l := startLab(t, spec)
	failingOver := func() *client.Client {
		return client.New(client.Config{URLs: []string{l.deaf("voter-1"), l.replica("voter-1").URL}, Token: l.Token})
	}
	one, err := failingOver().Submit(t.Context(), client.Write{Book: &client.Book{Needs: onDay("T-14", 0)}}, client.SentBefore())
	l.must(err)
	batch, err := failingOver().SubmitBatch(t.Context(), []client.Write{{Book: &client.Book{Needs: onDay("T-14", 1)}}}, client.SentBefore())
	l.must(err)
	if one.Outcome != client.Booked || batch[0].Outcome != client.Booked {
		t.Errorf("the answers are %+v and %+v", one, batch)
	}
=======
// A release's kept homes are those of a voter, a camp's server, and a laptop that was killed with
// unsent writes. Beside them lie a backup of the voter and a carried file from the server.
//
// They must be the very bytes that the release wrote, so they are kept as one text file of PEM
// blocks. Their certificates and tokens never expire, and their keys guard nothing.
func keptPath(release string) string { return filepath.Join("testdata", "release-"+release+".pem") }

func keptTitle(commit string) string {
	return "Made by the program of commit " + commit + "; see release_test.go.\n"
}

// The writes in the kept homes.
func keptWrites() (committed, carried, unsent []client.Write) {
	return everyOperation("early"), everyOperation("carried"), everyOperation("unsent")
}

func keepHomes(t *testing.T, name, commit string) {
	office, server, laptop := foundWith(t, buildCommit(t, commit))
	committed, carried, unsent := keptWrites()
	laptop.commits(committed...)
	expectAgreement([]*computer{office, server, laptop}, committed)
	office.run("backup", filepath.Join(office.home, "backup"))
	office.shutDown()
	_, err := server.user().SubmitBatch(t.Context(), carried)
	server.must(err)
	server.run("carry", "write", filepath.Join(server.home, "carried"), "--token", office.token())
	laptop.await("holding its server's writes", func(s client.Status) bool { return s.Tentative == len(carried) })
	server.shutDown()
	_, err = laptop.user().SubmitBatch(t.Context(), unsent)
	laptop.must(err)
	laptop.switchOff()

	text := bytes.NewBufferString(keptTitle(commit))
	for i, c := range []*computer{office, server, laptop} {
		home := os.DirFS(c.home)
		c.must(fs.WalkDir(home, ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := fs.ReadFile(home, path)
			c.must(err)
			return pem.Encode(text, &pem.Block{Type: "FILE", Headers: map[string]string{"Home": keptHomes[i], "Path": path}, Bytes: data})
		}))
	}
	office.must(os.MkdirAll("testdata", 0o755))
	office.must(os.WriteFile(keptPath(name), text.Bytes(), 0o644))
}

var keptHomes = []string{"voter", "server", "laptop"}

func unpackHomes(t *testing.T, name, commit string) (office, server, laptop *computer) {
	text, err := os.ReadFile(keptPath(name))
	if err != nil || !bytes.HasPrefix(text, []byte(keptTitle(commit))) {
		t.Fatalf("%s is missing, or not of commit %s; make it with `go test ./internal/lab/e2e -run KeptHomes -keep %s`", keptPath(name), commit, name)
	}
	computers := []*computer{newComputer(t), newComputer(t), newComputer(t)}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		c := computers[slices.Index(keptHomes, block.Headers["Home"])]
		path := filepath.Join(c.home, block.Headers["Path"])
		c.must(os.MkdirAll(filepath.Dir(path), 0o700))
		c.must(os.WriteFile(path, block.Bytes, 0o600))
	}
	return computers[0], computers[1], computers[2]
}

func TestKeptHomesOfReleasesOpen(t *testing.T) {
	forEachRelease(t, func(t *testing.T, name, commit string) {
		if *keepRelease == name {
			keepHomes(t, name, commit)
		}
		office, server, laptop := unpackHomes(t, name, commit)
		committed, carried, unsent := keptWrites()
		start := func(c, peer *computer) { c.switchOn("--api", c.api, "--listen", c.peer, "--join", peer.peer) } // the ports have changed

		start(laptop, server)
		laptop.expect(laptop.result(laptop.user(), "early:31"), "committed booked T-14/0")
		laptop.expect(laptop.result(laptop.user(), "unsent:32"), "tentative rejected")
		laptop.expect(laptop.result(laptop.user(), "unsent:33"), "tentative applied")
		laptop.switchOff()

		start(office, office)
		file, err := os.ReadFile(filepath.Join(server.home, "carried"))
		office.must(err)
		eventually(t, func() error { _, err := office.user().ReadCarried(t.Context(), bytes.NewReader(file)); return err })
		office.expect(office.final(office.user(), "carried:31"), "committed booked T-22/2")

		start(server, office)
		start(laptop, server)
		laptop.commits(committed[0], bookTender("today:1")) // the first is a retry
		expectAgreement([]*computer{office, server, laptop}, slices.Concat(committed, carried, unsent))
		office.run("audit", "--url", "http://"+office.api)
		office.run("restore", filepath.Join(office.home, "backup"), "--data", t.TempDir())
	})
>>>>>>> main
}
