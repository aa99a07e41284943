package api

import (
	"context"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
)

type resetAnswer struct {
	Dropped int `json:"dropped" doc:"Streams of writes that were given up on."`
}

// resetSession keeps exactly those writes of the session that a read here would honour.
// The commit number always stays: commits can't be lost.
func (s *Server) resetSession(c *call) (any, error) {
	patient, cancel := c.patience()
	defer cancel()
	atOnce, expire := context.WithCancel(patient)
	expire()
	try := func(ctx context.Context, writes ...bayou.Name) error {
		return s.Node.Read(ctx, &replica.Session{Writes: writes}, replica.Tentative, func(*booking.State) {})
	}

	var kept []bayou.Name
	for _, w := range c.session.Writes {
		// A replica that serves no read at all would seem to lack every write.
		if err := try(patient); err != nil {
			return nil, err
		}
		if try(atOnce, w) == nil {
			kept = append(kept, w)
		}
	}
	dropped := len(c.session.Writes) - len(kept)
	c.session.Writes = kept
	return &resetAnswer{Dropped: dropped}, nil
}
