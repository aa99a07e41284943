package column

import (
	"math/bits"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

type (
	stream     = term[bayou.Stream, streamMemo]
	streamMemo struct {
		seq        uint64
		senders    dictionary[senderKey, senderMemo]
		lastSender *term[senderKey, senderMemo]
		// A replica stands in one camp, and so hears of few crews and incidents.
		crews, incidents labels
		answered         uint64
		second           uint32 // of its last stamp
		trail            trail
		lists            lists
		run              int                                 // entries or writes of lastSender in a row
		pending          bool                                // its last book with a notice had been answered so
		mood             int                                 // what its latest results have been like
		given            *term[schema.Credentials, struct{}] // of its last answer
		behind           int32                               // its clock, in seconds after the last stamp
		line             uint64                              // the number of the last that it began
		through          uint64                              // the commit that it named last
	}

	// A client is the part of an ID before its counter.
	client     = term[string, clientMemo]
	clientMemo struct {
		counter  uint64
		skipped  int // whether each of its last three ids was out of turn
		author   *author
		standing standing
		trail    trail
	}

	// A sender is a client of one stream, and the author it writes as. These seldom part,
	// so one term names both.
	sender    = term[senderKey, senderMemo]
	senderKey struct {
		client *client
		author *author
	}
	senderMemo struct {
		crew    *label // the one it books for most, by a running vote
		votes   int
		after   []bayou.Name // of its last write that had any
		follows *name
		given   *term[schema.Credentials, struct{}]

		// Of the last row of a request that it has caused.
		speaker   *term[speaker, struct{}]
		firstLine *wordLine
	}
)

func (m *model) spellStream(s bayou.Stream) bayou.Stream { return bayou.Stream(m.bits(uint64(s), 64)) }

// stream codes one that is named in a row.
func (m *model) stream(s uint64) uint64 {
	return uint64(m.streams.code(m, colRare, bayou.Stream(s), nil, (*model).spellStream).key)
}

// enter codes the stream of the write or entry at hand, which becomes m.lastStream.
func (m *model) enter(name bayou.Stream) {
	s := m.streams.code(m, m.since4(colStream.by(2+min(m.run, 24)), colStream), name, m.lastStream, (*model).spellStream)
	m.lastStream, m.run = s, (m.run+1)*oneIf(s == m.lastStream)
}

// sender codes who made it.
func (m *model) sender(counted bool, id *parsedID, by *byline) *sender {
	s := &m.lastStream.memo
	circumstance := 2*len(s.senders.ranked) + oneIf(counted)
	if m.v4 {
		circumstance = min(sizeOf(2*len(s.senders.ranked)), 7)<<3 | min(bits.Len(uint(s.run)), 3)<<1 | oneIf(counted)
	}
	var key senderKey
	if !m.decoding {
		key = m.senderOf(s.lastSender, id, by)
	}
	from := s.senders.code(m, colSender.by(circumstance), key, s.lastSender, func(m *model, key senderKey) senderKey {
		return senderKey{
			client: m.clients.code(m, m.rare(), id.client, nil, (*model).spell),
			author: m.author(key.author, by.authorKey),
		}
	})
	if from.key.client == nil { // only after a failure
		from.key = senderKey{client: new(client), author: new(author)}
	}
	s.run = (s.run + 1) * oneIf(from == s.lastSender)
	s.lastSender, from.key.client.memo.author, m.lastAuthor = from, from.key.author, from.key.author
	return from
}

// senderOf finds the sender that is cheapest to name, given the stream's last. An ID without
// a counter fits any client, and a byline fits any author that it could be.
func (m *model) senderOf(last *sender, id *parsedID, by *byline) (key senderKey) {
	if last != nil && by.fits(last.key.author) {
		if id.form != idCounted || id.client == last.key.client.key {
			return last.key
		}
		key.author = last.key.author
	}
	if key.client = m.clients.find(id.client); key.client != nil && by.fits(key.client.memo.author) {
		key.author = key.client.memo.author
	}
	if key.author == nil {
		key.author = m.authors.find(by.authorKey)
	}
	return key
}

// position codes a reference to a write of another stream, which is mostly a recent one.
func (m *model) position(name bayou.Name) bayou.Name {
	s := m.streams.code(m, colRare, name.Stream, nil, (*model).spellStream)
	return bayou.Name{Stream: s.key, Seq: m.near(colRare, s.memo.seq, name.Seq)}
}
