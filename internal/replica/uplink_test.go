package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

func TestLoneReplicasTakeTurnsAtALongLogAndCampsDoNot(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	for g.db.head() <= 2*g.ReceiptLag {
		subs := make([]Submission, 1000)
		for i := range subs {
			subs[i] = Submission{ID: fmt.Sprint("desk:", int(g.db.head())+i+1), Body: cancelBody}
		}
		g.submit(new(Session), subs...)
		g.pass(100*time.Millisecond, nil)
	}
	var links []*Link
	for i := range fetchersMin + 3 {
		name := fmt.Sprint("truck-", i)
		links = append(links, g.greeted(wire.Member{Name: name, Site: name, Role: wire.Laptop}))
	}
	links = append(links, g.greeted(wire.Member{Name: "server", Site: "camp", Role: wire.Camp}))
	for _, l := range links {
		g.step(Writable{Link: l}) // whose connection then takes no more
	}
	fetch := func(l *Link) bayou.CSN {
		g.sent(l)
		return l.Session.Commit()
	}
	waiting := links[fetchersMin:][:3]
	g.now += 2 * time.Second
	if got := fetch(waiting[0]); got == 0 || got > bayou.BlockEntriesMax || fetch(links[len(links)-1]) != g.db.head() {
		t.Errorf("a truck that waits has been sent %d commits, and the camp %d", got, links[len(links)-1].Session.Commit())
	}
	g.drop(links[0])
	fetch(links[1])
	g.now += 2 * time.Second
	g.step(Writable{Link: waiting[0]})
	g.step(Writable{Link: waiting[1]})
	if g.step(Writable{Link: waiting[2]}); slices.ContainsFunc(waiting[:2], func(l *Link) bool { return fetch(l) != g.db.head() }) {
		t.Error("the turns of a truck that has gone and of one that has caught up have not passed on")
	}
}
