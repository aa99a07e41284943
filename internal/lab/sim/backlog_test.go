package sim

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/link"
	"emberline/internal/lab/traffic"
	"emberline/internal/long"
	"emberline/internal/replica"
	"emberline/internal/session"
)

// writeLongNotes makes bookings whose notes hardly compress: 3.3 MB, or 70 s of a thin link.
func (f *field) writeLongNotes(m *machine) {
	noise, resource := rand.NewChaCha8([32]byte{}), f.traffic.Fleet()[0].PutResource.ID
	writes := make([]client.Write, 4300)
	for i := range writes {
		note, start := make([]byte, 750), epoch.Add(time.Duration(i)*time.Hour)
		must(noise.Read(note))
		writes[i] = client.Write{ID: fmt.Sprint("long:", i), Book: &client.Book{
			Note:  base64.StdEncoding.EncodeToString(note),
			Needs: []client.Need{{Resource: resource, Start: start, End: start.Add(time.Hour)}},
		}}
	}
	f.submit(m, writes...)
	f.open = nil
}

func TestLongNotesArriveInShortSpells(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const spell, outage, spellsMax = 15 * time.Second, 20 * time.Second, 30
	for _, way := range []string{"down", "up"} {
		for _, server := range []string{"running", "dead"} {
			t.Run(way+", server "+server, func(t *testing.T) {
				t.Parallel()
				eachSeed(t, 3, func(t *testing.T, seed uint64) {
					f := newField(t, seed, 1, 2).begin()
					camp := f.camps()[0]
					camp.Profile = must(link.Named("thin"))
					if camp.cut(forever); server == "dead" {
						kill(camp.server)
					}
					from, to := f.voters()[0], f.laptopsOf(camp)[0]
					if way == "up" {
						from, to = to, from
					}
					f.writeLongNotes(from)

					spells := 0
					for ; to.process.shown < f.ledger.first["long:4299"] || f.ledger.first["long:4299"] == 0; spells++ {
						if spells == spellsMax {
							t.Fatalf("after %d spells %s is at commit %d", spells, to.name, to.process.shown)
						}
						f.run(outage)
						camp.cut(0)
						f.run(spell)
						camp.cut(forever)
					}
					t.Logf("it took %d spells", spells)
				})
			})
		}
	}
}

// The laptop's view stays on an older commit, and so lacks the write that the client has just made
// at the office. Its answer must not wait for the rebase that would show that write.
func TestAnswerAtALaptopWithALongTailDoesNotWaitForAnOfficeWrite(t *testing.T) {
	if light() {
		t.Skip("a backlog takes too long")
	}
	t.Parallel()
	f := newField(t, 1, 1, 1).begin()
	camp, office := f.camps()[0], f.voters()[0]
	laptop, device := f.laptopsOf(camp)[0], f.traffic.NewClient(traffic.Office)
	camp.cut(forever)
	f.writeMany(laptop, 0, 40_000)
	camp.UpBits = 100_000
	camp.cut(0)
	f.until("a way to the primary", time.Minute, func() bool { return laptop.process.reporter().Status().Primary != "" })

	call := func(m *machine, session *session.Session) (took time.Duration) {
		answered, w := false, device.Next()
		must(w, m.process.submit(*session, []sent{f.requests.submission(&w)}, wishes{}, func(s *submission, _ []replica.Result) {
			*session, answered = *s.call.Session, true
		}))
		return f.until("an answer", time.Minute, func() bool { return answered })
	}
	hidden := 0
	for range 5 {
		var session session.Session
		call(office, &session)
		session.Commit = 0 // or else the laptop would know at once that it is behind
		made, log := session.Writes[0], laptop.process.log()
		f.until("its commit at the laptop", time.Minute, func() bool { return log.IsCommitted(made) })
		if !log.View().Has(made) {
			hidden++
		}
		if took := call(laptop, &session); took > 50*ms {
			t.Errorf("the answer took %v of simulated time", took)
		}
	}
	if hidden == 0 {
		t.Error("the view always had the office's write, so nothing was tested")
	}
}

// A camp sends costly writes by way of a voter, which meanwhile takes writes of its own. The busy primary
// lets those pass. The seeds of TestSeeds seldom come upon this by themselves.
func TestWritesPassACostlySite(t *testing.T) {
	long.Only(t)
	t.Parallel()
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		f := newField(t, seed, 1, 1).begin()
		camp := f.camps()[0]
		for _, voter := range f.voters() {
			if voter.process.reporter().Status().Primary == voter.name {
				for _, m := range f.membersOf(camp) {
					f.cuts[[2]*machine{m, voter}], f.cuts[[2]*machine{voter, m}] = forever, forever
				}
			}
		}
		f.run(20 * time.Second)
		plan := f.requests.fleet() // a condition costs nothing unless there are tenders to try it on
		for i := range 2 * costlyWrites {
			plan = append(plan, f.requests.costly(fmt.Sprint(costlyPrefix, i)))
		}
		must(plan, camp.server.process.submit(session.Session{}, plan, wishes{}, func(*submission, []replica.Result) {}))
		last := plan[len(plan)-1].ID
		f.until("the plan to commit", time.Minute, func() bool {
			f.write(f.parentOf(camp.server))
			return f.ledger.first[last] != 0
		})
		f.drain()
		if f.tally["writes that passed a costly site's"] == 0 {
			t.Error("no write passed one of the plan's that its origin held")
		}
	})
}
