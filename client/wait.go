package client

import (
	"errors"
	"slices"
	"time"
)

const (
	// waitPart is the longest wait for a commit that one request asks for. Proxies commonly end a silence of a minute.
	waitPart = 50 * time.Second
	waitMax  = 10 * time.Minute // as at a replica
	// waitSlack allows for the difference between this machine's timers and a replica's.
	waitSlack = 100 * time.Millisecond
)

var (
	errPartOver = errors.New("a part of the wait is over")
	errCutShort = errors.New("the replica has ended the wait early")
)

// A vigil is a call's wait for a final result. Once a replica has said that there is none yet,
// the wait goes on until its time is up, whatever becomes of that replica.
type vigil[T any] struct {
	ends   time.Time // zero until then
	latest *T        // the last result that was not final
	absent error     // the last word that there is no such write
}

// nextPart sets how long r's next attempt asks to wait.
func (v *vigil[T]) nextPart(r *request) time.Duration {
	if !r.query.Has("wait") {
		return r.wait
	}
	part := min(r.wait, waitPart)
	if !v.ends.IsZero() {
		part = min(max(time.Until(v.ends), 0), waitPart).Round(time.Millisecond)
	}
	r.query.Set("timeout", part.String())
	return part
}

// judge returns errPartOver or errCutShort if an attempt has only said that there is no final result yet, and otherwise its error.
func (v *vigil[T]) judge(r *request, began time.Time, part time.Duration, answer T, err error) error {
	switch p, _ := errors.AsType[*Problem](err); {
	case !r.query.Has("wait"):
		return err
	case err == nil && slices.ContainsFunc(resultsIn(answer), isOpen):
		v.latest = &answer
		r.booked = r.booked || slices.ContainsFunc(resultsIn(answer), holdsSlots)
	case errors.Is(err, ErrNotFound) && p.Field == "id":
		v.absent = err
	default:
		return err
	}
	if v.ends.IsZero() {
		v.ends = began.Add(min(r.wait, waitMax))
	}
	if time.Since(began) < part-waitSlack {
		return errCutShort
	}
	return errPartOver
}

func (v *vigil[T]) begun() bool { return !v.ends.IsZero() }
func (v *vigil[T]) over() bool  { return v.begun() && time.Until(v.ends) <= waitSlack }

// outcome is that of a wait that has brought no final result.
func (v *vigil[T]) outcome() (answer T, err error) {
	if v.latest != nil {
		return *v.latest, nil
	}
	return answer, v.absent
}

// resultsIn leaves out those of a report of positions, whose repeat has none.
func resultsIn(answer any) []Result {
	switch a := answer.(type) {
	case Result:
		return []Result{a}
	case Results:
		return a.Results
	}
	return nil
}

// isOpen reports whether waiting may change a result.
func isOpen(r Result) bool { return r.State != Committed && r.Outcome != Conflict }

func holdsSlots(r Result) bool { return r.Outcome == Booked || len(r.Steps) > 0 }
