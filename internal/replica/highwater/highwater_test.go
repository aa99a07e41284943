package highwater

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
)

func TestMarkLeavesOutAWriteThatCameDuringTheSync(t *testing.T) {
	k := NewTracker(Mark{}, 0, nil)
	first, second := bayou.Name{Stream: 7, Seq: 1}, bayou.Name{Stream: 7, Seq: 2}
	k.Added(first, 1)
	if m := k.Advance(); m != nil {
		t.Errorf("the mark moves to %+v before any sync", m)
	}
	k.Added(second, 2)
	k.TailSynced(1, func(bayou.Name) bool { return false })
	if m := k.Advance(); m == nil || m.Write != first {
		t.Errorf("the mark is %+v, want the first write", m)
	}
}

func TestFolderIsOldUntilTheMarkedCommitIsBothSyncedAndShown(t *testing.T) {
	for _, c := range []struct {
		synced, shown bayou.CSN
		old           bool
	}{{9, 10, true}, {10, 9, true}, {10, 10, false}} {
		k := NewTracker(Mark{Commit: 10}, 5, nil)
		k.CommitsSynced(c.synced)
		if k.SeekCommits(c.shown); k.Old() != c.old || k.Advance() != nil {
			t.Errorf("%+v: old is %v, and the mark is %+v", c, k.Old(), k.mark)
		}
	}
}

func TestASyncDuringAStartDoesNotSetTheMarkBack(t *testing.T) {
	k := NewTracker(Mark{Commit: 376}, 376, nil)
	k.CommitsSynced(44)
	if mark := k.Advance(); mark != nil {
		t.Errorf("the mark went to %+v", *mark)
	}
}

func TestTheTrueFolderLacksWhatWasSavedOnAStandIn(t *testing.T) {
	before, meanwhile := bayou.Name{Stream: 7, Seq: 3}, bayou.Name{Stream: 8, Seq: 2}
	k := NewTracker(Mark{Commit: 10, Write: before}, 0, nil)
	k.Added(bayou.Name{Stream: 7, Seq: 1}, 1) // from a peer that has only the first
	k.Added(meanwhile, 1)
	k.TailSynced(1, func(bayou.Name) bool { return false })
	k.Advance()
	if m := k.Mark(); m.Commit != 10 || m.Write != before {
		t.Errorf("the mark has gone back to commit %d and %v", m.Commit, m.Write)
	}
	k = NewTracker(k.Mark(), 10, bayou.Vector{7: 3})
	if k.SeekWrites(func(bayou.Stream) uint64 { return 0 }, true); !slices.Equal(k.Lost(), []bayou.Name{meanwhile}) {
		t.Errorf("it misses %v", k.Lost())
	}
}

func TestOnlyTheMarkThatEndsAnOldFolderIsSyncedAtOnce(t *testing.T) {
	k := NewTracker(Mark{Write: bayou.Name{Stream: 7, Seq: 3}}, 0, nil)
	expect := func(seq uint64, want bool) {
		t.Helper()
		k.Added(bayou.Name{Stream: 8, Seq: seq}, 1)
		k.TailSynced(1, func(bayou.Name) bool { return false })
		if got := k.Recovered(); k.Advance() == nil || got != want {
			t.Errorf("the mark of write %d is missing, or is synced at once: %v", seq, got)
		}
	}
	expect(1, false)
	k.SeekWrites(func(bayou.Stream) uint64 { return 0 }, true)
	expect(2, true)
	expect(3, false)
}

func TestAFullMarkStillGainsWhatIsSavedOnAStandIn(t *testing.T) {
	var full Mark
	for s := range bayou.Stream(EarlierMax + 1) {
		full.add(bayou.Name{Stream: s + 1, Seq: 1})
	}
	k, booked := NewTracker(full, 0, nil), bayou.Name{Stream: 1000, Seq: 1}
	k.Added(booked, 1)
	k.TailSynced(1, func(bayou.Name) bool { return false })
	if k.Advance(); !slices.Contains(k.Mark().Writes(), booked) || !slices.Contains(k.Mark().Writes(), full.Write) {
		t.Errorf("the mark names %v", k.Mark().Writes())
	}
}

func TestAStartTakesNothingOutOfAFullMark(t *testing.T) {
	var full Mark
	var tips []bayou.Name
	saved := bayou.Vector{}
	for s := range bayou.Stream(2 * EarlierMax) {
		tips = append(tips, bayou.Name{Stream: 1000 - s, Seq: 1})
		full.add(tips[s])
	}
	saved.Raise(tips)
	slices.Reverse(tips)
	k := NewTracker(full, 0, saved)
	if k.Found(tips); k.Advance() != nil {
		t.Errorf("the mark names %v, and named %v", k.Mark().Writes(), full.Writes())
	}
}
