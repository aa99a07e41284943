package session

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"emberline/internal/booking"
)

// A Ticket is one that the session was given with an answer.
type Ticket struct {
	booking.Ticket
	Tag uint16 // of the write's id, which saves trying every ticket on every write

	// Stamp is higher than all that the request's token had, so a join never drops a ticket for an
	// earlier one. Tokens that have nothing in common show that in no other way.
	Stamp uint64
}

// A token has room for the latest tickets of each kind, so that no kind pushes another out.
const (
	plainKind   = iota
	pendingKind // without its ticket, a retry could be given an answer that the first copy won't keep
	coveredKind // and without this one it could cost a crew its cover
)

// roomFor is in bytes. A busy client's every token has all that of the plain kind.
var roomFor = [...]int{plainKind: 500, pendingKind: 800, coveredKind: coveredBytesMax}

func kindOf(t booking.Ticket) int {
	switch {
	case t.Covered():
		return coveredKind
	case t.KeepsPending():
		return pendingKind
	}
	return plainKind
}

func (t Ticket) size() int { return len(t.Ticket) + ticketOverhead }

const (
	coveredBytesMax = 1400
	// ticketOverhead is about what the encoding adds to each.
	ticketOverhead = 4
	// ticketBytesMin is about the least that one takes with that.
	ticketBytesMin = 14
)

func tagOf(id string) uint16 {
	sum := sha256.Sum256([]byte(id))
	return binary.BigEndian.Uint16(sum[:])
}

// TicketsFor yields the tickets that may be for the write with an id, the earliest first.
func (s *Session) TicketsFor(id string) iter.Seq[booking.Ticket] {
	return func(yield func(booking.Ticket) bool) {
		if len(s.Tickets) == 0 {
			return
		}
		tag := tagOf(id)
		for _, covered := range [...]bool{true, false} {
			for _, t := range s.Tickets {
				if t.Tag == tag && t.Covered() == covered && !yield(t.Ticket) {
					return
				}
			}
		}
	}
}

// Keep adds the tickets that the writes of one request were answered with, in order. An empty one is none.
func (s *Session) Keep(n int, ticket func(i int) (id string, t booking.Ticket)) {
	var kept []Ticket
	for i, room := n-1, roomFor; i >= 0; i-- { // a large batch has room only for its last
		id, t := ticket(i)
		if kind := kindOf(t); t != "" && room[kind] > 0 {
			kept, room[kind] = append(kept, Ticket{Ticket: t, Tag: tagOf(id)}), room[kind]-len(t)
		}
	}
	slices.Reverse(kept)
	for i := range kept {
		s.Clock++
		kept[i].Stamp = s.Clock
	}
	if len(kept) > 0 {
		all := slices.DeleteFunc(slices.Clone(s.Tickets), func(old Ticket) bool {
			return slices.ContainsFunc(kept, func(t Ticket) bool { return t.Tag == old.Tag && t.Ticket == old.Ticket })
		})
		s.Tickets = latest(append(all, kept...))
	}
}

// joinTickets keeps the latest that there is room for. Of equal stamps, that of a later session counts as the later.
func (s *Session) joinTickets(others []Session) {
	lists, longest := [][]Ticket{s.Tickets}, len(s.Tickets)
	for i := range others {
		lists, longest = append(lists, others[i].Tickets), max(longest, len(others[i].Tickets))
	}
	if lists = slices.DeleteFunc(lists, func(list []Ticket) bool { return len(list) == 0 }); len(lists) < 2 { // as for most requests
		if len(lists) == 1 && len(s.Tickets) == 0 {
			s.Tickets = latest(slices.Clone(lists[0]))
		}
		return
	}
	type key struct {
		booking.Ticket
		tag uint16
	}
	all, at := make([]Ticket, 0, longest+2*len(lists)), make(map[key]int, longest+2*len(lists))
	for _, list := range lists {
		i := -1
		for _, t := range list {
			// The answers to overlapping requests have nearly the same tickets, in the same order.
			i++
			known := i < len(all) && all[i].Ticket == t.Ticket && all[i].Tag == t.Tag
			if !known {
				i, known = at[key{t.Ticket, t.Tag}]
			}
			if known {
				all[i].Stamp = max(all[i].Stamp, t.Stamp)
			} else {
				i, at[key{t.Ticket, t.Tag}], all = len(all), len(all), append(all, t)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Ticket) int { return cmp.Compare(a.Stamp, b.Stamp) })
	s.Tickets = latest(all)
}

// latest keeps, in place, the latest tickets of each kind that there is room for.
func latest(all []Ticket) []Ticket {
	room := roomFor
	for i := len(all) - 1; i >= 0; i-- {
		t := &all[i]
		kind := kindOf(t.Ticket)
		if t.size() > roomFor[kind] { // one that is too large by itself must not push all the others out
			t.Ticket = ""
		} else if room[kind] -= t.size(); room[kind] < 0 {
			t.Ticket = ""
		}
	}
	return slices.DeleteFunc(all, func(t Ticket) bool { return t.Ticket == "" })
}

// beyondPlain returns about how many bytes the other kinds of tickets take.
func (s *Session) beyondPlain() (size int) {
	for _, t := range s.Tickets {
		if kindOf(t.Ticket) != plainKind {
			size += t.size()
		}
	}
	return size
}

// dropPlain saves so many bytes if it can, by the earliest plain tickets. It changes no slice in place.
func (s *Session) dropPlain(excess int) {
	s.Tickets = slices.DeleteFunc(slices.Clone(s.Tickets), func(t Ticket) bool {
		drop := excess > 0 && kindOf(t.Ticket) == plainKind
		if drop {
			excess -= t.size()
		}
		return drop
	})
}
