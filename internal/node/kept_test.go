package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/commit/quorum"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/trust"
)

// startCamp returns a running voter, and the settings of a camp's server that joins through it.
func startCamp(t *testing.T) (voter *Node, camp Config) { return startWithJoiner(t, trust.Camp) }

func startWithJoiner(t *testing.T, role string) (voter *Node, camp Config) {
	authority, err := trust.NewAuthority()
	mustDo(t, err)
	return startUnder(t, authority, role)
}

func startUnder(t *testing.T, authority *trust.Authority, role string) (voter *Node, camp Config) {
	t.Parallel()
	settings := func(name, role string) Config {
		id, err := authority.Enrol(name, role)
		if err != nil {
			t.Fatal(err)
		}
		return Config{Dir: t.TempDir(), KeyDir: t.TempDir(), Identity: id, Site: name, Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
	}
	office, camp := settings("office", trust.Voter), settings("ridge", role)
	if err := Found(office.Dir, office.KeyDir, office.Identity, quorum.FirstRoster(VoterOf(office.Identity))); err != nil {
		t.Fatal(err)
	}
	voter = startForTest(t, office)
	camp.Join = []string{voter.shell.Load().self.Addr}
	return voter, camp
}

func startForTest(t *testing.T, cfg Config) *Node {
	n, err := Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

// commitTo makes a write at one node, and returns its final result at another.
func commitTo(t *testing.T, from, to *Node, id string) replica.Record {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := errors.Join(submit(ctx, from, id), to.AwaitCommit(ctx, id, "")); err != nil {
		t.Fatal(err)
	}
	rec, err := to.Result(ctx, new(session.Session), replica.Committed, id)
	if err != nil {
		t.Fatal(err)
	}
	return rec
}

// In a steady flow, commits that nobody reads are synced only now and then.
func TestNoCommitIsShownBeforeItIsSynced(t *testing.T) {
	voter, cfg := startCamp(t)
	camp := startForTest(t, cfg)
	for i := range 25 {
		shown := commitTo(t, voter, camp, fmt.Sprint("e41:", i+1)).Commit
		if synced := camp.shell.Load().folder.History.Synced(); synced < shown {
			t.Fatalf("it has shown commit %d, and a crash would leave it with %d", shown, synced)
		}
	}
}

func TestWipedReplicaFindsTheVotersWithoutItsJoin(t *testing.T) {
	voter, cfg := startCamp(t)
	camp := startForTest(t, cfg)
	for deadline := time.Now().Add(2 * time.Minute); !slices.Equal(cfg.keptServers(), cfg.Join); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it has saved %q", cfg.keptServers())
		}
	}
	camp.Close()
	cfg.Dir, cfg.Join = t.TempDir(), nil
	commitTo(t, voter, startForTest(t, cfg), "e41:1")
}

func TestRetireNeedsThePrimarysWordForItsCommits(t *testing.T) {
	voter, cfg := startCamp(t)
	camp := startForTest(t, cfg)
	commitTo(t, voter, camp, "e41:1")
	camp.Close()
	retire := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := Retire(ctx, cfg)
		return err
	}
	if err := retire(2 * time.Minute); err != nil {
		t.Errorf("with the voter in reach: %v", err)
	}
	voter.Close()
	if retire(time.Second) == nil {
		t.Error("it passes, though a restore may have lost its commit")
	}
}

// The laptop starts again to forget the season, while it waits for word of its retirement to go round.
func TestRetireOutlastsAnArchive(t *testing.T) {
	authority, err := trust.NewAuthority()
	mustDo(t, err)
	voter, cfg := startUnder(t, authority, trust.Laptop)
	laptop := startForTest(t, cfg)
	commitTo(t, voter, laptop, "e41:1")
	laptop.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	token, err := authority.Token("ops", trust.Admin, time.Time{})
	mustDo(t, err)
	bearer, err := cfg.Identity.Verify(token)
	mustDo(t, err)
	archive := replica.Write{ID: "hq:1", Request: &booking.Request{Op: booking.Archive, Before: 250_000, By: voter.cfg.Identity.Author(bearer)}}
	_, err = voter.Submit(ctx, &replica.WriteCall{Writes: []replica.Write{archive}, Token: token, Session: new(session.Session)})
	mustDo(t, err)
	mustDo(t, voter.AwaitCommit(ctx, archive.ID, ""))
	mustDo(t, voter.Backup(ctx, io.Discard, trust.KeyID{}))
	voter.ConfirmBackup(trust.KeyID{})
	if left, err := Retire(ctx, cfg); left > 0 || err != nil {
		t.Errorf("%d writes are left, and the error is %v", left, err)
	}
}

func TestRetireRefusesAFolderWithASalvagesLoss(t *testing.T) {
	voter, cfg := startCamp(t)
	camp := startForTest(t, cfg)
	commitTo(t, voter, camp, "e41:1")
	camp.Close()
	manifests, _ := filepath.Glob(filepath.Join(cfg.Dir, "writes", "MANIFEST*"))
	for _, path := range manifests {
		mustDo(t, os.Remove(path))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := Retire(ctx, cfg); err == nil || !strings.Contains(err.Error(), "some may be missing") {
		t.Errorf("got %v", err)
	}
}

func TestNoBackupUntilASalvagesAlarmIsEnded(t *testing.T) {
	voter, cfg := startCamp(t)
	camp := startForTest(t, cfg)
	commitTo(t, voter, camp, "e41:1")
	mustDo(t, errors.Join(camp.Close(), os.RemoveAll(filepath.Join(cfg.Dir, "writes"))))
	camp = startForTest(t, cfg)
	commitTo(t, voter, camp, "e41:2")
	if err := camp.Backup(t.Context(), io.Discard, trust.KeyID{}); err == nil || !strings.Contains(err.Error(), "keep that file") {
		t.Errorf("got %v", err)
	}
	mustDo(t, os.RemoveAll(filepath.Join(cfg.Dir, "writes.damaged.1")))
	for deadline := time.Now().Add(2 * time.Minute); camp.Backup(t.Context(), io.Discard, trust.KeyID{}) != nil; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it still makes no backup")
		}
	}
}

func TestARemovedVoterAlsoNeedsThePrimarysWordToRetire(t *testing.T) {
	voter, cfg := startWithJoiner(t, trust.Voter)
	learner := startForTest(t, cfg)
	commitTo(t, voter, learner, "e41:1")
	learner.Close()
	retire := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := Retire(ctx, cfg)
		return err
	}
	mustDo(t, retire(2*time.Minute))
	voter.Close()
	if retire(3*time.Second) == nil {
		t.Error("it passes, though a restore may have lost its commit")
	}
}
