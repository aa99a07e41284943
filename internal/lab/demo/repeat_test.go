package demo

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"emberline/internal/trust"
)

func TestTheFormPlansShiftsOfWhichAClashTakesOne(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", hour(24+15), hour(24+16)))
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.fillIn("T-14", "Engine 41")
	crew.enter("#repeating [name=days]", "3")
	crew.sees("#apart", "a booking of its own")
	crew.inspect("repeat")
	f.meddle(meddling{"/v1/writes/batch": broken})
	crew.send()
	crew.sees("#done", "Not saved yet.*3 shifts")
	f.meddle(meddling{})
	crew.sees("#answers", "You asked for T-14.*You got T-22")
	r.expectUnits(engine, "T-14", "T-14", "T-22")

	again := exec.CommandContext(t.Context(), binary(), "book", "T-14", hour(14).Format(time.RFC3339)+"+4h", "--else", "T-22", "--crew", "engine 41", "--repeat", "1")
	again.Env = append(os.Environ(), "EMBERLINE_HOME="+t.TempDir(), "EMBERLINE_URL="+r.url(office), "EMBERLINE_TOKEN="+r.newToken(engine, trust.Crew))
	if said, _ := again.CombinedOutput(); !strings.Contains(string(said), "1 rejected") {
		t.Errorf("the command line took the page's shift for another: %s", said)
	}
}
