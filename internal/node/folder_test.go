package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/commit/quorum"
	"emberline/internal/parcel"
	"emberline/internal/replica"
	"emberline/internal/replica/highwater"
	"emberline/internal/store"
	"emberline/internal/trust"
)

func mustDo(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newHome returns the settings of a replica that has a key, and no data yet.
func newHome(t *testing.T, role string) Config {
	authority, err := trust.NewAuthority()
	mustDo(t, err)
	cfg := Config{Dir: t.TempDir(), Site: "office", Listen: "127.0.0.1:0", KeyDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	cfg.Identity, err = authority.Enrol("self", role)
	mustDo(t, err)
	return cfg
}

func TestNoBackupOfAFolderThatIsOldOrEmpty(t *testing.T) {
	t.Parallel()
	cfg := newHome(t, trust.Voter)
	mustDo(t, Found(cfg.Dir, cfg.KeyDir, cfg.Identity, quorum.FirstRoster(VoterOf(cfg.Identity))))
	n, err := Start(cfg)
	mustDo(t, err)
	mustDo(t, submit(t.Context(), n, "e41:1"))
	n.AwaitCommit(t.Context(), "e41:1", "")
	mustDo(t, errors.Join(n.Backup(t.Context(), io.Discard, trust.KeyID{}), n.Close()))

	for _, folder := range []string{"an old", "an empty"} {
		cfg.Dir = t.TempDir()
		n, err = Start(cfg)
		mustDo(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), silence)
		var file bytes.Buffer
		if _, behind := errors.AsType[*replica.BehindError](n.Backup(ctx, &file, trust.KeyID{})); !behind || file.Len() > 0 {
			t.Errorf("%s folder gave a backup of %d bytes", folder, file.Len())
		}
		cancel()
		mustDo(t, errors.Join(n.Close(), os.Remove(filepath.Join(cfg.KeyDir, MarkFile))))
	}
}

// The real folder may be on a disk that is not mounted.
func TestRetireVouchesForNoFolderThatIsShortOfItsMark(t *testing.T) {
	t.Parallel()
	for _, mark := range []highwater.Mark{{Commit: 7}, {Write: bayou.Name{Stream: 1, Seq: 3}}} {
		cfg := newHome(t, trust.Laptop)
		mustDo(t, os.WriteFile(filepath.Join(cfg.KeyDir, MarkFile), newMarkFile(cfg).encode(mark), 0o600))
		for range 2 { // the first try must not move the mark
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			if _, err := Retire(ctx, cfg); err == nil || !strings.Contains(err.Error(), "empty or an older copy") {
				t.Errorf("with the mark at %+v: %v", mark, err)
			}
			cancel()
		}
	}
}

func TestRetireRefusesAFolderThatHasLostWrites(t *testing.T) {
	t.Parallel()
	cfg := newHome(t, trust.Laptop)
	n, err := Start(cfg)
	mustDo(t, err)
	mustDo(t, errors.Join(n.Close(), os.WriteFile(filepath.Join(cfg.Dir, lostFile), []byte(`{"Stream":1,"Seq":3}`), 0o600)))
	if _, err := Retire(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), lostFile) {
		t.Errorf("it gives %v", err)
	}
}

func TestRetireBlamesADiskThatIsLow(t *testing.T) {
	t.Parallel()
	cfg := newHome(t, trust.Voter)
	n, err := Start(cfg)
	mustDo(t, err)
	mustDo(t, n.Close())
	cfg.Reserve = 1 << 60
	ctx, cancel := context.WithTimeout(t.Context(), silence)
	defer cancel()
	if _, err := Retire(ctx, cfg); !errors.Is(err, errRetiringOnLowDisk) {
		t.Errorf("it gives %v", err)
	}
}

func TestAMarkFromBeforeFolderFormatSevenStillCounts(t *testing.T) {
	cfg := newHome(t, trust.Voter)
	want := highwater.Mark{Commit: 7, Write: bayou.Name{Stream: 1, Seq: 3}}
	old, _ := binary.Append(nil, binary.BigEndian, [...]uint64{7, 1, 3})
	old = binary.BigEndian.AppendUint32(old, crc32.ChecksumIEEE(append([]byte(cfg.Identity.Cluster), old...)))
	mustDo(t, os.WriteFile(filepath.Join(cfg.KeyDir, MarkFile), old, 0o600))
	f := newMarkFile(cfg)
	if got := f.load(); got != want {
		t.Errorf("it is read as %+v", got)
	}
	want.Commit, want.Digest = 9, bayou.Digest{1, 2}
	if f.close(want.Point()); newMarkFile(cfg).load() != want {
		t.Errorf("the next mark is read as %+v", newMarkFile(cfg).load())
	}
}

func TestAMarksEarlierWritesDoNotOutlastARollback(t *testing.T) {
	cfg := newHome(t, trust.Laptop)
	f, want := newMarkFile(cfg), highwater.Mark{Commit: 7, Write: bayou.Name{Stream: 1, Seq: 3}}
	want.Earlier[highwater.EarlierMax-1] = bayou.Name{Stream: 2, Seq: 5}
	expect := func(record []byte) {
		t.Helper()
		if got, err := f.decode(record); err != nil || got != want {
			t.Errorf("it is read as %v at commit %d: %v", got.Writes(), got.Commit, err)
		}
	}
	record := f.encode(want)
	expect(record)
	want = highwater.Mark{Commit: 9, Write: want.Write}
	old, _ := binary.Append(nil, binary.BigEndian, [7]uint64{9, 1, 3}) // as release 0.4.0 overwrites it
	copy(record, f.sealed(old))
	expect(record)
	if !bytes.HasPrefix(f.encode(want), f.sealed(old)) {
		t.Error("that release could not read a new mark")
	}
}

func TestNoFlippedBitChangesTheRoster(t *testing.T) {
	t.Parallel()
	cfg := newHome(t, trust.Voter)
	roster := commit.Roster{Epoch: 2, Voters: []commit.Voter{VoterOf(cfg.Identity), {Name: "east", Key: trust.KeyIDOf([]byte("east"))}}}
	expect := func(want commit.Roster, got commit.Roster, err error) {
		t.Helper()
		if err == nil && !bytes.Equal(got.Encode(), want.Encode()) || err != nil && !strings.Contains(err.Error(), "damaged") {
			t.Fatalf("the roster %+v is read as %+v: %v", want, got, err)
		}
	}
	flipEachBit := func(name string) {
		path := filepath.Join(cfg.KeyDir, name)
		sound, err := os.ReadFile(path)
		mustDo(t, err)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		mustDo(t, err)
		for bit := range 8 * len(sound) {
			damaged := bytes.Clone(sound)
			damaged[bit/8] ^= 1 << (bit % 8)
			_, err = file.WriteAt(damaged, 0)
			mustDo(t, err)
			got, err := KeptRoster(cfg.KeyDir, cfg.Identity)
			expect(roster, got, err)
			if _, noCopy := os.Stat(filepath.Join(cfg.KeyDir, rosterCopyFile)); noCopy == nil {
				mustDo(t, err)
			}
		}
		_, err = file.WriteAt(sound, 0)
		mustDo(t, errors.Join(err, file.Close()))
	}
	mustDo(t, saveRoster(cfg.KeyDir, cfg.Identity, roster))
	flipEachBit(rosterFile)
	flipEachBit(rosterCopyFile)
	mustDo(t, os.Remove(filepath.Join(cfg.KeyDir, rosterCopyFile)))
	flipEachBit(rosterFile)

	// An old home has two files, and the plain one may be the later.
	bare := func(r commit.Roster) []byte { return append([]byte(cfg.Identity.Cluster), r.Encode()...) }
	mustDo(t, os.WriteFile(filepath.Join(cfg.KeyDir, rosterFile), bare(roster), 0o600))
	mustDo(t, os.WriteFile(filepath.Join(cfg.KeyDir, formerRosterFile), withChecksum(bare(roster)), 0o600))
	flipEachBit(rosterFile)
	flipEachBit(formerRosterFile)
	later := commit.Roster{Epoch: 3, Voters: roster.Voters[:1], Removed: []trust.KeyID{roster.Voters[1].Key}}
	mustDo(t, os.WriteFile(filepath.Join(cfg.KeyDir, rosterFile), bare(later), 0o600))
	got, err := cfg.keptRoster()
	mustDo(t, err)
	expect(later, got, nil)
	if file, _ := os.ReadFile(filepath.Join(cfg.KeyDir, rosterFile)); !bytes.Equal(file, withChecksum(bare(later))) {
		t.Errorf("after a start the file has %x", file)
	}
}

// Its mark says nothing here, so the voter knows only from the history itself to ask the camps first.
func TestVoterKnowsARestoredHistoryBesideItsOwnWrites(t *testing.T) {
	t.Parallel()
	cfg := newHome(t, trust.Voter)
	mustDo(t, Found(cfg.Dir, cfg.KeyDir, cfg.Identity, quorum.FirstRoster(VoterOf(cfg.Identity))))
	n, err := Start(cfg)
	mustDo(t, err)
	var backup bytes.Buffer
	mustDo(t, errors.Join(n.Backup(t.Context(), &backup, trust.KeyID{}), n.Close()))
	restored := t.TempDir()
	_, err = Restore(restored, cfg.Identity, bytes.NewReader(backup.Bytes()))
	history := filepath.Join(cfg.Dir, "history")
	mustDo(t, errors.Join(err, os.RemoveAll(history), os.Rename(filepath.Join(restored, "history"), history)))

	for range 2 {
		folder, err := openFolder(cfg.Dir, cfg.Identity, keepAll)
		mustDo(t, err)
		if string(folder.Tail.Note("restored")) != "true" {
			t.Error("it is not noted")
		}
		mustDo(t, folder.Close())
	}
}

func TestVoterThatIsNeededOutlivesDamageMetForOthers(t *testing.T) {
	for name, meet := range map[string]func(*shell, *store.History) error{
		"a link": func(sh *shell, damaged *store.History) error {
			_, _, err := sh.encode(new(link), replica.Sending{Outgoing: antientropy.Outgoing{Commits: &antientropy.Commits{History: damaged, UpTo: 1}}})
			return err
		},
		"a backup": func(sh *shell, damaged *store.History) error {
			return sh.writeParcel(io.Discard, parcel.Backup, func(func([]byte) error) error { _, err := damaged.Read(1); return err })
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, _, history := startLoneVoter(t)
			sh := n.shell.Load()
			mustDo(t, sh.poll(t.Context(), func(r replica.Reporter) (bool, error) { return r.Status().Unsaved == 0, nil }))
			disk := history.Clone()
			mustDo(t, disk.Commit([]store.Edit{{Key: "a", End: "c"}})) // all its blocks
			damaged, err := store.OpenHistory(disk, keepAll)
			mustDo(t, err)
			if err := meet(sh, damaged); !errors.Is(err, store.ErrDamaged) {
				t.Fatalf("got %v", err)
			}
			if alarm := n.Status().Alarm; !strings.Contains(alarm, "damaged") {
				t.Fatalf("the alarm is %q", alarm)
			}
			mustDo(t, submit(t.Context(), n, "e41:2"))
			n.AwaitCommit(t.Context(), "e41:2", "")
		})
	}
}

func TestAVoterKeepsEveryRequestUnlessItIsToldOtherwise(t *testing.T) {
	authority, err := trust.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{KeyDir: t.TempDir()}
	if cfg.Identity, err = authority.Enrol("voter", trust.Voter); err != nil {
		t.Fatal(err)
	}
	const manySeasons = 1 << 30
	if err := cfg.complete(); err != nil || cfg.KeepLog < manySeasons {
		t.Errorf("it keeps %d, %v", cfg.KeepLog, err)
	}
}
