package main

import (
	"slices"
	"testing"

	"emberline/client"
)

func TestStatusNamesASlowDisk(t *testing.T) {
	rows := statusRows(client.Status{Voters: []client.Voter{{Name: "hq"}, {Name: "east", SlowDiskS: 2.04}}})
	slow := slices.DeleteFunc(rows, func(row []string) bool { return row[0] != "Slow disk" })
	if len(slow) != 1 || slow[0][1] != "east waits 2.0 s for its disk; have that disk looked at" {
		t.Errorf("got %q", slow)
	}
}
