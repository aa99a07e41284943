package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/enrol"
	"emberline/internal/node"
	"emberline/internal/trust"
)

type inviteCmd struct {
	Name    string        `arg:"" help:"The new replica's name, which no running replica may have. A laptop's becomes NAME@SITE."`
	Role    string        `default:"laptop" enum:"laptop,camp,voter" help:"laptop, camp or voter. The last two can be invited only where the cluster's authority is kept."`
	Site    string        `help:"The camp or office that it will be in. Default: this replica's."`
	Replace bool          `env:"-" help:"The name is in use, by a machine that is gone for good. Revoking that one makes this needless."`
	Count   int           `default:"1" env:"-" help:"Enrol this many laptops with the one code. They are named NAME-1, NAME-2 and so on, leaving out names that are in use."`
	Expires time.Duration `default:"15m" help:"How long the code lasts; at most 24h."`

	peerAddress `group:"This replica's settings:"`
	Identity    string   `type:"path" placeholder:"DIR" group:"This replica's settings:" help:"Its keys. Default: identity in the home."`
	Join        []string `hidden:""`
	URL         []string `default:"http://127.0.0.1:7400" hidden:""`
}

func (c *inviteCmd) Run(ctx context.Context, h home) error {
	id, err := loadIdentity(c.Identity)
	if err != nil {
		return err
	}
	if c.Site == "" {
		return exitError{exitInvalid, errors.New("give --site, the camp or office that the new replica will be in")}
	}
	if c.Count < 1 {
		return exitError{exitInvalid, errors.New("--count must be at least 1")}
	}
	if c.Role == trust.Laptop {
		c.Name = trust.NameAt(c.Name, c.Site)
	}
	roster, err := node.KeptRoster(c.Identity, id)
	if err != nil {
		return err
	}
	inviter := enrol.Inviter{Dir: c.Identity, Identity: id, Voters: roster.Names()}
	inviter.Live = func(name string) bool { return c.isLive(ctx, h, name) }
	addr := c.advertised(c.Join)
	offer := enrol.Offer{Subject: trust.Subject{Name: c.Name, Role: c.Role, Site: c.Site}, Replaces: c.Replace, Count: c.Count}
	code, err := inviter.Invite(offer, addr, c.Expires)
	if err != nil {
		return err
	}
	whom := fmt.Sprintf("%s %s in %s, once,", c.Role, c.Name, c.Site)
	if c.Count > 1 {
		whom = fmt.Sprintf("%d laptops in %s, numbered as they come,", c.Count, c.Site)
	}
	fmt.Fprintf(os.Stderr, "This enrols %s within %v. This replica must be serving at %s.\n", whom, c.Expires, addr)
	if _, taken := roster.Named(c.Name); taken {
		fmt.Fprintf(os.Stderr, "It gets no place in the commit group until `emberline voters remove %s` has taken the present one out.\n", c.Name)
	}
	fmt.Fprintln(os.Stderr, "On the new machine, run `emberline join` with:")
	_, err = fmt.Println(code.Text())
	return err
}

// isLive asks the running replica. If that can't be asked, it will judge the code when it is used.
func (c *inviteCmd) isLive(ctx context.Context, h home, name string) bool {
	const patience = 2 * time.Second
	d, err := (&clientFlags{URL: c.URL}).open(h)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	keys, _ := d.Keys(ctx)
	return slices.ContainsFunc(keys, func(k client.Key) bool { return k.Name == name && !k.Revoked })
}
