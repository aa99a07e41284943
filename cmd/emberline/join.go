package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"emberline/internal/enrol"
	"emberline/internal/trust"
)

type joinCmd struct {
	Code string `arg:"" help:"The code from emberline invite; or file:PATH, or - for standard input, which keep it out of the list of processes."`
	newHome
}

func (c *joinCmd) Run(ctx context.Context, h home) error {
	code, err := c.readCode()
	if err != nil {
		return err
	}
	if err := c.check(h); err != nil {
		return err
	}
	id, terms, err := enrol.Join(ctx, code, c.Identity)
	if err != nil {
		return err
	}
	if err := c.furnish(h, id, terms); err != nil {
		return fmt.Errorf("%w; mend that, and run the same command again", err)
	} else if err := enrol.Joined(c.Identity); err != nil {
		fmt.Fprintln(os.Stderr, "emberline: warning:", err)
	}
	role := id.Role
	if trust.Lone(id.Name) == (trust.Subject{Name: id.Name, Role: id.Role, Site: terms.Site}) {
		role = "lone replica"
	}
	fmt.Printf("Joined cluster %s as %s %s, with key %s, in %s.\n", id.Cluster, role, id.Name, id.KeyID(), h)
	if id.Role == trust.Voter {
		fmt.Println("Once started, it catches up as a learner. It votes when that makes the number of voters odd: see `emberline voters`.")
	}
	fmt.Println("Start it with `emberline serve`.")
	return nil
}

func (c *joinCmd) readCode() (enrol.Code, error) {
	var from io.Reader = strings.NewReader(c.Code)
	if path, inFile := strings.CutPrefix(c.Code, "file:"); inFile {
		f, err := os.Open(path)
		if err != nil {
			return enrol.Code{}, err
		}
		defer f.Close()
		from = f
	} else if c.Code == "-" {
		from = os.Stdin
	}
	text, err := io.ReadAll(io.LimitReader(from, enrol.CodeBytesMax+1))
	if err != nil {
		return enrol.Code{}, err
	}
	return enrol.ParseCode(string(text))
}
