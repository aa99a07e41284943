package uplink

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

const messageSize = 10_000

// flood writes messages that bear their time, until the stream is closed.
func flood(s *Stream) {
	message := make([]byte, messageSize)
	for err := error(nil); err == nil; _, err = s.Write(message) {
		binary.BigEndian.PutUint64(message, uint64(time.Now().UnixNano()))
	}
}

// watch reads a flood for a while. It returns the rate in kbit/s, and the longest that a message took.
func watch(t *testing.T, s *Stream, d time.Duration) (rate float64, worst time.Duration) {
	t.Helper()
	message, began, read := make([]byte, messageSize), time.Now(), 0
	for ; time.Since(began) < d; read += messageSize {
		if _, err := io.ReadFull(s, message); err != nil {
			t.Fatal(err)
		}
		worst = max(worst, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(message)))))
	}
	return float64(read) / 125 / time.Since(began).Seconds(), worst
}

func TestAFloodFillsAnyLinkAndQueuesLittle(t *testing.T) {
	for name, c := range map[string]struct {
		roundTrip time.Duration
		rate      float64
		down      bool
	}{
		"leo up": {50 * time.Millisecond, 10_000, false}, "leo down": {50 * time.Millisecond, 20_000, true},
		"geo up": {600 * time.Millisecond, 2000, false}, "geo down": {600 * time.Millisecond, 10_000, true},
		"thin up": {time.Second, 400, false}, "thin down": {time.Second, 400, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newLink(t, c.roundTrip, c.rate, c.rate)
			l.widen(0)
			from, to := l.camp, l.voter
			if c.down {
				from, to = to, from
			}
			go flood(from)
			_, atFirst := watch(t, to, 8*time.Second)
			rate, worst := watch(t, to, 70*time.Second)
			if t.Logf("%s: %.0f kbit/s, %v at first and then %v", name, rate, atFirst, worst); rate < 0.95*c.rate || atFirst > 4*time.Second || worst > c.roundTrip*3/2+time.Second {
				t.Fail()
			}
		})
	}
}

func TestThePaceFollowsTheWeather(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink(t, 50*time.Millisecond, 10_000, 10_000)
		l.widen(0)
		go flood(l.camp)
		watch(t, l.voter, 5*time.Second)
		for _, next := range []struct {
			rate  float64
			delay time.Duration
		}{{400, 500 * time.Millisecond}, {4000, 300 * time.Millisecond}, {2000, 300 * time.Millisecond}, {2000, 900 * time.Millisecond}} {
			for _, w := range []*wire{l.up, l.down} {
				w.set(func() { w.rate, w.delay = next.rate*125, next.delay })
			}
			watch(t, l.voter, stale+15*time.Second)
			rate, worst := watch(t, l.voter, 20*time.Second)
			if t.Logf("%+v: %.0f kbit/s, %v", next, rate, worst); rate < 0.9*next.rate || worst > 3*next.delay+time.Second {
				t.Fail()
			}
		}
	})
}

// What a dead connection takes is ahead of any urgent write when it comes back to life.
func TestALinkThatIsCutTakesLittleHoweverFastItOnceWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink(t, 50*time.Millisecond, 50_000, 50_000)
		go io.Copy(io.Discard, l.voter)
		if _, err := l.camp.Write(make([]byte, 10<<20)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * lull)
		l.up.set(func() { l.up.cut, l.up.given = true, 0 })
		began := time.Now()
		_, err := l.camp.Write(make([]byte, 1<<20))
		l.up.set(func() {
			if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != patience || l.up.given > windowMin+chunkMax {
				t.Errorf("it took %d bytes, and gave %v after %v", l.up.given, err, time.Since(began))
			}
		})
	})
}

func TestAStarvedUplinkDoesNotStallTheDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink(t, 600*time.Millisecond, 32, 10_000)
		l.widen(0)
		l.camp.SetSilence(8 * time.Second)
		go flood(l.camp)
		go io.Copy(io.Discard, l.voter)
		go flood(l.voter)
		if rate, _ := watch(t, l.camp, 40*time.Second); rate < 8000 {
			t.Errorf("%.0f kbit/s came down", rate)
		}
	})
}

func TestAThinLinkNeverSeemsFast(t *testing.T) {
	for rate, fast := range map[float64]bool{400: false, 2000: true} {
		synctest.Test(t, func(t *testing.T) {
			l := newLink(t, time.Second, rate, rate)
			go flood(l.camp)
			go io.Copy(io.Discard, l.voter)
			time.AfterFunc(time.Minute, func() { l.camp.Close() })
			if got := l.camp.AwaitBacklog() && l.camp.AwaitRate(55_000); got != fast {
				t.Errorf("%v kbit/s seems fast: %v", rate, got)
			}
		})
	}
}

func TestBytesKeepTheirOrderOnUnequalConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, sent := newLink(t, 100*time.Millisecond, 10_000, 10_000), make([]byte, 3*heldMax)
		rand.NewChaCha8([32]byte{}).Read(sent)
		go func() {
			for i := range time.Duration(ConnsMax - 1) {
				time.Sleep(time.Second)
				l.widen(i % 3 * 200 * time.Millisecond)
			}
		}()
		go l.camp.Write(sent)
		got := make([]byte, len(sent))
		if _, err := io.ReadFull(l.voter, got); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("the bytes differ: %v", err)
		}
	})
}

// A voter leaves a backlog unread until its turn, and must go on sending commits meanwhile.
func TestAReaderThatPausesHoldsUpOnlyItsOwnDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink(t, 50*time.Millisecond, 10_000, 10_000)
		go flood(l.camp)
		go flood(l.voter)
		if rate, _ := watch(t, l.camp, time.Minute); rate < 9000 {
			t.Errorf("%.0f kbit/s came down", rate)
		}
		if rate, _ := watch(t, l.voter, 10*time.Second); rate < 10_000 {
			t.Errorf("%.0f kbit/s came up afterwards", rate)
		}
	})
}

func TestAGapIsSilenceWhateverElseComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink(t, 50*time.Millisecond, 10_000, 10_000)
		l.widen(0)
		l.widen(time.Minute)
		l.voter.SetSilence(8 * time.Second)
		go flood(l.camp)
		go flood(l.voter)
		go io.Copy(io.Discard, l.camp)
		began := time.Now()
		if _, err := io.Copy(io.Discard, l.voter); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) > 9*time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

// hear gives a stream some bytes and then the end of its connection. It returns what can be read afterwards.
func hear(frames []byte) ([]byte, error) {
	s := start(New, struct {
		io.Reader
		io.WriteCloser
	}{bytes.NewReader(frames), sink{}}, time.Second, patience)
	defer time.Sleep(time.Second)
	defer s.Close()
	_, _ = s.Write(make([]byte, windowMin)) // for reports to be about
	synctest.Wait()
	return io.ReadAll(s)
}

type sink struct{}

func (sink) Write(p []byte) (int, error) { return len(p), nil }
func (sink) Close() error                { return nil }

func TestAThiefsFramesEndTheStreamAfterWhatCameInOrder(t *testing.T) {
	var hoard []byte
	for n := range uint64(heldMax / chunkCost) {
		hoard = chunk{2 + n, []byte("x")}.append(hoard)
	}
	for name, frames := range map[string][]byte{
		"a chunk twice":             chunk{0, []byte("again")}.append(nil),
		"a long chunk":              chunk{1, make([]byte, chunkMax+1)}.append(nil),
		"too much behind a gap":     hoard,
		"a report of unsent bytes":  report{arrived: [ConnsMax]int64{1 << 30}}.append(nil),
		"too many connections":      appendNumbers(nil, 0, 0, 0, ConnsMax+1),
		"a long notice":             report{notice: string(make([]byte, NoticeMax+1))}.append(nil),
		"a number that would wrap ": report{taken: -1}.append(nil),
	} {
		synctest.Test(t, func(t *testing.T) {
			if got, err := hear(append(chunk{0, []byte("first")}.append(nil), frames...)); string(got) != "first" || !errors.Is(err, ErrProtocol) {
				t.Errorf("%s: got %q, %v", name, got, err)
			}
		})
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(report{at: time.Hour, arrived: [ConnsMax]int64{chunkMin + chunkCost}}.append(chunk{0, []byte("a")}.append(nil)))
	f.Fuzz(func(t *testing.T, frames []byte) {
		synctest.Test(t, func(*testing.T) { _, _ = hear(frames) })
	})
}

func TestAVoterOpensBoldlyOnlyIfTheUploadShowsThatTheLinkIsNotThin(t *testing.T) {
	for name, c := range map[string]struct {
		roundTrip time.Duration
		up, down  float64
		bold      bool
	}{"geo": {600 * time.Millisecond, 2000, 10_000, true}, "thin": {time.Second, 400, 400, false}} {
		synctest.Test(t, func(t *testing.T) {
			l := &testLink{t: t, up: &wire{rate: c.up * 125, delay: c.roundTrip / 2}, down: &wire{rate: c.down * 125, delay: c.roundTrip / 2}}
			camp, voter := l.connect(0)
			l.camp = start(Dial, camp, c.roundTrip, patience)
			go flood(l.camp)
			time.Sleep(c.roundTrip / 2)
			l.voter = start(New, voter, c.roundTrip, patience)
			t.Cleanup(l.close)
			go flood(l.voter)
			time.Sleep(c.roundTrip * 9 / 10)
			l.down.set(func() {
				if bold := l.down.given > 2*openingMax; bold != c.bold {
					t.Errorf("%s: %d bytes went before the first report", name, l.down.given)
				}
			})
		})
	}
}

// A camp that has stayed must follow the commits of one that returns, also if its own path has just changed.
func TestLightTrafficTurnsIntoAFloodAtOnce(t *testing.T) {
	for _, before := range []time.Duration{time.Millisecond, 600 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			l := newLink(t, before, 100_000, 100_000)
			go func() {
				_, _ = l.voter.Write(make([]byte, 500*messageSize))
				for _, w := range []*wire{l.up, l.down} {
					w.set(func() { w.rate, w.delay = 1_250_000, 300*time.Millisecond })
				}
				message, due := make([]byte, messageSize), time.Now()
				for n, err := 0, error(nil); err == nil; n++ {
					gap := 300 * time.Millisecond
					if n > 15 {
						gap /= 10
					}
					due = due.Add(gap)
					time.Sleep(time.Until(due))
					binary.BigEndian.PutUint64(message, uint64(due.UnixNano()))
					_, err = l.voter.Write(message)
				}
			}()
			_, _ = io.CopyN(io.Discard, l.camp, 505*messageSize)
			_, worst := watch(t, l.camp, 20*time.Second)
			if t.Logf("after a round trip of %v, a message was %v late", before, worst); worst > time.Second {
				t.Fail()
			}
		})
	}
}

// The camp reads 3,000 commits a second, so what waits in the stream is over two minutes' work.
func TestANoticePassesAllThatASlowReaderHasYetToRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink(t, 600*time.Millisecond, 2000, 10_000)
		l.widen(0)
		l.voter.Notify([]byte("nothing to pass"))
		go func() { // as on a link, one goroutine writes and notifies
			var err error
			for due := time.Now().Add(8 * time.Second); err == nil; _, err = l.voter.Write(make([]byte, messageSize)) {
				if time.Now().After(due) {
					l.voter.Notify(binary.AppendVarint(nil, due.UnixNano()))
					due = due.Add(8 * time.Second)
				}
			}
		}()
		go func() {
			for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, l.camp, 3000) {
				time.Sleep(100 * time.Millisecond)
			}
		}()
		defer time.AfterFunc(10*time.Minute, func() { l.camp.Close() }).Stop()
		for n := range 30 {
			due, _ := binary.Varint(l.camp.AwaitNotice())
			if late := time.Since(time.Unix(0, due)); late > 3*time.Second {
				t.Fatalf("notice %d is %v late", n, late)
			}
		}
	})
}

func TestASlowCampIsSentLittleAheadAndNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink(t, 600*time.Millisecond, 2000, 10_000)
		go flood(l.voter)
		slowly := func(messages int) (worst time.Duration) {
			for range messages {
				message := make([]byte, messageSize)
				if _, err := io.ReadFull(l.camp, message); err != nil {
					t.Fatal(err)
				}
				worst = max(worst, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(message)))))
				time.Sleep(40 * time.Millisecond) // a fifth of the link's rate
			}
			return worst
		}
		slowly(500)
		began := time.Now()
		if worst := slowly(1000); worst > 2500*time.Millisecond || time.Since(began) > 41*time.Second {
			t.Errorf("40 s of reading took %v, and one message %v", time.Since(began), worst)
		}
		watch(t, l.camp, 8*time.Second)
		if rate, _ := watch(t, l.camp, 5*time.Second); rate < 9000 {
			t.Errorf("once it is quick again it gets %.0f kbit/s", rate)
		}
	})
}

// QUIC hands over nothing behind a lost packet, and then all at once.
func TestACampThatHasWaitedForALostPacketIsNotSlow(t *testing.T) {
	var a appetite
	for _, r := range []struct{ ms, arrived, taken int64 }{{200, 100, 100}, {400, 200, 200}, {1600, 1700, 300}, {1800, 1950, 900}} {
		now := time.Duration(r.ms) * time.Millisecond
		if a.hear(report{taken: r.taken << 10, arrived: [ConnsMax]int64{r.arrived << 10}}, 2500<<10, now); a.ahead(now) < heldMax {
			t.Errorf("after %v it may be sent only %d bytes ahead", now, a.ahead(now))
		}
	}
}

// QUIC takes a little more with each probe, however long a cut lasts.
func TestASelfPacedLinkTakesNoMoreOnceItsReportsAreOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink(t, 50*time.Millisecond, 10_000, 10_000)
		l.conns = SelfPacedConn
		l.widen(0)
		go io.Copy(io.Discard, l.voter)
		trickle := func() (taken int) {
			for ; taken < 50; taken++ {
				if _, err := l.camp.Write(make([]byte, windowMin)); err != nil {
					break
				}
				time.Sleep(200 * time.Millisecond)
			}
			return taken
		}
		if taken := trickle(); taken != 50 {
			t.Fatalf("the sound link took %d messages", taken)
		}
		l.up.set(func() { l.up.cut = true })
		if taken := trickle(); taken > 5 {
			t.Errorf("the cut link took %d messages", taken)
		}
	})
}

func TestAQuietLinkThatHasBeenCutIsGivenOnlyOneMessageOfABacklog(t *testing.T) {
	for cut, want := range map[bool]int{false: 3, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			l := newLink(t, 100*time.Millisecond, 10_000, 10_000)
			l.conns = SelfPacedConn
			l.widen(0)
			go io.Copy(io.Discard, l.voter)
			l.up.set(func() { l.up.cut = cut })
			returned := 0
			for ; returned < 3; returned++ {
				if _, err := l.camp.Write(make([]byte, 2*windowMin)); err != nil {
					break
				}
			}
			if returned != want {
				t.Errorf("with cut %v, the writer went on after %d messages", cut, returned)
			}
		})
	}
}

func TestALinkThatHasNeverLaggedKeepsItsPace(t *testing.T) {
	const trip = 100 * time.Millisecond
	p := pacer{upward: true, roundTrip: trip}
	for now := time.Second; now < 2*stale; now += trip {
		p.send(2*windowMin, now)
		p.wait(now)
		if p.hear(p.sent, now+trip/2, now+trip); now > 2*time.Second && (p.queued || p.rate == 0) {
			t.Fatalf("after %v it has a rate of %v, and queued is %v", now, p.rate, p.queued)
		}
	}
}
