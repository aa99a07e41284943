package e2e

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/wire"
)

// pester keeps a link to a replica until the test ends. It says the opening on each new
// connection, and then the refrain again and again.
func (f *forger) pester(name string, opening []byte, refrain wire.Message) {
	addr, ctx := f.replica(name).Peer, f.t.Context()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			conn, err := tls.Dial("tcp", addr, f.id.ClientTLS())
			if err != nil {
				continue
			}
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			for _, err = conn.Write(opening); err == nil; time.Sleep(50 * time.Millisecond) {
				_, err = conn.Write(frames(refrain))
			}
			stop()
			conn.Close()
		}
	}()
}

func (l *lab) awaitUpstream(name, want string) {
	l.t.Helper()
	upstream := func(k client.Link) bool { return k.Peer == want && k.Parent && k.Source }
	l.awaitStatus(name, "following "+want, func(s client.Status) bool {
		return s.Ready && s.Horizon == s.Commit && slices.ContainsFunc(s.Links, upstream)
	})
}

// The thief claims to be the primary, to hold every commit and write, and to know new
// addresses for all. Its victims are then restarted, and must find their way from their disks.
func TestLiesKeepNobodyFromThePrimary(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	f := l.newForger("a-thief")
	hello := f.hello()
	hello.Commit, hello.Tips = 1<<60, []bayou.Name{{Stream: 7, Seq: 1 << 60}}
	var addresses wire.Config
	for name, role := range map[string]wire.Role{"voter-1": wire.Voter, campServer: wire.Camp, "a-server": wire.Camp, campLaptop: wire.Laptop} {
		addresses.Members = append(addresses.Members, wire.Member{Name: name, Role: role, Site: "camp-1", Addr: "127.0.0.1:1", Since: math.MaxInt64})
	}
	boast := wire.Status{Commit: 1 << 60, Horizon: 1 << 60, Ready: true, Primary: "a-thief"}
	for _, victim := range l.running() {
		f.pester(victim, frames(hello, boast, wire.Have{Names: hello.Tips}, addresses), boast)
	}
	for _, victim := range l.running() {
		l.awaitLinked(victim, f.id.Name, true)
	}

	writes := bookFlights("e41", 2)
	for _, w := range writes {
		l.submit(l.at(campLaptop), w)
		l.final(l.at(campLaptop), w.ID)
		l.awaitUpstream(campServer, "voter-1")
		l.awaitUpstream(campLaptop, campServer)
		if w.ID == writes[0].ID {
			l.must(errors.Join(l.Kill(campServer), l.Kill(campLaptop)))
			l.start(campServer, campLaptop)
		}
	}
	l.expectCommittedOnce(writes...)
}

func TestBombsEndOnlyTheirOwnConnection(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	coder, err := zstd.NewWriter(nil)
	l.must(err)
	gibibyte := slices.Repeat(coder.EncodeAll(make([]byte, 1<<20), nil), 1<<10)
	kindOf := func(m wire.Message, far bool) byte { return (&wire.Encoder{Far: far}).Encode(m)[0] }
	rows := func(m wire.Message, stated uint64) []byte {
		const zstdMethod = 1
		return framed(append(binary.AppendUvarint([]byte{kindOf(m, false), wire.Version, zstdMethod}, stated), gibibyte...))
	}
	// One entry in a new model, and one column of zstd.
	columns := slices.Concat([]byte{kindOf(wire.Commits{}, true), wire.Version, 1}, make([]byte, len(bayou.Digest{})+bayou.SealSize),
		[]byte{3, 1}, binary.AppendUvarint(nil, uint64(len(gibibyte))<<2|3), gibibyte)
	var haves []wire.Message
	for i := range 5 {
		names := make([]bayou.Name, wire.ListMax)
		for j := range names {
			names[j] = bayou.Name{Stream: bayou.Stream(i*wire.ListMax + j), Seq: 1}
		}
		haves = append(haves, wire.Have{Names: names})
	}
	for attack, data := range map[string][]byte{
		"commits that own up to a gibibyte": rows(wire.Commits{}, 1<<30),
		"commits that hide a gibibyte":      rows(wire.Commits{}, 1<<20),
		"writes that hide a gibibyte":       rows(wire.Writes{}, 1<<20),
		"a column that hides a gibibyte":    framed(columns),
		"a frame just over the limit":       binary.AppendUvarint(nil, wire.FrameMax+1),
		"too long a list":                   frames(wire.Have{Names: make([]bayou.Name, wire.ListMax+1)}),
		"lists without end":                 frames(haves...),
		"too many certificates":             frames(wire.Config{Sealers: make([][]byte, wire.SealersMax+1)}),
	} {
		for _, victim := range l.running() {
			f := l.newForger("thief")
			l.expectHangUpDespiteHeartbeats(l.dialAs(f.id, victim), attack, append(frames(f.hello()), data...))
		}
	}
	l.submit(l.at(campServer), bookTender("e41:1"))
	l.expectCommittedOnce(bookTender("e41:1"))
	if running := l.running(); len(running) != len(l.Replicas()) {
		t.Errorf("only %q run", running)
	}
}

// One thief drips endless frames into many connections, and another asks for the whole log
// and reads none of it.
func TestSlowMembersHoldNobodyUp(t *testing.T) {
	const opened, keptMax = 40, 4
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	dial := func(f *forger, name string, opening []byte) net.Conn {
		conn := l.dialAs(f.id, name)
		t.Cleanup(func() { conn.Close() })
		_, _ = conn.Write(opening) // it may have been hung up on already
		return conn
	}
	dripper, deaf := l.newForger("dripper"), l.newForger("deaf")
	var ends []<-chan struct{}
	for range opened {
		ends = append(ends, drip(dial(dripper, campServer, binary.AppendUvarint(nil, wire.FrameMax)), []byte{0}))
	}
	for _, victim := range l.running() {
		following := wire.Status{Follow: true, Hops: 255}
		drip(dial(deaf, victim, frames(deaf.hello(), following, wire.Have{})), frames(following))
	}

	flights := bookFlights("e41", 2000)
	l.submitAll(l.at(campServer), flights)
	l.expectCommittedOnce(flights...)
	eventually(t, func() error {
		ends = slices.DeleteFunc(ends, func(ended <-chan struct{}) bool {
			select {
			case <-ended:
				return true
			default:
				return false
			}
		})
		if len(ends) > keptMax {
			return fmt.Errorf("one key holds %d connections without a Hello", len(ends))
		}
		return nil
	})
}
