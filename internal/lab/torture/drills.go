package torture

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
)

// fairWait is how long a write at an office may take to commit beside another site's backlog: the second
// that the backlog may cost it, and one for the commit itself.
const fairWait = "2s"

// A drill judges what faults would excuse: a refusal or a delay. So drills run one at a time on a cluster
// that has settled, and it must settle again after each.
type drill struct {
	*attack
	office, server cluster.Replica
	laptops        []cluster.Replica // of the server's camp
	backlog        int
}

var drills = []struct {
	name                   string
	voters, camps, laptops int // the least that it needs
	do                     func(*drill)
}{
	{"stale answers", 1, 1, 0, (*drill).staleAnswers},
	{"long tail", 1, 1, 2, (*drill).longTail},
	{"homecoming", 1, 2, 2, (*drill).homecoming},
	{"lost voter", 3, 0, 0, (*drill).lostVoter},
	{"full fleet", 1, 1, 0, (*drill).fullFleet},
	{"costly backlog", 1, 1, 0, (*drill).costlyBacklog},
	{"crews first", 1, 1, 1, (*drill).crewsFirst},
	{"a hold stands", 3, 1, 1, (*drill).holdStands},
}

// drill runs the drills that the lab is large enough for, until one doesn't settle. It returns the last statuses.
func (t *trial) drill(ctx context.Context, v *vandal, last []history.Status) ([]history.Status, error) {
	t.report.Drills = map[string]float64{}
	for i, each := range drills {
		if t.Lab.Voters < each.voters || t.Lab.Camps < each.camps || t.Lab.Laptops < each.laptops || !history.Agree(last) || ctx.Err() != nil {
			continue
		}
		t.Log.Info("drill", "name", each.name)
		v.record(history.Remark, "", "drill: "+each.name)
		began := time.Now()
		d := &drill{attack: &attack{vandal: v, ctx: ctx, stop: ctx.Done(), rng: rand.New(rand.NewPCG(t.Seed, uint64(i)))}, backlog: t.Backlog}
		release := d.cast()
		each.do(d)
		release()
		last = v.line.settle(ctx, t.replicas)
		t.report.Drills[each.name] = time.Since(began).Round(100 * time.Millisecond).Seconds()
	}
	return last, v.failures()
}

// cast claims every replica, and picks a voter and the camp that has the most laptops by now.
func (d *drill) cast() (release func()) {
	var names []string
	for _, r := range d.lab.Replicas() {
		names = append(names, r.Name)
	}
	for !d.claim(names...) && sleep(d.stop, pollEvery) {
	}
	d.office = some(1, "voter")(d.attack)[0]
	for _, server := range all("camp")(d.attack) {
		if laptops := d.inSite(server.Site, "laptop"); len(laptops) >= len(d.laptops) {
			d.server, d.laptops = server, laptops
		}
	}
	d.targets = []cluster.Replica{d.server}
	return func() { d.release(names...) }
}

// insist repeats a request until it succeeds or the time is up, and then makes it once more as one that is owed.
func (d *drill) insist(c *caller, at cluster.Replica, op history.Op, limit time.Duration, why string) {
	for end := time.Now().Add(limit); time.Now().Before(end) && sleep(d.stop, pollEvery); {
		if try := op; c.do(d.ctx, at, &try, url.Values{}).Succeeded() {
			break
		}
	}
	op.Owed = why
	c.do(d.ctx, at, &op, url.Values{})
}

// commit books at the office, and waits for that to be final.
func (d *drill) commit(c *caller, timeout, why string) *history.Op {
	op := &history.Op{Kind: history.Submit, Writes: []client.Write{apart(c, c.number, 0)}, Waited: true, Owed: why}
	return c.do(d.ctx, d.office, op, url.Values{"timeout": {timeout}})
}

// staleAnswers takes a session from the office to a cut-off camp.
func (d *drill) staleAnswers() {
	const why = "the client chose stale=ok"
	c := d.load.newCaller()
	d.must(d.lab.Cut(d.server.Site))
	atOffice := d.commit(c, "10s", "").Writes[0]
	inCamp := apart(c, c.number, 1)
	for _, op := range []*history.Op{
		{Kind: history.ReadResource, Key: reserveID(0), StaleOK: true, Owed: why},
		{Kind: history.Submit, Writes: []client.Write{inCamp}, StaleOK: true, Owed: why},
		{Kind: history.ReadResult, Key: inCamp.ID, StaleOK: true, Owed: why},
		{Kind: history.ReadResult, Key: atOffice.ID}, // the token has lost nothing, so a 404 would be wrong
	} {
		c.do(d.ctx, d.server, op, url.Values{"timeout": {commitWait}})
	}
	d.heal()
}

// longTail gives a cut-off camp so many tentative writes that running them again takes a while. Listening
// crews then lose their slots to writes that come late. Long notes keep the tail there for some seconds
// after the link is back, and meanwhile crews arrive from the office with their tokens.
func (d *drill) longTail() {
	const notes, rounds, listeners, searches = 1500, 5, 8, 6000
	one, two := d.laptops[0], d.laptops[1]
	rival := d.load.newCaller()
	d.must(d.lab.Cut(d.server.Site))
	tail := fillers(rival, notes+2*client.BatchMax)
	for n := range notes {
		tail[n] = apart(rival, rival.number, 0)
		tail[n].Book.Needs[0].Resource, tail[n].Book.Note = reserveID(1+n), longNote(d.rng)
	}
	for batch := range slices.Chunk(tail, client.BatchMax) {
		rival.write(d.ctx, d.server, batch...)
	}
	d.insist(rival, two, history.Op{Kind: history.ReadResource, Key: reserveID(0)}, history.SettleLimit, "the camp's server has held this client's writes for a minute")
	crews := make([]*caller, listeners)
	for i := range crews {
		crews[i] = d.load.newCaller()
	}
	d.listenAt(two, crews)
	for hour := range rounds {
		var late []client.Write
		for _, c := range crews {
			late = append(late, apart(rival, c.number, hour))
		}
		for range searches {
			w := apart(rival, rival.number, 1+hour)
			w.Book.Needs[0].Else = []client.Fallback{{Kind: reserveKind, WithinKM: 3}}
			late = append(late, w)
		}
		d.record(history.Pause, d.server.Name, "")
		d.must(d.lab.Pause(d.server.Name))
		rival.write(d.ctx, one, late...)
		sleep(d.stop, 1100*time.Millisecond) // so that the crews' writes are the later ones, even by a coarse clock
		for _, c := range crews {
			c.write(d.ctx, two, apart(c, c.number, hour))
		}
		d.must(d.lab.Resume(d.server.Name))
		d.record(history.Resume, d.server.Name, "")
		sleep(d.stop, time.Second)
	}
	sleep(d.stop, history.SilenceLimit+2*probeEvery)
	d.heal()
	writeInCamp := func(c *caller) { c.write(d.ctx, two, fillers(c, 1)...) }
	d.meanwhile(two, writeInCamp, func(c *caller) {
		d.commit(c, "5s", "")
		sleep(d.stop, time.Duration(c.number%10)*pollEvery)
		writeInCamp(c)
	})
}

// homecoming brings a laptop back from another camp, at a new address, to a cut-off camp whose server is dead.
func (d *drill) homecoming() {
	visitor, neighbour, home := d.laptops[0], d.laptops[1], d.server.Site
	away := slices.DeleteFunc(all("camp")(d.attack), func(r cluster.Replica) bool { return r.Site == home })[0].Site
	move := func(site string) {
		d.kill(visitor.Name)
		d.record(history.Move, visitor.Name, site)
		d.started(visitor.Name, d.lab.Move(d.ctx, visitor.Name, site))
		d.awaitReady(visitor)
	}
	move(away)
	sleep(d.stop, 5*time.Second)
	d.must(d.lab.Cut(home))
	d.kill(d.server.Name)
	move(home)
	c := d.load.newCaller()
	id := c.write(d.ctx, visitor, fillers(c, 1)...).Writes[0].ID
	d.insist(c, neighbour, history.Op{Kind: history.ReadResult, Key: id}, history.SettleLimit, "the laptop that took this write has been in the same camp for a minute")
	d.start(d.ctx, d.server.Name)
	d.heal()
}

// The checker's model runs each different search of a backlog, so a backlog repeats a few.
const vainKinds, costlyKinds = 200, 5

func (d *drill) fullFleet() {
	d.comeBack(d.backlog, func(n int) client.Need { return vainSearch(n % vainKinds) })
}

func (d *drill) costlyBacklog() {
	d.comeBack(d.backlog/20, func(n int) client.Need { return costlySearch(n%costlyKinds, 3) })
}

// comeBack has a camp return with a backlog of searches, while somebody at the office goes on booking.
func (d *drill) comeBack(backlog int, need func(n int) client.Need) {
	camp := d.load.newCaller()
	d.must(d.lab.Cut(d.server.Site))
	writes := make([]client.Write, backlog)
	for n := range writes {
		writes[n] = client.Write{ID: camp.newID(), Book: &client.Book{Needs: []client.Need{need(n)}}}
	}
	for batch := range slices.Chunk(writes, client.BatchMax) {
		camp.write(d.ctx, d.server, batch...)
	}
	// One dispatcher changes a resource behind the backlog, and again at the office, whose writes may pass.
	dispatcher, j := d.load.newCaller(), &job{resource: "J-" + camp.name}
	put := func(at cluster.Replica) {
		dispatcher.write(d.ctx, at, client.Write{ID: dispatcher.newID(), PutResource: j.moved()})
	}
	put(d.server)
	d.heal()
	var putting sync.Mutex
	d.meanwhile(d.server, func(c *caller) {
		d.commit(c, fairWait, "no site's writes may delay another's commit by more than a second")
	}, func(*caller) {
		putting.Lock()
		defer putting.Unlock()
		put(d.office)
	})
}

// meanwhile has new callers act five times a second, side by side, while a replica has many tentative writes.
func (d *drill) meanwhile(busy cluster.Replica, acts ...func(*caller)) {
	const many, atMost = 100, 10 * time.Second
	var acting sync.WaitGroup
	defer acting.Wait()
	for end := time.Now().Add(atMost); time.Now().Before(end) && sleep(d.stop, 2*pollEvery); {
		if s := d.line.status(d.ctx, busy); !s.Silent && s.Tentative < many {
			return
		}
		for _, act := range acts {
			c := d.load.newCaller()
			acting.Go(func() { act(c) })
		}
	}
}

// lostVoter ends one voter for good and restarts the others, which then wait for it until an administrator speaks.
func (d *drill) lostVoter() {
	const tries = 4
	voters := slices.DeleteFunc(all("voter")(d.attack), func(r cluster.Replica) bool { return r.Name == d.office.Name })
	lost := voters[0]
	d.kill(lost.Name)
	for _, r := range append(voters[1:], d.office) {
		d.kill(r.Name)
		d.start(d.ctx, r.Name)
	}
	c := d.load.newCaller()
	id := c.write(d.ctx, d.office, fillers(c, 1)...).Writes[0].ID
	removed := false
	for try := 0; try < tries && !removed && sleep(d.stop, 2*time.Second); try++ {
		removed = d.askGroup(d.office, http.MethodDelete, "/v1/voters/"+lost.Name, url.Values{"lost": {"true"}}, changeWait)
	}
	d.insist(c, d.office, history.Op{Kind: history.ReadResult, Key: id, Waited: true}, answerWait, "an administrator has declared the dead voter lost")
	if removed {
		d.succeed(lost)
	} else {
		d.start(d.ctx, lost.Name)
	}
}
