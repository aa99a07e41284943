package timesheet

import (
	"testing"

	"emberline/client"
)

func TestAUnitIsOneInAllItsSpellings(t *testing.T) {
	added := logged{Write: client.Write{PutResource: &client.Resource{ID: "A", InService: true}}, by: "hq", made: 1}
	asTheCampSpellsIt := logged{Write: book, made: 1, committed: 20, shown: "a6-18", outcome: client.Rejected}
	check(t, 0, map[string]sample{
		"in an answer":                 {[]logged{added, rivals, asTheCampSpellsIt}, "Cedar A6-12, Cedar A12-13 shown_then_lost, Cedar A12-13 e9, Cedar A13-18"},
		"that has committed before it": {[]logged{asTheCampSpellsIt, added}, "Cedar A6-18"},
		"if the log lacks the put":     {[]logged{{Write: book, made: 1, committed: 12, shown: "a6-18", holds: "A6-18"}}, "Cedar A6-18"},
		"in a mark":                    {[]logged{added, lost, {Write: seen, shown: "a6-18", made: 9, committed: 20}}, "Cedar A6-18"},
	})
}

func TestAResentReleaseCountsFromItsFirstCopy(t *testing.T) {
	resent := logged{Write: release, shownAt: 7, made: 15, shown: "A6-7", holds: "A6-7"}
	check(t, 0, map[string]sample{"by itself": {[]logged{booked, resent}, "Cedar A6-7"}})

	var sheet Sheet
	sheet.Follow(booked.entry(0))
	sheet.Follow(planOf(client.Applied, []*client.Entry{resent.entry(1)}))
	checkSheet(t, "in a plan", &sheet, "Cedar A6-7")
}

func TestAnEditThatWaitedToBeSentCountsFromThenOnlyForItsAuthor(t *testing.T) {
	late := func(w client.Write, by, owner, holds string) logged {
		return logged{Write: w, by: by, owner: owner, site: "camp", firstMade: 8, waited: true, made: 12, shown: holds, holds: holds}
	}
	heard := logged{Write: seen, shown: "A6-12", made: 12}
	own := logged{Write: book, by: "hq", owner: "hq", site: "camp", made: 1, shown: "A6-18", holds: "A6-18"}
	check(t, 0, map[string]sample{
		"a dispatcher's cancel":  {[]logged{booked, late(cancel, "hq", "", "A6-12"), heard}, "Cedar A6-12"},
		"a dispatcher's release": {[]logged{booked, late(release, "hq", "", "A6-12"), heard}, "Cedar A6-12"},
		"the crew's":             {[]logged{booked, late(cancel, "", "", "A6-8")}, "Cedar A6-8"},
		"of her own booking":     {[]logged{own, late(cancel, "hq", "hq", "A6-8")}, "Cedar A6-8 hq"},
	})
}

// planOf makes a plan of alternatives whose steps are the writes of some entries. If it is applied, the last one is.
func planOf(outcome client.Outcome, alternatives ...[]*client.Entry) *client.Entry {
	plan := *alternatives[0][0]
	plan.Write, plan.Shown, plan.Result, plan.Bookings = &client.Write{ID: "plan"}, &client.Shown{}, client.Result{ID: "plan", Outcome: outcome}, nil
	for i, steps := range alternatives {
		var alternative client.Alternative
		for _, e := range steps {
			step := e.Write.Step()
			step.ID = e.Write.ID
			alternative.Do, plan.Shown.Steps = append(alternative.Do, step), append(plan.Shown.Steps, *e.Shown)
			if outcome == client.Applied && i == len(alternatives)-1 {
				plan.Result.Steps, plan.Bookings = append(plan.Result.Steps, e.Result), append(plan.Bookings, e.Bookings...)
			}
		}
		plan.Write.Plan = append(plan.Write.Plan, alternative)
	}
	return &plan
}

func TestAPendingPlanStopsNoWorkByAStepThatItHasNotTaken(t *testing.T) {
	stop := logged{Write: cancel, made: 9, committed: 20, answer: client.Pending, holds: "A6-9"}.entry(1)
	remark := logged{Write: note, made: 9, committed: 20, answer: client.Pending, holds: "A6-18"}.entry(2)
	either := [][]*client.Entry{{stop}, {remark}}
	for name, c := range map[string]struct {
		copies []*client.Entry
		want   string
	}{
		"rejected":             {[]*client.Entry{planOf(client.Rejected, []*client.Entry{stop, remark})}, "Cedar A6-9, Cedar A9-18 in_doubt"},
		"a duplicate":          {[]*client.Entry{planOf(client.Applied, either...), planOf(client.Duplicate, either...)}, "Cedar A6-18"},
		"but by its only step": {[]*client.Entry{planOf(client.Rejected, []*client.Entry{stop})}, "Cedar A6-9, Cedar A9-18 shown_then_lost"},
	} {
		var sheet Sheet
		sheet.Follow(booked.entry(0))
		for _, e := range c.copies {
			sheet.Follow(e)
		}
		checkSheet(t, name, &sheet, c.want)
	}
}

func TestADuplicateSharesTheRejectionOfItsFirstCopy(t *testing.T) {
	twice := func(first logged) []logged {
		first.ID, first.outcome = "e41:2", client.Rejected
		second := first
		second.outcome, second.denied = client.Duplicate, ""
		return []logged{first, second}
	}
	stolen := func(w client.Write, shown string) []logged {
		return twice(logged{Write: w, made: 9, committed: 20, shown: shown, denied: client.DeniedToken})
	}
	after := func(copies []logged) []logged { return append([]logged{booked}, copies...) }
	check(t, 0, map[string]sample{
		"a revoked book":               {stolen(book, "A6-18"), "Cedar A6-18 shown_then_lost"},
		"a revoked release":            {after(stolen(release, "A6-9")), "Cedar A6-9, Cedar A9-18 in_doubt"},
		"a revoked incident":           {after(stolen(moveTo("Pine"), "A6-18")), "Cedar A6-9, Cedar A9-18 in_doubt"},
		"a write without the rights":   {twice(logged{Write: book, made: 1, committed: 20, answer: client.Pending, denied: client.DeniedRights}), ""},
		"a rejection that was awaited": {after(twice(logged{Write: moveTo("Pine"), made: 9, waits: 30, answer: client.Pending})), "Cedar A6-18"},
	})
}

func TestLaterCommitsOnlyMarkAndListInAClosedSeason(t *testing.T) {
	resent := logged{Write: book, firstMade: 6, made: 10, shown: "A6-18", holds: "A6-18"}
	firstCopy := logged{Write: book, made: 6, committed: 22, shown: "A6-18", outcome: client.Duplicate}
	lateRivals := rivals
	lateRivals.committed, lateRivals.site = 21, "ridge"
	check(t, 0, map[string]sample{
		"a first copy":   {[]logged{resent, archive(20, 21), firstCopy}, "Cedar A6-18"},
		"a late release": {[]logged{booked, archive(12, 13), {Write: release, made: 9, committed: 15, shown: "A6-9", holds: "A6-12"}}, "Cedar A6-9, Cedar A9-12 in_doubt"},
		"a late amend": {[]logged{booked, archive(12, 13), {Write: amend, made: 8, committed: 20, shown: "B8-18 A6-8", holds: "B12-18 A6-12"}},
			"Cedar A6-8, Cedar A8-12 in_doubt, Cedar B8-12 shown_then_lost, Cedar B12-18"},
		"a refusal of a retry": {[]logged{
			lost, archive(20, 21), {Write: book, site: "ridge", made: 9, committed: 22, answer: client.Rejected, outcome: client.Duplicate},
		}, "Cedar A6-9, Cedar A9-18 in_doubt"},
		"a rival": {[]logged{lost, archive(20, 21), lateRivals}, "Cedar A6-12, Cedar A12-13 in_doubt, Cedar A12-13 e9 shown_then_lost, Cedar A13-18"},
		"each season has its own archive": {[]logged{
			booked, archive(8, 9), {Write: moveTo("Pine"), made: 7, committed: 10, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(8)}, archive(20, 21), archive(10, 22),
		}, "Cedar A6-7, Cedar A7-8 in_doubt, Pine A8-18"},
	})
}

func TestARequestIsNotPaidTwiceInSilence(t *testing.T) {
	under := func(request, incident, owner string) client.Write {
		return client.Write{Book: &client.Book{Request: request, Incident: incident, For: owner}}
	}
	own := logged{Write: under("E-7", "Cedar", ""), made: 2, committed: 12, shown: "A6-18", outcome: client.Rejected}
	heard := logged{Write: seen, made: 12}
	radioed := func(request string, made int) logged {
		return logged{Write: under(request, "Cedar", "e41"), by: "hq", booking: "r", made: made, shown: "B6-18", holds: "B6-18"}
	}
	elsewhere, another := radioed("E-7", 3), radioed("E-7", 3)
	elsewhere.Write, elsewhere.incident = under("E-7", "Pine", "e41"), "Pine"
	another.Write, another.owner = under("E-7", "Cedar", "e9"), "e9"
	check(t, 0, map[string]sample{
		"the crew's own unit is paid":        {[]logged{radioed("e-7", 3), own, heard}, "Cedar A6-12 in_doubt, Cedar B6-12 held_unseen, Cedar B12-18"},
		"also if dispatch names its book":    {[]logged{radioed("b", 3), own, heard}, "Cedar A6-12 in_doubt, Cedar B6-12 held_unseen, Cedar B12-18"},
		"it may have read of an earlier one": {[]logged{radioed("E-7", 1), own, heard}, "Cedar A6-12 in_doubt, Cedar B6-12 in_doubt, Cedar B12-18"},
		"or has acknowledged the other":      {[]logged{radioed("E-7", 3), {Write: seen, site: "office", booking: "r", shown: "B6-18", made: 9}, own, heard}, "Cedar A6-12 in_doubt, Cedar B6-9 held_unseen, Cedar B9-12 in_doubt, Cedar B12-18"},
		"or may have read of its loss":       {[]logged{radioed("E-7", 3), own, {Write: seen, made: 15}}, "Cedar A6-15 in_doubt, Cedar B6-12 held_unseen, Cedar B12-15 in_doubt, Cedar B15-18"},
		"another crew's is marked":           {[]logged{another, own, heard}, "Cedar A6-12 in_doubt, Cedar B6-12 e9 in_doubt, Cedar B12-18 e9"},
		"another number is another request":  {[]logged{radioed("E-8", 3), own, heard}, "Cedar A6-12, Cedar B6-18"},
		"and so is that of another incident": {[]logged{elsewhere, own, heard}, "Cedar A6-12, Pine B6-18"},
	})
}

func TestAWordHoldsUntilItsResultCanHaveComeBack(t *testing.T) {
	carried := logged{Write: book, made: 1, committed: 8, shown: "A6-18", holds: "B8-18"}
	heard := logged{Write: seen, shown: "B8-18", made: 15}
	neighbour := func(made, committed int) logged {
		return logged{Write: book, by: "e9", booking: "r", made: made, committed: committed, answer: client.Rejected, outcome: client.Rejected}
	}
	check(t, 0, map[string]sample{
		"the crew acknowledges it late":  {[]logged{carried, heard}, "Cedar A6-8, Cedar A8-15 in_doubt, Cedar B8-15 held_unseen, Cedar B15-18"},
		"a write that waited is no sign": {[]logged{carried, neighbour(10, 15), heard}, "Cedar A6-8, Cedar A8-15 in_doubt, Cedar B8-15 held_unseen, Cedar B15-18"},
		"nor is a retry under that site's name": {[]logged{carried, {Write: book, by: "e9", booking: "r", firstMade: 2, made: 10, answer: client.Rejected, outcome: client.Rejected}, heard},
			"Cedar A6-8, Cedar A8-15 in_doubt, Cedar B8-15 held_unseen, Cedar B15-18"},
		"its site was in touch before that": {[]logged{carried, neighbour(10, 10), heard}, "Cedar A6-8, Cedar A8-10 in_doubt, Cedar B8-10 held_unseen, Cedar A10-15 shown_then_lost, Cedar B10-15 in_doubt, Cedar B15-18"},
		"it has never been at that site": {[]logged{
			{Write: client.Write{Book: &client.Book{For: "e41", Incident: "Cedar"}}, by: "hq", site: "ridge", made: 1, committed: 8, shown: "A6-18", holds: "B8-18"}, heard,
		}, "Cedar A6-8, Cedar A8-15 shown_then_lost, Cedar B8-15 in_doubt, Cedar B15-18"},
		"it never does": {[]logged{carried}, "Cedar A6-8, Cedar A8-18 shown_then_lost, Cedar B8-18 in_doubt"},
	})
}

func TestACrewsOwnSlowBacklogLeavesNoDoubt(t *testing.T) {
	check(t, 0, map[string]sample{"its book commits an hour before its amend": {[]logged{
		{Write: book, made: 1, committed: 10, shown: "A6-18", holds: "A6-18"}, {Write: amend, made: 8, committed: 11, shown: "B8-18 A6-8", holds: "B8-18 A6-8"},
	}, "Cedar A6-8, Cedar B8-18"}})
}

func TestWhatTheStoriesWithMishapsHaveShown(t *testing.T) {
	toPine := logged{Write: moveTo("Pine"), by: "hq", site: "camp", made: 8, committed: 12, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(8)}
	toOak := logged{Write: moveTo("Oak"), site: "ridge", made: 10, committed: 15, shown: "A6-18", holds: "A6-18", incident: "Oak", labelsFrom: oClock(10)}
	under := func(incident, owner string) client.Write {
		return client.Write{Book: &client.Book{Request: "E-7", Incident: incident, For: owner}}
	}
	own := logged{Write: under("Cedar", ""), made: 2, committed: 12, shown: "A6-12 B6-12", outcome: client.Rejected}
	check(t, 0, map[string]sample{
		"a resent release for later corrects nothing": {[]logged{
			booked, {Write: releaseAt(9), by: "hq", made: 20, answer: client.Rejected, answered: "A6-9", holds: "A6-9"},
		}, "Cedar A6-18"},
		"an earlier edit of dispatch doesn't undo the crew's own": {[]logged{booked, toPine, toOak}, "Cedar A6-8, Oak A10-18, Pine A8-10 in_doubt"},
		"a resent handover passes on the incident of its making": {[]logged{
			booked, {Write: moveTo("Pine"), site: "office", made: 12, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(12)},
			{Write: handTo("h7"), by: "hq", site: "camp", firstMade: 8, made: 20, shown: "A6-18", outcome: client.Rejected},
		}, "Cedar A6-8, Cedar A8-12 shown_then_lost, Cedar A8-18 h7, Pine A12-18 shown_then_lost"},
		"a commit in the minute of a lost first copy is not newer": {[]logged{
			booked, {Write: amend, by: "hq", made: 8, second: 3, shown: "C8-18 A6-8", holds: "C8-18 A6-8"},
			{Write: amend, firstMade: 8, made: 12, shown: "B8-18 A6-8", holds: "B12-18 C8-12 A6-8"},
		}, "Cedar A6-8, Cedar B8-18 in_doubt, Cedar C8-18 shown_then_lost"},
		"one in the dark may not know of a new incident": {[]logged{
			booked, {Write: moveTo("Pine"), by: "hq", made: 7, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(7)},
			{Write: handTo("h7"), by: "hq", site: "camp", made: 9, committed: 20, shown: "A6-18", holds: "A6-18", incident: "Pine", owner: "h7", labelsFrom: oClock(9)},
			{Write: seen, by: "h7", owner: "h7", shown: "A6-18", made: 9, committed: 20},
		}, "Cedar A6-7, Cedar A6-7 h7 shown_then_lost, Pine A7-9 in_doubt, Pine A7-9 h7 shown_then_lost, Pine A9-18 taken_unseen, Pine A9-18 h7 in_doubt"},
		"and may pass on a thief's": {[]logged{
			booked, {Write: moveTo("Pine"), made: 9, committed: 20, shown: "A6-18", outcome: client.Rejected, denied: client.DeniedToken},
			{Write: handTo("h7"), by: "hq", site: "camp", made: 9, committed: 20, shown: "A6-18", holds: "A6-18", owner: "h7", labelsFrom: oClock(9)},
		}, "Cedar A6-9, Cedar A9-18 taken_unseen, Cedar A9-18 h7 in_doubt"},
		"a dispatcher's retry can be read after the crew's later word": {[]logged{
			booked, {Write: withID("hq:1", moveTo("Pine")), by: "hq", site: "ridge", made: 7, committed: 20, shown: "A6-18", outcome: client.Rejected},
			{Write: moveTo("Oak"), made: 9, committed: 20, shown: "A6-18", holds: "A6-18", incident: "Oak", labelsFrom: oClock(9)},
			{Write: withID("hq:1", moveTo("Pine")), by: "hq", site: "camp", firstMade: 7, made: 12, committed: 20, shown: "A6-18", outcome: client.Duplicate},
		}, "Cedar A6-7, Cedar A7-9 in_doubt, Oak A9-12, Oak A12-18 in_doubt"},
		"a pending book that is lost lists its fallback": {[]logged{{
			Write: client.Write{Book: &client.Book{Incident: "Cedar", Needs: []client.Need{{Resource: "A", Start: oClock(6), End: oClock(9), Else: []client.Fallback{{Resource: "B"}}}}}},
			made:  1, committed: 20, answer: client.Pending, outcome: client.Rejected,
		}}, "Cedar A6-9 shown_then_lost, Cedar B6-9 shown_then_lost"},
		"a crew may have read its own fallback before dispatch changed that": {[]logged{
			{Write: book, made: 1, committed: 8, shown: "A6-18", holds: "B8-18"}, {Write: amend, by: "hq", made: 8, shown: "C8-18", holds: "C8-18"},
		}, "Cedar A6-8, Cedar A8-18 shown_then_lost, Cedar B8-18 taken_unseen, Cedar C8-18 in_doubt"},
		"a dispatcher's later commit ends her own carried word": {[]logged{
			booked, {Write: moveTo("Pine"), by: "hq", site: "camp", made: 7, committed: 8, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(7)},
			{Write: moveTo("Oak"), by: "hq", made: 10, shown: "A6-18", holds: "A6-18", incident: "Oak", labelsFrom: oClock(10)}, {Write: seen, shown: "A6-18", made: 15},
		}, "Cedar A6-7, Oak A10-15 in_doubt, Oak A15-18, Pine A7-10 in_doubt"},
		"a handover's retry in the dark may show the old incident": {[]logged{
			booked, {Write: moveTo("Pine"), site: "office", made: 7, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(7)},
			{Write: withID("hq:1", handTo("h7")), by: "hq", made: 9, shown: "A6-18", holds: "A6-18", incident: "Pine", owner: "h7", labelsFrom: oClock(9)},
			{Write: withID("hq:1", handTo("h7")), by: "hq", site: "camp", retry: true, made: 9, committed: 20, shown: "A6-18", outcome: client.Duplicate},
		}, "Cedar A6-7, Pine A7-9, Pine A9-18 taken_unseen, Pine A9-18 h7 in_doubt"},
		"a carried write doesn't show that its camp has heard of a handover": {[]logged{
			{Write: book, made: 1, committed: 11, shown: "A6-18", holds: "A6-18"}, {Write: handTo("h7"), by: "hq", made: 11, shown: "A6-18", holds: "A6-18", owner: "h7", labelsFrom: oClock(11)},
			{Write: amend, by: "hq", site: "camp", made: 12, committed: 20, shown: "B12-18 A6-12", outcome: client.Rejected},
		}, "Cedar A6-11, Cedar A11-18 taken_unseen, Cedar A11-12 h7, Cedar A12-18 h7 in_doubt, Cedar B12-18 shown_then_lost, Cedar B12-18 h7 shown_then_lost"},
		"a request's later booking is paid beside a final one": {[]logged{
			{Write: under("Cedar", ""), made: 1, shown: "A6-18", holds: "A6-18"}, {Write: moveTo("Pine"), made: 2, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(2)},
			{Write: under("Cedar", "e41"), by: "hq", booking: "r", made: 3, shown: "B6-18", holds: "B6-18"},
			{Write: moveTo("Oak"), made: 4, committed: 18, shown: "A6-18", outcome: client.Rejected},
		}, "Cedar B6-18 in_doubt, Oak A6-18 in_doubt"},
		"an heir has the row once a carried handover has committed": {[]logged{
			booked, {Write: amend, site: "office", made: 8, shown: "B8-18 A6-8", holds: "B8-18 A6-8"},
			{Write: handTo("h7"), by: "hq", site: "camp", made: 7, committed: 10, shown: "A6-18", holds: "B8-18 A6-8", owner: "h7", labelsFrom: oClock(10)}, {Write: seen, made: 18},
		}, "Cedar A6-7, Cedar A7-8 taken_unseen, Cedar A7-10 h7, Cedar B8-10, Cedar A10-18 h7 shown_then_lost, Cedar B10-18 taken_unseen, Cedar B10-18 h7 in_doubt"},
		"a dark copy of a book that is lost already": {[]logged{
			{Write: under("Cedar", "e41"), by: "hq", site: "ridge", made: 1, committed: 9, shown: "A6-18", outcome: client.Rejected},
			{Write: under("Cedar", "e41"), by: "hq", site: "camp", firstMade: 1, made: 2, committed: 18, shown: "A6-18", outcome: client.Duplicate},
		}, "Cedar A6-9, Cedar A9-18 in_doubt"},
		"a fallback is no sure unit": {[]logged{{Write: book, made: 1, shown: "A6-9 B6-9", holds: "A6-9 B6-9"}, {
			Write: client.Write{Amend: &client.Amend{Needs: []client.Need{{Resource: "A", Start: oClock(6), End: oClock(9), Else: []client.Fallback{{Resource: "B"}}}}}},
			made:  2, committed: 20, answer: client.Pending, outcome: client.Rejected,
		}}, "Cedar A6-9 in_doubt, Cedar B6-9 in_doubt"},
		"the crew may have read a carried loss at the office": {[]logged{
			{Write: book, made: 1, committed: 8, shown: "A6-18", outcome: client.Rejected}, {Write: seen, made: 15},
		}, "Cedar A6-8, Cedar A8-15 in_doubt"},
		"a unit that both bookings of a request have is paid": {[]logged{
			{Write: under("Cedar", "e41"), by: "hq", booking: "r", made: 3, shown: "A6-12 C6-12", holds: "A6-12 C6-12"}, own,
		}, "Cedar A6-12 shown_then_lost, Cedar A6-12 in_doubt, Cedar B6-12 in_doubt, Cedar C6-12 held_unseen"},
		"a waiting incident can give a request a second booking": {[]logged{
			{Write: under("Cedar", ""), made: 1, shown: "A6-18", holds: "A6-18"},
			{Write: under("Pine", ""), booking: "r", made: 9, shown: "B9-12", holds: "B9-12", incident: "Pine"},
			{Write: moveTo("Pine"), made: 8, committed: 18, shown: "A6-18", outcome: client.Rejected},
		}, "Cedar A6-8, Pine A8-9, Pine A9-12 in_doubt, Pine B9-12 in_doubt, Pine A12-18"},
	})

	refused := logged{Write: moveTo("Pine"), made: 9, committed: 12, answer: client.Rejected, outcome: client.Rejected}.entry(1)
	refused.Answered = &client.Shown{Outcome: client.Pending}
	var sheet Sheet
	sheet.Follow(booked.entry(0))
	sheet.Follow(refused)
	checkSheet(t, "a refusal whose retry is pending", &sheet, "Cedar A6-9, Cedar A9-18 in_doubt")
}
