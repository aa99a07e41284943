package main

import (
	"fmt"
	"strings"
	"testing"

	"emberline/client"
)

func TestARevocationNeedsOneKnownTarget(t *testing.T) {
	const valley, own, token, unmet = "00000000000000a1", "00000000000000a2", "00000000000000b1", "00000000000000a4"
	known := targets{
		site:    "office",
		keys:    []client.Key{{Name: "e41@valley", Key: valley}, {Name: "e41@ridge"}, {Name: "h7@office", Key: own}, {Name: "h8@valley", Key: "00000000000000a3"}},
		authors: map[client.Author]bool{{Name: "dana", Token: token, Replica: unmet}: true, {Name: "h7"}: true},
		owners:  []string{"phone@ridge"},
	}
	replica := func(name string) (string, error) { k, err := known.key(name, false); return k.Key, err }
	holder := func(id string) (string, error) { return known.holderOf(id, false) }
	name := func(name string) (string, error) { return name, known.checkName(name) }
	for _, c := range []struct {
		choose                 func(string) (string, error)
		typed, chosen, refusal string
	}{
		{replica, "e41@valley", valley, ""}, {replica, "h7", own, ""}, {replica, unmet, unmet, ""},
		{replica, "e41", "", "e41@ridge, e41@valley with key"}, {replica, "h8", "", "h8@valley"},
		{replica, "e41@ridge", "", "never met"}, {replica, "", "", "never met"}, {replica, token, "", "a token of dana"},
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
