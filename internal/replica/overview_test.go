package replica

import (
	"slices"
	"testing"
	"time"

	"emberline/internal/replica/census"
	"emberline/internal/replica/local"
	"emberline/internal/wire"
)

func TestAWriteIsCopiedOnlyOnceAPeerSaysSo(t *testing.T) {
	g := newLaptop(t)
	wantUncopied := func(when string, want int) {
		t.Helper()
		if got := g.report().Overview().Uncopied; got != want {
			t.Fatalf("%s: %d writes are uncopied, want %d", when, got, want)
		}
	}
	neighbour := g.greeted(wire.Member{Name: "neighbour", Site: "here", Role: wire.Laptop})
	g.submit(new(Session), Submission{ID: "e41:2", Body: cancelBody})
	if ids := g.offeredOn(neighbour); len(ids) != 1 {
		t.Fatalf("offered %v", ids)
	}
	wantUncopied("once sent", 1)
	g.say(neighbour, wire.Have{Names: g.db.log.Tips()})
	wantUncopied("after the ticket", 0)
	g.write("e41:3")
	wantUncopied("after another write", 1)
	g.drop(neighbour)
	wantUncopied("with the neighbour gone", 2)
}

func TestVotersShareOnlyTheirOwnContacts(t *testing.T) {
	g := newVoterAmong(t, "other", "third")
	voter := g.greeted(wire.Member{Name: "other", Site: "here", Role: wire.Voter})
	camp := g.greeted(wire.Member{Name: "server", Site: "camp-1", Role: wire.Camp})
	g.say(camp, wire.Status{Waiting: 5})
	g.say(voter, wire.Sites{{Name: "camp-2", Waiting: 7, Ago: time.Minute}})
	if g.deliver(camp, wire.Sites{{Name: "camp-3"}}) == nil {
		t.Error("a camp was allowed to report on sites")
	}
	g.now += local.ReportEvery
	g.step(Tick{})

	want := []census.SiteStatus{
		{Name: "camp-1", Heard: true, Silent: local.ReportEvery, Backlog: 5},
		{Name: "camp-2", Heard: true, Silent: time.Minute + local.ReportEvery, Backlog: 7},
	}
	if got := g.report().Overview().Sites; !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	var shared []string
	for _, m := range g.sent(voter) {
		sites, _ := m.(wire.Sites)
		for _, s := range sites {
			shared = append(shared, s.Name)
		}
	}
	if want := []string{"camp-1", "here"}; !slices.Equal(shared, want) {
		t.Errorf("shared %v, want %v", shared, want)
	}
}
