package model_test

import (
	"math"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/model"
)

func hour(h int) time.Time { return time.Date(2027, time.August, 3, h, 0, 0, 0, time.UTC) }

// put places a tender some metres north of where the equator meets the meridian.
func put(id string, metres float64, tags ...string) *client.Write {
	lat := metres / 6_371_000 * 180 / math.Pi
	return &client.Write{ID: "put:" + id, PutResource: &client.Resource{ID: id, Kind: "tender", Lat: lat, Tags: tags, InService: true}}
}

func need(resource string, start, end int, fallbacks ...client.Fallback) client.Need {
	return client.Need{Resource: resource, Start: hour(start), End: hour(end), Else: fallbacks}
}

func book(id string, needs ...client.Need) *client.Write {
	return &client.Write{ID: id, Book: &client.Book{Needs: needs}}
}

func amend(id, booking string, needs ...client.Need) *client.Write {
	return &client.Write{ID: id, Amend: &client.Amend{Booking: booking, Needs: needs}}
}

func cancel(id, booking string) *client.Write {
	return &client.Write{ID: id, Cancel: &client.Cancel{Booking: booking}}
}

func slot(resource string, start, end, choice int) client.Slot {
	return client.Slot{Resource: resource, Start: hour(start), End: hour(end), Choice: choice}
}

func booked(slots ...client.Slot) client.Result {
	return client.Result{Outcome: client.Booked, Slots: slots}
}

// taken has T-1 held from 14:00 to 18:00 by "first".
func taken() *model.Model {
	m := model.New()
	for _, w := range []*client.Write{
		put("T-1", 0), put("T-3", 1000), put("T-2", 1000), put("T-4", 5000, "foam"), put("T-5", 5001, "foam", "4wd"),
		book("first", need("T-1", 14, 18)), cancel("early", "late"),
	} {
		m.Decide(w)
	}
	return m
}

func TestRules(t *testing.T) {
	rejected := rejected("")
	search := func(km float64, where string, tags ...string) *client.Write {
		return book("b", need("T-1", 14, 18, client.Fallback{Kind: "tender", WithinKM: km, Where: where, Tags: tags}))
	}
	found := func(resource string) client.Result { return booked(slot(resource, 14, 18, 1)) }
	type results = []client.Result

	for name, c := range map[string]struct {
		write        *client.Write
		right, wrong results
	}{
		"windows are half-open": {book("b", need("T-1", 18, 20)), results{booked(slot("T-1", 18, 20, 0))}, results{rejected}},
		"clash":                 {book("b", need("T-1", 17, 20)), results{rejected}, results{booked(slot("T-1", 17, 20, 0))}},
		"fallbacks go in order": {
			book("b", need("T-1", 14, 18, client.Fallback{Resource: "T-9"}, client.Fallback{ShiftMinutes: 240}, client.Fallback{Resource: "T-2"})),
			results{booked(slot("T-1", 18, 22, 2))}, results{booked(slot("T-2", 14, 18, 3)), booked(slot("T-1", 18, 22, 1))},
		},
		"ties go by id":          {search(20, ""), results{found("T-2")}, results{found("T-3"), found("T-4"), rejected}},
		"a metre is too close":   {search(20, "", "foam"), results{found("T-4"), found("T-5")}, results{found("T-2"), rejected}},
		"at the limit":           {search(1, ""), results{found("T-2"), rejected}, results{found("T-4")}},
		"beyond the limit":       {search(0.997, ""), results{rejected}, results{found("T-2")}},
		"condition":              {search(20, `"4wd" in tags`), results{found("T-5")}, results{found("T-4")}},
		"error in a condition":   {search(20, `tags[1] != ""`), results{found("T-5")}, results{found("T-2")}},
		"needs clash, too":       {book("b", need("T-2", 1, 3), need("T-2", 2, 4)), results{rejected}, results{booked(slot("T-2", 1, 3, 0))}},
		"amend frees old slots":  {amend("a", "first", need("T-1", 15, 19)), results{booked(slot("T-1", 15, 19, 0))}, results{rejected}},
		"amend of the unknown":   {amend("a", "none", need("T-2", 1, 2)), results{rejected}, results{booked(slot("T-2", 1, 2, 0))}},
		"cancel came first":      {book("late", need("T-2", 1, 2)), results{rejected}, results{booked(slot("T-2", 1, 2, 0))}},
		"same write again":       {book("first", need("T-1", 14, 18)), results{{Outcome: client.Duplicate}}, results{rejected}},
		"other write, same name": {book("first", need("T-2", 1, 2)), results{{Outcome: client.Conflict}}, results{{Outcome: client.Duplicate}}},
	} {
		for _, result := range c.right {
			if err := taken().Commit(client.Entry{Write: c.write, Result: result}); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
		for _, result := range c.wrong {
			if taken().Commit(client.Entry{Write: c.write, Result: result}) == nil {
				t.Errorf("%s: accepted %+v", name, result)
			}
		}
	}
}

func TestCalendar(t *testing.T) {
	m := taken()
	m.Decide(amend("a", "first", need("T-9", 1, 2)))
	if got := m.Calendar("T-1"); len(got) != 1 || got[0] != (model.Claim{Booking: "first", Start: hour(14), End: hour(18)}) {
		t.Errorf("after a rejected amend: %v", got)
	}
	m.Decide(cancel("c", "first"))
	if got := m.Calendar("T-1"); len(got) != 0 {
		t.Errorf("after a cancel: %v", got)
	}
}
