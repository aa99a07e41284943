package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

// A staleRead is a command between whose read and write somebody at the office changes what it has read.
type staleRead struct {
	setUp     func(office, desk user) (command string)
	meanwhile string   // the office's command
	code      int      // of the command, if its replica has heard of that
	says      string   // likewise
	after     []string // a command at the office, and patterns for its output
	told      string   // a further one for after an outage
}

func (r staleRead) run(t *testing.T) {
	for _, outage := range []bool{false, true} {
		t.Run(map[bool]string{false: "at once", true: "across an outage"}[outage], func(t *testing.T) {
			l := up(t, cluster.Spec{Voters: 1, Camps: 1})
			office, desk := l.as("hq", trust.Admin, "voter-1"), l.as("dana", trust.Dispatcher, map[bool]string{false: "voter-1", true: campServer}[outage])
			command := r.setUp(office, desk)
			if l.settle(); outage {
				l.must(l.Cut("camp-1"))
				desk.expect(command, 0, "TENTATIVE")
				office.expect(r.meanwhile, 0)
				l.must(l.Heal("camp-1"))
			} else {
				var once sync.Once
				desk.expect(command+" --wait"+l.through("voter-1", func(w http.ResponseWriter, req *http.Request, replica http.Handler) {
					if strings.HasPrefix(req.URL.Path, "/v1/writes") && req.Method == http.MethodPost {
						once.Do(func() {
							if output, err := office.command(r.meanwhile).CombinedOutput(); err != nil {
								t.Errorf("%s: %v\n%s", r.meanwhile, err, output)
							}
						})
					}
					replica.ServeHTTP(w, req)
				}), r.code, r.says)
			}
			l.settle()
			if office.expect(r.after[0], 0, r.after[1:]...); outage {
				office.expect(r.after[0], 0, r.told)
			}
		})
	}
}

// output runs a command that must succeed.
func (u user) output(line string) string {
	u.t.Helper()
	output, err := u.command(line).Output()
	u.must(err)
	return string(output)
}

func leaveE7Unfilled(office user) {
	office.expect("book T-14"+thatDay+"--id hq:1 --incident Pine --wait", 0)
	office.expect("book T-14"+thatDay+"--id hq:2 --for e41 --incident Cedar --request E-7 --wait", 3)
}

func TestAFillBooksNoRequestThatHasBeenWithdrawn(t *testing.T) {
	for _, command := range []string{"fill --all", "fill E-7", "fill E-7 T-22"} {
		t.Run(command, staleRead{
			setUp:     func(office, _ user) string { leaveE7Unfilled(office); return command },
			meanwhile: "cancel hq:2 --wait", code: 3, says: "had been withdrawn",
			after: []string{"history --since 1h --incident Cedar", `^.*\n.* refused .*\n.* hq +withdrawn .*\n(.* refused .*\n)?$`},
			told:  `dana +refused +nothing +nothing, and asked for T-22 .* changed\n`,
		}.run)
	}
}

func TestAHandoverListsAFillThatWasLost(t *testing.T) {
	staleRead{
		setUp:     func(office, _ user) string { leaveE7Unfilled(office); return "fill E-7 T-22" },
		meanwhile: "book T-22" + thatDay + "--wait", code: 3, says: "T-22 is held",
		after: []string{"history --since 1h --incident Cedar"}, told: `dana +refused +nothing +nothing, and asked for T-22 .* held\n`,
	}.run(t)
}

func TestASuggestedDivertTakesNoMoreThanItShowed(t *testing.T) {
	staleRead{
		setUp: func(office, desk user) string {
			office.expect("incident put Cedar T-14 --priority 1 --wait", 0)
			leaveE7Unfilled(office)
			office.settle()
			return regexp.MustCompile("emberline (.*)").FindStringSubmatch(desk.output("fill --all --dry-run --within 0.001"))[1]
		},
		meanwhile: "amend hq:1 T-14 T-22 2040-08-03T14:00-23:00 --wait", code: 3, says: "hq:1 was not diverted, since it has changed",
		after: []string{"list", `hq:1 +final +active +T-14 .*-23:00 .*\nhq:1 +final +active +T-22 .*-23:00`},
	}.run(t)
}

func TestCancellingHalfOfADoubleNeedsTheOtherHalf(t *testing.T) {
	staleRead{
		setUp: func(office, _ user) string {
			office.expect("book T-14"+thatDay+"--id hq:1 --for e41 --incident Pine --request E-7 --wait", 0)
			office.expect("book T-22"+thatDay+"--id hq:2 --for e41 --incident Cedar --request E-7 --wait", 0)
			office.expect("unfilled", 0, "emberline cancel BOOKING --keeping OTHER")
			return "cancel hq:2 --keeping hq:1"
		},
		meanwhile: "cancel hq:1 --keeping hq:2 --wait", code: 3, says: "the other booking, hq:1, has been changed or ended",
		after: []string{"show hq:2", `active, final\nHolds +T-22`},
	}.run(t)
}

func TestAnIncidentsEditLeavesWhatItDoesNotName(t *testing.T) {
	edits := []string{"incident put Pine --priority 1", "incident put Pine 44.5,-121"}
	for i, edit := range edits {
		t.Run(edit, staleRead{
			setUp: func(office, _ user) string {
				office.expect("incident put Pine 44,-121 --priority 3 --wait", 0)
				return edit
			},
			meanwhile: edits[1-i] + " --wait", says: "applied",
			after: []string{"incident", `Pine +1 +44.5000,`},
		}.run)
	}
}

func TestAnImportWritesOnlyWhatItChanges(t *testing.T) {
	staleRead{
		setUp: func(office, desk user) string {
			const head = "id,kind,lat,lon,tags,in_service,vendor,blade\n"
			office.importFleet(head + "D-1,dozer,44,-121,d6,yes,Acme,3\nD-2,dozer,44,-121,d6,yes,Basin,3\n")
			office.save("fleet.csv", head+"D-1,grader,45,-121,d9,no,Acme,4\nD-2,grader,45,-121,d9,no,Cascade,3\n")
			office.settle()
			desk.save("fleet.csv", strings.Replace(desk.output("export --format fleet"), "Acme", "Bolt", 1))
			return "import fleet.csv"
		},
		meanwhile: "import fleet.csv --wait", says: "Imported 1 resources",
		after: []string{"export --format fleet", "D-1,grader,45,-121,d9,no,4,Bolt\nD-2,grader,45,-121,d9,no,3,Cascade\n"},
	}.run(t)
}

func TestAnImportBehindItsSessionLeavesTheAttributesThatItDoesNotName(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u, atCamp := l.user("voter-1"), " --url "+l.replica(campServer).URL
	u.importFleet("id,kind,lat,lon,blade\nD-1,dozer,44,-121,3\n")
	l.settle()
	l.must(l.Cut("camp-1"))
	u.importFleet("id,kind,lat,lon,in_service,blade\nD-1,dozer,44,-121,no,4\n")
	u.save("fleet.csv", "id,kind,lat,lon,radio\nD-1,dozer,44,-121,R7\n")
	u.expect("import fleet.csv"+atCamp, 0, "STALE")
	u.save("fleet.csv", strings.Replace(u.output("export --format fleet --stale"+atCamp), "R7", "R8", 1))
	u.expect("import fleet.csv --stale"+atCamp, 0, "Imported 1 ")
	l.must(l.Heal("camp-1"))
	l.settle()
	u.expect("show D-1", 0, "OUT.*blade=4.*radio=R8")
}

func TestBelowTheirLevelTheCommandsLeaveTheChecksOut(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1, Level: booking.MendsLevel - 1}).user("voter-1")
	u.expect("incident put Cedar T-14 --wait", 0)
	u.expect("incident put Cedar --priority 1 --wait", 0)
	leaveE7Unfilled(u)
	u.expect("fill E-7 T-14 --divert hq:1/hq:0 --wait", 3, "hq:1 has changed")
	u.expect("fill E-7 T-14 --divert hq:1/hq:1 --id hq:3 --wait", 0)
	u.expect("fill --all --wait", 0, "Filled 1 of 1")
	u.expect("cancel hq:3 --keeping hq:1 --wait", 3, "hq:1 has ended")
	u.importFleet("id,kind,lat,lon,in_service,vendor\nD-1,dozer,44,-121,no,Acme\n")
	u.importFleet("id,kind,lat,lon,blade\nD-1,dozer,44,-121,3\n", "Imported 1 ")
	u.expect("show D-1", 0, "OUT.*blade=3.*vendor=Acme")
}

func TestEveryExportImportsToNoChange(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u := l.user("voter-1")
	u.importFleet("id,kind,lat,lon,in_service,State,attrs.Remarks\nD-1,dozer,44,-121,yes,OR,slow\nD-2,dozer,44,-121,yes,WA,\nD-3,dozer,44,-121,no,,\n")
	u.expect("out-of-service D-1 now+2h --wait", 0)
	u.expect("book D-2 now+4h --crew Engine --incident Cedar --request E-7 --note foam --wait", 0)
	u.expect("move D-3 44.1,-121 --wait", 0)
	request := httptest.NewRequest(http.MethodGet, l.replica("voter-1").URL+"/v1/fleet.geojson", nil)
	request.RequestURI, request.Header = "", http.Header{"Authorization": {"Bearer " + l.Token}}
	answer, err := http.DefaultClient.Do(request)
	l.must(err)
	defer answer.Body.Close()
	fleetMap, err := io.ReadAll(answer.Body)
	l.must(err)

	before := l.status("voter-1").Commit
	for content, says := range map[string]string{
		string(fleetMap): `All \d+ resources are already`, u.output("export --format fleet"): `All \d+ resources are already`, u.output("export"): "1 are already booked",
	} {
		u.save("exported", content)
		u.expect("import exported --wait", 0, says)
	}
	for _, format := range []string{"hours", "ics"} {
		u.save("exported", u.output("export --format "+format))
		u.expect("import exported --wait", 2, "nothing was imported")
	}
	if after := l.status("voter-1").Commit; after != before {
		t.Errorf("the imports have made %d writes", after-before)
	}
}

func TestAShiftThatIsPlannedAgainStaysAsItWasLeft(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, camp, day := l.as("hq", trust.Dispatcher, "voter-1"), l.as("dana", trust.Dispatcher, campServer), inDays(2)
	office.save("plan.csv", fmt.Sprintf("resource,start,end,owner\nT-14,%[1]s 06:00,%[1]s 18:00,e41\n", day))
	l.must(l.Cut("camp-1"))
	camp.expect("import "+office.home+"/plan.csv", 0, "TENTATIVE")
	office.expect("import plan.csv --wait", 0)
	shift := strings.Fields(strings.Split(office.output("list"), "\n")[1])[0]
	office.expect("amend "+shift+" T-22 06:00-18:00 --wait", 0)
	office.expect("import plan.csv --wait", 0, "has been changed since", "1 are already booked")
	l.must(l.Heal("camp-1"))
	l.settle()
	office.expect("cancel "+shift+" --wait", 0)
	office.expect("unfilled", 0, "No unfilled requests")
}

func TestADryRunAgreesWithTheImportAndBothWarn(t *testing.T) {
	u, day := up(t, cluster.Spec{Voters: 1}).user("voter-1"), inDays(2)
	u.expect("limit put day 8h 24h --kind tender --wait", 0)
	u.expect("incident put Cedar T-14 --wait", 0)
	u.save("plan.csv", fmt.Sprintf("resource,start,end,incident\nT-14,%[1]s 06:00,%[1]s 12:00,Ceder\nT-14,%[1]s 13:00,%[1]s 19:00,Cedar\nT-22,%[1]s 06:00,%[1]s 18:00,Cedar\n", day))
	const misspelt = `warning: The incident "Ceder" is not registered. Did you mean Cedar`
	for flag, sum := range map[string]string{"--dry-run": "1 are (free|already)", "--wait": "1 booked. All are final"} {
		u.expect("import plan.csv "+flag, 3, "line 3, .* duty limit day", "line 4, .* duty limit day", sum)
	}
	u.expect("unfilled", 0, "No unfilled requests")
	u.save("plan.csv", fmt.Sprintf("resource,start,end,incident\nT-31,%[1]s 06:00,%[1]s 07:00,Ceder\n", day))
	u.expect("import plan.csv --dry-run", 0, misspelt)
	u.expect("import plan.csv", 0, misspelt)
	u.expect("book T-22 "+day+"T06:00-16:00 --repeat 2 --incident Ceder --override lives --wait", 0, `^[^?]*`+misspelt+`\?[^?]*$`, "more than the duty limit day")
	u.expect("book T-22 "+day+"T19:00-20:00 --incident Ceder --wait", 3)
	u.expect("fill --all --wait", 0, misspelt)
	u.expect("fill --all --incident Cedr", 0, `no incident "Cedr"`)
}

func TestASuggestedDivertCanBeTypedOnceANeedIsOver(t *testing.T) {
	u, now := up(t, cluster.Spec{Voters: 1}).user("voter-1"), time.Now().UTC()
	u.expect("incident put Cedar T-14 --priority 1 --wait", 0)
	u.expect("book T-14"+thatDay+"--wait", 0)
	u.save("plan.json", fmt.Sprintf(`[{"do": [{"book": {"incident": "Cedar", "needs": [{"resource": "T-14", "start": "%s:00:00Z", "end": "%s:00:00Z"},
		{"resource": "T-14", "start": "2040-08-03T14:00:00Z", "end": "2040-08-03T18:00:00Z"}]}}]}]`, now.Add(-4*time.Hour).Format("2006-01-02T15"), now.Add(-2*time.Hour).Format("2006-01-02T15")))
	u.expect("plan plan.json --wait", 3)
	u.expect(regexp.MustCompile("emberline (.*)").FindStringSubmatch(u.output("fill --all --dry-run --within 0.001"))[1]+" --wait", 0, "booked T-14")
}

func TestASwapAdvisesNoFlagThatItLacks(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.expect("book T-14"+thatDay+"--id a:1 --wait", 0)
	u.expect("book H-1"+thatDay+"--id a:2 --wait", 0)
	u.expect("limit put day 1h 24h --kind helicopter --wait", 0)
	u.expect("swap a:1 a:2 --wait", 3, "can pass a limit, by an override in `emberline book`")
}

func TestALostExtensionIsWithdrawnFromTheHomeThatMadeIt(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	crew := l.as("e41", trust.Crew, campServer)
	crew.expect("book T-14"+thatDay+"--id e41:1 --wait", 0)
	l.must(l.Cut("camp-1"))
	crew.expect("amend e41:1 T-14 2040-08-03T14:00-22:00 --id e41:2", 0)
	l.user("voter-1").expect("book T-14 2040-08-03T18:00-22:00 --wait", 0)
	l.must(l.Heal("camp-1"))
	l.settle()
	crew.expect("cancel e41:2 --wait", 0)
	crew.expect("unfilled", 0, "No unfilled requests")
	crew.expect("show e41:1", 0, `active, final\nHolds +T-14`)
}

func TestSlipsInALimitsNameAndAnExportsAreCaught(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.expect("limit put flight-day 8h 24h --kind helicopter --wait", 0)
	u.expect("limit put Flight-Day 10h 24h --kind helicopter --wait", 0)
	u.expect("limit", 0, `^.*\nflight-day .* 10 hours .*\n$`)
	u.expect("export units.geojson", 2, "--format fleet")
}

func TestKeepingNoticesAChangeBeforeTheCommand(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	u.expect("book T-14 2040-08-03T06:00-18:00 --id hq:1 --for e41 --incident Pine --request E-7 --wait", 0)
	u.expect("book T-22 2040-08-03T06:00-18:00 --id hq:2 --for e41 --incident Cedar --request E-7 --wait", 0)
	u.expect("book T-31 2040-08-03T06:00-08:00 --id hq:3 --for e41 --incident Oak --request E-7 --wait", 0)
	u.expect("release hq:1 --at 2040-08-03T08:00 --id hq:4 --wait", 0)
	u.expect("cancel hq:2 --keeping hq:1 --wait", 3, "lacks some of the time of hq:2.* --keeping hq:1/hq:4")
	u.expect("cancel hq:2 --keeping hq:1/hq:1 --wait", 3, "hq:1 has changed")
	u.expect("show hq:2", 0, "active")
	u.expect("cancel hq:3 --keeping hq:1 --wait", 0)
	u.expect("cancel hq:2 --keeping hq:1/hq:4 --wait", 0)
}

func TestWithdrawingADivertedRequestEndsNothingElse(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, desk := l.as("hq", trust.Admin, "voter-1"), l.as("dana", trust.Dispatcher, campServer)
	office.expect("book T-14"+thatDay+"--id hq:1 --for e41 --wait", 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	office.expect("amend hq:1 T-22"+thatDay+"--wait", 0)
	desk.expect("book T-14"+thatDay+"--divert hq:1/hq:1 --for h7", 0)
	desk.expect("cancel hq:1", 0)
	l.must(l.Heal("camp-1"))
	l.settle()
	office.expect("show hq:1", 0, `active, final\nHolds +T-22`)

	office.expect("book T-22"+thatDay+"--divert hq:1 --wait", 0)
	office.expect("book T-22"+thatDay+"--id hq:9 --request hq:1 --for e41 --wait", 3)
	l.settle()
	desk.expect("cancel hq:1 --wait", 3, "has been made again.* cancel hq:9")
}

func TestAnImportBehindItsSessionRestatesOnlyWhatItsUserImported(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	u, other, atCamp := l.as("dana", trust.Dispatcher, "voter-1"), l.as("hq", trust.Admin, "voter-1"), " --url "+l.replica(campServer).URL
	file := func(rows ...string) (text string) {
		for i, row := range rows {
			text += fmt.Sprintf("D-%d,dozer,44,-121,%s\n", i+1, row)
		}
		return "id,kind,lat,lon,in_service,blade\n" + text
	}
	u.importFleet(file("yes,3", "yes,3", "yes,3"))
	l.settle()
	l.must(l.Cut("camp-1"))
	u.importFleet(file("yes,3", "yes,4", "no,3"))
	other.importFleet(file("no,3", "no,4", "no,3"))
	u.save("fleet.csv", file("yes,3", "yes,3", "yes,3"))
	u.expect("import fleet.csv"+atCamp, 0, "STALE", "Imported 2 ")
	l.must(l.Heal("camp-1"))
	l.settle()
	u.expect("export --format fleet", 0, "D-1,dozer,44,-121,,no,3\nD-2,dozer,44,-121,,no,3\nD-3,dozer,44,-121,,yes,3\n")
}

func TestAHandoverNamesTheUnitOfEachLostFill(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, desk := l.as("hq", trust.Admin, "voter-1"), l.as("dana", trust.Dispatcher, campServer)
	leaveE7Unfilled(office)
	office.expect("book T-14"+thatDay+"--id hq:3 --for e41 --incident Cedar --request E-8 --wait", 3)
	l.settle()
	l.must(l.Cut("camp-1"))
	office.expect("cancel hq:2 --wait", 0)
	office.expect("cancel hq:3 --wait", 0)
	desk.expect("fill E-7 T-22", 0)
	desk.expect("fill E-8 T-31", 0)
	l.must(l.Heal("camp-1"))
	l.settle()
	office.expect("history --since 1h --incident Cedar", 0, `asked for T-22 .* changed\n.*asked for T-31 .* changed\n`)
}
