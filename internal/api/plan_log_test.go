package api

import (
	"testing"

	"emberline/client"
)

func TestTheLogGivesEachStepItsOwnKeep(t *testing.T) {
	kept, loose := book("a", "T-14", 0, 1), book("b", "T-15", 0, 1)
	kept.Book.Keep, loose.Book.Keep = new(true), new(false)
	sent, _ := planOf(&client.Write{Plan: []client.Alternative{{Do: []client.Step{kept.Step(), loose.Step()}}}})
	logged, _ := planOf(writeOf("plan", &sent))
	same(t, []bool{logged.Keep, logged.Steps[0].Keep, logged.Steps[1].Keep}, []bool{true, true, false})
}
