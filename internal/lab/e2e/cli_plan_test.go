package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

func TestSwappingAndBookingInsteadOfAnother(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	dispatch, engine := l.as("hq", trust.Dispatcher, "voter-1"), l.as("e41", trust.Crew, "voter-1")
	underWay := " " + time.Now().UTC().Add(-4*time.Hour).Format("2006-01-02T15:04") + "+8h "
	engine.expect("book T-14"+underWay+"--id e41:1 --incident Cedar --wait", 0)
	dispatch.expect("book T-22"+underWay+"--id hq:1 --wait", 0)
	engine.expect("swap e41:1 hq:1", 6, "does not belong")
	dispatch.expect("swap e41:1 e41:1", 2, "both have T-14")
	for range 2 {
		dispatch.expect("swap e41:1 hq:1 --id hq:2 --wait", 0, "e41:1 holds T-22 .*, T-14 .*; hq:1 holds T-14 .*, T-22 ")
	}
	engine.expect("changes", 0, "e41:1 +final +amended")

	engine.expect("book T-14 now+1h --instead-of e41:1 --wait", 3, "T-14 is held by hq:1")
	engine.expect("show e41:1", 0, "Holds +T-22")
	for range 2 {
		dispatch.expect("book T-22"+thatDay+"--instead-of e41:1 --id hq:3 --wait", 0, "booked T-22 .*, T-14 .*the booking is still e41:1")
	}
	engine.expect("show e41:1", 0, `Incident +Cedar\nOwner +e41`)
	for _, unit := range []string{"T-14", "T-22"} { // each frees the one before
		engine.expect("book "+unit+thatDay+"--instead-of e41:1 --wait", 0)
	}

	engine.expect("book T-22"+thatDay+"--request E-7 --wait", 3, "held")
	dispatch.expect("fill E-7 T-14 --id hq:4 --wait", 0)
	dispatch.expect("book T-14"+thatDay+"--instead-of hq:4 --wait", 0)
	dispatch.expect("unfilled --owner e41", 0, "No unfilled requests")
}

func TestAPlanFromAFile(t *testing.T) {
	u := up(t, cluster.Spec{Voters: 1}).user("voter-1")
	plan := func(text string) string {
		u.save("plan.json", text)
		return "plan " + filepath.Join(u.home, "plan.json") + " --wait"
	}
	const book = `{"book": {"needs": [{"resource": "T-14", "start": "2099-08-03T14:00:00Z", "end": "2099-08-03T18:00:00Z"}]}}`
	u.expect(plan("\ufeff[{\"if\": \"stands('h:1')\", \"do\": ["+book+"]},\r\n{\"do\": ["+book+"]}]\r\n")+" --id p:1", 0, "final +applied alternative 1: p:1.1 booked T-14")
	u.expect(plan(`[{"if": "!stands('p:1.1')", "do": [`+book+`]}]`), 3, "condition")
	u.expect(plan(`[{"if": "stand('p:1.1')", "do": [`+book+`]}]`), 2, `plan\[0\].if`)
	u.expect(plan(`[{"steps": []}]`), 2, `"steps"`)
	u.expect("cancel p:1.1 --wait", 0, "applied")
}
