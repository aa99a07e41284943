package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/trust"
)

type tokenListCmd struct {
	Holder   string `arg:"" name:"name" optional:"" help:"Only the tokens of this name, at any site."`
	Good     bool   `env:"-" help:"Leave out those that are revoked or have expired."`
	Commits  uint64 `env:"-" default:"200000" help:"How many of a voter's latest commits to search for tokens that have written, or 0 for all. Default: ${default}."`
	Identity string `type:"path" placeholder:"DIR" help:"This replica's keys. Default: identity in the home."`
	jsonFlag
	clientFlags
}

// A knownToken is what can be said of a token without its secret.
type knownToken struct {
	ID        string    `json:"id"`
	Name      string    `json:"name"`
	Rights    string    `json:"rights,omitzero"`
	Issuer    string    `json:"issuer"` // a machine's name or key, or "authority"
	Issued    time.Time `json:"issued,omitzero"`
	Expires   time.Time `json:"expires,omitzero"`
	Lasting   bool      `json:"never_expires,omitzero"` // only its issuer knows this, or the expiry
	LastWrite time.Time `json:"last_write,omitzero"`
	Standing  string    `json:"standing"`

	issuerKey string
}

const (
	tokenGood    = "good"
	tokenExpired = "expired"
	tokenRevoked = "revoked"
	tokenUnknown = "unknown" // its name has been revoked, and nothing says whether it was issued before that
)

func (t knownToken) mayWork() bool { return t.Standing == tokenGood || t.Standing == tokenUnknown }

func (c *tokenListCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		known, err := knownAt(ctx, d, c.Identity, c.Commits)
		if err != nil {
			return err
		}
		revoked, err := revokedAt(ctx, d)
		if err != nil {
			return err
		}
		tokens := slices.DeleteFunc(known.listTokens(revoked), func(t knownToken) bool {
			return c.Holder != "" && !resembles(t.Name, c.Holder) || c.Good && !t.mayWork()
		})
		defer known.tellOfUnseen()
		return c.print(d, tokens, tokenRows(tokens)...)
	})
}

func tokenRows(tokens []knownToken) [][]string {
	minute := func(t time.Time, otherwise string) string {
		if t.IsZero() {
			return otherwise
		}
		return t.Local().Format("2006-01-02 15:04")
	}
	rows := [][]string{{"NAME", "RIGHTS", "TOKEN", "ISSUER", "EXPIRES", "LAST WRITE", "STANDING"}}
	for _, t := range tokens {
		expires := minute(t.Expires, "unknown")
		if t.Lasting {
			expires = "never"
		}
		rows = append(rows, []string{t.Name, cmp.Or(t.Rights, "unknown"), t.ID, t.Issuer, expires, minute(t.LastWrite, "-"), t.Standing})
	}
	return rows
}

// noteToken adds what a write shows of its token.
func (t *targets) noteToken(a client.Author, wrote time.Time) {
	if a.Token == "" { // a replica's own write
		return
	}
	known := t.tokens[a.Token]
	known.ID, known.Name, known.Rights, known.Issued, known.issuerKey = a.Token, a.Name, a.Rights, a.Issued, a.TokenIssuer
	if wrote.After(known.LastWrite) {
		known.LastWrite = wrote
	}
	t.tokens[a.Token] = known
}

// noteIssued adds the tokens that this machine has issued.
func (t *targets) noteIssued(keyDir string) {
	bearers, err := trust.IssuedAt(keyDir)
	if err != nil {
		fmt.Fprintln(os.Stderr, "emberline: warning: the tokens that were issued here are not known:", err)
	}
	if id, err := trust.LoadIdentity(keyDir); err == nil {
		t.machine = id.Name
	}
	for _, b := range bearers {
		known := knownToken{ID: b.Token.ID.String(), Name: b.Name, Issuer: t.machine, Expires: b.Expires}
		if b.Issued != 0 {
			known.Rights, known.Issued, known.Lasting = b.Rights.String(), time.Unix(int64(b.Issued), 0), b.Expires.IsZero()
		}
		if strings.HasSuffix(b.Name, "@"+t.site) { // signed with this machine's own key
			known.issuerKey = t.keyOf(t.machine)
		}
		t.tokens[known.ID], t.authors[client.Author{Token: known.ID, Name: b.Name}] = known, true
	}
}

// tokensIssuedAt is for a command that needs no other targets.
func tokensIssuedAt(keyDir string) *targets {
	t := &targets{authors: map[client.Author]bool{}, tokens: map[string]knownToken{}}
	t.noteIssued(keyDir)
	return t
}

func (t *targets) keyOf(machine string) string {
	if i := slices.IndexFunc(t.keys, func(k client.Key) bool { return k.Name == machine && !k.Revoked }); i >= 0 {
		return t.keys[i].Key
	}
	return ""
}

// listTokens returns them by name, and the oldest first.
func (t *targets) listTokens(revoked revocations) []knownToken {
	machines := map[string]string{}
	for _, k := range t.keys {
		machines[k.Key] = k.Name
	}
	machines[""] = "authority"
	tokens := slices.SortedFunc(maps.Values(t.tokens), func(a, b knownToken) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.Issued.Compare(b.Issued), cmp.Compare(a.ID, b.ID))
	})
	for i := range tokens {
		token := &tokens[i]
		token.Issuer, token.Standing = cmp.Or(token.Issuer, machines[token.issuerKey], token.issuerKey), revoked.standing(token)
	}
	return tokens
}

// revocations are those that a replica knows, by what they name.
type revocations struct {
	tokens, issuers map[string]bool
	names           map[string]time.Time // before which their tokens were issued
}

func revokedAt(ctx context.Context, d *desk) (revocations, error) {
	list, err := d.AllowStale(func() {}).Revocations(ctx)
	all := revocations{map[string]bool{}, map[string]bool{}, map[string]time.Time{}}
	for _, entry := range list {
		r := entry.Revoke // which may name several things at once
		if r.Token != "" {
			all.tokens[r.Token] = true
		}
		if r.Issued {
			all.issuers[r.Replica] = true
		}
		if r.IssuedBefore.After(all.names[r.Name]) {
			all.names[r.Name] = r.IssuedBefore
		}
	}
	return all, err
}

func (r revocations) standing(t *knownToken) string {
	older := t.Issued.Before(r.names[t.Name])
	switch {
	case r.tokens[t.ID] || r.issuers[t.issuerKey] || older && !t.Issued.IsZero():
		return tokenRevoked
	case !t.Expires.IsZero() && t.Expires.Before(time.Now()):
		return tokenExpired
	case older:
		return tokenUnknown
	}
	return tokenGood
}

// tellOfLeft names what a revocation has left good of some people's tokens, under their names at any site.
func (t *targets) tellOfLeft(ctx context.Context, d *desk, names ...string) {
	revoked, err := revokedAt(ctx, d)
	if err != nil {
		fmt.Fprintln(os.Stderr, "emberline: warning: can't say which of their tokens are still good:", err)
		return
	}
	people, named := map[string]bool{}, map[string]bool{}
	for _, name := range names {
		people[personOf(name)] = true
	}
	for _, token := range t.listTokens(revoked) {
		if named[token.Name] = true; people[personOf(token.Name)] && token.mayWork() {
			fmt.Fprintf(os.Stderr, "Still good: token %s of %s, issued by %s. If that is the same person: emberline revoke name %[2]s\n", token.ID, token.Name, token.Issuer)
		}
	}
	for _, owner := range sortedSet(t.owners) {
		if !named[owner] && revoked.names[owner].IsZero() {
			fmt.Fprintf(os.Stderr, "Still good: the tokens of %s, who has bookings. If that is the same person: emberline revoke name %[1]s\n", owner)
		}
	}
	t.tellOfUnseen()
}

// tellOfUnseen names the machines that may have issued other tokens.
func (t *targets) tellOfUnseen() {
	var issuers []string
	for _, k := range t.keys {
		if k.Role != trust.Laptop && k.Name != t.machine && !k.Revoked && !k.Removed {
			issuers = append(issuers, k.Name)
		}
	}
	if len(issuers) > 0 {
		fmt.Fprintf(os.Stderr, "Tokens that were issued at %s are known here only %s. For the others, run `emberline token list` there.\n",
			strings.Join(sortedSet(issuers), ", "), cmp.Or(t.searched, "if you give the --url of a voter, and they have written"))
	}
}
