package sim

import (
	"fmt"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/long"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
)

// Two parts of a camp that can't hear each other take the same slot, and both are told that it is covered.
// One must lose, with the breach same_site. The seeds of TestSeedsWithHolds hardly ever come upon this.
func TestPartsOfACampTakeTheSameCoveredSlot(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, putHold := range map[string]client.PutHold{"always": {When: client.Always}, "when cut off": {When: client.CutOff}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, 3, func(t *testing.T, seed uint64) {
				f := newField(t, seed, 1, 2).begin()
				camp, hold, resource := f.camps()[0], putHold, resourceID(0)
				hold.ID, hold.Site, hold.Resources, hold.Start, hold.End = "hold", camp.name, []string{resource}, epoch, epoch.Add(100*time.Hour)
				f.requests.sites = []string{camp.name}
				f.submit(f.voters()[0], client.Write{ID: "office:1", PutResource: f.requests.place(resource, true)}, client.Write{ID: "office:2", PutHold: &hold})
				f.drain()

				camp.cut(forever)
				f.run(2 * time.Minute)
				laptop := f.laptopsOf(camp)[0]
				for _, m := range f.machines {
					f.cuts[[2]*machine{laptop, m}], f.cuts[[2]*machine{m, laptop}] = forever, forever
				}
				need := client.Need{Resource: resource, Start: epoch.Add(10 * time.Hour), End: epoch.Add(11 * time.Hour)}
				for i, m := range []*machine{camp.server, laptop} {
					if r := f.answerTo(m, client.Write{ID: fmt.Sprint("crew.by=", administrator.Name, ":", i), Book: &client.Book{Needs: []client.Need{need}}}); r.CoveredBy != hold.ID {
						t.Fatalf("%s answers %+v, want it covered", m.name, r)
					}
				}

				if f.settle(); f.err == nil {
					f.awaitStandDown()
				}
				if f.err != nil {
					t.Fatal(f.err)
				}
				kept, broken := f.tally["covered results kept"], f.tally["covered results broken: "+schema.CauseSameSite.String()]
				if kept != 1 || broken != 1 {
					t.Errorf("%d covers were kept and %d broken by the same site, want one of each: %v", kept, broken, f.tally)
				}
			})
		})
	}
}

// answerTo makes a write, and returns what its client is told.
func (f *field) answerTo(m *machine, w client.Write) replica.Result {
	f.t.Helper()
	var results []replica.Result
	must(w, m.process.submit(session.Session{}, []sent{f.requests.submission(&w)}, wishes{}, func(_ *submission, r []replica.Result) { results = r }))
	f.until("an answer", time.Minute, func() bool { return results != nil })
	return results[0]
}
