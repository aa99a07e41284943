package sim

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/link"
	"emberline/internal/long"
	"emberline/internal/wire"
)

// noteBytes is about what a write with a long note takes on a link, and so does the result of such a booking.
const noteBytes = 770

// longNotes returns notes that don't compress.
func longNotes(name string, count int) (notes []string) {
	noise := rand.NewChaCha8(sha256.Sum256([]byte(name)))
	for range count {
		note := make([]byte, 750)
		must(noise.Read(note))
		notes = append(notes, base64.StdEncoding.EncodeToString(note))
	}
	return notes
}

// bookLongNotes makes bookings that seldom clash. Each call needs a name of its own.
func (f *field) bookLongNotes(m *machine, name string, count int) {
	fleet := f.traffic.Fleet()
	var writes []client.Write
	for i, note := range longNotes(name, count) {
		start := epoch.Add(time.Duration(f.IntN(100_000)) * time.Hour)
		need := client.Need{Resource: fleet[f.IntN(len(fleet))].PutResource.ID, Start: start, End: start.Add(time.Hour)}
		writes = append(writes, client.Write{ID: fmt.Sprint(name, ":", i), Book: &client.Book{Note: note, Needs: []client.Need{need}}})
	}
	f.submit(m, writes...)
	f.open = nil
}

// settleByOneHub fails unless all that run settle within P7's minute, while each camp uses its link once.
func (f *field) settleByOneHub() {
	f.t.Helper()
	if err := f.trySettlingByOneHub(); err != nil {
		f.t.Error(err)
	}
}

func (f *field) trySettlingByOneHub() error {
	unsettled := func(m *machine) bool {
		return running(m) && (m.process.shown < f.ledger.head() || m.process.log().Uncommitted() > 0)
	}
	took, hubs := time.Duration(0), 0
	for ; slices.ContainsFunc(f.machines, unsettled) && took <= settleMax; took += time.Second {
		f.run(time.Second)
		for _, camp := range f.camps() {
			hubs = max(hubs, len(f.hubsOf(camp)))
		}
	}
	if took > settleMax || hubs > 1 {
		return fmt.Errorf("after %v, settled is %v, and %d replicas of one camp have used its link at once", took, took <= settleMax, hubs)
	}
	return nil
}

// thinCampIsCutOff returns a field whose one camp is so.
func thinCampIsCutOff(t *testing.T, seed uint64, withServer bool) (*field, *site) {
	f := newField(t, seed, 1, 5).begin()
	camp := f.camps()[0]
	if camp.Profile = must(link.Named("thin")); !withServer {
		kill(camp.server)
	}
	f.run(20 * time.Second)
	camp.cut(forever)
	f.run(12 * time.Second)
	return f, camp
}

// What is left to fetch in the end takes the link up to 36 s.
func TestACampKeepsItsHubThroughALinkThatFlaps(t *testing.T) {
	long.Only(t)
	for _, c := range []struct {
		spell, outage time.Duration
		withServer    bool
	}{{4000 * ms, 15000 * ms, false}, {3500 * ms, 9000 * ms, false}, {3000 * ms, 15000 * ms, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			eachSeed(t, 2, func(t *testing.T, seed uint64) {
				f, camp := thinCampIsCutOff(t, seed, c.withServer)
				f.bookLongNotes(f.voters()[0], "office", 2400)
				for range 10 {
					camp.cut(0)
					f.run(c.spell)
					camp.cut(forever)
					f.run(c.outage)
				}
				camp.cut(0)
				f.settleByOneHub()
			})
		})
	}
}

// The hub reports no outage, and brings a little less than a laptop must.
func TestACampKeepsItsHubThroughCutsThatAreTooShortToNotice(t *testing.T) {
	long.Only(t)
	t.Parallel()
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		f, camp := thinCampIsCutOff(t, seed, false)
		f.bookLongNotes(f.voters()[0], "office", 2400)
		for range 10 {
			camp.cut(0)
			f.run(2500 * ms)
			camp.cut(forever)
			f.run(7000 * ms)
		}
		camp.cut(0)
		f.settleByOneHub()
	})
}

// The link carries these cancels in 46 s. Their results are short, so few bytes come down meanwhile.
func TestACampKeepsALaptopAsItsHubWhileThatUploads(t *testing.T) {
	long.Only(t)
	t.Parallel()
	f, camp := thinCampIsCutOff(t, 1, false)
	var writes []client.Write
	for i, note := range longNotes("why", 3000) {
		writes = append(writes, client.Write{ID: fmt.Sprint("why:", i), Note: note, Cancel: &client.Cancel{Booking: fmt.Sprint("old:", i)}})
	}
	f.submit(f.laptopsOf(camp)[2], writes...)
	f.run(12 * time.Second)
	camp.cut(0)
	f.settleByOneHub()
}

// The offices are out of reach, but the camps reach each other.
func TestCampsThatTradeInAnOutageSendLittleOfEachOthersWritesUp(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const rounds, perRound = 8, 200
	f := newField(t, 1, 3, 0).begin()
	for _, voter := range f.voters() {
		voter.site.cut(forever)
	}
	f.run(15 * time.Second)
	first := f.write(f.camps()[0].server)
	f.until("the camps to trade a short tail", time.Minute, func() bool { return allHold(f.inCamps(), first) })
	for round := range rounds {
		for _, camp := range f.camps() {
			f.bookLongNotes(camp.server, fmt.Sprint(camp.name, "-", round), perRound)
			f.run(time.Second)
		}
	}
	f.run(20 * time.Second)

	camp := f.camps()[0]
	before := camp.up.carried
	for _, voter := range f.voters() {
		voter.site.cut(0)
	}
	f.settleByOneHub()
	if sent, own := int(camp.up.carried-before), rounds*perRound*noteBytes; sent > own+750_000 {
		t.Errorf("a camp sent %d bytes up, for %d of its own", sent, own)
	}
}

// A laptop has carried one camp's backlog to another. One link takes 77 s for it, so the two could do it in 39.
func TestTwoCampsShareTheUploadOfABacklogThatBothHold(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const count = 5000
	f := newField(t, 1, 2, 1).begin()
	for _, camp := range f.camps() {
		camp.Profile = must(link.Named("thin"))
		camp.cut(forever)
	}
	f.run(12 * time.Second)
	var writes []client.Write
	for i, note := range longNotes("why", count) {
		writes = append(writes, client.Write{ID: fmt.Sprint("why:", i), Note: note, Cancel: &client.Cancel{Booking: fmt.Sprint("old:", i)}})
	}
	traveller, other := f.laptopsOf(f.camps()[0])[0], f.camps()[1]
	for batch := range slices.Chunk(writes, 50) {
		f.submit(traveller, batch...)
		f.run(20 * ms)
	}
	f.open = nil
	f.run(5 * time.Second)
	f.restartAt(traveller, other, other.server.addr)
	f.until("both camps to hold the backlog", time.Minute, func() bool { return allHold(f.inCamps(), writes[count-1].ID) })

	var sent int
	for _, camp := range f.camps() {
		sent -= int(camp.up.carried)
		camp.cut(0)
	}
	took := f.until("the backlog to commit", 2*time.Minute, func() bool { return f.ledger.first[writes[count-1].ID] != 0 })
	for _, camp := range f.camps() {
		sent += int(camp.up.carried)
	}
	t.Logf("it took %v and %d bytes", took, sent)
	if backlog := count * noteBytes; took > settleMax || sent > backlog*3/2 {
		t.Errorf("it took %v, and the camps sent %d bytes for a backlog of %d", took, sent, backlog)
	}
}

// The server lacks some commits too, so the backlog that each laptop holds doesn't follow on from its log at first.
func TestAServerThatReturnsBehindIsSentItsLaptopsBacklogAboutOnce(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const missed, backlog = 3000, 8000
	f := newField(t, 1, 1, 8).begin()
	camp := f.camps()[0]
	laptops := f.laptopsOf(camp)
	book := func(count int) {
		for _, m := range laptops {
			for range count / len(laptops) {
				f.write(m)
			}
			f.open = nil
			f.run(time.Second)
		}
		f.run(10 * time.Second)
	}
	kill(camp.server)
	book(missed)
	camp.cut(forever)
	book(backlog)

	sent := 0
	f.overhear = func(_, to *machine, m wire.Message) {
		if writes, ok := m.(wire.Writes); ok && to == camp.server {
			sent += len(writes)
		}
	}
	camp.server.start()
	f.until("the server to hold the backlog", 10*time.Second, func() bool { return camp.server.process.log().Uncommitted() >= backlog })
	if f.run(15 * time.Second); sent > backlog*3/2 {
		t.Errorf("it was sent %d writes for a backlog of %d", sent, backlog)
	}
	camp.cut(0)
	f.settleByOneHub()
}

// The log is far by its bytes, though it has few commits.
func TestAResultPassesAShortLogOfLongNotes(t *testing.T) {
	long.Only(t)
	for name, away := range map[string]bool{"the camp returns": true, "it stays": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, camp := thinCampIsCutOff(t, 1, true)
			if !away {
				camp.cut(0)
				f.run(10 * time.Second)
			}
			f.bookLongNotes(f.voters()[0], "office", 2400)
			f.run(time.Second)
			f.write(camp.server)
			camp.cut(0)
			log := camp.server.process.log()
			f.until("its result", 12*time.Second, func() bool { return log.Unanswered() == 0 })
			if log.Uncommitted() == 0 {
				t.Error("the result has come with the log")
			}
		})
	}
}
