package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"emberline/internal/trust"
)

type tokenCmd struct {
	Name     string        `arg:"" help:"Whom it is for; writes record this. Away from the cluster's authority it becomes NAME@SITE."`
	Rights   string        `default:"crew" enum:"crew,dispatcher,admin" help:"crew (own bookings), dispatcher (any booking, and the fleet) or admin. The last two can be issued only where the cluster's authority is kept."`
	Expires  time.Duration `help:"How long it lasts, as in 720h. Default: for ever."`
	Identity string        `type:"path" placeholder:"DIR" help:"This replica's keys. Default: identity in the home."`
}

func (c *tokenCmd) Run() error {
	if c.Expires < 0 {
		return errors.New("--expires must not be negative")
	}
	id, err := loadIdentity(c.Identity)
	if err != nil {
		return err
	}
	authority, err := id.Authority(c.Identity)
	if err != nil {
		return err
	}
	rights, err := trust.ParseRights(c.Rights)
	if err != nil {
		return err
	}
	var expires time.Time
	if c.Expires > 0 {
		expires = time.Now().Add(c.Expires)
	}
	token, err := authority.Token(authority.Qualify(c.Name), rights, expires)
	if err != nil {
		return err
	}
	caller, err := id.Verify(token)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "A %s token for %s. If it is lost: emberline revoke token %s\n", rights, caller.Name, caller.Token.ID)
	fmt.Println(token)
	return nil
}
