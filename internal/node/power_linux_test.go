package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/commit/quorum"
	"emberline/internal/long"
	"emberline/internal/release"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/store"
	"emberline/internal/trust"
)

// Each story runs once, on real nodes and under strace. Then power is cut in hindsight, at all of its
// machines together: the files are put back as they could have been before some sync ended, the nodes
// start on those, and are held to all that their clients had been told by then.

var everyCut = flag.Bool("every-cut", false, "cut power at every sync, and not at a sample")

type story struct {
	name    string
	homes   []string        // voters first; the first of all founds the cluster
	prepare func(*powerRig) // all that it does is safe on disk
	act     func(*powerRig) // power is cut during this
	resume  func(*powerRig) // what an operator does first after the cut, if anything
	after   func(*powerRig) // checks more, once all has settled
	strace  []string        // further options
	alarm   string          // words of an alarm that the story is meant to raise
	lossy   bool            // the laptop's folder has gone back by no fault of its own
}

var voterAndLaptop = []string{"voter-a", "laptop"}

// noFreeBlocks makes the first answer in each thread say that no block is free.
var noFreeBlocks = "inject=statfs:when=1:poke_exit=@arg2=" + strings.Repeat("00", 40)

var presentFormat = fmt.Appendf(nil, `"format":%d`, release.Folder)

func (r *powerRig) label(home string) (text []byte, ofPresentFormat bool) {
	text, err := os.ReadFile(r.path(home + "/data/emberline.json"))
	mustDo(r.t, err)
	return text, bytes.Contains(text, presentFormat)
}

var stories = []story{{
	name: "a first start", homes: voterAndLaptop,
	act: func(r *powerRig) {
		r.start("laptop")
		r.book("laptop", 2)
		r.stop("laptop")
		r.startAll()
		r.book("laptop", 2)
		r.settle()
	},
}, {
	name: "two seasons", homes: voterAndLaptop, prepare: (*powerRig).useAll,
	act: func(r *powerRig) {
		r.startAll()
		r.archive() // which the laptop follows
		r.book("laptop", 2)
		r.settle()
		r.stop("laptop")
		r.book("voter-a", 2)
		r.archive() // which it sleeps through, with writes of its own
		r.stop("voter-a")
		r.start("laptop")
		r.book("laptop", 2)
		r.stop("laptop")
		r.startAll()
		r.settle()
	},
}, {
	name: "logs that fill and are reused", homes: voterAndLaptop, prepare: (*powerRig).useAll,
	act: func(r *powerRig) {
		r.startAll()
		for range 12 {
			r.book("laptop", 250)
			r.settle()
		}
	},
}, {
	name: "a restore", homes: voterAndLaptop, lossy: true,
	prepare: func(r *powerRig) {
		r.useAll()
		r.startAll()
		r.archive()
		r.settle()
		r.stop("voter-a")
		r.book("laptop", 2) // these are only in the backup
		var backup bytes.Buffer
		mustDo(r.t, r.nodes["laptop"].Backup(r.ctx, &backup, trust.KeyID{}))
		r.stop("laptop")
		mustDo(r.t, errors.Join(os.WriteFile(r.path("backup"), backup.Bytes(), 0o600), os.RemoveAll(r.path("laptop/data"))))
	},
	act: func(r *powerRig) {
		r.restore("laptop")
		r.say("restored", "laptop", "", 0)
		r.startAll()
		r.book("laptop", 1)
		r.settle()
	},
	resume: func(r *powerRig) {
		// A restore that was cut short is whole, or has left nothing, or has left what no replica opens.
		if _, err := os.Stat(r.path("laptop/data/emberline.json")); err == nil || r.told.has("restored") {
			return
		}
		if _, err := os.Stat(r.path("laptop/data/history")); err == nil {
			if n, err := Start(r.config("laptop")); err == nil {
				r.t.Errorf("a replica starts on half a restore, at commit %d; %v", n.Status().Received, n.Close())
			}
		}
		mustDo(r.t, os.RemoveAll(r.path("laptop/data")))
		r.restore("laptop")
	},
}, {
	name: "a damaged history", homes: voterAndLaptop, lossy: true,
	prepare: func(r *powerRig) {
		r.useAll()
		r.start("laptop")
		r.book("laptop", 2)
		r.stop("laptop")
		tables, _ := filepath.Glob(r.path("laptop/data/history/*.sst"))
		mustDo(r.t, os.WriteFile(tables[0], []byte("damaged"), 0o600))
	},
	act: (*powerRig).goOn,
	after: func(r *powerRig) {
		if tables, _ := filepath.Glob(r.path("laptop/data/history.damaged/*.sst")); tables == nil {
			r.t.Error("the damaged history is not kept")
		}
	},
}, {
	name: "folders of an earlier format", homes: voterAndLaptop,
	prepare: func(r *powerRig) {
		r.useAll()
		r.start("laptop")
		r.book("laptop", 2)
		r.stop("laptop")
		for _, home := range voterAndLaptop {
			label, _ := r.label(home)
			mustDo(r.t, os.WriteFile(r.path(home+"/data/emberline.json"), bytes.Replace(label, presentFormat, []byte(`"format":6`), 1), 0o600))
		}
	},
	act: func(r *powerRig) {
		r.start("laptop")
		r.say("opened", "laptop", "", 0)
		r.stop("laptop")
		r.goOn()
	},
	resume: func(r *powerRig) {
		if label, present := r.label("laptop"); r.told.has("opened") && !present {
			r.t.Errorf("an earlier release would open a folder that this one has used: %s", label)
		}
	},
}, {
	name: "damaged tentative writes", homes: voterAndLaptop, alarm: "tentative writes was damaged",
	prepare: func(r *powerRig) {
		r.useAll()
		r.start("laptop")
		r.book("laptop", 2)
		r.stop("laptop")
		manifests, _ := filepath.Glob(r.path("laptop/data/writes/MANIFEST-*"))
		for _, path := range manifests {
			mustDo(r.t, os.Truncate(path, 10))
		}
		mustDo(r.t, os.RemoveAll(r.path("voter-a/data/writes")))
	},
	act: (*powerRig).goOn,
}, {
	name: "a disk that is full, and then only low", homes: voterAndLaptop, prepare: (*powerRig).useAll,
	strace: []string{"-e", noFreeBlocks},
	act: func(r *powerRig) {
		r.start("laptop")
		r.stop("laptop")
		free, _ := store.FreeBytes(r.root)
		for ; free == 0; free, _ = store.FreeBytes(r.root) {
		}
		r.reserve = 2 * free
		r.start("laptop")
		r.book("laptop", 2)
		r.stop("laptop")
		r.reserve = 0
		r.goOn()
	},
}, {
	name: "a group that grows", homes: []string{"voter-a", "voter-b", "voter-c", "laptop"},
	act: func(r *powerRig) {
		r.startAll()
		for _, name := range []string{"voter-b", "voter-c"} {
			r.book("laptop", 1)
			r.await("a promotion", func() bool { return r.nodes["voter-a"].ChangeGroup(r.ctx, commit.Promote, name, nil) == nil })
			r.book(name, 1)
			r.settle()
		}
		r.archive()
		r.settle()
	},
}}

const storyVariable, rootVariable = "EMBERLINE_TEST_STORY", "EMBERLINE_TEST_ROOT"

func TestPowerIsCutAtAnySync(t *testing.T) {
	long.Only(t)
	if name := os.Getenv(storyVariable); name != "" {
		actUnderTrace(t, name)
		return
	}
	if out, err := exec.Command("strace", "-f", "--seccomp-bpf", "-e", "trace=statfs", "-e", noFreeBlocks, "-o", os.DevNull, "true").CombinedOutput(); err != nil {
		t.Skipf("this takes strace 5.11 or later, and leave to trace: %v %s", err, out)
	}
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			before, told := s.setUp(t)
			first := s.record(t, before, s.name)
			cuts := s.cutDuring(t, newPageCache(before), first, told, sampleSize(24))

			// A process that is killed leaves the next to build on files that were never synced. One that
			// starts after a power cut has repairs to make. Power may fail during either.
			for i, c := range spread(cuts, min(sampleSize(2), 16)) {
				t.Run(fmt.Sprint("again after ", c.name), func(t *testing.T) {
					cache, told := newPageCache(before), told
					cache.play(first.root, first.calls[:c.call], told.hear, func(int, string) {})
					if i%2 == 1 {
						cache = newPageCache(cache.after(lossOfSome, c.call))
					}
					files := cache.after(lossOfNothing, 0)
					if _, restored := files["laptop/data/emberline.json"]; s.resume == nil || restored {
						s.cutDuring(t, cache, s.record(t, files, "again: "+s.name), told, min(sampleSize(4), 24))
					}
				})
			}
		})
	}
}

func sampleSize(usual int) int {
	switch {
	case *everyCut:
		return 1 << 20
	case !long.Sweeps():
		return usual / 4
	}
	return usual
}

// spread returns up to n items, evenly spaced.
func spread[T any](all []T, n int) (some []T) {
	n = min(n, len(all))
	for i := range n {
		some = append(some, all[(2*i+1)*len(all)/(2*n)])
	}
	return some
}

func actUnderTrace(t *testing.T, name string) {
	name, again := strings.CutPrefix(name, "again: ")
	s := stories[slices.IndexFunc(stories, func(s story) bool { return s.name == name })]
	r := newPowerRig(t, s, os.Getenv(rootVariable), "127.0.0.1")
	if r.aloud = true; again {
		r.goOn()
	} else {
		s.act(r)
	}
	r.stopAll()
}

func (s story) setUp(t *testing.T) (image, transcript) {
	r := newPowerRig(t, s, t.TempDir(), "127.0.0.1")
	authority, err := trust.NewAuthority()
	mustDo(t, err)
	for _, name := range s.homes {
		role, _, _ := strings.Cut(name, "-")
		id, err := authority.Enrol(name, role)
		mustDo(t, err)
		mustDo(t, id.Save(r.path(name+"/identity")))
	}
	token, err := authority.Token("ops", trust.Admin, time.Time{})
	mustDo(t, errors.Join(err, os.WriteFile(r.path("token"), []byte(token), 0o600)))
	cfg := r.config(s.homes[0])
	mustDo(t, Found(cfg.Dir, cfg.KeyDir, cfg.Identity, quorum.FirstRoster(VoterOf(cfg.Identity))))
	if s.prepare != nil {
		s.prepare(r)
	}
	return readImage(t, r.root), r.told
}

type recording struct {
	root  string
	calls []call
}

// record has a child process act on some files. Its syncs are slow, so that whatever doesn't wait for one passes it.
func (s story) record(t *testing.T, files image, act string) recording {
	root, trace := files.write(t), filepath.Join(t.TempDir(), "trace")
	options := []string{"-f", "--seccomp-bpf", "-xx", "-s", "16777216", "-o", trace, "-e", "trace=" + tracedCalls, "-e", "inject=fsync,fdatasync:delay_enter=5000"}
	child := exec.CommandContext(t.Context(), "strace", slices.Concat(options, s.strace, []string{os.Args[0], "-test.run=^TestPowerIsCutAtAnySync$"})...)
	child.Env = append(os.Environ(), storyVariable+"="+act, rootVariable+"="+root)
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out[max(0, len(out)-4000):])
	}
	text, err := os.ReadFile(trace)
	mustDo(t, errors.Join(err, os.Remove(trace)))
	return recording{root, parseTrace(string(text))}
}

type cut struct {
	name  string
	call  int
	files image
	told  transcript
}

// recoveries bounds the clusters that run at once. They mostly wait for their timers.
var recoveries = make(chan struct{}, 16)

// cutDuring tries some of the cuts that leave different files, and returns all of them.
func (s story) cutDuring(t *testing.T, cache *pageCache, rec recording, told transcript, sample int) (cuts []cut) {
	last := make([]int, len(losses)) // for each, one more than the index of its latest cut
	atRisk := func(call int, syncing string) {
		for i, l := range losses {
			c := cut{fmt.Sprintf("call %d syncs %s, %s", call, syncing, l.name), call, cache.after(l, call), told}
			if same := slices.IndexFunc(last, func(at int) bool { return at > 0 && maps.EqualFunc(cuts[at-1].files, c.files, bytes.Equal) }); same >= 0 {
				cuts[last[same]-1].told = told // the same files must now keep more promises
				continue
			}
			for path, data := range c.files {
				if len(cuts) > 0 && bytes.Equal(data, cuts[len(cuts)-1].files[path]) {
					c.files[path] = cuts[len(cuts)-1].files[path] // which saves memory
				}
			}
			cuts = append(cuts, c)
			last[i] = len(cuts)
		}
	}
	cache.play(rec.root, rec.calls, told.hear, atRisk)
	atRisk(len(rec.calls), "nothing more")
	if got, want := cache.after(lossOfNothing, 0), readImage(t, rec.root); !maps.EqualFunc(got, want, bytes.Equal) {
		t.Fatalf("the trace doesn't explain the files:\n%v\n%v", got.paths(), want.paths())
	}

	var all sync.WaitGroup
	chosen := choose(cuts, sample)
	for _, c := range chosen {
		all.Go(func() {
			recoveries <- struct{}{}
			defer func() { <-recoveries }()
			t.Run(c.name, func(t *testing.T) { s.recoverFrom(t, c) })
		})
	}
	all.Wait()
	t.Logf("tried %d of %d cuts", len(chosen), len(cuts))
	return cuts
}

// choose returns a sample of the cuts. Each step of making or moving a folder takes only a moment,
// so it adds the last cut of each shape that a home has had.
func choose(cuts []cut, sample int) []cut {
	chosen, byShape := map[string]cut{}, map[string]cut{}
	for _, c := range cuts {
		for _, shape := range c.shapes() {
			byShape[shape] = c
		}
	}
	for _, c := range slices.AppendSeq(spread(cuts, sample), maps.Values(byShape)) {
		chosen[c.name] = c
	}
	return slices.Collect(maps.Values(chosen))
}

var numbers = regexp.MustCompile(`[0-9]+`)

// shapes names each home's files, less those that Pebble has many of.
func (c cut) shapes() map[string]string {
	shapes := map[string]string{}
	for _, path := range c.files.paths() {
		if home, _, _ := strings.Cut(path, "/"); !numbers.MatchString(path) || strings.Contains(path, "marker.manifest") {
			shapes[home] += numbers.ReplaceAllString(path, "") + " "
		}
	}
	return shapes
}

// hosts gives each recovery an address of its own, since all of a story have the same keys.
var hosts atomic.Uint32

func nextHost() string {
	host := hosts.Add(1)
	return fmt.Sprintf("127.77.%d.%d", host/250%250, 1+host%250)
}

func (s story) recoverFrom(t *testing.T, c cut) {
	r := newPowerRig(t, s, c.files.write(t), nextHost())
	defer r.stopAll()
	if r.told = c.told; s.resume != nil {
		s.resume(r)
	}

	// What the laptop has acknowledged or saved must be on its own disk, without help from anybody.
	alone, waiting := r.start("laptop"), map[string]bool{}
	found := alone.Status()
	alone.shell.Load().look(func(rep replica.Reporter) {
		log, _ := rep.Inspect()
		for f := range c.told.facts("acknowledged") {
			waiting[f.id] = log.FindTentative(f.id) != nil
		}
	})
	r.stop("laptop")
	if !s.lossy {
		if found.OldFolder != "" {
			t.Errorf("the laptop is locked out, for want of %s", found.OldFolder)
		}
		for f := range c.told.facts("saved") {
			if f.home == "laptop" && found.Received < f.commit {
				t.Errorf("the laptop had saved commit %d, and has %d", f.commit, found.Received)
			}
		}
		if aside, _ := filepath.Glob(r.path("*/data/history.damaged")); aside != nil {
			t.Errorf("a history was taken for damaged: %v", aside)
		}
	}

	r.startAll()
	founder := r.nodes[s.homes[0]]
	r.await("the voter's first read", func() bool { return founder.Reach().Ready })
	served := founder.Status().Commit
	r.book("laptop", 1)
	r.settle()
	if aside, _ := filepath.Glob(r.path("voter*/data/history.damaged")); aside != nil {
		t.Errorf("a history was taken for damaged: %v", aside)
	}
	if s.after != nil {
		s.after(r)
	}
	for f := range c.told.facts("final") {
		if now := r.commitOf(f.id); now != f.commit || len(s.homes) == 2 && served < f.commit {
			t.Errorf("%s was final as commit %d; it is now %d, and reads began at %d", f.id, f.commit, now, served)
		}
	}
	for f := range c.told.facts("acknowledged") {
		if now := r.commitOf(f.id); now == 0 {
			t.Errorf("%s, which %s had acknowledged, is lost", f.id, f.home)
		} else if f.home == "laptop" && !s.lossy && !waiting[f.id] && found.Received < now {
			t.Errorf("%s was not on the disk of the laptop, which had acknowledged it", f.id)
		}
	}
}

// A transcript is the lines of what clients have been told.
type transcript string

type fact struct {
	home, id string
	commit   bayou.CSN
}

func (tr *transcript) hear(lines []byte) { *tr += transcript(lines) }

func (tr transcript) has(kind string) bool { return strings.Contains(string(tr), kind+" ") }

func (tr transcript) facts(kind string) func(func(fact) bool) {
	return func(yield func(fact) bool) {
		for line := range strings.Lines(string(tr)) {
			var f fact
			if _, err := fmt.Sscanf(line, kind+" %q %q %d", &f.home, &f.id, &f.commit); err == nil && !yield(f) {
				return
			}
		}
	}
}

// A powerRig runs the nodes whose homes lie under one root.
type powerRig struct {
	t          *testing.T
	ctx        context.Context
	homes      []string
	root, host string
	alarm      string
	reserve    uint64
	nodes      map[string]*Node
	told       transcript
	aloud      bool // what clients are told goes into the trace
}

func newPowerRig(t *testing.T, s story, root, host string) *powerRig {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return &powerRig{t: t, ctx: ctx, homes: s.homes, alarm: s.alarm, root: root, host: host, nodes: map[string]*Node{}}
}

func (r *powerRig) path(name string) string { return filepath.Join(r.root, name) }

func (r *powerRig) say(kind, home, id string, at bayou.CSN) {
	line := fmt.Appendf(nil, "%s %q %q %d\n", kind, home, id, at)
	if r.told.hear(line); r.aloud {
		_, _ = os.Stdout.Write(line)
	}
}

func (r *powerRig) config(home string) Config {
	cfg := Config{
		Dir: r.path(home + "/data"), KeyDir: r.path(home + "/identity"), Site: home, Listen: r.host + ":0",
		Reserve: cmp.Or(r.reserve, 1<<20), Log: slog.New(slog.DiscardHandler),
		// A voter at a new address would count as moved. Nobody can dial this one, so all links come from Join.
		Locate: func() (string, bool) { return home, true },
	}
	for _, other := range r.homes {
		if n := r.nodes[other]; n != nil && other != "laptop" {
			cfg.Join = append(cfg.Join, n.shell.Load().listener.Addr().String())
		}
	}
	var err error
	cfg.Identity, err = trust.LoadIdentity(cfg.KeyDir)
	mustDo(r.t, err)
	return cfg
}

// await repeats a look until it succeeds. No node may fail meanwhile.
func (r *powerRig) await(what string, done func() bool) {
	r.t.Helper()
	for !done() {
		for home, n := range r.nodes {
			if err := n.Err(); err != nil {
				r.t.Fatalf("%s has failed: %v", home, err)
			}
		}
		if time.Sleep(10 * time.Millisecond); r.ctx.Err() != nil {
			for _, n := range r.nodes {
				r.t.Logf("%+v", n.Status())
			}
			r.t.Fatalf("waited in vain for %s", what)
		}
	}
}

func (r *powerRig) start(home string) *Node {
	n, err := Start(r.config(home))
	if err != nil {
		r.t.Fatalf("%s doesn't start: %v", home, err)
	}
	r.nodes[home] = n
	r.await("the history", func() bool {
		select {
		case <-n.shell.Load().loaded:
			return true
		default:
			return false
		}
	})
	return n
}

func (r *powerRig) startAll() {
	for _, home := range r.homes {
		r.start(home)
	}
}

func (r *powerRig) stop(home string) {
	if n := r.nodes[home]; n != nil {
		delete(r.nodes, home)
		if err := n.Close(); err != nil {
			r.t.Errorf("%s: %v", home, err)
		}
	}
}

func (r *powerRig) stopAll() {
	for _, home := range slices.Backward(r.homes) {
		r.stop(home)
	}
}

func (r *powerRig) restore(home string) {
	backup, err := os.ReadFile(r.path("backup"))
	mustDo(r.t, err)
	cfg := r.config(home)
	_, err = Restore(cfg.Dir, cfg.Identity, bytes.NewReader(backup))
	mustDo(r.t, err)
}

// submit sends one batch, whose ids no other process uses.
func (r *powerRig) submit(home string, requests ...booking.Request) {
	id := r.nodes[home].cfg.Identity
	token, err := os.ReadFile(r.path("token"))
	mustDo(r.t, err)
	bearer, err := id.Verify(string(token))
	mustDo(r.t, err)
	subs := make([]replica.Write, len(requests))
	for i, request := range requests {
		request.By = id.Author(bearer)
		subs[i] = replica.Write{ID: fmt.Sprintf("w-%x-%d", time.Now().UnixNano(), i), Request: &request}
	}
	r.await("room on the disk", func() bool {
		_, err := r.nodes[home].Submit(r.ctx, &replica.WriteCall{Writes: subs, Token: string(token), Session: new(session.Session)})
		if !errors.Is(err, replica.ErrDiskFull) {
			mustDo(r.t, err)
		}
		return err == nil
	})
	r.say("acknowledged", home, subs[0].ID, 0)
	if len(subs) > 1 {
		r.say("acknowledged", home, subs[len(subs)-1].ID, 0)
	}
}

// book makes one booking, and then the rest in a batch.
func (r *powerRig) book(home string, count int) {
	var books []booking.Request
	for range count {
		start := schema.Minute(1 + time.Now().UnixMicro()%1_000_000)
		need := booking.Need{Resource: "T-14", Window: schema.Window{Start: start, End: start + 1}}
		books = append(books, booking.Request{Op: booking.Book, Needs: []booking.Need{need}, Note: strings.Repeat("n", 500)})
	}
	if r.submit(home, books[0]); count > 1 {
		r.submit(home, books[1:]...)
	}
}

// archive closes a quarter of the time that is booked.
func (r *powerRig) archive() {
	founder := r.nodes[r.homes[0]]
	r.await("the voter's first read", func() bool { return founder.Reach().Ready })
	season := founder.Status().Season
	r.submit(r.homes[0], booking.Request{Op: booking.Archive, Before: season.Before + 250_000})
	r.await("the archive", func() bool { return founder.Status().Season != season })
}

func (r *powerRig) commitOf(id string) (at bayou.CSN) {
	r.nodes[r.homes[0]].shell.Load().look(func(rep replica.Reporter) { at = rep.CommitOf(id) })
	return at
}

// settle waits until all nodes serve the same, have it on disk, and have the base of the last archive.
func (r *powerRig) settle() {
	r.t.Helper()
	final := map[string]bool{}
	for f := range r.told.facts("final") {
		final[f.id] = true
	}
	var agreed bayou.CSN
	r.await("all to agree", func() bool {
		want := r.nodes[r.homes[0]].Status()
		for f := range r.told.facts("acknowledged") {
			if at := r.commitOf(f.id); at != 0 && !final[f.id] {
				final[f.id] = true
				r.say("final", r.homes[0], f.id, at)
			}
		}
		for _, n := range r.nodes { // the laptop may follow any voter
			if n.Status().AwaitsBackup && n.Backup(r.ctx, io.Discard, trust.KeyID{}) == nil {
				n.ConfirmBackup(trust.KeyID{})
			}
		}
		agreed = want.Commit
		for home, n := range r.nodes {
			s, base := n.Status(), n.shell.Load().folder.History.Bases().Newest().Commit
			if s.Alarm != "" && (r.alarm == "" || !strings.Contains(s.Alarm, r.alarm)) {
				r.t.Fatalf("%s: %s", home, s.Alarm)
			}
			if home == "laptop" {
				base = s.Floor
			}
			if !s.Ready || s.Digest != want.Digest || s.Tentative > 0 || s.Unsaved > 0 || base != bayou.CSN(want.Season.Commit) {
				return false
			}
		}
		return true
	})
	for home := range r.nodes {
		r.say("saved", home, "", agreed)
	}
}

// useAll leaves folders that hold commits, both in tables and in the stores' logs.
func (r *powerRig) useAll() {
	for range 2 {
		r.startAll()
		r.submit("laptop", booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T-14", Kind: "tender", InService: true}})
		r.book("laptop", 8)
		r.settle()
		r.stopAll()
	}
}

func (r *powerRig) goOn() {
	r.startAll()
	r.book(r.homes[0], 1)
	r.book("laptop", 2)
	r.settle()
}
