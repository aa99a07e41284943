//go:build unix

package e2e

import (
	"encoding/csv"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twpayne/go-geom/encoding/geojson"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

// followPage types the commands of a page of the manual, at an office and a camp that has one tender.
func followPage(t *testing.T, name string) *agency {
	a := newAgency(t)
	page, err := os.ReadFile("../../../docs/" + name)
	a.must(err)
	a.follow(console(
		"hq$ emberline init --name hq --site office",
		"hq$ systemctl start emberline",
		"hq$ emberline invite ridge-server --role camp --site ridge",
		"camp$ emberline join CODE",
		"camp$ systemctl start emberline",
		`hq$ printf 'id,kind,lat,lon\nT-14,tender,44,-121\n' > fleet.csv && emberline import fleet.csv --wait`,
		"camp$ emberline status\nFinal 1 write",
	))
	a.follow(string(page))
	return a
}

func TestIncidentsGuide(t *testing.T) {
	a := followPage(t, "incidents.md")
	a.follow(console(
		"hq$ emberline fill --all --dry-run | sed -n 's/.*(Pine): //p' | sh\nbooked T-22",
		"hq$ emberline changes --incident Pine\ndiverted\nPine (P3)",
		"hq$ ! emberline book tender:30km 06:00-07:00 --incident Ceder 2>&1\nneeds a place to measure from",
		"hq$ ! emberline incident put Elm 44,121 2>&1\n--far",
		"hq$ emberline incident put cedar --priority 2 && emberline incident remove pine && emberline incident\nPLACE STATE cedar 2 44.1600,-121.3400",
		"hq$ ! emberline limit put day 30h 1d --tag crew 2>&1\nput_limit.hours\nbinds none",
		"hq$ emberline limit remove flight-day --wait && ! emberline warnings | grep duty",
		"camp$ ! emberline limit remove flight-week 2>&1\nrights of admin",
		"camp$ ! emberline book H-1 14:00-15:00 --override why 2>&1\nrights of dispatcher",
	))
}

func TestTrackingGuide(t *testing.T) {
	a := followPage(t, "tracking.md")
	text, err := os.ReadFile(filepath.Join(a.dir, "fleet.geojson"))
	a.must(err)
	var fleet geojson.FeatureCollection
	a.must(fleet.UnmarshalJSON(text))
	if unit := fleet.Features[0]; unit.ID != "T-14" || unit.Geometry.FlatCoords()[1] != 44.3 || unit.Properties["crew"] != "Engine 41" || unit.Properties["seen_at"] == nil {
		t.Errorf("a GIS library reads %+v", unit)
	}
	a.follow(console(
		`hq$ printf 'id,kind,lat,lon,tags\nT-14,tender,44,-121,4x4\n' > fleet.csv`,
		"hq$ emberline import fleet.csv --wait 2>&1 && emberline show T-14\n1 units stay\n44.3000,-121.2000 in final 4x4",
		"hq$ emberline import fleet.csv --positions --wait && emberline show T-14\nImported 1 resources: final.\n44.0000,-121.0000 in final 4x4",
	))
}

func TestDispatchRecordsWhomItHasTold(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.expect("book T-14 2099-08-03T06:00+2h --for e41 --id d:1", 0)
	u.expect("book T-22 2099-08-03T06:00+2h --for h7 --id d:2", 0)
	u.expect("changes --told", 2, "say whom")
	u.expect("changes --told --owner e41", 0, `d:1 .*gained`, "Recorded 1 as told")
	u.expect("changes", 0, `INCIDENT\nd:2 .*\n$`, "--with-told")
	u.expect("changes d:1 --with-told", 0, `d:1 .*gained, told by .*\n$`)
	u.expect("amend d:1 T-31 2099-08-03T06:00+2h --wait", 0)
	u.expect("changes d:1", 0, `d:1 .* T-31`)
}

func TestPeopleGuide(t *testing.T) {
	a := followPage(t, "people.md")
	hq := a.machine("hq")
	path := filepath.Join(a.dir, "tokens.csv")
	text, err := os.ReadFile(path)
	a.must(err)
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 {
		t.Errorf("others can read the tokens: %v", info.Mode())
	}
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	a.must(err)
	a.must(a.shell(hq, "emberline token list --json > list.json && emberline token list >> list.json", ""))
	list, _ := os.ReadFile(filepath.Join(a.dir, "list.json"))
	register, _ := os.ReadFile(filepath.Join(a.dir, "hq", "identity", "tokens"))
	for _, row := range rows[1:] {
		id, token := row[3], row[4]
		_, secret, _ := strings.Cut(token, "~")
		if !strings.Contains(string(list), id) || strings.Contains(string(list)+string(register), secret) {
			t.Errorf("the list lacks the token of %s, or has its secret", row[0])
		}
		_, err := client.New(configFor(hq.url, token)).Status(t.Context())
		if statusOf(err) != http.StatusUnauthorized || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("the token of %s is answered with %v", row[0], err)
		}
	}
	a.follow(console(
		"hq$ emberline revoke find dana\ndispatcher dana token\nissued here",
		"hq$ emberline token list 2>&1\nTokens that were issued at ridge-server",
		"hq$ emberline token list --good | wc -l\n3", // the heading, and the tokens of the two machines
		"hq$ ! emberline token --from people.csv --out tokens.csv 2>&1\nexists",
		`hq$ printf 'Name,Role,Last day\nkim,dispatcher,2099-11-01\n' | emberline token --from - 2>&1`+"\nthe column \"Role\", the column \"Last day\"\n1 crew, and 1 of them never expire",
		`hq$ printf 'Name;Rights;Expires\nnew;crew;\nJo Doe;crew;\nal;boss;\nbo;;2001-01-01\nnew;;\n' > bad.csv`,
		"hq$ ! emberline token --from bad.csv 2>&1\nno token was issued\nline 3:\nline 4: unknown rights\nline 5: expires\nline 6: name",
		"hq$ ! emberline revoke name --from bad.csv 2>&1\nnothing was revoked\nline 2: this replica knows no token",
		`hq$ printf 'name\nadmin\n' > own.csv && ! emberline revoke name --from own.csv 2>&1`+"\nthe token that you are using",
	))
}
