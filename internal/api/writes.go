package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/node"
	"emberline/internal/release"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/trust"
	"emberline/internal/warn"
	"emberline/internal/wire"
)

// A writer serves the routes that accept a client's writes. It only converts: replica.Service.Advance decides the answer.
type writer struct {
	node     *node.Node
	identity *trust.Identity
	tokens   session.Codec
	warner   warner
}

func (wr *writer) postWrite(c *call) (any, error) {
	var sent client.Write
	if err := newBody(c.r.Body).only(&sent); err != nil {
		return nil, err
	}
	w, p := wr.convert(c, &sent)
	if p != nil {
		p.Field = cmp.Or(p.Field, "body")
		return nil, p
	}
	call := wr.callOf(c, []replica.Write{w})
	call.Urgent, call.Waited = c.query.flag(urgentParam), c.query.duration(waitedParam, 0)
	warnings := map[string][]warn.Warning{}
	results, err := wr.submit(c, call, wr.warner.glance(warnings), func(_ int, p *client.Problem) *client.Problem { return p })
	if err != nil {
		return nil, err
	}
	r := &results[0]
	r.Warnings = warningsOf(warnings[r.ID])
	for i, step := range r.Steps {
		r.Steps[i].Warnings = warningsOf(warnings[step.ID])
	}
	return r, nil
}

// smallBatchBytes is a few writes, and a usual one has about writeBytes. A batch of unknown length counts as unknownBatchBytes.
const smallBatchBytes, writeBytes, unknownBatchBytes = 2 << 10, 256, 128 << 10

func (wr *writer) postBatch(c *call) (any, error) {
	length := c.r.ContentLength
	if length < 0 {
		length = unknownBatchBytes
	}
	call := wr.callOf(c, nil)
	end, err := wr.awaitTurn(c, call, int(min((length+writeBytes-1)/writeBytes, client.BatchMax)))
	defer end()
	if err != nil {
		return nil, err
	} else if call.Pass != nil {
		_ = http.NewResponseController(c.w).SetReadDeadline(time.Now().Add(requestTimeout)) // the wait was not the client's fault
	}
	err = newBody(c.r.Body).batch(func(sent *client.Write) *client.Problem {
		w, p := wr.convert(c, sent)
		call.Writes = append(call.Writes, w)
		return p
	})
	if err != nil || len(call.Writes) == 0 {
		return &client.Results{}, cmp.Or(err, c.query.err)
	}
	results, err := wr.submit(c, call, nil, func(i int, p *client.Problem) *client.Problem { return within(element("writes", i), p) })
	if err == nil && len(results) <= client.WarnedBatchMax {
		wr.warner.addTo(c.r.Context(), wr.node, results)
	}
	return &client.Results{Results: results}, err
}

// awaitTurn waits until a voter has room for a batch of about so many writes, unless that is small. The caller must call end.
func (wr *writer) awaitTurn(c *call, call *replica.WriteCall, writes int) (end func(), err error) {
	if writes <= smallBatchBytes/writeBytes {
		return func() {}, nil
	}
	var giveUp func()
	call.Pass, giveUp, err = wr.node.AwaitPass(c.r.Context(), c.caller.Name, writes)
	return func() {
		if !call.Accepted() {
			giveUp()
		}
	}, err
}

// convert checks a write's form and the caller's rights.
func (wr *writer) convert(c *call, sent *client.Write) (w replica.Write, p *client.Problem) {
	if w.ID = sent.ID; w.ID != "" {
		if p := fieldProblem(booking.ValidateID(w.ID)); p != nil {
			return w, p
		}
	}
	ticket, err := opaque.DecodeString(sent.Ticket)
	if w.Ticket = string(ticket); err != nil || w.Ticket != "" && w.ID == "" {
		return w, wrongTicket()
	}
	if w.Request, p = requestOf(sent, wr.identity.Author(c.caller)); p != nil {
		return w, p
	}
	switch needed, field := w.Request.LeastRights(); {
	case w.Request.Op == booking.Upgrade:
		return w, invalid("upgrade", "can't be sent as a write", "POST /v1/upgrade at a voter, which first checks the other voters")
	case w.Request.Op == booking.SwitchHold:
		return w, invalid("switch_hold", "is for the primary alone", "send put_hold, with the when that you want")
	case !w.Request.HasRights():
		return w, forbidden(field, needed)
	case w.Request.Op == booking.Revoke && sent.Revoke.Replica != "":
		return w, wr.refuseIfSeated(w.Request.Revocation.Replica)
	}
	return w, nil
}

// refuseIfSeated keeps a voter's removal before its revocation. Until it is removed it goes on sealing
// commits, and no voter would take those back from a camp if it were then lost.
func (wr *writer) refuseIfSeated(key trust.KeyID) *client.Problem {
	// A stolen server must not save itself from its laptops by telling them that it votes.
	if slices.ContainsFunc(wr.node.Keys(), func(k replica.KeyStatus) bool { return k.ID == key && k.Role != wire.Voter }) {
		return nil
	}
	members := wr.node.Barred().Relayed()
	for _, v := range wr.node.Overview().Voters {
		if v.Standing != replica.Waiting && v.Standing != replica.Removed {
			members = append(members, v.Voter)
		}
	}
	for _, v := range members {
		if v.Key == key {
			return problem(http.StatusConflict, "revoke.replica", v.Name+" is in the commit group", "first run `emberline voters remove "+v.Name+"` at a voter")
		}
	}
	return nil
}

// callOf reads what the request says about all its writes.
func (wr *writer) callOf(c *call, writes []replica.Write) *replica.WriteCall {
	call := &replica.WriteCall{
		Writes: writes, Token: c.bearer, Session: &c.session, Garbled: c.garbled,
		Retry: c.query.flag(retryParam), StaleOK: c.query.staleOK,
	}
	if c.query.wait {
		call.Wait = c.query.timeout
	}
	if token := strings.Join(c.r.Header.Values(client.FirstSessionHeader), ","); token != "" {
		if first, err := wr.tokens.Decode(token); err == nil {
			call.First = &first
		} else { // no token stops a booking
			call.Garbled = true
		}
	}
	return call
}

// submit words a refusal through blame, which says which write it is about.
func (wr *writer) submit(c *call, call *replica.WriteCall, glance node.Glance, blame func(int, *client.Problem) *client.Problem) ([]client.Result, error) {
	if c.query.err != nil {
		return nil, c.query.err
	}
	registers := slices.ContainsFunc(call.Writes, func(w replica.Write) bool {
		return w.Request.Op == booking.PutIncident || w.Request.Op == booking.PutLimit
	})
	answers, err := wr.node.SubmitAndGlance(c.r.Context(), call, glance)
	c.stale, c.stored = call.Stale(), call.Accepted()
	if slices.ContainsFunc(answers, func(r replica.Result) bool { return r.Commit == 0 }) {
		c.session.Owe()
	}
	if registers {
		wr.warner.wake()
	}
	if conflict, ok := errors.AsType[*replica.ConflictError](err); ok && conflict.Foreign {
		return nil, blame(conflict.Index, problem(http.StatusConflict, conflict.Step+"id", "the CLIENT of "+quote(conflict.ID)+" is another name's",
			"give each name a CLIENT of its own; for the command line, run reset-session"))
	} else if ok {
		return nil, blame(conflict.Index, problem(http.StatusConflict, conflict.Step+"id", "a different write has the id "+quote(conflict.ID),
			"give this write a new id; to change a booking, amend it"))
	}
	if early, ok := errors.AsType[*replica.LevelError](err); ok {
		return nil, blame(early.Index, aboveLevel(early.Field, early.Needs, early.InForce))
	}
	if wrong, ok := errors.AsType[*replica.TicketError](err); ok {
		return nil, blame(wrong.Index, wrongTicket())
	}
	if large, ok := errors.AsType[*replica.TooLargeError](err); ok {
		return nil, blame(large.Index, invalid("plan", "is too large, with the ids that its steps are given", "give it a short id, or send it in smaller parts"))
	}
	if foreign, ok := errors.AsType[*replica.NotOwnerError](err); ok {
		return nil, blame(foreign.Index, problem(http.StatusForbidden, foreign.Field,
			quote(foreign.Booking)+" does not belong to "+c.caller.Name, "ask its owner, or a dispatcher"))
	}
	results := make([]client.Result, len(answers))
	for i := range answers {
		results[i] = resultOf(&answers[i])
	}
	return results, err
}

func aboveLevel(field string, needs, inForce release.Level) *client.Problem {
	return problem(http.StatusConflict, field, fmt.Sprintf("needs rules level %d, and level %d is in force here", needs, inForce),
		"an administrator raises it with `emberline upgrade`, once every voter runs this release")
}

func wrongTicket() *client.Problem {
	return invalid("ticket", "was not given for this write", "send it exactly as it came, with the same id and request, or leave it out")
}
