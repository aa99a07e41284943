package node

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/long"
	"emberline/internal/trust"
)

// Each harm returns what is left of a file, or nil if nothing is.
var harms = map[string]func(*rand.Rand, []byte) []byte{
	"deleted": func(*rand.Rand, []byte) []byte { return nil },
	"shortened": func(rng *rand.Rand, data []byte) []byte {
		return append([]byte{}, data[:rng.IntN(max(1, len(data)))]...)
	},
	"flipped": func(rng *rand.Rand, data []byte) []byte {
		if data = append([]byte{}, data...); len(data) > 0 {
			data[rng.IntN(len(data))] ^= 1 << rng.IntN(8)
		}
		return data
	},
}

func TestAnyFileOfAHomeIsDamagedShortenedOrDeleted(t *testing.T) {
	long.Only(t)
	var waiting []string // the writes that only the laptop has
	s := story{homes: voterAndLaptop, prepare: func(r *powerRig) {
		r.useAll()
		settled := len(r.told)
		for range 2 { // a start moves the first half into a table
			r.start("laptop")
			for range 20 {
				r.book("laptop", 1)
			}
			r.stop("laptop")
		}
		for f := range r.told[settled:].facts("acknowledged") {
			waiting = append(waiting, f.id)
		}
	}}
	sound, told := s.setUp(t)

	largest := map[string]string{} // of each kind of file
	for path, data := range sound {
		if kind := numbers.ReplaceAllString(path, "N"); data != nil && !strings.HasSuffix(path, "/") && len(data) >= len(sound[largest[kind]]) && path != "token" {
			largest[kind] = path
		}
	}
	var all sync.WaitGroup
	for kind, path := range largest {
		for how, harm := range harms {
			name := kind + " " + how
			all.Go(func() {
				recoveries <- struct{}{}
				defer func() { <-recoveries }()
				t.Run(name, func(t *testing.T) {
					r := newPowerRig(t, s, sound.write(t), nextHost())
					defer r.stopAll()
					r.told = told
					left := harm(rand.New(rand.NewPCG(1, uint64(crc32.ChecksumIEEE([]byte(name))))), sound[path])
					r.outlive(path, sound[path], left, waiting)
				})
			})
		}
	}
	all.Wait()
}

// outlive puts what is left of a file in its place, and holds the cluster to all that its clients were told.
func (r *powerRig) outlive(path string, whole, left []byte, waiting []string) {
	mustDo(r.t, os.Remove(r.path(path)))
	if left != nil {
		mustDo(r.t, os.WriteFile(r.path(path), left, 0o600))
	}
	home, _, _ := strings.Cut(path, "/")
	if err := r.tryStart(home); err != nil {
		// Only the key, a folder without a label and the only voter's history take an operator.
		name := filepath.Base(path)
		advice := map[bool]string{true: "from a backup", false: name}[strings.HasPrefix(path, "voter-a/data/history/")]
		if !strings.Contains(err.Error(), advice) || advice == name && filepath.Ext(name) != ".pem" && (name != "emberline.json" || left != nil) {
			r.t.Fatalf("it does not start: %v", err)
		}
		if advice != name {
			return
		}
		mustDo(r.t, os.WriteFile(r.path(path), whole, 0o600))
	}
	r.startAll()
	voter, laptop := r.nodes["voter-a"], r.nodes["laptop"]
	r.await("both to agree", func() bool {
		theirs, ours := voter.Status(), laptop.Status()
		return theirs.Ready && ours.Ready && theirs.Digest == ours.Digest && theirs.Tentative+ours.Tentative == 0
	})
	for f := range r.told.facts("final") {
		if now := r.commitOf(f.id); now != f.commit {
			r.t.Errorf("%s was final as commit %d, and is now %d", f.id, f.commit, now)
		}
	}
	commits := map[string]int{}
	for c := range voter.Reach().Commit {
		e, _, _ := voter.shell.Load().folder.History.Commit(c + 1) // the only voter goes on without old commits that it can't read
		commits[e.ID]++
	}
	for _, id := range waiting {
		if commits[id] != 1 {
			r.t.Errorf("%s has committed %d times; the alarm is %q", id, commits[id], laptop.Status().Alarm)
		}
	}
}

// tryStart has a replica read its whole folder, and stops it again.
func (r *powerRig) tryStart(home string) error {
	if _, err := trust.LoadIdentity(r.path(home + "/identity")); err != nil {
		return err
	}
	n, err := Start(r.config(home))
	if err != nil {
		return err
	}
	select {
	case <-n.shell.Load().loaded:
	case <-n.shell.Load().replaced:
	case <-n.Done():
	}
	return n.Close()
}

func TestAVoterKeepsTheWritesThatOnlyItsDamagedHistoryHad(t *testing.T) {
	t.Parallel()
	story{homes: []string{"voter-a", "voter-b", "voter-c"}, prepare: func(r *powerRig) {
		defer r.stopAll()
		r.startAll()
		for _, home := range r.homes[1:] {
			r.await("a promotion", func() bool { return r.nodes["voter-a"].ChangeGroup(r.ctx, commit.Promote, home, nil) == nil })
		}
		r.book("voter-c", 20)
		r.settle()
		r.stop("voter-c")
		r.start("voter-c") // which moves those into a table
		r.book("voter-c", 20)
		r.settle()
		r.stopAll()
		for _, home := range r.homes[:2] {
			cfg := r.config(home)
			cfg.KeepLog = 1
			r.nodes[home] = must(Start(cfg))
		}
		for _, path := range must(filepath.Glob(r.path("voter-c/data/history/MANIFEST-*"))) {
			mustDo(t, os.Truncate(path, 10))
		}
		history := r.start("voter-c").shell.Load().folder.History
		r.await("its commits", func() bool { return history.Synced() >= 40 })
		for c := range bayou.CSN(40) {
			if request, err := history.Request(c + 1); request.Body == "" {
				t.Fatalf("commit %d has lost its write: %v", c+1, err)
			}
		}
	}}.setUp(t)
}

func TestReclaimMakesNoFolderInThePlaceOfOneThatIsNotThere(t *testing.T) {
	t.Parallel()
	cfg, mountPoint := newHome(t, trust.Voter), t.TempDir()
	if err := Reclaim(mountPoint, cfg.KeyDir, cfg.Identity); err == nil || len(must(os.ReadDir(mountPoint))) > 0 {
		t.Errorf("in an empty folder: %v", err)
	}
	mustDo(t, os.WriteFile(filepath.Join(cfg.KeyDir, mountFile), withChecksum([]byte(mountPoint)), 0o600))
	if err := Reclaim(mountPoint, cfg.KeyDir, cfg.Identity); err == nil || !strings.Contains(err.Error(), "not mounted") {
		t.Errorf("without the disk: %v", err)
	}
}

func TestAReplicaDoesNotStartWithoutTheDiskOfItsFolder(t *testing.T) {
	t.Parallel()
	cfg, mountPoint := newHome(t, trust.Laptop), t.TempDir()
	record := filepath.Join(cfg.KeyDir, mountFile)
	cfg.Dir = "/proc/data" // on another file system; nothing is written there
	if cfg.noteMount(); string(withoutChecksum(must(os.ReadFile(record)))) != "/proc" || cfg.checkMounted() != nil {
		t.Errorf("with the disk mounted: %v", cfg.checkMounted())
	}

	cfg.Dir = filepath.Join(mountPoint, "data")
	mustDo(t, os.WriteFile(record, withChecksum([]byte(mountPoint)), 0o600))
	if _, err := Start(cfg); err == nil || !strings.Contains(err.Error(), fmt.Sprint("delete ", record)) || len(must(os.ReadDir(mountPoint))) > 0 {
		t.Fatalf("without the disk: %v", err)
	}
	mustDo(t, os.Remove(record))
	mustDo(t, must(Start(cfg)).Close())
}

func TestAVoterThatCannotSaveItsRosterWaitsAndResumes(t *testing.T) {
	t.Parallel()
	story{homes: []string{"voter-a", "voter-b"}, prepare: func(r *powerRig) {
		defer r.stopAll()
		obstacle := r.path("voter-b/identity/" + rosterCopyFile) // no file can take a folder's name, even for root
		mustDo(t, os.Mkdir(obstacle, 0o700))
		r.startAll()
		r.await("the alarm", func() bool { return strings.Contains(r.nodes["voter-b"].Status().Alarm, "can't save the roster") })
		mustDo(t, os.Remove(obstacle))
		r.await("its end", func() bool { return r.nodes["voter-b"].Status().Alarm == "" })
		r.book("voter-b", 1)
		r.settle()
	}}.setUp(t)
}
