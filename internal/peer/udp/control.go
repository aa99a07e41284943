package udp

import (
	"sync"
	"time"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"

	"emberline/internal/peer/rate"
)

// headerBytes of IP and UDP take their time on the link too.
const headerBytes = 28

// The handshake numbers its packets from zero too, and the library doesn't say which it means. So the first
// few go unwatched, or an acknowledgement of the handshake would pass for a very short round trip.
const handshakeNumbers = 16

// control is a rate.Controller in the library's terms.
type control struct {
	learnt func(rate float64, roundTrip time.Duration)

	mu      sync.Mutex
	rate    *rate.Controller
	untold  congestion.RTTStatsProvider
	heardAt monotime.Time
	told    float64 // to learnt
}

var _ congestion.CongestionControlEx = (*control)(nil)

func newControl(opening float64, roundTrip time.Duration) *control {
	now := monotime.Now()
	return &control{rate: rate.New(opening, roundTrip, time.Duration(now)), heardAt: now}
}

func (c *control) lock() *sync.Mutex {
	c.mu.Lock()
	return &c.mu
}

func (c *control) expect(rate float64) {
	defer c.lock().Unlock()
	c.rate.Expect(rate)
}

// hinted is expect, unless the connection has ever measured its own rate.
func (c *control) hinted(rate float64) {
	defer c.lock().Unlock()
	if c.told == 0 {
		c.rate.Expect(rate)
	}
}

func (c *control) reported(rate float64, clock time.Duration) {
	defer c.lock().Unlock()
	c.rate.Reported(rate, clock, time.Duration(monotime.Now()))
}

func (c *control) carriedIn(d time.Duration) int {
	defer c.lock().Unlock()
	rate, _ := c.rate.Rate()
	return int(rate * d.Seconds())
}

func (c *control) roundTrip() time.Duration {
	defer c.lock().Unlock()
	return c.rate.RoundTrip()
}

func (c *control) knock() (in time.Duration, awaited bool) {
	defer c.lock().Unlock()
	return c.rate.Knock(time.Duration(monotime.Now()))
}

func (c *control) unanswered() time.Duration {
	defer c.lock().Unlock()
	return monotime.Now().Sub(c.heardAt)
}

// SetRTTStatsProvider tells the library the round trip. It learns none from a handshake whose packets it has repeated.
func (c *control) SetRTTStatsProvider(stats congestion.RTTStatsProvider) {
	defer c.lock().Unlock()
	c.untold = stats
}

func (c *control) TimeUntilSend(congestion.ByteCount) monotime.Time {
	defer c.lock().Unlock()
	return monotime.Time(c.rate.NextBurst())
}

func (c *control) HasPacingBudget(now monotime.Time) bool {
	defer c.lock().Unlock()
	return c.rate.Due(time.Duration(now))
}

func (c *control) CanSend(underWay congestion.ByteCount) bool {
	defer c.lock().Unlock()
	if c.untold != nil { // only the library's own goroutine may do this
		c.untold.UpdateRTT(c.rate.RoundTrip(), 0)
		c.untold = nil
	}
	return c.rate.HasRoom(int64(underWay))
}

func (c *control) GetCongestionWindow() congestion.ByteCount {
	defer c.lock().Unlock()
	return congestion.ByteCount(c.rate.Window())
}

func (c *control) OnPacketSent(now monotime.Time, _ congestion.ByteCount, n congestion.PacketNumber, size congestion.ByteCount, elicitsAck bool) {
	if elicitsAck && n >= handshakeNumbers {
		defer c.lock().Unlock()
		c.rate.Sent(int64(n), int64(size)+headerBytes, time.Duration(now))
	}
}

// OnCongestionEventEx tells of one acknowledgement, or else of packets that a timer has given up.
func (c *control) OnCongestionEventEx(_ congestion.ByteCount, now monotime.Time, acked []congestion.AckedPacketInfo, lost []congestion.LostPacketInfo) {
	defer c.lock().Unlock()
	for _, p := range lost {
		c.rate.Resolved(int64(p.PacketNumber), false, time.Duration(now))
	}
	for _, p := range acked {
		c.rate.Resolved(int64(p.PacketNumber), true, time.Duration(now))
	}
	if len(acked) == 0 {
		return
	}
	c.heardAt = now
	c.rate.Heard(time.Duration(now))
	if rate, measured := c.rate.Rate(); measured && rate != c.told {
		c.told = rate
		c.learnt(rate, c.rate.RoundTrip())
	}
}

func (*control) OnPacketAcked(_ congestion.PacketNumber, _, _ congestion.ByteCount, _ monotime.Time) {
}
func (*control) OnCongestionEvent(_ congestion.PacketNumber, _, _ congestion.ByteCount) {}
func (*control) MaybeExitSlowStart()                                                    {}
func (*control) OnRetransmissionTimeout(bool)                                           {}
func (*control) SetMaxDatagramSize(congestion.ByteCount)                                {}
func (*control) InSlowStart() bool                                                      { return false }
func (*control) InRecovery() bool                                                       { return false }
