package node

import (
	"context"

	"emberline/internal/origin"
	"emberline/internal/topology"
	"emberline/internal/peer"
	"emberline/internal/wire"
)

// A prelude is the start of a backlog, gone ahead of the link that will carry the rest.
type prelude struct {
	*peer.Prelude
	sender  *origin.Sender
	size    int
	encoded chan struct{} // once it is closed, the link may use the above
}

// sendPrelude runs beside the dial of the same target. If it fails after the link has taken
// it over, the voter ends that link, and the next one does without.
func (sh *shell) sendPrelude(target topology.Target) {
	conn, err := sh.transport.DialPrelude(sh.ctx, target.Addr)
	if err != nil {
		return // and so has the dial, which says why
	}
	defer conn.Close()
	defer context.AfterFunc(sh.ctx, func() { conn.Close() })()

	p := &prelude{Prelude: conn, sender: sh.newSender(wire.Voter), encoded: make(chan struct{})}
	var messages []wire.Message
	sh.tell(func() {
		if messages = sh.replica.Prelude(target); messages != nil {
			sh.prelude = p
		}
	})
	if messages == nil {
		return
	}
	for i, m := range messages {
		messages[i] = p.sender.Prove(m)
	}
	data := p.Encode(messages)
	p.size = len(data)
	close(p.encoded)
	sh.cfg.Log.Info("sending a prelude", "addr", target.Addr, "bytes", len(data))
	if err := p.Send(data); err != nil {
		sh.cfg.Log.Debug("a prelude was cut short", "addr", target.Addr, "err", err)
	}
}

// cue returns the bytes that make the prelude part of the link, which goes on where that ended.
func (l *link) cue(p *prelude) []byte {
	<-p.encoded
	l.sender = p.sender
	l.Sent.Add(uint64(p.size))
	return l.conn.Cue(p.Prelude)
}
