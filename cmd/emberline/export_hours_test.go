package main

import (
	"strings"
	"testing"

	"emberline/client"
)

func TestTheHoursNameEachSiteWhoseWritesTheyMayLack(t *testing.T) {
	inTouch := client.Site{Site: "lake", Heard: true, SilentS: 3}
	for want, status := range map[string]client.Status{
		"": {Sites: []client.Site{inTouch}},
		"from ridge (no word for 1h0m0s), pass (no word yet), mesa (7 waiting).": {Sites: []client.Site{
			{Site: "ridge", Heard: true, SilentS: 3600}, inTouch, {Site: "pass"}, {Site: "mesa", Heard: true, Backlog: 7},
		}},
		"from any site (this server has been out of touch for 1m30s).": {OutOfTouchS: 90},
	} {
		var said strings.Builder
		if warnOfWaitingWrites(&said, status, nil); !strings.Contains(said.String(), want) || want == "" && said.Len() > 0 {
			t.Errorf("the warning is %q, want %q", &said, want)
		}
	}
}

func TestALaptopInReachDoesNotSpeakForItsCampInTheHours(t *testing.T) {
	status := client.Status{Sites: []client.Site{{Site: "ridge", Heard: true, SilentS: 1}}}
	others := []client.Replica{
		{Name: "e41", Site: "ridge", Role: "laptop", SilentS: 1},
		{Name: "mill", Site: "valley", Role: "camp", SilentS: 1},
		{Name: "spare", Site: "ridge", Role: "camp", SilentS: 86400},
	}
	for want, server := range map[string]client.Replica{
		"": {SilentS: 15},
		"from ridge (no word of its server for 35s).": {SilentS: 35},
		"from ridge (7 waiting).":                     {SilentS: 2, Tentative: 7},
	} {
		server.Name, server.Site, server.Role = "post", "ridge", "camp"
		var said strings.Builder
		if warnOfWaitingWrites(&said, status, append(others, server)); !strings.Contains(said.String(), want) || want == "" && said.Len() > 0 {
			t.Errorf("the warning is %q, want %q", &said, want)
		}
	}
}
