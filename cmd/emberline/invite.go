package main

import (
	"fmt"
	"os"
	"time"

	"emberline/internal/enrol"
	"emberline/internal/node"
	"emberline/internal/trust"
)

type inviteCmd struct {
	Name    string        `arg:"" help:"The new replica's name, which no running replica may have. A laptop's becomes NAME@SITE."`
	Role    string        `default:"laptop" enum:"laptop,camp,voter" help:"laptop, camp or voter. The last two can be invited only where the cluster's authority is kept."`
	Site    string        `required:"" help:"The camp or office that it will be in. Default: this replica's."`
	Expires time.Duration `default:"15m" help:"How long the code lasts; at most 24h."`

	peerAddress `group:"This replica's settings:"`
	Identity    string   `type:"path" placeholder:"DIR" group:"This replica's settings:" help:"Its keys. Default: identity in the home."`
	Join        []string `hidden:""`
}

func (c *inviteCmd) Run() error {
	id, err := loadIdentity(c.Identity)
	if err != nil {
		return err
	}
	if c.Role == trust.Laptop {
		c.Name = trust.NameAt(c.Name, c.Site)
	}
	roster, err := node.KeptRoster(c.Identity, id)
	if err != nil {
		return err
	}
	inviter := enrol.Inviter{Dir: c.Identity, Identity: id, Voters: roster.Names()}
	addr := c.advertised(c.Join)
	code, err := inviter.Invite(trust.Subject{Name: c.Name, Role: c.Role, Site: c.Site}, addr, c.Expires)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "This enrols %s %s in %s, once, within %v. This replica must be serving at %s.\n", c.Role, c.Name, c.Site, c.Expires, addr)
	if _, taken := roster.Named(c.Name); taken {
		fmt.Fprintf(os.Stderr, "It gets no place in the commit group until `emberline voters remove %s` has taken the present one out.\n", c.Name)
	}
	fmt.Fprintln(os.Stderr, "On the new machine, run `emberline join` with:")
	fmt.Println(code.Text())
	return nil
}
