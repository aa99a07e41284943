package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"emberline/client"
)

type votersCmd struct {
	List   votersListCmd   `cmd:"" default:"withargs" help:"List the commit group."`
	Add    votersAddCmd    `cmd:"" help:"Give a learner its vote now. Otherwise it gets it when that makes the number of voters odd."`
	Remove votersRemoveCmd `cmd:"" help:"Take a voter or learner out for good. Its machine can never vote again."`
	Force  votersForceCmd  `cmd:"" help:"Elect a primary after a restore, or without the camps. You give your word that no voter out of reach is running."`
}

// groupFlags are those of the commands that end by listing the commit group.
type groupFlags struct {
	jsonFlag
	clientFlags
}

func (f *groupFlags) show(h home, ask func(*desk) (client.Voters, error)) error {
	return f.at(h, func(d *desk) error {
		group, err := ask(d)
		if err != nil {
			return err
		}
		rows := [][]string{{"NAME", "STANDING", "SITE", "KEY", "COMMIT", ""}}
		for _, v := range group.Voters {
			commit := "no link"
			if v.Linked {
				commit = fmt.Sprint(v.Commit)
			}
			if v.Absent {
				v.Why = "absent, until it has caught up"
			}
			rows = append(rows, []string{v.Name, v.Standing, v.Site, v.Key, commit, v.Why})
		}
		if err := f.print(d, group, rows...); err != nil || f.JSON || group.AtRisk == "" {
			return err
		}
		_, err = fmt.Printf("\nAt risk: %s\n", group.AtRisk)
		return err
	})
}

type changeFlags struct {
	Timeout time.Duration `default:"30s" help:"How long to wait for the change."`
	groupFlags
}

type votersListCmd struct{ groupFlags }

func (c *votersListCmd) Run(ctx context.Context, h home) error {
	return c.show(h, func(d *desk) (client.Voters, error) { return d.Voters(ctx) })
}

type votersAddCmd struct {
	Voter string `arg:"" help:"The learner's name."`
	changeFlags
}

func (c *votersAddCmd) Run(ctx context.Context, h home) error {
	return c.show(h, func(d *desk) (client.Voters, error) { return d.AddVoter(ctx, c.Voter, client.Timeout(c.Timeout)) })
}

type votersRemoveCmd struct {
	Voters []string `arg:"" name:"voter" help:"The member's name, or its key if an earlier voter had that name. With --lost, name all the lost voters."`
	Lost   bool     `help:"Give your word that it will never come back, and remove it even if there is no primary. If a remaining voter was restored from a copy, final results can be lost."`
	changeFlags
}

func (c *votersRemoveCmd) Run(ctx context.Context, h home) error {
	if !c.Lost && len(c.Voters) > 1 {
		return exitError{exitInvalid, errors.New("remove one member at a time; only --lost takes several")}
	}
	return c.show(h, func(d *desk) (client.Voters, error) {
		if c.Lost {
			return d.RemoveLostVoters(ctx, c.Voters, client.Timeout(c.Timeout))
		}
		return d.RemoveVoter(ctx, c.Voters[0], client.Timeout(c.Timeout))
	})
}

type votersForceCmd struct {
	GiveUp []string `placeholder:"SITE" help:"Lose the final results that only these sites hold. Every site that is not heard must be named; the refusal lists them. all:lone stands for all the lone replicas among them, and all:laptops for the laptops that are off."`
	changeFlags
}

func (c *votersForceCmd) Run(ctx context.Context, h home) error {
	return c.show(h, func(d *desk) (client.Voters, error) {
		return d.ForceElection(ctx, client.GiveUp(c.GiveUp...), client.Timeout(c.Timeout))
	})
}
