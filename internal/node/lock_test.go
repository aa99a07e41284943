package node

import (
	"slices"
	"sync"
	"testing"
)

func TestPostedWorkPassesAllWhoWaitForTheLock(t *testing.T) {
	var l stepLock
	var order []string
	var waiters sync.WaitGroup
	l.Lock()
	for range 3 {
		waiters.Go(func() {
			l.Lock()
			defer l.Unlock()
			order = append(order, "waiter")
		})
	}
	l.post(func() { order = append(order, "first") })
	l.post(func() { order = append(order, "second") })
	l.Unlock()
	waiters.Wait()
	if want := []string{"first", "second", "waiter", "waiter", "waiter"}; !slices.Equal(order, want) {
		t.Errorf("they ran as %v", order)
	}
}

func TestAllPostedWorkRunsInOrderThoughNobodyElseTakesTheLock(t *testing.T) {
	const posters, each = 8, 2000
	var l stepLock
	var done [posters]int
	var all sync.WaitGroup
	total := 0
	for p := range posters {
		all.Go(func() {
			for i := range each {
				l.post(func() {
					if done[p] != i {
						t.Errorf("post %d ran after %d others", i, done[p])
					}
					done[p]++
					total++
				})
			}
			l.ahead(func() {})
		})
	}
	if all.Wait(); total != posters*each {
		t.Errorf("%d have run", total)
	}
}
