package column

import (
	"emberline/internal/bayou"
	"emberline/internal/state"
)

type (
	stream     = term[bayou.Stream, streamMemo]
	streamMemo struct {
		seq        uint64
		senders    dictionary[senderKey, senderMemo]
		lastSender *term[senderKey, senderMemo]
		// A replica stands in one camp, and so hears of few crews and incidents.
		crews, incidents names
		answered         uint64
		second           uint32 // of its last stamp
		trail            trail
		given            *term[state.Credentials, struct{}] // of its last answer
		behind           int32                              // its clock, in seconds after the last stamp
		line             uint64                             // the number of the last that it began
		through          uint64                             // the commit that it named last
	}

	// A client is the part of an ID before its counter.
	client     = term[string, clientMemo]
	clientMemo struct {
		counter  uint64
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
		crew    *name // the one it books for most, by a running vote
		votes   int
		after   []bayou.Name // of its last write that had any
		follows *name
		given   *term[state.Credentials, struct{}]
	}
)

func (m *model) spellStream(s bayou.Stream) bayou.Stream { return bayou.Stream(m.bits(uint64(s), 64)) }

// stream codes one that is named in a row.
func (m *model) stream(s uint64) uint64 {
	return uint64(m.streams.code(m, colRare, bayou.Stream(s), nil, (*model).spellStream).key)
}

// sender codes who made the entry at hand, and sets m.lastStream.
func (m *model) sender(name bayou.Stream, counted bool, id *parsedID, by *byline) *sender {
	m.lastStream = m.streams.code(m, colStream, name, m.lastStream, (*model).spellStream)
	s := &m.lastStream.memo
	var key senderKey
	if !m.decoding {
		key = m.senderOf(s.lastSender, id, by)
	}
	from := s.senders.code(m, colSender.by(2*len(s.senders.ranked)+oneIf(counted)), key, s.lastSender, func(m *model, key senderKey) senderKey {
		return senderKey{
			client: m.clients.code(m, colRare, id.client, nil, (*model).spell),
			author: m.author(key.author, by.authorKey),
		}
	})
	if from.key.client == nil { // only after a failure
		from.key = senderKey{client: new(client), author: new(author)}
	}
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

func (m *model) crew(from *sender, crew string) *name {
	const votesMax = 8
	memo := &from.memo
	t := m.lastStream.memo.crews.code(m, colCrew, crew, memo.crew, (*model).label)
	switch {
	case t == memo.crew:
		memo.votes = min(memo.votes+2, votesMax)
	case memo.votes == 0:
		memo.crew = t
	default:
		memo.votes--
	}
	return t
}
