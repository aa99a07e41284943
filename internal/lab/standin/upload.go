package standin

import (
	"emberline/internal/origin"
	"emberline/internal/release"
	"emberline/internal/wire"
)

// An upload proves and codes the writes of one link.
type upload struct {
	sender  *origin.Sender
	encoder *wire.Encoder
	first   wire.Writes // that it has coded ahead, if any
	coded   []byte
}

func (s *Site) newUpload(link uint16) *upload {
	u := &upload{sender: origin.NewSender(origin.NotaryOf(s.id), s.self.Role, wire.Voter), encoder: &wire.Encoder{Link: link, Far: true}}
	wire.Pair(u.encoder, wire.NewDecoder())
	return u
}

func (u *upload) append(data []byte, writes wire.Writes) []byte {
	if u.first != nil {
		u.first = nil
		return append(data, u.coded...)
	}
	return u.encoder.AppendFrame(data, u.sender.Prove(writes))
}

// Prepare codes the first message of the site's waiting writes before it has a link. Real trucks have a processor
// each, and a thousand stand-ins that all did so at once would hold up the emulated links.
func (s *Site) Prepare() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting() > 0 {
		u, writes := s.newUpload(release.LinkMax), s.batchAfter(0)
		u.coded = u.append(nil, writes)
		u.first, s.prepared = writes, u
	}
}

// takeUpload returns one for a link that is about to carry its first writes.
func (s *Site) takeUpload(link uint16, writes wire.Writes) *upload {
	s.mu.Lock()
	u := s.prepared
	s.prepared = nil
	s.mu.Unlock()
	if u == nil || link != release.LinkMax || len(writes) != len(u.first) || writes[0] != u.first[0] {
		return s.newUpload(link)
	}
	return u
}
