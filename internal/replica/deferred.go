package replica

import (
	"slices"

	"emberline/internal/antientropy"
	"emberline/internal/wire"
)

// A message that the admission has no room for usually stays unread, and so does all behind it. But a camp's reply to a
// failover may be among that. So a voter that waits for replies reads on, and defers the camp's upload until there is room.

// A deferredUpload is such messages of one link, in their order. They are in no log, and end with the link, so their sender still answers for them.
type deferredUpload struct {
	messages []wire.Message
	bytes    int
}

// deferredBytesMax is what a geo uplink carries in about 5 s, once that is decoded.
const deferredBytesMax = 16 << 20

// uploadBytes returns the memory that a message takes, or zero if it is no part of an upload and so may pass one.
func uploadBytes(m wire.Message) int {
	const each = 64
	switch m.(type) {
	case wire.Writes, wire.Offer, wire.After:
		return each + antientropy.MemoryOf(m)
	}
	return 0
}

// deferIfDue reports whether it has deferred a message, or returns ErrLater if that must stay unread.
func (r *Replica) deferIfDue(l *Link, m wire.Message) (bool, error) {
	d := &l.deferred
	if l.inGroup() || r.handsOver(l) || (len(d.messages) == 0 || uploadBytes(m) == 0) && r.hasRoomFor(m, l.session, r.paces(l)) {
		return false, nil
	}
	if !l.arbitrates || !r.voter.inquiring() || uploadBytes(m) == 0 || d.bytes >= deferredBytesMax {
		return false, ErrLater
	}
	d.messages, d.bytes = append(d.messages, m), d.bytes+uploadBytes(m)
	return true, nil
}

// takeDeferred takes the messages for which there is room by now.
func (r *Replica) takeDeferred() {
	if r.links.find(func(l *Link) bool { return l.deferred.bytes > 0 }) == nil {
		return
	}
	for _, l := range slices.Clone(r.links.open) {
		for d := &l.deferred; !l.closed && len(d.messages) > 0 && r.hasRoomFor(d.messages[0], l.session, true); {
			m := d.messages[0]
			d.messages[0], d.messages, d.bytes = nil, d.messages[1:], d.bytes-uploadBytes(m)
			r.out.Moved = true
			if err := r.blame(l, r.dispatch(l, m)); err != nil {
				r.Log.Warn("dropping a link for a message that had been deferred", "peer", l.key.Name, "err", err)
				r.hangUp(l)
			}
		}
	}
}
