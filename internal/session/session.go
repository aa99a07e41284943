// Package session is what a client has seen and done, and the token in which it carries that from replica to replica.
//
// A session has four parts. The commits and writes that it names let any replica give the client its own writes, and
// never older commits than it has seen. Its lines order its edits (line.go). Its tickets let a retry be decided as its
// first copy is, for programs that don't keep tickets themselves (ticket.go). Its edits let a stale answer replace earlier ones (edit.go).
// All join by union, so a client whose requests overlap sends all its tokens, and gets one back.
package session

import (
	"slices"

	"emberline/internal/bayou"
)

// A Session is what a client has seen and done, which any replica must honour. The zero value is a new one.
type Session struct {
	Commit bayou.CSN
	Writes []bayou.Name // its newest write in each stream, until that is known to be committed; the latest last
	Early  Early

	// Owed is the first commit that may have a final result which the client has yet to be given, or zero. It outlasts
	// Writes, since a write leaves those when it commits, whether or not its client hears of that.
	Owed bayou.CSN

	// Overflowed is set once Writes has had more streams than a token can name. No view is then known to
	// have the session's writes, until a reset gives up on those that are not named.
	Overflowed bool

	// GivenUp is the latest writes that have been taken out of Writes, since they may be lost. No read
	// waits for them. But their laptop may yet turn up, so the session keeps its lines meanwhile.
	GivenUp []bayou.Name

	Lines   []Line
	Edits   []Edit   // the latest last
	Tickets []Ticket // in the order of their stamps
	Clock   uint64   // the highest stamp that a ticket has had
}

// Early is the results that a client has been given from receipts, ahead of the log. A replica can
// honour that if it has the log up to Commit, or else the same results. The zero value is none.
type Early struct {
	Commit bayou.CSN
	Writes []bayou.Name // the last in each stream
}

// givenUpMax is needed because a write that is really lost stays for ever.
const givenUpMax = 32

// Clone returns a session that shares no memory with s.
func (s Session) Clone() Session {
	s.Writes, s.Early.Writes, s.GivenUp = slices.Clone(s.Writes), slices.Clone(s.Early.Writes), slices.Clone(s.GivenUp)
	s.Lines, s.Edits, s.Tickets = slices.Clone(s.Lines), slices.Clone(s.Edits), slices.Clone(s.Tickets)
	return s
}

// Seen returns what the session has seen, without what it has written.
func (s Session) Seen() Session {
	return Session{Commit: s.Commit, Early: Early{s.Early.Commit, slices.Clone(s.Early.Writes)}}
}

// Covers reports whether every replica that honours the session has the named write's result, at that commit, as final.
func (s *Session) Covers(commit bayou.CSN, name bayou.Name) bool {
	named := func(n bayou.Name) bool { return n.Stream == name.Stream && n.Seq >= name.Seq }
	return commit <= s.Commit || commit <= s.Early.Commit && slices.ContainsFunc(s.Early.Writes, named)
}

// Join adds all of some other sessions.
func (s *Session) Join(others ...Session) {
	var writes, givenUp []bayou.Name
	var lines []Line
	var early Early
	for _, o := range others {
		writes, givenUp = append(writes, o.Writes...), append(givenUp, o.GivenUp...)
		lines = append(lines, o.Lines...)
		for _, e := range o.Edits {
			s.joinEdit(e)
		}
		s.Overflowed, s.Clock = s.Overflowed || o.Overflowed, max(s.Clock, o.Clock)
		s.Saw(o.Commit)
		if o.Owed != 0 && (s.Owed == 0 || o.Owed < s.Owed) {
			s.Owed = o.Owed
		}
	}
	for _, o := range others {
		if o.Early.Commit > s.Commit {
			early = Early{max(early.Commit, o.Early.Commit), append(early.Writes, o.Early.Writes...)}
		}
	}
	s.SawEarly(early)
	s.Wrote(writes...)
	s.GiveUp(givenUp)
	s.joinLines(lines)
	s.joinTickets(others)
}

// Saw adds the log up to a commit.
func (s *Session) Saw(c bayou.CSN) {
	if s.Commit = max(s.Commit, c); s.Commit >= s.Early.Commit {
		s.Early = Early{}
	}
}

// SawEarly adds results that came ahead of the log.
func (s *Session) SawEarly(e Early) {
	if e.Commit > s.Commit {
		s.Early = Early{max(s.Early.Commit, e.Commit), joinNames(s.Early.Writes, e.Writes)}
	}
}

// Owe notes that the results of the writes which are waiting now have yet to be given.
func (s *Session) Owe() {
	if s.Owed == 0 && len(s.Writes) > 0 {
		s.Owed = s.Commit + 1
	}
}

// Wrote adds writes.
func (s *Session) Wrote(names ...bayou.Name) { s.Writes = joinNames(s.Writes, names) }

// streamsKept is how many streams a session names before its new writes stand for its oldest. That is about 400 bytes.
const streamsKept = 32

// WroteAfter adds a write that a replica has just accepted. A write travels and commits behind all that its replica held,
// so it can stand for those of the session's writes. The latest stay, in case the new one is lost with its replica.
func (s *Session) WroteAfter(name bayou.Name, lacked func(bayou.Name) bool) {
	s.Wrote(name)
	excess := len(s.Writes) - streamsKept
	s.Writes = slices.DeleteFunc(s.Writes, func(n bayou.Name) bool {
		if excess <= 0 || n.Stream == name.Stream || lacked(n) {
			return false
		}
		excess--
		return true
	})
}

// GiveUp notes writes that may be lost. The caller takes them out of Writes.
func (s *Session) GiveUp(names []bayou.Name) {
	s.GivenUp = joinNames(s.GivenUp, names)
	s.GivenUp = s.GivenUp[max(len(s.GivenUp)-givenUpMax, 0):]
}

// Disown gives up on the writes that the session has gained since it had these.
func (s *Session) Disown(before []bayou.Name) {
	s.GiveUp(slices.DeleteFunc(slices.Clone(s.Writes), func(n bayou.Name) bool { return slices.Contains(before, n) }))
	s.Writes = slices.Clone(before)
}

// recentAnswers lets the token of a session with nothing waiting become small again.
const recentAnswers = 64

// Shorten lets a commit stand for all the session's writes that are committed by then. Once none is
// waiting, no later edit can be undone and no retry can decide anything, so the lines and tickets go too.
// Recent ones of "pending" with keep stay. The client may not know the result, and a stale answer to its retry could not be kept.
func (s *Session) Shorten(at bayou.CSN, committed func(bayou.Name) bool) {
	for _, names := range [...]*[]bayou.Name{&s.Writes, &s.GivenUp} {
		if slices.ContainsFunc(*names, committed) {
			*names = slices.DeleteFunc(*names, committed)
			s.Saw(at)
		}
	}
	if len(s.Writes)+len(s.GivenUp) == 0 && !s.Overflowed {
		var kept []Ticket
		for _, t := range s.Tickets {
			if t.KeepsPending() && s.Clock-t.Stamp < recentAnswers {
				kept = append(kept, t)
			}
		}
		s.Lines, s.Edits, s.Tickets = nil, nil, kept
	}
}

// joinNames keeps the last name of each stream, since whoever holds a write holds the earlier ones.
// A stream that b takes further goes to the end, so the list is in the order of use.
func joinNames(a, b []bayou.Name) []bayou.Name {
	if len(b) == 0 {
		return a
	}
	names, last := slices.Concat(a, b), make(bayou.Vector, len(a)+len(b))
	for _, n := range names {
		last[n.Stream] = max(last[n.Stream], n.Seq)
	}
	return slices.DeleteFunc(names, func(n bayou.Name) bool {
		kept := n.Seq == last[n.Stream]
		if kept {
			delete(last, n.Stream)
		}
		return !kept
	})
}
