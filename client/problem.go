package client

import (
	"errors"
	"fmt"
	"net/http"
)

// The kinds of Problem, for errors.Is.
var (
	ErrInvalid   = errors.New("invalid request")
	ErrDenied    = errors.New("token missing, wrong, revoked or without the rights")
	ErrNotFound  = errors.New("not found")
	ErrConflict  = errors.New("a different write has this id, or the cluster refuses the change")
	ErrTruncated = errors.New("truncated or archived at this replica")
	ErrBehind    = errors.New("replica can't serve this session yet")
	ErrDiskFull  = errors.New("disk full")
)

// A Problem is a replica's refusal, as an RFC 9457 problem document.
type Problem struct {
	Title   string `json:"title"`
	Status  int    `json:"status"`
	Detail  string `json:"detail"`
	Field   string `json:"field,omitzero" doc:"The JSON path, parameter or header at fault."`
	Remedy  string `json:"remedy,omitzero"`
	Missing string `json:"missing,omitzero" doc:"With 503: what the replica lacks."`
}

func (p *Problem) Error() string {
	text := fmt.Sprintf("%d %s: %s", p.Status, p.Title, p.Detail)
	if p.Remedy != "" {
		text += "; " + p.Remedy
	}
	return text
}

// Unwrap returns the problem's kind, or nil if it is of none.
func (p *Problem) Unwrap() error {
	switch p.Status {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return ErrInvalid
	case http.StatusUnauthorized, http.StatusForbidden:
		return ErrDenied
	case http.StatusNotFound:
		return ErrNotFound
	case http.StatusConflict:
		return ErrConflict
	case http.StatusGone:
		return ErrTruncated
	case http.StatusServiceUnavailable:
		return ErrBehind
	case http.StatusInsufficientStorage:
		return ErrDiskFull
	}
	return nil
}

// refused reports whether err faults the request itself, so that no replica would
// answer it differently.
func refused(err error) bool {
	p, ok := errors.AsType[*Problem](err)
	if !ok || p.Status == http.StatusRequestTimeout || p.Status == http.StatusTooManyRequests {
		return false
	}
	return p.Status < http.StatusInternalServerError
}
