package demo

import (
	"net/url"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/proto"

	"emberline/internal/lab/cluster"
)

var oneOffice = cluster.Spec{Voters: 1}

const pacific = "America/Los_Angeles"

func (b tab) moveTo(zone string) {
	check(proto.EmulationSetTimezoneOverride{TimezoneID: zone}.Call(b.page))
}

// openAt signs a user in at the office, on a device whose clock stands still at some time.
func (r rig) openAt(user, zone, now string) tab {
	b := openTab(r.t, r.browser, "about:blank")
	b.moveTo(zone)
	b.page.MustEvalOnNewDocument(`{
		const at = Date.parse('` + now + `');
		Date = class extends Date { constructor(...given) { super(...(given.length ? given : [at])); } static now() { return at; } };
	}`)
	b.page.MustNavigate(r.url(office) + "/#token=" + url.QueryEscape(r.tokens[user]))
	return b
}

func instant(text string) time.Time { return must(time.Parse(time.RFC3339, text)) }

func (r rig) expectTimes(user string, start, end time.Time) {
	r.t.Helper()
	got := r.bookingsOf(user)
	if len(got) != 1 || len(got[0].Slots) != 1 || !got[0].Slots[0].Start.Equal(start) || !got[0].Slots[0].End.Equal(end) {
		r.t.Errorf("%s has %+v, want one slot from %v to %v", user, got, start, end)
	}
}

func TestShiftsAndDaysFollowTheWallClock(t *testing.T) {
	t.Parallel()
	for _, night := range []struct {
		name, afternoon, day, holdEnd string
		six                           time.Time // 06:00 the next morning
		percent                       string    // of that day which has passed by then
	}{
		{"the clocks go back", "2099-10-31T15:00:00-07:00", "2099-11-01", "2099-11-03T15:00", instant("2099-11-01T06:00:00-08:00"), "28"},
		{"the clocks go forward", "2099-03-07T15:00:00-08:00", "2099-03-08", "2099-03-10T15:00", instant("2099-03-08T06:00:00-07:00"), "21.7"},
	} {
		t.Run(night.name, func(t *testing.T) {
			r := newRig(t, oneOffice)
			r.write(engine, office, booking("Engine 41", "Cedar", "T-14", night.six.Add(-time.Hour), night.six),
				booking("Day crew", "Cedar", "T-22", night.six, night.six.Add(time.Hour)))
			dispatch := r.openAt(dispatcher, pacific, night.afternoon)
			dispatch.pick("#board-form [name=day]", night.day)
			dispatch.sees(`.bar[style*="left: `+night.percent+`"]`, "Day crew")
			dispatch.sees(`.track > span[style*="left: `+night.percent+`"]`, "^06:00$")

			dispatch.press("Sheet")
			dispatch.expectValue("#sheet-form [name=end]", night.day+"T06:00")
			dispatch.enter("#sheet-form [name=incident]", "Cedar")
			dispatch.press("Show")
			dispatch.sees("#paper", "T-14[^]*after line 1")

			dispatch.press("Holds")
			dispatch.press("New hold")
			dispatch.expectValue("dialog [name=start]", night.afternoon[:16])
			dispatch.expectValue("dialog [name=end]", night.holdEnd)
		})
	}
}

func TestTimesAroundAChangeOfTheClocksAreUnambiguous(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, booking("Engine 41", "", "T-14", instant("2099-11-01T01:45:00-07:00"), instant("2099-11-01T01:15:00-08:00")),
		booking("Engine 41", "", "T-22", instant("2099-11-01T01:20:00-08:00"), instant("2099-11-01T04:00:00-08:00")))
	crew := r.openAt(engine, pacific, "2099-03-07T15:00:00-08:00")
	crew.sees("#mine .card", "T-14.*01:45 PDT–01:15 PST")
	crew.sees("#mine .card", "T-22.*01:20 PST–04:00")

	crew.fillIn("T-31", "Engine 41")
	crew.pick("#needs [name=start]", "2099-03-08T02:30")
	crew.pick("#needs [name=end]", "2099-03-08T08:00")
	crew.send()
	crew.sees("#booking-problem", "There is no 02:30 on .*the clocks go forward")
}

func TestAnOpenPageFollowsTheDevicesZone(t *testing.T) {
	r := newRig(t, oneOffice)
	crew := r.open(engine, office)
	crew.sees("#mine-note", "no bookings")
	crew.moveTo("Etc/GMT+7")
	crew.book("T-14", "Engine 41")
	crew.sees("#mine .card.final", "T-14.*14:00–18:00")
	r.expectTimes(engine, hour(21), hour(25))

	crew.moveTo("Etc/GMT+6")
	crew.sees("#mine .card.final", "T-14.*15:00–19:00")

	// A form that is open meanwhile keeps the booking's times.
	crew.press("Change")
	crew.moveTo("Etc/GMT+5")
	crew.sees("#needs p", "Times are GMT-5")
	crew.expectValue("#needs [name=start]", hour(16).Format("2006-01-02T15:04"))
	crew.enter("#needs [name=resource]", "T-22")
	crew.press("Save the change")
	crew.sees("#mine .card.final", "T-22.*16:00–20:00")
	r.expectTimes(engine, hour(21), hour(25))
}

func TestFormsKeepTheirDay(t *testing.T) {
	dispatch := newRig(t, oneOffice).openAt(dispatcher, "UTC", "2099-08-03T09:10:00Z")
	dispatch.pick("#board-form [name=day]", "2099-08-09")
	dispatch.sees("#rows", "Aug 9")
	dispatch.page.MustReload()
	dispatch.sees("#rows", "Aug 9")

	dispatch.press("Nearby")
	dispatch.pick("#map-form [name=start]", "2099-08-04T10:00")
	dispatch.expectValue("#map-form [name=end]", "2099-08-04T14:00")
}
