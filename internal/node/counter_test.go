package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"emberline/internal/commit"
	"emberline/internal/commit/raftlog"
	"emberline/internal/trust"
)

func TestTheCounterOutlastsTheProgramAndIsZeroInAnyDoubt(t *testing.T) {
	authority := must(trust.NewAuthority())
	cfg := Config{CounterDir: t.TempDir(), Identity: must(authority.Enrol("hq", "voter")), Log: slog.New(slog.DiscardHandler)}
	kept := commit.Counter{Term: 7, Last: raftlog.Position{Term: 6, Index: 100}}
	reopen := func(cfg Config) commit.Counter {
		f := openCounter(cfg)
		defer f.close()
		found := f.latest
		f.set(kept)
		return found
	}
	if first, second := reopen(cfg), reopen(cfg); first != (commit.Counter{}) || second != kept {
		t.Fatalf("two starts find %+v and %+v", first, second)
	}

	file := must(filepath.Glob(filepath.Join(cfg.CounterDir, "*")))[0]
	data := must(os.ReadFile(file))
	data[0]++
	if err := os.WriteFile(file, data, 0o600); err != nil {
		t.Fatal(err)
	}
	other, nowhere := cfg, cfg
	other.Identity, nowhere.CounterDir = must(authority.Enrol("hq", "voter")), filepath.Join(cfg.CounterDir, "missing")
	for name, cfg := range map[string]Config{"a damaged file": cfg, "another key": other, "no folder": nowhere} {
		if got := reopen(cfg); got != (commit.Counter{}) {
			t.Errorf("with %s it finds %+v", name, got)
		}
	}
}
