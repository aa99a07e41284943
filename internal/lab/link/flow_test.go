package link

import (
	"math"
	"sync"
	"testing"
	"time"
)

// These tests run flows on a clock of their own, so their figures are exact.
var start = time.Unix(1_000_000, 0)

func profile(name string) Profile {
	p, err := Named(name)
	if err != nil {
		panic(err)
	}
	return p
}

func newSite(kind Kind, name string) *site {
	s := &site{kind: kind}
	s.setProfile(profile(name))
	return s
}

func newFlow(from, to *site) *flow { return &flow{path: path{new(sync.Mutex), from, to}} }

// nextArrival returns how long after start the flow's next packet arrives.
func nextArrival(t *testing.T, f *flow) time.Duration {
	t.Helper()
	for {
		due, ok := f.due()
		if !ok {
			t.Fatal("nothing is on its way")
		}
		if _, ok := f.arrival(due); ok {
			return due.Sub(start)
		}
	}
}

// saturate keeps the flows full, waking them every step, and returns the Mbit/s of data that each delivers.
func saturate(step time.Duration, flows ...*flow) []float64 {
	const warmUp, measured = 3 * time.Second, 10 * time.Second
	data := make([]byte, packetBytesMax)
	rates := make([]float64, len(flows))
	for age := time.Duration(0); age < warmUp+measured; age += step {
		now := start.Add(age)
		for i, f := range flows {
			for p, ok := f.arrival(now); ok; p, ok = f.arrival(now) {
				if age >= warmUp {
					rates[i] += float64(len(p.data)) * 8 / mbit / measured.Seconds()
				}
			}
			for f.hasRoom() {
				f.push(packet{data: data[:f.path.packetBytes()], ready: now})
			}
		}
	}
	return rates
}

func wantRates(t *testing.T, got []float64, linkMbit float64) {
	t.Helper()
	want := linkMbit * segmentBytes / (segmentBytes + headerBytes) / float64(len(got))
	for i, rate := range got {
		if math.Abs(rate-want) > want/50 {
			t.Errorf("flow %d of %d delivers %.3f Mbit/s, want %.3f", i+1, len(got), rate, want)
		}
	}
}

func TestRoundTrips(t *testing.T) {
	office, geo, leo := newSite(Office, "wan"), newSite(Camp, "geo"), newSite(Camp, "leo")
	for _, c := range []struct {
		from, to *site
		want     time.Duration
	}{
		{office, newSite(Office, "wan"), 30 * time.Millisecond},
		{geo, office, 600 * time.Millisecond},
		{office, geo, 600 * time.Millisecond},
		{geo, leo, 650 * time.Millisecond},
	} {
		if got := newFlow(c.from, c.to).path.roundTrip(); got != c.want {
			t.Errorf("round trip is %v, want %v", got, c.want)
		}
	}
}

func TestPacketPaysForHeadersOnBothWires(t *testing.T) {
	camp, office := newSite(Camp, "geo"), newSite(Office, "wan")
	f := newFlow(camp, office)
	f.push(packet{data: make([]byte, segmentBytes), ready: start})
	want := 6*time.Millisecond + 120*time.Microsecond + 300*time.Millisecond
	if got := nextArrival(t, f); got != want {
		t.Errorf("arrives after %v, want %v", got, want)
	}
	f.push(packet{data: make([]byte, segmentBytes+1), ready: start})
	nextArrival(t, f)
	if want := uint64(1500 + 1500 + 53); camp.up.carried != want || office.down.carried != want {
		t.Errorf("counted %d up and %d down, want %d", camp.up.carried, office.down.carried, want)
	}
}

func TestRateIsSharedEqually(t *testing.T) {
	camp := func() *site { return newSite(Camp, "geo") }
	office := func() *site { return newSite(Office, "wan") }
	t.Run("uplink", func(t *testing.T) {
		c := camp()
		wantRates(t, saturate(time.Millisecond, newFlow(c, office()), newFlow(c, office()), newFlow(c, camp())), 2)
	})
	t.Run("downlink", func(t *testing.T) {
		c := camp()
		wantRates(t, saturate(time.Millisecond, newFlow(office(), c), newFlow(office(), c)), 10)
	})
	t.Run("late timers cost no capacity", func(t *testing.T) {
		wantRates(t, saturate(20*time.Millisecond, newFlow(office(), camp())), 10)
	})
}

func TestSmallMessageOvertakesAnotherConnectionsBacklog(t *testing.T) {
	camp, office := newSite(Camp, "geo"), newSite(Office, "wan")
	saturate(time.Millisecond, newFlow(office, camp))
	sent := 13 * time.Second
	small := newFlow(office, camp)
	small.push(packet{data: make([]byte, 100), ready: start.Add(sent)})
	if took := nextArrival(t, small) - sent; took > 300*time.Millisecond+2*turn {
		t.Errorf("took %v", took)
	}
}

func TestCutStallsUntilTheNextRetransmission(t *testing.T) {
	// On geo the tries come 0.8, 2.4, 5.6, 12, … s after the first.
	for healed, retried := range map[time.Duration]time.Duration{
		200 * time.Millisecond: 800 * time.Millisecond,
		time.Second:            2400 * time.Millisecond,
		6 * time.Second:        12 * time.Second,
		time.Hour:              204*time.Second + 29*retransmitMax,
	} {
		camp := newSite(Camp, "geo")
		f := newFlow(camp, newSite(Office, "wan"))
		f.push(packet{data: []byte("in flight when the cut begins"), ready: start})
		f.push(packet{ready: start})
		f.arrival(start.Add(100 * time.Millisecond))
		carried := camp.up.carried

		camp.up.cut = true
		if _, ok := f.arrival(start.Add(healed)); ok || camp.up.carried != carried {
			t.Errorf("something crossed a cut of %v", healed)
		}
		camp.up.heal(start.Add(healed))
		if got, want := nextArrival(t, f).Truncate(time.Millisecond), retried+300*time.Millisecond; got != want {
			t.Errorf("healed after %v: arrives after %v, want %v", healed, got, want)
		}
		nextArrival(t, f) // the close
	}
}

func TestAfterACutOnePacketTriesTheWay(t *testing.T) {
	camp := newSite(Camp, "geo")
	f := newFlow(camp, newSite(Office, "wan"))
	for range waitingPacketsMax {
		f.push(packet{data: make([]byte, segmentBytes), ready: start})
	}
	f.arrival(start.Add(200 * time.Millisecond))
	camp.up.cut = true
	camp.up.heal(start.Add(250 * time.Millisecond))
	lost := camp.up.carried

	nextArrival(t, f)
	if again := camp.up.carried - lost; again != segmentBytes+headerBytes {
		t.Errorf("%d bytes were sent again before any had arrived, want one packet", again)
	}
	for range waitingPacketsMax - 1 {
		nextArrival(t, f)
	}
}

func TestIdleConnectionDoesNotNoticeACut(t *testing.T) {
	camp := newSite(Camp, "geo")
	f := newFlow(camp, newSite(Office, "wan"))
	camp.up.cut = true
	camp.up.heal(start)
	f.push(packet{data: []byte("x"), ready: start})
	if got := nextArrival(t, f).Truncate(time.Millisecond); got != 300*time.Millisecond {
		t.Errorf("arrives after %v", got)
	}
}
