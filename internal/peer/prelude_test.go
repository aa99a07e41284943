package peer

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"reflect"
	"slices"
	"sync"
	"testing"

	"emberline/internal/trust"
	"emberline/internal/wire"
)

var secret = wire.Group("a booking that only a voter may read")

// A preluded is a link with a prelude that has been dialed and encoded, but neither sent nor cued.
type preluded struct {
	camp, voter *Conn
	prelude     *Prelude
	encoded     []byte
}

func dialPreluded(t *testing.T) preluded {
	authority := must(trust.NewAuthority())
	camp := NewTransport(must(authority.Enrol("camp", "camp")), Options{})
	voter := NewTransport(must(authority.Enrol("voter", "voter")), Options{})
	listener := must(Listen("127.0.0.1:0", ""))
	answered := make(chan *Conn, 1)
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			go func() {
				if conn, err := voter.Answer(t.Context(), raw); err == nil {
					answered <- conn
				}
			}()
		}
	}()

	addr := listener.Addr().String()
	p := preluded{prelude: must(camp.DialPrelude(t.Context(), addr)), camp: must(camp.Dial(t.Context(), addr, false)), voter: <-answered}
	p.encoded = p.prelude.Encode([]wire.Message{secret, secret})
	t.Cleanup(func() { _ = errors.Join(listener.Close(), p.prelude.Close(), p.camp.Close(), p.voter.Close()) })
	return p
}

func (p preluded) sendPrelude(t *testing.T, encoded []byte) {
	defer p.prelude.Close()
	if err := p.prelude.Send(encoded); err != nil {
		t.Error(err)
	}
}

func (p preluded) send(t *testing.T, pieces ...[]byte) {
	if err := p.camp.Send(bytes.Join(pieces, nil)); err != nil {
		t.Fatal(err)
	}
}

func (p preluded) expect(t *testing.T, messages ...wire.Message) {
	t.Helper()
	for _, want := range messages {
		if got, _, err := p.voter.Receive(); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v (%v), want %v", got, err, want)
		}
	}
}

func TestAPreludeIsReadAtItsCueAndOnlyOnce(t *testing.T) {
	p := dialPreluded(t)
	if bytes.Contains(p.encoded, secret) {
		t.Error("it can be read without the cue")
	}
	before, after := wire.Status{Commit: 1}, wire.Status{Commit: 2}
	p.sendPrelude(t, p.encoded)
	p.send(t, appendMessage(nil, before), p.camp.Cue(p.prelude), appendMessage(nil, after), p.camp.Cue(p.prelude))
	p.expect(t, before, secret, secret, after)
	if m, _, err := p.voter.Receive(); err == nil {
		t.Errorf("a second cue gave %v", m)
	}
}

func TestACueWaitsForItsPrelude(t *testing.T) {
	p := dialPreluded(t)
	p.send(t, appendMessage(nil, wire.Status{}), p.camp.Cue(p.prelude))
	p.expect(t, wire.Status{})
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() { p.sendPrelude(t, p.encoded) })
	p.expect(t, secret, secret)
}

// pieces returns the prelude's head, and its frames: two with a message, and the last.
func (p preluded) pieces() (head []byte, frames [3][]byte) {
	const headSize = 1 + len(ticket{})
	in := bufio.NewReader(bytes.NewReader(p.encoded[headSize:]))
	for i := range frames {
		frames[i] = appendFrame(nil, must(readFrame(in)))
	}
	return p.encoded[:headSize], frames
}

func TestAPreludeIsReadAsItArrives(t *testing.T) {
	p := dialPreluded(t)
	head, frames := p.pieces()
	p.send(t, p.camp.Cue(p.prelude))
	if err := p.prelude.Send(slices.Concat(head, frames[0])); err != nil {
		t.Fatal(err)
	}
	p.expect(t, secret)
}

func TestASpoiltPreludeEndsItsLinkAtTheFirstBadPiece(t *testing.T) {
	for name, c := range map[string]struct {
		good  int
		spoil func(f [3][]byte) []byte
	}{
		"altered":       {0, func(f [3][]byte) []byte { f[0][len(f[0])/2] ^= 1; return slices.Concat(f[:]...) }},
		"emptied":       {0, func([3][]byte) []byte { return appendFrame(nil, nil) }},
		"reordered":     {0, func(f [3][]byte) []byte { return slices.Concat(f[1], f[0], f[2]) }},
		"repeated":      {1, func(f [3][]byte) []byte { return slices.Concat(f[0], f[0], f[2]) }},
		"ended early":   {1, func(f [3][]byte) []byte { return slices.Concat(f[0], f[2]) }},
		"cut in one":    {1, func(f [3][]byte) []byte { return slices.Concat(f[0], f[1][:len(f[1])-1]) }},
		"cut after one": {1, func(f [3][]byte) []byte { return f[0] }},
		"never ended":   {2, func(f [3][]byte) []byte { return slices.Concat(f[0], f[1]) }},
	} {
		t.Run(name, func(t *testing.T) {
			p := dialPreluded(t)
			head, frames := p.pieces()
			p.sendPrelude(t, slices.Concat(head, c.spoil(frames)))
			p.send(t, p.camp.Cue(p.prelude), appendMessage(nil, wire.Status{}))
			for range c.good {
				p.expect(t, secret)
			}
			if m, _, err := p.voter.Receive(); err == nil {
				t.Errorf("got %v", m)
			}
		})
	}
}

func TestClosingALinkEndsItsWaitForAPrelude(t *testing.T) {
	p := dialPreluded(t)
	p.send(t, appendMessage(nil, wire.Status{}), p.camp.Cue(p.prelude))
	p.expect(t, wire.Status{})
	p.voter.Close()
	if _, _, err := p.voter.Receive(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("got %v", err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
