package phrase

import (
	"fmt"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/fold"
)

// Worked returns the parts of some slots that are over.
func Worked(slots []client.Slot, now time.Time) (worked []client.Slot) {
	for _, s := range slots {
		if s.End = earlier(s.End, now.Truncate(time.Minute).UTC()); s.Start.Before(s.End) {
			worked = append(worked, s)
		}
	}
	return worked
}

// KeepWorked fits the needs of an amend, which all have one window, around the time that its booking has worked.
// A need for the same unit at an overlapping time says what that slot is to be, unless another unit has relieved it. Any other worked slot
// is kept, as a further need, and the needs start after it. But a new unit whose window starts within such a slot took over then.
func KeepWorked(typed []client.Need, worked []client.Slot, zone *time.Location) (needs []client.Need, kept []client.Slot, err error) {
	window := Window{typed[0].Start, typed[0].End}
	restates := func(n client.Need, s client.Slot) bool {
		relief := func(o client.Slot) bool {
			return o.Resource != s.Resource && !o.Start.Before(s.End) && o.Start.Before(window.End)
		}
		return fold.Same(n.Resource, s.Resource) && window.Overlap(Window{s.Start, s.End}) > 0 && !slices.ContainsFunc(worked, relief)
	}
	takesOver := slices.ContainsFunc(typed, func(n client.Need) bool {
		return !slices.ContainsFunc(worked, func(s client.Slot) bool { return restates(n, s) })
	})
	from := window.Start
	for _, s := range worked {
		if slices.ContainsFunc(typed, func(n client.Need) bool { return restates(n, s) }) {
			continue
		}
		if takesOver && s.Start.Before(window.Start) {
			s.End = earlier(s.End, window.Start)
		}
		if kept = append(kept, s); s.Start.Before(window.End) && s.End.After(from) {
			from = s.End
		}
	}
	for _, n := range typed {
		n.Start = from
		for _, s := range worked {
			if restates(n, s) {
				n.Start = earlier(n.Start, startAfter(kept, window.Start, s.Start))
			}
		}
		if !n.Start.Before(n.End) {
			kept = slices.DeleteFunc(kept, func(s client.Slot) bool { return !s.Start.Before(window.End) })
			return nil, nil, fmt.Errorf("that time is over, and was worked by %s", slots(kept, zone))
		}
		needs = append(needs, n)
	}
	for _, s := range kept {
		needs = append(needs, client.Need{Resource: s.Resource, Start: s.Start, End: s.End})
	}
	return needs, kept, nil
}

// startAfter returns the wanted start for a unit that has worked since some time, or the end of a slot that it has relieved.
func startAfter(kept []client.Slot, wanted, since time.Time) time.Time {
	for _, s := range kept {
		if s.End.After(wanted) && !s.End.After(since) {
			wanted = s.End
		}
	}
	return wanted
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
