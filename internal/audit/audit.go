// Package audit checks the results that a replica serves against its writes.
//
// Replicas apply the results that the primary recorded and never run the rules on them, so a
// primary with a fault or other rules would go unnoticed. An audit runs this program's rules
// over the log from its start and compares, first each result and then the bookings that they leave. A result
// that no earlier release can have made is compared whole, with its notices and requests.
// A commit for which another release had other rules is not decided again: the log gives its effects, and those are applied.
//
// That takes every write, and only voters keep them. /v1/results doesn't say which resource was put
// or which booking was amended or cancelled, so no state can be rebuilt across truncated writes.
// From the first of those on, an audit checks only what needs no state, and its report says
// how far each kind of check went.
package audit

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"emberline/client"
	"emberline/internal/release"
)

const pageSize = 10_000

// A Report says how each commit was checked. The five counts add up to Commits, unless a
// Mismatch ended the audit.
type Report struct {
	Commits uint64 `json:"commits"`
	// Executed writes gave their recorded results when they were run again.
	Executed uint64 `json:"executed"`
	// Unreadable writes changed nothing, which is all that the rules allow such a write.
	Unreadable uint64 `json:"unreadable"`
	// Earlier commits were made by a release whose rules for them differ. Their effects could be applied, and are taken as they are.
	Earlier uint64 `json:"earlier"`
	// Fitted writes have results that they could have had in some state.
	Fitted uint64 `json:"fitted"`
	// Truncated writes are gone. Their results are in order, and their ids took effect once.
	Truncated uint64 `json:"truncated"`
	Mismatch  string `json:"mismatch,omitzero"`
}

// Complete reports whether every commit that can be was executed again.
func (r Report) Complete() bool { return r.Executed+r.Unreadable+r.Earlier == r.Commits }

// Run audits a replica's log up to a commit, and calls step after each entry. An error means
// that the log couldn't be read; what is wrong with it is in the report.
func Run(ctx context.Context, c *client.Client, upTo uint64, step func()) (Report, error) {
	report, check := Report{Commits: upTo}, newChecker()
	status, err := c.Status(ctx)
	if err != nil {
		return report, err
	}
	if status.Level > uint8(release.LevelMax) {
		return report, fmt.Errorf("upgrade needed: the cluster is at rules level %d, and release %s can audit only level %d", status.Level, release.Name, release.LevelMax)
	}
	check.rules.FirstLevel, check.archived = release.Level(status.FirstLevel), status.ArchivedBefore
	for entry, err := range entries(ctx, c, upTo) {
		if err != nil {
			return report, err
		}
		if err := check.next(entry, &report); errors.Is(err, errNoRow) {
			return report, err
		} else if err != nil {
			report.Mismatch = fmt.Sprintf("commit %d, %s: %v", entry.Commit, entry.Result.ID, err)
			break
		}
		step()
	}
	if report.Mismatch == "" && report.Complete() {
		report.Mismatch, err = check.compareBookings(ctx, c)
	}
	return report, err
}

// entries yields the log with its writes wherever the replica still has them, which may
// change while it is being read.
func entries(ctx context.Context, c *client.Client, upTo uint64) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		var read uint64
		stopped := false
		pass := func(list iter.Seq2[client.Entry, error], end uint64) error {
			for entry, err := range list {
				if err != nil {
					return err
				}
				read++
				if stopped = !yield(entry, nil); stopped || read >= end {
					return nil
				}
			}
			return fmt.Errorf("the log ends at commit %d, before %d", read, end)
		}
		for read < upTo && !stopped {
			err := pass(c.Log(ctx, read, client.PageSize(pageSize), client.WithRows()), upTo)
			if errors.Is(err, client.ErrTruncated) {
				var status client.Status
				if status, err = c.Status(ctx); err == nil {
					err = pass(c.Results(ctx, read, client.PageSize(pageSize), client.WithRows()), min(status.Truncated, upTo))
				}
			}
			if err != nil {
				yield(client.Entry{}, err)
				return
			}
		}
	}
}
