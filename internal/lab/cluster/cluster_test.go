package cluster

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

// Clusters that really run are tested in package e2e.

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestVotersSpreadOverThreeOffices(t *testing.T) {
	for voters, want := range map[int]string{1: "1", 3: "123", 5: "11223"} {
		var got string
		for i := range voters {
			got += strings.TrimPrefix(Spec{Voters: voters}.officeOf(i), "office-")
		}
		if got != want {
			t.Errorf("%d voters sit in offices %s, want %s", voters, got, want)
		}
	}
}

func TestLabsThatStartTogetherShareNoPort(t *testing.T) {
	const labs, portsEach = 8, 2 * portsPerBlock
	taken := make([][]string, labs)
	var group sync.WaitGroup
	for i := range labs {
		var pool PortPool
		defer pool.Release()
		group.Go(func() {
			for range portsEach {
				addr, err := pool.Take()
				if err != nil {
					t.Error(err)
				}
				taken[i] = append(taken[i], addr)
			}
		})
	}
	group.Wait()
	all := slices.Concat(taken...)
	slices.Sort(all)
	if distinct := len(slices.Compact(all)); distinct != labs*portsEach {
		t.Errorf("%d distinct ports of %d", distinct, labs*portsEach)
	}
}

func TestBusyPortIsSkipped(t *testing.T) {
	var pool PortPool
	defer pool.Release()
	check(t, pool.claimBlock())
	busy := loopback(pool.next)
	if other, err := net.Listen("tcp", busy); err == nil {
		defer other.Close()
	}
	if addr, err := pool.Take(); err != nil || addr == busy {
		t.Errorf("took %s, %v", addr, err)
	}
}

func TestEphemeralPortsAreTheLastResort(t *testing.T) {
	const low, high = 16384, 32767
	blocks := blocksToTry(low, high)
	if len(blocks) != portBlocks {
		t.Fatalf("%d blocks of %d", len(blocks), portBlocks)
	}
	if highest := slices.Max(blocks[:(low-portFirst)/portsPerBlock]); highest+portsPerBlock > low {
		t.Errorf("the block at %d comes before one that is safe", highest)
	}
}

func TestOnlyAStoppedLabIsCleared(t *testing.T) {
	dir := t.TempDir()
	precious := filepath.Join(dir, dataDir, "precious")
	check(t, os.MkdirAll(precious, 0o755))
	expectRefusal := func(why string) {
		t.Helper()
		if _, err := claimFolder(dir); err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("got %v, want %q", err, why)
		}
		_, err := os.Stat(precious)
		check(t, err)
	}
	expectRefusal("not part of a lab")

	check(t, manifest{Dir: dir}.write())
	lock, err := claimFolder(dir)
	check(t, err)
	defer lock.Unlock()
	check(t, os.Mkdir(filepath.Dir(precious), 0o755))
	check(t, os.Mkdir(precious, 0o755))
	expectRefusal("a lab is running")
}
