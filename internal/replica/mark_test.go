package replica

import (
	"testing"

	"emberline/internal/bayou"
)

func TestMarkLeavesOutAWriteThatCameDuringTheSync(t *testing.T) {
	k := newMarkKeeper(HighWaterMark{}, 0, nil)
	first, second := bayou.Name{Stream: 7, Seq: 1}, bayou.Name{Stream: 7, Seq: 2}
	k.added(first, 1)
	if m := k.advance(); m != nil {
		t.Errorf("the mark moves to %+v before any sync", m)
	}
	k.added(second, 2)
	k.tailSynced(1)
	if m := k.advance(); m == nil || m.Write != first {
		t.Errorf("the mark is %+v, want the first write", m)
	}
}

func TestFolderIsOldUntilTheMarkedCommitIsBothSyncedAndShown(t *testing.T) {
	for _, c := range []struct {
		synced, shown bayou.CSN
		old           bool
	}{{9, 10, true}, {10, 9, true}, {10, 10, false}} {
		k := newMarkKeeper(HighWaterMark{Commit: 10}, 5, nil)
		k.commitsSynced(c.synced)
		if k.seekCommits(c.shown); k.old() != c.old || k.advance() != nil {
			t.Errorf("%+v: old is %v, and the mark is %+v", c, k.old(), k.mark)
		}
	}
}

func TestASyncDuringAStartDoesNotSetTheMarkBack(t *testing.T) {
	k := newMarkKeeper(HighWaterMark{Commit: 376}, 376, nil)
	k.commitsSynced(44)
	if mark := k.advance(); mark != nil {
		t.Errorf("the mark went to %+v", *mark)
	}
}
