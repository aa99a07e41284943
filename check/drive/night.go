package drive

import (
	"fmt"
	"time"

	"check/record"
)

// The season lies years ahead, so no window of it has begun. The night shift books around the present moment, on a fleet of its own.
// The first archive closes the present too, and the shift then books like everybody else.

const (
	nightCrews = 6
	nightUnits = 16
	nightHeld  = 3 // How many bookings each keeps, so that the fleet is never full.
)

func (r *run) newNightShift() (people []*person) {
	for n := range nightCrews {
		people = append(people, r.newPerson(fmt.Sprint("night-", n), "crew", r.Replicas[2*n%len(r.Replicas)], []float64{0, 10}[n%2]))
	}
	for n, home := range []*replica{r.voters()[0], last(r.servers())} {
		people = append(people, r.newPerson(fmt.Sprint("night-dispatcher-", n), "dispatcher", home, 5))
	}
	for _, p := range people {
		p.night = true
	}
	return people
}

func last[T any](list []T) T { return list[len(list)-1] }

func (c *client) tonight() bool { return c.night && c.archives.Load() == 0 }

func present() record.Minute { return record.MinuteOf(time.Now()) }

// units gives the part of the fleet that the client books.
func (c *client) units() []record.Resource {
	if c.tonight() {
		return c.fleet.night
	}
	return c.fleet.shared
}

// nightWindow is over, running or about to begin.
func (c *client) nightWindow() record.Window {
	start := present() - 70 + record.Minute(c.IntN(90))
	return record.Window{Start: start, End: start + record.Minute(10+c.IntN(80))}
}

// makeRoom erases the oldest bookings of the night.
func (p *person) makeRoom() {
	for ; p.tonight() && len(p.bookings)-p.cleared > nightHeld; p.cleared++ {
		p.submit(record.Write{ID: p.newID(), Cancel: &record.Cancel{Booking: p.bookings[p.cleared], Rewrite: true}})
	}
}
