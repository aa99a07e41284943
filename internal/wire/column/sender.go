package column

import "emberline/internal/bayou"

type (
	stream     = term[bayou.Stream, streamMemo]
	streamMemo struct {
		seq        uint64
		lastSender *term[senderKey, senderMemo]
		// A replica stands in one camp, and so hears of few crews and incidents.
		crews, incidents names
	}

	// A client is the part of an ID before its counter.
	client     = term[string, clientMemo]
	clientMemo struct {
		counter  uint64
		author   *author
		standing standing
	}

	// A sender is a client, the author it writes as, and the replica it writes to. These
	// seldom change, so one term names all three.
	sender    = term[senderKey, senderMemo]
	senderKey struct {
		stream *term[bayou.Stream, streamMemo]
		client *client
		author *author
	}
	senderMemo struct {
		crew  *name // the one it books for most, by a running vote
		votes int
		after []bayou.Name // of its last write that had any
	}
)

func (m *model) spellStream(s bayou.Stream) bayou.Stream { return bayou.Stream(m.bits(uint64(s), 64)) }

// sender codes who made the entry at hand, and sets m.lastStream.
func (m *model) sender(s bayou.Stream, id *parsedID, by *byline) *sender {
	var key senderKey
	if !m.decoding {
		key = m.senderOf(s, id, by)
	}
	from := m.senders.code(m, colSender, key, m.lastSender, func(m *model, key senderKey) senderKey {
		return senderKey{
			stream: m.streams.code(m, colRare, s, m.lastStream, (*model).spellStream),
			client: m.clients.code(m, colRare, id.client, nil, (*model).spell),
			author: m.author(key.author, by.authorKey),
		}
	})
	if from.key.stream == nil { // only after a failure
		from.key = senderKey{stream: new(stream), client: new(client), author: new(author)}
	}
	m.lastSender, m.lastStream = from, from.key.stream
	from.key.stream.memo.lastSender, from.key.client.memo.author = from, from.key.author
	return from
}

// senderOf finds the sender that is cheapest to name. An ID without a counter fits any
// client, and a byline fits any author that it could be.
func (m *model) senderOf(s bayou.Stream, id *parsedID, by *byline) senderKey {
	key := senderKey{stream: m.lastStream}
	if key.stream == nil || key.stream.key != s {
		key.stream = m.streams.byKey[s]
	}
	if key.stream != nil && key.stream.memo.lastSender != nil {
		last := key.stream.memo.lastSender.key
		if by.fits(last.author) {
			if id.form != idCounted || id.client == last.client.key {
				return last
			}
			key.author = last.author
		}
	}
	if key.client = m.clients.byKey[id.client]; key.client != nil && by.fits(key.client.memo.author) {
		key.author = key.client.memo.author
	}
	if key.author == nil {
		key.author = m.authors.byKey[by.authorKey]
	}
	return key
}

// position codes a reference to a write of another stream, which is mostly a recent one.
func (m *model) position(name bayou.Name) bayou.Name {
	s := m.streams.code(m, colRare, name.Stream, nil, (*model).spellStream)
	return bayou.Name{Stream: s.key, Seq: m.near(colRare, s.memo.seq, name.Seq)}
}

func (m *model) crew(from *sender, crew string) string {
	const votesMax = 8
	memo := &from.memo
	t := from.key.stream.memo.crews.code(m, colCrew, crew, memo.crew, (*model).label)
	switch {
	case t == memo.crew:
		memo.votes = min(memo.votes+2, votesMax)
	case memo.votes == 0:
		memo.crew = t
	default:
		memo.votes--
	}
	return t.key
}
