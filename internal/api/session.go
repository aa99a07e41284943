package api

type resetAnswer struct {
	Dropped int `json:"dropped" doc:"Streams of writes that were given up on."`
}

func (rd *reader) resetSession(c *call) (any, error) {
	ctx, cancel := c.patience()
	defer cancel()
	dropped, err := rd.node.Reset(ctx, &c.session)
	return &resetAnswer{Dropped: dropped}, err
}
