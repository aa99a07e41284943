package sim

import (
	"fmt"
	"reflect"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/model"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

const (
	fleetSize = 6
	// Clients fight over a few hours. Bulk writes are spread over many, so that most get a slot.
	hoursContested = 24
	hoursOfBulk    = 20_000
	recentIDsMax   = 32
)

// sent is a request under its id. It is encoded, so that it can be compared.
type sent struct{ ID, Body string }

// requests invents writes, and remembers each as the model wants it.
type requests struct {
	chance
	writes map[sent]authored
	reused map[string]bool // IDs that more than one request was made under
	made   []sent
	recent []string

	sites     []string // that have holds, if any do
	hours     int      // that those cover
	movers    bool     // see Options
	plans     bool     // likewise
	agency    bool     // likewise
	crews     []string // for whom dispatchers book
	hasFleet  bool     // it has committed, so a resource keeps its id however a put spells it
	lastWords lastWords
}

type authored struct {
	*client.Write
	by client.Author
}

func newRequests(c chance) *requests {
	return &requests{chance: c, writes: map[sent]authored{}, reused: map[string]bool{}, crews: []string{"e41", "h7"}, lastWords: newLastWords()}
}

func resourceID(n int) string { return fmt.Sprintf("T-%d", n+1) }

func (r *requests) resource() string { return resourceID(r.IntN(fleetSize)) }

func (r *requests) recentID() string {
	if len(r.recent) == 0 {
		return "nobody:1"
	}
	return pick(r.chance, r.recent...)
}

// coverable makes a new id say whose it is, if there are holds. Only such an id is covered.
func (r *requests) coverable(id string) string {
	if r.sites == nil {
		return id
	}
	return strings.Replace(id, ":", schema.OwnerSeparator+authorOf(id).Name+":", 1)
}

// draw returns a new request, whose windows lie within so many hours.
func (r *requests) draw(id string, hours int) sent {
	w := r.invent(id, hours)
	r.remember(id)
	return r.submissionBy(authorOf(id), w)
}

func (r *requests) invent(id string, hours int) *client.Write {
	w, hours := &client.Write{ID: id}, max(hours, r.hours)
	switch n := r.IntN(20); {
	case n == 0:
		w.PutResource = r.place(r.resource(), !r.oneIn(4))
		if r.hasFleet {
			w.PutResource.ID = r.misspell(w.PutResource.ID)
		}
	case n < 5:
		w.Cancel = &client.Cancel{Booking: r.recentID()}
		w.Cancel.IfVersion, w.Cancel.Rewrite = pick(r.chance, "", "", w.Cancel.Booking), rewrites(id)
	case n < 10:
		id := r.recentID()
		r.edit(w, id, pick(r.chance, "", "", id), hours)
	default:
		w.Book = &client.Book{Needs: r.needs(hours), Crew: r.label(), Keep: pick(r.chance, nil, new(true)), Note: pick(r.chance, "", "", "by the ford")}
		if r.number(w.Book); r.oneIn(6) {
			w.Book.For = pick(r.chance, r.crews...)
		}
	}
	if r.sites != nil {
		w = r.dispatch(w)
	}
	if r.agency {
		w = r.withChecks(r.withAgency(w))
	}
	if revoke := revokeFor(id); revoke != nil {
		w = &client.Write{ID: id, Revoke: revoke}
	}
	return w
}

// edit makes a write an amend or a release.
func (r *requests) edit(w *client.Write, id, ifVersion string, hours int) {
	if r.oneIn(8) {
		w.Release = &client.Release{Booking: id, IfVersion: ifVersion}
		if !r.oneIn(3) {
			w.Release.At = r.needs(hours)[0].Start
		}
		return
	}
	w.Amend = &client.Amend{Booking: id, IfVersion: ifVersion, Rewrite: rewrites(w.ID)}
	switch r.IntN(12) {
	case 0:
		w.Amend.For = pick(r.chance, r.crews...)
	case 1:
		w.Amend.Crew = new(r.label())
	case 2:
		w.Amend.Incident, w.Amend.Note = new(r.label()), pick(r.chance, nil, new(""), new("late"))
	}
	if op := w.Amend; op.For == "" && op.Crew == nil && op.Incident == nil || r.oneIn(3) {
		w.Amend.Needs, w.Amend.Keep = r.needs(hours), pick(r.chance, nil, new(true))
	}
}

// rewrites picks some edits by their ids, so that two under one id don't differ in that alone.
func rewrites(id string) bool { return schema.NameHash(id)%8 == 0 }

func (r *requests) label() string { return pick(r.chance, "", "E-41", "e-41", "H-7") }

// misspell now and then returns another way to type a name.
func (r *requests) misspell(name string) string {
	if !r.oneIn(8) {
		return name
	}
	return pick(r.chance, strings.ToLower(name), strings.ToUpper(name)+" ", strings.ReplaceAll(name, "T", "Ｔ"), strings.ReplaceAll(name, "-", "\u2011"))
}

// remember lets later requests name an id.
func (r *requests) remember(id string) {
	if len(r.recent) == recentIDsMax {
		r.recent[r.IntN(recentIDsMax)] = id
	} else {
		r.recent = append(r.recent, id)
	}
}

// earlier returns any request made so far, which a replica may know only by its result.
func (r *requests) earlier() sent { return pick(r.chance, r.made...) }

// clash returns a new request under an ID that is in use.
func (r *requests) clash() sent {
	id := pick(r.chance, r.recentID(), r.earlier().ID)
	r.reused[id] = true
	delete(r.lastWords.made, id)
	return r.draw(id, hoursContested)
}

// inAnotherName returns an earlier request, with its ID, from another author. That is no retry.
func (r *requests) inAnotherName() sent {
	first := r.writes[r.earlier()]
	for _, w := range append(partsAsSent(first.Write), first.Write) {
		r.reused[w.ID] = true
		delete(r.lastWords.made, w.ID)
	}
	return r.submissionBy(authorOf("rival of "+first.ID), first.Write)
}

// repeats reports whether sub asks just what w does, in the same name. That makes it a retry.
func (r *requests) repeats(sub sent, w *bayou.Write) bool {
	again, first := r.writes[sub], r.writes[submissionOf(w)]
	return again.by.Name == first.by.Name && reflect.DeepEqual(model.Asked(again.Write), model.Asked(first.Write))
}

// submissionOf returns a write without what the accepting replica added to it.
func submissionOf(w *bayou.Write) sent {
	request := requestOf(w)
	request.Copy, request.Urgent, request.Pressing = booking.Copy{}, false, false
	request.Attributes = "" // the simulation's clients send none, so these are a replica's hints
	for i := range request.Steps {
		request.Steps[i].Copy = booking.Copy{}
	}
	places := request.Places()
	for i := range places {
		places[i].At = geo.Point{}
	}
	request.SetPlaces(places)
	return sent{ID: w.ID, Body: request.Encode()}
}

func requestOf(w *bayou.Write) *booking.Request {
	request := new(booking.Request)
	return must(request, request.Decode(w.Body))
}

func (r *requests) fleet() (subs []sent) {
	for n := range fleetSize {
		id := fmt.Sprintf("fleet:%d", n+1)
		subs = append(subs, r.submission(&client.Write{ID: id, PutResource: r.place(resourceID(n), true)}))
	}
	if r.agency {
		subs = append(subs, r.agencyRules()...)
	}
	return subs
}

// place uses sixteenths of a degree, which survive any rounding.
func (r *requests) place(id string, inService bool) *client.Resource {
	return &client.Resource{
		ID: id, Kind: r.misspell("tender"), InService: inService, Tags: pick(r.chance, nil, []string{r.misspell("Type-1")}),
		Lat: 44 + float64(r.IntN(5))/16, Lon: -121 + float64(r.IntN(5))/16,
	}
}

func (r *requests) needs(hours int) []client.Need {
	needs := make([]client.Need, pick(r.chance, 1, 1, 1, 2, 3))
	for i := range needs {
		start := epoch.Add(time.Duration(r.IntN(2*hours)) * time.Hour / 2)
		n := client.Need{Resource: r.misspell(r.resource()), Start: start, End: start.Add(time.Duration(1+r.IntN(3)) * time.Hour)}
		for range r.IntN(3) {
			n.Else = append(n.Else, r.fallback())
		}
		needs[i] = n
	}
	return needs
}

func (r *requests) fallback() client.Fallback {
	switch r.IntN(3) {
	case 0:
		return client.Fallback{Resource: r.misspell(r.resource())}
	case 1:
		return client.Fallback{Kind: r.misspell("tender"), WithinKM: pick(r.chance, 10.0, 50.0), Tags: pick(r.chance, nil, nil, nil, []string{r.misspell("Type-1")})}
	default:
		return client.Fallback{ShiftMinutes: pick[int32](r.chance, -60, 60, 180)}
	}
}

func (r *requests) submission(w *client.Write) sent {
	return r.submissionBy(administrator, w)
}

// submissionBy takes a write that is known to be valid. Like a changed program, it leaves
// the author's rights to the rules.
func (r *requests) submissionBy(by client.Author, w *client.Write) sent {
	sub := r.private(by, w)
	r.made = append(r.made, sub)
	return sub
}

// private is submissionBy for a request that no other crew will send again.
func (r *requests) private(by client.Author, w *client.Write) sent {
	req := must(api.RequestOf(client.Entry{Write: w, By: &by}))
	sub := sent{ID: w.ID, Body: req.Encode()}
	r.writes[sub] = authored{w, by}
	return sub
}
