package node

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"emberline/internal/bayou"
	"emberline/internal/replica/highwater"
	"emberline/internal/trust"
)

func TestAHurriedMarkIsSyncedWithoutThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := Config{Identity: new(trust.Identity), KeyDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
		mark := newMarkFile(cfg)
		go mark.keepWritten(t.Context())
		go mark.keepSynced(t.Context())
		for commit := range bayou.CSN(2) {
			mark.set(&highwater.Mark{Commit: commit})
			synctest.Wait()
		}
		defer mark.file.Load().Close()
		if len(mark.written) == 0 {
			t.Fatal("an ordinary mark was synced without the pause")
		}
		mark.hurry()
		if synctest.Wait(); len(mark.written) != 0 {
			t.Error("a hurried mark still waits for its sync")
		}
	})
}
