//go:build unix

package e2e

import (
	"strings"
	"testing"

	"emberline/internal/long"
)

// TestTrucksGuide types every command of docs/trucks.md and spec/machines.md, and then those that must be refused.
func TestTrucksGuide(t *testing.T) {
	long.Only(t)
	a := newAgency(t)
	a.follow(readPage(t, "docs/trucks.md") + readPage(t, "spec/machines.md"))
	a.expectAllFinal("west")
	for _, refused := range [][3]string{
		{"hq", "invite --role lone t4 t1", "t1 is enrolled already"},
		{"hq", "invite --role lone t4 T4", "given twice"},
		{"hq", "invite --role lone Office-2", "name of a camp or an office"},
		{"hq", "invite --role lone east", "name of a server"},
		{"hq", "invite --role lone 'Engine 41'", "can't be a name"},
		{"hq", "invite --role lone 'e{1..16380}'", "would make 16385, and a cluster has at most 16384"},
		{"hq", "invite --role lone 'e{1..999999999}'", "at most 16384"},
		{"hq", "invite --role lone t4 --expires 721h", "at most 720h"},
		{"hq", "invite spare --role camp --site t1", "t1 is a lone replica"},
		{"hq", "invite a b", "give one name"},
		{"east", "invite --role lone t4", "takes the cluster's authority"},
		{"t1", "invite --role lone t4", "at a voter"},
	} {
		if err := a.shell(a.machine(refused[0]), "emberline "+refused[1], ""); err == nil || !strings.Contains(err.Error(), refused[2]) {
			t.Errorf("%s gives %v, want %q", refused[1], err, refused[2])
		}
	}
	a.follow(console(
		"hq$ ls $EMBERLINE_HOME/identity/invitations | wc -l | sed 's/$/ codes/;s/^/just /'\njust 0 codes",
		"hq$ emberline invite --role lone t3 'e{0001..1000}' | sed -n '2p;$p' | cut -d, -f1\nt3 e1000",
	))
}
