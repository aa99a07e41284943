package demo

import (
	"cmp"
	"encoding/csv"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

var workedSeed = flag.Uint64("worked-seed", 1, "the seed of TestNoEditChangesAWorkedMinute")

// A paidMinute is one minute of one unit, as a booking and an incident are billed for it.
type paidMinute struct {
	booking, unit, incident string
	at                      time.Time
}

// A payroll is kept from what the users did, and knows nothing of the log. A minute is false if it passed while an edit was
// being made, and so may count or not.
type payroll map[paidMinute]bool

// A running is a booking as its crew means it to go on.
type running struct {
	id, unit, incident string
	start, end         time.Time
}

// A deed is a book or an edit, which has taken effect between two times.
type deed struct {
	running
	from, to time.Time
	late     bool // it counts from its commit
}

// note takes an edit that took effect between two times, and left a booking to go on so.
func (p payroll) note(s running, from, to time.Time) {
	from, to = from.Truncate(time.Minute), to.Truncate(time.Minute)
	for m := range p {
		if m.booking == s.id && !m.at.Before(to) {
			delete(p, m)
		} else if m.booking == s.id && !m.at.Before(from) {
			p[m] = false
		}
	}
	for at := from; at.Before(s.end); at = at.Add(time.Minute) {
		if !at.Before(s.start) {
			p[paidMinute{s.id, s.unit, s.incident, at}] = !at.Before(to)
		}
	}
}

// A longDay is a cluster whose clocks jump on together. Those of the command line and the browser don't, so they are hours slow.
type longDay struct {
	rig
	*rand.Rand
	ahead, wrong time.Duration            // of all clocks, and of the first laptop's besides
	offsets      map[string]time.Duration // by replica
	dark         bool
	deeds        []deed
	atReturn     []running // the bookings that a dispatcher has ended from the dark camp
}

const campServer, firstLaptop, secondLaptop = "camp-1-server", "camp-1-laptop-1", "camp-1-laptop-2"

// A hand is a crew that edits in one way. Each of its bookings has two units to itself.
type hand struct {
	name, replica string
	edit          func(s *longDay, h *hand, next running)
	running
	tab   tab
	ended int // bookings
}

func (s *longDay) now() time.Time { return time.Now().Add(s.ahead).UTC() }

func (s *longDay) await(what string, done func() bool) {
	s.t.Helper()
	for limit := time.Now().Add(2*time.Minute + *patience); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(limit) {
			s.t.Fatal("still waiting until ", what)
		}
	}
}

func (s *longDay) setClock(name string, offset time.Duration) {
	if name == firstLaptop {
		offset += s.wrong
	}
	setting := fmt.Sprintf(`{"offset_ms": %d}`, (offset - s.offsets[name]).Milliseconds())
	request := must(http.NewRequest(http.MethodPut, s.url(name)+"/lab/clock", strings.NewReader(setting)))
	request.Header.Set("Authorization", "Bearer "+s.lab.Token)
	request.Close, s.offsets[name] = true, offset
	must(http.DefaultClient.Do(request)).Body.Close()
}

// setClocks returns once each replica goes by the day's time, whatever its own clock says. A fallback starts at that time.
func (s *longDay) setClocks() {
	for _, r := range s.lab.Replicas() {
		s.setClock(r.Name, s.ahead)
	}
	for _, r := range s.lab.Replicas() {
		s.await(r.Name+" knows the time", func() bool {
			before := s.now().Truncate(time.Minute)
			got := s.write(dispatcher, r.Name, booking("", "probe", "none", before.Add(-5*time.Minute), before.Add(time.Hour), client.Fallback{Resource: r.Name}))[0]
			s.write(dispatcher, r.Name, client.Write{Cancel: &client.Cancel{Booking: got.ID, Rewrite: true}})
			return len(got.Slots) == 1 && !got.Slots[0].Start.Before(before) && !got.Slots[0].Start.After(s.now())
		})
	}
}

func (s *longDay) run(user, replica string, args ...string) string {
	s.t.Helper()
	var said strings.Builder
	cmd := exec.CommandContext(s.t.Context(), binary(), args...)
	cmd.Stderr, cmd.Env = &said, append(os.Environ(), "TZ=UTC", "EMBERLINE_HOME="+filepath.Join(s.dir, "home-"+user), "EMBERLINE_TOKEN="+s.tokens[user], "EMBERLINE_URL="+s.url(replica))
	out, err := cmd.Output()
	if err != nil {
		s.t.Fatalf("%v: %v\n%s%s", args, err, out, &said)
	}
	return string(out)
}

func byAPI(s *longDay, h *hand, next running) {
	w := client.Write{Amend: &client.Amend{Booking: h.id, Incident: &next.incident, Needs: []client.Need{{Resource: next.unit, Start: next.start, End: next.end}}}}
	if next.unit == "" {
		w = []client.Write{{Cancel: &client.Cancel{Booking: h.id}}, {Release: &client.Release{Booking: h.id}}}[s.IntN(2)]
	}
	if s.IntN(3) == 0 {
		w = client.AllOrNone(w.Step())
	}
	s.write(h.name, h.replica, w)
}

func byCommand(s *longDay, h *hand, next running) {
	if s.IntN(2) == 0 {
		s.run(h.name, office, "list", "--stale") // a dark camp is then behind the session
	}
	if next.unit == "" {
		s.run(h.name, h.replica, []string{"cancel", "release"}[s.IntN(2)], h.id)
	} else {
		s.run(h.name, h.replica, "amend", h.id, next.unit, next.start.Format(time.RFC3339)+"/"+next.end.Format(time.RFC3339), "--incident", next.incident)
	}
}

func byPage(s *longDay, h *hand, next running) {
	read := func() client.Booking {
		return must(s.client(h.name, h.replica).Booking(s.t.Context(), h.id, client.Timeout(*patience)))
	}
	was := read()
	if next.unit == "" {
		h.tab.page.MustEval(`(b) => { import('/page/mine.js').then((m) => m.end(b)) }`, was)
		h.tab.pressLike("^Yes, (release|cancel) it$")
	} else {
		h.tab.page.MustEval(`async (b) => (await import('/page/form.js')).amend(b)`, was)
		h.tab.sees("#booking-title", "Change this booking")
		running := fmt.Sprintf("#needs > :nth-child(%d)", h.tab.page.MustEval(`() => {
			const ends = [...document.querySelectorAll('#needs [name=end]')].map((end) => end.valueAsNumber);
			return ends.indexOf(Math.max(...ends)) + 1;
		}`).Int())
		h.tab.enter(running+" [name=resource]", next.unit)
		h.tab.enter("#booking [name=incident]", next.incident)
		h.tab.pickWindow(running, next.start, next.end)
		h.tab.press("Save the change")
	}
	s.await("the page has sent its edit", func() bool {
		h.tab.page.MustEval(`() => [...document.querySelectorAll('button')].find((b) => b.innerText === 'The dates are right')?.click()`)
		return read().Version != was.Version
	})
	h.tab.seesNo("#booking-title", "")
}

// fromAfar has the camp's dispatcher end a booking that is worked at the office.
func fromAfar(s *longDay, h *hand, _ running) {
	if !s.dark {
		s.settle(s.now())
	}
	s.run(dispatcher, firstLaptop, []string{"cancel", "release"}[s.IntN(2)], h.id)
}

// act makes a booking that has begun, or else a random edit of the one that the crew has.
func (s *longDay) act(h *hand) {
	began := s.now()
	minutes := func(from, to int) time.Time {
		return began.Truncate(time.Minute).Add(time.Duration(from+s.IntN(to-from)) * time.Minute)
	}
	next := running{h.id, fmt.Sprint(h.name, "-", 2*h.ended+s.IntN(2)), []string{"Cedar", "Pine"}[s.IntN(2)], minutes(-300, -1), minutes(200, 400)}
	switch ends := s.IntN(4) == 0; {
	case h.replica == office && s.dark && h.unit == "": // the camp would not hear of a new booking
		return
	case h.unit == "":
		next.start = minutes(-20, -1)
		next.id = s.write(h.name, h.replica, booking(h.name, next.incident, next.unit, next.start, next.end))[0].ID
		s.deeds = append(s.deeds, deed{next, next.start, next.start, false})
	default:
		if ends || h.replica == office {
			next, h.ended = running{id: h.id}, h.ended+1
		}
		if h.edit(s, h, next); h.replica == office {
			s.atReturn = append(s.atReturn, next)
			if !s.dark {
				s.settle(began)
			}
		} else {
			s.deeds = append(s.deeds, deed{next, began.Truncate(time.Second), s.now(), false})
		}
	}
	s.t.Logf("%v: %s is to have %q for %q, from %v until %v", began, next.id, next.unit, next.incident, next.start, next.end)
	h.running = next
}

// settle waits until all is final. Nothing has been since some time.
func (s *longDay) settle(since time.Time) {
	s.await("all is final", func() bool {
		head := must(s.client(dispatcher, office).Status(s.t.Context())).Commit
		for _, r := range s.lab.Replicas() {
			if status := must(s.client(dispatcher, r.Name).Status(s.t.Context())); !status.Ready || status.Tentative > 0 || status.Commit < head {
				return false
			}
		}
		return true
	})
	for _, ended := range s.atReturn {
		s.deeds = append(s.deeds, deed{ended, since.Truncate(time.Second), s.now().Add(time.Minute), true})
	}
	s.atReturn = nil
}

func (s *longDay) heal() {
	since := s.now()
	s.ok(s.lab.Heal("camp-1"))
	s.dark = false
	s.settle(since)
}

// disturb lets an hour or so pass, with the nth sort of fault, if there is such.
func (s *longDay) disturb(n int) {
	passed := time.Duration(30+s.IntN(60)) * time.Minute
	switch n {
	case 0:
		s.wrong = []time.Duration{-8 * time.Hour, 2 * time.Hour}[s.IntN(2)]
	case 1:
		name := []string{firstLaptop, secondLaptop, campServer}[s.IntN(3)]
		s.ok(s.lab.Kill(name))
		s.ok(s.lab.Start(s.t.Context(), name))
		s.offsets[name] = 0
	case 2: // it sleeps, and finds its clock an hour on
		s.ok(s.lab.Pause(firstLaptop))
		for _, name := range []string{office, campServer, secondLaptop} {
			s.setClock(name, s.ahead+passed)
		}
		s.ok(s.lab.Resume(firstLaptop))
	case 3:
		if !s.dark {
			s.settle(s.now())
			s.write("admin", office, client.Write{Archive: &client.Archive{Before: s.now().Truncate(time.Minute).Add(-10 * time.Minute)}})
			s.ok(s.client("admin", office).Backup(s.t.Context(), io.Discard)) // which lets the camp start from a base
		}
	}
	s.ahead += passed
	s.setClocks()
}

// payroll goes through what the users did. Just after all clocks have jumped, a replica may still hear of the time before. So
// a deed may also have taken effect when the log says that it was accepted or, if that is earlier, committed. Such bookings are returned, and so is
// the minute of each booking's first amend that was answered as pending, since nobody knows which unit its crew went on with.
func (s *longDay) payroll() (paid payroll, strayed map[string]bool, pending map[string]time.Time) {
	entries := map[string][]client.Entry{}
	for _, e := range must(client.Collect(s.client(dispatcher, office).Log(s.t.Context(), 0, client.Timeout(*patience)))) {
		for _, b := range e.Bookings {
			entries[b.ID] = append(entries[b.ID], e)
		}
	}
	paid, strayed, pending = payroll{}, map[string]bool{}, map[string]time.Time{}
	told := map[string]running{}    // what each crew was last answered
	unanswered := map[string]deed{} // its later amend, if that was answered as pending and so counts from its commit
	settle := func(d deed) {
		paid.note(d.running, d.from, d.to)
		told[d.id] = d.running
		delete(unanswered, d.id)
	}
	for _, d := range s.deeds {
		if len(entries[d.id]) == 0 {
			s.t.Fatalf("the edit of %s at %v has not taken effect", d.id, d.from)
		}
		e := entries[d.id][0]
		if entries[d.id] = entries[d.id][1:]; e.Write.Book == nil {
			from := slices.MinFunc([]time.Time{d.from, e.CommittedAt}, time.Time.Compare)
			if !d.late && e.AcceptedAt.Before(from) {
				from = e.AcceptedAt
			}
			to := slices.MaxFunc([]time.Time{d.to, e.AcceptedAt}, time.Time.Compare)
			if !from.Equal(d.from) || !to.Equal(d.to) {
				s.t.Logf("the edit of %s at %v was accepted at %v, and committed at %v", d.id, d.from, e.AcceptedAt, e.CommittedAt)
				d.from, d.to, strayed[d.id] = from, to, true
			}
		}
		if earlier, ok := unanswered[d.id]; ok && earlier.from.Before(d.to) {
			settle(earlier)
		}
		if e.Write.Amend == nil || e.Shown.Outcome != client.Pending {
			settle(d)
			continue
		}
		asBefore := told[d.id]
		asBefore.incident = d.incident
		paid.note(asBefore, d.from, d.to)
		unanswered[d.id] = deed{d.running, e.CommittedAt, e.CommittedAt, true}
		if pending[d.id].IsZero() {
			pending[d.id] = d.from.Truncate(time.Minute)
		}
	}
	for _, d := range unanswered {
		settle(d)
	}
	return paid, strayed, pending
}

// endedFromAfar returns the minute in which the dispatcher has ended each booking of the far crew. Nobody knows whether that has heard of it by radio.
func (s *longDay) endedFromAfar() map[string]time.Time {
	ended := map[string]time.Time{}
	for _, e := range must(client.Collect(s.client(dispatcher, office).Log(s.t.Context(), 0, client.Timeout(*patience)))) {
		for _, b := range e.Bookings {
			if b.Owner != "far" || e.Write.Book != nil {
				continue
			}
			times := []time.Time{cmp.Or(e.MadeAt, e.AcceptedAt), e.CommittedAt}
			if r := e.Write.Release; r != nil && !r.At.IsZero() {
				times = append(times, r.At)
			}
			ended[b.ID] = slices.MinFunc(times, time.Time.Compare).Truncate(time.Minute)
		}
	}
	return ended
}

func (s *longDay) checkExport() {
	paid, strayed, pending := s.payroll()
	exported, ended := map[paidMinute]bool{}, s.endedFromAfar()
	for _, row := range must(csv.NewReader(strings.NewReader(s.run(dispatcher, office, "export", "--format", "hours"))).ReadAll())[1:] {
		mark, since := row[10], pending[row[2]]
		afterPending := !since.IsZero() && mark != "total" && !must(time.Parse(time.RFC3339, row[6])).Before(since)
		unheard := !ended[row[2]].IsZero() && mark != "total" && !must(time.Parse(time.RFC3339, row[6])).Before(ended[row[2]])
		if mark == "in_doubt" && (afterPending || strayed[row[2]] || unheard) {
			mark = ""
		}
		if mark == "total" || mark == "taken_unseen" || row[0] == "probe" || mark != "" && strayed[row[2]] {
			continue
		} else if afterPending && (mark == "shown_then_lost" || mark == "held_unseen") {
			continue
		} else if mark != "" {
			s.t.Fatalf("nothing has clashed, but the export has %v", row)
		}
		for at := must(time.Parse(time.RFC3339, row[6])); at.Before(must(time.Parse(time.RFC3339, row[7]))); at = at.Add(time.Minute) {
			m := paidMinute{row[2], row[3], row[0], at}
			if _, worked := paid[m]; !worked || exported[m] {
				s.t.Fatalf("the export pays for %v, in the row %v", m, row)
			}
			exported[m] = true
		}
	}
	for m, sure := range paid {
		if sure && !exported[m] {
			s.t.Fatalf("the export lacks %v", m)
		}
	}
}

func TestNoEditChangesAWorkedMinute(t *testing.T) {
	s := &longDay{
		rig:  newEmptyRig(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 2, Link: "lan"}),
		Rand: rand.New(rand.NewPCG(*workedSeed, 0)), offsets: map[string]time.Duration{},
	}
	hands := []*hand{{name: "api", replica: campServer, edit: byAPI}, {name: "cli", replica: firstLaptop, edit: byCommand}, {name: "page", replica: firstLaptop, edit: byPage}, {name: "far", replica: office, edit: fromAfar}}
	units := []string{office, campServer, firstLaptop, secondLaptop}
	for _, h := range hands {
		s.tokens[h.name] = s.newToken(h.name, trust.Crew)
		for n := range 10 {
			units = append(units, fmt.Sprint(h.name, "-", n))
		}
	}
	for _, unit := range units {
		s.write(dispatcher, office, client.Write{PutResource: &client.Resource{ID: unit, Kind: "tender", InService: true}})
	}
	s.tokens["admin"], hands[2].tab = s.lab.Token, s.open("page", firstLaptop)
	hands[2].tab.sees("#mine-note", "You have no bookings")
	s.heal()
	for _, dark := range []bool{false, true} {
		if dark {
			if s.disturb(-1); hands[3].unit == "" {
				s.act(hands[3])
			}
			s.settle(s.now())
			s.ok(s.lab.Cut("camp-1"))
			s.dark = true
		}
		for _, fault := range s.Perm(4) {
			s.disturb(fault)
			for _, h := range hands {
				s.act(h)
			}
		}
		s.heal()
		s.checkExport()
	}
}
