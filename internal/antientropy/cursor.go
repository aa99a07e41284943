package antientropy

import (
	"emberline/internal/bayou"
	"emberline/internal/wire"
)

const (
	// A link codes the log itself where at least one commit in ownShare is its peer's, since only it can leave out what the
	// peer knows of those. So at most that many links code any commit.
	ownShare = 8
	// That share is taken over these pages, since sites take turns at the primary.
	pagesBack, pagesAhead = 4, 16
)

// A cursor is a far link's place in a Feed. It chooses between the shared spans and the link's own coder.
// Only the goroutine that sends on the link uses it.
type cursor struct {
	*Feed
	id uint64

	after    bayou.CSN // the last commit that it has read
	sealer   [8]byte   // of that
	until    bayou.CSN // it keeps to its choice at least as far as this
	mayBegin bool      // a span may begin here
	behind   bool
	company  bool // another link of its sort has read since it last chose

	span  *span // nil while the link codes for itself
	frame int   // the next in that
}

func (f *Feed) newCursor() *cursor { return &cursor{Feed: f, id: f.cursors.Add(1)} }

// read returns the next commits, and the last among them. It returns none if they are to gather for the next beat.
func (c *cursor) read(due *Commits) (messages []wire.Message, last bayou.CSN, err error) {
	c.expire(due.nextBeat)
	c.choose(due)
	for c.span != nil && c.after < min(due.UpTo, due.After+gatheredCommitsMax) {
		m, ends, err := c.nextShared(due)
		switch {
		case err != nil && len(messages) == 0:
			return nil, 0, err
		case err != nil || m.Last == 0:
			return messages, c.after, nil
		case m.Last > due.UpTo && m.Sealer != c.sealer: // its certificate may have yet to be sent
			return messages, c.after, nil
		}
		if messages, c.after, c.sealer, c.frame = append(messages, m), m.Last, m.Sealer, c.frame+1; ends {
			c.span, c.mayBegin = nil, true
		}
	}
	if len(messages) > 0 {
		return messages, c.after, nil
	}
	b, err := joined(c.history, c.after, due.UpTo)
	if err != nil {
		return nil, 0, err
	}
	c.after, c.sealer, c.mayBegin = b.Last(), b.Seal.Sealer, c.mayBeginAfter(b)
	return []wire.Message{wire.Commits{Block: b}}, c.after, nil
}

// choose joins a span or leaves one. A link that is alone keeps its own model, which takes the fewest bytes.
func (c *cursor) choose(due *Commits) {
	behind, lastToRead := due.UpTo-due.After > c.unit, &c.lastLive
	if behind {
		lastToRead = &c.lastBehind
	}
	c.company = lastToRead.Swap(c.id) != c.id && behind == c.behind && c.until != 0 || c.company
	if c.behind = behind; due.After != c.after || c.until == 0 { // the link is new, or its peer got commits elsewhere
		c.after = due.After
		c.leave()
	}
	if c.mayBegin && c.after >= c.until {
		if c.leave(); c.company {
			c.span, c.frame, c.until = c.join(spanKey{c.after, behind}, due.nextBeat), 0, c.spanEnd(c.after)
		}
		c.company = false
	}
	if c.span != nil && (behind && c.span.isChoppy(c.frame) || c.isMuchOf(due.own, due.UpTo)) {
		c.leave()
	}
}

func (c *cursor) leave() { c.span, c.mayBegin, c.until = nil, false, nextMultiple(c.after, c.unit) }

// isMuchOf reports whether some streams have their ownShare of the log around the cursor.
func (c *cursor) isMuchOf(streams []bayou.Stream, head bayou.CSN) bool {
	size, own, all := c.pageSize(), 0, 0
	at := c.after / size
	for p := at - min(at, pagesBack); p < min(at+pagesAhead, head/size) && len(streams) > 0; p++ {
		n, _ := c.count(p*size, streams) // what can't be read is reported by whoever has to send it
		own, all = own+n, all+int(size)
	}
	return own > 0 && own*ownShare >= all
}

// nextShared returns the span's next frame, and whether that is its last. If no link has coded it yet, it does so.
// But a span grows by only one short frame in a beat, or else each link would cut one of its own.
func (c *cursor) nextShared(due *Commits) (m wire.Shared, ends bool, err error) {
	s := c.span
	if m, ends = s.at(c.frame); m.Last != 0 {
		return m, ends, nil
	}
	s.coding.Lock()
	defer s.coding.Unlock()
	short := due.UpTo-c.after <= gatheredCommitsMax
	if m, ends = s.at(c.frame); m.Last != 0 || short && due.nextBeat <= s.shortUntil {
		return m, ends, nil
	}
	b, err := joined(c.history, c.after, due.UpTo)
	if err != nil {
		return m, false, err
	}
	if short && b.Last() >= due.UpTo { // the end of a segment may have cut it shorter still
		s.shortUntil = due.nextBeat
	}
	if m, ends = s.encoder.Encode(b), b.Last() >= c.until && c.mayBeginAfter(b); ends {
		s.encoder = wire.SharedEncoder{}
	}
	s.add(m, ends)
	return m, ends, nil
}
