package udp

import (
	"encoding/binary"
	"maps"
	"sync"
	"time"
)

// Rates are in bytes a second.
const (
	// A link that has not been measured is taken for a VSAT's. But a voter expects that of the way down only once the
	// upload has outrun a thin link, which 1.25 MB a second would flood.
	upGuess, downGuess, cautiousGuess = 250_000, 1_250_000, 150_000
	thinRate, outrunBy                = 100_000, 12 << 10
	// A longer round trip than a VSAT's is that of a portable terminal, or of a link that is full already.
	vsatRoundTripMax, thinGuess = 850 * time.Millisecond, 60_000

	// When more than crowdMin sites return within crowdFor, the office's own link may be the limit, and later ones get a smaller guess.
	crowdMin, crowdFor = 16, 3 * time.Second

	// A site tells its other voters how fast its downlink has been within peakFor, so that one which takes over from
	// a lost voter needn't find that out again. They believe up to hintMax.
	peakFor, hintEvery, hintMax = 30 * time.Second, time.Second, 10 * downGuess

	rememberFor = 7 * 24 * time.Hour
)

func guessFor(roundTrip time.Duration, usual float64) float64 {
	if roundTrip > vsatRoundTripMax {
		return thinGuess
	}
	return usual
}

// Rates remembers how fast one end could send: a site on its one link, and a voter to each site. It is
// safe for concurrent use, and its zero value knows nothing.
type Rates struct {
	mu      sync.Mutex
	known   map[string]measurement
	crowd   int
	crowdAt time.Time
	peak    measurement // of a site's downlink
	peakOn  *Conn
}

type measurement struct {
	rate      float64
	roundTrip time.Duration
	at        time.Time
}

func (r *Rates) keep(key string, rate float64, roundTrip time.Duration, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known == nil {
		r.known = map[string]measurement{}
	}
	r.known[key] = measurement{rate, roundTrip, now}
}

// recall returns a rate only if the round trip suggests that the path is still the same.
func (r *Rates) recall(key string, roundTrip time.Duration, now time.Time) (rate float64, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.known, func(_ string, m measurement) bool { return now.Sub(m.at) > rememberFor })
	m, ok := r.known[key]
	return m.rate, ok && 3*roundTrip > 2*m.roundTrip && 2*roundTrip < 3*m.roundTrip
}

// noteArrival takes the rate at which packets have just arrived on a site's connection.
func (r *Rates) noteArrival(on *Conn, rate float64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if rate >= r.peak.rate || now.Sub(r.peak.at) > peakFor {
		r.peak, r.peakOn = measurement{rate: rate, at: now}, on
	}
}

// hintFor returns the recent peak, if that would be news to the voter of a connection.
func (r *Rates) hintFor(c *Conn, now time.Time) (rate float64, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.peak.rate, r.peakOn != c && r.peak.rate > thinGuess && now.Sub(r.peak.at) <= peakFor
}

// hint goes with a site's writes, since a voter has to be asked before it sends much.
func (c *Conn) hint(now time.Time) {
	if rate, ok := c.rates.hintFor(c, now); ok && now.Sub(c.hintedAt) >= hintEvery {
		c.hintedAt = now
		_ = c.quic.SendDatagram(binary.AppendUvarint(nil, uint64(rate))) // the link works without it
	}
}

func (r *Rates) nextDownGuess(now time.Time) float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.crowdAt) > crowdFor {
		r.crowd, r.crowdAt = 0, now
	}
	r.crowd++
	return downGuess * crowdMin / float64(max(r.crowd, crowdMin))
}

// guessFromUpload has a voter's end watch its first packets come. What Read returns won't do, since that
// comes all at once when a lost packet has been sent again.
func (c *Conn) guessFromUpload(rates *Rates) {
	const watchFor, step = 2 * time.Second, 20 * time.Millisecond
	var ahead float64 // of a thin link
	had, at := c.quic.ConnectionStats().BytesReceived, time.Now()
	for end := at.Add(watchFor); at.Before(end); {
		time.Sleep(step)
		has, now := c.quic.ConnectionStats().BytesReceived, time.Now()
		if ahead = max(ahead+float64(has-had)-thinRate*now.Sub(at).Seconds(), 0); ahead > outrunBy {
			c.control.expect(rates.nextDownGuess(now))
			return
		}
		had, at = has, now
	}
}
