package main

import (
	"context"
	"errors"
	"fmt"

	"emberline/internal/audit"
)

type auditCmd struct {
	jsonFlag
	clientFlags
}

func (c *auditCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		status, err := d.Status(ctx)
		if err != nil {
			return err
		}
		bar := newProgress("Auditing", int(status.Commit))
		report, err := audit.Run(ctx, d.Client, status.Commit, func() { bar.Add(1) })
		bar.Finish()
		if err != nil {
			return err
		}
		err = c.print(d, report,
			[]string{fmt.Sprint(report.Commits), "commits at " + status.Replica},
			[]string{fmt.Sprint(report.Executed), "executed again, and gave the recorded result"},
			[]string{fmt.Sprint(report.Unreadable), "malformed or of a later release, and rightly changed nothing"},
			[]string{fmt.Sprint(report.Earlier), "made by a release with other rules for them; their effects were applied, and not decided again"},
			[]string{fmt.Sprint(report.Fitted), "not executed; the result is one that the write asked for"},
			[]string{fmt.Sprint(report.Truncated), "truncated; only the order and the ids were checked"})
		switch {
		case report.Mismatch != "":
			return exitError{exitMismatch, errors.New(report.Mismatch)}
		case !report.Complete():
			return exitError{exitPartial, errors.New("no fault was found, but the audit is partial: the state can't be rebuilt " +
				"without the writes, which only voters keep; audit a voter whose --keep-log covers the whole log")}
		}
		return err
	})
}
