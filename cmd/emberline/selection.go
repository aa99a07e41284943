package main

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"emberline/client"
	"emberline/internal/fold"
	"emberline/internal/phrase"
)

// readersMax is how many requests a long listing has under way.
const readersMax = 8

// steadyPage is as large as a page can be, since each costs the replica a pass over all its bookings.
const steadyPage = 10_000

// selectionFlags are shared by the commands that gather bookings.
type selectionFlags struct {
	During string `placeholder:"WINDOW" help:"Only bookings that overlap this window, such as now+24h."`
	viewFlag
}

// window returns the chosen window, which is zero if there is none.
func (f selectionFlags) window() (phrase.Window, error) {
	if f.During == "" {
		return phrase.Window{}, nil
	}
	return parseWindow(f.During)
}

// bookingsOf returns the active bookings of some resources, or with none of the whole fleet.
func (f selectionFlags) bookingsOf(ctx context.Context, d *desk, resources []string) ([]client.Booking, error) {
	window, err := f.window()
	if err != nil {
		return nil, err
	}
	calendars := resources
	if len(resources) == 0 {
		if calendars, err = fleetIDs(ctx, d, f.view()); err != nil {
			return nil, err
		}
	}
	each, err := readEach(ctx, "Reading calendars", calendars, func(ctx context.Context, id string) ([]client.Claim, error) {
		claims, err := client.Collect(d.Claims(ctx, id, window.Start, window.End, f.view()))
		if len(resources) == 0 && errors.Is(err, client.ErrNotFound) {
			return nil, nil // no URL can name an id such as ".", and the steady list has its bookings
		}
		return claims, err
	})
	if err != nil {
		return nil, err
	}
	// A booking that was amended meanwhile may have moved into a calendar that had been read.
	ids, err := f.steadyIDs(ctx, d, client.Filter{From: window.Start, To: window.End}, resources)
	if err != nil {
		return nil, err
	}
	claims := slices.Concat(each...)
	for _, id := range ids {
		claims = append(claims, client.Claim{ID: id})
	}
	return f.bookingsBehind(ctx, d, claims)
}

// steadyIDs returns the ids of all the bookings that are selected throughout, however often they are amended meanwhile.
func (f selectionFlags) steadyIDs(ctx context.Context, d *desk, filter client.Filter, resources []string) (ids []string, err error) {
	all := len(resources) > client.FollowMax // they are too many to name
	named := resources
	if all {
		named, resources = nil, d.spell(ctx, resources)
	}
	chosen := func(s client.Slot) bool { return slices.Contains(resources, s.Resource) }
	for b, err := range d.SteadyBookings(ctx, filter, named, f.view(), client.PageSize(steadyPage)) {
		if err != nil {
			return nil, err
		}
		if !all || slices.ContainsFunc(b.Slots, chosen) {
			ids = append(ids, b.ID)
		}
	}
	return ids, nil
}

// spell returns the ids of resources as the replica has them, and any that it can't find as they were typed.
func (d *desk) spell(ctx context.Context, typed []string) []string {
	ids, _ := readEach(ctx, "Reading resources", typed, func(ctx context.Context, id string) (string, error) {
		r, _ := d.Resource(ctx, id) // what is read next fails likewise
		return cmp.Or(r.ID, id), nil
	})
	return ids
}

// holdsTime reports whether a booking is in calendars. One that was cancelled or diverted keeps the time before that.
func holdsTime(b client.Booking) bool {
	return b.Status == client.Active || len(b.Slots) > 0
}

func fleetIDs(ctx context.Context, d *desk, opts ...client.Option) (ids []string, err error) {
	fleet, err := client.Collect(d.Resources(ctx, opts...))
	for _, r := range fleet {
		ids = append(ids, r.ID)
	}
	return ids, err
}

// selected returns the active bookings that a filter selects, each once, by start and perhaps without their notes.
func (f selectionFlags) selected(ctx context.Context, d *desk, filter client.Filter) ([]client.Booking, error) {
	found, err := f.steadyIDs(ctx, d, filter, nil)
	if err != nil {
		return nil, err
	}
	latest := map[string]client.Booking{}
	for b, err := range d.Bookings(ctx, filter, f.view()) {
		if err != nil {
			return nil, err
		}
		latest[b.ID] = b
	}
	found = slices.DeleteFunc(found, func(id string) bool { return latest[id].ID != "" })
	missed, err := f.readDuring(ctx, d, slices.Compact(slices.Sorted(slices.Values(found))))
	missed = slices.DeleteFunc(missed, func(b client.Booking) bool { return !holdsTime(b) || !d.selects(filter, b) }) // it may have left the list
	start := func(b client.Booking) (first int64) {
		first = math.MaxInt64
		for _, s := range b.Slots {
			first = min(first, s.Start.Unix())
		}
		return first
	}
	bookings := slices.AppendSeq(missed, maps.Values(latest))
	slices.SortFunc(bookings, func(a, b client.Booking) int { return cmp.Or(cmp.Compare(start(a), start(b)), cmp.Compare(a.ID, b.ID)) })
	return bookings, err
}

// selects reports whether a booking has the owner and the labels that a filter asks for.
func (d *desk) selects(filter client.Filter, b client.Booking) bool {
	if filter.Mine && filter.Owner == "" {
		filter.Owner = client.NameIn(d.file.Bearer)
	}
	matches := func(wanted, label string) bool { return fold.Key(wanted) == "" || fold.Key(wanted) == fold.Key(label) }
	return (filter.Owner == "" || filter.Owner == b.Owner) && matches(filter.Crew, b.Crew) && matches(filter.Incident, b.Incident)
}

// mine returns the bookings that the user's name owns: those in the profile, and then the other active ones.
func (f selectionFlags) mine(ctx context.Context, d *desk) ([]client.Booking, error) {
	filter, err := labelFlags{Mine: true}.filter(f)
	if err != nil {
		return nil, err
	}
	active, err := f.selected(ctx, d, filter)
	if err != nil {
		return nil, err
	}
	ids := bookingIDs(d)
	for _, b := range active {
		if own := d.profile.Find(b.ID); own == nil || !own.Books {
			ids = append(ids, b.ID)
		}
	}
	bookings, err := f.readDuring(ctx, d, ids)
	name := client.NameIn(d.file.Bearer)
	return slices.DeleteFunc(bookings, func(b client.Booking) bool { return b.Owner != "" && b.Owner != name }), err
}

// bookingsBehind returns the bookings of some holds, in their order, if they are still active.
func (f selectionFlags) bookingsBehind(ctx context.Context, d *desk, claims []client.Claim) ([]client.Booking, error) {
	first := make(map[string]int, len(claims))
	for i, hold := range slices.Backward(claims) {
		first[hold.ID] = i
	}
	// In any other order than the log's, each booking would cost the replica a read from its disk.
	ids := slices.SortedFunc(maps.Keys(first), func(a, b string) int { return cmp.Compare(claims[first[a]].Made, claims[first[b]].Made) })
	bookings, err := f.readBookings(ctx, d, ids)
	slices.SortFunc(bookings, func(a, b client.Booking) int { return cmp.Compare(first[a.ID], first[b.ID]) })
	return slices.DeleteFunc(bookings, func(b client.Booking) bool { return !holdsTime(b) }), err
}

// ownBookings returns those that were made from this home, including any that came to nothing, and then the user's other active ones.
func (f selectionFlags) ownBookings(ctx context.Context, d *desk) ([]client.Booking, error) {
	filter, err := labelFlags{Mine: true}.filter(f)
	if err != nil {
		return nil, err
	}
	made, err := f.readDuring(ctx, d, bookingIDs(d))
	if err != nil {
		return nil, err
	}
	listed := map[string]bool{}
	for i, b := range made {
		if listed[b.ID] = true; d.isAnothers(b.By) && d.isAnothers(b.Owner) { // the user's write has lost its id to this one
			made[i] = client.Booking{ID: b.ID, State: b.State, Status: client.BookingStatus(client.Conflict)}
		}
	}
	given, err := f.selected(ctx, d, filter)
	return append(made, slices.DeleteFunc(given, func(b client.Booking) bool { return listed[b.ID] })...), err
}

// readDuring is readBookings within the chosen window.
func (f selectionFlags) readDuring(ctx context.Context, d *desk, ids []string) ([]client.Booking, error) {
	window, err := f.window()
	if err != nil {
		return nil, err
	}
	bookings, err := f.readBookings(ctx, d, ids)
	overlaps := func(s client.Slot) bool { return s.Start.Before(window.End) && window.Start.Before(s.End) }
	return slices.DeleteFunc(bookings, func(b client.Booking) bool {
		return f.During != "" && !slices.ContainsFunc(b.Slots, overlaps)
	}), err
}

// unanswered is the status of a book that got no answer, and that this replica lacks. Another may have stored it.
const unanswered client.BookingStatus = "unanswered"

// readBookings leaves out the ids that the view lacks. A write that made no booking stands in
// for one, with its outcome as the status, so that a rejection is seen and not just a gap.
func (f selectionFlags) readBookings(ctx context.Context, d *desk, ids []string) ([]client.Booking, error) {
	bookings, err := readEach(ctx, "Reading bookings", ids, func(ctx context.Context, id string) (client.Booking, error) {
		b, err := d.Booking(ctx, id, f.view())
		if !absent(err) {
			return b, err
		}
		r, err := d.Result(ctx, id, f.view())
		if own := d.profile.Find(id); absent(err) && own != nil && own.Unanswered && !f.Final {
			return client.Booking{ID: id, State: client.Tentative, Status: unanswered}, nil
		} else if absent(err) {
			return client.Booking{}, nil
		}
		return client.Booking{ID: id, State: r.State, Status: client.BookingStatus(r.Outcome), Slots: r.Slots}, err
	})
	return slices.DeleteFunc(bookings, func(b client.Booking) bool { return b.ID == "" }), err
}

// readEach reads something for each id, several at a time, and shows its progress.
func readEach[ID, T any](ctx context.Context, what string, ids []ID, read func(context.Context, ID) (T, error)) ([]T, error) {
	bar := newProgress(what, len(ids))
	defer bar.Finish()
	answers := make([]T, len(ids))
	readers, running := errgroup.WithContext(ctx)
	readers.SetLimit(readersMax)
	for i := 0; i < len(ids) && running.Err() == nil; i++ {
		readers.Go(func() (err error) {
			defer bar.Add(1)
			answers[i], err = read(running, ids[i])
			return err
		})
	}
	return answers, cmp.Or(readers.Wait(), ctx.Err())
}
