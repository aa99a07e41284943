package api

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

// A writer serves the routes that accept a client's writes.
type writer struct {
	node     *node.Node
	identity *trust.Identity
	tokens   tokenCodec
	ids      seriesByName
}

// An intake is the writes of one request, on their way to the node.
type intake struct {
	batch   bool
	subs    []replica.Submission
	changes []change // only a crew's
	unnamed []int    // the writes that came without an id
}

// blame says which write a problem is about.
func (in *intake) blame(index int, p *client.Problem) *client.Problem {
	if in.batch {
		return within(element("writes", index), p)
	}
	return p
}

func (wr *writer) postWrite(c *call) (any, error) {
	var w client.Write
	if err := newBody(c.r.Body).only(&w); err != nil {
		return nil, err
	}
	var in intake
	if p := wr.take(c, &in, &w); p != nil {
		p.Field = cmp.Or(p.Field, "body")
		return nil, p
	}
	if in.subs[0].Urgent = c.query.flag(urgentParam); c.query.err != nil {
		return nil, c.query.err
	}
	if token := strings.Join(c.r.Header.Values(client.FirstSessionHeader), ","); token != "" {
		if first, err := wr.tokens.decode(token); err == nil { // no token stops a booking
			in.subs[0].First = &first
		}
	}
	results, err := wr.submit(c, &in)
	if err != nil {
		return nil, err
	}
	return &results[0], nil
}

func (wr *writer) postBatch(c *call) (any, error) {
	in := intake{batch: true}
	err := newBody(c.r.Body).batch(func(w *client.Write) *client.Problem { return wr.take(c, &in, w) })
	if err != nil || len(in.subs) == 0 {
		return &client.Results{}, err
	}
	results, err := wr.submit(c, &in)
	return &client.Results{Results: results}, err
}

// take checks a write's form and the caller's rights, and adds it to the intake.
func (wr *writer) take(c *call, in *intake, w *client.Write) *client.Problem {
	if w.ID == "" {
		in.unnamed = append(in.unnamed, len(in.subs))
	} else if p := fieldProblem(booking.ValidateID(w.ID)); p != nil {
		return p
	}
	request, p := requestOf(w, wr.identity.Author(c.caller))
	if p != nil {
		return p
	}
	if request.Op == booking.Upgrade {
		return invalid("upgrade", "can't be sent as a write", "POST /v1/upgrade at a voter, which first checks the other voters")
	}
	if request.Op == booking.SwitchHold {
		return invalid("switch_hold", "is for the primary alone", "send put_hold, with the when that you want")
	}
	if needed, field := request.LeastRights(); c.caller.Rights < needed {
		return forbidden(field, needed)
	}
	if request.Booking != "" && c.caller.Rights < trust.Dispatcher {
		in.changes = append(in.changes, change{index: len(in.subs), op: request.Op, booking: request.Booking})
	}
	in.subs = append(in.subs, replica.Submission{ID: w.ID, Body: request.Encode(), Token: c.bearer, StaleOK: c.query.staleOK})
	return nil
}

func (wr *writer) submit(c *call, in *intake) ([]client.Result, error) {
	retry := c.query.flag(retryParam)
	if c.query.err != nil {
		return nil, c.query.err
	}
	if err := wr.checkOwners(c, in); err != nil {
		return nil, err
	}
	var patience time.Duration
	if c.query.wait {
		patience = c.query.timeout
	}
	sent := c.session.Clone()
	// A write may be answered from a view that catches up with the session only afterwards.
	c.stale = c.query.staleOK && wr.node.Reach().Ready && !serves(wr.node, sent, replica.Tentative)
	for i := range in.subs {
		in.subs[i].Unanswered = retry
		in.subs[i].MayRepeat = retry || c.stale || c.garbled || c.r.Header.Get(client.FirstSessionHeader) != ""
	}
	accepted, err := wr.submitNamed(c, in, patience)
	if conflict, ok := errors.AsType[*replica.ConflictError](err); ok && conflict.Foreign {
		return nil, in.blame(conflict.Index, problem(http.StatusConflict, "id", "the CLIENT of "+quote(conflict.ID)+" is another name's",
			"give each name a CLIENT of its own; for the command line, run reset-session"))
	} else if ok {
		return nil, in.blame(conflict.Index, problem(http.StatusConflict, "id", "a different write has the id "+quote(conflict.ID),
			"give this write a new id; to change a booking, amend it"))
	}
	if err != nil {
		return nil, err
	}
	if c.query.staleOK {
		wr.predict(c, sent, in.subs, accepted)
	}
	results := make([]client.Result, len(accepted))
	for i := range accepted {
		if results[i] = resultOf(&accepted[i]); c.stale {
			results[i].CoveredBy = "" // an earlier copy may have a cover here, but the session may have another copy elsewhere
		}
	}
	return results, nil
}
