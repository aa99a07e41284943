package api

type resetAnswer struct {
	Dropped int `json:"dropped" doc:"Streams of writes that were given up on."`
}

func (s *Server) resetSession(c *call) (any, error) {
	ctx, cancel := c.patience()
	defer cancel()
	dropped, err := s.Node.Reset(ctx, &c.session)
	return &resetAnswer{Dropped: dropped}, err
}
