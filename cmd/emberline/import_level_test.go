package main

import (
	"testing"

	"emberline/client"
	"emberline/internal/exchange"
)

// A whole put would replace a change that commits after the reading, at the primary too.
func TestAtLevelOneNoReplicaFillsAFilesGaps(t *testing.T) {
	known := map[string]client.Resource{"T-1": {ID: "T-1", Kind: "tender"}}
	row := exchange.Row{Resource: client.Resource{ID: "T-1", Kind: "tender", Lat: 45, InService: true}}
	whole := row
	whole.HasTags, whole.HasService = true, true
	for _, replica := range []string{"camp", "voter"} {
		status := client.Status{Replica: replica, Primary: "voter", Level: 1}
		if writes, err := writesOver(known, status, []exchange.Row{row}); err == nil {
			t.Errorf("the %s sends %+v", replica, writes)
		}
		if writes, err := writesOver(known, status, []exchange.Row{whole}); err != nil || len(writes) != 1 || writes[0].Leave != nil {
			t.Errorf("for a whole row the %s sends %+v, %v", replica, writes, err)
		}
	}
}
