package replica

import (
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

func TestAPlanIsTakenAgainWhileARevokedReplicasCopyWaits(t *testing.T) {
	g, log := newLaptop(t), newTestPrimary()
	log.Accept("ada:1", byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf(thief.Name)}}), time.Unix(1e9, 0))
	g.commit(log.commitAll()[0])
	plan := booking.Request{
		Op: booking.Plan, Conditions: []string{""}, By: schema.Author{Name: "e41", Via: certified(thief).Credential},
		Steps: []booking.Step{{ID: "e41:2", Request: booking.Request{Op: booking.Book, Needs: hourOfT14(1)}}},
	}
	void := &bayou.Write{Name: bayou.Name{Stream: 8, Seq: 1}, ID: "e41:1", Body: plan.Encode()}
	if must(g.db.log.Receive(bayou.NewPeer(), []*bayou.Write{void})); !g.db.isVoid(void) {
		t.Fatal("the first copy would take its ids")
	}
	plan.By.Via = g.Credential
	if err := g.service.admit(callOf(new(Session), Submission{ID: void.ID, Body: plan.Encode()})); err != nil {
		t.Error(err)
	}
}
