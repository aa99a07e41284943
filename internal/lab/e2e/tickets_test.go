package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

// resumed returns a new program that has only a saved session token.
func (l *lab) resumed(name, session string) *client.Client {
	return client.New(withSession(configFor(l.replica(name).URL, l.Token), session))
}

func moveTo(id string, day int) client.Write {
	return client.Write{ID: id, Amend: &client.Amend{Booking: "booking", Needs: onDay("T-14", day)}}
}

func (l *lab) expectVersion(want string) {
	l.t.Helper()
	for _, name := range l.running() {
		if b, err := l.at(name).Booking(l.t.Context(), "booking"); err != nil || b.Version != want {
			l.t.Errorf("%s has the booking as %+v, %v; want the version %s", name, b, err, want)
		}
	}
}

// The ids give no order away. The later edit commits first, and then a retry of the earlier, whose first copy is still in the camp.
func TestARetryKeepsItsPlaceAmongItsSessionsEdits(t *testing.T) {
	for how, resend := range map[string]func(l *lab, w client.Write, ticket, first, now string) (client.Result, error){
		"by its ticket alone": func(l *lab, w client.Write, ticket, _, _ string) (client.Result, error) {
			w.Ticket = ticket
			return l.at("voter-1").Submit(l.t.Context(), w)
		},
		"by the ticket in its token": func(l *lab, w client.Write, _, _, now string) (client.Result, error) {
			return l.resumed("voter-1", now).Submit(l.t.Context(), w)
		},
		"by its first token, in a batch, when the present one has lost the ticket": func(l *lab, w client.Write, _, first, now string) (client.Result, error) {
			busy := l.resumed(campServer, now)
			l.submitAll(busy, bookFlights("busy", 100))
			_, err := l.resumed("voter-1", busy.Session()).SubmitBatch(l.t.Context(), []client.Write{w, cancelOf("", "none")}, client.FirstSentWith(first))
			return client.Result{}, err
		},
	} {
		t.Run(how, func(t *testing.T) {
			l := up(t, cluster.Spec{Voters: 1, Camps: 1})
			l.submit(l.at("voter-1"), client.Write{ID: "booking", Book: &client.Book{Needs: onDay("T-14", 0)}})
			l.settle()
			l.must(l.Cut("camp-1"))
			crew, earlier := l.at(campServer), moveTo("earlier", 1)
			ticket := l.submit(crew, earlier).Ticket
			l.submit(crew.At(l.replica("voter-1").URL), moveTo("later", 2))
			l.final(l.at("voter-1"), "later")

			_, err := resend(l, earlier, ticket, "0", crew.Session())
			l.must(err)
			l.expectRejected(l.final(l.at("voter-1"), earlier.ID), client.Superseded)
			l.must(l.Heal("camp-1"))
			l.settle()
			l.expectVersion("later")
			l.user("voter-1").expect("audit", 0)
		})
	}
}

// The tablet's session has written at both camps, and its retry says nothing of its first token.
func TestARetryNeverSupersedesAnotherDevicesEdit(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	l.submit(l.at("voter-1"), client.Write{ID: "booking", Book: &client.Book{Needs: onDay("T-14", 0)}})
	l.settle()
	l.must(errors.Join(l.Cut("camp-1"), l.Cut("camp-2")))
	tablet, amend := l.at(campServer), moveTo("tablet:1", 1)
	l.submit(tablet, amend)
	l.submit(l.at("camp-2-server"), moveTo("phone:1", 2))
	l.submitAll(tablet.At(l.replica("camp-2-server").URL), bookFlights("flights", 100))
	l.submit(l.resumed("voter-1", tablet.Session()), amend)
	l.final(l.at("voter-1"), amend.ID)
	l.must(l.Heal("camp-2"))
	l.expect(l.final(l.at("camp-2-server"), "phone:1"), "committed booked T-14/0")
	l.must(l.Heal("camp-1"))
	l.settle()
	l.expectVersion("phone:1")
}

func TestARefusalStandsWhereverItsRetryGoes(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.settle()
	l.must(l.Cut("camp-1"))
	l.submit(l.at(campServer), client.Write{ID: "rival", Book: &client.Book{Needs: onDay("T-14", 0)}})
	w := client.Write{ID: "refused", Book: &client.Book{Needs: onDay("T-14", 0)}}
	first := l.submit(l.at(campServer), w)
	l.expect(first, "tentative rejected")

	w.Ticket = first.Ticket
	l.submit(l.at("voter-1"), w) // where T-14 is free
	l.expectRejected(l.final(l.at("voter-1"), w.ID), "held")
	l.must(l.Heal("camp-1"))
	l.settle()
	l.expect(l.final(l.at(campServer), "rival"), "committed booked T-14/0")
	l.awaitChanges(l.at(campServer), "")
	l.user("voter-1").expect("audit", 0)
}

func TestATicketIsOnlyForItsOwnWrite(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.settle()
	l.must(l.Cut("camp-1"))
	ticket, office := l.submit(l.at(campServer), bookTender("e41:1")).Ticket, l.at("voter-1")
	otherRequest := bookTender("e41:1")
	otherRequest.Book.Crew = "another"
	for _, c := range []struct {
		w      client.Write
		ticket string
	}{{bookTender("e41:2"), ticket}, {otherRequest, ticket}, {bookTender("e41:1"), ticket[:8]}, {bookTender("e41:1"), "not base64"}} {
		c.w.Ticket = c.ticket
		_, err := office.SubmitBatch(t.Context(), []client.Write{bookFlights("first", 1)[0], c.w})
		if p, ok := errors.AsType[*client.Problem](err); !ok || p.Status != http.StatusBadRequest || p.Field != "writes[1].ticket" {
			t.Errorf("%s with the ticket %q gets %v", c.w.ID, c.ticket, err)
		}
	}
	if _, err := office.Result(t.Context(), "first:1"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a batch that was refused has stored a write: %v", err)
	}
}

// The primary's clock is a day ahead, by which the need would be over.
func TestOneWrongClockChangesNoFinalResult(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3, Camps: 1})
	l.settle()
	primary := l.primary()
	request, err := http.NewRequest(http.MethodPut, l.replica(primary).URL+"/lab/clock", strings.NewReader(`{"offset_ms": 86400000, "rate": 1}`))
	l.must(err)
	request.Header.Set("Authorization", "Bearer "+l.Token)
	answer, err := http.DefaultClient.Do(request)
	if l.must(err); answer.Body.Close() != nil || answer.StatusCode != http.StatusOK {
		t.Fatalf("setting the clock gives %s", answer.Status)
	}
	start := time.Now().Add(time.Hour).Truncate(time.Minute)
	for n, want := range []string{"committed booked T-14/0", "committed booked T-22/1"} {
		need := client.Need{Resource: "T-14", Start: start, End: start.Add(time.Hour), Else: []client.Fallback{{Resource: "T-22"}}}
		w := client.Write{ID: fmt.Sprint("e41:", n+1), Book: &client.Book{Needs: []client.Need{need}, Keep: new(false)}}
		l.submit(l.at(campServer), w)
		l.expect(l.final(l.at(campServer), w.ID), want)
	}
	entries, err := client.Collect(l.at(primary).Log(t.Context(), 0))
	l.must(err)
	if i := slices.IndexFunc(entries, func(e client.Entry) bool { return time.Since(e.CommittedAt).Abs() > 10*time.Minute }); i >= 0 {
		t.Errorf("commit %d has the time %v", entries[i].Commit, entries[i].CommittedAt)
	}
	l.user(primary).expect("audit", 0)
}
