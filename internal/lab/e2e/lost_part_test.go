package e2e

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/long"
)

// Release 0.3.1 applies the result of an amend that has lost time, and lists that time as unfilled. But it keeps no link from the
// booking to that request, by which a later edit would end it. So this release must find the link in whatever 0.3.1 has stored.
func TestACancelEndsALostPartThatRelease031HasStored(t *testing.T) {
	long.Only(t)
	t.Parallel()
	old, between := buildCommit(t, "027dbb4e"), buildCommit(t, "6c765525")
	hasCheckpoint := func(c *computer) {
		eventually(c.t, func() error { _, err := os.Stat(filepath.Join(c.home, "data", "history", "STATE")); return err })
	}
	for name, store := range map[string]func(office, server *computer){
		"in the log": func(_, _ *computer) {},
		"in a checkpoint": func(office, _ *computer) {
			for batch := range 28 { // a voter takes its first after 131,072 commits
				office.commits(bookFlights(fmt.Sprint("airbase-", batch), 5000)...)
			}
			hasCheckpoint(office)
		},
		"in a base": func(office, server *computer) {
			office.commits(client.Write{Archive: &client.Archive{Before: afternoon.AddDate(-2, 0, 0)}})
			office.await("archived", func(s client.Status) bool { return !s.ArchivedBefore.IsZero() })
			office.must(office.user().Backup(office.t.Context(), io.Discard))
			server.await("on a base", func(s client.Status) bool { return s.Floor > 0 })
			hasCheckpoint(server)
		},
	} {
		t.Run(name, func(t *testing.T) {
			office, server, laptop := foundWith(t, old)
			laptop.switchOff()
			both := []*computer{office, server}
			run := func(c *computer, binary string) { c.switchOff(); c.binary = binary; c.switchOn() }
			crew := office.run("token", "e41")
			expectUnfilled := func(c *computer, want string) {
				t.Helper()
				listed, err := client.Collect(c.as(crew).Unfilled(t.Context(), client.UnfilledFilter{Mine: true}, client.Timeout(patience)))
				got := ""
				for _, request := range listed {
					got += request.Booking
				}
				if c.must(err); got != want {
					t.Fatalf("the unfilled requests are %q, want %q", got, want)
				}
			}
			until := func(hours time.Duration) []client.Need {
				return []client.Need{{Resource: "T-14", Start: afternoon, End: afternoon.Add(hours * time.Hour)}}
			}

			// A camp on 0.3.1 extends a booking in the dark, and loses that under a primary of 0.4.0.
			office.submit(office.as(crew), client.Write{ID: "e41:1", Book: &client.Book{Needs: until(2)}})
			expectAgreement(both, []client.Write{{ID: "e41:1"}})
			office.switchOff()
			server.expect(server.submit(server.as(crew), client.Write{ID: "e41:2", Amend: &client.Amend{Booking: "e41:1", Needs: until(6)}}), "tentative booked T-14/0")
			server.switchOff()
			run(office, between)
			rival := until(5)
			rival[0].Start = afternoon.Add(4 * time.Hour)
			office.commits(client.Write{ID: "desk:1", Book: &client.Book{Needs: rival}})
			server.switchOn()
			expectAgreement(both, []client.Write{{ID: "e41:2"}})
			expectUnfilled(server, "e41:2")

			run(office, old) // so that the voter's checkpoint and base are that release's too
			store(office, server)
			expectAgreement(both, nil)

			office.switchOff()
			run(server, emberline)
			expectUnfilled(server, "e41:2")
			server.submit(server.as(crew), cancelOf("e41:3", "e41:1"))
			expectUnfilled(server, "")
			run(office, emberline)
			expectAgreement(both, []client.Write{{ID: "e41:3"}})
			expectUnfilled(office, "")
			expectUnfilled(server, "")
		})
	}
}
