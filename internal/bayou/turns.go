package bayou

import (
	"slices"
	"strings"
	"time"
)

// turns shares the primary's time between sites.
//
// While the primary keeps up, writes commit in the order in which they were taken. Once it has
// been busy for a while, a site that has had more than its share must wait: its writes are put
// off, in order, and go on in turns between everybody else's.
type turns struct {
	spent   int // by all sites, since the primary last had nothing to do
	sites   map[string]*site
	streams map[Stream]*site
	waiting []*site // those with writes that were put off
}

type site struct {
	spent   int
	waiting []*Write
}

const (
	// busyWork is how long the primary must be busy before one site may pass another.
	busyWork = int(200 * time.Millisecond / workUnit)
	// siteShare is what a site may then have used, and the length of a turn.
	siteShare = int(20 * time.Millisecond / workUnit)
)

// siteOf goes by the first write that it is shown of each stream, so that a stream keeps its
// order whatever its later writes claim.
func (t *turns) siteOf(w *Write, rules Rules) *site {
	s := t.streams[w.Stream]
	if s != nil {
		return s
	}
	if t.sites == nil {
		t.sites, t.streams = map[string]*site{}, map[Stream]*site{}
	}
	name := rules.Site(w.Body)
	if s = t.sites[name]; s == nil {
		s = new(site)
		t.sites[strings.Clone(name)] = s
	}
	t.streams[w.Stream] = s
	return s
}

func (t *turns) mustWait(s *site) bool {
	return len(s.waiting) > 0 || t.spent > busyWork && s.spent > siteShare
}

func (t *turns) charge(s *site, work int) { t.spent, s.spent = t.spent+work, s.spent+work }

func (t *turns) putOff(s *site, w *Write) {
	if s.waiting = append(s.waiting, w); len(s.waiting) == 1 {
		t.waiting = append(t.waiting, s)
	}
}

// next returns the waiting site that has had the least time, or nil.
func (t *turns) next() (least *site) {
	for _, s := range t.waiting {
		if least == nil || s.spent < least.spent {
			least = s
		}
	}
	return least
}

// resume returns the next of a site's writes that were put off.
func (t *turns) resume(s *site) *Write {
	w := s.waiting[0]
	if s.waiting[0], s.waiting = nil, s.waiting[1:]; len(s.waiting) == 0 {
		t.waiting = slices.DeleteFunc(t.waiting, func(o *site) bool { return o == s })
	}
	return w
}

// rest forgets who has had how much time, if no write is waiting.
func (t *turns) rest() {
	if len(t.waiting) == 0 {
		t.spent = 0
		clear(t.sites)
		clear(t.streams)
	}
}
