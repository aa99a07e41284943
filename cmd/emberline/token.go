package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"emberline/client"
	"emberline/internal/trust"
)

type tokenCmd struct {
	Name     string        `arg:"" help:"Whom it is for; writes record this. Away from the cluster's authority it becomes NAME@SITE."`
	Rights   string        `default:"crew" enum:"crew,dispatcher,admin" help:"crew (own bookings), dispatcher (any booking, and the fleet) or admin. The last two can be issued only where the cluster's authority is kept."`
	Expires  time.Duration `help:"How long it lasts, as in 720h. Default: for ever."`
	CodeAt   string        `placeholder:"URL" help:"Print a short code and a QR code in place of the token. They sign one phone in at the replica with this address, within five minutes."`
	Identity string        `type:"path" placeholder:"DIR" help:"This replica's keys. Default: identity in the home."`
}

func (c *tokenCmd) Run(ctx context.Context, h home) error {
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
	noteIssued(c.Identity, caller)
	fmt.Fprintf(os.Stderr, "A token for %s, with %s rights. If it is lost: emberline revoke token %s\n", caller.Name, rights, caller.Token.ID)
	if c.CodeAt == "" {
		_, err = fmt.Println(token)
		return err
	}
	code, err := client.New(client.Config{URLs: []string{c.CodeAt}, Token: token, HTTP: h.httpClient()}).NewSignInCode(ctx)
	if err != nil {
		return withExitCode(err)
	}
	if term.IsTerminal(int(os.Stderr.Fd())) {
		fmt.Fprint(os.Stderr, drawQR(code.QR))
	}
	fmt.Fprintf(os.Stderr, "Within %.0f minutes, open %s or type this code into the page at %s\n", code.ExpiresS/60, code.Link, c.CodeAt)
	_, err = fmt.Println(code.Code)
	return err
}

// drawQR draws two rows to a line, black on white whatever the terminal's colours.
func drawQR(rows []string) string {
	const margin = 4
	dark := func(x, y int) int {
		if min(x, y) < 0 || max(x, y) >= len(rows) {
			return 0
		}
		return int(rows[y][x] - '0')
	}
	var picture strings.Builder
	for y := -margin; y < len(rows)+margin; y += 2 {
		picture.WriteString("\x1b[30;107m")
		for x := -margin; x < len(rows)+margin; x++ {
			picture.WriteRune([]rune(" ▀▄█")[dark(x, y)+2*dark(x, y+1)])
		}
		picture.WriteString("\x1b[0m\n")
	}
	return picture.String()
}
