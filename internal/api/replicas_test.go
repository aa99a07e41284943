package api

import (
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/replica"
	"emberline/internal/wire"
)

func TestLoneReplicasThatNeedSomebodyAreKeptFirst(t *testing.T) {
	fleet := []client.Replica{
		{Name: "a-fine", Lone: true, LevelMax: 4, Tentative: 2, WaitedS: 1},
		{Name: "b-retired", Lone: true, Retired: true, SilentS: 9000},
		{Name: "c-off", Lone: true, LevelMax: 4, SilentS: 100},
		{Name: "d-server"},
		{Name: "e-off-for-long", Lone: true, LevelMax: 4, SilentS: 900},
		{Name: "f-too-old", Lone: true, LevelMax: 3, Problems: make([]client.Trouble, 1)},
		{Name: "g-off-with-writes", Lone: true, LevelMax: 4, SilentS: 30, Tentative: 1, Problems: make([]client.Trouble, 1)},
	}
	for limit, want := range []string{"d", "dg", "dfg", "defg", "cdefg", "acdefg", "abcdefg", "abcdefg"} {
		var got string
		for _, r := range limitLone(slices.Clone(fleet), limit) {
			got += r.Name[:1]
		}
		if got != want {
			t.Errorf("a limit of %d keeps %s, want %s", limit, got, want)
		}
	}
}

func TestProblemsOf(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Unix(1<<31, 0)
	entry := func(role wire.Role, site string, change func(*replica.FleetEntry)) replica.FleetEntry {
		e := replica.FleetEntry{Report: wire.Report{Name: "m", Site: site, Role: role, Release: "0.4.0", Level: 5, BackedUp: now.Add(-day).Unix()}}
		change(&e)
		return e
	}
	type change = *replica.FleetEntry
	for i, c := range []struct {
		want string
		replica.FleetEntry
	}{
		{"", entry(wire.Voter, "office", func(change) {})},
		{"no_backup", entry(wire.Voter, "office", func(e change) { e.BackedUp = now.Add(-3 * day).Unix() })},
		{"silent no_backup", entry(wire.Voter, "office", func(e change) { e.BackedUp, e.Ago = 0, 30*day })},
		{"too_old", entry(wire.Voter, "office", func(e change) { e.BackedUp, e.Release, e.Level = 0, "0.3.1", 4 })},
		{"", entry(wire.Camp, "ridge", func(e change) { e.Ago, e.Tentative, e.BackedUp = day, 3, 0 })},
		{"silent", entry(wire.Laptop, "ridge", func(e change) { e.Ago = 3 * day })},
		{"", entry(wire.Laptop, "ridge", func(e change) { e.Ago = 8 * day })},
		{"writes_waiting", entry(wire.Laptop, "ridge", func(e change) { e.Ago, e.Tentative, e.Waited = 8*day, 1, time.Hour })},
		{"disk_full clock crashed alarm", entry(wire.Laptop, "ridge", func(e change) { e.Troubles = wire.DiskFull | wire.WrongClock | wire.Crashed | wire.Crashed<<1 })},
		{"", entry(wire.Laptop, "ridge", func(e change) { e.Troubles, e.Gone = wire.DiskFull, true })},
		{"", entry(wire.Laptop, "m", func(e change) { e.Ago = 3 * day })},
		{"writes_waiting", entry(wire.Laptop, "m", func(e change) { e.Ago, e.Tentative = time.Minute, 1 })},
	} {
		var kinds []string
		for _, p := range problemsOf(c.FleetEntry, 5, now) {
			kinds = append(kinds, p.Kind)
		}
		if got := strings.Join(kinds, " "); got != c.want {
			t.Errorf("case %d has %q, want %q", i, got, c.want)
		}
	}
}
