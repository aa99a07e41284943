package e2e

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// All their bookings are still to come, so no word of a crew can have a say.
func TestKeptClustersPayWhatTheirBookingsHold(t *testing.T) {
	forEachKept(t, func(k *keptCluster) {
		k.startVoters()
		voter := k.homes["a"]
		export := func(format string) (slots []string) {
			rows, err := csv.NewReader(strings.NewReader(voter.run("export", "--final", "--format", format, "--url", "http://"+voter.api))).ReadAll()
			k.must(err)
			for _, row := range rows[1:] {
				cell := func(heading string) string { return row[slices.Index(rows[0], heading)] }
				if format == "csv" || cell("hours") != "" {
					slots = append(slots, strings.Join([]string{cell("booking"), cell("resource"), cell("start"), cell("end"), cell("owner"), cell("crew"), cell("incident")}, ","))
				}
			}
			slices.Sort(slots)
			return slots
		}
		if held, paid := export("csv"), export("hours"); len(held) == 0 || !slices.Equal(held, paid) {
			k.t.Errorf("the hours differ from the %d slots:\n%s", len(held), cmp.Diff(held, paid))
		}
	})
}
