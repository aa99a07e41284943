package main

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/schema"
	"emberline/internal/trust"
)

func TestARevocationNeedsOneKnownTarget(t *testing.T) {
	const valley, own, token, unmet = "00000000000000a1", "00000000000000a2", "00000000000000b1", "00000000000000a4"
	const elsewhere, replacement, removed, waiting = "00000000000000a5", "00000000000000a6", "00000000000000a7", "00000000000000a8"
	known := targets{
		site:    "office",
		keys:    []client.Key{{Name: "e41@valley", Key: valley}, {Name: "e41@ridge"}, {Name: "h7@office", Key: own}, {Name: "h8@valley", Key: "00000000000000a3"}},
		authors: map[client.Author]bool{{Name: "dana", Token: token, Replica: unmet}: true, {Name: "h7"}: true},
		owners:  []string{"phone@ridge"},
	}
	known.keys = append(known.keys, client.Key{Name: "h9@office", Key: elsewhere}, client.Key{Name: "plain", Key: "00000000000000a9"},
		client.Key{Name: "h10@office", Key: replacement}, client.Key{Name: "server", Role: trust.Camp, Key: "00000000000000aa"},
		client.Key{Name: "north", Role: trust.Voter, Key: removed, Removed: true}, client.Key{Name: "south", Role: trust.Voter, Key: "00000000000000ab"},
		client.Key{Name: "west", Role: trust.Voter, Key: waiting})
	known.voters = []client.Voter{{Name: "west", Key: waiting, Standing: client.StandingWaiting}}
	known.given = func(name string) (trust.KeyID, time.Time) {
		key, _ := schema.ParseKeyID(map[string]string{"e41@valley": valley, "h7@office": own, "h10@office": replacement}[name])
		return key, time.Date(2027, 8, 1, 14, 5, 0, 0, time.UTC)
	}
	replica := func(name string) (string, error) { k, err := known.key(name, false); return k.Key, err }
	holder := func(id string) (string, error) { return known.holderOf(id, false) }
	name := func(name string) (string, error) { return name, known.checkName(name) }
	for _, c := range []struct {
		choose                 func(string) (string, error)
		typed, chosen, refusal string
	}{
		{replica, "e41@valley", "", "revoke replica " + valley}, {replica, "h7", "", own + " (enrolled here on 1 Aug 2027 at 14:05)"}, {replica, unmet, unmet, ""},
		{replica, "e41", "", "e41@ridge, e41@valley with key"}, {replica, "h8", "", "h8@valley"},
		{replica, "e41@ridge", "", "never met"}, {replica, "", "", "never met"}, {replica, token, "", "a token of dana"},
		{replica, "h9", "", "can't rule out"}, {replica, "plain", "", "can't rule out"}, {replica, "server", "", "can't rule out"},
		{replica, "h10", "", "can't rule out"}, {replica, "west", "", "can't rule out"}, {replica, "south", "", "can't rule out"}, {replica, "north", removed, ""}, {replica, elsewhere, elsewhere, ""},
		{holder, token, "dana", ""}, {holder, valley, "", "a machine's key"}, {holder, unmet, "", "a machine's key"},
		{holder, "00000000000000ff", "", "--force"}, {replica, "00000000000000ff", "", "--force"},
		{name, "dana", "dana", ""}, {name, "e41@ridge", "e41@ridge", ""}, {name, "admin", "admin", ""},
		{name, "phone", "", "phone@ridge"}, {name, "Dana", "", "It knows dana"}, {name, "nobody", "", "--force"}, {name, "h7", "", "h7, h7@office"},
	} {
		got, err := c.choose(c.typed)
		if c.refusal == "" && (err != nil || got != c.chosen) || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%q gives %q, %v; want %q, %q", c.typed, got, err, c.chosen, c.refusal)
		}
	}
}

func TestAwayFromItsInviterAMachinesLaterTokensAreSpared(t *testing.T) {
	heard, key := time.Date(2027, 8, 1, 14, 5, 0, 0, time.UTC), trust.KeyID{0xa1}
	for _, k := range []client.Key{{Name: "t1", Role: trust.Laptop}, {Name: "e41@ridge", Role: trust.Laptop}, {Name: "ridge-server", Role: trust.Camp}} {
		k.Key, k.EnrolledBy = key.String(), heard
		known := targets{site: "office", given: func(string) (trust.KeyID, time.Time) { return trust.KeyID{}, time.Time{} }}
		if last := known.lastTokenAt(k); !last.Equal(heard) {
			t.Errorf("%s has never written, and its last token is from %v; want %v", k.Name, last, heard)
		}
		known.given = func(string) (trust.KeyID, time.Time) { return key, heard }
		if last := known.lastTokenAt(k); !last.IsZero() {
			t.Errorf("where %s was enrolled, the tokens after %v are spared", k.Name, last)
		}
	}
}

// A laptop writes for a hold in its own name, with no token, and dates that as late as can be.
func TestAMachinesOwnWritesShowNoToken(t *testing.T) {
	const key, unmet, token = "00000000000000a1", "00000000000000a2", "00000000000000b1"
	laptop, joined := client.Key{Name: "e41@ridge", Role: "laptop", Key: key}, time.Date(2027, 8, 1, 14, 5, 0, 0, time.UTC)
	itself := func(key string) client.Author {
		return client.Author{Name: laptop.Name, Rights: "admin", Replica: key, Issued: time.Unix(math.MaxUint32, 0)}
	}
	known := targets{site: "office", authors: map[client.Author]bool{itself(key): true, itself(unmet): true}}
	if last := known.lastTokenAt(laptop); !last.IsZero() {
		t.Errorf("a laptop that has used no token has one from %v", last)
	}
	known.authors[client.Author{Name: laptop.Name, Rights: "crew", Token: token, Replica: key, Issued: joined}] = true
	if last := known.lastTokenAt(laptop); !last.Equal(joined) {
		t.Errorf("the laptop's last token is from %v; want %v", last, joined)
	}
	if holder, err := known.holderOf("", false); err == nil {
		t.Errorf("a blank id is a token of %s", holder)
	}
	want := [][]string{
		{"laptop", laptop.Name, "key " + key, ""},
		{"crew", laptop.Name, "token " + token, "wrote at the replica with key " + key},
		{"machine", laptop.Name, "key " + unmet, "wrote without a token, as for a hold"},
	}
	keys := []client.Key{laptop}
	if got := (found{keys, known.authorsOf("e41", keys)}).rows(); !reflect.DeepEqual(got, want) {
		t.Errorf("revoke find lists %q; want %q", got, want)
	}
}
