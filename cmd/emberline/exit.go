package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"emberline/client"
)

// The exit codes, as docs/cli.md lists them. Any other failure is 1.
const (
	exitInvalid     = 2
	exitRejected    = 3
	exitTentative   = 4
	exitNotFound    = 5
	exitDenied      = 6
	exitUnavailable = 7
	exitMismatch    = 8
	exitPartial     = 9
)

// An exitError ends the program with a code that a script can act on.
type exitError struct {
	code int
	error
}

func (e exitError) ExitCode() int { return e.code }
func (e exitError) Unwrap() error { return e.error }

// withExitCode gives a replica's refusal, or its silence, the code and the next step.
func withExitCode(err error) error {
	_, unreachable := errors.AsType[*url.Error](err)
	problem, answered := errors.AsType[*client.Problem](err)
	switch {
	case errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrConflict):
		return exitError{exitInvalid, err}
	case errors.Is(err, client.ErrNotFound):
		return exitError{exitNotFound, err}
	case errors.Is(err, client.ErrDenied):
		return exitError{exitDenied, err}
	case answered && problem.Missing != "": // its remedy ends with the route that resets a session
		return exitError{exitUnavailable, fmt.Errorf("%w, as `emberline reset-session` does", err)}
	case errors.Is(err, client.ErrBehind), errors.Is(err, client.ErrDiskFull):
		return exitError{exitUnavailable, err}
	case unreachable:
		return exitError{exitUnavailable, fmt.Errorf("%w; check that the replica is running, or name another with --url", err)}
	}
	return err
}
