package e2e

import (
	"net/http"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/trust"
)

func TestACrewCannotTakeADarkCampsNextIDs(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	victim, attacker := l.issue("e41", trust.Crew), l.issue("e66", trust.Crew)
	l.settle()
	l.must(l.Cut("camp-2")) // so it won't hear whose the CLIENT is
	l.submit(victim.at(campServer), cancelOf("tablet.k3x9q2:1", "nothing"))
	l.final(victim.at(campServer), "tablet.k3x9q2:1")
	l.must(l.Cut("camp-1"))
	l.submit(victim.at(campServer), bookTender("tablet.k3x9q2:2"))

	squat := cancelOf("tablet.k3x9q2:2", "nothing")
	if _, err := attacker.at("voter-1").Submit(t.Context(), squat); statusOf(err) != http.StatusConflict {
		t.Fatalf("the office answers %v", err)
	}
	answer := make(chan client.Result, 1)
	go func() {
		r, _ := attacker.at("camp-2-server").Submit(t.Context(), squat, client.WaitCommitted(time.Minute))
		answer <- r
	}()
	l.awaitTentative("camp-2-server", 1)
	l.must(l.Heal("camp-2"))
	if r := <-answer; r.Outcome != client.Conflict || r.Cause != client.ForeignID || r.State != client.Committed {
		t.Fatalf("the attacker's write is %+v", r)
	}

	readsItsOwn := func() {
		t.Helper()
		for _, at := range []string{"voter-1", "camp-2-server"} {
			if r, err := attacker.at(at).Result(t.Context(), squat.ID, client.WaitCommitted(time.Minute)); r.Cause != client.ForeignID || r.State != client.Committed {
				t.Fatalf("the attacker reads its write at %s as %+v, %v", at, r, err)
			}
		}
		for e, err := range attacker.at("voter-1").Events(t.Context(), client.Follow{Writes: []string{squat.ID}}) {
			if err != nil || e.Result.Cause != client.ForeignID {
				t.Fatalf("the attacker's stream gives %+v, %v", e, err)
			}
			break
		}
	}
	readsItsOwn()
	if r, err := victim.at("voter-1").AllowStale(func() {}).Result(t.Context(), squat.ID, client.View(client.Committed)); statusOf(err) != http.StatusNotFound {
		t.Fatalf("the victim reads %+v, %v", r, err)
	}

	l.must(l.Heal("camp-1"))
	if r := l.final(victim.at(campServer), "tablet.k3x9q2:2"); r.Outcome != client.Booked {
		t.Errorf("the victim's booking is %+v", r)
	}
	l.settle()
	readsItsOwn()
	l.user("voter-1").expect("audit", 0)
}

// A primary of the older release has given it the id. Its retry has waited at a laptop until after the upgrade.
func TestAWriteUnderAnothersNameTakesEffectOnceAcrossAnUpgrade(t *testing.T) {
	long.Only(t)
	t.Parallel()
	office, server, laptop := foundWith(t, buildCommit(t, "dd8a116"))
	token, book := office.run("token", "gateway"), bookTender("desk.by=dispatch:1")
	expectAgreement([]*computer{office, server, laptop}, nil)
	server.shutDown()
	laptop.shutDown()
	at := func(c *computer) *client.Client { // that release knows no keep
		return client.New(client.Config{URLs: []string{"http://" + c.api}, Token: token, NoKeep: true})
	}
	gateway := at(office)
	office.submit(gateway, book)
	office.expect(office.final(gateway, book.ID), "committed booked T-14/0")
	office.shutDown()
	laptop.switchOn()
	laptop.submit(at(laptop), book)
	laptop.submit(at(laptop), cancelOf("desk.by=dispatch:2", "nothing"))

	laptop.switchOff()
	for _, c := range []*computer{office, server, laptop} {
		c.binary = emberline
		c.switchOn()
	}
	laptop.commits(cancelOf("after:1", "nothing"))
	booked := 0
	for e, err := range gateway.Log(t.Context(), 0) {
		if office.must(err); e.Result.Outcome == client.Booked {
			booked++
		}
	}
	if booked != 1 {
		t.Errorf("it is booked %d times", booked)
	}
	expectAgreement([]*computer{office, server, laptop}, nil)
	office.run("audit")
}
