package api

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

const problemJSON = "application/problem+json"

// quotedMax is the most bytes of a client's input that a problem repeats.
const quotedMax = 200

func problem(status int, field, fault, remedy string) *client.Problem {
	p := &client.Problem{Title: http.StatusText(status), Status: status, Detail: fault, Field: field, Remedy: remedy}
	if field != "" {
		p.Detail = field + ": " + fault
	}
	return p
}

func invalid(field, fault, remedy string) *client.Problem {
	return problem(http.StatusBadRequest, field, fault, remedy)
}

func forbidden(field string, needed trust.Rights) *client.Problem {
	return problem(http.StatusForbidden, field, "the token lacks the rights", "use a token with the rights of "+needed.String())
}

func notFound(what, id string) *client.Problem {
	return problem(http.StatusNotFound, "id", "no "+what+" "+quote(id)+" in this view",
		"check the id; what was made at another replica may not have arrived yet")
}

// within moves a problem's field under a parent. Paths are built on the way out of a
// failure, so that valid writes don't pay for them.
func within(parent string, p *client.Problem) *client.Problem {
	if p.Field == "" {
		p.Field, p.Detail = parent, parent+": "+p.Detail
	} else {
		p.Field, p.Detail = parent+"."+p.Field, parent+"."+p.Detail
	}
	return p
}

func element(list string, i int) string { return list + "[" + strconv.Itoa(i) + "]" }

func clip(s string) string {
	if len(s) > quotedMax {
		return s[:quotedMax] + "…"
	}
	return s
}

func quote(s string) string { return strconv.Quote(clip(s)) }

// problemOf words an error from the node for the client.
func (s *Server) problemOf(r *http.Request, err error) *client.Problem {
	if p, ok := errors.AsType[*client.Problem](err); ok {
		return p
	}
	if behind, ok := errors.AsType[*replica.BehindError](err); ok {
		p := problem(http.StatusServiceUnavailable, "", "this replica lacks "+behind.Missing,
			"try again, or at another replica, or add stale=ok to see what this one has; if your writes were lost with their laptop or to a damaged disk, POST /v1/session/reset")
		if _, old := errors.AsType[*replica.OldFolderError](err); old {
			p.Remedy = "read at another replica, or let this one reach a peer that has what it lacks; if no replica has, " +
				"stop this one, delete the file `" + node.MarkFile + "` beside its key, and start it again"
		}
		p.Missing = behind.Missing
		return p
	}
	switch {
	case errors.Is(err, replica.ErrTruncated):
		return problem(http.StatusGone, "after", "these writes have been truncated here",
			"start after the commit that /v1/status gives as truncated, or read /v1/results")
	case errors.Is(err, replica.ErrArchived):
		return problem(http.StatusGone, "", "this replica has forgotten the seasons that are archived, and what you ask for may lie there",
			"ask a voter; to follow the log here, start after the commit that /v1/status gives as floor")
	case errors.Is(err, node.ErrBusy):
		return problem(http.StatusServiceUnavailable, "", err.Error(), "try again, or at another replica, or narrow the list")
	case errors.Is(err, replica.ErrDiskFull):
		return problem(http.StatusInsufficientStorage, "", "the disk is full, and nothing was stored",
			"write at another replica, or free some space on this one")
	case !errors.Is(err, context.Canceled):
		s.Log.Error("request failed", "method", r.Method, "path", r.URL.Path, "error", err)
	}
	return problem(http.StatusServiceUnavailable, "", "the replica can't answer: "+err.Error(),
		"try again, or at another replica; a write is safe to repeat under its id")
}
