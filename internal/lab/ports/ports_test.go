package ports

import (
	"net"
	"slices"
	"sync"
	"testing"
)

func TestLabsThatStartTogetherShareNoPort(t *testing.T) {
	const labs, portsEach = 8, 2 * portsPerBlock
	taken := make([][]string, labs)
	var group sync.WaitGroup
	for i := range labs {
		var pool Pool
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
	var pool Pool
	defer pool.Release()
	if err := pool.claimBlock(); err != nil {
		t.Fatal(err)
	}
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
