package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/trust"
)

func TestTheHoursNameEachSiteWhoseWritesTheyMayLack(t *testing.T) {
	inTouch := client.Site{Site: "lake", Heard: true, SilentS: 3}
	for want, status := range map[string]client.Status{
		"": {Sites: []client.Site{inTouch}},
		"from ridge (no word for 1h0m0s), pass (no word yet), mesa (7 waiting).": {Sites: []client.Site{
			{Site: "ridge", Heard: true, SilentS: 3600}, inTouch, {Site: "pass"}, {Site: "mesa", Heard: true, Backlog: 7},
		}},
		"from any site (this server has been out of touch for 1m30s).": {OutOfTouchS: 90},
		"from this server (2 waiting).":                                {Tentative: 2},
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

func TestTheHoursGoByTheStatusOfTheReplicaThatHasTheLog(t *testing.T) {
	var c exportCmd
	for _, s := range []client.Status{{Replica: "camp", Role: "camp", Truncated: 9}, {Replica: "short", Role: trust.Voter, Truncated: 4}, {Replica: "office", Role: trust.Voter}} {
		replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(client.ReleaseHeader, "0.4.1")
			_ = json.MarshalWrite(w, s)
		}))
		defer replica.Close()
		c.URL = append(c.URL, replica.URL)
	}
	_, s, err := c.keeperOfLog(t.Context(), &desk{Client: client.New(client.Config{URLs: c.URL})})
	if err != nil || s.Replica != "office" {
		t.Errorf("the status is that of %q (%v), want the office's", s.Replica, err)
	}
}

func TestAnOldMachineDoesNotSpeakForItsDarkReplacementInTheHours(t *testing.T) {
	status := client.Status{Sites: []client.Site{{Site: "ridge", Heard: true, SilentS: 1}}}
	for revoked, want := range map[bool]bool{false: true, true: false} {
		var said strings.Builder
		warnOfWaitingWrites(&said, status, []client.Replica{
			{Name: "post", Site: "ridge", Role: "camp", SilentS: 1}, {Name: "post", Site: "ridge", Role: "camp", SilentS: 100, Revoked: revoked},
		})
		if strings.Contains(said.String(), "ridge (no word of its server for 1m40s)") != want {
			t.Errorf("with the silent one's key revoked: %v, the warning is %q", revoked, &said)
		}
	}
}
