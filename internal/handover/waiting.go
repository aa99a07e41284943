package handover

import (
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
)

// readWaiting puts all the waiting writes on one page. They have no lasting order, so no cursor could lead on from among them.
func (p *reading) readWaiting() error {
	var all [][]replica.WaitingWrite // taken before any is decoded, which leaves the view little time to move
	var beyond bayou.CSN
	err := p.source.Waiting(func(writes []replica.WaitingWrite, on bayou.CSN) bool {
		all, beyond = append(all, writes), on
		return true
	})
	if err == nil {
		err = p.catchUp(beyond)
	}
	if err != nil || p.Next != 0 {
		return err
	}
	early := map[bayou.CSN]bool{}
	for _, writes := range all {
		for i := range writes {
			w := &writes[i]
			if !early[w.Commit] {
				p.add(write{w.ID, w.Result, w.Commit, w.Request})
			}
			early[w.Commit] = w.Commit != 0
		}
	}
	return nil
}

// catchUp adds the commits that the view has taken in since the log was read. If they are many, they are left for the next page.
func (p *reading) catchUp(beyond bayou.CSN) error {
	if beyond <= p.Through {
		return nil
	}
	records, err := p.source.Log(p.Through, int(min(beyond-p.Through, chunk)))
	for i := range records {
		p.addCommit(&records[i])
	}
	if p.Through < beyond {
		p.Next = p.Through
	}
	return err
}

func (p *reading) addCommit(r *replica.Record) {
	p.add(write{r.ID, r.Row(), r.Commit, func() *booking.Request { return r.Request }})
	p.Through++
}
