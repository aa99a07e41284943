package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"emberline/internal/commit/quorum"
	"emberline/internal/trust"
)

func TestACopyFromBeforeTheFirstStartIsKnownForOne(t *testing.T) {
	t.Parallel()
	cfg, copied := newHome(t, trust.Voter), t.TempDir()
	mustDo(t, Found(cfg.Dir, cfg.KeyDir, cfg.Identity, quorum.FirstRoster(VoterOf(cfg.Identity))))
	mustDo(t, os.CopyFS(copied, os.DirFS(cfg.KeyDir)))
	if isCopy(filepath.Join(cfg.KeyDir, InstanceFile)) || !isCopy(filepath.Join(copied, InstanceFile)) {
		t.Error("the copy can't be told from the original")
	}
}

func TestAVoterWhoseHomeIsACopyCountsAsRestored(t *testing.T) {
	t.Parallel()
	replace := func(dir, copied string) error {
		return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(copied)))
	}
	for name, c := range map[string]struct {
		putBack  func(keyDir, copied string) error
		restored bool
	}{
		"replaced by a copy": {replace, true},
		"overwritten in place": {func(keyDir, copied string) error {
			files, err := os.ReadDir(copied)
			for _, f := range files {
				data, unread := os.ReadFile(filepath.Join(copied, f.Name()))
				err = errors.Join(err, unread, os.WriteFile(filepath.Join(keyDir, f.Name()), data, 0o600))
			}
			return err
		}, true},
		"renamed": {func(keyDir, _ string) error {
			return errors.Join(os.Rename(keyDir, keyDir+".moved"), os.Rename(keyDir+".moved", keyDir))
		}, false},
		"copied without the file": {func(keyDir, copied string) error {
			return errors.Join(replace(keyDir, copied), os.Remove(filepath.Join(keyDir, InstanceFile)))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg, copied := newHome(t, trust.Voter), t.TempDir()
			cfg.Locate = func() (string, bool) { return "127.0.0.1:1", true } // a new address would put it in doubt too
			mustDo(t, Found(cfg.Dir, cfg.KeyDir, cfg.Identity, quorum.FirstRoster(VoterOf(cfg.Identity))))
			waitsForForce := func() bool {
				n, err := Start(cfg)
				mustDo(t, err)
				defer func() { mustDo(t, n.Close()) }()
				for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
					if s := n.Status(); s.Primary != "" || strings.Contains(s.Stalled, "voters force") {
						return s.Primary == ""
					}
				}
				t.Fatalf("it neither leads nor asks for a force: %+v", n.Status())
				return false
			}
			waitsForForce()
			mustDo(t, os.CopyFS(copied, os.DirFS(cfg.KeyDir)))
			if waitsForForce() {
				t.Fatal("the original counts as restored")
			}
			mustDo(t, c.putBack(cfg.KeyDir, copied))
			for start := range 2 {
				if got := waitsForForce(); got != c.restored {
					t.Errorf("at start %d, whether it counts as restored is %v", start+1, got)
				}
			}
		})
	}
}

// A tool that puts back only the files which have changed would otherwise leave this one in place.
func TestTheInstanceFileIsNewAfterAStop(t *testing.T) {
	t.Parallel()
	cfg := newHome(t, trust.Voter)
	mustDo(t, Found(cfg.Dir, cfg.KeyDir, cfg.Identity, quorum.FirstRoster(VoterOf(cfg.Identity))))
	n, err := Start(cfg)
	mustDo(t, err)
	path := filepath.Join(cfg.KeyDir, InstanceFile)
	copied, err := os.ReadFile(path)
	time.Sleep(20 * time.Millisecond) // times of birth are no finer than the kernel's tick
	mustDo(t, errors.Join(err, n.Close(), os.WriteFile(path, copied, 0o600)))
	if !isCopy(path) {
		t.Error("a copy from the last run passes for the original")
	}
}
