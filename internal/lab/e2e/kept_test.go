package e2e

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"emberline/client"
)

// A kept cluster is the homes of a cluster's machines, in the very bytes that an earlier program
// left, together with what that program answered. kept_record_test.go tells how it came about.
// Its certificates and tokens never expire, and its keys guard nothing.
type keptCluster struct {
	*lab
	homes map[string]*computer
	keptAnswers
}

// keptClusters names the files in testdata.
var keptClusters = []string{"172bb3d7-level-1", "172bb3d7-level-2", "172bb3d7-returning", "28fc2a94-level-3", "28fc2a94-returning", "027dbb4e-level-4", "027dbb4e-returning", "97c8372a-level-5", "97c8372a-returning"}

type keptAnswers struct {
	Voters   []string
	Crew     string                  // the token of the crew that owns the bookings
	IDs      []string                // of the writes of all stories
	Sessions map[string]string       // by story
	Serves   map[string][]string     // by home, the stories whose sessions could read there
	Retries  map[string]client.Write // by story, a write for the upgraded voters, which goes with the story's session
	Before   map[string]keptView     // by home, just before it was switched off
	Settled  keptView                // what the same program made of it all, after bringBack
}

// A keptView is what one replica says about the stories. Each map is by id.
type keptView struct {
	Results  map[string]string
	Bookings map[string]string
	Holds    map[string]string
	Fleet    map[string]string
	Changes  map[string]client.ChangeKind
}

func slotWords(slots []client.Slot) (words string) {
	for _, s := range slots {
		words += fmt.Sprintf(" %s/%d %s+%s", s.Resource, s.Choice, s.Start.UTC().Format("2006-01-02T15"), s.End.Sub(s.Start))
	}
	return words
}

func (k *keptCluster) look(home string) keptView {
	c, ctx := k.homes[home], k.t.Context()
	c.await("ready", func(s client.Status) bool { return s.Ready })
	v := keptView{map[string]string{}, map[string]string{}, map[string]string{}, map[string]string{}, map[string]client.ChangeKind{}}
	admin := c.as(k.homes["a"].token())
	for _, id := range k.IDs {
		if r, err := admin.Result(ctx, id, client.Timeout(0)); err == nil {
			v.Results[id] = fmt.Sprintf("%s %d %s%s", r.State, r.Commit, r.Outcome, slotWords(r.Slots))
			if r.Cause == client.Superseded {
				v.Results[id] += " superseded"
			}
			if r.CoveredBy != "" {
				v.Results[id] += " covered by " + r.CoveredBy
			}
		}
		if b, err := admin.Booking(ctx, id, client.Timeout(0)); err == nil {
			v.Bookings[id] = fmt.Sprintf("%s %s version %s by %s, %s, %s, %s:%s", b.State, b.Status, b.Version, b.By, b.Crew, b.Incident, b.Note, slotWords(b.Slots))
		}
	}
	for h, err := range admin.Holds(ctx, "") {
		k.must(err)
		v.Holds[h.ID] = fmt.Sprintf("%s %s %v %s in force %t", h.State, h.Site, h.Resources, h.Start.UTC().Format(time.DateOnly), h.InForce)
	}
	for r, err := range admin.Resources(ctx) {
		k.must(err)
		v.Fleet[r.ID] = fmt.Sprintf("%s %s %v,%v %v in service %t", r.State, r.Kind, r.Lat, r.Lon, r.Tags, r.InService)
		if len(r.Attributes) > 0 {
			v.Fleet[r.ID] += fmt.Sprint(" ", r.Attributes)
		}
	}
	for change, err := range admin.Changes(ctx, client.Filter{}) {
		k.must(err)
		v.Changes[change.Booking] = change.Kind
	}
	return v
}

// expectToShow holds a replica to all that an earlier view had. A final result must be the same
// to the commit. Whatever else was there must be there, and read the same but for having become final.
func (k *keptCluster) expectToShow(home string, want keptView, sameCommits bool) {
	k.t.Helper()
	got := k.look(home)
	compare := func(what string, got, want map[string]string, skipped int) {
		for _, id := range slices.Sorted(maps.Keys(want)) {
			was, now := strings.Fields(want[id]), strings.Fields(got[id])
			final := was[0] == string(client.Committed)
			switch {
			case len(now) == 0:
				k.t.Errorf("%s lacks the %s %s, which was %q", home, what, id, want[id])
			case !final && slices.Contains(was, string(client.Pending)):
			case final && (now[0] != was[0] || sameCommits && got[id] != want[id]) || !slices.Equal(was[skipped:], now[skipped:]):
				k.t.Errorf("at %s, the %s %s is %q, and was %q", home, what, id, got[id], want[id])
			}
		}
	}
	compare("result", got.Results, want.Results, 2)
	compare("booking", got.Bookings, want.Bookings, 1)
	compare("hold", got.Holds, want.Holds, 1)
	compare("resource", got.Fleet, want.Fleet, 1)
	for id, kind := range want.Changes {
		if got.Changes[id] == "" {
			k.t.Errorf("%s no longer lists %s, which was listed as %s", home, id, kind)
		}
	}
	for id, kind := range got.Changes {
		if strings.HasPrefix(id, "quiet-") && want.Changes[id] == "" {
			k.t.Errorf("%s lists %s as %s, though its crew knows how it stands", home, id, kind)
		}
	}
}

func keptPath(name, extension string) string {
	return filepath.Join("testdata", "release-"+name+extension)
}

// packHomes writes each file of the homes as a PEM block.
func packHomes(t *testing.T, name, title string, homes map[string]*computer) {
	l, text := lab{t: t}, bytes.NewBufferString(title+"\n")
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	l.must(err)
	for _, home := range slices.Sorted(maps.Keys(homes)) {
		dir := os.DirFS(homes[home].home)
		l.must(fs.WalkDir(dir, ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || entry.Name() == "BALLAST" {
				return err
			}
			data, err := fs.ReadFile(dir, path)
			l.must(err)
			return pem.Encode(text, &pem.Block{Type: "ZSTD FILE", Headers: map[string]string{"Home": home, "Path": path}, Bytes: packer.EncodeAll(data, nil)})
		}))
	}
	l.must(os.WriteFile(keptPath(name, ".pem"), text.Bytes(), 0o644))
}

func unpackHomes(t *testing.T, name string) map[string]*computer {
	l, homes := lab{t: t}, map[string]*computer{}
	text, err := os.ReadFile(keptPath(name, ".pem"))
	l.must(err)
	unpacker, err := zstd.NewReader(nil)
	l.must(err)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		home, data := block.Headers["Home"], block.Bytes
		if homes[home] == nil {
			homes[home] = newComputer(t)
		}
		if block.Type == "ZSTD FILE" {
			data, err = unpacker.DecodeAll(data, nil)
			l.must(err)
		}
		path := filepath.Join(homes[home].home, block.Headers["Path"])
		l.must(os.MkdirAll(filepath.Dir(path), 0o700))
		l.must(os.WriteFile(path, data, 0o600))
	}
	return homes
}

func openKept(t *testing.T, name string) *keptCluster {
	k := &keptCluster{lab: &lab{t: t}, homes: unpackHomes(t, name)}
	text, err := os.ReadFile(keptPath(name, ".json"))
	k.must(err)
	k.must(json.Unmarshal(text, &k.keptAnswers))
	return k
}

// switchOnBeside starts a kept home on its new ports.
func (c *computer) switchOnBeside(peers ...*computer) {
	flags := []string{"--api", c.api, "--listen", c.peer, "--advertise", c.peer}
	for _, peer := range peers {
		flags = append(flags, "--join", peer.peer)
	}
	c.switchOn(flags...)
}

func (k *keptCluster) pick(names ...string) (computers []*computer) {
	for _, name := range names {
		computers = append(computers, k.homes[name])
	}
	return computers
}

func (k *keptCluster) startVoters() {
	for _, v := range k.pick(k.Voters...) {
		v.switchOnBeside(k.pick(k.Voters...)...)
	}
	k.homes["a"].forces() // since all have new addresses
	expectAgreement(k.pick(k.Voters...), nil)
}

func (k *keptCluster) session(story, home string) *client.Client {
	return client.New(withSession(configFor("http://"+k.homes[home].api, k.Crew), k.Sessions[story]))
}

// bringBack returns the dark camps to the running voters, in an order that decides each story.
func (k *keptCluster) bringBack() {
	office, voters := k.homes["a"], k.pick(k.Voters...)
	for _, story := range slices.Sorted(maps.Keys(k.Retries)) {
		w := k.Retries[story]
		k.submit(k.session(story, "a"), w)
		k.final(office.user(), w.ID)
	}
	k.homes["far"].switchOnBeside(voters...)
	expectAgreement(append(voters, k.homes["far"]), nil)

	file, err := os.ReadFile(filepath.Join(k.homes["server"].home, "carried"))
	k.must(err)
	eventually(k.t, func() error { _, err := office.user().ReadCarried(k.t.Context(), bytes.NewReader(file)); return err })
	k.expect(k.final(office.user(), "carried:1"), "committed booked T-14/0")

	k.homes["server"].switchOnBeside(voters...)
	k.homes["laptop"].switchOnBeside(k.homes["server"])
	var writes []client.Write
	for _, id := range k.IDs {
		writes = append(writes, client.Write{ID: id})
	}
	expectAgreement(append(voters, k.pick("far", "server", "laptop")...), writes)
}

func forEachKept(t *testing.T, test func(k *keptCluster)) {
	t.Parallel()
	for _, name := range keptClusters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(openKept(t, name))
		})
	}
}

func TestKeptCampsShowWhatTheyDidWhileStillDark(t *testing.T) {
	forEachKept(t, func(k *keptCluster) {
		for _, home := range []string{"laptop", "server", "far"} {
			c := k.homes[home]
			c.switchOnBeside()
			k.expectToShow(home, k.Before[home], true)
			for _, story := range k.Serves[home] {
				if _, err := k.session(story, home).Resource(k.t.Context(), "T-14"); err != nil {
					k.t.Errorf("%s no longer serves the session of %s: %v", home, story, err)
				}
			}
			if home == "laptop" {
				for _, command := range [][]string{{"list"}, {"show", "typed:1"}} {
					if said := c.run(append(command, "--url", "http://"+c.api)...); !strings.Contains(said, "typed:1") || !strings.Contains(said, "T-22") {
						k.t.Errorf("%v says %q", command, said)
					}
				}
			}
			if file, err := os.ReadFile(filepath.Join(k.homes["a"].home, "carried")); err == nil && home == "far" {
				got, err := c.as(k.homes["a"].token()).ReadCarried(k.t.Context(), bytes.NewReader(file))
				k.must(err)
				c.await("at the file's last commit", func(s client.Status) bool { return got.NewCommits > 0 && s.Commit == got.Commit })
				k.expect(k.result(c.as(k.Crew), "quiet-last:1"), "committed booked T-14/0")
			}
			c.switchOff()
		}
	})
}

func TestKeptClustersSettleAsTheyWouldHave(t *testing.T) {
	forEachKept(t, func(k *keptCluster) {
		k.startVoters()
		for _, voter := range k.Voters {
			k.expectToShow(voter, k.Before[voter], true)
		}
		k.bringBack()
		k.expectToShow("a", k.Settled, false)
		final := k.look("a")
		for home, before := range k.Before {
			for id, was := range before.Results {
				if strings.HasPrefix(was, "committed") && final.Results[id] != was {
					k.t.Errorf("%s was %q at %s, and is %q", id, was, home, final.Results[id])
				}
			}
			for story := range k.Sessions {
				if _, err := k.session(story, home).Resource(k.t.Context(), "T-14"); err != nil {
					k.t.Errorf("%s doesn't serve the session of %s: %v", home, story, err)
				}
			}
		}
		for id, result := range final.Results {
			if strings.Contains(id, "earlier") && !strings.HasSuffix(result, "superseded") {
				k.t.Errorf("%s is %q, though a later word of its session had committed", id, result)
			}
		}
		k.acknowledgesAll("laptop")
		k.homes["a"].run("audit", "--url", "http://"+k.homes["a"].api)
	})
}

// acknowledgesAll shows that an old change can be ended.
func (k *keptCluster) acknowledgesAll(home string) {
	if s, err := k.homes[home].user().Status(k.t.Context()); err == nil && s.Level < 2 {
		return
	}
	crew := k.homes[home].as(k.Crew)
	changes, err := client.Collect(crew.Changes(k.t.Context(), client.Filter{}))
	k.must(err)
	k.must(crew.Acknowledge(k.t.Context(), changes, client.WaitCommitted(patience)))
	if left, err := client.Collect(crew.Changes(k.t.Context(), client.Filter{})); err != nil || len(changes) == 0 || len(left) > 0 {
		k.t.Errorf("of %d changes, these outlast their acknowledgement: %+v, %v", len(changes), left, err)
	}
}

func TestKeptBackupsRestore(t *testing.T) {
	forEachKept(t, func(k *keptCluster) {
		for _, v := range k.pick(k.Voters...) {
			k.must(os.RemoveAll(filepath.Join(v.home, "data")))
			v.run("restore", filepath.Join(v.home, "backup"))
		}
		k.startVoters()
		want := k.Before[k.Voters[len(k.Voters)-1]] // which holds no tentative write
		k.expectToShow("a", want, true)
		k.homes["a"].commits(cancelOf("restored:1", "nothing"))
	})
}

// The kept homes of release 0.1.0 are those of a voter, a camp's server, and a laptop that was killed with
// unsent writes. Beside them lie a backup of the voter and a carried file from the server.
func TestKeptHomesOfTheFirstReleaseOpen(t *testing.T) {
	t.Parallel()
	homes := unpackHomes(t, "0.1.0")
	office, server, laptop := homes["voter"], homes["server"], homes["laptop"]
	committed, carried, unsent := everyOperation("early"), everyOperation("carried"), everyOperation("unsent")

	laptop.switchOnBeside(server)
	laptop.expect(laptop.result(laptop.user(), "early:31"), "committed booked T-14/0")
	laptop.expect(laptop.result(laptop.user(), "unsent:32"), "tentative rejected")
	laptop.expect(laptop.result(laptop.user(), "unsent:33"), "tentative applied")
	laptop.switchOff()

	office.switchOnBeside(office)
	office.forces() // since it has a new address
	file, err := os.ReadFile(filepath.Join(server.home, "carried"))
	office.must(err)
	eventually(t, func() error { _, err := office.user().ReadCarried(t.Context(), bytes.NewReader(file)); return err })
	office.expect(office.final(office.user(), "carried:31"), "committed booked T-22/2")

	server.switchOnBeside(office)
	laptop.switchOnBeside(server)
	laptop.commits(committed[0], bookTender("today:1")) // the first is a retry
	expectAgreement([]*computer{office, server, laptop}, slices.Concat(committed, carried, unsent))
	office.run("audit", "--url", "http://"+office.api)
	office.run("restore", filepath.Join(office.home, "backup"), "--data", t.TempDir())
}
