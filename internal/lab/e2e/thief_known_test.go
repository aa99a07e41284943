package e2e

import (
	"fmt"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/knownbug"
)

func TestALaptopGetsNoHoldByNamingItsSite(t *testing.T) {
	office := foundCluster(t)
	hold := &client.PutHold{ID: "valley", Site: "valley", Resources: []string{"T-14"}, Start: afternoon, End: afternoon.Add(24 * time.Hour), When: client.Always}
	office.commits(append(fleet(), client.Write{PutHold: hold})...)
	laptop := office.enrols("h7")
	laptop.switchOff()
	laptop.switchOn("--site", "valley")

	laptop.await("caught up, or it would answer pending", func(s client.Status) bool { return s.Ready && s.Commit > uint64(len(fleet())) })
	laptop.commits(bookTender("h7:1"))
	var symptom error
	if r := laptop.final(laptop.user(), "h7:1"); len(r.Slots) == 1 && r.Slots[0].Resource == "T-14" {
		symptom = fmt.Errorf("a laptop that has never been there gets %s", describe(r))
	}
	knownbug.Stands(t, "access-2", symptom)
}

func TestAThiefsAmendSupersedesNothingOnceHeIsRevoked(t *testing.T) {
	office := foundCluster(t)
	office.commits(fleet()...)
	stolen, fresh := office.run("token", "e41"), office.run("token", "e41")
	amend := func(token, id string, hours time.Duration) client.Result {
		needs := []client.Need{{Resource: "T-14", Start: afternoon, End: afternoon.Add(hours * time.Hour)}}
		office.submit(office.as(token), client.Write{ID: id, Amend: &client.Amend{Booking: "e41:1", Needs: needs}})
		return office.final(office.as(token), id)
	}
	office.submit(office.as(stolen), bookTender("e41:1"))
	amend(stolen, "e41:1000000", 1)
	office.run("revoke", "token", stolen, "--wait")
	var symptom error
	if r := amend(fresh, "e41:2", 4); r.Cause == client.Superseded {
		symptom = fmt.Errorf("the crew's own amend is %s", describe(r))
	}
	knownbug.Stands(t, "access-4", symptom)
}
