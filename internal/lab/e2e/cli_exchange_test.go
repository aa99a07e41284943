package e2e

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

func TestImportCallsNoRowBookedWhoseNoteDiffers(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	load := func(note string, code int, pattern string) {
		t.Helper()
		u.save("plan.csv", fmt.Sprintf("resource,start,end,note\nT-14,%[1]s 06:00,%[1]s 18:00,%s\n", inDays(2), note))
		u.expect("import "+u.home+"/plan.csv --wait", code, pattern)
	}
	load("\"gate code\n4411\"", 0, "1 booked")
	load("gate code 4411", 0, "1 are already booked")
	load("", 0, "1 are already booked")
	load("gate code 9000", 3, "line 2, .* with another note")
}

func TestExportsLeaveWorkedHoursWithTheIncidentThatHadThem(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u, start, end := l.as("hq", trust.Dispatcher, "voter-1"), hoursFromNow(-4), hoursFromNow(4)
	u.expect("book T-14 "+start+"/"+end+" --incident Cedar --id a:1 --wait", 0)
	const ofCedar = "export --format ics --incident Cedar"
	u.expect(ofCedar, 0, "STATUS:CONFIRMED")
	u.expect("amend a:1 --incident Pine --wait", 0)

	worked, toCome := "a:1,committed,active,T-14,"+start+".*,Cedar,.*\n", "a:1,committed,active,T-14,.*,"+end+".*,Pine,.*\n"
	u.expect("export", 0, "^.*\n"+worked+toCome+"$")
	u.expect("export --incident Cedar", 0, "^.*\n"+worked+"$")
	u.expect("export --incident Pine", 0, "^.*\n"+toCome+"$")
	u.expect("export --incident Cedar --during "+hoursFromNow(2)+"+1h", 0, "^.*\n$")
	u.expect("export all.csv", 0)
	u.expect("import all.csv", 0, "2 are already booked")
	const only = "^(?:[^U].*\n)*UID:%s@emberline\r\n(?:[DLS].*\n)*STATUS:CONFIRMED\r\nEND:VEVENT\r\nEND:VCALENDAR"
	u.expect(ofCedar, 0, fmt.Sprintf(only, "a:1/0"))
	u.expect("export --format ics --incident Pine", 0, fmt.Sprintf(only, "a:1/0.1"))

	l.settle()
	l.as("hq", trust.Dispatcher, campServer).expect("export", 0, "keeps no history", start+".*"+end+".*Pine")

	// The voter fails after it has given the status, so the camp is asked for the history.
	front := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		to := "voter-1"
		if strings.HasSuffix(r.In.URL.Path, "/history") {
			to = campServer
		}
		r.Out.URL.Scheme, r.Out.URL.Host = "http", strings.TrimPrefix(l.replica(to).URL, "http://")
	}})
	defer front.Close()
	u.expect("export --url "+front.URL, 0, "keeps no history", start+".*"+end+".*Pine")
}

func TestAMistypedYearOverflowsNoTotalOfHours(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	start := time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC)
	c := l.at("voter-1")
	l.final(c, l.submit(c, client.Write{Book: &client.Book{Needs: []client.Need{{Resource: "T-14", Start: start, End: start.AddDate(400, 0, 0)}}}}).ID)
	l.user("voter-1").expect("export --format hours", 0, `total,3506328\.00,`)
}

func TestCancelOfAnIncidentRefusesToRewrite(t *testing.T) {
	up(t, cluster.Spec{Voters: 1}).user("voter-1").expect("cancel --incident Cedar --rewrite --yes", 2, "--rewrite .* one booking")
}

func TestANoteWithAHashIsNoSpreadsheetsError(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.expect("book T-14"+thatDay+"--note #URGENT! --wait", 0)
	u.expect("export all.csv", 0)
	u.expect("import all.csv", 0, "1 are already booked")
}
