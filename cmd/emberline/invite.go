package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"emberline/internal/enrol"
	"emberline/internal/node"
	"emberline/internal/trust"
)

type inviteCmd struct {
	Names   []string      `arg:"" optional:"" name:"name" help:"The new replica's name, which no running replica may have. A laptop's becomes NAME@SITE. Lone replicas may be several, or a pattern such as t{001..600}."`
	Role    string        `default:"laptop" enum:"laptop,lone,camp,voter" help:"laptop, lone, camp or voter. A lone replica is a site by itself, as on a truck with its own dish. All but laptops can be invited only where the cluster's authority is kept."`
	From    string        `env:"-" placeholder:"FILE" help:"With --role lone, take the names from this CSV file or list, or from standard input for -."`
	Site    string        `help:"The camp or office that it will be in. Default: this replica's."`
	Replace bool          `env:"-" help:"The name is in use, by a machine that is gone for good. Revoking that one makes this needless. Or tokens have the name, and the machine is to share their bookings."`
	Count   int           `default:"1" env:"-" help:"Enrol this many laptops with the one code. They are named NAME-1, NAME-2 and so on, leaving out names that have been used."`
	Expires time.Duration `default:"15m" help:"How long the code lasts; at most 24h, or 720h for a lone replica."`

	peerAddress `group:"This replica's settings:"`
	Identity    string   `type:"path" placeholder:"DIR" group:"This replica's settings:" help:"Its keys. Default: identity in the home."`
	Join        []string `hidden:""`
	URL         []string `default:"http://127.0.0.1:7400" hidden:""`
}

const namesShownMax = 10

func (c *inviteCmd) Run(ctx context.Context, h home) error {
	id, err := loadIdentity(c.Identity)
	if err != nil {
		return err
	}
	roster, err := node.KeptRoster(c.Identity, id)
	if err != nil {
		return err
	}
	known := sync.OnceValue(func() knownFleet { return c.askFleet(ctx, h) })
	inviter := &enrol.Inviter{Dir: c.Identity, Identity: id, Voters: roster.Names()}
	inviter.Names = func() map[string]bool { return known().live } // if the replica can't be asked, it will judge the code when it is used
	var withdrawn []string
	inviter.Withdrawn = func(name string) { withdrawn = append(withdrawn, name) }
	defer func() {
		if names := sortedSet(withdrawn); len(names) > namesShownMax {
			fmt.Fprintf(os.Stderr, "The earlier codes for %s and %d more no longer work.\n", strings.Join(names[:namesShownMax], ", "), len(names)-namesShownMax)
		} else if len(names) > 0 {
			fmt.Fprintf(os.Stderr, "The earlier codes for %s no longer work.\n", strings.Join(names, ", "))
		}
	}()
	if c.Role == roleLone {
		return c.inviteLone(inviter, known)
	}
	if len(c.Names) != 1 || c.From != "" {
		return exitError{exitInvalid, errors.New("give one name; only --role lone takes several, or --from")}
	}
	name := c.Names[0]
	if c.Site == "" {
		return exitError{exitInvalid, errors.New("give --site, the camp or office that the new replica will be in")}
	}
	if c.Count < 1 {
		return exitError{exitInvalid, errors.New("--count must be at least 1")}
	}
	if c.Role == trust.Laptop {
		name = trust.NameAt(name, c.Site)
	}
	if err := known().checkNoPerson(name, c.Replace); err != nil {
		return exitError{exitInvalid, err}
	}
	if known().loneSites[strings.ToLower(c.Site)] {
		return exitError{exitInvalid, fmt.Errorf("%s is a lone replica, and so a site by itself; let phones and laptops use its API, or choose another --site", c.Site)}
	}
	addr := c.advertised(c.Join)
	offer := enrol.Offer{Subject: trust.Subject{Name: name, Role: c.Role, Site: c.Site}, Replaces: c.Replace, Count: c.Count}
	code, err := inviter.Invite(offer, addr, c.Expires)
	if err != nil {
		return err
	}
	whom := fmt.Sprintf("%s %s in %s, once,", c.Role, name, c.Site)
	if c.Count > 1 {
		whom = fmt.Sprintf("%d laptops in %s, numbered as they come,", c.Count, c.Site)
	}
	fmt.Fprintf(os.Stderr, "This enrols %s within %v. This replica must be serving at %s.\n", whom, c.Expires, addr)
	if _, taken := roster.Named(name); taken {
		fmt.Fprintf(os.Stderr, "It gets no place in the commit group until `emberline voters remove %s` has taken the present one out.\n", name)
	}
	fmt.Fprintln(os.Stderr, "On the new machine, run `emberline join` with:")
	_, err = fmt.Println(code.Text())
	return err
}
