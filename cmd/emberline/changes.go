package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

// labelFlags choose bookings by what they were made with. A crew that is set for the whole
// machine is for booking, and must not hide anything here.
type labelFlags struct {
	Owner    string `env:"-" placeholder:"NAME" help:"Only the bookings that the tokens of this name own."`
	Crew     string `env:"-" unshared:"" help:"Only this crew's."`
	Incident string `env:"-" unshared:"" help:"Only those for this incident."`
	Mine     bool   `env:"-" help:"Only those that your token's name owns, wherever they were made."`
}

func (f labelFlags) filter(selection selectionFlags) (client.Filter, error) {
	window, err := selection.window()
	return client.Filter{Owner: f.Owner, Crew: f.Crew, Incident: f.Incident, Mine: f.Mine, From: window.Start, To: window.End}, err
}

type changesCmd struct {
	Bookings []string `arg:"" optional:"" name:"booking" predictor:"booking" help:"Only the changes to these bookings."`
	Told     bool     `env:"-" xor:"mark" help:"For dispatchers: record that you have told the owners of what is listed, as by radio. Choose that with bookings, --owner, --crew or --incident."`
	WithTold bool     `env:"-" help:"Also list others' changes of which a dispatcher has told them."`
	Seen     bool     `env:"-" xor:"mark" help:"Acknowledge what is listed, so that nobody need call you about it. Only the owner can."`
	Past     bool     `help:"Also list the changes to bookings whose time has passed."`
	labelFlags
	selectionFlags
	jsonFlag
	clientFlags
}

func (c *changesCmd) Run(ctx context.Context, h home) error {
	if c.Told && len(c.Bookings) == 0 && c.Owner+c.Crew+c.Incident == "" {
		return invalidIf(errors.New("--told: say whom you have told, with bookings, --owner, --crew or --incident"))
	}
	return c.at(h, func(d *desk) error {
		filter, err := c.filter(c.selectionFlags)
		if err != nil {
			return err
		}
		all, err := c.read(ctx, d, filter)
		all = c.chosen(all, client.NameIn(d.file.Bearer))
		changes := all
		if !c.Past {
			changes = withoutPast(all)
		}
		if err != nil {
			return err
		} else if len(changes) < len(all) {
			fmt.Fprintln(os.Stderr, "Changes to bookings whose time has passed are left out; --past lists them.")
		}
		if err := c.print(d, changes, changeRows(changes)...); err != nil || !c.Seen && !c.Told {
			return err
		} else if c.Told {
			return markTold(ctx, d, changes)
		}
		return acknowledgeOwn(ctx, d, changes)
	})
}

// read returns the changes to the bookings that are named, or else all. A refilled change names only the first of its losses.
func (c *changesCmd) read(ctx context.Context, d *desk, filter client.Filter) (found []client.Change, err error) {
	if len(c.Bookings) == 0 {
		return client.Collect(d.Changes(ctx, filter, c.view()))
	}
	for _, filter.Apart = range []bool{false, true} {
		wanted := slices.DeleteFunc(slices.Clone(c.Bookings), func(id string) bool {
			return slices.ContainsFunc(found, func(change client.Change) bool { return change.Booking == id || change.FilledBy == id })
		})
		if len(wanted) == 0 {
			break
		}
		for change, err := range d.Changes(ctx, filter, c.view()) {
			if err != nil {
				return nil, err
			} else if slices.Contains(wanted, change.Booking) || slices.Contains(wanted, change.FilledBy) {
				found = append(found, change)
			}
		}
	}
	return found, nil
}

// chosen keeps the user's own changes, told or not: those stay until they are acknowledged.
func (c *changesCmd) chosen(all []client.Change, user string) []client.Change {
	listed := len(all)
	all = slices.DeleteFunc(all, func(change client.Change) bool { return change.ToldBy != "" && change.Owner != user && !c.WithTold })
	if len(all) < listed {
		fmt.Fprintf(os.Stderr, "The %d changes that dispatch has passed on are left out; --with-told lists them.\n", listed-len(all))
	}
	return all
}

func markTold(ctx context.Context, d *desk, changes []client.Change) error {
	if slices.ContainsFunc(changes, isPending) {
		fmt.Fprintln(os.Stderr, "A pending change stays listed, since this replica doesn't have its outcome yet.")
		changes = slices.DeleteFunc(changes, isPending)
	}
	if err := d.MarkTold(ctx, changes); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Recorded %d as told. The owners' own lists keep them until they acknowledge.\n", len(changes))
	return nil
}

func changeRows(changes []client.Change) [][]string {
	if len(changes) == 0 {
		return [][]string{{"No changes."}}
	}
	rows := [][]string{{"BOOKING", "STATE", "CHANGE", "NOW", "WAS", "WHY", "OWNER", "CREW", "INCIDENT"}}
	for _, c := range changes {
		now, was := phrase.Now(c, time.Local), phrase.Was(c, time.Local)
		if c.Kind == client.ChangeOutOfService {
			was = "the same"
		}
		kind := phrase.Kind(c)
		if c.ToldBy != "" {
			kind += ", told by " + c.ToldBy
		}
		rows = append(rows, []string{c.Booking, phrase.State(c.State), kind, now, was, phrase.Why(c), c.Owner, c.Crew, withPriority(c.Incident, c.Priority)})
	}
	return rows
}

// acknowledgeOwn says how many of the changes were the user's to acknowledge.
func acknowledgeOwn(ctx context.Context, d *desk, changes []client.Change) error {
	if slices.ContainsFunc(changes, isPending) {
		fmt.Fprintln(os.Stderr, "A pending change can be acknowledged once this replica has its outcome.")
		changes = slices.DeleteFunc(changes, isPending)
	}
	name, listed := client.NameIn(d.file.Bearer), len(changes)
	changes = slices.DeleteFunc(changes, func(c client.Change) bool { return c.Owner != name })
	if err := d.Acknowledge(ctx, changes); err != nil {
		return err
	}
	if fmt.Fprintf(os.Stderr, "Acknowledged %d.\n", len(changes)); len(changes) < listed {
		fmt.Fprintf(os.Stderr, "Only their owners can acknowledge the other %d. A dispatcher who has called them gives --told.\n", listed-len(changes))
	}
	if slices.ContainsFunc(changes, func(c client.Change) bool { return c.Kind == client.ChangeArchived }) {
		fmt.Fprintln(os.Stderr, "An archived change stays listed until the acknowledgement has committed.")
	}
	return nil
}

func withoutPast(all []client.Change) []client.Change {
	return slices.DeleteFunc(slices.Clone(all), func(c client.Change) bool { return c.Past })
}

func isPending(c client.Change) bool { return c.Kind == client.ChangePending }
