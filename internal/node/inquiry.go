package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"emberline/internal/replica"
	"emberline/internal/wire"
)

// inquiryMax bounds the wait for an answer. Whoever has taken a voter's address could drag it out.
const inquiryMax = 20 * time.Second

func (sh *shell) inquire(q *replica.Inquiry) {
	answer, err := sh.ask(q)
	if err == nil {
		sh.tell(func() { sh.replica.Answered(answer) })
		return
	}
	sh.cfg.Log.Debug("an inquiry failed", "addr", q.Voter.Addr, "err", err)
	if !errors.Is(err, errTurnedAway) { // the other voters would only say the same
		sh.tell(sh.replica.Unanswered)
	}
}

func (sh *shell) ask(q *replica.Inquiry) (wire.Answer, error) {
	ctx, cancel := context.WithTimeout(sh.ctx, inquiryMax)
	defer cancel()
	conn, err := sh.transport.Dial(ctx, q.Voter.Addr, q.Voter.Local)
	if err != nil {
		return wire.Answer{}, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if conn.Role != wire.Voter || sh.barred.Load().Replica(keyOfPeer(conn)) {
		return wire.Answer{}, fmt.Errorf("%s is no voter to be believed", conn.Name)
	}
	if err := conn.Send(conn.Encode([]wire.Message{q.Servers})); err != nil {
		return wire.Answer{}, err
	}
	for {
		m, _, err := conn.Receive()
		if err == nil {
			err = sh.noteReception(conn, m)
		}
		if err != nil {
			return wire.Answer{}, err
		}
		if answer, ok := m.(wire.Answer); ok {
			return answer, nil
		}
	}
}
