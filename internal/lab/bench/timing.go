package bench

import (
	"math"
	"slices"
	"time"
)

type timingKind uint8

const (
	ack timingKind = iota
	final
	read
)

// A timing is the life of one request.
type timing struct {
	kind            timingKind
	missed          bool // a read was refused, or a write was answered with pending
	replica         *replica
	due, sent, done time.Duration
}

// timings is a selection of finished requests.
type timings []timing

func (ts timings) where(keep func(timing) bool) timings { return filter(ts, keep) }

func (ts timings) dueIn(from, to time.Duration) timings {
	return ts.where(func(t timing) bool { return from <= t.due && t.due < to })
}

func (ts timings) of(kind timingKind) timings {
	return ts.where(func(t timing) bool { return t.kind == kind })
}

// A spread is some percentiles in milliseconds, or zeros if there were no requests.
type spread struct{ p50, p99, p999 float64 }

func (ts timings) spread(measure func(timing) time.Duration) spread {
	if len(ts) == 0 {
		return spread{}
	}
	sorted := make([]time.Duration, len(ts))
	for i, t := range ts {
		sorted[i] = measure(t)
	}
	slices.Sort(sorted)
	at := func(perMille int) float64 {
		return round(sorted[(len(sorted)*perMille-1)/1000].Seconds() * 1000)
	}
	return spread{at(500), at(990), at(999)}
}

func (ts timings) latency() spread {
	return ts.spread(func(t timing) time.Duration { return t.done - t.due })
}

// strictLatency counts a miss as a request that was never answered.
func (ts timings) strictLatency() spread {
	return ts.spread(func(t timing) time.Duration {
		if t.missed {
			return max(finalPatience, t.done-t.due)
		}
		return t.done - t.due
	})
}

func (ts timings) misses() int { return len(ts.where(func(t timing) bool { return t.missed })) }

// Answers describes how promptly replicas answered by themselves.
type Answers struct {
	AckP50MS     float64 `json:"ack_p50_ms"`
	AckP99MS     float64 `json:"ack_p99_ms"`
	AckP999MS    float64 `json:"ack_p999_ms"`
	ReadP50MS    float64 `json:"read_p50_ms"`
	ReadP99MS    float64 `json:"read_p99_ms"` // refused ones included
	Acks         int     `json:"acks"`
	Reads        int     `json:"reads"`
	RefusedReads int     `json:"refused_reads"`
	PendingAcks  int     `json:"pending_acks"`
	// These count a pending answer and a refused read as never answered.
	StrictAckP99MS  float64 `json:"ack_p99_strict_ms"`
	StrictReadP99MS float64 `json:"read_p99_strict_ms"`
}

func (ts timings) answers() Answers {
	acks, reads := ts.of(ack), ts.of(read)
	a, r := acks.latency(), reads.latency()
	return Answers{a.p50, a.p99, a.p999, r.p50, r.p99, len(acks), len(reads), reads.misses(), acks.misses(), acks.strictLatency().p99, reads.strictLatency().p99}
}

// Finals describes the time from a booking to its committed result.
type Finals struct {
	CampP50MS    float64 `json:"camp_final_p50_ms"`
	CampP99MS    float64 `json:"camp_final_p99_ms"`
	CampP999MS   float64 `json:"camp_final_p999_ms"`
	OfficeP50MS  float64 `json:"office_final_p50_ms"`
	OfficeP99MS  float64 `json:"office_final_p99_ms"`
	OfficeP999MS float64 `json:"office_final_p999_ms"`
	AtCamps      int     `json:"camp_finals"`
	AtOffices    int     `json:"office_finals"`
}

func (ts timings) finals() Finals {
	camps := ts.of(final).where(func(t timing) bool { return !t.replica.office() })
	offices := ts.of(final).where(func(t timing) bool { return t.replica.office() })
	c, o := camps.latency(), offices.latency()
	return Finals{c.p50, c.p99, c.p999, o.p50, o.p99, o.p999, len(camps), len(offices)}
}

// officeP99BySecond returns the offices' p99 to a final result, in milliseconds, of the bookings that fell due in each second.
func (ts timings) officeP99BySecond(from, to time.Duration) (p99s []float64) {
	for at := from; at < to; at += time.Second {
		p99s = append(p99s, math.Round(ts.dueIn(at, at+time.Second).finals().OfficeP99MS))
	}
	return p99s
}

// round keeps three decimals, which is more than any figure can claim.
func round(x float64) float64 { return math.Round(x*1000) / 1000 }

func seconds(d time.Duration) float64 { return round(d.Seconds()) }

// ratio is 0 when there is nothing to divide by.
func ratio[A, B ~int | ~int64 | ~uint64 | ~float64](a A, b B) float64 {
	if b == 0 {
		return 0
	}
	return round(float64(a) / float64(b))
}
