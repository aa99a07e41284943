package torture

import (
	"cmp"
	"crypto/rand"
	"net/url"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
	"emberline/internal/lab/link"
)

// The faults and drills in this file keep a camp away for long enough to need early results, or its holds.

const (
	// A hold comes into force, and its camp relies on it, after so long without a link.
	engageAfter = 30 * time.Second
	relyAfter   = 60 * time.Second
	// urgentWait is twice what an urgent write is meant to take on the thinnest link.
	urgentWait = "12s"
)

// ballast commits 20,000 writes whose ids don't compress. A thin link takes half a minute over them.
func (a *attack) ballast(at cluster.Replica) {
	c := a.load.newCaller()
	for range 2 {
		writes := fillers(c, client.BatchMax)
		for i := range writes {
			writes[i].ID = rand.Text() + rand.Text() + rand.Text() + rand.Text()
		}
		c.write(a.ctx, at, writes...)
	}
}

// thin gives the target's site the slowest link, until it calls the function that is returned.
func (a *attack) thin() (restore func()) {
	set := func(name string) {
		profile, err := link.Named(name)
		a.must(cmp.Or(err, a.lab.SetLink(a.targets[0].Site, profile)))
		a.record(history.Remark, a.targets[0].Site, "has the link "+name)
	}
	set("thin")
	return func() { set(cmp.Or(a.link, "geo")) }
}

// fallBehind brings a camp back far behind, on a thin link that may go down again.
func (a *attack) fallBehind() {
	site := a.targets[0].Site
	a.must(a.lab.Cut(site))
	a.ballast(some(1, "voter")(a)[0])
	sleep(a.stop, between(a.rng, 2*time.Second, 6*time.Second))
	defer a.thin()()
	a.heal()
	sleep(a.stop, between(a.rng, 10*time.Second, 20*time.Second))
	if a.rng.IntN(2) == 0 {
		a.cut()
		sleep(a.stop, between(a.rng, 5*time.Second, 10*time.Second))
	}
}

// stayAway cuts a camp off until it relies on its holds. The primary dies just as they come into force,
// and the link comes back flapping.
func (a *attack) stayAway() {
	a.must(a.lab.Cut(a.targets[0].Site))
	began := time.Now()
	sleep(a.stop, between(a.rng, engageAfter-3*time.Second, engageAfter+time.Second))
	a.failOver()
	sleep(a.stop, relyAfter+between(a.rng, 5*time.Second, 12*time.Second)-time.Since(began))
	a.heal()
	a.flap()
}

// failOver kills the primary for a while, unless another fault has it.
func (a *attack) failOver() {
	if name := a.lookout.primary(); name != "" && a.claim(name) {
		defer a.release(name)
		a.kill(name)
		a.linger()
		a.start(a.ctx, name)
	}
}

func (a *attack) flap() {
	for range 4 {
		sleep(a.stop, between(a.rng, 500*time.Millisecond, 4*time.Second))
		a.cut()
	}
}

// crewsFirst brings a camp back far behind, with a backlog that a thin link needs a minute for.
func (d *drill) crewsFirst() {
	const backlog = 3000
	laptop, c := d.laptops[0], d.load.newCaller()
	d.must(d.lab.Cut(d.server.Site))
	first := c.write(d.ctx, laptop, apart(c, c.number, 0)).Writes[0].ID
	writes := make([]client.Write, backlog)
	for n := range writes {
		writes[n] = apart(c, c.number, 1)
		writes[n].Book.Note = longNote(d.rng)
	}
	d.load.newCaller().write(d.ctx, laptop, writes...)
	d.ballast(d.office)
	defer d.thin()()
	d.heal()
	d.insist(c, laptop, history.Op{Kind: history.ReadResult, Key: first, Waited: true}, 20*time.Second, "a returning camp hears of its own writes first")
	for hour := 2; hour < 5; hour++ {
		op := &history.Op{Kind: history.Submit, Writes: []client.Write{apart(c, c.number, hour)}, Urgent: true, Waited: true, Owed: "an urgent write passes the backlog"}
		c.do(d.ctx, laptop, op, url.Values{"timeout": {urgentWait}})
		for _, at := range append(slices.Clip(d.laptops), d.server) {
			read := &history.Op{Kind: history.ReadBooking, Key: op.Writes[0].ID, Owed: "the view goes on being served beside early results"}
			c.do(d.ctx, at, read, url.Values{"timeout": {"5s"}})
		}
	}
}

// holdStands cuts off a camp that has a dormant hold, and kills the primary as that comes into force.
func (d *drill) holdStands() {
	const hold = "drill"
	dispatcher, crew, outsider, laptop := d.load.newCaller(), d.load.newCaller(), d.load.newCaller(), d.laptops[0]
	crew.ownIDs()
	need := apart(crew, crew.number, 0).Book.Needs[0]
	book := func(c *caller) []client.Write { return []client.Write{apart(c, crew.number, 0)} }
	put := func(op *client.PutHold) {
		dispatcher.write(d.ctx, d.office, client.Write{ID: dispatcher.newID(), PutHold: op})
	}
	put(&client.PutHold{ID: hold, Site: d.server.Site, Resources: []string{need.Resource}, Start: need.Start, End: need.End, When: client.CutOff})
	defer put(&client.PutHold{ID: hold, Resources: []string{}})
	d.line.settle(d.ctx, d.load.replicas)

	d.must(d.lab.Cut(d.server.Site))
	began := time.Now()
	// A change that is made in the camp is told there, on any device.
	other := crew.write(d.ctx, laptop, apart(crew, crew.number, 1)).Writes[0].ID
	d.insist(dispatcher, d.server, history.Op{Kind: history.ReadBooking, Key: other}, answerWait, "a laptop of this camp has the booking")
	dispatcher.write(d.ctx, d.server, client.Write{ID: dispatcher.newID(), Cancel: &client.Cancel{Booking: other}})
	d.insist(d.load.newCaller(), laptop, history.Op{Kind: history.ReadChanges, Key: crew.author, Wants: history.Cancelled}, answerWait, "a dispatcher in this camp has cancelled the booking")

	sleep(d.stop, engageAfter-2*time.Second-time.Since(began))
	primary := d.lookout.primary()
	d.kill(primary)
	sleep(d.stop, 3*time.Second)
	d.start(d.ctx, primary)
	sleep(d.stop, relyAfter+5*time.Second-time.Since(began))
	crew.do(d.ctx, laptop, &history.Op{Kind: history.Submit, Writes: book(crew), Wants: hold, Owed: "the camp has been cut off for over a minute"}, url.Values{})
	outsider.do(d.ctx, d.office, &history.Op{Kind: history.Submit, Writes: book(outsider), Waited: true, Wants: "on_hold", Owed: "the camp relies on its hold by now"}, url.Values{"timeout": {"5s"}})
	d.heal()
	d.line.settle(d.ctx, d.load.replicas)
}
