package main

import (
	"errors"
	"fmt"

	"emberline/internal/commit/quorum"
	"emberline/internal/enrol"
	"emberline/internal/node"
	"emberline/internal/trust"
)

type initCmd struct {
	Name string `default:"voter-1" help:"This voter's name."`
	Site string `default:"office-1" help:"The office that it is in."`
	newHome
}

func (c *initCmd) Run(h home) error {
	if err := c.check(h); err != nil {
		return err
	}
	if _, err := trust.LoadAuthority(c.Identity); err == nil {
		return fmt.Errorf("%s holds a cluster's authority, which a new cluster would replace; move it away first", c.Identity)
	}
	authority, id, token, err := trust.Found(trust.Subject{Name: c.Name, Role: trust.Voter, Site: c.Site})
	if err != nil {
		return err
	}
	if err := errors.Join(authority.Save(c.Identity), trust.NoteIssued(c.Identity, token)); err != nil {
		return err
	}
	if err := node.Found(c.Data, c.Identity, id, quorum.FirstRoster(node.VoterOf(id))); err != nil {
		return err
	}
	if err := c.furnish(h, id, enrol.Terms{Site: c.Site, Token: token}); err != nil {
		return err
	}

	fmt.Printf("Made cluster %s, with this machine as voter %s, in %s.\n", id.Cluster, id.Name, h)
	fmt.Printf("Keep a copy of %s somewhere safe: its authority alone can enrol servers.\n", c.Identity)
	fmt.Println("Start it with `emberline serve`.")
	fmt.Println("It works alone. To survive the loss of a machine, add two more: `emberline invite NAME --role voter --site SITE`.")
	return nil
}
