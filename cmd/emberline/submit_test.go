package main

import (
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/profile"
)

func TestInARepeatNowIsTheTimeOfTheFirstAttempt(t *testing.T) {
	h, flags := home(t.TempDir()), writeFlags{ID: "e41:1", clientFlags: clientFlags{Token: "t"}}
	then := time.Now().Add(-time.Hour).Truncate(time.Minute)
	err := profile.File{Path: h.path(sessionFile), Bearer: flags.Token}.Update(func(p *profile.Profile) {
		p.Keep(profile.Write{Told: client.Result{ID: flags.ID}, Reading: profile.Reading{Now: then}})
	})
	if err == nil {
		err = flags.at(h, func(d *desk) error {
			window, err := d.window("now+4h")
			if !window.Start.Equal(then) {
				t.Errorf("it starts at %v, and not at %v", window.Start, then)
			}
			return err
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}
