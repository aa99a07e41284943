package demo

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-rod/rod"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

const releaseOne = "dd8a116" // 0.1.0

// A computer is one replica, set up as docs/deploying.md has it, whose program can be changed.
type computer struct {
	t               *testing.T
	home, api, peer string
	server          *exec.Cmd
}

// An oldCluster is one that release 0.1.0 has founded, so it is at rules level 1.
type oldCluster struct {
	t          *testing.T
	hq, laptop *computer
	browser    *rod.Browser
	tokens     map[string]string
}

// newOldCluster returns it with the fleet, and with both machines running a program.
func newOldCluster(t *testing.T, program func() string) oldCluster {
	if testing.Short() {
		t.Skip("starts a cluster and a browser")
	}
	if exec.Command("git", "cat-file", "-e", releaseOne+"^{commit}").Run() != nil {
		t.Skip("the test needs git, and a clone with the whole history (`git fetch --unshallow`)")
	}
	t.Parallel()
	var ports cluster.PortPool
	t.Cleanup(ports.Release)
	newComputer := func() *computer {
		m := &computer{t: t, home: t.TempDir(), api: must(ports.Take()), peer: must(ports.Take())}
		t.Cleanup(m.stop)
		return m
	}
	p := oldCluster{t: t, hq: newComputer(), laptop: newComputer(), browser: startBrowser(t), tokens: map[string]string{}}
	p.hq.run(released, "", "init", "--name", "hq", "--api", p.hq.api, "--listen", p.hq.peer)
	p.hq.start(released)
	p.hq.commit(fleet()...)
	p.laptop.run(released, p.hq.run(released, "", "invite", "tablet"), "join", "-", "--api", p.laptop.api, "--listen", p.laptop.peer)
	for _, name := range []string{engine, hotshots} {
		p.tokens[name] = p.hq.run(released, "", "token", name)
	}
	p.hq.start(program)
	p.laptop.start(program)
	p.settle()
	return p
}

func (m *computer) run(program func() string, input string, args ...string) string {
	command := exec.Command(program(), append(args, "--home", m.home)...)
	command.Stdin, command.Stderr = strings.NewReader(input), m.t.Output()
	return strings.TrimSpace(string(must(command.Output())))
}

// start stops whatever runs, and returns once the program answers.
func (m *computer) start(program func() string) {
	m.stop()
	m.server = exec.Command(program(), "serve", "--home", m.home, "--log-level", "error")
	check(m.server.Start())
	must(m.client().Status(m.t.Context()))
}

func (m *computer) stop() {
	if m.server != nil {
		m.server.Process.Kill()
		m.server.Wait()
		m.server = nil
	}
}

func (m *computer) client() *client.Client {
	token := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(m.home, "token")))))
	return client.New(client.Config{URLs: []string{"http://" + m.api}, Token: token, Attempts: 120})
}

func (m *computer) commit(writes ...client.Write) {
	m.t.Helper()
	results, err := m.client().SubmitBatch(m.t.Context(), writes, client.WaitCommitted(*patience))
	if err != nil || results[len(results)-1].State != client.Committed {
		m.t.Fatalf("not committed: %v, %v", results, err)
	}
}

// settle waits until the laptop's writes have committed, and it has all earlier commits.
func (p oldCluster) settle() {
	p.laptop.commit(client.Write{Cancel: &client.Cancel{Booking: "nothing"}})
}

func (p oldCluster) raiseLevel() {
	p.hq.run(binary, "", "upgrade", "--yes")
	p.settle()
}

func (p oldCluster) open(user string) tab {
	return openTab(p.t, p.browser, "http://"+p.laptop.api+"/#token="+url.QueryEscape(p.tokens[user]))
}

// claims returns the ids of a unit's bookings.
func (p oldCluster) claims(unit string) (ids []string) {
	for _, claim := range must(client.Collect(p.hq.client().Claims(p.t.Context(), unit, hour(0), hour(24)))) {
		ids = append(ids, claim.ID)
	}
	return ids
}

func (p oldCluster) cancel(unit string) {
	p.hq.commit(client.Write{Cancel: &client.Cancel{Booking: p.claims(unit)[0]}})
}

// takeFirst gives T-14 and its only fallback to another crew, before the laptop's waiting writes can commit.
func (p oldCluster) takeFirst() {
	p.laptop.stop()
	p.hq.start(binary)
	p.hq.commit(booking("Hotshots 7", "", "T-14", hour(0), hour(24)), booking("Hotshots 7", "", "T-22", hour(0), hour(24)))
	p.laptop.start(binary)
	p.settle()
}

func (p oldCluster) expectOneBookingOf(unit string, fallbacks ...string) {
	p.t.Helper()
	p.settle()
	if len(p.claims(unit)) != 1 || slices.ContainsFunc(fallbacks, func(other string) bool { return len(p.claims(other)) > 0 }) {
		p.t.Errorf("%s is not booked exactly once", unit)
	}
}

// bookInReleaseOne uses the form of that release's page.
func (b tab) bookInReleaseOne(unit string) {
	b.t.Helper()
	b.sees("#needs select", "any tender")
	b.enter("#needs [name=resource]", unit)
	b.pickWindow("#needs", hour(14), hour(18))
	b.enter("#words [name=crew]", "Engine 41")
	b.sees("#send:enabled", "").MustClick()
}

func TestPageGoesOnFromWhatReleaseOneKept(t *testing.T) {
	t.Parallel()
	t.Run("at level 1", func(t *testing.T) { goOnFromReleaseOne(t, false) })
	t.Run("at level 2", func(t *testing.T) { goOnFromReleaseOne(t, true) })
}

func goOnFromReleaseOne(t *testing.T, raised bool) {
	p := newOldCluster(t, released)
	old := p.open(engine)
	for _, unit := range []string{"H-1", "H-3"} {
		old.bookInReleaseOne(unit)
		old.sees("#mine .card", "Final[^]*"+unit)
	}
	p.cancel("H-1")
	old.sees("#inbox", "H-1[^]*cancelled") // and the crew doesn't look
	p.hq.stop()
	old.bookInReleaseOne("T-14")
	old.sees("#mine .card", "Tentative[^]*T-14")
	p.laptop.stop()
	old.bookInReleaseOne("T-31")
	old.sees("#mine .card", "not saved yet[^]*T-31")
	old.page.MustClose()

	p.takeFirst()
	p.cancel("H-3")
	if p.settle(); raised {
		p.raiseLevel()
	}
	crew := p.open(engine)
	crew.sees("#mine .card.final", "T-31")
	p.expectOneBookingOf("T-31", "T-32")
	for _, news := range []string{"You had H-1 .*cancelled", "You had H-3 .*cancelled", "You had T-14 .*nothing in its place"} {
		crew.page.MustReload()
		crew.sees("#answers .card:first-child", news)
		crew.press("OK")
	}
	crew.seesNo("#answers .card", "")
	if raised {
		crew.awaitEmptyLedger()
		// The last entry, of the booking that stands, goes when that is over.
		crew.page.MustEval(`() => { const later = Date.now() + 5 * 86400e3; Date.now = () => later; }`)
		crew.patient().MustWait(`() => !Object.keys(localStorage).some((key) => key.startsWith('booking/'))`)
	}
}

func TestPageGoesOnWithTheSessionOfReleaseOne(t *testing.T) {
	p := newOldCluster(t, released)
	old := p.open(engine)
	old.sees("#needs select", "any tender")
	p.laptop.stop()
	old.page.MustEval(`() => localStorage.setItem('session', '["9999"]')`) // a commit that the laptop lacks
	old.page.MustClose()
	p.laptop.start(binary)
	p.open(engine).sees("#stale", "This machine is behind you")
}

func TestPageTellsOfOthersEditsAtLevelOne(t *testing.T) {
	p := newOldCluster(t, binary)
	crew := p.open(engine)
	for _, unit := range []string{"T-14", "H-1", "AT-101"} {
		crew.book(unit, "Engine 41")
		crew.sees("#mine .card.final", unit)
	}
	// The crew's own change is no news.
	crew.press("Change")
	crew.enter("#needs [name=resource]", "T-31")
	crew.press("Save the change")
	crew.sees("#mine .card.final", "T-31")
	left := slices.DeleteFunc([]string{"T-14", "H-1", "AT-101"}, func(unit string) bool { return len(p.claims(unit)) == 0 })

	crew.press("Sites")
	p.cancel(left[0])
	crew.sees("#answers .card:only-child", "You had "+left[0]+" .*has been cancelled")
	crew.press("OK")
	crew.seesNo("#answers .card", "")

	// Nor is a change missed that is made while the page is closed, and another crew has the browser.
	crew.press(engine)
	crew.press("Sign out")
	crew.sees("#sign-in", "")
	p.hq.commit(client.Write{Amend: &client.Amend{Booking: p.claims(left[1])[0], Needs: []client.Need{{Resource: "T-64", Start: hour(14), End: hour(18)}}}})
	p.settle()
	crew.page.MustClose()
	other := p.open(hotshots)
	other.sees("#mine-note", "You have no bookings ahead")
	if other.page.MustEval(`() => Object.keys(localStorage).some((key) => key.startsWith('booking/'))`).Bool() {
		t.Error("the page of release 0.1.0 would show one crew's bookings to another")
	}
	other.press(hotshots)
	other.press("Sign out")
	other.sees("#sign-in", "")
	other.page.MustClose()
	p.open(engine).sees("#answers .card:only-child", "You had "+left[1]+" .*You now have T-64")
}

func TestPageClaimsNothingThatLevelOneCannotKnow(t *testing.T) {
	p := newOldCluster(t, binary)
	p.tokens[dispatcher] = p.hq.run(binary, "", "token", dispatcher, "--rights", "dispatcher")
	dispatch := p.open(dispatcher)
	dispatch.book("T-14", "Engine 41")
	dispatch.sees("#mine .card.final", "T-14")
	dispatch.press("Not seen")
	dispatch.sees("#unseen-list", "Nobody can tell who has seen any other change")
	dispatch.seesNo("#unseen-list", "Every crew has seen")

	p.hq.commit(client.Write{PutResource: &client.Resource{ID: "T-14", Kind: "tender", Lat: 44.06, Lon: -121.31}})
	dispatch.press("Review")
	dispatch.press("Got it")
	dispatch.sees("#trouble", "can’t be acknowledged until the cluster has been upgraded")
}

func TestLossAtLevelOneIsToldAfterTheLevelIsRaised(t *testing.T) {
	p := newOldCluster(t, binary)
	crew := p.open(engine)
	crew.fillIn("T-14", "Engine 41")
	p.hq.stop()
	crew.send()
	crew.sees("#mine .card.tentative", "T-14")
	crew.page.MustClose()
	p.takeFirst()
	p.raiseLevel()

	crew = p.open(engine)
	crew.sees("#answers .card:only-child", "That did not work: booking T-14")
	crew.press("OK")
	crew.seesNo("#answers .card", "")
}

func TestOpenPageGoesOnAfterARollback(t *testing.T) {
	p := newOldCluster(t, binary)
	crew := p.open(engine)
	crew.book("H-1", "Engine 41")
	crew.sees("#mine .card.final", "H-1")
	crew.fillIn("T-31", "Engine 41")
	p.laptop.stop()
	crew.send()
	crew.sees("#done", "Not saved yet")
	crew.fillIn("T-51", "Engine 41")
	p.cancel("H-1")

	p.laptop.start(released)
	crew.sees("#banner", "gone back to an older release")
	crew.send()
	crew.sees("#inbox", "H-1[^]*cancelled") // only the older page has an inbox
	crew.sees("#mine article", "Final[^]*T-31")
	crew.sees("#mine article", "Final[^]*T-51")
	p.expectOneBookingOf("T-31", "T-32")
	p.expectOneBookingOf("T-51", "T-52")
}

// A phone on plain HTTP has no service worker, so after a rollback its next visit is to the older page.
func TestReleaseOneSendsWhatThePageLeft(t *testing.T) {
	p := newOldCluster(t, binary)
	crew := p.open(engine)
	crew.fillIn("T-31", "Engine 41")
	crew.page.MustEval(`async () => (await navigator.serviceWorker.ready).unregister()`)
	p.laptop.stop()
	crew.send()
	crew.sees("#waiting li", "Not saved yet[^]*T-31")
	crew.page.MustClose()

	p.laptop.start(released)
	old := p.open(engine)
	old.sees("#mine article", "Final[^]*T-31")
	old.page.MustClose()

	p.laptop.start(binary)
	crew = p.open(engine)
	crew.sees("#mine li.final", "T-31")
	crew.seesNo("#waiting li", "")
	p.expectOneBookingOf("T-31", "T-32")
}

// The older page tells of a refusal and forgets the booking, and the crew makes other plans.
func TestPageDoesNotSendWhatReleaseOneHasGivenUp(t *testing.T) {
	p := newOldCluster(t, binary)
	crew := p.open(engine)
	crew.fillIn("T-31", "Engine 41")
	crew.patient().MustWait(`() => Boolean(navigator.serviceWorker.controller)`)
	p.laptop.stop()
	crew.send()
	crew.sees("#waiting li", "Not saved yet[^]*T-31")
	crew.page.MustEval(`() => Object.keys(localStorage).filter((key) => key.startsWith('booking/')).forEach((key) => localStorage.removeItem(key))`)
	crew.page.MustReload()
	crew.sees("#answers", "no longer being sent: booking T-31")
	crew.seesNo("#waiting li", "")
}

// The laptop may learn of level 2 while its own writes are still on their way. The list can't say what those were shown.
func TestLedgerKeepsATentativeBookingWhenTheLevelIsRaised(t *testing.T) {
	p := newOldCluster(t, released)
	old := p.open(engine)
	old.sees("#needs select", "any tender")
	p.hq.stop()
	old.bookInReleaseOne("T-14")
	old.sees("#mine .card", "Tentative[^]*T-14")
	old.page.MustClose()
	p.laptop.start(binary)

	crew := p.open(engine)
	crew.sees("#mine .card.tentative", "T-14")
	crew.page.MustEval(`async () => {
		const [{ settings }, { checkLedger }] = [await import('/page/user.js'), await import('/page/ledger.js')];
		const { get } = settings;
		settings.get = (key, absent) => (key === 'level' ? 2 : get(key, absent));
		await checkLedger();
		await checkLedger();
	}`)
	crew.page.MustClose()
	p.takeFirst()
	p.raiseLevel()
	p.open(engine).sees("#answers", "You had T-14 .*nothing in its place")
}

// leftBySignedOutCrew returns a browser with an unsent booking of T-31, and the tab in which its crew has signed out.
func leftBySignedOutCrew(t *testing.T) (oldCluster, tab) {
	p := newOldCluster(t, binary)
	crew := p.open(engine)
	crew.fillIn("T-31", "Engine 41")
	crew.patient().MustWait(`() => Boolean(navigator.serviceWorker.controller)`)
	p.laptop.stop()
	crew.send()
	crew.sees("#waiting li", "Not saved yet[^]*T-31")
	crew.press(engine)
	crew.press("Sign out")
	crew.press("Sign out now")
	crew.sees("#sign-in", "")
	crew.page.MustEval(`async () => (await navigator.serviceWorker.ready).unregister()`) // as a phone on plain HTTP has none
	return p, crew
}

// The older page would send it in the name of whoever signs in next.
func TestReleaseOneTellsOfWhatASignedOutCrewLeft(t *testing.T) {
	p, crew := leftBySignedOutCrew(t)
	crew.page.MustClose()

	p.laptop.start(released)
	old := p.open(engine)
	old.sees("#inbox", "will not be sent: booking T-31[^]*"+engine+" must check it and make it again")
	old.bookInReleaseOne("T-31")
	old.sees("#mine article", "Final[^]*T-31")
	old.page.MustClose()

	p.laptop.start(binary)
	crew = p.open(engine)
	crew.sees("#answers", "no longer being sent: booking T-31")
	crew.seesNo("#waiting li", "")
	crew.press("Don’t send it")
	crew.seesNo("#answers .card", "")
	p.expectOneBookingOf("T-31", "T-32")
}

// Only another crew has seen the note, so the write is still wanted.
func TestARollbackTakesNoWriteFromACrewThatWasAway(t *testing.T) {
	p, crew := leftBySignedOutCrew(t)
	crew.page.MustClose()

	p.laptop.start(released)
	old := p.open(hotshots)
	old.sees("#inbox", "will not be sent: booking T-31")
	old.bookInReleaseOne("H-1")
	old.sees("#mine article", "Final[^]*H-1")
	old.page.MustEval(`() => localStorage.setItem('token', null)`)
	old.page.MustClose()

	p.laptop.start(binary)
	crew = p.open(engine)
	crew.sees("#answers", "no longer being sent: booking T-31")
	crew.press("Send it now")
	crew.sees("#mine li.final", "T-31")
	crew.seesNo("#answers .card", "")
	p.expectOneBookingOf("T-31", "T-32")
}

// The older page shows a note and takes bookings even while its replica refuses all its reads.
func TestAWriteIsNotSentAfterItsNoteWasShownWithoutARead(t *testing.T) {
	p, crew := leftBySignedOutCrew(t)
	crew.page.MustEval(`() => localStorage.setItem('session', JSON.stringify([...JSON.parse(localStorage.getItem('session')), '1000000']))`)
	crew.page.MustClose()

	p.laptop.start(released)
	old := p.open(engine)
	old.sees("#inbox", "will not be sent: booking T-31")
	old.page.MustClose()

	p.laptop.start(binary)
	p.open(engine).sees("#answers", "no longer being sent: booking T-31")
}

func TestWhatASignedOutCrewLeftIsSentIfThereIsNoRollback(t *testing.T) {
	p := newOldCluster(t, binary)
	crew := p.open(engine)
	crew.fillIn("T-31", "Engine 41")
	crew.patient().MustWait(`() => Boolean(navigator.serviceWorker.controller)`)
	p.laptop.stop()
	crew.send()
	crew.sees("#waiting li", "Not saved yet[^]*T-31")
	crew.press(engine)
	crew.press("Sign out")
	crew.press("Sign out now")
	crew.sees("#sign-in", "")
	crew.page.MustClose()

	p.laptop.start(binary)
	other := p.open(hotshots)
	other.sees("#mine-note", "You have no bookings ahead")
	other.seesNo("#answers .card", "")
	other.press(hotshots)
	other.press("Sign out")
	other.sees("#sign-in", "")
	other.page.MustClose()
	crew = p.open(engine)
	crew.sees("#mine li.final", "T-31")
	crew.seesNo("#answers .card", "")
	crew.patient().MustWait(`() => !Object.keys(localStorage).some((key) => key.includes('unsent.'))`)
}

func TestReleaseOneTellsOfASecondWriteToABooking(t *testing.T) {
	p := newOldCluster(t, binary)
	crew := p.open(engine)
	crew.book("H-1", "Engine 41")
	crew.sees("#mine .card.final", "H-1")
	crew.page.MustEval(`async () => (await navigator.serviceWorker.ready).unregister()`)
	crew.press("Change")
	crew.enter("#needs [name=resource]", "T-31")
	p.laptop.stop()
	crew.press("Save the change")
	crew.sees("#waiting li", "Not saved yet[^]*T-31")
	crew.press("Cancel booking")
	crew.press("Yes, cancel it")
	crew.sees("#waiting li", "Not saved yet[^]*Cancelling H-1")
	crew.page.MustClose()

	p.laptop.start(released)
	old := p.open(engine)
	old.sees("#mine article", "Final[^]*T-31")
	old.sees("#inbox", "will not be sent: cancelling H-1")
}

// A tab that was opened before the upgrade still runs the older page, which shows only what is in the ledger.
func TestAnOpenTabOfReleaseOneKeepsItsBookings(t *testing.T) {
	p := newOldCluster(t, released)
	old := p.open(engine)
	old.bookInReleaseOne("H-1")
	old.sees("#mine .card", "Final[^]*H-1")
	p.hq.start(binary)
	p.laptop.start(binary)
	p.settle()
	p.raiseLevel()

	crew := p.open(engine)
	crew.sees("#mine .card.final", "H-1")
	crew.awaitEmptyLedger()
	p.cancel("H-1")
	crew.sees("#summary", "1 cancelled")
	old.sees("#inbox", "H-1[^]*cancelled")
	crew.seesNo("#answers .card", "")
}

func (b tab) awaitEmptyLedger() {
	b.page.MustEval(`async () => { window.ledger = (await import('/page/ledger.js')).ledger; }`)
	b.patient().MustWait(`() => !ledger().length`)
}
