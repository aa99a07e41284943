package drive

import (
	"fmt"
	"slices"
	"time"

	"check/record"
)

// This file has the load of spec/agency.md, of told, and of the narrow rights.

// dutyTag is on some tenders, held ones too. Dispatchers add it and take it away.
const dutyTag = "crewed"

var limits = []record.Limit{
	{ID: "flight-day", Kind: "helicopter", Hours: 8, InHours: 24},
	{ID: "flight-week", Kind: "helicopter", Hours: 26, InHours: 96},
	{ID: "crew-shift", Tag: dutyTag, Hours: 6, InHours: 12},
	{ID: "night-rest", Kind: "engine", Hours: 0.75, InHours: 2},
}

// newIncident gives one of the incidents a new place. Its priority is always the same.
func (c *client) newIncident(n int) record.Write {
	return record.Write{ID: c.newID(), PutIncident: &record.Incident{Name: incidents[n], Place: c.place(), Priority: 3 - n}}
}

func (c *client) foundAgency() (writes []record.Write) {
	for _, limit := range append(slices.Clone(limits), record.PilotLimit) {
		writes = append(writes, record.Write{ID: c.newID(), PutLimit: &limit})
	}
	for n := range incidents {
		writes = append(writes, c.newIncident(n))
	}
	return writes
}

// warden changes the limits and moves the incidents, at any replica.
func (r *run) warden() {
	c := r.newClient("warden", "admin")
	put := func(w record.Write) {
		c.call(pick(c.dice, r.Replicas), record.Request{Route: record.PostWrite, Writes: []record.Write{w}, StaleOK: true})
	}
	for sleep(r.busy, c.seconds(0.5, 3)) {
		limit := pick(c.dice, limits)
		if c.percent(15) {
			put(record.Write{ID: c.newID(), PutLimit: &record.Limit{ID: limit.ID, Remove: true}})
			sleep(r.busy, c.seconds(0, 1))
		}
		limit.Hours *= pick(c.dice, []float64{1, 1, 2.0 / 3, 4.0 / 3})
		limit.Hours = float64(int(limit.Hours*4+0.5)) / 4
		put(record.Write{ID: c.newID(), PutLimit: &limit})
		put(c.newIncident(c.IntN(len(incidents))))
	}
}

// pilots waits for two camps to be dark. Each then books one unit for five hours of the same day, and asks for four more.
func (r *run) pilots() {
	d := r.diceFor("pilots")
	for day := season.End - 2000*record.Day; sleep(r.busy, d.seconds(0.5, 2)); day += 3 * record.Day {
		dark := r.where(func(at *replica) bool { _, cut := r.cutOff.Load(at.Site); return cut && at.Role == "camp" })
		for n := 0; n < 2 && len(dark) > 1; n++ {
			c, start := r.newVisitor("pilot", "crew"), day+record.Minute(n)*10*record.Hour
			for _, hours := range []record.Minute{5, 4} {
				need := record.Need{Resource: record.Pilot, Window: record.Window{Start: start, End: start + hours*record.Hour}}
				w := record.Write{ID: c.newID(), Book: &record.Book{Wish: record.Wish{Needs: []record.Need{need}, Keep: d.percent(50)}}}
				c.call(dark[n], record.Request{Route: record.PostWrite, Writes: []record.Write{w}})
				start = need.End
			}
		}
	}
}

// fillAll takes the first offers for an incident's requests, in one batch.
func (p *person) fillAll() {
	var writes []record.Write
	for _, offer := range p.read(record.Request{Route: record.GetOffers, Incident: p.incident()}).Offers {
		if offer.Book != nil {
			writes = append(writes, record.Write{ID: p.newID(), Book: offer.Book})
		}
	}
	if len(writes) > 0 {
		p.submit(writes...)
	}
}

// teller tells a crew of some of its changes, and then reads which are left to tell, and which there are.
func (r *run) teller() {
	c := r.newClient("teller", "dispatcher")
	for sleep(r.busy, c.seconds(0, 0.4)) {
		at := pick(c.dice, pick(c.dice, [][]*replica{r.Replicas, r.voters()}))
		list := record.Request{Route: record.GetChanges, ID: pick(c.dice, r.crews[:(len(r.crews)+2)/3]), Final: c.percent(70), Timeout: 200 * time.Millisecond}
		told, read := &record.Seen{}, c.call(at, list)
		if read.Code == 503 && !list.Final && c.percent(10) {
			c.call(at, record.Request{Route: record.PostReset})
		}
		for _, change := range read.Changes {
			if c.percent(30) && len(told.Marks) < 32 {
				told.Marks = append(told.Marks, change.Mark)
			}
		}
		if told.Marks == nil {
			continue
		}
		c.call(at, record.Request{Route: record.PostWrite, Writes: []record.Write{{ID: c.newID(), Told: told}}, Wait: list.Final, Timeout: time.Second})
		for _, list.Route = range []record.Route{record.GetUntold, record.GetChanges} {
			c.call(at, list)
		}
	}
}

// tryRights has tokens of each kind try what they may not do, at any replica. The narrow ones also read, and a tracker moves units.
func (r *run) tryRights() {
	var all []*client
	for _, rights := range []string{"read", "backup", "track", "crew", "dispatcher"} {
		all = append(all, r.newClient("only-"+rights, rights))
	}
	for d := r.diceFor("rights"); sleep(r.busy, d.seconds(0, 0.3)); {
		c, at := pick(d, all), pick(d, r.Replicas)
		unit := pick(d, r.fleet.shared)
		wish := record.Wish{Needs: []record.Need{{Resource: unit.ID, Window: c.window()}}}
		move := record.Write{ID: c.newID(), Move: &record.Move{Resource: unit.ID, Place: d.place()}}
		writes := []record.Write{{ID: c.newID(), PutLimit: &record.Limit{ID: record.PilotLimit.ID, Remove: true}}}
		if c.rights != "dispatcher" {
			overriding := record.Wish{Needs: wish.Needs, Override: "no right to"}
			writes = append(writes, move, c.newIncident(0), record.Write{ID: c.newID(), PutResource: &unit}, record.Write{ID: c.newID(), Book: &record.Book{Wish: overriding}})
		}
		if c.rights != "dispatcher" && c.rights != "crew" {
			writes = append(writes, record.Write{ID: c.newID(), Book: &record.Book{Wish: wish}})
			c.call(at, record.Request{Route: record.GetCalendar, ID: unit.ID, During: c.window(), Final: true, Timeout: 50 * time.Millisecond})
		}
		q := record.Request{Route: record.PostWrite, Writes: []record.Write{pick(d, writes)}, StaleOK: true}
		if c.rights == "track" && q.Writes[0].Move == nil && d.percent(70) {
			q.Writes = append([]record.Write{move}, q.Writes[:d.IntN(2)]...)
			q.Route = record.PostBatch
		}
		if c.call(at, q); c.rights != "backup" && d.percent(20) {
			c.call(at, record.Request{Route: record.GetBackup})
		}
	}
}

func (d dice) attributes() map[string]string {
	attributes := map[string]string{}
	if d.percent(80) {
		attributes["gallons"] = pick(d, []string{"500", "1999.5", "2000", "4000", "4,000", "full"})
	}
	if d.percent(60) {
		attributes["vendor"] = fmt.Sprint("Acme ", d.IntN(2))
	}
	return attributes
}
