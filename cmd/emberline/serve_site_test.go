package main

import (
	"log/slog"
	"strings"
	"testing"

	"emberline/internal/trust"
)

// The site goes into every write, and no peer would take one with a long name.
func TestAReplicaStartsOnlyAtASiteThatAnInvitationCouldName(t *testing.T) {
	_, id, _, err := trust.Found(trust.Subject{Name: "hq", Role: trust.Voter, Site: "office"})
	flags := replicaFlags{Identity: t.TempDir()}
	if err != nil || id.Save(flags.Identity) != nil {
		t.Fatal(err)
	}
	for site, good := range map[string]bool{"ridge-2": true, strings.Repeat("r", 129): false, "e41@ridge": false, "Ridge Camp": false} {
		flags.Site = site
		if _, err := flags.config(slog.New(slog.DiscardHandler)); good != (err == nil) || !good && !strings.Contains(err.Error(), "--site") {
			t.Errorf("the site %q gives %v", site, err)
		}
	}
}
