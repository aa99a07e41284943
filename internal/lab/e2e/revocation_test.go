package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/release"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A holder is somebody with a token of their own.
type holder struct {
	*lab
	name, token string
}

func (l *lab) issue(name string, rights trust.Rights) holder {
	l.t.Helper()
	token, err := l.authority().Token(name, rights, time.Time{})
	l.must(err)
	return holder{l, name, token}
}

func (h holder) at(replica string) *client.Client {
	return client.New(configFor(h.replica(replica).URL, h.token))
}

// resume takes a client's session to another replica.
func (h holder) resume(c *client.Client, replica string) *client.Client {
	cfg := configFor(h.replica(replica).URL, h.token)
	cfg.Session = c.Session()
	return client.New(cfg)
}

// revocation revokes all of the holder's tokens.
func (h holder) revocation(id string) client.Write {
	return client.Write{ID: id, Revoke: &client.Revoke{Name: h.name, IssuedBefore: time.Now().Add(time.Hour).Truncate(time.Second)}}
}

func (h holder) awaitAdmitted(replica string, admitted bool) {
	h.t.Helper()
	eventually(h.t, func() error {
		_, err := h.at(replica).Status(h.t.Context())
		if admitted && err == nil || !admitted && statusOf(err) == http.StatusUnauthorized {
			return nil
		}
		return fmt.Errorf("%s gets %v at %s", h.name, err, replica)
	})
}

func (l *lab) keyOf(name string) string {
	l.t.Helper()
	return l.keyKnownTo(l.at(name), name)
}

func (l *lab) keyKnownTo(c *client.Client, name string) string {
	l.t.Helper()
	keys, err := c.Keys(l.t.Context())
	l.must(err)
	return keys[slices.IndexFunc(keys, func(k client.Key) bool { return k.Name == name })].Key
}

func (l *lab) awaitTurnedAway(name string) {
	l.t.Helper()
	l.awaitStatus(name, "turned away", func(s client.Status) bool { return s.Revoked && len(s.Links) == 0 })
}

func TestCutOffCampRevokesALaptop(t *testing.T) {
	const server, stolen, other = "camp-1-server", "camp-1-laptop-1", "camp-1-laptop-2"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 2, KeepLog: 100})
	saved, admin := l.issue(stolen, trust.Crew), l.user(server)
	l.awaitLinked(server, stolen, true)
	l.must(l.Cut("camp-1"))
	l.submit(saved.at(stolen), bookTender("e41:1"))
	l.awaitTentative(server, 1)

	key := l.keyOf(stolen)
	admin.expect("revoke replica nobody", 5, "never met")
	admin.expect("revoke replica "+stolen, 2, "can't rule out", key) // the lab has enrolled it, and not this server
	admin.expect("revoke replica "+key, 0, "TENTATIVE  applied +replica "+key, "the tokens of "+stolen)
	l.awaitTurnedAway(stolen)
	for _, name := range []string{server, other} {
		saved.awaitAdmitted(name, false)
	}
	l.submit(l.at(stolen), bookTender("thief:1"))
	file := l.writeCarried(stolen)
	l.expectNotCarried(other, file, "has been revoked")

	// It holds across a crash, and what was made before it stands.
	l.must(errors.Join(l.Kill(stolen), l.Kill(server)))
	l.start(server)
	l.expectNotCarried(server, file, "has been revoked")
	l.must(l.Heal("camp-1"))
	l.settle()
	l.expect(l.result(l.at("voter-1"), "e41:1"), "committed booked T-14/0")
	admin.expect("revoke find "+stolen, 0, `laptop +`+stolen+` +key \w{16} +REVOKED`, "Only a voter's log")
	l.user("voter-1").expect("revoke find "+key, 0, `crew +`+stolen+` +token \w{16}`)

	// A laptop that starts empty learns of it from history that is truncated.
	l.must(l.Kill(other))
	l.must(l.Wipe(other))
	l.commitAndTruncate("voter-1", server)
	l.start(other)
	l.settle()
	l.user(other).expect("revoke list --final", 0, `replica \w{16} +final +lab +`+stolen, `the tokens of `+stolen)
	saved.awaitAdmitted(other, false)
	l.start(stolen)
	l.awaitTurnedAway(stolen)
	for _, name := range []string{"voter-1", server, other} {
		l.expectNotCarried(name, file, "has been revoked")
		if _, err := l.at(name).Result(t.Context(), "thief:1"); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("%s has the thief's write: %v", name, err)
		}
	}
}

// The office can't know what the camp accepts meanwhile. All of it is recorded, and rejected.
func TestWritesThatArriveAfterTheirRevocationAreRecorded(t *testing.T) {
	const server, lost = "camp-1-server", "camp-1-laptop-1"
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 1})
	crew, office := l.issue("h7", trust.Crew), l.at("voter-2")
	l.must(l.Cut("camp-1"))
	stop := l.keepWriting(server, "desk")
	flights := bookFlights("lost", 3000)
	writer := l.at(lost)
	l.submitAll(writer, flights)
	l.expect(l.submit(crew.at(server), bookTender("h7:1")), "tentative booked T-14/0")
	l.result(holder{l, "lab", l.Token}.resume(writer, server), flights[len(flights)-1].ID) // the server has them all

	ended := make(chan error, 1)
	go func() {
		for _, err := range crew.at("voter-2").Events(t.Context(), client.Follow{After: "0"}) {
			if ended <- err; err != nil {
				return
			}
		}
	}()
	l.must(<-ended) // the stream is open
	l.submitAll(office, []client.Write{{Revoke: &client.Revoke{Replica: l.keyOf(lost)}}, crew.revocation("admin:1")})
	l.final(office, "admin:1")
	var err error
	for err == nil {
		err = <-ended
	}
	if statusOf(err) != http.StatusUnauthorized {
		t.Errorf("a revoked token's events end with %v", err)
	}

	l.must(errors.Join(l.Kill(lost), l.Kill(l.primary()), l.Heal("camp-1")))
	voter := l.running()[0]
	l.expectDenied(l.final(l.at(server), "h7:1"), client.DeniedToken)
	l.expectCommittedOnce(slices.Concat(flights, stop())...)
	for entry, err := range l.at(server).Results(t.Context(), 0) {
		if l.must(err); strings.HasPrefix(entry.Result.ID, "lost:") {
			l.expectDenied(entry.Result, client.DeniedReplica)
		}
	}
	l.user(server).expect("show lost:7", 3, "the replica that accepted it has been revoked")
	l.user(voter).expect("audit", 0)
}

func (l *lab) backdate(name string) { l.moveClock(name, -24*time.Hour) }

func (l *lab) moveClock(name string, by time.Duration) {
	l.t.Helper()
	request, err := http.NewRequest(http.MethodPut, l.replica(name).URL+"/lab/clock", strings.NewReader(fmt.Sprintf(`{"offset_ms": %d, "rate": 1}`, by.Milliseconds())))
	l.must(err)
	request.Header.Set("Authorization", "Bearer "+l.Token)
	response, err := http.DefaultClient.Do(request)
	l.must(err)
	if l.must(response.Body.Close()); response.StatusCode != http.StatusOK {
		l.t.Fatalf("setting the clock: %s", response.Status)
	}
}

func TestThiefWithAnAdministratorsTokenComesTooLate(t *testing.T) {
	const server, laptop = "camp-1-server", "camp-1-laptop-1"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	thief, ada := l.issue("thief", trust.Admin), l.issue("ada", trust.Admin)
	l.must(l.Cut("camp-1"))
	l.submit(ada.at("voter-1"), thief.revocation("ada:1"))
	l.final(l.at("voter-1"), "ada:1")

	// In the camp his revocations are the earliest, and they shut its own server out.
	l.backdate(laptop)
	attack := []client.Write{
		ada.revocation("thief:1"),
		{ID: "thief:2", Revoke: &client.Revoke{Replica: l.keyOf(server), Issued: true}},
	}
	forged := l.forgeRevocation(l.authority(), thief.token, l.keyOf("voter-1"), l.replica(server).Peer)
	l.awaitWrite(laptop, forged)
	l.submitAll(thief.at(laptop), attack)
	ada.awaitAdmitted(laptop, false)
	l.awaitLinked(laptop, server, false)

	l.must(l.Heal("camp-1"))
	for _, id := range []string{attack[0].ID, attack[1].ID, forged} {
		l.expectDenied(l.final(l.at(laptop), id), client.DeniedToken)
	}
	ada.awaitAdmitted(laptop, true)
	thief.awaitAdmitted(laptop, false)
	l.awaitLinked(laptop, server, true)
	l.moveClock(laptop, 24*time.Hour) // which ends the alarm about it
	l.settle()
}

func TestAdministratorsWhoRevokeEachOther(t *testing.T) {
	const server, laptop = "camp-1-server", "camp-1-laptop-1"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	ada, bo := l.issue("ada", trust.Admin), l.issue("bo", trust.Admin)
	// On a link from before the cut, the first write would wait and then arrive alone.
	l.must(errors.Join(l.Kill(laptop), l.Kill(server), l.Cut("camp-1")))
	l.start(server)
	l.submit(ada.at(server), bo.revocation("ada:1"))
	l.must(l.Kill(server))
	l.start(laptop)
	l.backdate(laptop)
	l.submit(bo.at(laptop), ada.revocation("bo:1"))
	l.start(server)

	// The earlier stamp opens no door while neither is final.
	for _, name := range []string{server, laptop} {
		ada.awaitAdmitted(name, false)
		bo.awaitAdmitted(name, false)
	}
	l.must(l.Heal("camp-1"))
	l.expect(l.final(l.at(server), "bo:1"), "committed applied")
	l.expectDenied(l.final(l.at(server), "ada:1"), client.DeniedToken)
	bo.awaitAdmitted(server, true)
	ada.awaitAdmitted(server, false)
}

// Here the server's link is from before the cut, so either revocation may reach the office first.
func TestOneOfTwoAdministratorsIsLeftInEitherOrder(t *testing.T) {
	const server, laptop = "camp-1-server", "camp-1-laptop-1"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	winner, loser := l.issue("ada", trust.Admin), l.issue("bo", trust.Admin)
	l.must(errors.Join(l.Kill(laptop), l.Cut("camp-1")))
	l.submit(winner.at(server), loser.revocation("ada:1"))
	l.must(l.Pause(server))
	l.start(laptop)
	l.backdate(laptop)
	l.submit(loser.at(laptop), winner.revocation("bo:1"))
	l.must(errors.Join(l.Resume(server), l.Heal("camp-1")))

	l.awaitWrite(server, "bo:1")
	first, second := l.final(l.at(server), "ada:1"), l.final(l.at(server), "bo:1")
	if second.Commit < first.Commit {
		first, second, winner, loser = second, first, loser, winner
	}
	l.expect(first, "committed applied")
	l.expectDenied(second, client.DeniedToken)
	for _, name := range l.running() {
		winner.awaitAdmitted(name, true)
		loser.awaitAdmitted(name, false)
	}
}

func TestRevokedPeerIsToldNothing(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	thief := l.laptopKey("thief")
	l.submit(l.at("voter-1"), client.Write{ID: "admin:1", Revoke: &client.Revoke{Replica: thief.KeyID().String()}})
	l.settle()
	hello := frames(wire.Hello{Build: release.This(), Self: wire.Member{Name: thief.Name, Role: wire.Laptop}}, wire.Status{Follow: true})
	for _, name := range l.running() {
		conn := l.dialAs(thief, name)
		l.limit(conn)
		_, err := conn.Write(hello)
		l.must(err)
		told, err := io.ReadAll(conn)
		if errors.Is(err, os.ErrDeadlineExceeded) || !bytes.HasPrefix(frames(wire.Revoked{}), told) {
			t.Errorf("%s says %q, and then: %v", name, told, err)
		}
		conn.Close() // which may fail to say goodbye
	}
}

func TestARevokedLaptopHandsInItsWrites(t *testing.T) {
	office := foundCluster(t)
	office.commits(fleet()...)
	laptop, token := office.enrols("h7"), office.run("token", "e41")
	laptop.commits(bookTender("h7:1"))
	office.run("revoke", "replica", laptop.key(), "--wait")
	laptop.await("turned away", func(s client.Status) bool { return s.Revoked })

	write := bookTender("e41:1")
	laptop.expect(laptop.submit(laptop.as(token), write), "tentative pending")
	eventually(t, func() error {
		if r, err := office.user().Result(t.Context(), write.ID); err != nil || !r.IDFree {
			return fmt.Errorf("the office has %+v, %v", r, err)
		}
		return nil
	})
	office.expectDenied(office.final(office.as(token), write.ID), client.DeniedReplica)

	office.submit(office.as(token), write)
	if r := office.final(office.as(token), write.ID); r.Outcome != client.Booked {
		t.Errorf("the retry at the office gets %+v", r)
	}
	office.run("audit")
}

func TestLostLaptopTurnsUpAgain(t *testing.T) {
	office := foundCluster(t)
	office.commits(fleet()...)
	laptop := office.enrols("h7")
	laptop.commits(bookTender("h7:1"))
	office.refuses("enrolled already", "invite", "h7")
	early := office.run("invite", "h8")
	office.enrols("h8")
	newComputer(t).refuses("withdrawn", "join", early)

	office.run("revoke", "replica", laptop.key(), "--wait")
	laptop.await("turned away", func(s client.Status) bool { return s.Revoked })
	laptop.submit(laptop.user(), bookTender("h7:2"))
	laptop.switchOff()

	// Its data folder under a new key gives up what only it had. The name owns what it owned.
	laptop.must(os.RemoveAll(filepath.Join(laptop.home, "identity")))
	laptop.run("join", office.run("invite", "h7"), "--api", laptop.api, "--listen", laptop.peer)
	laptop.switchOn()
	laptop.commits(client.Write{ID: "h7:3", Cancel: &client.Cancel{Booking: "h7:1"}})
	laptop.expectDenied(laptop.final(laptop.user(), "h7:2"), client.DeniedReplica)
	laptop.expect(laptop.result(laptop.user(), "h7:3"), "committed applied")
	office.refuses("has 2 keys", "revoke", "replica", "h7")
}

func TestTheFirstVotersTokenGoesWithIt(t *testing.T) {
	// A command that has no record of the first voter is in the same place as one in a cluster from before 0.3.1.
	for name, flags := range map[string][]string{"recorded": nil, "unrecorded": {"--issued", "--identity", t.TempDir()}} {
		t.Run(name, func(t *testing.T) {
			first := foundCluster(t, "--name", "first")
			second := first.enrols("second", "--role", "voter", "--site", "office-2")
			first.enrols("third", "--role", "voter", "--site", "office-3")
			chief := first.run("token", "chief", "--rights", "admin")
			eventually(t, func() error {
				_, err := second.try("", "voters", "remove", "first", "--token", chief)
				return err
			})
			first.switchOff()
			if flags == nil {
				second.refuses("the token that you are using", "revoke", "name", "admin", "--token", first.token())
			}
			eventually(t, func() error {
				_, err := second.try("", append([]string{"revoke", "replica", "first", "--wait", "--token", chief}, flags...)...)
				return err
			})
			second.refuses("revoked", "list", "--token", first.token())
			second.run("list", "--token", chief)
		})
	}
}

func TestRevokingAnOldKeyAtTheOfficeSparesTheSuccessorsToken(t *testing.T) {
	office := foundCluster(t)
	office.commits(fleet()...)
	camp := office.enrols("server", "--role", "camp", "--site", "ridge")
	lost := camp.enrols("e41")
	lost.commits(bookTender("e41:1"))
	camp.switchOff() // so that the office meets the laptop
	lost.commits(bookTender("e41:2"))
	var later string
	eventually(t, func() error {
		if later = camp.run("token", "e41"); trust.Claimed(later).Issued == trust.Claimed(lost.token()).Issued {
			return errors.New("both tokens are of one second")
		}
		return nil
	})
	office.refuses("can't rule out", "revoke", "replica", "e41@ridge")
	office.run("revoke", "replica", lost.key(), "--wait")
	office.refuses("revoked", "list", "--token", lost.token())
	office.run("list", "--token", later)
}

func TestRevokingByNameNeverHitsTheReplacement(t *testing.T) {
	office := foundCluster(t)
	office.commits(fleet()...)
	camp := office.enrols("server", "--role", "camp", "--site", "ridge")
	stolen := camp.enrols("e41")
	stolen.commits(bookTender("e41:1"))
	stolen.switchOff()
	camp.switchOff()
	replacement := office.enrols("e41", "--site", "ridge", "--replace") // so the office has met only this one
	replacement.commits(bookTender("e41:2"))
	office.refuses("nothing was revoked", "revoke", "replica", "e41@ridge")
	office.refuses("nothing was revoked", "revoke", "replica", "e41@ridge", "--force")
	office.run("revoke", "replica", stolen.key(), "--wait")
	replacement.commits(bookTender("e41:3"))
}

func TestAServerThatHasReplacedAnotherRevokesNoLaptopByName(t *testing.T) {
	office := foundCluster(t)
	office.commits(fleet()...)
	camp := office.enrols("server", "--role", "camp", "--site", "ridge")
	stolen := camp.enrols("e41")
	stolen.commits(bookTender("e41:1"))
	stolen.switchOff()
	camp.switchOff()
	for n, how := range [][]string{{"server", "--replace"}, {"spare"}} {
		successor := office.enrols(append(how, "--role", "camp", "--site", "ridge")...)
		name := fmt.Sprint("e4", n+1)
		replacement := successor.enrols(name, "--replace")
		replacement.commits(bookTender(name + ":2"))
		successor.refuses("can't rule out", "revoke", "replica", name, "--token", office.token())
	}
}

func TestANameIsRefusedWhereNobodyHasHeardOfThePredecessor(t *testing.T) {
	office := foundCluster(t)
	camp := office.enrols("server", "--role", "camp", "--site", "ridge")
	office.switchOff()
	camp.enrols("e41").switchOff()
	camp.switchOff()
	office.switchOn()
	replacement := office.enrols("e41", "--site", "ridge")
	office.refuses("revoke replica "+replacement.key(), "revoke", "replica", "e41@ridge")
}

func TestAStolenServerThatIsRevokedAtItsOwnLaptopLosesItsToken(t *testing.T) {
	office := foundCluster(t)
	office.commits(fleet()...)
	camp := office.enrols("server", "--role", "camp", "--site", "ridge")
	laptop := camp.enrols("h7")
	camp.commits(bookTender("server:1"))
	laptop.commits(bookTender("h7:1"))
	office.switchOff()
	camp.switchOff()
	laptop.run("revoke", "replica", camp.key(), "--issued", "--token", office.token())
}

func TestStolenCampServerTakesWhatItSigned(t *testing.T) {
	office := foundCluster(t)
	office.commits(fleet()...)
	camp := office.enrols("server", "--role", "camp", "--site", "camp-1")
	laptop := camp.enrols("h7")
	laptop.commits(bookTender("h7:1"))

	office.run("revoke", "replica", camp.key(), "--wait")
	camp.switchOff()
	laptop.commits(bookTender("h7:2"))
	office.run("revoke", "replica", camp.key(), "--issued", "--wait")
	eventually(t, func() error {
		if s, err := laptop.as(office.token()).Status(t.Context()); err != nil || !s.Revoked {
			return fmt.Errorf("not turned away: %+v, %v", s, err)
		}
		return nil
	})
	if _, err := office.as(camp.run("token", "new")).Status(t.Context()); statusOf(err) != http.StatusUnauthorized {
		t.Errorf("a token that the thief has made since gets %v", err)
	}

	token := office.run("token", "e41")
	office.run("revoke", "token", token, "--wait")
	office.refuses("revoked", "status", "--token", token)
	office.run("status", "--token", office.run("token", "e41"))
}

// An id that names nobody belongs to whoever commits first, and any token can read a tentative revocation's.
func TestRevokeSaysWhenAnotherWriteHasTakenItsID(t *testing.T) {
	const server = "camp-1-server"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	accomplice := l.issue("accomplice", trust.Crew)
	l.must(l.Cut("camp-1"))

	var output bytes.Buffer
	revoke := l.user(server).command("revoke name thief --force --wait --client " + strings.Repeat("x", 102)) // which leaves no room for its name
	revoke.Stdout, revoke.Stderr = &output, &output
	l.must(revoke.Start())
	var seen []client.Revocation
	eventually(t, func() (err error) {
		if seen, err = accomplice.at(server).Revocations(t.Context()); err == nil && len(seen) == 0 {
			err = errors.New("nothing is revoked")
		}
		return err
	})
	l.submit(accomplice.at("voter-1"), bookTender(seen[0].ID))
	l.final(l.at("voter-1"), seen[0].ID)
	l.must(l.Heal("camp-1"))

	if err := revoke.Wait(); revoke.ProcessState.ExitCode() != 3 || !strings.Contains(output.String(), "revoke again") {
		t.Errorf("%v, after:\n%s", err, &output)
	}
}
