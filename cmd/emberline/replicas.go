package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/trust"
)

// loneShownMax is how many lone replicas a table has, unless all are asked for.
const loneShownMax = 50

type replicasCmd struct {
	Find     string `arg:"" optional:"" help:"List only those with this in their name or site."`
	Problems bool   `env:"-" help:"List only those that need somebody, and exit with 10 if there are any. Ask a voter."`
	All      bool   `env:"-" help:"List every lone replica, as --json does. Otherwise it is 50, and first those that need somebody."`
	jsonFlag
	clientFlags
}

func (c *replicasCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		status, err := d.Status(ctx)
		if err != nil {
			return err
		}
		var narrow []client.Option
		if c.Find != "" {
			narrow = append(narrow, client.NamedLike(c.Find))
		}
		if status.Lone != nil && !c.All && !c.JSON {
			narrow = append(narrow, client.LoneAtMost(loneShownMax))
		}
		if c.Problems && status.Role != trust.Voter {
			return exitError{exitInvalid, errors.New("only a voter hears of every replica; give --url of one")}
		} else if c.Problems {
			narrow = append(narrow, client.WithProblems())
		}
		list, err := d.Replicas(ctx, narrow...)
		if err != nil {
			return err
		}
		rows := replicaRows(list.Replicas)
		if c.Problems && len(list.Replicas) == 0 {
			rows = [][]string{{"No replica is known to need anybody."}}
		}
		if err := c.print(d, list, rows...); err != nil {
			return err
		}
		if list.LeftOut > 0 {
			fmt.Printf("\n%d more lone replicas are left out; give --all, or a part of a name.\n", list.LeftOut)
		}
		if count := len(list.Replicas) + list.LeftOut; c.Problems && count > 0 {
			return exitError{exitProblems, fmt.Errorf("replicas that need somebody: %d; `emberline status` on each says more", count)}
		}
		return nil
	})
}

func replicaRows(replicas []client.Replica) [][]string {
	rows := [][]string{{"NAME", "SITE", "RELEASE", "HIGHEST LEVEL", "LAST HEARD", "BEHIND", "TENTATIVE", "PROBLEMS"}}
	for _, r := range replicas {
		waiting := fmt.Sprint(r.Tentative)
		if r.Revoked {
			waiting = "revoked"
		} else if r.Retired {
			waiting = "retired"
		} else if r.Tentative > 0 {
			waiting += ", for " + wholeSeconds(r.WaitedS)
		}
		var problems []string
		for _, p := range r.Problems {
			problems = append(problems, p.Text)
		}
		row := []string{r.Name, r.Site, r.Version, fmt.Sprint(r.LevelMax), wholeSeconds(r.SilentS) + " ago", fmt.Sprint(r.Lag), waiting, strings.Join(problems, "; ")}
		if r.Version == "" {
			row = []string{r.Name, r.Site, "unknown", "", "never", "", "", ""}
		}
		rows = append(rows, row)
	}
	return rows
}

func wholeSeconds(s float64) string { return (time.Duration(s) * time.Second).String() }
