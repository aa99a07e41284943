package standin

import (
	"context"
	"sync"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/origin"
	"emberline/internal/peer"
	"emberline/internal/release"
	"emberline/internal/wire"
)

const (
	beat        = time.Second
	silenceMax  = 5 * time.Second
	redialAfter = 100 * time.Millisecond
	// uploadBatch is the writes in one message.
	uploadBatch = 2048
)

// Return links with the voters at these addresses, through the proxy if there is one, until the context ends.
// It starts with the first two, and turns to the next whenever a link fails.
func (s *Site) Return(ctx context.Context, proxy string, voters []string) {
	transport := peer.NewTransport(s.id, peer.Options{Proxy: proxy, TCPOnly: true})
	var links sync.WaitGroup
	defer links.Wait()
	for turn := 0; ctx.Err() == nil; turn++ {
		linked, unlink := context.WithCancel(ctx)
		links.Go(func() { s.link(linked, transport, voters[(turn+1)%len(voters)], false) })
		s.link(linked, transport, voters[turn%len(voters)], true)
		unlink()
		time.Sleep(redialAfter)
	}
}

// link runs one connection to its end. That to the parent takes the backlog up and the log down.
func (s *Site) link(ctx context.Context, transport *peer.Transport, addr string, parent bool) {
	conn, err := transport.Dial(ctx, addr, false)
	if err != nil {
		return
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { conn.Close() })
	if conn.SetFar(true); parent {
		conn.SetSilence(silenceMax)
	}
	held := make(chan uint64, 1)
	go func() {
		defer end()
		s.read(conn, held)
	}()

	sender := origin.NewSender(origin.NotaryOf(s.id), wire.Camp, wire.Voter)
	send := func(messages ...wire.Message) bool {
		status := wire.Status{Commit: bayou.CSN(s.commit.Load()), Hops: 2, Follow: parent, Ready: true, Waiting: uint32(len(s.backlog))}
		return conn.Send(conn.Encode(sender.ProveAll(append(messages, status)...))) == nil
	}
	if !send(s.greeting(parent)...) {
		return
	}
	beats := time.NewTicker(beat)
	defer beats.Stop()
	for alive := true; alive; {
		select {
		case sent := <-held:
			for rest := s.backlog[sent:]; parent && alive && len(rest) > 0; rest = rest[min(len(rest), uploadBatch):] {
				alive = send(wire.Writes(rest[:min(len(rest), uploadBatch)]))
			}
		case <-beats.C:
			alive = send()
		case <-ctx.Done():
			return
		}
	}
}

func (s *Site) greeting(parent bool) []wire.Message {
	stream := s.signer.Stream()
	hello := wire.Hello{Self: wire.Member{Name: s.id.Name, Site: s.Name, Role: wire.Camp, Addr: "127.0.0.1:1", Since: 1}, Build: release.This(), Stream: stream}
	if len(s.backlog) > 0 {
		hello.Tips = []bayou.Name{s.backlog[len(s.backlog)-1].Name}
	}
	messages := []wire.Message{hello, wire.Have{}, wire.Clocks{{Milli: time.Now().UnixMilli()}}}
	if parent {
		messages = append(messages, wire.Ask{Names: []bayou.Name{{Stream: stream}}})
	}
	return messages
}

// read says once how much of the backlog the voter holds already.
func (s *Site) read(conn *peer.Conn, held chan<- uint64) {
	decoder := wire.NewDecoder()
	for {
		frame, err := conn.ReceiveFrame()
		if err != nil {
			return
		}
		if first, ofLog := wire.PeekAtLog(frame); ofLog {
			s.commit.Store(max(s.commit.Load(), uint64(max(first, 1)-1)))
			continue
		}
		m, err := decoder.Decode(frame)
		if err != nil {
			return
		}
		if have, ok := m.(wire.Have); ok && held != nil {
			var seq uint64
			for _, name := range have.Names {
				if name.Stream == s.signer.Stream() {
					seq = min(name.Seq, uint64(len(s.backlog)))
				}
			}
			held <- seq
			held = nil
		}
	}
}

// Commit is about as far as the site has been sent the log: up to where the last frame began.
func (s *Site) Commit() uint64 { return s.commit.Load() }
