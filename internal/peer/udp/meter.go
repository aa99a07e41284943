package udp

import (
	"encoding/binary"
	"time"

	"github.com/apernet/quic-go"
)

const (
	// A meter runs only while more than meterBytes come within meterSpanMax, so a quiet link pays nothing for it.
	// It measures over that many bytes, and at least two steps.
	meterBytes, meterSpanMax   = 20 << 10, 1500 * time.Millisecond
	meterStepMin, meterStepMax = 40 * time.Millisecond, 200 * time.Millisecond
)

// A meter tells the peer how fast its packets arrive, by this end's clock. It counts those behind a lost one too.
// Each report is a QUIC datagram with two varints: bytes a second, with their headers, and that clock in milliseconds.
// One without the clock is a hint: packets have lately arrived that fast on another connection.
type meter struct {
	began  time.Time
	wake   chan struct{}
	unseen int
}

func startMeter(c *Conn, roundTrip time.Duration) *meter {
	m := &meter{began: time.Now(), wake: make(chan struct{}, 1)}
	m.wake <- struct{}{} // a new link is likely to be busy
	go func() {
		for {
			select {
			case <-m.wake:
				m.reportWhileBusy(c, min(max(roundTrip/5, meterStepMin), meterStepMax))
			case <-c.ended.Done():
				return
			}
		}
	}()
	return m
}

func (m *meter) read(n int) {
	if m.unseen += n; m.unseen >= meterBytes && len(m.wake) == 0 {
		m.unseen = 0
		m.wake <- struct{}{}
	}
}

func (m *meter) reportWhileBusy(c *Conn, step time.Duration) {
	type reading struct {
		total uint64
		at    time.Time
	}
	var past []reading
	for ; ; time.Sleep(step) {
		now := reading{c.arrived(), time.Now()}
		for past = append(past, now); len(past) > 3 && now.total-past[1].total >= meterBytes; {
			past = past[1:]
		}
		got, span := now.total-past[0].total, now.at.Sub(past[0].at)
		if span > meterSpanMax {
			return
		}
		if got < meterBytes || len(past) < 3 {
			continue
		}
		rate := float64(got) / span.Seconds()
		if c.socket != nil {
			c.rates.noteArrival(c, rate, now.at)
		}
		report := binary.AppendUvarint(nil, uint64(rate))
		if c.quic.SendDatagram(binary.AppendUvarint(report, uint64(now.at.Sub(m.began).Milliseconds()))) != nil {
			return
		}
	}
}

func hearMeter(q *quic.Conn, c *control) {
	for report, err := q.ReceiveDatagram(q.Context()); err == nil; report, err = q.ReceiveDatagram(q.Context()) {
		rate, size := binary.Uvarint(report)
		if clock, rest := binary.Uvarint(report[max(size, 0):]); size > 0 && rest > 0 {
			c.reported(float64(rate), time.Duration(clock)*time.Millisecond)
		} else if size > 0 {
			c.hinted(min(float64(rate), hintMax))
		}
	}
}
