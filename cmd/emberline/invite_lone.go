package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"emberline/internal/enrol"
	"emberline/internal/exchange"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// roleLone is what people call a laptop that is a site by itself.
const roleLone = "lone"

// A knownFleet is what the running replica says of the others.
type knownFleet struct {
	err        error           // if it could not be asked
	live, lone map[string]bool // by name, those that are not revoked
	sites      map[string]bool // of camps and offices, in lower case
	loneSites  map[string]bool // the other sites, likewise
	people     map[string]bool // the names in tokens that were issued here and may work, unless a machine has had them
	listed     map[string]bool // by name, all of which a voter has heard
}

func (c *inviteCmd) askFleet(ctx context.Context, h home) knownFleet {
	patience := 2 * time.Second
	if c.Role == roleLone {
		patience = 30 * time.Second // it can't do without the answer
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	f := knownFleet{live: map[string]bool{}, lone: map[string]bool{}, sites: map[string]bool{}, listed: map[string]bool{},
		loneSites: map[string]bool{}, people: map[string]bool{trust.FirstTokenName: true}}
	d, err := (&clientFlags{URL: c.URL}).open(h)
	if err != nil {
		f.err = err
		return f
	}
	keys, errKeys := d.Keys(ctx)
	revoked, _ := revokedAt(ctx, d) // without them, more names are refused
	for _, token := range tokensIssuedAt(c.Identity).listTokens(revoked) {
		if key, _ := enrol.Given(c.Identity, token.Name); token.mayWork() && key == (trust.KeyID{}) {
			f.people[token.Name] = true
		}
	}
	for _, k := range keys {
		if delete(f.people, k.Name); !k.Revoked {
			f.live[k.Name] = true
		}
	}
	census, err := d.Replicas(ctx)
	for _, r := range census.Replicas {
		if f.listed[r.Name] = true; r.Lone {
			f.live[r.Name], f.lone[r.Name], f.loneSites[strings.ToLower(r.Name)] = true, true, true
		} else {
			f.sites[strings.ToLower(r.Site)] = true
		}
	}
	f.err = errors.Join(errKeys, err)
	return f
}

// checkNoPerson refuses a name whose bookings the machine's crew would get, and whose tokens would be revoked with it.
// A laptop may have the name of a crew of its own camp, since that is how they share their bookings.
func (f knownFleet) checkNoPerson(name string, replaces bool) error {
	if replaces || !f.people[name] || strings.Contains(name, "@") {
		return nil
	}
	return fmt.Errorf("%s is the name in somebody's token; choose another, or invite with --replace if the machine is theirs", name)
}

// inviteLone prints one code, or for several names a table of them.
func (c *inviteCmd) inviteLone(inviter *enrol.Inviter, known func() knownFleet) error {
	names, err := c.loneNames()
	if err != nil {
		return exitError{exitInvalid, fmt.Errorf("nobody was invited: %w", err)}
	}
	if !slices.Contains(inviter.Voters, inviter.Identity.Name) {
		return exitError{exitInvalid, errors.New("invite lone replicas at a voter that has the cluster's authority")}
	}
	fleet := known()
	if fleet.err != nil {
		return fmt.Errorf("this voter must be serving, to say which names are free: %w", fleet.err)
	}
	if err := fleet.admit(names, c.Replace); err != nil {
		return exitError{exitInvalid, fmt.Errorf("nobody was invited: %w", err)}
	}
	offers := make([]enrol.Offer, len(names))
	for i, name := range names {
		offers[i] = enrol.Offer{Subject: trust.Lone(name), Replaces: c.Replace}
	}
	addr := c.advertised(c.Join)
	codes, err := inviter.InviteAll(offers, addr, c.Expires)
	if err != nil {
		return fmt.Errorf("nobody was invited: %w", err)
	}
	if len(names) == 1 && c.From == "" {
		fmt.Fprintf(os.Stderr, "This enrols the lone replica %s, once, within %v. This replica must be serving at %s.\nOn the new machine, run `emberline join` with:\n", names[0], c.Expires, addr)
		_, err = fmt.Println(codes[0].Text())
		return err
	}
	texts := make([]string, len(codes))
	for i, code := range codes {
		texts[i] = code.Text()
	}
	fmt.Fprintf(os.Stderr, "These enrol %d lone replicas, from %s to %s, once each, within %v. This replica must be serving at %s.\nOn each machine, run `emberline join` with its own code, and keep the table secret.\n",
		len(names), names[0], names[len(names)-1], c.Expires, addr)
	return exchange.WriteCodes(os.Stdout, names, texts)
}

func (c *inviteCmd) loneNames() (names []string, err error) {
	seen := map[string]string{}
	add := func(name string) error {
		switch first, twice := seen[strings.ToLower(name)]; {
		case !trust.IsName(name) || strings.Contains(name, "@"):
			return fmt.Errorf("%.80q can't be a name: use 1 to 64 letters, digits, dots, dashes and underscores", name)
		case twice:
			return fmt.Errorf("%s is given twice, the first time as %s", name, first)
		case len(names) == wire.MembersMax:
			return enrol.ErrFull
		}
		seen[strings.ToLower(name)], names = name, append(names, name)
		return nil
	}
	switch {
	case c.Count != 1 || (c.From == "") == (len(c.Names) == 0):
		return nil, errors.New("give either --from, or names or a pattern such as t{001..600}, and no --count")
	case c.From != "":
		var file io.ReadCloser = os.Stdin
		if c.From != "-" {
			if file, err = os.Open(c.From); err != nil {
				return nil, err
			}
			defer file.Close()
		}
		ignored, err := exchange.ReadTrucks(file, add)
		if err != nil {
			return nil, err
		}
		tellOfIgnored(c.From, "the names", ignored)
	}
	for _, pattern := range c.Names {
		expanded, err := enrol.Expand(pattern)
		for i := 0; err == nil && i < len(expanded); i++ {
			err = add(expanded[i])
		}
		if err != nil {
			return nil, err
		}
	}
	return names, err
}

// admit says why some lone replicas can't be added, if so.
func (f knownFleet) admit(names []string, replaces bool) error {
	count := len(f.live)
	for name := range f.listed {
		if !f.live[name] {
			count++
		}
	}
	spellings := map[string]string{}
	for name := range f.live {
		spellings[strings.ToLower(name)] = name
	}
	var faults []error
	for _, name := range names {
		switch {
		case f.sites[strings.ToLower(name)]:
			faults = append(faults, fmt.Errorf("%s is the name of a camp or an office, and a lone replica's name is also that of its site", name))
		case f.listed[name] && !f.lone[name]:
			faults = append(faults, fmt.Errorf("%s is the name of a server", name))
		case f.live[name] && !replaces:
			faults = append(faults, enrol.Taken(name))
		case f.live[name]:
		case spellings[strings.ToLower(name)] != "":
			faults = append(faults, fmt.Errorf("%s is enrolled already as %s; spell it so, or choose another name", name, spellings[strings.ToLower(name)]))
		default:
			count++
			faults = append(faults, f.checkNoPerson(name, replaces))
		}
	}
	if err := errors.Join(faults...); err != nil {
		return err
	}
	if count > wire.MembersMax {
		return fmt.Errorf("these would make %d, and %w", count, enrol.ErrFull)
	}
	return nil
}
