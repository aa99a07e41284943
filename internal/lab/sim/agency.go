package sim

import (
	"cmp"
	"fmt"
	"slices"

	"emberline/client"
	"emberline/internal/lab/model"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// With Options.Agency, clients use what rules level 5 has brought: incidents, attributes, duty limits, a tracker's rights and told.

// agencyRules are what the first client sets up beside the fleet.
func (r *requests) agencyRules() (subs []sent) {
	for i, w := range []*client.Write{{PutLimit: r.limit()}, {PutIncident: r.incident()}} {
		w.ID = fmt.Sprint("rules:", i+1)
		subs = append(subs, r.submission(w))
	}
	return subs
}

func (r *requests) limit() *client.PutLimit {
	l := &client.PutLimit{ID: pick(r.chance, "shift", "day"), Kind: r.misspell("tender"), InHours: pick(r.chance, 4.0, 8, 24)}
	if l.Hours = l.InHours * pick(r.chance, 0.375, 0.5, 0.75); r.oneIn(3) {
		l.Kind, l.Tag = "", r.misspell("Type-1")
	}
	return l
}

func (r *requests) incident() *client.PutIncident {
	at := r.place("", true)
	return &client.PutIncident{Name: pick(r.chance, "E-41", "e-41", "H-7"), Lat: at.Lat, Lon: at.Lon, Priority: int32(r.IntN(3))}
}

// withAgency now and then returns another write, or gives this one a field of that level.
func (r *requests) withAgency(w *client.Write) *client.Write {
	other := &client.Write{ID: w.ID}
	switch n := r.IntN(200); {
	case n < 4:
		other.PutLimit = r.limit()
	case n < 5:
		other.PutLimit = &client.PutLimit{ID: r.limit().ID, Remove: true}
	case n < 10:
		other.PutIncident = r.incident()
	case n < 11:
		other.PutIncident = &client.PutIncident{Name: r.incident().Name, Remove: true}
	case n < 20 && r.hasFleet:
		other.PutResource = r.place(r.resource(), true)
		other.PutResource.Attributes = pick(r.chance, map[string]string{}, map[string]string{"gallons": "900"}, map[string]string{"gallons": "4000", "vendor": "Acme"})
	case w.Book != nil:
		w.Book.Incident = pick(r.chance, w.Book.Incident, r.label())
		w.Book.Override = r.vary(w.Book.Needs, w.Book.Incident != "")
		return w
	case w.Amend != nil && w.Amend.Needs != nil:
		w.Amend.Override = r.vary(w.Amend.Needs, true)
		return w
	default:
		return w
	}
	return other
}

// withChecks has some writes say what their author saw, or leave what it has not changed, as rules level 6 allows.
func (r *requests) withChecks(w *client.Write) *client.Write {
	if len(r.made) == 0 || len(r.made)%2 != 0 {
		return w
	}
	earlier := r.writes[r.made[len(r.made)-1-len(r.made)/2%min(len(r.made), 12)]]
	switch {
	case w.Book != nil && len(w.Book.Divert) > 0:
		w.Book.IfVersions = map[string]string{w.Book.Divert[0]: w.Book.Divert[0]}
	case w.Book != nil && earlier.Book != nil && len(r.made)%3 == 0:
		w.Book.Request, w.Book.Incident = cmp.Or(earlier.Book.Request, earlier.ID), cmp.Or(earlier.Book.Incident, w.Book.Incident)
		w.Book.For, w.Book.IfUnfilled = cmp.Or(earlier.Book.For, earlier.by.Name), (&client.Unfilled{Booking: earlier.ID, Needs: earlier.Book.Needs}).Listed()
	case w.Cancel != nil && len(r.made)%3 == 0:
		w.Cancel.IfVersions = map[string]string{earlier.ID: earlier.ID}
	case w.PutIncident != nil && !w.PutIncident.Remove:
		w.Leave = []string{[...]string{"position", "priority"}[len(r.made)/2%2]}
	case w.PutResource != nil && len(w.PutResource.Attributes) == 1:
		w.PutResource.Attributes["vendor"], w.Leave = "", []string{"attributes"}
	}
	return w
}

// vary gives some searches a condition on attributes, or leaves them only their incident's place. It returns an override, if any.
func (r *requests) vary(needs []client.Need, hasIncident bool) (override string) {
	for i := range needs {
		if n := &needs[i]; len(n.Else) > 0 && n.Else[0].Kind != "" && r.oneIn(3) {
			n.Else[0].Where = pick(r.chance, "", "attrs.gallons >= 2000", `attrs.vendor == ""`)
			if hasIncident && r.oneIn(2) && !slices.ContainsFunc(n.Else, func(f client.Fallback) bool { return f.ShiftMinutes != 0 }) {
				n.Resource = ""
			}
		}
	}
	if r.oneIn(12) {
		return "lives at risk"
	}
	return ""
}

// track returns a tracker's write, which is mostly a move. The rules must reject any other.
func (r *requests) track(id string) sent {
	to := r.place(r.resource(), true)
	w := &client.Write{ID: "tracker-" + id, Move: &client.Move{Resource: to.ID, Lat: to.Lat, Lon: to.Lon, At: r.sighting()}}
	if r.oneIn(4) {
		w.Move, w.PutResource = nil, to
	}
	return r.private(client.Author{Name: "tracker", Rights: "track", Issued: epoch}, w)
}

// radio has a dispatcher who has just read an owner's list tell the owner of some changes. The model holds the
// list to those marks as to any other answer. Every second one is a dispatcher who also edits bookings.
func (o *owner) radio() {
	w := o.world
	c := pick(w.chance, w.clients...)
	if len(o.unseen) == 0 || c.owner != nil || c.unsure != nil || w.quiet {
		return
	}
	o.radioed++
	told := o.unseen[:1+w.IntN(min(len(o.unseen), 4))]
	write, by := &client.Write{ID: fmt.Sprintf("radio-%s:%d", o.name, o.radioed), Told: new(client.Told)}, client.Author{Name: [...]string{"radio", "desk"}[o.radioed%2], Rights: "dispatcher", Issued: epoch}
	for _, change := range told {
		write.Told.Marks = append(write.Told.Marks, change.Mark)
	}
	w.ledger.model.NoteSeen(write.ID, by.Name, slices.Clone(told), o.readIn)
	c.unsure = []sent{w.requests.private(by, write)}
}

// checkTellings runs once all has settled. A change may count as told only if the model has a told of it as it stands.
func (p *process) checkTellings() {
	l, tables := p.world.ledger, p.log().Tables()
	all := allChanges(tables, state.Filter{Window: allTime})
	untold := len(all)
	for _, c := range all {
		if c.Told == nil {
			continue
		}
		untold--
		p.world.tally["changes that count as told"]++
		if c.Kind != schema.Archived && !l.model.WasTold(model.Party{Booking: c.Booking, Name: c.Owner}) {
			p.violate("P9", "has %+v as told, and no dispatcher has told of it as it stands%s", c, l.storyOf(c.Booking))
		}
	}
	if got := len(allChanges(tables, state.Filter{Window: allTime, Untold: true})); got != untold {
		p.violate("P9", "lists %d changes as not told, where %d are", got, untold)
	}
}
