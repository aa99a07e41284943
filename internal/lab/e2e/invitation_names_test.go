package e2e

import (
	"strings"
	"testing"

	"emberline/client"
)

func TestAReplacedServerGivesAwayNoLaptopsName(t *testing.T) {
	office := foundCluster(t, "--site", "office")
	office.commits(fleet()...)
	old := office.enrols("post", "--role", "camp", "--site", "ridge")
	next := newComputer(t) // which has joined before there was a laptop to tell it of
	next.run("join", office.run("invite", "spare", "--role", "camp", "--site", "ridge"), "--api", next.api, "--listen", next.peer)
	old.await("ready", func(s client.Status) bool { return s.Ready })
	laptop := old.enrols("e", "--count", "2")
	laptop.commits(bookTender("e-1:1"))
	old.run("book", "T-14", "tomorrow 20:00-21:00", "--wait", "--token", old.run("token", "e-2")) // a phone's
	laptop.switchOff()
	old.switchOff()

	next.switchOn()
	next.commits(client.Write{ID: "spare:1", Cancel: &client.Cancel{Booking: "spare:0"}})
	if said := newComputer(t).run("join", next.run("invite", "e", "--count", "2")); !strings.Contains(said, "e-3@ridge") {
		t.Error(said)
	}
}

func TestAMachineTakesNoPersonsName(t *testing.T) {
	office := foundCluster(t, "--site", "office")
	office.commits(fleet()...)
	office.run("token", "dana")
	office.refuses("somebody's token", "invite", "admin", "--role", "lone")
	office.refuses("somebody's token", "invite", "dana", "--role", "lone")
	office.refuses("somebody's token", "invite", "dana", "--role", "camp", "--site", "ridge")
	office.run("invite", "dana", "--role", "lone", "--replace")
	office.run("revoke", "name", "dana", "--wait")
	newComputer(t).run("join", office.run("invite", "dana", "--role", "lone"))
	office.refuses("a site by itself", "invite", "post", "--role", "camp", "--site", "Dana")
}
