package e2e

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/profile"
	"emberline/internal/trust"
)

// awaitChanges waits until a client's list reads as want, and returns it.
func (l *lab) awaitChanges(c *client.Client, want string) (changes []client.Change) {
	l.t.Helper()
	resource := func(slots []client.Slot) string {
		if len(slots) == 0 {
			return "-"
		}
		return slots[0].Resource
	}
	eventually(l.t, func() (err error) {
		if changes, err = client.Collect(c.Changes(l.t.Context(), client.Filter{})); err != nil {
			return err
		}
		var got []string
		for _, c := range changes {
			got = append(got, strings.TrimSpace(fmt.Sprintf("%s %s %s %s>%s %s %s", c.Booking, c.State, c.Kind, resource(c.Was), resource(c.Now), c.Cause, c.By)))
		}
		if strings.Join(got, "; ") != want {
			return fmt.Errorf("the changes are %q, want %q", got, want)
		}
		return nil
	})
	return changes
}

func TestACrewIsToldOnAnyDeviceAfterAReturn(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	l.must(l.Cut("camp-1"))
	tablet, office := l.issue("e41", trust.Crew).at(campLaptop), l.issue("h7", trust.Crew).at("voter-1")
	l.expect(l.submit(tablet, bookTender("e41:1")), "tentative booked T-14/0")
	l.expect(l.submit(tablet, bookTender("e41:2")), "tentative booked T-22/2")
	l.awaitChanges(tablet, "")
	l.submit(office, bookTender("h7:1"))
	l.final(office, "h7:1")

	// Carried files bring the news before the link does.
	l.awaitTentative(campServer, 2)
	l.readCarried("voter-1", l.writeCarried(campServer))
	l.readCarried(campServer, l.writeCarried("voter-1", client.ForSite("camp-1")))
	const both = "e41:1 committed moved T-14>T-22 held h7; e41:2 committed lost T-22>- held e41"
	l.awaitChanges(tablet, both)
	l.must(l.Kill(campServer))
	l.start(campServer)
	phone := l.issue("e41", trust.Crew).at(campServer)
	l.must(phone.Acknowledge(t.Context(), l.awaitChanges(phone, both)[:1]))
	const left = "e41:2 committed lost T-22>- held e41"
	l.awaitChanges(tablet, left)
	l.awaitChanges(l.at("voter-1"), both) // the dispatcher must still call about both
	l.must(l.Heal("camp-1"))
	l.awaitChanges(l.at("voter-1"), left)
	l.awaitChanges(office, "")
	l.user("voter-1").expect("audit", 0)
}

// The write is shown a rejection, which its crew never sees. To cancel the booking doesn't restore what the crew knows.
// only books some tenders for the afternoon, with no fallback.
func only(id string, resources ...string) client.Write {
	w, need := client.Write{ID: id, Book: new(client.Book)}, bookTender(id).Book.Needs[0]
	for _, resource := range resources {
		w.Book.Needs = append(w.Book.Needs, client.Need{Resource: resource, Start: need.Start, End: need.End})
	}
	return w
}

func TestACrewThatWaitedForItsBookingIsToldOfACancel(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	crew, desk := l.issue("e41", trust.Crew).at(campServer), l.issue("desk", trust.Dispatcher).at("voter-1")
	l.final(desk, l.submit(desk, only("desk:1", "T-22")).ID)
	l.submit(l.at(campServer), only("rival:1", "T-14", "T-22"))
	answer := make(chan client.Result)
	go func() {
		r, _ := crew.Submit(t.Context(), only("e41:1", "T-14"), client.WaitCommitted(time.Minute))
		answer <- r
	}()
	l.awaitTentative(campServer, 2)
	l.must(l.Heal("camp-1"))
	l.expect(<-answer, "committed booked T-14/0")
	l.submit(desk, cancelOf("desk:2", "e41:1"))
	l.awaitChanges(crew, "e41:1 committed cancelled T-14>- edited desk")
}

func TestAnAcknowledgedChangeThatIsUndoneIsToldAgain(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	crew := l.issue("e41", trust.Crew).at(campServer)
	l.submit(crew, bookTender("e41:1"))
	l.settle()
	l.must(l.Cut("camp-1"))
	wantT31 := bookTender("h7:1")
	wantT31.Book.Needs[0].Resource, wantT31.Book.Needs[0].Else = "T-31", nil
	l.submit(l.at("voter-1"), wantT31)
	l.submit(l.at(campServer), client.Write{Amend: &client.Amend{Booking: "e41:1", Needs: wantT31.Book.Needs}})
	l.must(crew.Acknowledge(t.Context(), l.awaitChanges(crew, "e41:1 tentative amended T-14>T-31 edited lab")))
	l.awaitChanges(crew, "")
	l.must(l.Heal("camp-1"))
	l.awaitChanges(crew, "e41:1 committed moved T-31>T-14 undone")
}

func TestTheFirstResultAfterPendingIsAChange(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	crew := l.issue("e41", trust.Crew).at("voter-1")
	l.submit(crew, cancelOf("e41:1", "nothing:1"))
	l.expect(l.submit(crew.At(l.replica(campServer).URL), bookTender("e41:2")), "tentative pending")
	l.must(l.Heal("camp-1"))
	l.awaitChanges(crew, "e41:2 committed gained ->T-14 was_pending")
}

// Crews clash for a few tenders while their camp is cut off, and a voter and the camp's server are killed.
func TestExactlyTheChangedBookingsAreListedAfterFaults(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 1})
	l.must(l.Cut("camp-1"))
	primary, crew := l.primary(), l.issue("e41", trust.Crew)
	answers := make([][]client.Result, 4)
	var crews sync.WaitGroup
	for i, replica := range []string{campLaptop, campLaptop, l.otherVoter(primary), l.otherVoter(primary)} {
		crews.Go(func() {
			c := crew.at(replica)
			for n := range 300 {
				w := bookTender(fmt.Sprintf("tablet-%d:%d", i, n))
				need := &w.Book.Needs[0]
				need.Start = need.Start.Add(time.Duration(n*(i+2)%700) * 4 * time.Hour)
				need.End = need.Start.Add(4 * time.Hour)
				r, err := c.Submit(t.Context(), w)
				if answers[i] = append(answers[i], r); err != nil {
					t.Error(err)
				}
			}
		})
	}
	l.must(errors.Join(l.Kill(primary), l.Kill(campServer)))
	l.start(primary, campServer)
	crews.Wait()
	l.must(l.Heal("camp-1"))
	l.settle()

	changes, err := client.Collect(crew.at(campServer).Changes(t.Context(), client.Filter{}))
	l.must(err)
	for _, answer := range slices.Concat(answers...) {
		listed := slices.ContainsFunc(changes, func(c client.Change) bool { return c.Booking == answer.ID })
		// An answer that was final at once may have replaced the one that the write records.
		if changed := profile.Changed(answer, l.final(l.at(primary), answer.ID)); listed != changed && answer.State != client.Committed {
			t.Errorf("%+v: changed is %t, but listed is %t", answer, changed, listed)
		}
	}
	butForMarks := func(a, b client.Change) bool { // which say where they were read
		a.Mark, b.Mark = "", ""
		return reflect.DeepEqual(a, b)
	}
	for _, name := range l.running() {
		if there, err := client.Collect(crew.at(name).Changes(t.Context(), client.Filter{})); err != nil || len(there) == 0 || !slices.EqualFunc(there, changes, butForMarks) {
			t.Fatalf("%s lists %d changes that are not the same as the %d of %s: %v", name, len(there), len(changes), campServer, err)
		}
	}
	l.must(crew.at(campLaptop).Acknowledge(t.Context(), changes))
	l.awaitChanges(l.at(primary), "")
}

func (l *lab) otherVoter(than string) string {
	if than == "voter-1" {
		return "voter-2"
	}
	return "voter-1"
}

func TestChangesOnTheCommandLine(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	tablet, laptop, desk, crew := l.user("voter-1"), l.user("voter-1"), l.user("voter-1"), " --token "+l.issue("e41", trust.Crew).token
	const window = " 2040-08-03T14:00-18:00 "
	tablet.expect("book T-14"+window+"--id e41:1 --crew E-41 --incident Cedar"+crew, 0)
	tablet.expect("book H-1 2020-08-03T14:00-18:00 --id e41:2 --wait"+crew, 0)
	laptop.expect("list --mine"+crew, 0, "(?s)e41:2 .*e41:1 +final +active +T-14")
	desk.expect("list --incident Cedar --json", 0, `^\[\{"id":"e41:1"[^\]]*\][^\]]*\]\n`)
	laptop.expect("changes"+crew, 0, "No changes")

	next, kill := laptop.watch(crew)
	desk.expect("cancel e41:2 --rewrite --wait", 0)
	desk.expect("amend e41:1 T-22"+window+"--wait", 0)
	next(`^CHANGED  e41:1  \w+  amended: holding T-22 .*\(by .*it was holding T-14`)
	kill()
	desk.expect("changes --seen", 0, "e41:1 +final +amended +T-22.* e41 +E-41", "--past lists", "Acknowledged 0")
	laptop.expect("changes --seen"+crew, 0, "Acknowledged 1")
	desk.expect("changes", 0, "No changes")
	desk.expect("changes --past --owner e41", 0, "e41:2 +final +cancelled +nothing +H-1")

	desk.expect("cancel e41:1 --wait", 0)
	next, _ = laptop.watch("--seen" + crew)
	next(`^CHANGED  e41:1  final  cancelled \(by lab\); it was holding T-22`)
	l.awaitChanges(l.at("voter-1"), "e41:2 committed cancelled H-1>- edited lab")
}

func TestARetryThatIsAnsweredOtherwiseIsToldToo(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	l.must(l.Cut("camp-1"))
	l.final(l.at("voter-1"), l.submit(l.at("voter-1"), only("office:1", "T-22")).ID)
	l.must(l.Kill(campServer))
	l.submit(l.at(campLaptop), only("rival:1", "T-14", "T-22"))
	l.must(l.Kill(campLaptop))
	time.Sleep(1100 * time.Millisecond)
	l.start(campServer)
	crew := l.issue("e41", trust.Crew).at(campServer)
	l.awaitStatus(campServer, "ready", func(s client.Status) bool { return s.Ready })
	l.expect(l.submit(crew, only("e41:1", "T-14")), "tentative booked T-14/0") // this answer is lost
	l.start(campLaptop)
	l.awaitResult(campServer, "e41:1", "tentative rejected")
	l.expect(l.submit(crew, only("e41:1", "T-14")), "tentative rejected") // the only one that the crew gets
	l.must(l.Heal("camp-1"))
	l.expect(l.final(crew, "e41:1"), "committed booked T-14/0")
	if changes, _ := client.Collect(crew.Changes(t.Context(), client.Filter{})); len(changes) == 0 {
		t.Error("told rejected, finally booked, and no change is listed")
	}
}
