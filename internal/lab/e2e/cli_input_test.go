package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/lab/cluster"
)

// These tests hold the command line to what its user meant by a file, a time or a name.

func (u user) save(name, content string) {
	u.t.Helper()
	u.must(os.WriteFile(filepath.Join(u.home, name), []byte(content), 0o600))
}

func TestImportReadsASpreadsheetAndNamesWhatItIgnores(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.save("fleet.csv", "Unit ID;Kind;Lat;Lon;Owner;Status\r\nD-1;dozer;44,5;-121;county;Out of service\r\n;;;;;\r\n")
	u.expect("import fleet.csv --wait --ignore owner", 0, `ignored in .*fleet.csv: the column "Owner"\n`)
	u.expect("show D-1", 0, `TAGS\n.*44.5000,-121.0000 +OUT`)
	u.expect("import fleet.csv --wait", 0, `kept as attributes.*: owner\.\n`)
	u.expect("show D-1", 0, `44.5000,-121.0000 +OUT.*owner=county`)
	u.save("fleet.csv", "id,kind,lat,lon,Status\nD-2,dozer,44,-121,ready\nD-3,dozer,44,-121,in the shop\n")
	u.expect("import fleet.csv", 2, `line 3: Status: "in the shop"`)
	u.expect("show D-2", 5)
	headings := "id,kind,lat,lon"
	for i := range booking.AttributesMax + 1 {
		headings += fmt.Sprint(",fact", i)
	}
	u.save("wide.csv", headings+"\nD-4,dozer,44,-121,7"+strings.Repeat(",", booking.AttributesMax)+"\n")
	u.expect("import wide.csv --wait", 0, "kept as attributes")
	u.expect("show D-4", 0, "fact0=7")
}

func TestCommandsCanNameWhatHasAComma(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.save("fleet.csv", "id,kind,lat,lon\n\"D-3,reserve\",dozer,44,-121\nDozer 4,dozer,44,-121\n")
	u.expect("import fleet.csv --wait", 0)
	u.expect("book T-14"+thatDay, 0)
	u.expect("book T-14"+thatDay+"--else T-22,T-31", 2, "repeat the flag")
	u.expect("book T-14"+thatDay+"--else D-3,reserve --id e41:1 --wait", 0, "booked D-3,reserve ")
	u.expect("list D-3,reserve", 0, "e41:1")
	u.expect("export --resource D-3,reserve", 0, `e41:1,committed,active,"D-3,reserve"`)
	u.expect("export --resource T-22,T-14", 0, `,T-14,`)

	put := u.command("hold put ridge camp-1" + thatDay + "- --wait")
	put.Stdin = strings.NewReader("Dozer 4\r\nD-3,reserve\r\n")
	u.must(put.Run())
	u.expect("hold --json", 0, `"D-3,reserve"`, `"Dozer 4"`)
}

func TestAZoneThatCannotBeReadBooksNoLocalTime(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	for _, c := range []struct {
		tz, line, want string
		code           int
	}{
		{"America/Los Angeles", "book T-14" + thatDay, "names no time zone", 2},
		{"America/Los Angeles", "archive --before 2020-01-01", "names no time zone", 2},
		{"America/Los Angeles", "book T-22 2040-08-03T14:00:00Z+1h", "Times are shown in UTC", 0},
		{"America/Los_Angeles", "book T-14" + thatDay + "--json", `"start":"2040-08-03T21:00:00Z"`, 0},
	} {
		cmd := u.command(c.line)
		cmd.Env = append(cmd.Env, "TZ="+c.tz)
		if output, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != c.code || !strings.Contains(string(output), c.want) {
			t.Errorf("%+v: %v\n%s", c, cmd.ProcessState, output)
		}
	}
}

func TestAnAmendWithoutADayStaysOnItsBookingsDay(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, other := l.user("voter-1"), l.user("voter-1")
	u.expect("book T-14 2040-08-03T22:00-06:00 --id e41:1 --wait", 0)
	other.expect("amend e41:1 T-14 23:00-08:00 --id e41:2 --wait", 0, "2040-08-03 23:00 to Sat 2040-08-04 08:00")
	u.expect("amend e41:1 T-14 2040-09-01T22:00-06:00 --wait", 0)
	other.expect("amend e41:1 T-14 23:00-08:00 --id e41:2", 0, "2040-08-03 23:00") // the same write
	u.expect("amend e14:1 T-14 23:00-08:00", 5, "the day of e14:1 is not known")

	start := time.Now().UTC().Add(-4 * time.Hour)
	u.expect("book T-22 "+start.Format("2006-01-02T15:04")+"+8h --id e41:3", 0)
	u.expect("amend e41:3 T-22 "+start.Format("15:04")+"+3h", 0, "T-22 "+start.Format("Mon 2006-01-02 15:04"))
}

func TestACalendarExportCancelsWhatHasGone(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.expect("book T-14"+thatDay+"--id e41:1 --wait", 0)
	u.expect("book T-22 T-31"+thatDay+"--id e41:2 --wait", 0)
	const onT22, thatWeek = "export --format ics --resource T-22", "export --format ics --during 2040-08-01T00:00+168h"
	u.expect(thatWeek, 0, "SUMMARY:T-14", "SUMMARY:T-22", "SUMMARY:T-31")
	u.expect(onT22, 0, "SUMMARY:T-22")

	u.expect("cancel e41:1 --wait", 0)
	u.expect("amend e41:2 T-31 2040-09-01T14:00-18:00 --wait", 0)
	event := func(uid, start, status string) string {
		return "UID:" + uid + "@emberline\r\n(?:[DLS].*\n)*DTSTART:" + start + ".*\n(?:[DLS].*\n)*STATUS:" + status
	}
	u.expect(thatWeek, 0, event("e41:1/0", "20400803", "CANCELLED"), event("e41:2/0", "20400901", "CONFIRMED"), event("e41:2/1", "20400803", "CANCELLED"))
	u.expect(onT22, 0, event("e41:2/0", "20400803", "CANCELLED"))
}

func TestImportPassesAProxyThatLimitsBodies(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u, fleet := l.user("voter-1"), "id,kind,lat,lon\n"
	for i := range 100 {
		fleet += fmt.Sprintf("D-%d,dozer,44,-121\n", i)
	}
	u.save("fleet.csv", fleet)
	u.expect("import fleet.csv --wait"+l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if r.ContentLength > 4000 {
			http.Error(w, "<html>", http.StatusRequestEntityTooLarge)
			return
		}
		replica.ServeHTTP(w, r)
	}), 0, "Imported 100 resources: final")
	u.expect("list --fleet", 0, `(?m)(^D-.*\n){100}`)
}

func TestCommandsTakeNoSlipInSilence(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.expect("book T-14 2040-08-03 06:00-18:00 --else 1h", 0, "booked T-14 Fri 2040-08-03 06:00-18:00", `--else: .* no resource "1h"`)
	u.expect("hold put old office-1 2020-08-03T06:00-18:00 T-22 --always --wait", 0)
	u.expect("hold", 0, "old +final +office-1 +always +over")
}

func TestAUnitIsSentFarOnlyOnPurpose(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.save("fleet.csv", "id,kind,lat,lon\nT-14,tender,44,121\nT-22,tender,0,0\n")
	for _, flag := range []string{"--dry-run", "--wait"} {
		u.expect("import fleet.csv "+flag, 2, "line 2: T-14: .* slip for 44,-121; give --far", "line 3: T-22: 0,0")
	}
	u.expect("move T-14 44,121 --wait", 2, "T-14 was not moved: .* slip for 44,-121")
	u.expect("move T-14 0,0 --wait", 2, "no fix")
	u.expect("show T-14", 0, ",-121")
	u.expect("move T-14 44,121 --far --wait", 0)
	u.expect("move T-14 44,-121 --wait", 0)
	u.expect("import fleet.csv --far --positions --wait", 0, "Imported 2")

	gone := httptest.NewServer(http.NotFoundHandler()) // a proxy without its replica
	defer gone.Close()
	u.save("fleet.csv", "id,kind,lat,lon\nT-14,tender,44,121\n")
	u.expect("import fleet.csv --dry-run --url "+gone.URL, 0, "not compared with the fleet", "1 resources are fit")
}
