package phrase

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"

	"emberline/client"
)

// State words a state so that the two can't be mistaken for each other without colour.
func State(s client.State) string {
	if s == client.Committed {
		return "final"
	}
	return "TENTATIVE"
}

// Result words a result in one line.
func Result(r client.Result, zone *time.Location) string {
	line := fmt.Sprintf("%s  %s  %s", r.ID, State(r.State), Outcome(r, zone))
	if r.CoveredBy != "" {
		line += ", covered by " + r.CoveredBy
	}
	if r.Reason != "" {
		line += " (" + r.Reason + ")"
	}
	return Plain(line)
}

// Outcome words what a write did and got.
func Outcome(r client.Result, zone *time.Location) string {
	if r.Alternative != nil {
		steps := make([]string, len(r.Steps))
		for i, step := range r.Steps {
			if steps[i] = step.ID + " booked " + slots(step.Slots, zone); step.Booking != "" {
				steps[i] = step.Booking + " holds " + cmp.Or(slots(step.Slots, zone), "nothing")
			}
		}
		return fmt.Sprintf("applied alternative %d: %s", *r.Alternative, strings.Join(steps, "; "))
	}
	return strings.TrimSpace(string(r.Outcome) + " " + slots(r.Slots, zone))
}

// Booking words how a booking stands.
func Booking(b client.Booking, zone *time.Location) string {
	switch {
	case b.Status == client.Diverted:
		if len(b.Slots) > 0 {
			return "DIVERTED by " + b.Version + ", after " + slots(b.Slots, zone)
		}
		return "DIVERTED by " + b.Version
	case b.Status == client.Cancelled && len(b.Slots) > 0:
		return "cancelled, after " + slots(b.Slots, zone)
	case b.Status == client.Cancelled:
		return "cancelled"
	case b.OutOfService:
		return "OUT OF SERVICE " + slots(b.Slots, zone)
	}
	return "holding " + slots(b.Slots, zone)
}

func slots(all []client.Slot, zone *time.Location) string {
	var words []string
	for _, s := range all {
		words = append(words, s.Resource+" "+Window{s.Start, s.End}.In(zone))
	}
	return strings.Join(words, ", ")
}

var utcTime = regexp.MustCompile(`\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ`)

// Warning words one with its times in a zone.
func Warning(w client.Warning, zone *time.Location) string {
	return Plain(utcTime.ReplaceAllStringFunc(w.Text, func(text string) string {
		if t, err := time.Parse(time.RFC3339, text); err == nil {
			return t.In(zone).Format("Mon 2006-01-02 15:04 MST")
		}
		return text
	}))
}

// Revoke words what a revocation shuts out.
func Revoke(r client.Revoke, zone *time.Location) string {
	switch {
	case r.Name != "":
		return fmt.Sprintf("the tokens of %s from before %s", r.Name, r.IssuedBefore.In(zone).Format(time.DateTime+" MST"))
	case r.Token != "":
		return "token " + r.Token
	case r.Issued:
		return "replica " + r.Replica + " and all that it signed"
	}
	return "replica " + r.Replica
}

// Plain blanks control characters, so that another crew's text can't drive the terminal.
func Plain(text string) string {
	return strings.Map(func(c rune) rune {
		if unicode.IsControl(c) {
			return ' '
		}
		return c
	}, text)
}

// Health says in a sentence whether writes are becoming final at a replica, and if not, why.
func Health(s client.Status) string {
	switch {
	case s.Refusing != "":
		return "No bookings are taken, because " + s.Refusing + ". Book at another replica."
	case s.Revoked:
		return "Don't book here: " + strings.TrimSuffix(s.Stalled, ".") + "."
	case s.UpgradeNeeded:
		return "Upgrade needed: this release is too old for the cluster. Bookings are still taken, and passed on."
	case s.OldFolder != "":
		return "No reads are served, because this replica lacks " + s.OldFolder + ". Bookings are still taken, and answered as pending."
	case s.Stalled != "":
		return "Commits are stalled: " + strings.TrimSuffix(s.Stalled, ".") + ". Bookings are still taken, and stay tentative."
	case !s.Ready || s.Horizon > s.Commit:
		return fmt.Sprintf("Catching up: this replica has %d of %d known commits.", s.Commit, max(s.Commit, s.Horizon))
	case s.Alarm != "":
		return "Commits are arriving, but this replica needs an operator: see the alarm."
	default:
		return "Commits are flowing."
	}
}
