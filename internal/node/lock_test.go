package node

import (
	"slices"
	"sync"
	"testing"
	"time"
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

func TestEachQueuedCallIsMadeOnceBeforeItReturns(t *testing.T) {
	const clients, each = 50, 40
	var l stepLock
	var q callQueue
	var all sync.WaitGroup
	total := 0
	for range clients {
		all.Go(func() {
			for i := range each {
				made := 0
				q.do(&l, func() {
					if made, total = made+1, total+1; i%10 == 0 {
						time.Sleep(turnMin) // so that turns end with calls still waiting
					}
				})
				if made != 1 {
					t.Errorf("a call was made %d times", made)
				}
			}
		})
	}
	if all.Wait(); total != clients*each || len(q.waiting) > 0 {
		t.Errorf("%d calls were made, and %d wait", total, len(q.waiting))
	}
}

func TestWorkThatIsPostedDuringATurnRunsBeforeItsNextCall(t *testing.T) {
	var l stepLock
	var q callQueue
	var all sync.WaitGroup
	owed := 0
	for range 100 {
		all.Go(func() {
			q.do(&l, func() {
				if owed++; owed > 1 {
					t.Error("a call has passed posted work")
				}
				l.post(func() { owed-- })
				time.Sleep(turnMin / 10)
			})
		})
	}
	all.Wait()
}

func TestBulkWorkMakesWayForAClientThatIsWaiting(t *testing.T) {
	var l stepLock
	for range 100 {
		served := false
		l.Lock()
		go l.press(func() { served = true })
		for l.pressed.TryLock() {
			l.pressed.Unlock()
			time.Sleep(time.Microsecond)
		}
		l.Unlock()
		l.makeWay()
		l.do(func() {
			if !served {
				t.Fatal("bulk work has had the lock twice while a client waited")
			}
		})
	}
}
