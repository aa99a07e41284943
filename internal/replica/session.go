package replica

import (
	"hash/crc32"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// A Session is what a client has seen and done, which any replica must honour.
type Session struct {
	Commit bayou.CSN
	Writes []bayou.Name // its newest write in each stream, until that is known to be committed; the latest last
	Early  Early

	// GivenUp is the writes that a reset has taken out of Writes. No read waits for them, but
	// their laptop may yet turn up, so the session's changes guard against them all the same.
	GivenUp   []bayou.Name
	Numbering Numbering

	Vouchers []booking.Voucher // of its latest covered answers, while it has writes that may be waiting

	// Unshown has a checksum of the id of each of its latest writes that asked to keep an answer and got none.
	// A replica that lacks such a write must give its retry none either, since the first copy may decide the id.
	Unshown []uint32

	Forgotten Forgotten
}

// Forgotten counts what a session has dropped from its Vouchers and its Unshown. Of two lists that have nothing
// in common, that tells which is the later.
type Forgotten struct{ Vouchers, Unshown uint64 }

// Early is the results that a client has been given from receipts, ahead of the log. A replica can
// honour that if it has the log up to Commit, or else the same results. The zero value is none.
type Early struct {
	Commit bayou.CSN
	Writes []bayou.Name // the last in each stream
}

// earlyStreamsMax bounds a token. A session that has seen more must wait for the log. One read of the
// tentative view sees all of a camp's streams, and each start of each laptop has made one or two.
const earlyStreamsMax = 512

// givenUpMax bounds a token too, since a write that is really lost stays in it. The oldest are forgotten.
const givenUpMax = 4096

// Clone returns a session that shares no memory with s.
func (s Session) Clone() Session {
	return Session{s.Commit, slices.Clone(s.Writes), Early{s.Early.Commit, slices.Clone(s.Early.Writes)}, slices.Clone(s.GivenUp), s.Numbering, slices.Clone(s.Vouchers), slices.Clone(s.Unshown), s.Forgotten}
}

// Seen returns what the session has seen, without what it has written.
func (s Session) Seen() Session { return Session{Commit: s.Commit, Early: s.Clone().Early} }

// Covers reports whether every replica that honours the session has a result as final.
func (s *Session) Covers(r *Result) bool {
	named := func(n bayou.Name) bool { return n.Stream == r.name.Stream && n.Seq >= r.name.Seq }
	return r.Commit <= s.Commit || r.Commit <= s.Early.Commit && slices.ContainsFunc(s.Early.Writes, named)
}

// Join adds all of some other sessions.
func (s *Session) Join(others ...Session) {
	s.Numbering = joinNumberings(append([]Session{*s}, others...))
	var writes, givenUp []bayou.Name
	for _, o := range others {
		writes, givenUp = append(writes, o.Writes...), append(givenUp, o.GivenUp...)
		s.saw(o.Commit)
		s.sawEarly(o.Early)
	}
	s.Vouchers, s.Forgotten.Vouchers = joinLatest(*s, others, func(o Session) ([]booking.Voucher, uint64) { return o.Vouchers, o.Forgotten.Vouchers }, latestVouchers)
	s.Unshown, s.Forgotten.Unshown = joinLatest(*s, others, func(o Session) ([]uint32, uint64) { return o.Unshown, o.Forgotten.Unshown }, latestUnshown)
	s.Writes = joinNames(s.Writes, writes)
	s.giveUp(givenUp)
}

// UnshownMax bounds a token too. The oldest are forgotten.
const UnshownMax = 32

func checksumOf(id string) uint32 { return crc32.ChecksumIEEE([]byte(id)) }

// addUnshown notes that a write is answered as pending. It does so at any level, since a replica that is behind may not know the cluster's.
func (s *Session) addUnshown(sub Submission) {
	if sum := checksumOf(sub.ID); booking.Keeps(sub.Body) && !slices.Contains(s.Unshown, sum) {
		all := append(slices.Clip(s.Unshown), sum)
		s.Unshown = latestUnshown(all)
		s.Forgotten.Unshown += uint64(len(all) - len(s.Unshown))
	}
}

func latestUnshown(all []uint32) []uint32 { return all[max(len(all)-UnshownMax, 0):] }

// VoucherBytesMax bounds a token too. It is room for about 40 ordinary vouchers, and the oldest are forgotten.
const VoucherBytesMax = 560

// keep makes a voucher the latest.
func (s *Session) keep(v booking.Voucher) {
	if v != "" && len(v) <= VoucherBytesMax {
		others := slices.DeleteFunc(slices.Clone(s.Vouchers), func(o booking.Voucher) bool { return o == v })
		s.Vouchers = latestVouchers(append(others, v))
		s.Forgotten.Vouchers += uint64(len(others) + 1 - len(s.Vouchers))
	}
}

// joinLatest joins a bounded list of each session in the order of the answers, so that an old token doesn't push the items of a new one out.
// It also returns the most that any of them has forgotten.
func joinLatest[T comparable](s Session, others []Session, of func(Session) ([]T, uint64), latest func([]T) []T) ([]T, uint64) {
	kept, forgotten := of(s)
	if !slices.ContainsFunc(others, func(o Session) bool { list, n := of(o); return len(list) > 0 || n > forgotten }) {
		return kept, forgotten
	}
	reached := bayou.Vector{}
	goesFurther := func(o Session) (further bool) {
		for _, n := range o.Writes {
			further, reached[n.Stream] = further || n.Seq > reached[n.Stream], max(n.Seq, reached[n.Stream])
		}
		return further
	}
	goesFurther(s)
	dropped := map[T]bool{} // another token that has one of these doesn't make it new again
	for _, o := range others {
		all, at := slices.Clone(kept), 0
		list, n := of(o)
		if goesFurther(o) && n == forgotten || n > forgotten || slices.ContainsFunc(list, func(v T) bool { return slices.Contains(all, v) }) {
			at = len(all)
		}
		forgotten = max(forgotten, n)
		for _, v := range slices.Backward(list) { // each goes before the one that follows it
			if known := slices.Index(all, v); known >= 0 {
				at = known
			} else if dropped[v] {
				break // and those before it are older still
			} else {
				all = slices.Insert(all, at, v)
			}
		}
		kept = latest(all)
		for _, v := range all[:len(all)-len(kept)] {
			dropped[v] = true
		}
	}
	return kept, forgotten
}

func latestVouchers(all []booking.Voucher) []booking.Voucher {
	room := VoucherBytesMax
	for i, v := range slices.Backward(all) {
		if room -= len(v); room < 0 {
			return all[i+1:]
		}
	}
	return all
}

func (s *Session) giveUp(names []bayou.Name) {
	s.GivenUp = joinNames(s.GivenUp, names)
	s.GivenUp = s.GivenUp[max(len(s.GivenUp)-givenUpMax, 0):]
}

// Doubt gives up on the writes that the session has gained since it had these. They were never
// answered and may be on no disk, so a read that waited for them might do so for ever.
func (s *Session) Doubt(before []bayou.Name) {
	s.giveUp(slices.DeleteFunc(slices.Clone(s.Writes), func(n bayou.Name) bool { return slices.Contains(before, n) }))
	s.Writes = slices.Clone(before)
}

// Guarded returns the session's newest write in each stream, given up or not. The caller must not change it.
func (s *Session) Guarded() []bayou.Name {
	if len(s.GivenUp) == 0 {
		return s.Writes
	}
	return joinNames(s.GivenUp, s.Writes)
}

func (s *Session) saw(c bayou.CSN) {
	if s.Commit = max(s.Commit, c); s.Commit >= s.Early.Commit {
		s.Early = Early{}
	}
}

func (s *Session) sawEarly(e Early) {
	if e.Commit <= s.Commit {
		return
	}
	s.Early = Early{max(s.Early.Commit, e.Commit), joinNames(s.Early.Writes, e.Writes)}
	if len(s.Early.Writes) > earlyStreamsMax {
		s.saw(s.Early.Commit)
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
