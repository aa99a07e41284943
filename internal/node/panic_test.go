package node

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/origin"
	"emberline/internal/parcel"
	"emberline/internal/peer"
	"emberline/internal/replica"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// hung is long enough for anything that is going to end at all.
const hung = 30 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startLaptop(t *testing.T, authority *trust.Authority) *Node {
	return must(Start(Config{
		Dir: t.TempDir(), Site: "camp", Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler),
		Identity: must(authority.Enrol("laptop", "laptop")),
	}))
}

func anyCall(ctx context.Context, n *Node) error {
	return n.whenCaughtUp(ctx, func(*replica.Service) error { return nil })
}

func TestAPanicStopsTheNode(t *testing.T) {
	const fault = "a fault in the rules"
	for place, meet := range map[string]func(*shell){
		"a call that may wait": func(sh *shell) {
			_ = sh.whenCaughtUp(t.Context(), func(*replica.Service) error { panic(fault) })
		},
		"a call": func(sh *shell) { _ = sh.call(func(*replica.Service) error { panic(fault) }) },
	} {
		t.Run(place, func(t *testing.T) {
			n := startLaptop(t, must(trust.NewAuthority()))
			sh := n.shell.Load()
			func() {
				defer func() { _ = recover() }() // as net/http does
				meet(sh)
			}()
			select {
			case <-n.Done():
			case <-time.After(hung):
				t.Fatal("the node has not stopped")
			}
			sh.tasks.Wait()
			defer sh.folder.Close() // as the end of the process would
			if err := n.Err(); err == nil || !strings.Contains(err.Error(), fault) {
				t.Errorf("it has stopped with %v", err)
			}
			sh.look(func(replica.Reporter) { t.Error("the half-changed replica is still shown") })
		})
	}
}

func TestAPanicOutsideAStepEndsOnlyWhatItServes(t *testing.T) {
	n, _, _ := startLoneVoter(t)
	sh := n.shell.Load()
	func() {
		defer func() {
			if recover() == nil {
				t.Error("a look that has panicked returns as if it had seen something")
			}
		}()
		sh.look(func(replica.Reporter) { panic("a fault") })
	}()
	if sh.writeParcel(io.Discard, parcel.Backup, func(func([]byte) error) error { panic("a fault") }) == nil {
		t.Error("a file is whole after a panic")
	}
	if sh.read(t.Context(), new(link)) == nil { // it has no connection
		t.Error("a link goes on after a panic")
	}
	mustDo(t, submit(t.Context(), n, "e41:9"))
}

func TestTheNextStartShunsAPeerWhoseStepHasPanicked(t *testing.T) {
	authority := must(trust.NewAuthority())
	n, other := startLaptop(t, authority), must(authority.Enrol("other", "laptop"))
	sh := n.shell.Load()
	<-sh.loaded
	sh.step(replica.Opened{Link: nil}) // a crash that nobody is blamed for
	<-n.Done()
	sh.tasks.Wait()
	mustDo(t, sh.folder.Close())

	n = must(Start(n.cfg))
	sh = n.shell.Load()
	sh.mu.do(func() {
		defer sh.blameIfPanicking(replica.Received{Link: replica.NewLink(keyOf(other.Self()), nil)})
		panic("a fault")
	})
	<-n.Done()
	sh.tasks.Wait()
	mustDo(t, sh.folder.Close())

	suspects := loadSuspects(n.cfg.Dir)
	if len(suspects) != 1 || suspects[0].Name != suspectPeer("other") {
		t.Fatalf("the suspects are %+v", suspects)
	}
	suspects[0].Crashes, n.cfg.suspects = shunDoublingsMax, suspects // so that it outlasts a slow test
	n.Shun(suspectPeer("other"))
	n = must(Start(n.cfg))
	defer n.Close()
	if conn, err := peer.NewTransport(other, peer.Options{}).Dial(t.Context(), n.shell.Load().self.Addr, true); err == nil {
		defer conn.Close()
		conn.SetSilence(hung)
		if m, _, err := conn.Receive(); err == nil {
			t.Errorf("the peer is sent %T", m)
		}
	}
	if alarm := n.Status().Alarm; !strings.Contains(alarm, "refuses links with other") {
		t.Errorf("the alarm is %q", alarm)
	}
}

func TestHealthFailsWhileTheReplicaStandsStill(t *testing.T) {
	n, sh := new(Node), &shell{began: time.Now().Add(-time.Hour)}
	n.shell.Store(sh)
	mustDo(t, n.Health()) // it is still reading its history
	sh.tickedAt.Store(int64(time.Minute))
	sh.mu.do(func() {
		if n.Health() == nil {
			t.Error("all is said to be well")
		}
	})
}

// A faultyNotary stands for any slip in the code that reads what a peer has sent.
type faultyNotary struct{ origin.Notary }

func (faultyNotary) Examine(*bayou.Credentials) (origin.Mandate, error) {
	panic("a fault in the checker")
}

func TestAPanicInReadingAPeerEndsOnlyItsLinkOrFile(t *testing.T) {
	authority := must(trust.NewAuthority())
	n, thief := startLaptop(t, authority), must(authority.Enrol("thief", "laptop"))
	defer n.Close()
	sh := n.shell.Load()
	sh.proofs = faultyNotary{sh.proofs}
	// The race detector doesn't see a link's raw system calls, but does see this lock, which a new link takes first.
	sh.cfg.address.state()
	bad := wire.Signed{Credentials: []*bayou.Credentials{bayou.NewCredentials(7, "credentials")}}

	var file bytes.Buffer
	w := parcel.NewWriter(&file, parcel.Carry, thief)
	if err := w.Add(wire.NewEncoder().Encode(bad)); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	if _, err := n.ReadCarried(t.Context(), &file); err == nil || !strings.Contains(err.Error(), "a fault in the checker") {
		t.Errorf("reading the file gave %v", err)
	}

	<-sh.loaded
	conn := must(peer.NewTransport(thief, peer.Options{}).Dial(t.Context(), sh.self.Addr, true))
	defer conn.Close()
	conn.SetSilence(hung)
	for err := conn.Send(conn.Encode([]wire.Message{bad})); err == nil; {
		_, _, err = conn.Receive()
	}
	if err := anyCall(t.Context(), n); err != nil {
		t.Errorf("a call then gave %v", err)
	}
}

// A stalledReader takes nothing until it is let go.
type stalledReader struct{ reached, letGo func() }

func (r stalledReader) Write([]byte) (int, error) {
	r.reached()
	r.letGo()
	return 0, io.ErrClosedPipe
}

func TestABackupThatHasYetToBeginOutlivesAStartingOver(t *testing.T) {
	n := startLaptop(t, must(trust.NewAuthority()))
	defer n.Close()
	ctx, cancel := context.WithTimeout(t.Context(), hung)
	defer cancel()
	n.shell.Load().fail(errNewSeason)
	if err := n.Backup(ctx, io.Discard, trust.KeyID{}); err == ErrStopped { // a lone laptop may well refuse it
		t.Errorf("the backup gave %v", err)
	}
}

func TestAStalledDownloadDoesNotKeepTheReplicaFromStartingOver(t *testing.T) {
	n := startLaptop(t, must(trust.NewAuthority()))
	defer n.Close()
	reached, letGo := make(chan struct{}), make(chan struct{})
	defer close(letGo)
	sh := n.shell.Load()
	go sh.writeParcel(stalledReader{sync.OnceFunc(func() { close(reached) }), func() { <-letGo }}, parcel.Backup, func(add func([]byte) error) (err error) {
		for err == nil {
			err = add(make([]byte, 1<<16))
		}
		return err
	})
	<-reached
	sh.fail(errNewSeason)
	ctx, cancel := context.WithTimeout(t.Context(), hung)
	defer cancel()
	if err := anyCall(ctx, n); err != nil {
		t.Fatalf("a call gave %v", err)
	}
}
