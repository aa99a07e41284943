package replica

import (
	"cmp"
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

	Stamps Stamps
}

// Stamps orders a session's Vouchers and Unshown, item for item, each by a logical clock. What a request adds has a higher stamp than
// all that its token had, so a join never drops an item for an earlier one. Tokens that have nothing in common show that in no other way.
type Stamps struct {
	Clock             uint64 // the latest that a voucher was given. Unshown is never emptied, so its last stamp is its own clock
	Vouchers, Unshown []uint64
}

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
	stamps := Stamps{s.Stamps.Clock, slices.Clone(s.Stamps.Vouchers), slices.Clone(s.Stamps.Unshown)}
	return Session{s.Commit, slices.Clone(s.Writes), Early{s.Early.Commit, slices.Clone(s.Early.Writes)}, slices.Clone(s.GivenUp), s.Numbering, slices.Clone(s.Vouchers), slices.Clone(s.Unshown), stamps}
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
	all := append([]Session{*s}, others...)
	s.Numbering = joinNumberings(all)
	var writes, givenUp []bayou.Name
	for _, o := range others {
		writes, givenUp = append(writes, o.Writes...), append(givenUp, o.GivenUp...)
		s.saw(o.Commit)
		s.sawEarly(o.Early)
		s.Stamps.Clock = max(s.Stamps.Clock, o.Stamps.Clock)
	}
	s.Vouchers, s.Stamps.Vouchers = joinLatest(all, func(o Session) ([]booking.Voucher, []uint64) { return o.Vouchers, o.Stamps.Vouchers }, latestVouchers)
	s.Unshown, s.Stamps.Unshown = joinLatest(all, func(o Session) ([]uint32, []uint64) { return o.Unshown, o.Stamps.Unshown }, latestUnshown)
	s.Writes = joinNames(s.Writes, writes)
	s.giveUp(givenUp)
}

// UnshownMax bounds a token too. The oldest are forgotten.
const UnshownMax = 32

func checksumOf(id string) uint32 { return crc32.ChecksumIEEE([]byte(id)) }

// addUnshown notes that a write is answered as pending. It does so at any level, since a replica that is behind may not know the cluster's.
func (s *Session) addUnshown(sub submission) {
	if sum := checksumOf(sub.ID); booking.Keeps(sub.Body) && !slices.Contains(s.Unshown, sum) {
		stamp := uint64(1)
		if n := len(s.Stamps.Unshown); n > 0 {
			stamp += s.Stamps.Unshown[n-1]
		}
		s.Unshown, s.Stamps.Unshown = addLatest(s.Unshown, s.Stamps.Unshown, sum, stamp, latestUnshown)
	}
}

func latestUnshown(all []uint32) []uint32 { return all[max(len(all)-UnshownMax, 0):] }

// VoucherBytesMax bounds a token too. It is room for about 40 ordinary vouchers, and the oldest are forgotten.
const VoucherBytesMax = 560

// keep makes a voucher the latest.
func (s *Session) keep(v booking.Voucher) {
	if v != "" && len(v) <= VoucherBytesMax {
		s.Stamps.Clock++
		s.Vouchers, s.Stamps.Vouchers = addLatest(s.Vouchers, s.Stamps.Vouchers, v, s.Stamps.Clock, latestVouchers)
	}
}

// addLatest returns a bounded list and its stamps, with v at the end.
func addLatest[T comparable](list []T, stamps []uint64, v T, stamp uint64, latest func([]T) []T) ([]T, []uint64) {
	list, stamps = append(slices.Clip(list), v), append(slices.Clip(stamps), stamp)
	if at := slices.Index(list, v); at < len(list)-1 {
		list, stamps = slices.Delete(list, at, at+1), slices.Delete(stamps, at, at+1)
	}
	list = latest(list)
	return list, stamps[len(stamps)-len(list):]
}

// joinLatest joins a bounded list of each session in the order of the stamps. Of equal ones, that of a later session counts as the later.
func joinLatest[T comparable](all []Session, of func(Session) ([]T, []uint64), latest func([]T) []T) (kept []T, stamps []uint64) {
	stampOf := map[T]uint64{}
	for _, o := range all {
		list, its := of(o)
		for i, v := range list {
			stamp, known := stampOf[v]
			if stampOf[v] = max(stamp, its[i]); !known {
				kept = append(kept, v)
			}
		}
	}
	slices.SortStableFunc(kept, func(a, b T) int { return cmp.Compare(stampOf[a], stampOf[b]) })
	kept = latest(kept)
	for _, v := range kept {
		stamps = append(stamps, stampOf[v])
	}
	return kept, stamps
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
