//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"emberline/internal/long"
)

func TestAnOfficeSeesWhoNeedsSomebody(t *testing.T) {
	long.Only(t)
	a := newAgency(t)
	hq := a.machine("hq")
	says := func(line string, want ...string) {
		t.Helper()
		eventually(t, func() error { return a.shell(hq, "emberline "+line+" 2>&1; echo exit $?", strings.Join(want, "\n")) })
	}
	a.follow(console(
		"hq$ emberline init --name hq --site office", "hq$ systemctl start emberline",
		"hq$ emberline invite post --role camp --site ridge", "post$ emberline join CODE", "post$ systemctl start emberline",
		"post$ emberline invite e41", "e41$ emberline join CODE", "e41$ systemctl start emberline",
		"hq$ emberline invite t1 --role lone", "t1$ emberline join CODE", "t1$ systemctl start emberline",
		`hq$ printf 'id,kind,lat,lon\nT-14,tender,44,-121\n' > fleet.csv && emberline import fleet.csv --wait`,
		"hq$ emberline replicas\ne41@ridge\nt1",
	))
	says("replicas --problems", "it has no backup from the last two days", "need somebody: 1;", "exit 10")
	a.follow(console("hq$ emberline backup hq.backup", "hq$ systemctl stop emberline", "hq$ systemctl start emberline"))
	says("replicas --problems", "No replica is known to need anybody. exit 0")

	for _, name := range []string{"e41", "t1"} {
		a.follow(console(name+"$ systemctl stop emberline", name+"$ echo 'reserve = 900000000000000' >> $EMBERLINE_HOME/emberline.toml", name+"$ systemctl start emberline"))
	}
	says("replicas --problems", "e41@ridge", "t1", "its disk is full, so it takes no bookings", "need somebody: 2;", "exit 10")
	a.follow(console("e41$ systemctl stop emberline", "post$ systemctl stop emberline"))
	says("status", "Dark ridge (for ")

	says("backup --check hq.backup", "is a sound backup of hq, with 1 commits", "exit 0")
	a.follow(console("t1$ emberline backup --check hq.backup\nIt restores at the voter of that name"))
	whole, err := os.ReadFile(filepath.Join(a.dir, "hq.backup"))
	a.must(err)
	a.must(os.WriteFile(filepath.Join(a.dir, "short"), whole[:len(whole)-1], 0o600))
	whole[len(whole)/2] ^= 1
	a.must(os.WriteFile(filepath.Join(a.dir, "flipped"), whole, 0o600))
	for _, bad := range []string{"short", "flipped", "fleet.csv"} {
		says("backup --check "+bad, "would not restore", "exit 2")
	}
}
