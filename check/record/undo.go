package record

import "slices"

// Save gives a function that takes back whatever a lie has altered since.
// It doesn't reach into lists of slots or the needs of writes, so a lie must replace those whole.
func (r *Record) Save() (restore func()) {
	var u undo
	save(&u, r)
	for _, s := range saveAll(&u, r.Steps) {
		save(&u, s)
	}
	for _, e := range saveAll(&u, r.Events) {
		save(&u, e)
		save(&u, e.Result)
	}
	for _, c := range saveAll(&u, r.Calls) {
		u.saveCall(c)
	}
	return func() {
		for _, step := range u {
			step()
		}
	}
}

type undo []func()

func save[T any](u *undo, p *T) {
	if p != nil {
		was := *p
		*u = append(*u, func() { *p = was })
	}
}

func saveAll[T any](u *undo, list []T) []T {
	if was := slices.Clone(list); len(was) > 0 {
		*u = append(*u, func() { copy(list, was) })
	}
	return list
}

func (u *undo) saveCall(c *Call) {
	save(u, c)
	saveAll(u, c.Bookings)
	saveAll(u, c.Changes)
	saveAll(u, c.History)
	saveAll(u, c.Warnings)
	for _, w := range saveAll(u, c.Writes) {
		save(u, w.Book)
	}
	for _, result := range saveAll(u, c.Results) {
		saveAll(u, result.Steps)
	}
	for _, row := range saveAll(u, c.Rows) {
		saveAll(u, row.Bookings)
	}
	for _, e := range saveAll(u, c.Entries) {
		save(u, e.Shown)
		saveAll(u, e.Result.Steps)
	}
	for _, request := range saveAll(u, c.Unfilled) {
		saveAll(u, request.Needs)
	}
	if save(u, c.Status); c.Status != nil {
		saveAll(u, c.Status.Voters)
	}
}
