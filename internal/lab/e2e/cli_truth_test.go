package e2e

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/trust"
)

// These tests hold the command line to telling no more and no less than is so.

const thatDay = " 2040-08-03T14:00-18:00 "

// through returns the flag for a way to a replica. Its handler passes a request on by calling replica.
func (l *lab) through(name string, handle func(w http.ResponseWriter, r *http.Request, replica http.Handler)) string {
	target, err := url.Parse(l.replica(name).URL)
	l.must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w, r, proxy) }))
	l.t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return " --url " + server.URL
}

func losingAnswersToWrites(w http.ResponseWriter, r *http.Request, replica http.Handler) {
	if r.Method == http.MethodPost && r.URL.Path != "/v1/dry-run" { // which is no write
		replica.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	}
	replica.ServeHTTP(w, r)
}

func withAFullDisk(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.Header().Set(client.ReleaseHeader, "test")
	http.Error(w, `{"detail": "the disk is full, and nothing was stored"}`, http.StatusInsufficientStorage)
}

// fails runs a command that must fail without saying that nothing was stored, and returns what the pattern's group matches.
func (u user) fails(line, pattern string) string {
	u.t.Helper()
	cmd := u.command(line)
	output, _ := cmd.CombinedOutput()
	code, match := cmd.ProcessState.ExitCode(), regexp.MustCompile(pattern).FindSubmatch(output)
	if code == 0 || code == 2 || match == nil || strings.Contains(string(output), "nothing was stored") {
		u.t.Fatalf("%s: exit code %d, want %s\n%s", line, code, pattern, output)
	}
	return string(match[1])
}

// screen starts a command, and returns a function that waits until either of its outputs has matched a pattern.
func (u user) screen(line string) (await func(pattern string)) {
	file, err := os.Create(filepath.Join(u.t.TempDir(), "screen"))
	u.must(err)
	cmd := u.command(line)
	cmd.Stdout, cmd.Stderr = file, file
	u.must(cmd.Start())
	u.t.Cleanup(func() { _, _, _ = cmd.Process.Kill(), cmd.Wait(), file.Close() })
	return func(pattern string) {
		u.t.Helper()
		eventually(u.t, func() error {
			if shown, _ := os.ReadFile(file.Name()); !regexp.MustCompile(pattern).Match(shown) {
				return fmt.Errorf("%s lacks %s:\n%s", line, pattern, shown)
			}
			return nil
		})
	}
}

func TestWatchPrintsAChangeBeforeItAcknowledgesIt(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	e41 := l.issue("e41", trust.Crew)
	laptop, crew := l.user("voter-1"), " --token "+e41.token
	laptop.expect("book T-14"+thatDay+"--id e41:1 --wait"+crew, 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	l.user(campServer).expect("amend e41:1 T-22"+thatDay+crew, 0, "booked T-22")
	l.user("voter-1").expect("book T-22"+thatDay+"--wait", 0)
	l.must(l.Heal("camp-1"))
	l.settle()

	next, _ := laptop.watch("--seen" + crew)
	next("^CHANGED  e41:1  final  moved: holding T-14 .*it was holding T-22")
	l.awaitChanges(e41.at("voter-1"), "")

	// What a line on the booking has told is acknowledged, and not told twice.
	l.user("voter-1").expect("amend e41:1 T-31"+thatDay+"--wait", 0)
	next("^CHANGED  e41:1 .* holding T-31")
	l.awaitChanges(e41.at("voter-1"), "")
}

func TestCancelRefusesWhatItWouldNotFree(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, other := l.user("voter-1"), l.user("voter-1")
	u.expect("book T-14"+thatDay+"--id e41:1", 0)
	u.expect("amend e41:1 T-22"+thatDay+"--id e41:2", 0)
	u.expect("move T-14 44,-121 --id e41:3", 0)
	u.expect("out-of-service T-31"+thatDay+"--id e41:4 --wait", 0)
	u.expect("cancel e41:2", 5, "booking e41:1")
	other.expect("cancel e41:2", 5, "amend")
	other.expect("cancel e41:3", 5, "no booking or service window")
	other.expect("hold end rigde", 5, "no hold")
	for range 2 { // a repeat is not refused
		other.expect("cancel e41:4 --id desk:1 --wait", 0, "applied")
	}
	other.expect("amend e41:1 T-31"+thatDay, 0, "booking is still e41:1")
	other.expect("cancel e41:1", 0, "applied")
}

func TestTheSessionIsSavedBeforeAListIsShown(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	var writes []client.Write
	for day := range 400 { // more than a pipe holds
		writes = append(writes, client.Write{Book: &client.Book{Needs: onDay("T-14", day), Crew: strings.Repeat("x", 64)}, ID: fmt.Sprintf("h7:%0120d", day)})
	}
	office := l.at("voter-1")
	l.submitAll(office, writes)
	l.final(office, writes[len(writes)-1].ID)
	for _, line := range []string{"list --all", "export"} {
		u := l.user("voter-1")
		cmd := u.command(line)
		output, err := cmd.StdoutPipe()
		l.must(errors.Join(err, cmd.Start()))
		_, err = bufio.NewReader(output).ReadString('\n')
		_, _ = output.Close(), cmd.Wait() // as head does
		l.must(err)
		u.expect("list --fleet --url "+l.replica(campServer).URL, 7)
	}
}

// A heldWriter waits before it passes the status of an answer on.
type heldWriter struct {
	http.ResponseWriter
	wait func()
}

func (w heldWriter) WriteHeader(status int)      { w.wait(); w.ResponseWriter.WriteHeader(status) }
func (w heldWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func TestWatchOfAllSavesTheSessionBeforeTheEndOfABurst(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u, office := l.user("voter-1"), l.at("voter-1")
	opened, both := make(chan struct{}), make(chan struct{})
	var once sync.Once
	next, _ := u.watch("--all" + l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if r.URL.Path == "/v1/events" {
			if r.URL.Query().Has("changes") { // that stream would save the session too
				<-r.Context().Done()
				return
			}
			w = heldWriter{w, func() {
				once.Do(func() { close(opened) })
				select {
				case <-both:
				case <-r.Context().Done():
				}
			}}
		}
		replica.ServeHTTP(w, r)
	}))
	<-opened
	l.final(office, l.submit(office, bookTender("h7:1")).ID)
	l.settle()
	l.must(l.Cut("camp-1"))
	l.final(office, l.submit(office, bookTender("h7:2")).ID)
	close(both)
	// Only the proxy was held, so the replica may have told of a write just before its commit.
	next("^h7:1  final", "^h7:1  TENTATIVE")
	next("^h7:2  final", "^h7:2  TENTATIVE")
	u.expect("list --fleet --url "+l.replica(campServer).URL, 7)
}

// The session can't be saved while its lock is held, so no speed of the machine lets a sound watch print meanwhile.
func TestWatchOfAllPrintsNothingWhileItCannotSaveTheSession(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, office := l.user("voter-1"), l.at("voter-1")
	var following, sent atomic.Bool
	watch := u.command("watch --all" + l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if r.URL.Path == "/v1/events" && !r.URL.Query().Has("changes") {
			following.Store(true)
			w = tappedWriter{w, func(all []byte) { sent.CompareAndSwap(false, bytes.Contains(all, []byte("h7:1"))) }, new(bytes.Buffer)}
		}
		replica.ServeHTTP(w, r)
	}))
	screen, err := os.Create(filepath.Join(t.TempDir(), "screen"))
	watch.Stdout = screen
	l.must(errors.Join(err, watch.Start()))
	t.Cleanup(func() { _, _, _ = watch.Process.Kill(), watch.Wait(), screen.Close() })
	printed := func() bool {
		shown, err := os.ReadFile(screen.Name())
		l.must(err)
		return bytes.Contains(shown, []byte("h7:1"))
	}
	await := func(what string, done func() bool) {
		eventually(t, func() error {
			if !done() {
				return errors.New("still waiting for " + what)
			}
			return nil
		})
	}

	await("the stream", following.Load)
	lock := flock.New(filepath.Join(u.home, "session.lock"))
	l.must(lock.Lock())
	defer lock.Close()
	l.final(office, l.submit(office, bookTender("h7:1")).ID)
	await("the event", sent.Load)
	if time.Sleep(time.Second); printed() {
		t.Fatal("watch has printed a result before it could save the session")
	}
	l.must(lock.Unlock())
	await("the line", printed)
}

// A tappedWriter shows all that it has passed on of an answer, after each part.
type tappedWriter struct {
	http.ResponseWriter
	tap  func([]byte)
	body *bytes.Buffer
}

func (w tappedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w tappedWriter) Write(p []byte) (int, error) {
	w.body.Write(p)
	defer w.tap(w.body.Bytes())
	return w.ResponseWriter.Write(p)
}

func TestARepeatAfterALostAnswerIsTheSameWrite(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u := l.user(campServer)
	l.must(l.Cut("camp-1"))
	const book = "book tender:500km now+4h --near T-14"
	id := u.fails(book+l.through(campServer, losingAnswersToWrites), `--id (\S+)`)
	u.expect("list", 0, id+" +TENTATIVE +active")
	u.expect("list --url "+l.replica("voter-1").URL, 0, id+" +TENTATIVE +unanswered")
	u.expect("move T-14 44.5,-121", 0)
	u.fails(book+" --id "+id+l.through(campServer, withAFullDisk), "(may have been stored)")
	u.expect(book+" --id "+id, 0, id+"  TENTATIVE  booked")
	u.expect("book H-1 now+4h --id "+id, 2, "emberline show "+id)
}

func TestABookThatIsKilledIsNotForgotten(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, stored := l.user("voter-1"), make(chan struct{}, 3)
	next, _ := u.watch("")
	cmd := u.command("book T-14" + thatDay + l.through("voter-1", func(_ http.ResponseWriter, r *http.Request, replica http.Handler) {
		replica.ServeHTTP(httptest.NewRecorder(), r)
		stored <- struct{}{}
		<-r.Context().Done()
	}))
	l.must(cmd.Start())
	<-stored
	_, _ = cmd.Process.Kill(), cmd.Wait()
	u.expect("list", 0, "active +T-14")
	next("booked T-14")
}

func TestAFullDiskDoesNotSpeakForAnotherReplica(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u, full := l.user(campServer), l.through(campServer, withAFullDisk)
	l.must(l.Cut("camp-1"))
	u.expect("book T-14"+thatDay+full, 7, "nothing was stored")
	u.expect("list --json", 0, `^\[\]`)
	id := u.fails("book T-14"+thatDay+l.through(campServer, losingAnswersToWrites)+full, `--id (\S+)`)
	u.expect("show "+id, 0, "booked T-14")

	var requests atomic.Int32
	u.fails("book T-22"+thatDay+"--wait"+l.through(campServer, func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if requests.Add(1) == 1 {
			replica.ServeHTTP(w, r)
		} else {
			withAFullDisk(w, r, replica)
		}
	}), "(is stored)")
}

func TestWaitEndsWellOnlyIfAllIsFinal(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u := l.user(campServer)
	l.must(l.Cut("camp-1"))
	u.importFleet(dozers)
	u.expect("import fleet.csv --wait --timeout 100ms", 4)
	u.expect("show D-1 --wait --timeout 100ms", 4)
	l.must(l.Heal("camp-1"))
	u.expect("import fleet.csv --wait", 0)
}

func TestImportTellsOfAnEarlierRowThatIsRejectedAtCommit(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u := l.user("voter-1")
	l.must(os.WriteFile(filepath.Join(u.home, "fleet.csv"), []byte("id,kind,lat,lon,tags,in_service\nD-1,dozer,44,-121,,yes\nD-2,dozer,44,-121,,yes\n"), 0o600))
	var batches atomic.Int32
	u.expect("import fleet.csv --wait"+l.through("voter-1", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		const tentative, final = `{"id": "a", "state": "tentative", "outcome": "applied"}`, `{"id": "a", "state": "committed", "outcome": "applied"}`
		if w.Header().Set(client.ReleaseHeader, "test"); r.Method == http.MethodGet {
			fmt.Fprint(w, final)
		} else if batches.Add(1) == 1 {
			fmt.Fprintf(w, `{"results": [%s, %[1]s]}`, tentative)
		} else {
			fmt.Fprintf(w, `{"results": [{"state": "committed", "outcome": "rejected"}, %s]}`, final)
		}
	}), 3, "D-1")
}

func TestExportOfMineHasWhatTheProfileLacks(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	l.user("voter-1").expect("book T-14"+thatDay+"--id e41:1 --note foam --wait", 0)
	l.user("voter-1").expect("book T-22"+thatDay+"--id a:1 --wait --token "+l.issue("h7", trust.Crew).token, 0)
	l.user("voter-1").expect("export --mine", 0, `owner\ne41:1,.*,foam,.*\n$`)
}

func TestAListHasABookingThatMovesWhileItIsRead(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, office := l.user("voter-1"), l.at("voter-1")
	moveAfter := func(path, id, resource string, day int) string {
		var once sync.Once
		moved := make(chan struct{})
		return l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
			if r.URL.Path == "/v1/resources/T-22/bookings" {
				<-moved
			}
			if r.URL.Path != path {
				replica.ServeHTTP(w, r)
				return
			}
			pageByOne(r)
			answer := httptest.NewRecorder()
			replica.ServeHTTP(answer, r)
			once.Do(func() {
				defer close(moved)
				if _, err := office.Submit(t.Context(), client.Write{Amend: &client.Amend{Booking: id, Needs: onDay(resource, day)}}, client.WaitCommitted(patience)); err != nil {
					t.Error(err)
				}
			})
			maps.Copy(w.Header(), answer.Header())
			_, _ = answer.Body.WriteTo(w)
		})
	}
	l.submit(office, client.Write{ID: "e41:1", Book: &client.Book{Needs: onDay("T-22", 3)}})
	l.final(office, l.submit(office, client.Write{ID: "e41:2", Book: &client.Book{Needs: onDay("T-31", 2)}}).ID)
	u.expect("export"+moveAfter("/v1/resources/T-14/bookings", "e41:1", "T-14", 3), 0, "e41:1,committed,active,T-14")
	u.expect("list --all"+moveAfter("/v1/bookings", "e41:1", "T-14", 1), 0, "(?s)e41:1 .*e41:2 ")
}

func TestWatchGivesWayToAResetOfTheSession(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u := l.user("voter-1")
	l.must(l.Cut("camp-1"))
	u.expect("book T-14"+thatDay+"--url "+l.replica(campServer).URL, 0)
	waiting, stale := u.screen("watch --all"), u.screen("watch --all --stale")
	waiting("reset-session")
	l.user("voter-1").expect("book T-31"+thatDay+"--id h7:1 --wait", 0)
	stale("Watching")
	u.expect("reset-session", 0)
	u.expect("book T-22"+thatDay+"--wait", 0)
	l.user("voter-1").expect("book H-1"+thatDay+"--id h7:2 --wait", 0)
	waiting("h7:2  final")
	stale("h7:2  final")
	u.expect("list", 0)
}

func TestWatchSaysThatItIsOutOfTouch(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	await := l.user("voter-1").screen("watch")
	await("Watching")
	l.must(l.Kill("voter-1"))
	await("OUT OF TOUCH")
	l.start("voter-1")
	await("Watching again")
}

func TestAWaitThatSpansAResetDoesNotUndoIt(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u := l.user("voter-1")
	l.must(l.Cut("camp-1"))
	u.expect("book T-14"+thatDay+"--url "+l.replica(campServer).URL, 0)
	sending, reset := make(chan struct{}), make(chan struct{})
	var once sync.Once
	waiting := u.command("book T-22" + thatDay + "--wait" + l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		once.Do(func() { close(sending) })
		select {
		case <-reset:
			replica.ServeHTTP(w, r)
		case <-t.Context().Done():
		}
	}))
	l.must(waiting.Start())
	<-sending
	u.expect("reset-session", 0)
	close(reset)
	l.must(waiting.Wait())
	u.expect("list", 0, "final +active +T-22")
	u.expect("list --final --url "+l.replica(campServer).URL, 7) // what the wait has shown is in the session
}

func TestACancelThatMetNoReplicaIsStillACancel(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u := l.user("voter-1")
	down := l.through("voter-1", func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	u.expect("book T-14 "+hoursFromNow(-4)+"+8h --id a:1 --wait", 0)
	u.expect("cancel a:1 --id a:2"+down, 7)
	u.expect("cancel a:1 --id a:2 --wait", 0)
	u.expect("show a:1", 0, "cancelled")
}

func TestACancelThatCannotBeCheckedSaysSo(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u, camp := l.user("voter-1"), " --url "+l.replica(campServer).URL
	l.must(l.Cut("camp-1"))
	u.expect("book T-14"+thatDay+"--id e41:1 --wait", 0)
	u.expect("cancel e14:1"+camp, 0, "can't check e14:1")
	u.expect("hold end rigde"+camp, 0, "can't check rigde")
}

func TestTheRemedyForASquattedClientReachesTheUser(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, thief := l.user("voter-1"), l.issue("h7", trust.Crew).at("voter-1")
	u.expect("book T-14"+thatDay+"--id e41:1 --wait", 0)
	amend := "amend e41:1 T-22" + thatDay + "--client " + strings.Repeat("x", 102) + " " // which leaves no room for its owner's name
	id := u.fails(amend+l.through("voter-1", func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }), `--id (\S+)`)
	l.final(thief, l.submit(thief, bookTender(strings.Split(id, ":")[0]+":1")).ID)
	u.expect(amend, 2, "another name", "reset-session")
	u.expect("reset-session", 0)
	u.expect(amend, 0)
}

func TestWatchWorksBehindAProxyThatDropsTheRelease(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u := l.user("voter-1")
	proxy := l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		replica.ServeHTTP(heldWriter{w, func() { w.Header().Del(client.ReleaseHeader) }}, r)
	})
	u.expect("book T-14"+thatDay+"--id e41:1 --wait"+proxy, 0)
	await := u.screen("watch" + proxy)
	await("Watching")
	l.user("voter-1").expect("amend e41:1 T-22"+thatDay+"--wait", 0)
	await("CHANGED  e41:1 .*T-22")
	u.expect("changes"+proxy, 0)
}

// Before each request the booking moves to wherever that request won't find it: to the other calendar, or among the pages that have been read.
func TestExportHasABookingThatMovesAgainAndAgain(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, office := l.user("voter-1"), l.at("voter-1")
	for day, id := range []string{"e41:1", "e41:2", "e41:3"} {
		l.final(office, l.submit(office, client.Write{ID: id, Book: &client.Book{Needs: onDay("T-14", day+1)}}).ID)
	}
	proxy := l.through("voter-1", dodging(t, office, "e41:2"))
	u.expect("export"+proxy, 0, "e41:2,")
	u.expect("export --resource T-14 --resource T-22"+proxy, 0, "e41:2,")
	u.expect("list T-14 T-22"+proxy, 0, "e41:2 ")
	u.expect("list --all"+proxy, 0, "e41:2 ")
	if output, err := u.command("list T-31" + proxy).Output(); err != nil || strings.Contains(string(output), "e41:") {
		t.Errorf("another resource has %s, %v", output, err)
	}
}

func TestASteadyListHasTheBookingsThatCommitWhileItIsRead(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	crew, missing := l.at(campServer), map[string]bool{}
	book := func(day int) string {
		id := l.submit(crew, client.Write{Book: &client.Book{Needs: onDay("T-14", day)}}).ID
		missing[id] = true
		return id
	}
	l.final(crew, book(0))
	l.must(l.Cut("camp-1"))
	var last string
	for day := range 8 {
		last = book(day + 1)
	}
	for b, err := range crew.SteadyBookings(t.Context(), client.Filter{}, nil, client.PageSize(1), client.Timeout(patience)) {
		l.must(err)
		if delete(missing, b.ID); len(missing) == 6 {
			l.must(l.Heal("camp-1"))
			l.final(crew, last)
		}
	}
	if len(missing) > 0 {
		t.Errorf("it lacks %v", missing)
	}
}

// Every page comes from the other replica, and half way the camp forgets every second booking.
func TestASteadyListGoesOnAtAnotherReplicaAndAfterAnArchive(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, missing := l.at("voter-1"), map[string]bool{}
	for n := range 8 {
		l.submit(office, client.Write{ID: fmt.Sprint("past:", n), Book: &client.Book{Needs: onDay("T-14", n)}})
		missing[l.final(office, l.submit(office, client.Write{Book: &client.Book{Needs: onDay("T-14", 20+n)}}).ID).ID] = true
	}
	var pages atomic.Int64
	camp := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(l.replica(campServer).URL, "http://")})
	proxy := l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if pages.Add(1)%2 == 0 {
			replica = camp
		}
		replica.ServeHTTP(w, r)
	})
	for b, err := range office.At(strings.TrimPrefix(proxy, " --url ")).SteadyBookings(t.Context(), client.Filter{From: afternoon.AddDate(0, 0, 10)}, nil, client.PageSize(1), client.Timeout(patience)) {
		l.must(err)
		if delete(missing, b.ID); len(missing) == 4 {
			l.awaitForgotten(l.archive("voter-1", afternoon.AddDate(0, 0, 9)), campServer)
			l.expectArchived(campServer, "past:0")
			for n, id := range slices.Sorted(maps.Keys(missing)) {
				l.final(office, l.submit(office, client.Write{Amend: &client.Amend{Booking: id, Needs: onDay("T-14", 12+n)}}).ID)
			}
		}
	}
	if len(missing) > 0 {
		t.Errorf("it lacks %v", missing)
	}
}

func dodging(t *testing.T, office *client.Client, id string) func(http.ResponseWriter, *http.Request, http.Handler) {
	away := map[string][]client.Need{"/v1/resources/T-14/bookings": onDay("T-22", 0), "/v1/resources/T-22/bookings": onDay("T-14", 0)}
	var inTurn sync.Mutex
	return func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		inTurn.Lock()
		defer inTurn.Unlock()
		to := away[r.URL.Path]
		if r.URL.Path == "/v1/bookings" {
			pageByOne(r)
			if to = onDay("T-22", 0); !r.URL.Query().Has("after") {
				to = onDay("T-22", 9)
			}
		}
		if to != nil {
			if _, err := office.Submit(t.Context(), client.Write{Amend: &client.Amend{Booking: id, Needs: to}}, client.WaitCommitted(patience)); err != nil {
				t.Error(err)
			}
		}
		replica.ServeHTTP(w, r)
	}
}

func pageByOne(r *http.Request) {
	query := r.URL.Query()
	query.Set("limit", "1")
	r.URL.RawQuery = query.Encode()
}
