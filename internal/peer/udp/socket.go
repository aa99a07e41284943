package udp

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The packets of a download are held for a sixteenth of the round trip, up to gatherMax, so that one acknowledgement does for all. The
	// library would send one for every second packet, which takes a tenth of a VSAT's uplink.
	gatherMax   = 40 * time.Millisecond
	gatheredMax = 32 // which is as many as the library reads before it answers
	// A shorter packet than fullPacket is the last for now.
	fullPacket, packetMax = 1200, 1500
)

// A siteSocket is the socket of one connection that a site has dialed.
type siteSocket struct {
	net.Conn // hides the methods by which the library would read and write past this type
	attempt  *Attempt
	expected time.Duration // the round trip, or zero

	began     sync.Once
	sentAt    time.Time
	roundTrip time.Duration // set by the first answer
	arrived   atomic.Uint64 // bytes, counted before they are held
	arrivedAt atomic.Int64  // the age when the last did

	buffer   [gatheredMax][packetMax]byte
	sizes    [gatheredMax]int
	next, of int
}

func (s *siteSocket) SetReadBuffer(n int) error {
	return s.Conn.(interface{ SetReadBuffer(int) error }).SetReadBuffer(n)
}

// WriteTo treats a packet that the system refuses as lost, as TCP would while a route is missing.
func (s *siteSocket) WriteTo(p []byte, _ net.Addr) (int, error) {
	if !s.isPremature() {
		_, _ = s.Write(p)
	}
	return len(p), nil
}

// age is the time since the first packet.
func (s *siteSocket) age() time.Duration {
	s.began.Do(func() {
		s.sentAt = time.Now()
		close(s.attempt.sent)
	})
	return time.Since(s.sentAt)
}

// isPremature reports whether a packet repeats the greeting before any answer could have come. The
// library does so after 200 ms, and can't be told the round trip.
func (s *siteSocket) isPremature() bool {
	waited := s.age()
	return !happened(s.attempt.answered) && waited > 180*time.Millisecond && (s.expected == 0 || waited < min(s.expected*5/4, time.Second))
}

func (s *siteSocket) noteAnswer() {
	if !happened(s.attempt.answered) {
		waited := s.age()
		s.roundTrip = min(cmp.Or(s.expected, waited), waited)
		close(s.attempt.answered)
	}
}

func (s *siteSocket) ReadFrom(p []byte) (int, net.Addr, error) {
	if s.next == s.of {
		if err := s.gather(); err != nil {
			return 0, nil, err
		}
	}
	n := copy(p, s.buffer[s.next][:s.sizes[s.next]])
	s.next++
	return n, s.RemoteAddr(), nil
}

// gather reads at least one packet.
func (s *siteSocket) gather() error {
	const longHeader = 0x80            // which only a handshake's packets have
	_ = s.SetReadDeadline(time.Time{}) // fails only if closed, and then so does Read
	for s.next, s.of = 0, 0; s.of < gatheredMax; {
		packet := s.buffer[s.of][:]
		n, err := s.Read(packet)
		switch {
		case err == nil:
		case s.of > 0:
			return nil
		case errors.Is(err, net.ErrClosed), errors.Is(err, os.ErrDeadlineExceeded), !happened(s.attempt.answered):
			return err
		default: // a router has complained of one packet
			time.Sleep(time.Millisecond)
			continue
		}
		s.noteAnswer()
		s.arrived.Add(uint64(n) + headerBytes)
		s.arrivedAt.Store(int64(s.age()))
		if s.sizes[s.of], s.of = n, s.of+1; n < fullPacket || packet[0]&longHeader != 0 {
			return nil
		}
		if s.of == 1 {
			_ = s.SetReadDeadline(time.Now().Add(min(s.roundTrip/16, gatherMax)))
		}
	}
	return nil
}
