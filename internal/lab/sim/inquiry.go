package sim

import (
	"slices"

	"emberline/internal/replica"
	"emberline/internal/wire"
)

// inquire stands for a connection of its own, which takes three round trips.
func (p *process) inquire(q *replica.Inquiry) {
	w, from := p.world, p.machine
	i := slices.IndexFunc(w.machines, func(m *machine) bool { return m.addr == q.Voter.Addr })
	if i < 0 {
		return
	}
	to := w.machines[i]
	p.after(6*w.delay(from, to), func() {
		voter := to.process
		if voter == nil || to.role != wire.Voter || voter.paused || !w.reaches(from, to) || !w.reaches(to, from) {
			p.do(p.replica.Unanswered)
			return
		}
		w.tally["inquiries answered"]++
		p.do(func() { p.replica.Answered(voter.replica.Answer(q.Servers)) })
	})
}
