package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/knownbug"
	"emberline/internal/lab/cluster"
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

// The attacker has read the CLIENT, and goes to a laptop whose release knows nothing of names in ids.
func TestNobodyTakesOurClientsIDsAtLevelOne(t *testing.T) {
	forEachRelease(t, func(t *testing.T, _, commit string) {
		office, server, laptop := foundWith(t, buildCommit(t, commit))
		office.shutDown()
		office.binary = emberline
		office.switchOn()
		victim, attacker := office.as(office.run("token", "e41")), office.run("token", "e66")
		squat := cancelOf(victim.NewID(), "nothing")
		if _, err := office.as(attacker).Submit(t.Context(), squat); statusOf(err) != http.StatusConflict {
			t.Fatalf("the office answers %v", err)
		}
		_, err := laptop.as(attacker).Submit(t.Context(), squat)
		laptop.must(err)
		laptop.commits(cancelOf("after:1", "nothing"))

		book := bookTender(squat.ID)
		office.submit(victim, book)
		office.expect(office.final(victim, book.ID), "committed booked T-14/0")
		expectAgreement([]*computer{office, server, laptop}, []client.Write{book})
		office.run("audit")
	})
}

// A primary of the older release has given it the id. Its retry has waited at a laptop until after the upgrade.
func TestAWriteUnderAnothersNameTakesEffectOnceAcrossAnUpgrade(t *testing.T) {
	forEachRelease(t, func(t *testing.T, _, commit string) {
		old := buildCommit(t, commit)
		office, server, laptop := foundWith(t, old)
		token, book := office.run("token", "gateway"), bookTender("desk.by=dispatch:1")
		expectAgreement([]*computer{office, server, laptop}, nil)
		server.shutDown()
		laptop.shutDown()
		gateway := office.as(token)
		office.submit(gateway, book)
		office.expect(office.final(gateway, book.ID), "committed booked T-14/0")
		office.shutDown()
		laptop.switchOn()
		laptop.submit(laptop.as(token), book)
		laptop.submit(laptop.as(token), cancelOf("desk.by=dispatch:2", "nothing"))

		office.binary = emberline
		office.switchOn()
		server.switchOn()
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
		office.binary = old
		office.run("audit")
	})
}

// Today's primary logs it under an id of its own. So the older release finds the id free, after a rollback.
func TestAWriteUnderAnothersNameTakesEffectOnceAcrossARollback(t *testing.T) {
	forEachRelease(t, func(t *testing.T, _, commit string) {
		old := buildCommit(t, commit)
		office, _, laptop := foundWith(t, old)
		token, book := office.run("token", "gateway"), bookTender("desk.by=dispatch:1")
		office.shutDown()
		office.binary = emberline
		office.switchOn()
		laptop.submit(laptop.as(token), book)
		laptop.commits(cancelOf("after:1", "nothing"))

		office.shutDown()
		office.binary = old
		office.switchOn()
		gateway := office.as(token)
		office.submit(gateway, book)
		office.final(gateway, book.ID)
		var booked []string
		for e, err := range gateway.Log(t.Context(), 0) {
			if office.must(err); e.Result.Outcome == client.Booked {
				booked = append(booked, e.Result.ID)
			}
		}
		var symptom error
		if len(booked) == 0 {
			t.Fatal("it is not booked")
		} else if len(booked) > 1 {
			symptom = fmt.Errorf("it is booked as %v", booked)
		}
		knownbug.Stands(t, "weak-2", symptom)
	})
}
