package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	"emberline/client"
	"emberline/internal/exchange"
	"emberline/internal/trust"
)

type tokenCmd struct {
	Issue tokenIssueCmd `cmd:"" default:"withargs" help:"Print a new token, or one for each person in a file. The word issue may be left out."`
	List  tokenListCmd  `cmd:"" help:"List the tokens that this machine has issued, and at a voter those that have written. It shows no secret."`
}

type tokenIssueCmd struct {
	Name     string   `arg:"" optional:"" help:"Whom it is for; writes record this. Away from the cluster's authority it becomes NAME@SITE."`
	From     *os.File `env:"-" unshared:"" xor:"many" placeholder:"FILE" predictor:"file" help:"In place of a name: a CSV file with the column name, and perhaps rights and expires. It prints those with a token for each, or none if any row is bad."`
	Out      string   `env:"-" unshared:"" placeholder:"FILE" predictor:"file" help:"With --from: write the tokens to this new file, which only you can read."`
	Rights   string   `default:"crew" help:"crew (own bookings), dispatcher (any booking, and the fleet) or admin; or for a program read, track (also move units) or backup. All but crew can be issued only where the cluster's authority is kept."`
	Expires  string   `placeholder:"WHEN" help:"How long it lasts, as in 30d or 12h, or the day on which it no longer works, as in 2027-11-01. Default: for ever."`
	CodeAt   string   `xor:"many" placeholder:"URL" help:"Print a short code and a QR code in place of the token. They sign one phone in at the replica with this address, within five minutes."`
	Identity string   `type:"path" placeholder:"DIR" help:"This replica's keys. Default: identity in the home."`
}

// issue takes from the flags what a person's row leaves out.
func (c *tokenIssueCmd) issue(authority *trust.Authority, p exchange.Person) (string, error) {
	rights, err := trust.ParseRights(cmp.Or(p.Rights, c.Rights))
	if err != nil {
		return "", err
	}
	zone := time.Local
	if p.Expires = cmp.Or(p.Expires, c.Expires); zoneFault != nil {
		zone = nil
	}
	expires, err := p.Expiry(time.Now(), zone)
	if err != nil {
		return "", err
	}
	return authority.Token(authority.Qualify(p.Name), rights, expires)
}

// issueAll hands out no token that it could not note, since nothing else would list it.
func (c *tokenIssueCmd) issueAll(authority *trust.Authority) error {
	defer c.From.Close()
	if _, err := os.Stat(c.Out); err == nil && !isStandardOutput(c.Out) {
		return invalidIf(fmt.Errorf("--out: %s exists, and may hold tokens that are still needed; name a new file", c.Out))
	}
	var people []exchange.Person
	var ids, tokens []string
	ignored, err := exchange.ReadPeople(c.From, func(p exchange.Person) error {
		token, err := c.issue(authority, p)
		bearer := trust.Claimed(token)
		if p = (exchange.Person{Name: bearer.Name, Rights: bearer.Rights.String()}); !bearer.Expires.IsZero() {
			p.Expires = bearer.Expires.Format(time.RFC3339)
		}
		people, ids, tokens = append(people, p), append(ids, bearer.Token.ID.String()), append(tokens, token)
		return err
	})
	if err != nil {
		return invalidIf(fmt.Errorf("no token was issued from %s:\n%w", c.From.Name(), err))
	}
	tellOfIgnored(c.From.Name(), "name, rights and expires", ignored)
	err = saveFile(c.Out, func(w io.Writer) error {
		if err := trust.NoteIssued(c.Identity, tokens...); err != nil {
			return err
		}
		return exchange.WriteTokens(w, people, ids, tokens)
	})
	if err == nil {
		fmt.Fprintf(os.Stderr, "Issued %d tokens: %s. Give each person only their own.\n", len(tokens), tally(people))
	}
	return err
}

// tellOfIgnored says what a table's reader has passed over.
func tellOfIgnored(file, read string, ignored []string) {
	if len(ignored) > 0 {
		fmt.Fprintf(os.Stderr, "emberline: warning: only %s are read; ignored in %s: %s\n", read, file, strings.Join(ignored, ", "))
	}
}

// tally counts tokens by their rights, and says when they expire.
func tally(people []exchange.Person) string {
	byRights, lasting := map[string]int{}, 0
	var expiries []string
	for _, p := range people {
		if byRights[p.Rights]++; p.Expires == "" {
			lasting++
		} else {
			expiries = append(expiries, p.Expires)
		}
	}
	var counts []string
	for _, rights := range slices.Sorted(maps.Keys(byRights)) {
		counts = append(counts, fmt.Sprint(byRights[rights], " ", rights))
	}
	if len(expiries) > 0 {
		counts = append(counts, "the first expires at "+slices.Min(expiries))
	}
	if lasting > 0 {
		counts = append(counts, fmt.Sprint("and ", lasting, " of them never expire"))
	}
	return strings.Join(counts, ", ")
}

func (c *tokenIssueCmd) Run(ctx context.Context, h home) error {
	if (c.Name == "") == (c.From == nil) || c.Out != "" && c.From == nil {
		return invalidIf(errors.New("give either a name, or --from and perhaps --out"))
	}
	id, err := loadIdentity(c.Identity)
	if err != nil {
		return err
	}
	authority, err := id.Authority(c.Identity)
	if err != nil {
		return err
	} else if c.From != nil {
		return c.issueAll(authority)
	}
	token, err := c.issue(authority, exchange.Person{Name: c.Name})
	if err != nil {
		return invalidIf(err)
	}
	caller, err := id.Verify(token)
	if err != nil {
		return err
	} else if err := trust.NoteIssued(c.Identity, token); err != nil { // a full disk must not keep a crew from its token
		fmt.Fprintln(os.Stderr, "emberline: warning: `emberline token list` will lack this token until it writes:", err)
	}
	fmt.Fprintf(os.Stderr, "A token for %s, with %s rights. If it is lost: emberline revoke token %s\n", caller.Name, caller.Rights, caller.Token.ID)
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
