package phrase

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"emberline/client"
)

// Slots words what a booking holds.
func Slots(all []client.Slot, zone *time.Location) string { return cmp.Or(slots(all, zone), "nothing") }

// Change words a change in one line.
func Change(c client.Change, zone *time.Location) string {
	line := fmt.Sprintf("%s  %s  %s", c.Booking, State(c.State), Kind(c))
	if len(c.Now) > 0 || c.Kind == client.ChangeArchived {
		line += ": holding " + Now(c, zone)
	}
	if line += " (" + Why(c) + ")"; c.Kind != client.ChangeOutOfService {
		line += "; it was holding " + Was(c, zone)
	}
	for _, i := range c.SlotsOut {
		if len(c.Now) > 1 {
			line += "; " + c.Now[i].Resource + " is out"
		}
	}
	if c.Incident != "" {
		line += "; its incident is " + c.Incident
	}
	if c.ToldBy != "" {
		line += "; " + c.ToldBy + " has passed this on"
	}
	return Plain(line)
}

// Now words what a changed booking holds.
func Now(c client.Change, zone *time.Location) string {
	if len(c.Now) == 0 && c.Kind == client.ChangeArchived {
		return "nothing in open time"
	} else if len(c.Now) == 0 && c.Kind == client.ChangePending {
		return "not known yet"
	}
	return Slots(c.Now, zone)
}

// Was words what its owner took it to hold, and what the owner had asked for if there is nothing else to name it by.
func Was(c client.Change, zone *time.Location) string {
	was := Slots(c.Was, zone)
	if c.Kind == client.ChangeGained && c.ToldBy != "" && was == Slots(c.Now, zone) { // what dispatch has told counts as an answer
		was = Slots(nil, zone)
	}
	if len(c.Was) == 0 && (c.Kind == client.ChangeArchived || c.Kind == client.ChangePending) {
		was = "something or nothing"
	}
	var asked []client.Slot
	for _, a := range c.Asked {
		asked = append(asked, client.Slot{Resource: cmp.Or(a.Resource, "any "+a.Kind), Start: a.Start, End: a.End})
	}
	if asked != nil {
		was += ", and asked for " + slots(asked, zone)
	}
	return was
}

// Kind words what sort of change it is.
func Kind(c client.Change) string {
	switch {
	case c.Kind == client.ChangeOutOfService && len(c.SlotsOut) == 0:
		return "out of service, only for time that is over"
	case c.Kind == client.ChangeOutOfService:
		return "OUT OF SERVICE"
	case c.Kind == client.ChangeRefilled && len(c.SlotsOut) == 0:
		return "refilled as " + c.FilledBy
	case len(c.SlotsOut) > 0:
		return string(c.Kind) + ", and OUT OF SERVICE"
	}
	return string(c.Kind)
}

var causes = map[client.Cause]string{
	"held":            "taken",
	"on_hold":         "on hold for another site",
	client.OverLimit:  "it would have passed a duty limit",
	"better_choice":   "a better choice came free",
	"undone":          "what you acknowledged was tentative",
	"was_pending":     "its first result",
	"catching_up":     "this replica is catching up; look again",
	"retried":         "it was sent twice, and the answers differed",
	"foreign_id":      "another name had taken its id",
	"superseded":      "another change of yours stands in its place",
	client.Past:       "its time was over",
	client.Reassigned: "given to another",
	"changed":         "it had been changed meanwhile",
}

// Why words who or what caused a change.
func Why(c client.Change) string {
	what := cmp.Or(causes[c.Cause], strings.ReplaceAll(string(c.Cause), "_", " "))
	switch {
	case c.Kind == client.ChangeArchived:
		return "this replica has forgotten the rest; ask a voter"
	case c.By == "":
		return what
	case c.Cause == "edited" || c.Kind == client.ChangeOutOfService:
		return "by " + c.By
	}
	return what + " by " + c.By
}
