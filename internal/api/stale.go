package api

import (
	"context"
	"errors"

	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/state"
)

// With stale=ok a client chooses to be answered by a replica that is behind its session.
// The node knows nothing of that choice: it is simply asked with less of the session.

// noWait returns a context for a read that doesn't wait for its session. It has the same budget.
func noWait(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	return ctx
}

func isBehind(err error) bool {
	_, behind := errors.AsType[*replica.BehindError](err)
	return behind
}

// inSession runs a read within the call's session. If the replica is behind and the client allows
// that, only the client's writes that are here count. Either way the session keeps all it had,
// and gains what was shown.
func (rd *reader) inSession(ctx context.Context, c *call, read func(context.Context, *session.Session) error) error {
	if !c.query.staleOK {
		return read(ctx, &c.session)
	}
	if err := read(noWait(ctx), &c.session); !isBehind(err) {
		return err
	}
	shown, err := rd.node.WithinReach(c.session)
	if err != nil {
		return err
	}
	if err = read(ctx, &shown); !isBehind(err) {
		c.stale = true
		c.session.Join(shown.Seen())
	}
	return err
}

// serves reports whether the replica could answer a read in this session right now.
func serves(n *node.Node, session session.Session, view replica.View) bool {
	session = session.Clone() // the read would change them
	return n.Read(noWait(context.Background()), &session, view, func(state.Reader) {}) == nil
}
