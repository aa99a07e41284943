package demo

// In these tests somebody else changes a row after the page has read it, and before the page's write takes effect.

import (
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

// A race has a dispatcher work at the office, or at a camp that is cut off while the other change is made.
type race struct {
	rig
	dark  bool
	front *front
}

func atOnceAndAcrossAnOutage(t *testing.T, play func(r race)) {
	t.Parallel()
	t.Run("at once", func(t *testing.T) {
		r := newRig(t, oneOffice)
		play(race{r, false, r.newFront(dispatcher, office)})
	})
	t.Run("at once, at level 5", func(t *testing.T) {
		r := newRig(t, cluster.Spec{Voters: 1, Level: 5})
		play(race{r, false, r.newFront(dispatcher, office)})
	})
	t.Run("across an outage", func(t *testing.T) {
		r := newRig(t, oneCamp)
		play(race{r, true, r.newFront(dispatcher, engineLaptop)})
	})
}

func (r race) open(view string) tab {
	b := r.openPrepared(r.front.link, `{
		const read = fetch;
		fetch = (url, options) => read(url, options).then((answer) => (window.frozen && /v1\/offers/.test(url) ? new Promise(() => {}) : answer));
	}`)
	b.sees("#rows", "T-14")
	b.sees("#banner", "Connected")
	b.press(view)
	return b
}

// meanwhile commits some writes at the office, which the page's offers don't come to show.
func (r race) meanwhile(b tab, user string, writes ...client.Write) {
	if r.dark {
		r.ok(r.lab.Cut(cutCamp))
	} else {
		b.page.MustEval(`() => { window.frozen = true; }`)
	}
	r.write(user, office, writes...)
}

const sayings = "#done, #answers, #trouble, #booking-problem"

// ends waits for the page's first answer, and then for the end of any outage.
func (r race) ends(b tab, atOnce, inTheDark string) {
	r.t.Helper()
	if r.dark {
		b.sees("#done", inTheDark)
		r.ok(r.lab.Heal(cutCamp))
	} else {
		b.sees(sayings, atOnce)
	}
}

func askAgain(number string, start, end int) client.Write {
	w := bookingOfAll(need("T-14", start, end))
	w.Book.Request = number
	return w
}

func TestApplyFillsOnlyRequestsThatStandAsTheyWereShown(t *testing.T) {
	atOnceAndAcrossAnOutage(t, func(r race) {
		withdrawn := r.leaveUnfilled("R-1", "R-2", "R-3")[0]
		dispatch := r.open("Unfilled")
		dispatch.sees("#apply", "fill 3")
		r.meanwhile(dispatch, engine, client.Write{Cancel: &client.Cancel{Booking: withdrawn}}, askAgain("R-2", 12, 23))
		dispatch.press("Apply: fill 3 requests")
		r.ends(dispatch, "^Filled 1 request. 2 had been withdrawn or changed", "^Filled 3 requests")
		if r.dark {
			dispatch.press("Not seen")
			dispatch.pressLike("^Engine 41: 2 lost, 1 gained")
			dispatch.sees("#unseen-list", "lost: T-.*withdrawn or changed")
			crew := r.rig.open(engine, office)
			crew.sees("#change-list li", "^LOST[^]*The request had been withdrawn or changed")
			crew.seesNo("#change-list button", "Rebook|Choose")
		}
		if got := r.bookingsOf(engine); len(got) != 1 || got[0].Request != "R-3" {
			r.t.Errorf("the crew has %+v", got)
		}
		if open := must(client.Collect(r.at[office].Unfilled(r.t.Context(), client.UnfilledFilter{}))); len(open) != 1 || !open[0].Needs[0].End.Equal(hour(23)) {
			r.t.Errorf("the unfilled requests are %+v", open)
		}
	})
}

func TestChooseFillsNoRequestThatHasBeenWithdrawn(t *testing.T) {
	atOnceAndAcrossAnOutage(t, func(r race) {
		withdrawn := r.leaveUnfilled("R-1")[0]
		dispatch := r.open("Unfilled")
		dispatch.press("Choose…")
		dispatch.enter("#needs [name=resource]", "T-31")
		r.meanwhile(dispatch, engine, client.Write{Cancel: &client.Cancel{Booking: withdrawn}})
		dispatch.send()
		r.ends(dispatch, ".", "^Saved")
		dispatch.sees(sayings, "The request had been withdrawn or changed")
		r.expectUnits(engine)
	})
}

func TestChooseDivertsNothingForARequestThatIsWithdrawnDuringItsQuestion(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1, Level: 5})
	withdrawn := r.leaveUnfilled("R-1")[0]
	dispatch := race{r, false, r.newFront(dispatcher, office)}.open("Unfilled")
	dispatch.press("Choose…")
	dispatch.enter("#needs [name=resource]", "T-14")
	dispatch.page.MustEval(`() => document.querySelector('#booking [name=divert]').click()`)
	dispatch.send()
	dispatch.sees("dialog", "Hotshots 7")
	r.write(engine, office, client.Write{Cancel: &client.Cancel{Booking: withdrawn}})
	dispatch.press("Divert")
	dispatch.sees(sayings, "The request had been withdrawn or changed")
	r.expectUnits(engine)
}

func TestChooseCanTryAgainWithOtherHours(t *testing.T) {
	r := newRig(t, oneOffice)
	r.leaveUnfilled("R-1")
	dispatch := race{r, false, r.newFront(dispatcher, office)}.open("Unfilled")
	dispatch.press("Choose…")
	dispatch.enter("#needs [name=resource]", "T-14")
	dispatch.pickWindow("#needs", hour(5), hour(19))
	dispatch.press("✕")
	dispatch.send()
	dispatch.sees("#answers", "did not work")
	dispatch.enter("#needs [name=resource]", "T-31")
	dispatch.send()
	dispatch.sees("#done", "^Saved")
	r.expectHours(theDay, "T-31 5-19")
}

func TestHalfOfADoubleEndsOnlyWhileTheOtherStands(t *testing.T) {
	for name, end := range map[string]func(id string) client.Write{
		"cancelled": func(id string) client.Write { return client.Write{Cancel: &client.Cancel{Booking: id}} },
		"released":  func(id string) client.Write { return client.Write{Release: &client.Release{Booking: id, At: hour(7)}} },
	} {
		t.Run(name, func(t *testing.T) {
			atOnceAndAcrossAnOutage(t, func(r race) {
				one, other := r.makeDouble(6, 18)
				dispatch := r.open("Unfilled")
				dispatch.pressOn(one, "spare")
				dispatch.sees("dialog", "has T-14")
				r.meanwhile(dispatch, dispatcher, end(other))
				dispatch.press("Yes, cancel it")
				r.ends(dispatch, ".", "^Saved")
				dispatch.sees(sayings, "One of the request’s bookings had been changed or ended")
				if b := must(r.at[office].Booking(r.t.Context(), one)); b.Status != client.Active {
					r.t.Errorf("the last unit is %+v", b)
				}
			})
		})
	}
}

func TestADivertTakesNoMoreThanItsDialogShowed(t *testing.T) {
	atOnceAndAcrossAnOutage(t, func(r race) {
		id := r.write(engine, office, bookingOfAll(need("H-4", 14, 16)))[0].ID
		dispatch := r.open("Board")
		dispatch.pick("#board-form [name=day]", theDay.Format("2006-01-02"))
		dispatch.pressLike("✓ Engine 41")
		dispatch.press("Divert H-4")
		dispatch.enter("#words [name=crew]", "Hotshots 7")
		dispatch.send()
		dispatch.sees("dialog", "Loses H-4 for .*14:00–16:00")
		r.meanwhile(dispatch, engine, client.Write{Amend: &client.Amend{Booking: id, Needs: []client.Need{need("H-4", 14, 20), need("T-33", 14, 20)}}})
		dispatch.press("Divert")
		if r.dark {
			r.ends(dispatch, "", "^Saved")
			dispatch.sees("#summary", "1 lost")
		} else {
			dispatch.sees("dialog", "has changed since you were asked[^]*Loses its whole booking: H-4 .*T-33")
			dispatch.press("Go back")
		}
		r.expectHours(theDay, "H-4 14-20", "T-33 14-20")
	})
}

func TestAnIncidentsFormSendsOnlyWhatWasChanged(t *testing.T) {
	atOnceAndAcrossAnOutage(t, func(r race) {
		put := func(name string, lat float64, priority int32) client.Write {
			return client.Write{PutIncident: &client.PutIncident{Name: name, Lat: lat, Lon: -121, Priority: priority}}
		}
		r.write(dispatcher, office, put("Cedar", 44, 3), put("Pine", 44, 3))
		dispatch := r.open("Incidents")
		dispatch.pressOn("Pine", "edit")
		dispatch.enter("dialog [name=place]", "144.5, -121")
		dispatch.press("Save")
		dispatch.sees("dialog .problem", "^Give the place as")
		dispatch.enter("dialog [name=place]", "44.5, -121")
		r.meanwhile(dispatch, dispatcher, put("Pine", 44, 1))
		dispatch.press("Save")
		dispatch.sees("#done", "^Saved: changing Pine")
		dispatch.seesNo("dialog", "")
		dispatch.pressOn("Cedar", "edit")
		dispatch.pick("dialog [name=priority]", "2")
		r.write(dispatcher, office, put("Cedar", 45, 3))
		dispatch.press("Save")
		r.ends(dispatch, "^Saved: changing Cedar", "^Saved: changing Cedar")
		dispatch.awaitEmptyOutbox()
		want := map[string][2]float64{"Pine": {44.5, 1}, "Cedar": {45, 2}}
		for _, got := range must(r.at[office].Incidents(r.t.Context())) {
			if [2]float64{got.Lat, float64(got.Priority)} != want[got.Name] {
				r.t.Errorf("the register has %+v", got)
			}
		}
	})
}

func TestRegisteringAnIncidentKeepsThePriorityThatAnotherSiteGaveIt(t *testing.T) {
	r := newRig(t, oneCamp)
	dark := race{r, true, r.newFront(dispatcher, engineLaptop)}
	dispatch := dark.open("Incidents")
	dark.meanwhile(dispatch, dispatcher, client.Write{PutIncident: &client.PutIncident{Name: "Cedar", Lat: 44, Lon: -121, Priority: 1}})
	dispatch.press("Register an incident")
	dispatch.enter("dialog [name=incident]", "Cedar")
	dispatch.enter("dialog [name=place]", "44.5, -121")
	dispatch.press("Save")
	dark.ends(dispatch, "", "^Saved: registering Cedar")
	dispatch.awaitEmptyOutbox()
	if got := must(r.at[office].Incidents(t.Context())); len(got) != 1 || got[0].Lat != 44.5 || got[0].Priority != 1 {
		t.Errorf("the register has %+v", got)
	}
}

func TestWithdrawLeavesANeedThatItDidNotShow(t *testing.T) {
	atOnceAndAcrossAnOutage(t, func(r race) {
		r.leaveUnfilled("R-1")
		dispatch := r.open("Unfilled")
		dispatch.press("Withdraw")
		dispatch.sees("dialog", "06:00–18:00")
		r.meanwhile(dispatch, engine, askAgain("R-1", 19, 22))
		dispatch.press("Yes, withdraw it")
		r.ends(dispatch, "has been made again meanwhile", "^Saved")
		dispatch.awaitEmptyOutbox()
		if open := must(client.Collect(r.at[office].Unfilled(r.t.Context(), client.UnfilledFilter{}))); len(open) != 1 || !open[0].Needs[0].End.Equal(hour(22)) {
			r.t.Errorf("the unfilled requests are %+v", open)
		}
	})
}

func TestWithdrawEndsNoBookingThatADivertHasMissed(t *testing.T) {
	r := newRig(t, oneCamp)
	id := r.write(engine, office, bookingOfAll(need("T-14", 6, 18)))[0].ID
	dark := race{r, true, r.newFront(dispatcher, engineLaptop)}
	dispatch := dark.open("Board")
	dispatch.pick("#board-form [name=day]", theDay.Format("2006-01-02"))
	dispatch.pressLike("✓ Engine 41")
	dark.meanwhile(dispatch, engine, client.Write{Amend: &client.Amend{Booking: id, Needs: []client.Need{need("T-31", 6, 22)}}})
	dispatch.press("Divert T-14")
	dispatch.enter("#words [name=crew]", "Hotshots 7")
	dispatch.send()
	dispatch.sees("dialog", "T-14")
	dispatch.press("Divert")
	dispatch.sees("#done", "^Saved")
	dispatch.press("Unfilled")
	dispatch.press("Withdraw")
	dispatch.press("Yes, withdraw it")
	dark.ends(dispatch, "", "^Saved: withdrawing")
	dispatch.sees(sayings, "did not work: withdrawing")
	r.expectHours(theDay, "T-31 6-22")
}

func TestChooseCanGiveTheUnitToAnotherNameOrIncident(t *testing.T) {
	for _, field := range []string{"for", "incident"} {
		t.Run(field, func(t *testing.T) {
			r := newRig(t, oneOffice)
			r.leaveUnfilled("R-1")
			dispatch := race{r, false, r.newFront(dispatcher, office)}.open("Unfilled")
			dispatch.press("Choose…")
			dispatch.enter("#needs [name=resource]", "T-31")
			dispatch.page.MustEval(`(name) => { document.querySelector('#booking').elements[name].value = 'relief'; }`, field)
			dispatch.send()
			dispatch.sees("#done", "^Saved")
			if owner := map[string]string{"for": "relief", "incident": engine}[field]; len(r.bookingsOf(owner)) != 1 {
				t.Errorf("%s has %+v", owner, r.bookingsOf(owner))
			}
		})
	}
}

func TestALimitsFormUndoesNobodysChange(t *testing.T) {
	r := newRig(t, oneOffice)
	r.tokens["chief"] = r.newToken("chief", trust.Admin)
	put := func(hours float64) client.Write {
		return client.Write{PutLimit: &client.PutLimit{ID: "flight-day", Kind: "helicopter", Hours: hours, InHours: 24}}
	}
	r.write("chief", office, put(8))
	chief := r.open("chief", office)
	chief.sees("#rows", "T-14")
	chief.press("Limits")
	chief.press("Change")
	chief.enter("dialog [name=window]", "30")
	r.write("chief", office, put(6))
	chief.press("Set the limit")
	chief.sees("dialog .problem", "Somebody has changed")
	chief.press("Go back")
	chief.press("Set a limit")
	chief.enter("dialog [name=limit]", "Flight-Day")
	chief.press("Set the limit")
	chief.sees("dialog .problem", "There is a limit Flight-Day already")
}
