package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"emberline/internal/enrol"
	"emberline/internal/trust"
)

type initCmd struct {
	Name   string   `help:"This voter's name. Default: the first of --voters, or voter-1."`
	Site   string   `default:"office-1" help:"The office that it is in."`
	Voters []string `placeholder:"NAME" help:"All voters of the commit group, this one too; three or five. They can't be changed later. Default: this one alone."`
	newHome
}

func (c *initCmd) Run(h home) error {
	if len(c.Voters) == 0 {
		c.Voters = []string{cmp.Or(c.Name, "voter-1")}
	}
	c.Name = cmp.Or(c.Name, c.Voters[0])
	authority, err := trust.NewAuthority()
	if err != nil {
		return err
	}
	if err := cmp.Or(c.checkVoters(authority), c.check(h)); err != nil {
		return err
	}
	id, err := authority.EnrolAt(trust.Subject{Name: c.Name, Role: trust.Voter, Site: c.Site})
	if err != nil {
		return err
	}
	token, err := authority.Token("admin", trust.Admin, time.Time{})
	if err != nil {
		return err
	}
	if _, err := trust.LoadAuthority(c.Identity); err == nil {
		return fmt.Errorf("%s holds a cluster's authority, which a new cluster would replace; move it away first", c.Identity)
	}
	inviter := enrol.Inviter{Dir: c.Identity, Identity: id, Voters: c.Voters}
	if err := errors.Join(authority.Save(c.Identity), inviter.ReserveSeats()); err != nil {
		return err
	}
	if err := c.settle(h, id, enrol.Terms{Site: c.Site, Token: token, Voters: c.Voters, Founder: true}); err != nil {
		return err
	}

	fmt.Printf("Made cluster %s, with this machine as voter %s, in %s.\n", id.Cluster, id.Name, h)
	fmt.Printf("Keep a copy of %s somewhere safe: its authority alone can enrol servers.\n", c.Identity)
	fmt.Println("Start it with `emberline serve`.")
	if others := slices.DeleteFunc(c.Voters, func(name string) bool { return name == c.Name }); len(others) > 0 {
		fmt.Printf("Nothing commits until %s have started too. For each: `emberline invite NAME --role voter --site SITE`.\n", strings.Join(others, " and "))
	}
	return nil
}

func (c *initCmd) checkVoters(authority *trust.Authority) error {
	if !slices.Contains(c.Voters, c.Name) {
		return fmt.Errorf("--voters must include this one, %s", c.Name)
	}
	for i, name := range c.Voters {
		if slices.Contains(c.Voters[:i], name) {
			return fmt.Errorf("--voters has %s twice", name)
		}
		if err := authority.MayEnrol(trust.Subject{Name: name, Role: trust.Voter}); err != nil {
			return fmt.Errorf("--voters: %w", err)
		}
	}
	return nil
}
