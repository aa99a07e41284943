package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"emberline/client"
	"emberline/internal/api"
)

type versionCmd struct {
	jsonFlag
	clientFlags
}

// versionPatience keeps the command quick on a machine whose replica is stopped.
const versionPatience = time.Second

func (c *versionCmd) Run(ctx context.Context, h home) error {
	b := api.ThisBuild()
	answer := struct {
		client.Build
		Level uint8 `json:"level,omitzero"`
	}{Build: b}
	inForce := "unknown, as no replica answers"
	if d, err := c.open(h); err == nil {
		ctx, cancel := context.WithTimeout(ctx, versionPatience)
		defer cancel()
		if s, err := d.Status(ctx); err == nil {
			answer.Level, inForce = s.Level, fmt.Sprintf("%d at %s, which runs release %s", s.Level, s.Replica, s.Version)
		}
	}
	return c.print(nil, answer,
		[]string{"Release", b.Version},
		[]string{"Built from", builtFrom()},
		[]string{"Link versions", fmt.Sprintf("%d to %d", b.LinkMin, b.LinkMax)},
		[]string{"Folder format", fmt.Sprint(b.FolderFormat)},
		[]string{"Highest level", fmt.Sprint(b.LevelMax)},
		[]string{"Level in force", inForce})
}

type upgradeCmd struct {
	Level   uint8         `placeholder:"N" help:"The level to raise the cluster to. Default: the highest that the voter supports."`
	Yes     bool          `env:"-" help:"Don't ask."`
	Timeout time.Duration `default:"30s" help:"How long to wait for the commit."`
	clientFlags
}

func (c *upgradeCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		plan, err := d.PlanUpgrade(ctx, c.Level)
		switch {
		case err != nil:
			return err
		case plan.To == plan.Level:
			_, err := fmt.Printf("The cluster is at rules level %d already.\n", plan.Level)
			return err
		case len(plan.Obstacles) > 0:
			return exitError{exitInvalid, fmt.Errorf("level %d is refused, and nothing has changed: %s", plan.To, strings.Join(plan.Obstacles, "; "))}
		}
		fmt.Printf("Every voter supports rules level %d. Once it is in force, no voter can be rolled back.\n", plan.To)
		if len(plan.WouldStop) > 0 {
			fmt.Println("These replicas may miss new writes, or stop showing new commits, until they are upgraded. They would still take bookings.")
			if err := (jsonFlag{}).print(d, nil, replicaRows(plan.WouldStop)...); err != nil {
				return err
			}
		}
		if !c.Yes && !confirm(fmt.Sprintf("Raise the level from %d to %d?", plan.Level, plan.To)) {
			return exitError{exitInvalid, errors.New("nothing has changed; give --yes to go on without being asked")}
		}
		if plan, err = d.Upgrade(ctx, plan.To, true, client.Timeout(c.Timeout)); err != nil {
			return err
		}
		_, err = fmt.Printf("The cluster is now at rules level %d.\n", plan.Level)
		return err
	})
}

// confirm takes the answer to be no where there is nobody to ask.
func confirm(question string) bool {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return false
	}
	fmt.Print(question, " [y/N] ")
	answer, _ := bufio.NewReader(os.Stdin).ReadString('\n') // without a line the answer is no
	answer = strings.ToLower(strings.TrimSpace(answer))
	return answer == "y" || answer == "yes"
}
