package api

import (
	"cmp"
	"crypto/rand"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/replica"
)

// newIDPrefix starts the ids that one run of a server assigns. They have the form
// CLIENT:COUNTER, which is cheap on the wire, and 60 random bits keep runs apart.
func newIDPrefix() string { return "auto." + strings.ToLower(rand.Text()[:12]) + ":" }

func (s *Server) postWrite(c *call) (any, error) {
	var w client.Write
	if err := newBody(c.r.Body).only(&w); err != nil {
		return nil, err
	}
	sub, p := s.submissionOf(c, &w)
	if p != nil {
		p.Field = cmp.Or(p.Field, "body")
		return nil, p
	}
	subs := []replica.Submission{sub}
	if _, p := s.checkOwner(c, subs); p != nil {
		return nil, p
	}
	results, err := s.submit(c, subs)
	if conflict, ok := errors.AsType[*replica.ConflictError](err); ok {
		return nil, idTaken(conflict)
	}
	if err != nil {
		return nil, err
	}
	return &results[0], nil
}

func (s *Server) postBatch(c *call) (any, error) {
	var subs []replica.Submission
	err := newBody(c.r.Body).batch(func(w *client.Write) *client.Problem {
		sub, p := s.submissionOf(c, w)
		subs = append(subs, sub)
		return p
	})
	if err != nil || len(subs) == 0 {
		return &client.Results{}, err
	}
	if i, p := s.checkOwner(c, subs); p != nil {
		return nil, within(element("writes", i), p)
	}
	results, err := s.submit(c, subs)
	if conflict, ok := errors.AsType[*replica.ConflictError](err); ok {
		return nil, within(element("writes", conflict.Index), idTaken(conflict))
	}
	return &client.Results{Results: results}, err
}

func idTaken(conflict *replica.ConflictError) *client.Problem {
	return problem(http.StatusConflict, "id", "a different write has the id "+quote(conflict.ID),
		"give this write a new id; to change a booking, amend it")
}

func (s *Server) submissionOf(c *call, w *client.Write) (replica.Submission, *client.Problem) {
	if w.ID == "" {
		w.ID = s.idPrefix + strconv.FormatUint(s.assigned.Add(1), 10)
	} else if p := fieldProblem(booking.ValidateID(w.ID)); p != nil {
		return replica.Submission{}, p
	}
	request, p := requestOf(w, s.Identity.Author(c.caller))
	if p != nil {
		return replica.Submission{}, p
	}
	if needed := request.Op.Needs(); c.caller.Rights < needed {
		return replica.Submission{}, forbidden(request.Op.String(), needed)
	}
	return replica.Submission{ID: w.ID, Body: request.Encode(), Token: c.token}, nil
}

func (s *Server) submit(c *call, subs []replica.Submission) ([]client.Result, error) {
	var patience time.Duration
	if c.query.wait {
		patience = c.query.timeout
	}
	accepted, err := s.Node.Submit(c.r.Context(), &c.session, subs, patience)
	if err != nil {
		return nil, err
	}
	results := make([]client.Result, len(accepted))
	for i := range accepted {
		results[i] = resultOf(&accepted[i])
	}
	return results, nil
}

func (s *Server) getWrite(c *call) (any, error) {
	ctx, cancel := c.patience()
	defer cancel()
	id := c.r.PathValue("id")
	if c.query.wait {
		_ = s.Node.AwaitCommit(ctx, id) // failing that, the answer is the result as it stands
	}
	record, err := s.Node.Result(ctx, &c.session, c.query.view, id)
	if errors.Is(err, replica.ErrUnknown) {
		return nil, notFound("write", id)
	}
	return new(resultOf(&record.Result)), err
}
