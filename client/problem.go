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

// ErrNotAcknowledged says that the write which was to acknowledge some changes has been rejected.
var ErrNotAcknowledged = errors.New("the acknowledgement was rejected")

// A Problem is a replica's refusal, as an RFC 9457 problem document.
type Problem struct {
	Title   string `json:"title"`
	Status  int    `json:"status"`
	Detail  string `json:"detail"`
	Field   string `json:"field,omitzero" doc:"The JSON path, parameter or header at fault."`
	Remedy  string `json:"remedy,omitzero"`
	Missing string `json:"missing,omitzero" doc:"With 503: what the replica lacks."`

	afterSilence bool // it answers a write of which an earlier attempt may have been stored
}

func (p *Problem) Error() string {
	if p.afterSilence { // the replica's words and its remedy speak only of the last attempt
		what := p.Detail
		if p.Status == http.StatusInsufficientStorage {
			what = "the disk is full"
		}
		return fmt.Sprintf("%d %s: %s; an earlier attempt may have been stored, so send the write again under its id", p.Status, p.Title, what)
	}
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

// MayBeStored reports whether a write that failed with err may be stored all the same. It may if any
// attempt went unanswered, whatever the answer to the last one was.
func MayBeStored(err error) bool {
	p, ok := errors.AsType[*Problem](err)
	if !ok {
		return err != nil
	}
	return p.afterSilence || p.Status >= http.StatusInternalServerError && p.Status != http.StatusInsufficientStorage
}

// following marks the error of a write's latest attempt, if an earlier one may have been stored.
func following(earlier, err error) error {
	if p, ok := errors.AsType[*Problem](err); ok && MayBeStored(earlier) && !MayBeStored(err) {
		p.afterSilence = true
	}
	return err
}

// Refused reports whether err faults the request itself, so that no replica would
// answer it differently.
func Refused(err error) bool {
	p, ok := errors.AsType[*Problem](err)
	if !ok || p.Status == http.StatusRequestTimeout || p.Status == http.StatusTooManyRequests {
		return false
	}
	return p.Status < http.StatusInternalServerError
}
