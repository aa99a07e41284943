package link

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/proxy"
)

// These tests use real sockets and the real clock, so they assert only that
// nothing happens sooner than the link allows.

// A rig is a camp that dials, and an office that listens.
type rig struct {
	*Network
	t        testing.TB
	dialer   proxy.Dialer
	listener net.Listener
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t testing.TB, camp Profile) *rig {
	r := &rig{Network: New(), t: t}
	t.Cleanup(r.Close)
	addr, err := r.AddSite("camp", Camp, camp)
	check(t, err)
	_, err = r.AddSite("office", Office, profile("wan"))
	check(t, err)
	r.dialer, err = proxy.SOCKS5("tcp", addr, nil, nil)
	check(t, err)
	r.listener, err = net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { r.listener.Close() })
	check(t, r.Place(r.listener.Addr().String(), "office"))
	return r
}

func (r *rig) dial() (net.Conn, error) { return r.dialer.Dial("tcp", r.listener.Addr().String()) }

func (r *rig) connect() (camp, office net.Conn) {
	camp, err := r.dial()
	check(r.t, err)
	office, err = r.listener.Accept()
	check(r.t, err)
	r.t.Cleanup(func() { camp.Close(); office.Close() })
	return camp, office
}

func takesAtLeast(t *testing.T, what string, least time.Duration, do func()) {
	t.Helper()
	began := time.Now()
	do()
	if took := time.Since(began); took < least {
		t.Errorf("%s took %v, less than %v", what, took, least)
	}
}

func pass(t testing.TB, to, from net.Conn, data []byte) {
	t.Helper()
	go from.Write(data)
	got := make([]byte, len(data))
	_, err := io.ReadFull(to, got)
	check(t, err)
	if !bytes.Equal(got, data) {
		t.Fatal("the data changed on its way")
	}
}

func wantSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	check(t, conn.SetReadDeadline(time.Now().Add(300*time.Millisecond)))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v; want silence", n, err)
	}
	check(t, conn.SetReadDeadline(time.Time{}))
}

func TestOpeningClosingAndRefusalAllTravel(t *testing.T) {
	t.Parallel()
	const roundTrip = 200 * time.Millisecond
	r := newRig(t, Profile{RoundTrip: roundTrip})
	var camp, office net.Conn
	takesAtLeast(t, "connecting", roundTrip, func() { camp, office = r.connect() })
	takesAtLeast(t, "an exchange", roundTrip, func() {
		pass(t, office, camp, []byte("ping"))
		pass(t, camp, office, []byte("pong!"))
	})
	if up, down, _ := r.Traffic("camp"); up != 2*headerBytes+4 || down != 2*headerBytes+5 {
		t.Errorf("counted %d bytes up and %d down", up, down)
	}
	takesAtLeast(t, "a close", roundTrip/2, func() {
		office.Close()
		_, err := io.ReadAll(camp)
		check(t, err)
	})
	r.listener.Close()
	takesAtLeast(t, "a refusal", roundTrip, func() {
		if _, err := r.dial(); err == nil {
			t.Error("connected to a closed port")
		}
	})
}

func TestProfileChangesUnderAConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, profile("lan"))
	camp, office := r.connect()
	data := make([]byte, 250_000)
	rand.Read(data)
	pass(t, office, camp, data)
	check(t, r.SetProfile("camp", Profile{UpBits: 4 * mbit}))
	takesAtLeast(t, "2 Mbit at 4 Mbit/s", 500*time.Millisecond, func() { pass(t, office, camp, data) })
}

func TestSenderFeelsBackPressure(t *testing.T) {
	t.Parallel()
	r := newRig(t, Profile{RoundTrip: 100 * time.Millisecond, DownBits: mbit})
	_, office := r.connect()
	check(t, office.(*net.TCPConn).SetWriteBuffer(socketBufferBytes))
	check(t, office.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
	if n, _ := office.Write(make([]byte, 8<<20)); n > 1<<20 {
		t.Errorf("a 1 Mbit/s link swallowed %d bytes in half a second", n)
	}
}

func TestCutHoldsBackBytesAndCloses(t *testing.T) {
	t.Parallel()
	r := newRig(t, profile("leo"))
	camp, office := r.connect()
	check(t, r.CutOneWay("camp", true))
	_, err := camp.Write([]byte("held"))
	check(t, err)
	wantSilence(t, office)
	pass(t, camp, office, []byte("the other way is open"))

	check(t, r.Cut("camp"))
	office.Close()
	wantSilence(t, camp)
	check(t, r.Heal("camp"))
	_, err = io.ReadAll(camp)
	check(t, err)
}

func TestDataSurvivesRepeatedCuts(t *testing.T) {
	t.Parallel()
	r := newRig(t, profile("leo"))
	camp, office := r.connect()
	for i := range 3 {
		time.AfterFunc(time.Duration(1+4*i)*100*time.Millisecond, func() {
			if err := errors.Join(r.Cut("camp"), r.Heal("camp")); err != nil {
				panic(err)
			}
		})
	}
	data := make([]byte, 1<<20)
	rand.Read(data)
	pass(t, office, camp, data)
}

func TestDialDuringACutWaitsForItsNextSYN(t *testing.T) {
	t.Parallel()
	r := newRig(t, profile("lan"))
	check(t, r.Cut("office"))
	client, dialler := net.Pipe()
	defer dialler.Close()
	out := path{&r.mu, r.sites["camp"], r.sites["office"]}
	takesAtLeast(t, "a handshake healed after 1.5 s", 3*time.Second, func() {
		time.AfterFunc(1500*time.Millisecond, func() { _ = r.Heal("office") })
		if !handshake(client, out) {
			t.Error("no answer after the heal")
		}
	})

	check(t, r.Cut("office"))
	time.AfterFunc(100*time.Millisecond, func() { dialler.Close(); _ = r.Heal("office") })
	if handshake(client, out) {
		t.Error("connected for a dialler who had left")
	}
}

func TestSYNBehindAQueueHoldsUpNobodyElse(t *testing.T) {
	t.Parallel()
	camp, office := newSite(Camp, "geo"), newSite(Office, "wan")
	camp.up.free = time.Now().Add(time.Hour)
	client, dialler := net.Pipe()
	dialler.Close()
	if signal(client, newFlow(camp, office).path, time.Now()) {
		t.Error("the SYN passed the uplink's queue")
	}

	other := newFlow(newSite(Office, "wan"), office).path
	if crossed := other.carryDown(0, time.Now()); !crossed.Before(camp.up.free) {
		t.Errorf("the office's downlink is booked for %v", time.Until(crossed))
	}
}

func TestInsideASiteNothingIsCutOrCounted(t *testing.T) {
	t.Parallel()
	r := newRig(t, profile("thin"))
	check(t, r.Place(r.listener.Addr().String(), "camp"))
	check(t, r.Cut("camp"))
	laptop, server := r.connect()
	pass(t, server, laptop, []byte("hello"))
	if up, down, _ := r.Traffic("camp"); up+down != 0 {
		t.Errorf("counted %d bytes up and %d down", up, down)
	}
}

func TestUnplacedAddressIsRefused(t *testing.T) {
	r := newRig(t, profile("lan"))
	other, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer other.Close()
	if _, err := r.dialer.Dial("tcp", other.Addr().String()); err == nil {
		t.Error("the proxy is open to any address")
	}
}

func FuzzReadRequest(f *testing.F) {
	f.Add([]byte{5, 1, 0, 5, 1, 0, 1, 127, 0, 0, 1, 0x1f, 0x90})
	f.Fuzz(func(t *testing.T, data []byte) {
		conn := struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(data), io.Discard}
		if addr, _, err := readRequest(conn); err == nil && !addr.IsValid() {
			t.Fatalf("accepted %v", addr)
		}
	})
}

// BenchmarkLink shows how close the real clock comes to each profile.
func BenchmarkLink(b *testing.B) {
	for _, name := range []string{"lan", "wan", "leo", "geo", "thin"} {
		b.Run(name+"/round-trip", func(b *testing.B) {
			camp, office := newRig(b, profile(name)).connect()
			for b.Loop() {
				pass(b, office, camp, []byte{1})
				pass(b, camp, office, []byte{1})
			}
		})
		b.Run(name+"/up", func(b *testing.B) {
			camp, office := newRig(b, profile(name)).connect()
			benchmarkStream(b, office, camp)
		})
		b.Run(name+"/down", func(b *testing.B) {
			camp, office := newRig(b, profile(name)).connect()
			benchmarkStream(b, camp, office)
		})
	}
}

func benchmarkStream(b *testing.B, to, from net.Conn) {
	go io.Copy(from, rand.Reader)
	buffer := make([]byte, segmentBytes)
	_, err := io.ReadFull(to, buffer) // waits out the delay
	check(b, err)
	for b.Loop() {
		_, err := io.ReadFull(to, buffer)
		check(b, err)
	}
	b.ReportMetric(float64(b.N*len(buffer))*8/mbit/b.Elapsed().Seconds(), "Mbit/s")
}
