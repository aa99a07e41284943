package demo

import (
	"fmt"

	"emberline/client"
)

// A base is a place in central Oregon and what is stationed there.
type base struct {
	lat, lon float64
	kind     string
	tags     []string
	prefix   string
	numbers  []int
}

var bases = []base{
	{44.058, -121.315, "tender", []string{"type1"}, "T", []int{14, 15}},         // Bend
	{44.150, -121.331, "tender", []string{"type1", "4x4"}, "T", []int{22}},      // Tumalo
	{44.273, -121.174, "tender", []string{"type1"}, "T", []int{31, 32, 33, 34}}, // Redmond
	{44.291, -121.549, "tender", []string{"type2"}, "T", []int{41, 42, 43}},     // Sisters
	{43.670, -121.504, "tender", []string{"type2", "4x4"}, "T", []int{51, 52}},  // La Pine
	{44.300, -120.835, "tender", []string{"type2"}, "T", []int{61, 62, 63, 64}}, // Prineville
	{44.095, -121.200, "helicopter", []string{"type2", "bucket"}, "H", []int{1, 2}},
	{44.287, -120.904, "helicopter", []string{"type1", "tank"}, "H", []int{3, 4, 5}},
	{44.254, -121.150, "airtanker", []string{"large"}, "AT", []int{101, 102}},
	{44.670, -121.155, "airtanker", []string{"single-engine"}, "AT", []int{801, 802, 803}},
}

// inWorkshop is Engine 41's second choice, so that the story gets as far as a search.
const inWorkshop = "T-15"

func fleet() []client.Write {
	var writes []client.Write
	for _, b := range bases {
		for _, number := range b.numbers {
			id := fmt.Sprintf("%s-%d", b.prefix, number)
			writes = append(writes, client.Write{PutResource: &client.Resource{
				ID: id, Kind: b.kind, Lat: b.lat, Lon: b.lon, Tags: b.tags, InService: id != inWorkshop,
			}})
		}
	}
	return writes
}
