package api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/trust"
)

var siteParam = param{name: "site", schema: text, doc: "give the name of a site, or leave it out for all"}

func (rd *reader) holdRoutes() []route {
	return []route{{
		method: http.MethodGet, path: "/v1/holds", rights: trust.Read, serve: rd.listHolds,
		name: "list-holds", summary: "The resources that are set aside for sites, by id",
		params: reading(siteParam, afterParam, limitParam), answer: client.HoldsPage{},
	}, {
		method: http.MethodGet, path: "/v1/resources/{id}/service-windows", rights: trust.Read, serve: rd.listServiceWindows,
		name: "list-service-windows", summary: "The times for which a resource is out of service, by start",
		params: reading(idParam, fromParam, toParam), answer: client.ServiceWindows{}, problems: []int{http.StatusNotFound},
	}}
}

func (rd *reader) listHolds(c *call) (any, error) {
	site, after, limit := c.query.text(siteParam), c.query.text(afterParam), c.query.limit()
	var holds []*state.Hold
	err := rd.read(c, func(view state.Reader) { holds = view.Holds() })
	holds, more := cut(slices.DeleteFunc(holds, func(h *state.Hold) bool { return h.ID <= after || site != "" && h.Site != site }), limit)
	var page client.HoldsPage
	for _, h := range holds {
		hold := client.Hold{
			PutHold: *holdAsSent(&h.HoldTerms), InForce: h.InForce, State: stateOf(h.Tentative),
			Version: h.Version, By: h.By, Note: h.Note, DivertedBy: h.Yields,
		}
		if !h.Tentative {
			hold.Opened = h.Opened
		}
		page.Holds = append(page.Holds, hold)
	}
	if more {
		page.Next = holds[limit-1].ID
	}
	return &page, err
}

func (rd *reader) listServiceWindows(c *call) (any, error) {
	id, window := c.r.PathValue("id"), c.query.window(fromParam, toParam)
	var list client.ServiceWindows
	var found bool
	err := rd.read(c, func(view state.Reader) {
		id := c.query.resource(view, idParam, id)
		_, _, found = view.Resource(id)
		list.Windows = serviceWindowsOf(view, id, window)
	})
	if err == nil && !found {
		return nil, notFound("resource", id)
	}
	return &list, err
}

func serviceWindowsOf(view state.Reader, resource string, during schema.Window) (list []client.ServiceWindow) {
	for _, w := range view.ServiceWindows(resource) {
		if w.Overlaps(during) {
			list = append(list, client.ServiceWindow{ID: w.ID, Start: w.Start.Time(), End: w.End.Time(), State: stateOf(w.Tentative), By: w.By, Note: w.Note})
		}
	}
	slices.SortStableFunc(list, func(a, b client.ServiceWindow) int { return a.Start.Compare(b.Start) })
	return list
}

func holdOf(op *client.PutHold) (h *schema.HoldTerms, p *client.Problem) {
	if h = (&schema.HoldTerms{ID: op.ID}); len(op.Resources) == 0 {
		if op.Resources == nil {
			return h, invalid("resources", "is missing", "list the resources to hold, or give an empty list to end the hold")
		}
		return h, checkIdleTerms(op)
	}
	if op.When != client.Always && op.When != client.CutOff {
		return h, invalid("when", "is missing or unknown", "give always or cut_off")
	}
	h.Site, h.Resources, h.Always = op.Site, op.Resources, op.When == client.Always
	h.Window, p = windowOf(op.Start, op.End)
	return h, p
}

// checkIdleTerms checks the terms that come with the end of a hold. They mean nothing, but the
// OpenAPI document gives each a form.
func checkIdleTerms(op *client.PutHold) *client.Problem {
	if op.When != "" && op.When != client.Always && op.When != client.CutOff {
		return invalid("when", "is unknown", "give always or cut_off, or leave it out")
	}
	if len(op.Site) > booking.NameMax || strings.ContainsFunc(op.Site, unicode.IsControl) {
		return invalid("site", "is not the name of a site", "leave it out")
	}
	anyMinute := time.Unix(0, 0)
	_, p := windowOf(cmp.Or(op.Start, anyMinute), cmp.Or(op.End, anyMinute))
	return p
}

func holdAsSent(h *schema.HoldTerms) *client.PutHold {
	if len(h.Resources) == 0 {
		return client.EndHold(h.ID)
	}
	op := &client.PutHold{ID: h.ID, Site: h.Site, Resources: h.Resources, Start: h.Start.Time(), End: h.End.Time(), When: client.CutOff}
	if h.Always {
		op.When = client.Always
	}
	return op
}

func windowOf(start, end time.Time) (w schema.Window, p *client.Problem) {
	var first, second *client.Problem
	w.Start, first = minuteOf("start", start)
	w.End, second = minuteOf("end", end)
	return w, cmp.Or(first, second)
}

// available reports whether a resource that is free is not kept from the site.
func available(view state.Reader, site string, w schema.Window) func(*schema.Resource, geo.Distance) bool {
	return func(r *schema.Resource, _ geo.Distance) bool {
		return w.Start >= view.Season().Before && !booking.KeptFrom(view, site, schema.Slot{Resource: r.ID, Window: w})
	}
}

// HoldEffectsAsSent returns the switch of a hold that is among some effects, and the keepers that they change.
func HoldEffectsAsSent(effects []schema.Effect) (switched *client.SwitchHold, keepers []client.Keeper) {
	for i := range effects {
		switch e := &effects[i]; e.Kind {
		case schema.SwitchHold:
			switched = &client.SwitchHold{ID: e.Of, InForce: e.InForce}
		case schema.KeepHold:
			in := schema.ReadRow(e.Note)
			for _, k := range in.Keepers(schema.KeepersMax) {
				keepers = append(keepers, keeperAsSent(k))
			}
		}
	}
	return switched, keepers
}

func keeperAsSent(k schema.Keeper) client.Keeper {
	by := authorAsSent(schema.Author{Via: k.Key})
	return client.Keeper{
		Name: k.Name, Replica: by.Replica, ReplicaIssuer: by.ReplicaIssuer,
		Server: k.Server, Back: k.Back, Answered: k.Duty == schema.HasAnswered, Left: k.Duty == schema.HasLeft,
	}
}

// KeepingAsSent spells out what a write says of keepers, if anything.
func KeepingAsSent(k *booking.Keeping) *client.Keeping {
	if k == nil {
		return nil
	}
	sent := &client.Keeping{Server: k.Server, Asked: k.Asked}
	for _, named := range k.Named {
		sent.Named = append(sent.Named, keeperAsSent(schema.Keeper{Name: named.Name, Key: named.Key}))
	}
	for _, p := range k.After {
		sent.After = append(sent.After, positionOf(bayou.Name{Stream: bayou.Stream(p.Stream), Seq: p.Seq}))
	}
	return sent
}

// keepingOf is the inverse of KeepingAsSent.
func keepingOf(e *client.Entry) (*booking.Keeping, error) {
	k := &booking.Keeping{Server: e.Keeping.Server, Asked: e.Keeping.Asked}
	for act := booking.Join; act <= booking.Leave; act++ {
		if op := e.Write.SwitchHold; op != nil && op.Act == act.String() {
			k.Act = act
		}
	}
	for _, named := range e.Keeping.Named {
		by, err := authorOf(client.Author{Rights: trust.Crew.String(), Replica: named.Replica, ReplicaIssuer: named.ReplicaIssuer})
		if err != nil {
			return nil, err
		}
		k.Named = append(k.Named, schema.Keeper{Name: named.Name, Key: by.Via})
	}
	for _, p := range e.Keeping.After {
		name, err := NameOf(p)
		if err != nil {
			return nil, err
		}
		k.After = append(k.After, schema.Position{Stream: uint64(name.Stream), Seq: name.Seq})
	}
	return k, nil
}
