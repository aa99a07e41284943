package antientropy

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

const (
	// A peer that lacks more commits than ReceiptLag is taken to be far behind, until its link has shown how long they will take.
	ReceiptLag = 2 * bayou.BlockEntriesMax
	// ReceiptLagMin commits take a thin link less than receiptLead, even with long notes.
	ReceiptLagMin = 128
	// receiptLead is how far ahead of the log a receipt must be. Every replica of the camp checks,
	// saves and shows it, and then applies the same commit.
	receiptLead = 6 * time.Second
	// searchedMax bounds the commits that one Excerpt reads, so that heartbeats needn't wait long.
	searchedMax = 64 << 10
)

// A Signer makes a voter's receipts good. It is called alongside the replica's methods.
type Signer func(*wire.Receipts)

// receipting is a session's part in getting results to a site ahead of the log.
type receipting struct {
	// At the end that is behind.
	asked          map[bayou.Stream]bool
	askedVersion   uint64 // the log's Version when nothing was left to ask for, plus one
	askedAsStandby bool

	// At the voter.
	wanted     bayou.Vector // the last write of each stream whose result the peer has, or has been sent
	searched   bayou.CSN    // no commit up to here is still to be sent as a receipt
	excerpt    *Excerpt     // the last one, until the next call of Next
	receiptsAt time.Duration
	asStandby  bool // they were asked for by a peer that gets its commits elsewhere
	pursuit    pursuit
	opening    opening

	waitedFor         bayou.Vector // the last write of each stream that somebody is waiting for; see Await
	searchedWaitedFor bayou.CSN    // as searched, for those streams alone
}

// An opening is how far the log and the peer's streams had come when the link opened.
type opening struct {
	head  bayou.CSN
	final bayou.Vector
}

// precedes reports whether all the receipts of some streams that come after the given writes are of later commits.
func (o opening) precedes(streams, sent bayou.Vector) bool {
	for stream := range streams {
		if final, known := o.final[stream]; !known || sent[stream] < final {
			return false
		}
	}
	return true
}

// A pursuit is the sending of commits to a peer since it last had about all. It shows how long the rest will take.
type pursuit struct {
	since      time.Duration
	from, aim  bayou.CSN // the latter was the head at the last message
	timed, far bool      // the rest will take more than receiptLead
}

// fed is called as the commits after some commit are about to be sent.
func (p *pursuit) fed(now time.Duration, after, head bayou.CSN) {
	if took := now - p.since; p.hasEnded(after) {
		*p = pursuit{since: now, from: after}
	} else if p.timed = took > receiptLead/3; p.timed { // at first, buffers take all that they are given
		p.far = float64(head-after)*took.Seconds() >= float64(after-p.from)*receiptLead.Seconds()
	}
	p.aim = head
}

func (p *pursuit) hasEnded(after bayou.CSN) bool { return after+ReceiptLagMin >= p.aim }

// isFar reports whether receipts would come well ahead of the log.
func (p *pursuit) isFar(after, head, usualLag bayou.CSN) bool {
	if p.timed && !p.hasEnded(after) {
		return p.far
	}
	return after+usualLag < head
}

// nextAsk names the streams with tentative writes whose receipts have not been asked for on this link.
func (s *Session) nextAsk(t Terms) (ask wire.Ask) {
	if s.askedVersion == s.log.Version()+1 && s.askedAsStandby == t.Standby {
		return ask
	}
	s.askedVersion, s.askedAsStandby = s.log.Version()+1, t.Standby
	for _, tip := range Tips(s.log) {
		if !s.asked[tip.Stream] && len(s.asked) < wire.ListMax && (!t.Standby || t.Urgent(s.log.Find(tip))) {
			s.asked[tip.Stream] = true
			ask.Names = append(ask.Names, bayou.Name{Stream: tip.Stream, Seq: s.log.Final(tip.Stream)})
		}
	}
	return ask
}

func (s *Session) noteHello() {
	s.opening = opening{s.log.Head().Commit, bayou.Vector{}}
	for _, tip := range s.tips[:min(len(s.tips), followedStreamsMax)] {
		s.opening.final[tip.Stream] = s.log.Final(tip.Stream)
	}
}

// HearAsk takes the peer's wish for receipts.
func (s *Session) HearAsk(ask wire.Ask) error {
	if s.asStandby = !s.following; len(s.wanted) == 0 {
		s.searched = s.log.Head().Commit
	}
	for _, n := range ask.Names {
		if _, again := s.wanted[n.Stream]; again || len(s.wanted) == wire.ListMax {
			return fmt.Errorf("the peer asks for the receipts of stream %016x twice, or for too many", n.Stream)
		}
		if s.wanted[n.Stream] = n.Seq; s.log.IsCommitted(bayou.Name{Stream: n.Stream, Seq: n.Seq + 1}) {
			var from bayou.CSN
			if s.opening.precedes(bayou.Vector{n.Stream: n.Seq}, s.wanted) {
				from = s.opening.head
			}
			s.searched, s.searchedWaitedFor, s.excerpt = min(s.searched, from), 0, s.excerpt.abandon()
		}
	}
	return nil
}

// Await says that somebody at the peer's site is waiting for the result of a write. Up to that one, its stream's
// receipts go ahead of the log even if the log will be there within receiptLead.
func (s *Session) Await(n bayou.Name) {
	had, known := s.waitedFor[n.Stream]
	if n.Seq <= max(had, s.wanted[n.Stream]) || !known && len(s.waitedFor) == followedStreamsMax {
		return
	}
	if s.waitedFor[n.Stream] = n.Seq; !known {
		s.searchedWaitedFor, s.excerpt = 0, s.excerpt.abandon()
	}
}

func (s *Session) receiptsDue(t Terms) bool {
	all, awaited := s.dueStreams(t)
	return all || awaited
}

// dueStreams reports whether receipts are to be sought now for all streams, and whether for the awaited ones.
func (s *Session) dueStreams(t Terms) (all, awaited bool) {
	head, has := s.log.Head().Commit, s.peer.Commit()
	if len(s.wanted) == 0 || s.receiptsAt != 0 || s.searched >= head || has < s.log.LastArchive() {
		return false, false
	} else if !s.following {
		return s.asStandby, false
	}
	return s.pursuit.isFar(has, head, t.ReceiptLag), len(s.waitedFor) > 0 && s.searchedWaitedFor < head && has+t.ReceiptLag < head
}

// nextExcerpt returns the receipts that are due, or nil.
func (s *Session) nextExcerpt(now time.Duration, t Terms) *Excerpt {
	s.endExcerpt(now, t)
	if now >= s.receiptsAt {
		s.receiptsAt = 0
	}
	all, awaited := s.dueStreams(t)
	if !all && !awaited {
		return nil
	}
	streams, searched := s.wanted, &s.searched
	if !all {
		streams, searched = s.waitedFor, &s.searchedWaitedFor
	}
	e := &Excerpt{
		index: s.feed.index, sign: t.Sign, after: max(s.searched, *searched, s.peer.Commit()), upTo: s.log.Head().Commit,
		sent: bayou.Vector{}, last: bayou.Vector{}, opening: s.opening, searched: searched,
	}
	for stream := range streams {
		if seq, asked := s.wanted[stream]; asked && s.log.Final(stream) > seq {
			e.sent[stream], e.last[stream] = seq, s.log.Final(stream)
		}
	}
	if len(e.last) == 0 {
		*searched = e.upTo
		return nil
	}
	s.excerpt = e
	return e
}

// endExcerpt notes how far the last one has come.
func (s *Session) endExcerpt(now time.Duration, t Terms) {
	e := s.excerpt
	if e == nil {
		return
	}
	maps.Copy(s.wanted, e.sent)
	if s.excerpt = nil; !e.abandoned {
		*e.searched = e.after
	}
	if e.after == e.upTo {
		s.receiptsAt = now + t.Kind.Pace().commitsGap
	}
	if e.after == e.upTo && !e.abandoned {
		maps.Copy(s.wanted, e.last) // what it has not found has gone with the log
	}
	maps.DeleteFunc(s.waitedFor, func(stream bayou.Stream, seq uint64) bool { return seq <= s.wanted[stream] })
}

// An Excerpt is the receipts that a peer is to be sent next. They may have to be sought on the disk,
// so the shell does that outside the replica, before it next asks what to send.
type Excerpt struct {
	index       *index
	sign        Signer
	after, upTo bayou.CSN
	sent, last  bayou.Vector // of the streams that have receipts to come
	opening     opening
	searched    *bayou.CSN // the session's mark that it moves on
	abandoned   bool       // the search must start again, for a stream that was asked for since
}

func (e *Excerpt) abandon() *Excerpt {
	if e != nil {
		e.abandoned = true
	}
	return e
}

// message returns as many of the receipts as fit. It may find none.
func (e *Excerpt) message() (m wire.Receipts, err error) {
	var size bayou.Size
search:
	for stop := e.after + searchedMax; e.after < min(stop, e.upTo) && len(e.last) > 0; {
		if e.after < e.opening.head && e.opening.precedes(e.last, e.sent) { // which spares it all the commits that the site has missed
			e.after, stop = e.opening.head, e.opening.head+searchedMax
		}
		found, end, err := e.index.find(e.after, e.upTo, e.sent)
		if err != nil {
			return m, err
		}
		for _, r := range found {
			if size = size.Plus(r.Entry); !size.FitsBlock() {
				e.after = r.Commit - 1
				break search
			}
			if m.List, e.sent[r.Stream] = append(m.List, r), r.Seq; r.Seq == e.last[r.Stream] {
				delete(e.last, r.Stream)
			}
		}
		e.after = end
	}
	if len(e.last) == 0 {
		e.after = e.upTo
	}
	if len(m.List) > 0 {
		e.sign(&m)
	}
	return m, nil
}

// Read returns all that is to be sent, and the last commit among it or zero. It is safe to call
// alongside the replica's methods.
func (o Outgoing) Read() (messages []wire.Message, last bayou.CSN, err error) {
	messages = slices.Clip(o.Messages)
	if o.Excerpt != nil {
		m, err := o.Excerpt.message()
		if len(m.List) > 0 {
			messages = append(messages, m)
		}
		return messages, 0, err
	}
	if o.Commits != nil && o.Commits.reader != nil {
		due := o.Commits.due
		due.After, due.UpTo = o.Commits.After, o.Commits.UpTo
		commits, last, err := o.Commits.reader.Read(due)
		return append(messages, commits...), last, err
	}
	if o.Commits != nil {
		m, last, err := o.Commits.Message()
		return append(messages, m), last, err
	}
	if o.Part != nil {
		p, ok, err := o.Part.bases.Part(o.Part.Base, o.Part.From)
		if ok {
			messages = append(messages, p)
		}
		return messages, 0, err
	}
	return messages, 0, nil
}
