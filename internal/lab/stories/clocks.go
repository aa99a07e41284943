package stories

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"emberline/client"
)

// horizon is an hour that no need reaches.
const horizon = 2*hours + 4

// A calendar turns the hours of a story into times, and back.
type calendar struct{ began time.Time }

func (c calendar) at(hour int) time.Time { return c.began.Add(time.Duration(hour) * time.Hour) }

// hourOf rounds to the nearest hour. Everything is done in an hour's first minutes, so a window counts for the hours whose middle it has.
func (c calendar) hourOf(t time.Time) int {
	return int(t.Sub(c.began).Round(time.Hour) / time.Hour)
}

// setClock puts the clock of a place ahead of the machine's.
func (f *fire) setClock(ctx context.Context, p place, ahead time.Duration) error {
	jump := (ahead.Truncate(time.Millisecond) - f.clocks[p]).Milliseconds()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, f.urls[p]+"/lab/clock", strings.NewReader(fmt.Sprintf(`{"offset_ms": %d}`, jump)))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+f.lab.Token)
	answer, err := f.http.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("setting the clock of %v: %s", p, answer.Status)
	}
	f.clocks[p] += time.Duration(jump) * time.Millisecond
	return nil
}

// awaitTime waits until a place goes by the present hour, which after a leap takes a few seconds.
// A dark camp with a fast laptop may never do so. Then the stories go on, and the hour is noted.
func (f *fire) awaitTime(ctx context.Context, p place) error {
	const lastHope = 15 * time.Second
	now, began := &f.weather[f.hour], time.Now()
	return eventually(ctx, func() (lacking string, err error) {
		hour, err := f.timeAt(ctx, p)
		switch {
		case err != nil || hour == f.hour:
		case p.site() == ridge && hour > f.hour && now.mayMisdate() && (now.misdated || time.Since(began) > lastHope):
			now.misdated = true
		default:
			lacking = fmt.Sprintf("%v dates its writes in hour %d", p, hour)
		}
		return lacking, err
	})
}

// timeAt finds the hour that a place goes by, or for the office that of its commits. A fallback gets only the time that is still to come.
func (f *fire) timeAt(ctx context.Context, p place) (hour int, err error) {
	var opts []client.Option
	if p == office {
		opts = append(opts, client.WaitCommitted(time.Minute))
	}
	c := f.admin(p)
	need := client.Need{Resource: "none", Start: f.calendar.at(f.closed), End: f.calendar.at(horizon), Else: []client.Fallback{{Resource: p.String()}}}
	booked, err := c.Submit(ctx, client.Write{Book: &client.Book{Needs: []client.Need{need}}}, opts...)
	if err != nil {
		return 0, err
	}
	_, err = c.Submit(ctx, client.Write{Cancel: &client.Cancel{Booking: booked.ID, Rewrite: true}}, opts...)
	if len(booked.Slots) == 0 || p == office && booked.State != client.Committed {
		return -horizon, err
	}
	return f.calendar.hourOf(booked.Slots[0].Start), err
}
