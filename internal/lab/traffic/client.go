package traffic

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"

	"emberline/client"
)

// Office is the camp of a client that books on behalf of all camps.
const Office = -1

const (
	// recentMax is how far back among its own bookings a client counts as recent.
	recentMax = 3
	// rememberedMax bounds the bookings that a client may come back to.
	rememberedMax = 1 << 16
	// manyNotes is the percentage of writes that have a note under Config.Notes.
	manyNotes = 80
)

var (
	radiiKM = map[string][]float64{tender: {10, 15, 20, 20, 25, 30, 50}, aircraft: {25, 40, 50, 80, 100}}
	shifts  = []int32{-120, -60, -30, 15, 30, 45, 60, 60, 90, 120, 180, 240, 360}
)

// A Client is one device's endless stream of requests. The stream depends only
// on the seed and on how many clients were made before; never on the answers.
// A Client is not safe for concurrent use.
type Client struct {
	Name string
	// Elapsed is how many writes everybody has made so far. Under some habits it decides which day is tomorrow.
	Elapsed int

	world   *World
	rng     *rand.Rand
	camp    int
	ownCrew string
	counter int
	lastID  string
	made    []booked // not yet cancelled, oldest first
}

// booked is what a client remembers of a booking: what it first asked for.
type booked struct {
	id       string
	resource int
	window   window
}

// NewClient adds a client to a camp, counted from 0, or to the Office.
func (w *World) NewClient(camp int) *Client {
	c := &Client{world: w, camp: camp, rng: rand.New(rand.NewPCG(w.seed, uint64(2+len(w.names))))}
	for c.Name == "" || w.names[c.Name] {
		c.Name = clientName(c.rng)
	}
	w.names[c.Name] = true
	if camp != Office {
		c.ownCrew = oneOf(c.rng, w.camps[camp].crews.names)
	}
	return c
}

// Rehearsal returns a client of a camp whose requests follow from another seed, for planning ahead.
// It changes nothing about any other client.
func (w *World) Rehearsal(camp int) *Client {
	return &Client{Name: "rehearsal", world: w, camp: camp, rng: rand.New(rand.NewPCG(^w.seed, uint64(camp+1)))}
}

// Next returns the client's next write. A client with nothing to amend or cancel books instead.
func (c *Client) Next() client.Write {
	write := client.Write{ID: c.nextID()}
	c.lastID = write.ID
	home, habits := c.home(), &c.world.habits
	switch roll := c.rng.IntN(100); {
	case roll < habits.move:
		write.PutResource = c.move(home)
	case roll < habits.move+habits.cancel+habits.amend && len(c.made)+len(c.world.camps[home].history) > 0:
		if roll < habits.move+habits.cancel {
			write.Cancel = &client.Cancel{Booking: c.recall(home, true).id}
		} else {
			write.Amend = c.amend(home, c.recall(home, false))
		}
	default:
		write.Book = c.book(home, write.ID)
	}
	if c.world.notes && write.Book == nil && chance(c.rng, manyNotes) {
		write.Note = c.world.note(c.rng)
	}
	return write
}

func (c *Client) nextID() string {
	if chance(c.rng, c.world.habits.uuid) {
		return uuid(c.rng)
	}
	c.counter++
	return c.Name + ":" + strconv.Itoa(c.counter)
}

// home draws the camp that the next request is for.
func (c *Client) home() int {
	if c.camp == Office {
		return c.world.campRanks.draw(c.rng)
	}
	return c.camp
}

func (c *Client) crew(home int) string {
	if c.ownCrew != "" && chance(c.rng, 50) {
		return c.ownCrew
	}
	return c.world.camps[home].crews.draw(c.rng)
}

func (c *Client) book(home int, id string) *client.Book {
	b := booked{id: id, resource: c.world.wanted(c.rng, home), window: c.window()}
	if len(c.made) == rememberedMax {
		c.made = slices.Delete(c.made, 0, rememberedMax/2)
	}
	c.made = append(c.made, b)
	book := &client.Book{Needs: c.needs(b), Crew: c.crew(home), Incident: c.world.camps[home].incidents.draw(c.rng)}
	if chance(c.rng, c.world.habits.note) {
		book.Note = c.world.note(c.rng)
	}
	return book
}

// recall picks a booking to come back to: half the time one just made, which
// is likely still tentative, and otherwise an older one or one from History.
func (c *Client) recall(home int, forget bool) booked {
	history := c.world.camps[home].history
	roll := c.rng.IntN(100)
	if len(history) > 0 && (roll < 25 || len(c.made) == 0) {
		return oneOf(c.rng, history)
	}
	reach := len(c.made)
	if roll >= 50 {
		reach = min(reach, recentMax)
	}
	i := len(c.made) - 1 - c.rng.IntN(reach)
	b := c.made[i]
	if forget {
		c.made = slices.Delete(c.made, i, i+1)
	}
	return b
}

// amend moves a booking by up to three hours and gives it a new length, and
// sometimes another resource.
func (c *Client) amend(home int, b booked) *client.Amend {
	const moveMax = 12
	length := c.world.window(c.rng).length
	start := b.window.start + c.rng.Int32N(2*moveMax+1) - moveMax
	b.window = window{start: min(max(start, 0), int32(c.world.steps)-length), length: length}
	if chance(c.rng, 30) {
		b.resource = c.world.wanted(c.rng, home)
	}
	return &client.Amend{Booking: b.id, Needs: c.needs(b)}
}

func (c *Client) move(home int) *client.Resource {
	r := c.world.resources[c.world.wanted(c.rng, home)]
	to := c.world.fires[r.fire]
	if chance(c.rng, 10) {
		to = oneOf(c.rng, c.world.fires)
	}
	return r.put(around(c.rng, to.at), chance(c.rng, 97))
}

func (c *Client) needs(b booked) []client.Need {
	first := c.world.resources[b.resource]
	needs := []client.Need{c.need(first, b.window)}
	if chance(c.rng, c.world.habits.several) {
		for range 1 + c.rng.IntN(2) {
			needs = append(needs, c.need(c.neighbour(first), b.window))
		}
	}
	return needs
}

func (c *Client) need(wanted resource, w window) client.Need {
	need := client.Need{Resource: wanted.id, Else: make([]client.Fallback, 0, 1+c.rng.IntN(3))}
	need.Start, need.End = w.times()
	for len(need.Else) < cap(need.Else) {
		f := c.fallback(wanted)
		if !slices.ContainsFunc(need.Else, func(earlier client.Fallback) bool { return reflect.DeepEqual(earlier, f) }) {
			need.Else = append(need.Else, f)
		}
	}
	return need
}

func (c *Client) fallback(wanted resource) client.Fallback {
	var f client.Fallback
	switch roll := c.rng.IntN(100); {
	case roll < 20:
		return client.Fallback{ShiftMinutes: oneOf(c.rng, shifts)}
	case roll < 45:
		f.Resource = c.neighbour(wanted).id
	default:
		f = c.search(wanted)
	}
	if chance(c.rng, 10) {
		f.ShiftMinutes = oneOf(c.rng, shifts)
	}
	return f
}

func (c *Client) search(wanted resource) client.Fallback {
	f := client.Fallback{Kind: wanted.kind, WithinKM: oneOf(c.rng, radiiKM[wanted.kind])}
	if chance(c.rng, c.world.habits.near) {
		near := around(c.rng, c.world.fires[wanted.fire].at)
		f.Near = &near
	}
	if chance(c.rng, 20) {
		f.Tags = []string{oneOf(c.rng, wanted.tags)}
	}
	if chance(c.rng, 3) {
		tags := tagsOf[wanted.kind]
		f.Where = fmt.Sprintf("%q in tags || !(%q in tags)", tags[c.rng.IntN(2)], oneOf(c.rng, tags[2:]))
	} else if c.world.habits.agency && chance(c.rng, 20) {
		f.Where = fmt.Sprint("attrs.gallons >= ", 1000*(1+c.rng.IntN(3)))
	}
	return f
}

// neighbour draws another resource of the same kind at the same fire, if a few
// tries find one.
func (c *Client) neighbour(of resource) resource {
	const triesMax = 16
	for range triesMax {
		r := c.world.resources[oneOf(c.rng, c.world.fires[of.fire].resources)]
		if r.kind == of.kind && r.id != of.id {
			return r
		}
	}
	return of
}
