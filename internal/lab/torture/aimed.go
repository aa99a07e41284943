package torture

import (
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
	"emberline/internal/lab/traffic"
)

// The faults in this file take several steps in a set order, which chance would seldom put together.

// wholeCamp chooses the replicas of one camp, in any order.
func wholeCamp(a *attack) []cluster.Replica {
	server := some(1, "camp")(a)
	if server == nil {
		return nil
	}
	members := a.inSite(server[0].Site, "camp", "laptop")
	a.rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}

func (a *attack) inSite(site string, roles ...string) []cluster.Replica {
	return slices.DeleteFunc(all(roles...)(a), func(r cluster.Replica) bool { return r.Site != site })
}

// awaitReady gives a replica that has just started some time to serve reads.
func (a *attack) awaitReady(r cluster.Replica) {
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end) && !a.line.status(a.ctx, r).Ready && sleep(a.stop, pollEvery); {
	}
}

// restoreCutOff takes the first target back to an old folder where nobody can help it: its site is cut off,
// and the other targets are dead. It stays there for longer than a replica looks for peers.
func (a *attack) restoreCutOff() {
	r, neighbours := a.targets[0], a.targets[1:]
	if a.latestCopy(r) == "" {
		a.backUp(r)
		a.awaitReady(r)
		sleep(a.stop, history.MarkLag+2*time.Second)
	}
	if !a.mayDestroy(r) {
		return
	}
	a.must(a.lab.Cut(r.Site))
	for _, n := range neighbours {
		a.kill(n.Name)
	}
	a.overwrite(r, a.latestCopy(r))
	sleep(a.stop, between(a.rng, 5*time.Second, 8*time.Second))
	for _, n := range neighbours {
		a.start(a.ctx, n.Name)
	}
	a.heal()
}

// apart returns a booking in a year that the crews don't use, and on a day that is the caller's own.
func apart(c *caller, owner, hour int) client.Write {
	start := traffic.SeasonStart.AddDate(1, 0, owner).Add(time.Duration(hour) * time.Hour)
	return client.Write{ID: c.newID(), Book: &client.Book{Needs: []client.Need{{Resource: reserveID(0), Start: start, End: start.Add(time.Hour)}}}}
}

// fillers returns cheap writes that change nothing.
func fillers(c *caller, n int) []client.Write {
	writes := make([]client.Write, n)
	for i := range writes {
		writes[i] = client.Write{ID: c.newID(), Cancel: &client.Cancel{Booking: "nothing"}}
	}
	return writes
}

// bulky turns writes into vain bookings that are slow to reach a disk, and yet cost a link little.
func bulky(writes []client.Write) []client.Write {
	need := client.Need{Resource: "retired", Start: traffic.SeasonStart, End: traffic.SeasonStart.Add(time.Hour)}
	book := &client.Book{Needs: []client.Need{need}, Note: strings.Repeat("x", noteBytesMax)}
	for i, w := range writes {
		writes[i] = client.Write{ID: w.ID, Book: book}
	}
	return writes
}

// interruptBatch kills a replica as soon as it shows a part of a full batch, which is not sent again.
func (a *attack) interruptBatch() {
	const tries, part = 3, 200
	r, c := a.targets[0], a.load.newCaller()
	held := func() uint64 {
		s := a.line.status(a.ctx, r)
		return s.Commit + uint64(s.Tentative)
	}
	for try := range tries {
		a.awaitReady(r)
		batch := fillers(c, client.BatchMax)
		if try > 0 {
			batch = bulky(batch)
		}
		before, answered := held(), make(chan struct{})
		go func() {
			defer close(answered)
			c.write(a.ctx, r, batch...)
		}()
		for now := before; now < before+part && sleep(answered, time.Millisecond); now = held() {
			before = now // the crews' writes come a few at a time
		}
		sleep(answered, between(a.rng, 0, 10*time.Millisecond))
		a.kill(r.Name)
		<-answered
		a.start(a.ctx, r.Name)
	}
}

// lateRival has two replicas of a cut-off camp give the same slots away without meeting. The second is off
// while the others meet. Its crews' bookings are then rejected, and one crew resumes its stream at each replica.
func (a *attack) lateRival() {
	if len(a.targets) < 2 {
		return
	}
	first, second := a.targets[0], a.targets[1]
	rival := a.load.newCaller()
	var crews []*caller
	var claims []client.Write
	for range a.targets {
		c := a.load.newCaller()
		crews, claims = append(crews, c), append(claims, apart(rival, c.number, 0))
	}
	a.must(a.lab.Cut(first.Site))
	for _, r := range a.targets[1:] {
		a.kill(r.Name)
	}
	rival.write(a.ctx, first, claims...)
	a.kill(first.Name)
	a.start(a.ctx, second.Name)
	a.awaitReady(second)
	a.listenAt(second, crews)
	for _, c := range crews {
		c.write(a.ctx, second, apart(c, c.number, 0))
	}
	a.kill(second.Name)
	for _, r := range append(slices.Concat(a.targets[2:], a.targets[:1]), second) {
		a.start(a.ctx, r.Name)
	}
	a.awaitReady(second)
	for i, c := range crews {
		c.listener.moveTo(a.ctx, a.targets[i])
	}
	sleep(a.stop, history.SilenceLimit+4*probeEvery)
	a.heal()
}

// listenAt has callers follow their events at a replica, and waits until they do.
func (a *attack) listenAt(r cluster.Replica, callers []*caller) {
	for _, c := range callers {
		a.load.listen(a.ctx, c, nil, &r)
	}
	for _, c := range callers {
		c.listener.awaitOpen(a.stop)
	}
}
