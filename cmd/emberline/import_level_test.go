package main

import (
	"testing"

	"emberline/client"
	"emberline/internal/exchange"
)

func TestAtLevelOneOnlyThePrimaryFillsAFilesGaps(t *testing.T) {
	known := map[string]client.Resource{"T-1": {ID: "T-1", Kind: "tender"}}
	rows := []exchange.Row{{Resource: client.Resource{ID: "T-1", Kind: "tender", Lat: 45, InService: true}}}
	status := client.Status{Replica: "camp", Primary: "voter", Level: 1}
	if writes, err := writesOver(known, status, rows); err == nil {
		t.Errorf("a camp sends %+v", writes)
	}
	status.Replica = "voter"
	if writes, err := writesOver(known, status, rows); err != nil || writes[0].PutResource.InService || writes[0].Leave != nil {
		t.Errorf("the primary sends %+v, %v", writes, err)
	}
}
