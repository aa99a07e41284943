package client

import (
	"regexp"
	"strings"
	"testing"
)

func TestIDsEndWithTheTokensNameIfThereIsRoom(t *testing.T) {
	const token = "e30.eyJzdWIiOiJlNDFAcmlkZ2UifQ.x~y"
	for cfg, want := range map[*Config]string{
		{Token: token}: `^client\.\w{10}\.by=e41@ridge:1$`,
		{Token: token, Name: strings.Repeat("x", 93)}: `^x+\.\w{10}:1$`,
		{Token: "garbled"}:                            `^client\.\w{10}:1$`,
	} {
		if id := New(*cfg).NewID(); !regexp.MustCompile(want).MatchString(id) {
			t.Errorf("got %s, want %s", id, want)
		}
	}
}
