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
	exitProblems    = 10
)

// behindAdvice takes the place of a replica's remedy, which speaks of HTTP.
const behindAdvice = "It won't show you less than you have already seen or written, and in a cut-off camp that lasts until the link is back.\n" +
	"To see what it has now, repeat the command with --stale. Only if your writes were lost with their laptop or to a damaged disk, run `emberline reset-session`."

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
	_, coded := errors.AsType[exitError](err)
	switch {
	case coded, errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrConflict):
		return exitError{exitInvalid, err}
	case absent(err):
		return exitError{exitNotFound, err}
	case errors.Is(err, client.ErrDenied):
		return exitError{exitDenied, err}
	case answered && problem.Missing != "":
		return exitError{exitUnavailable, fmt.Errorf("this replica lacks %s. %s", problem.Missing, behindAdvice)}
	case errors.Is(err, client.ErrBehind), errors.Is(err, client.ErrDiskFull):
		return exitError{exitUnavailable, err}
	case unreachable:
		return exitError{exitUnavailable, fmt.Errorf("%w; check that the replica is running, or name another with --url", err)}
	}
	return err
}

// despite words the failure of a request whose write is or may be stored. It leaves out all that
// would say otherwise: a replica's advice to write anew, and the exit code for what is invalid.
func despite(err error, advice string) error {
	code := 1
	if coded, ok := errors.AsType[exitError](withExitCode(err)); ok && coded.code != exitInvalid {
		code = coded.code
	}
	what := withExitCode(err).Error()
	if p, ok := errors.AsType[*client.Problem](err); errors.Is(err, client.ErrDiskFull) {
		what = "the replica's disk is full"
	} else if ok {
		what = fmt.Sprintf("%d %s: %s", p.Status, p.Title, p.Detail)
	}
	return exitError{code, fmt.Errorf("%s\n%s", what, advice)}
}

// unsure is for the failure of a write that it is harmless to make twice.
func unsure(err error) error {
	if !client.MayBeStored(err) {
		return err
	}
	return despite(err, "The write may have been stored. To be sure, repeat the command, which is harmless.")
}
