package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/enrol"
	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/trust"
)

// targets are the machines, tokens and names that one replica knows of. A revocation can't be undone, and the rules apply
// one that names nothing, so what the user typed is checked against these first.
type targets struct {
	site     string       // the replica's own
	sites    []string     // all that it has heard of
	keys     []client.Key // without a key for a machine that it has only heard of
	voters   []client.Voter
	authors  map[client.Author]bool // one without a token is a machine itself, and its Issued means nothing
	tokens   map[string]knownToken  // by id
	owners   []string
	machine  string                                     // whose keys the command has
	searched string                                     // which tokens the log has shown, in words; empty away from a voter
	given    func(name string) (trust.KeyID, time.Time) // see enrol.Given
}

// authorCommitsMax is how far back a voter's log is read, so that a revocation never waits long. `revoke find` reads all of it.
const authorCommitsMax = 20_000

// knownAt reads so many of a voter's latest commits, or with 0 all of them.
func knownAt(ctx context.Context, d *desk, keyDir string, commits uint64) (*targets, error) {
	status, err := d.Status(ctx)
	if err != nil {
		return nil, err
	}
	t := &targets{site: status.Site, sites: []string{status.Site}, authors: map[client.Author]bool{}, tokens: map[string]knownToken{}}
	t.given = func(name string) (trust.KeyID, time.Time) { return enrol.Given(keyDir, name) }
	if t.keys, err = d.Keys(ctx); err != nil {
		return nil, err
	}
	group, err := d.Voters(ctx)
	if err != nil {
		return nil, err
	}
	for _, v := range group.Voters { // a voter that joined late has not met those that were lost before
		if v.Key != "" && !slices.ContainsFunc(t.keys, func(k client.Key) bool { return k.Key == v.Key }) {
			t.keys = slices.DeleteFunc(t.keys, func(k client.Key) bool { return k.Name == v.Name && k.Key == "" })
			t.keys = append(t.keys, client.Key{Name: v.Name, Role: trust.Voter, Key: v.Key})
		}
	}
	t.voters = group.Voters
	census, err := d.Replicas(ctx)
	if err != nil {
		return nil, err
	}
	for _, r := range census.Replicas {
		t.sites = append(t.sites, r.Site)
		if !slices.ContainsFunc(t.keys, func(k client.Key) bool { return k.Name == r.Name }) {
			t.keys = append(t.keys, client.Key{Name: r.Name, Role: r.Role})
		}
	}
	if t.noteIssued(keyDir); status.Role == trust.Voter {
		t.searchLog(ctx, d, max(status.Truncated, status.Commit-min(status.Commit, cmp.Or(commits, status.Commit))))
	}
	return t, nil
}

func (t *targets) searchLog(ctx context.Context, d *desk, after uint64) {
	if t.searched = "if they have written"; after > 0 {
		t.searched += fmt.Sprint(" since commit ", after)
	}
	for entry, err := range d.AllowStale(func() {}).Log(ctx, after, client.PageSize(authorCommitsMax/2)) {
		if err != nil { // a log that can't be read must not keep a thief in
			fmt.Fprintln(os.Stderr, "emberline: warning: the log was not searched:", err)
			return
		} else if entry.By != nil { // a commit that has come back from a camp lacks its request
			t.authors[*entry.By] = true
			t.noteToken(*entry.By, entry.AcceptedAt)
		}
	}
}

// addOwners adds those who own a booking under the wanted name, at any site or none. Away from the voters nothing else names a phone's user.
func (t *targets) addOwners(ctx context.Context, d *desk, wanted string) error {
	short, _, _ := strings.Cut(wanted, "@")
	names := []string{wanted, short}
	for _, site := range t.sites {
		names = append(names, trust.NameAt(short, site))
	}
	for _, name := range sortedSet(names) {
		for b, err := range d.AllowStale(func() {}).Bookings(ctx, client.Filter{Owner: name}, client.PageSize(1)) {
			if err != nil {
				return fmt.Errorf("can't check the name, which --force leaves out: %w", err)
			}
			t.owners = append(t.owners, b.Owner)
			break
		}
	}
	return nil
}

// key takes a key as it is, and a name only if it is that of a present or removed voter, with one key. Enrolments are in no log, so
// no machine can rule out that the one it knows by a name has replaced another. A voter's replacement is spared by checkNotVoting.
func (t *targets) key(wanted string, force bool) (client.Key, error) {
	var named []client.Key
	var candidates []string
	for _, k := range t.keys {
		if k.Key == wanted && wanted != "" {
			return k, nil
		} else if k.Name == wanted || !force && resembles(k.Name, wanted) {
			if isCalled(k.Name, wanted) {
				named = append(named, k)
			}
			candidates = append(candidates, t.describe(k))
		}
	}
	if _, isKey := schema.ParseKeyID(wanted); isKey && wanted != "" && len(named) == 0 {
		return client.Key{Key: wanted}, t.checkUnmetKey(wanted, force)
	}
	switch {
	case len(named) > 1:
		return client.Key{}, refuseTarget(exitInvalid, candidates, "%s has %d keys; give that of the lost machine", wanted, len(named))
	case len(named) == 0 || named[0].Key == "":
		return client.Key{}, refuseTarget(exitNotFound, candidates, "this replica has never met %s; ask at its camp server, or give a key that `emberline revoke find %[1]s` lists", wanted)
	case !named[0].Removed && !slices.ContainsFunc(t.voters, func(v client.Voter) bool { return v.Key == named[0].Key && v.Standing != client.StandingWaiting }):
		return client.Key{}, refuseTarget(exitInvalid, nil, "a name can't rule out a replacement. This replica knows %s. "+
			"If that is the lost machine, run `emberline revoke replica %s`", t.describe(named[0]), named[0].Key)
	}
	return named[0], nil
}

// describe adds to a machine's name and key what tells it from its replacement.
func (t *targets) describe(k client.Key) string {
	text := strings.TrimSuffix(k.Name+" with key "+k.Key, " with key ")
	if given, at := t.given(k.Name); k.Key != "" && given.String() == k.Key {
		text += " (enrolled here on " + at.Format("2 Jan 2006 at 15:04") + ")"
	}
	if k.Linked {
		text += " (linked now)"
	}
	return text
}

func (t *targets) checkUnmetKey(key string, force bool) error {
	for a := range t.authors {
		if a.Replica == key {
			return nil
		} else if a.Token == key && !force {
			return refuseTarget(exitInvalid, nil, "%s is a token of %s, and no machine's key; use `emberline revoke token`", key, a.Name)
		}
	}
	return checkUnseen("key", key, force)
}

// lastTokenAt returns a time by which the token was issued that a machine got when it joined, if it may have a replacement that this
// replica has yet to hear of. Otherwise it returns zero. The latest token with which the machine has written in its own name goes first.
func (t *targets) lastTokenAt(k client.Key) (last time.Time) {
	if _, site, _ := strings.Cut(k.Name, "@"); site == t.site || k.Role == trust.Voter || t.enrolledHere(k) {
		return last
	}
	for a := range t.authors {
		if a.Token != "" && a.Replica == k.Key && a.Name == k.Name && a.Issued.After(last) {
			last = a.Issued
		}
	}
	return cmp.Or(last, k.EnrolledBy)
}

// enrolledHere reports whether a key is the last that this machine has given its name.
func (t *targets) enrolledHere(k client.Key) bool {
	if t.given == nil {
		return false
	}
	given, _ := t.given(k.Name)
	return given.String() == k.Key
}

// holderOf returns the name in the token with an id, if that is known.
func (t *targets) holderOf(token string, force bool) (string, error) {
	isKey := slices.ContainsFunc(t.keys, func(k client.Key) bool { return k.Key == token })
	for a := range t.authors {
		if a.Token == token && token != "" {
			return a.Name, nil
		}
		isKey = isKey || a.Replica == token
	}
	if isKey && token != "" && !force {
		return "", refuseTarget(exitInvalid, nil, "%s is a machine's key, and no token's id; use `emberline revoke replica`", token)
	}
	return "", checkUnseen("token", token, force)
}

// checkUnseen is for an id that may well be right: no replica hears of a token until it writes, nor of most laptops' keys.
func checkUnseen(kind, id string, force bool) error {
	if !force {
		return refuseTarget(exitNotFound, nil, "this replica can't tell whose %s %s is; ask at a voter, or check each character and give --force", kind, id)
	}
	fmt.Fprintf(os.Stderr, "emberline: warning: this replica can't tell whose %s %s is. If it is mistyped, nobody is shut out.\n", kind, id)
	return nil
}

// names returns all that anybody is known to have.
func (t *targets) names() []string {
	names := append(slices.Clone(t.owners), trust.FirstTokenName)
	for _, k := range t.keys {
		names = append(names, k.Name)
	}
	for a := range t.authors {
		names = append(names, a.Name)
	}
	return sortedSet(names)
}

// checkName refuses a name that nobody is known to have, or that is also short for another.
func (t *targets) checkName(wanted string) error {
	names := slices.DeleteFunc(t.names(), func(name string) bool { return !resembles(name, wanted) })
	if !slices.Contains(names, wanted) {
		return refuseTarget(exitNotFound, names, "this replica knows no machine, booking or recent write of %s; give the name in full, or --force if it is right", wanted)
	} else if slices.ContainsFunc(names, func(name string) bool { return name != wanted && isCalled(name, wanted) }) {
		return refuseTarget(exitInvalid, names, "%s could mean several names; give one with its site, or --force for the one without", wanted)
	}
	return nil
}

func refuseTarget(code int, candidates []string, format string, args ...any) error {
	err := fmt.Errorf("nothing was revoked: "+format, args...)
	if len(candidates) > 0 {
		err = fmt.Errorf("%w. It knows %s", err, strings.Join(sortedSet(candidates), ", "))
	}
	return exitError{code, err}
}

// isCalled lets a name be given without its site.
func isCalled(name, given string) bool { return name == given || strings.HasPrefix(name, given+"@") }

// personOf returns a name without its site and its spelling.
func personOf(name string) string {
	short, _, _ := strings.Cut(name, "@")
	return fold.Key(short)
}

func resembles(a, b string) bool { return personOf(a) == personOf(b) }

func sortedSet(texts []string) []string { return slices.Compact(slices.Sorted(slices.Values(texts))) }
