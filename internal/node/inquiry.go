package node

import (
	"context"
	"fmt"
	"time"

	"emberline/internal/replica"
	"emberline/internal/wire"
)

// inquiryMax bounds the wait for an answer. Whoever has taken a voter's address could drag it out.
const inquiryMax = 20 * time.Second

func (sh *shell) inquire(q *replica.Inquiry) {
	if err := sh.ask(q); err != nil {
		sh.cfg.Log.Debug("an inquiry failed", "addr", q.Voter.Addr, "err", err)
	}
}

func (sh *shell) ask(q *replica.Inquiry) error {
	ctx, cancel := context.WithTimeout(sh.ctx, inquiryMax)
	defer cancel()
	conn, err := sh.transport.Dial(ctx, q.Voter.Addr, q.Voter.Local)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if conn.Role != wire.Voter || sh.barred.Load().Replica(keyOfPeer(conn)) {
		return fmt.Errorf("%s is no voter to be believed", conn.Name)
	}
	if err := conn.Send(conn.Encode([]wire.Message{q.Servers})); err != nil {
		return err
	}
	for {
		m, _, err := conn.Receive()
		if err == nil {
			err = sh.noteReception(conn, m)
		}
		if err != nil {
			return err
		}
		if revoked, ok := m.(wire.Inquiry); ok {
			sh.tell(func() { sh.replica.Answered(revoked) })
			return nil
		}
	}
}
