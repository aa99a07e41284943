package e2e

import (
	"testing"

	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

func TestTheHoursOfAMistypedNameAreNotFound(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.expect("book T-14 "+hoursFromNow(-4)+"+2h --incident Cedar --wait", 0)
	u.expect("export --format hours --resource t-14 --resource T-22 --incident cedar", 0, "total,2.00")
	u.expect("export --format hours --resource T-14 --resource T22", 5, "--resource T22")
	u.expect("export --format hours --incident Ceder", 5, `"Ceder" has no hours`)
	u.expect("export --format hours --incident Cedar --during "+hoursFromNow(2)+"+1h", 0, "total_lost_hours\n$")
	u.expect("incident put Pine 44.1,-121.3 --wait", 0)
	u.expect("export --format hours --incident Pine", 0, "total_lost_hours\n$")
}

func TestAnExportAtACutOffVoterLeavesWorkedHoursWithTheirIncident(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3})
	u, start, end := l.as("hq", trust.Dispatcher, "voter-1"), hoursFromNow(-4), hoursFromNow(4)
	u.expect("book T-14 "+start+"/"+end+" --incident Cedar --id a:1 --wait", 0)
	l.must(l.Kill("voter-2"))
	l.must(l.Kill("voter-3"))
	u.expect("book T-22 "+start+"/"+end+" --incident Cedar --id a:2", 0)
	u.expect("amend a:1 --incident Pine", 0)
	u.expect("amend a:2 --incident Pine", 0)
	u.expect("export --incident Cedar", 0, "a:1,tentative,active,T-14,"+start, "a:2,tentative,active,T-22,"+start)
	u.expect("amend a:1 --incident Oak --rewrite", 0)
	u.expect("export --incident Oak", 0, "a:1,tentative,active,T-14,"+start+".*"+end)
}
