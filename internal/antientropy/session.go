// Package antientropy works out what one peer lacks, and what to send it next.
//
// Writes and commits are never queued. They are read from the log when the connection has
// room, so a slow peer costs nothing and gets fewer, longer messages.
//
// Sending starts at once, from what the peer last said that it holds. The peer drops what it
// has already and says where it is, and it parks what doesn't follow yet. So nothing waits for
// a round trip, and a wrong guess costs only bytes.
package antientropy

import (
	"fmt"
	"slices"

	"emberline/internal/antientropy/chain"
	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A Session is anti-entropy on one link, from its opening to its end.
type Session struct {
	log    *bayou.Log
	feed   *Feed
	reader *chain.Reader
	peer   *bayou.Peer

	tips      []bayou.Name // in the peer's Hello
	confirmed []bayou.Name // in its latest Have. Unlike peer, they leave out what is only on its way
	lacking   uint64       // of the writes up to tips, those that this replica lacked when it last told the peer
	answered  bool         // a Have has come
	following bool         // it has asked for commits
	stoodBy   bool         // it had not when the link was last asked what to send
	waiting   uint32       // tentative writes, by its latest Status
	unmoved   int          // Statuses in a row that have shown no more commits
	lastWrite bayou.Name   // that it has sent

	upload upload
	receiving
	outbox
	receipting
	baseSending
}

// NewSession returns the session of a link that has just opened.
func NewSession(log *bayou.Log, feed *Feed) *Session {
	return &Session{log: log, feed: feed, reader: feed.chain.NewReader(), peer: bayou.NewPeer(), receipting: receipting{asked: map[bayou.Stream]bool{}, wanted: bayou.Vector{}, waitedFor: bayou.Vector{}}}
}

// Tips names the newest write of as many streams as a message can hold, since a thief can start
// any number. Of the rest a peer may be sent writes that it has, which does no harm.
func Tips(log *bayou.Log) []bayou.Name {
	tips := log.Tips()
	return tips[:min(len(tips), wire.ListMax)]
}

// Greet takes the peer's Hello, and answers how far this replica is in the peer's streams.
func (s *Session) Greet(hello wire.Hello) {
	s.tips = hello.Tips
	s.peer.Reached(hello.Commit)
	s.Send(wire.Have{Names: s.log.Answer(s.peer, s.tips)})
	s.lacking, s.stoodBy = s.lacks(), true
	s.noteHello()
}

func (s *Session) lacks() (writes uint64) {
	for _, tip := range s.tips {
		writes += tip.Seq - min(s.log.Held(tip.Stream), tip.Seq)
	}
	return writes
}

// followedStreamsMax bounds the streams of a Hello that a session follows, since a thief can start any number.
const followedStreamsMax = 256

// addProgress tells a site how much of its backlog has reached its standby by way of another voter. A site that is far
// behind can't see that in the log, and would send it all again if it turned to the standby.
func (s *Session) addProgress(messages []wire.Message) []wire.Message {
	due := s.stoodBy && s.lacking >= repeatsMax && len(s.tips) <= followedStreamsMax
	if s.stoodBy = !s.following; !due || s.lacks()+repeatsMax > s.lacking {
		return messages
	}
	s.lacking = s.lacks()
	return append(messages, wire.Have{Names: s.log.Answer(s.peer, s.tips)})
}

// HearStatus takes the peer's Status.
func (s *Session) HearStatus(status wire.Status) {
	s.following, s.waiting = status.Follow, status.Waiting
	if s.unmoved++; status.Commit > s.peer.Commit() {
		s.unmoved = 0
	}
	s.hearOfBases(status)
	s.peer.Reached(status.Commit)
	s.log.Prune(s.peer)
}

// claimedStreamsMax bounds what a session remembers of its peer's Haves.
const claimedStreamsMax = 4 * wire.ListMax

// HearHave takes the peer's word on which writes it holds.
func (s *Session) HearHave(have wire.Have) error {
	if s.peer.Holds(have.Names...); s.peer.Streams() > claimedStreamsMax {
		return fmt.Errorf("the peer claims to hold more than %d streams", claimedStreamsMax)
	}
	s.noteHeld(have.Names)
	s.answered, s.confirmed = true, have.Names
	return nil
}

// repeatsMax tells a backlog that is sent again from a stray copy, where credentials have kept a message short.
const repeatsMax = 128

// HearWrites adds the peer's writes to the log, and returns those that were new, also beside an
// error. If bytes are dear, a peer that sends a backlog again is told how far this replica is.
func (s *Session) HearWrites(writes wire.Writes, far bool) (fresh []*bayou.Write, err error) {
	fresh, err = s.log.Receive(s.peer, writes)
	s.noteLast(writes)
	if far && len(fresh) < len(writes) && (IsBulk(writes) || len(writes)-len(fresh) >= repeatsMax) {
		var have wire.Have
		for _, w := range writes {
			if !slices.ContainsFunc(have.Names, func(n bayou.Name) bool { return n.Stream == w.Stream }) {
				have.Names = append(have.Names, bayou.Name{Stream: w.Stream, Seq: s.log.Held(w.Stream)})
			}
		}
		s.Send(have)
	}
	return fresh, err
}

func (s *Session) noteLast(writes wire.Writes) {
	// An express copy commits ahead of the backlog, and so shows nothing about that.
	if len(writes) > 0 && (IsBulk(writes) || !s.log.IsUrgent(writes[len(writes)-1])) {
		s.lastWrite = writes[len(writes)-1].Name
	}
}

// Offer returns the next writes that the peer lacks in some streams, for a link on which Next is not used.
func (s *Session) Offer(pick func(*bayou.Write) bool) wire.Writes {
	return s.log.OfferFirst(s.peer, bayou.Quota{Writes: relayWritesMax, Bytes: urgentQuota.Bytes}, pick)
}

// Reached records that the peer has the commits up to c, or that they are on their way.
func (s *Session) Reached(c bayou.CSN) { s.peer.Reached(c) }

// Commit returns the highest commit of which that is known.
func (s *Session) Commit() bayou.CSN { return s.peer.Commit() }

// Answered reports whether the peer has said which of the writes here it holds.
func (s *Session) Answered() bool { return s.answered }

// FirstTips names the peer's newest tentative writes when the link opened.
func (s *Session) FirstTips() []bayou.Name { return s.tips }

// Confirmed names writes that the peer has said that it holds.
func (s *Session) Confirmed() []bayou.Name { return slices.Concat(s.tips, s.confirmed) }

// Drained reports whether the last write that the peer sent has committed.
func (s *Session) Drained() bool { return s.log.IsCommitted(s.lastWrite) }

func isBacklog(writes wire.Writes) bool { return len(writes) >= repeatsMax || IsBulk(writes) }

// IsBulk reports whether a message is part of a backlog: it is half full, by either measure.
func IsBulk(writes wire.Writes) bool {
	weight := 0
	for _, w := range writes {
		weight += w.Weight()
	}
	return len(writes) >= OfferQuota.Writes/2 || weight >= OfferQuota.Bytes/2
}
