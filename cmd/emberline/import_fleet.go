package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/exchange"
	"emberline/internal/fold"
	"emberline/internal/phrase"
	"emberline/internal/profile"
	"emberline/internal/schema/geo"
)

// finalPatience is for the results of writes that were made before one that is final.
const finalPatience = 2 * time.Second

// importFleet writes what a file changes of the fleet as this replica has it. So it undoes no change that the replica has not heard of.
func (c *importCmd) importFleet(ctx context.Context, d *desk, file exchange.File) error {
	deadline := time.Now().Add(c.Timeout)
	fleet, behind, err := d.fleet(ctx)
	if err != nil {
		return err
	}
	known, err := c.match(file.Rows, fleet)
	if err != nil {
		return err
	}
	e := fleetEdit{now: d.reading.Now, positions: c.Positions, merges: d.hasMends(ctx)}
	if behind && !c.Stale {
		e.restates, e.resets = d.importsLacking(ctx), c.Positions
	}
	if len(e.restates) > 0 {
		fmt.Fprintln(os.Stderr, "STALE: this replica lacks an earlier import of yours, so the units which that changed get every cell of this file. With --stale, they get only those that differ here.")
	} else if behind {
		warnStale()
	}
	sum, unsettled := imported{Resources: len(file.Rows), Ignored: file.Ignored}, map[string]bool{}
	for i, row := range file.Rows {
		before := len(e.writes)
		if e.add(row, known[i]); len(e.writes) == before {
			sum.Unchanged, unsettled[known[i].ID] = sum.Unchanged+1, known[i].State != client.Committed
		}
	}
	e.tell()
	if status, err := d.Status(ctx); err == nil && status.OutOfTouchS > 0 && sum.Unchanged > 0 {
		fmt.Fprintln(os.Stderr, "This replica is out of touch. A cell that is the same here is not written, so a change that was made to it elsewhere stands.")
	} else if err == nil && status.Role != "voter" && len(e.writes) == 0 { // it takes some seconds to notice
		fmt.Fprintln(os.Stderr, "Nothing was written. If this replica has just gone out of touch, a change that was made elsewhere stands.")
	}
	line := fmt.Sprintf("All %d resources are already as the file has them.", sum.Resources)
	if len(e.writes) > 0 {
		sum.Last, err = c.send(ctx, d, e.writes)
		if d.rememberImport(e.writes); err != nil {
			return err
		}
		if line = fmt.Sprintf("Imported %d resources: %s.", sum.Resources-sum.Unchanged, phrase.State(sum.Last.State)); sum.Unchanged > 0 {
			line += fmt.Sprintf(" The other %d were already as the file has them.", sum.Unchanged)
		}
		err = c.failureOf(sum.Last)
	}
	if err == nil && c.Wait {
		err = c.awaitUnits(ctx, d, fleet, unsettled, deadline)
	}
	return errors.Join(c.print(d, sum, []string{line}), err)
}

// rememberImport takes writes that have been sent, though maybe not stored.
func (d *desk) rememberImport(writes []client.Write) {
	made := profile.Import{Last: writes[len(writes)-1].ID, Units: map[string]bool{}}
	for _, w := range writes {
		made.Units[fold.Key(resourceOf(w))] = w.PutResource != nil && !slices.Contains(w.Leave, "in_service")
	}
	d.remember(func(p *profile.Profile) { p.AddImport(made) })
}

// importsLacking merges the Units of the user's imports that the replica is not known to have.
func (d *desk) importsLacking(ctx context.Context) map[string]bool {
	units := map[string]bool{}
	for _, made := range d.profile.Imports {
		if r, err := d.AllowStale(func() {}).Result(ctx, made.Last, client.Timeout(0)); err != nil || r.ID != made.Last || r.Outcome == client.Pending {
			for key, service := range made.Units {
				units[key] = units[key] || service
			}
		}
	}
	return units
}

// send returns the last result, or one that is not final.
func (c *importCmd) send(ctx context.Context, d *desk, writes []client.Write) (last client.Result, err error) {
	if last, err = sendFleet(ctx, d, writes, false); err == nil && c.Wait && last.State != client.Committed {
		if last, err = c.await(ctx, d, last); err == nil && last.State == client.Committed {
			return sendFleet(ctx, d, writes, true, client.WaitCommitted(finalPatience)) // any row may have been rejected
		}
	}
	return last, err
}

// awaitUnits waits for the writes that have made some units as the file has them, such as those of an earlier import.
func (c *importCmd) awaitUnits(ctx context.Context, d *desk, fleet []client.Listing, units map[string]bool, deadline time.Time) (err error) {
	for {
		waiting := slices.DeleteFunc(fleet, func(r client.Listing) bool { return !units[r.ID] || r.State == client.Committed })
		if len(waiting) == 0 {
			return nil
		} else if !time.Now().Before(deadline) {
			return exitError{exitTentative, fmt.Errorf("%d resources are not final after %s; see `emberline status`", len(waiting), c.Timeout)}
		}
		time.Sleep(min(time.Second, time.Until(deadline)))
		if fleet, _, err = d.fleet(ctx); err != nil {
			return despite(err, "All resources are stored, but not known to be final.")
		}
	}
}

// A fleetEdit gathers the writes of an import.
type fleetEdit struct {
	now       time.Time
	positions bool // as the flag
	merges    bool // a put can leave the attributes that it doesn't name

	// restates is from importsLacking. For those units, what is the same here may yet be a change.
	restates map[string]bool
	resets   bool // so may any position, since the replica may lack the user's own move

	writes  []client.Write
	stay    int      // units that stay where they were seen
	revived []string // those that are put back in service
}

// add makes the writes for a row. Its unit is nil if the replica has not heard of it, though others may have.
func (e *fleetEdit) add(row exchange.Row, unit *client.Listing) {
	left, known := row.LeftOut(), row.Resource
	if known.Attributes = nil; unit != nil {
		known = unit.Resource
		sighted := !unit.SeenAt.IsZero() || row.Seen // only a later sighting moves it
		if elsewhere := geo.PointAt(row.Lat, row.Lon) != geo.PointAt(unit.Lat, unit.Lon); sighted && elsewhere && e.positions {
			e.writes = append(e.writes, client.Write{Move: &client.Move{Resource: row.ID, Lat: row.Lat, Lon: row.Lon, At: e.now.Truncate(time.Second).UTC()}})
		} else if sighted && elsewhere {
			e.stay++
		}
		if sighted {
			row.Lat, row.Lon, left = unit.Lat, unit.Lon, append(left, "position")
		}
		if service, restates := e.restates[fold.Key(known.ID)]; !restates {
			row, left = row.Changes(known)
		} else if !service && row.HasService && row.InService == known.InService {
			row.HasService, left = false, append(left, "in_service")
		}
		if e.resets && !sighted {
			left = slices.DeleteFunc(left, func(field string) bool { return field == "position" })
		}
		if row.HasService && row.InService && !known.InService {
			e.revived = append(e.revived, known.ID)
		}
	}
	const fields = 4 // that a put can leave, besides the attributes
	put := row.Over(known)
	switch {
	case row.Attributes == nil && len(left) == fields:
		return
	case row.Attributes == nil && len(left) == fields-1 && !slices.Contains(left, "position"):
		e.writes = append(e.writes, client.Write{Move: &client.Move{Resource: row.ID, Lat: row.Lat, Lon: row.Lon}})
		return
	case row.Attributes == nil:
		put.Attributes = nil
	case e.merges:
		if put.Attributes, left = row.Attributes, append(left, "attributes"); unit == nil || len(put.Attributes) > booking.AttributesMax {
			maps.DeleteFunc(put.Attributes, func(name, value string) bool { return value == "" && known.Attributes[name] == "" })
		}
	case len(left) == fields: // a put has to set one, and the kind is the least likely to have changed
		left = slices.DeleteFunc(left, func(field string) bool { return field == "kind" })
	}
	e.writes = append(e.writes, client.Write{PutResource: &put, Leave: left})
}

// tell says what the user may not expect. A file that was exported before a unit broke down has it in service.
func (e *fleetEdit) tell() {
	if e.stay > 0 {
		fmt.Fprintf(os.Stderr, "%d units stay where they were last seen. --positions moves them to where the file has them.\n", e.stay)
	}
	if len(e.revived) > 0 {
		fmt.Fprintln(os.Stderr, phrase.Plain("The file puts these back in service: "+strings.Join(e.revived, ", ")+"."))
	}
}

// sendFleet sends as few batches as it can, because each is accepted all or none. It gives the writes
// their ids, so to send them again only asks for their results. It returns the last result, or one that is not final.
func sendFleet(ctx context.Context, d *desk, fleet []client.Write, again bool, opts ...client.Option) (last client.Result, err error) {
	bar := newProgress("Importing", len(fleet))
	defer bar.Finish()
	mayRenumber := !again
	for stored, size := 0, client.BatchMax; stored < len(fleet); {
		batch := fleet[stored:min(stored+size, len(fleet))]
		copy(batch, d.number(batch...))
		results, err := d.SubmitBatch(ctx, batch, opts...)
		switch {
		case err == nil:
		case isTooLarge(err) && len(batch) > 1:
			size = len(batch) / 2
			continue
		case again:
			return last, despite(err, "All resources are stored, but not known to be final. Importing again is harmless.")
		case stored > 0 || client.MayBeStored(err):
			return last, despite(err, fmt.Sprintf("%d of %d resources are known to be stored, and more may be. Importing again is harmless.", stored, len(fleet)))
		default:
			return last, err
		}
		if mayRenumber && slices.ContainsFunc(results, func(r client.Result) bool { return r.Cause == client.Superseded }) && d.outrun(batch[len(batch)-1].ID) {
			mayRenumber = false
			for i := range fleet[stored:] {
				fleet[stored+i].ID, fleet[stored+i].Ticket = "", ""
			}
			continue
		}
		for i, r := range results {
			if r.Outcome == client.Rejected || r.Outcome == client.Conflict {
				return r, exitError{exitRejected, fmt.Errorf("%s and perhaps those after it were rejected: %s", resourceOf(batch[i]), cmp.Or(r.Reason, string(r.Outcome)))}
			}
			if last.State != client.Tentative || r.State == client.Tentative {
				last = r
			}
		}
		stored += len(batch)
		bar.Set(stored)
	}
	return last, nil
}

func resourceOf(w client.Write) string {
	if w.Move != nil {
		return w.Move.Resource
	}
	return w.PutResource.ID
}
