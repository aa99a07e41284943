package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
	"emberline/internal/long"
	"emberline/internal/trust"
)

// The first flightsArchived of bookFlights have ended by seasonEnd.
const flightsArchived = 3000

var seasonEnd = afternoon.Add(flightsArchived * time.Hour)

// archive backs the voters up afterwards, and returns the commit of its write.
func (l *lab) archive(at string, before time.Time) uint64 {
	l.t.Helper()
	output, err := l.user(at).command("archive --json --yes --before " + before.Format(time.RFC3339)).Output()
	var r client.Result
	l.must(errors.Join(err, json.Unmarshal(output, &r)))
	l.expect(r, "committed applied")
	l.backUp(slices.DeleteFunc(l.running(), func(name string) bool { return l.replica(name).Role != trust.Voter })...)
	return r.Commit
}

// backUp has voters hand out the base of the last archive that has committed.
func (l *lab) backUp(voters ...string) {
	l.t.Helper()
	var last uint64
	for _, name := range voters {
		last = max(last, l.status(name).Horizon)
	}
	for _, name := range voters {
		l.awaitStatus(name, "at the archive", func(s client.Status) bool { return s.Commit >= last })
		l.must(l.at(name).Backup(l.t.Context(), io.Discard))
	}
}

func TestABackupThatIsNotSavedLeavesAVoterAmongTheProblems(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	admin := l.user("voter-1")
	l.settle()
	admin.expect("backup /dev/full", 1, "was not saved")
	admin.expect("replicas --problems", 10, "no backup")
	admin.expect("backup "+filepath.Join(t.TempDir(), "backup"), 0)
	admin.expect("replicas --problems", 0)
}

func TestABaseWaitsForABackupThatIsSaved(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	admin, file := l.user("voter-1"), filepath.Join(t.TempDir(), "backup")
	admin.expect("backup "+file, 0)
	admin.expect("archive --before 2020-12-01", 0, "Back up the voters again now")
	l.settle()
	admin.expect("backup /dev/full", 1, "was not saved") // though the voter has sent all of it
	l.must(l.at("voter-1").Backup(t.Context(), io.Discard, client.Unconfirmed()))
	l.must(l.at(campServer).Backup(t.Context(), io.Discard))
	admin.expect("status", 0, "Archive +waits for `emberline backup`")
	l.user(campServer).expect("status", 0, "Archive +the old season stays here")

	admin.expect("backup "+file, 0)
	if s := l.status("voter-1"); s.AwaitsBackup {
		t.Fatalf("the voter still waits: %+v", s)
	} else {
		l.awaitForgotten(s.ArchivedAt, campServer)
	}
}

// awaitForgotten waits until replicas serve reads from the base of an archive.
func (l *lab) awaitForgotten(archive uint64, names ...string) {
	l.t.Helper()
	for _, name := range names {
		l.awaitStatus(name, "in the new season", func(s client.Status) bool { return s.Ready && s.Floor == archive })
	}
}

func (l *lab) expectArchived(name, id string) {
	l.t.Helper()
	_, ofResult := l.at(name).Result(l.t.Context(), id)
	_, ofBooking := l.at(name).Booking(l.t.Context(), id)
	if statusOf(ofResult) != http.StatusGone || statusOf(ofBooking) != http.StatusGone {
		l.t.Fatalf("of the archived %s, %s says: %v; and: %v", id, name, ofResult, ofBooking)
	}
}

// expectOnceAtVoter is expectCommittedOnce where only the voters have the whole log.
func (l *lab) expectOnceAtVoter(writes ...client.Write) {
	l.t.Helper()
	l.settle()
	_, effects := l.history("voter-1")
	for _, w := range writes {
		if effects[w.ID] != 1 {
			l.t.Fatalf("%s took effect %d times", w.ID, effects[w.ID])
		}
	}
}

func bytesIn(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error { // the store deletes files meanwhile
		if err == nil {
			if info, err := entry.Info(); err == nil && !entry.IsDir() && filepath.Ext(entry.Name()) != ".log" && entry.Name() != "BALLAST" {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}

func flightAt(id string, start time.Time) client.Write {
	return client.Write{ID: id, Book: &client.Book{Needs: []client.Need{{Resource: "H-1", Start: start, End: start.Add(time.Hour)}}}}
}

func TestArchivedBookingsLeaveLaptopsAndStayAtVoters(t *testing.T) {
	long.Only(t)
	const archived = 20_000
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 1})
	flights, end := bulkyFlights("e41", archived+10), afternoon.Add(archived*time.Hour)
	live := flights[archived]
	for batch := range slices.Chunk(flights, 5000) {
		l.submitAll(l.at("voter-1"), batch)
	}
	l.settle()
	l.awaitSaved(campLaptop)
	folder, pid := l.replica(campLaptop).Dir, l.replica(campLaptop).PID
	full := bytesIn(folder)

	l.user(campLaptop).expect("archive --before 2999-01-01", 2, "can't be undone")
	stop := l.keepWriting(campLaptop, "busy") // it is refused nothing meanwhile
	closed := l.archive(campLaptop, end)
	l.awaitForgotten(closed, campServer, campLaptop)
	l.expectOnceAtVoter(stop()...)
	eventually(t, func() error {
		if left := bytesIn(folder); left > full/10 {
			return fmt.Errorf("the laptop still has %d of its %d bytes", left, full)
		}
		return nil
	})
	if l.replica(campLaptop).PID != pid {
		t.Fatal("the laptop's process has ended")
	}

	expectNewSeason := func(name string) {
		t.Helper()
		l.awaitForgotten(closed, name)
		l.expectArchived(name, flights[0].ID)
		l.expectNoWrite(name, "e41:999999", "an archive")
		if _, err := client.Collect(l.at(name).Bookings(t.Context(), client.Filter{To: end})); statusOf(err) != http.StatusGone {
			t.Fatalf("%s lists the bookings of archived time: %v", name, err)
		}
		if b, err := l.at(name).Booking(t.Context(), live.ID); err != nil || b.Note != live.Book.Note || len(b.Slots) != 1 {
			t.Fatalf("at %s, the live booking is %+v: %v", name, b, err)
		}
		if all, err := client.Collect(l.at(name).Bookings(t.Context(), client.Filter{})); err != nil || len(all) != 10 {
			t.Fatalf("%s lists %d bookings: %v", name, len(all), err)
		}
		if _, err := client.Collect(l.at(name).Results(t.Context(), 0)); !errors.Is(err, client.ErrTruncated) {
			t.Fatalf("%s lists the old results: %v", name, err)
		}
	}
	expectNewSeason(campLaptop)

	// The same holds after a crash, which starts from the checkpoint, from a backup, and at a new laptop.
	var backup bytes.Buffer
	l.must(l.at(campLaptop).Backup(t.Context(), &backup))
	l.must(l.Kill(campLaptop))
	l.start(campLaptop)
	expectNewSeason(campLaptop)
	l.must(l.Kill(campLaptop))
	l.must(os.RemoveAll(folder))
	if output, err := l.restore(campLaptop, backup.Bytes()); err != nil {
		t.Fatal(err, output)
	}
	l.start(campLaptop)
	expectNewSeason(campLaptop)
	newcomer, err := l.AddLaptop(t.Context(), "camp-1")
	l.must(err)
	expectNewSeason(newcomer.Name)
	l.settle()

	l.must(l.Kill("voter-2"))
	l.must(l.Wipe("voter-2"))
	l.start("voter-2")
	l.settle()
	if b, err := l.at("voter-2").Booking(t.Context(), flights[0].ID); err != nil || b.Note != flights[0].Book.Note {
		t.Fatalf("at a voter, the archived booking is %+v: %v", b, err)
	}
	const firstDay = "export --during 2027-08-03T14:00:00Z+24h"
	l.user("voter-2").expect(firstDay, 0, `e41:1,`, `e41:24,`)
	l.user(campLaptop).expect(firstDay, 0, "export at a voter")
	l.user(campLaptop).expect("show e41:1", 5, "ask a voter")
	l.user("voter-1").expect("audit", 0)
}

func TestLateWritesAndRetriesAfterAnArchive(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	flights, office, camp := bookFlights("e41", flightsArchived+2), l.at("voter-1"), l.at(campServer)
	uuid, cancelled := bookTender("6f1c2a9e-5b7d-4c3a-9e21-0d8f4b6a7c55"), flights[flightsArchived]
	l.submitAll(office, append(slices.Clone(flights), uuid))
	refused := flightAt("desk:1", cancelled.Book.Needs[0].Start) // whose time is free by the archive
	l.submit(office, refused)
	l.submit(office, cancelOf("desk:2", cancelled.ID))
	l.submit(office, cancelOf("desk:3", refused.ID)) // or its open request would keep it in the base
	l.expect(l.final(office, refused.ID), "committed rejected")
	l.awaitForgotten(l.archive("voter-1", seasonEnd), campServer)

	later := flightAt("", seasonEnd.Add(100*time.Hour)).Book.Needs
	for i, late := range []client.Write{
		bookTender(""), cancelOf("", "e41:1"), {Amend: &client.Amend{Booking: "e41:2", Needs: later}},
		{OutOfService: &client.Downtime{Resource: "T-31", Start: afternoon, End: seasonEnd}},
	} {
		late.ID = fmt.Sprint("late:", i+1)
		l.submit(camp, late)
		if r := l.final(camp, late.ID); r.Outcome != client.Rejected || r.Cause != client.Archived {
			t.Fatalf("%s is %+v", late.ID, r)
		}
	}

	// The voter knows a retry at once. The camp takes a copy, and the primary finds it a duplicate.
	l.expect(l.submit(office, flights[0]), "committed booked H-1/0")
	l.expect(l.final(camp, cancelled.ID), "committed booked H-1/0") // which it keeps, since a revocation could list it
	for _, retry := range []client.Write{flights[0], uuid, refused} {
		l.expect(l.submit(camp, retry), "tentative pending")
	}
	for _, retry := range []client.Write{flights[0], uuid, refused} {
		r, err := camp.Submit(t.Context(), retry, client.WaitCommitted(patience))
		if l.must(err); r.Outcome != client.Pending || !strings.Contains(r.Reason, "ask a voter") {
			t.Fatalf("the retry of %s is answered %+v", retry.ID, r)
		}
		l.expectArchived(campServer, retry.ID)
	}
	l.expectOnceAtVoter(append(flights, uuid)...)
	other, err := camp.Submit(t.Context(), flightAt("e41:7", seasonEnd.Add(200*time.Hour)), client.WaitCommitted(patience))
	l.must(err)
	l.expect(other, "committed conflict")
	// Besides the live booking, the camp has only the three whose changes have recalled them, and as they were.
	claims, err := client.Collect(camp.Claims(t.Context(), "H-1", time.Time{}, time.Time{}))
	l.must(err)
	all, err := client.Collect(office.Claims(t.Context(), "H-1", time.Time{}, time.Time{}))
	if l.must(err); !slices.Equal(claims, []client.Claim{all[0], all[1], all[6], all[len(all)-1]}) {
		t.Fatalf("the helicopter has the bookings %+v", claims)
	}

	// What lives on can still be changed, and archiving the same time again does nothing.
	l.submit(camp, client.Write{ID: "late:5", Amend: &client.Amend{Booking: flights[flightsArchived+1].ID, Needs: later}})
	l.expect(l.final(camp, "late:5"), "committed booked H-1/0")
	l.archive(campServer, seasonEnd.Add(-time.Hour))
	if s := l.status("voter-1"); !s.ArchivedBefore.Equal(seasonEnd) || s.Floor != 0 {
		t.Fatalf("the voter says %+v", s)
	}
	l.settle()
}

func TestLaptopThatSleptThroughArchivesLosesNoWrite(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	laptop, lastEnd := l.at(campLaptop), seasonEnd.Add(1000*time.Hour)
	wanted, taken := lastEnd.Add(10*time.Hour), lastEnd.Add(20*time.Hour)
	l.submit(laptop, flightAt("h7:1", lastEnd.Add(5*time.Hour)))
	l.settle()
	l.must(l.Kill(campServer))
	l.must(l.Cut("camp-1"))
	asleep := []client.Write{flightAt("h7:2", wanted), bookTender("h7:3"), flightAt("h7:4", taken)}
	l.submitAll(laptop, asleep)
	l.must(l.Kill(campLaptop))

	office := l.at("voter-1")
	l.submitAll(office, append(bookFlights("e41", flightsArchived+1000), flightAt("desk:1", taken)))
	l.archive("voter-1", seasonEnd)
	closed := l.archive("voter-1", lastEnd)
	l.must(l.Heal("camp-1"))
	l.start(campServer)
	l.awaitForgotten(closed, campServer)

	// The server no longer has the commits that the laptop lacks.
	l.start(campLaptop)
	l.awaitForgotten(closed, campLaptop)
	l.expectOnceAtVoter(asleep...)
	for id, want := range map[string]string{"h7:1": "committed booked H-1/0", "h7:2": "committed booked H-1/0", "h7:3": "committed rejected", "h7:4": "committed rejected"} {
		l.expect(l.final(laptop, id), want)
	}
	changes, err := client.Collect(laptop.Changes(t.Context(), client.Filter{}))
	if l.must(err); len(changes) != 2 || changes[0].Booking != "h7:3" || changes[0].Cause != client.Archived || changes[1].Booking != "h7:4" {
		t.Fatalf("the crew is told %+v", changes)
	}
}

func TestBaseResumesAfterACrash(t *testing.T) {
	long.Only(t)
	const live, noteBytes = 15_000, 400
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	for batch := range slices.Chunk(bulkyFlights("e41", live), 5000) {
		l.submitAll(l.at("voter-1"), batch)
	}
	l.settle()
	geo, err := link.Named("geo")
	l.must(errors.Join(err, l.SetLink("camp-1", geo)))
	received := func(s client.Status) (total uint64) {
		for _, k := range s.Links {
			total += k.Received
		}
		return total
	}
	before := received(l.status(campServer))
	closed := l.archive("voter-1", afternoon)
	l.awaitStatus(campServer, "halfway", func(s client.Status) bool { return received(s) > before+live*noteBytes*2/3 })
	l.must(l.Kill(campServer))
	_, before, err = l.Traffic("camp-1")
	l.must(err)

	l.start(campServer)
	l.awaitForgotten(closed, campServer)
	if _, down, err := l.Traffic("camp-1"); err != nil || down-before >= live*noteBytes {
		t.Fatalf("%d more bytes came, as if the base had begun again: %v", down-before, err)
	}
	l.settle()
}

// The stream would have to begin at that answer, and the camp no longer has the commits that followed it.
func TestANewStreamDoesNotSkipAnArchivedResultThatItsSessionAwaits(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	crew := l.at(campServer)
	l.submit(crew, bookTender("e41:1"))
	l.must(l.Heal("camp-1"))
	l.settle()
	l.awaitForgotten(l.archive("voter-1", afternoon.Add(-time.Hour)), campServer)

	first := func() error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { // so that a stream which opens has something to say
			for i := 0; ctx.Err() == nil; i++ {
				_, _ = l.at(campServer).Submit(ctx, cancelOf(fmt.Sprint("other:", i), "nothing"))
				time.Sleep(50 * time.Millisecond)
			}
		}()
		for _, err := range crew.Events(ctx, client.Follow{}) {
			return err
		}
		return ctx.Err()
	}
	if err := first(); !errors.Is(err, client.ErrTruncated) {
		t.Fatalf("the stream has passed over the crew's result: %v", err)
	}
	l.must(first()) // it has been told once
}

// A change of the kind archived outlasts its acknowledgement at a cut-off camp, and each one gives it a new mark.
func TestWatchDoesNotKeepAcknowledgingAnArchivedChange(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	e41, flight := l.issue("e41", trust.Crew), flightAt("e41:1", seasonEnd.Add(time.Hour))
	l.submit(l.at("voter-1"), flightAt("desk:1", seasonEnd.Add(time.Hour)))
	l.submit(e41.at("voter-1"), flight) // which is rejected, and forgotten once its request is withdrawn
	l.submit(e41.at("voter-1"), cancelOf("e41:2", flight.ID))
	l.awaitForgotten(l.archive("voter-1", seasonEnd), campServer)
	l.must(l.Cut("camp-1"))
	l.submit(e41.at(campServer), flight)

	waiting := func() int { return int(l.status(campServer).Tentative) - 1 } // but for the retry
	next, _ := l.user(campServer).watch("--seen --token " + e41.token)
	next(`^CHANGED  e41:1 .*archived`)
	l.awaitStatus(campServer, "acknowledged", func(client.Status) bool { return waiting() > 0 })
	if time.Sleep(3 * time.Second); waiting() > 2 { // the first may alter what the change says
		t.Fatalf("%d acknowledgements wait", waiting())
	}
	// It has no slots left that the page would offer to rebook again.
	l.user(campServer).expect("changes --seen --token "+e41.token, 0, "archived +nothing in open time +something or nothing", "stays listed until")
	l.must(l.Heal("camp-1"))
	l.awaitChanges(e41.at(campServer), "")
}
