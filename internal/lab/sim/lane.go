package sim

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica"
)

// A lane runs a process's jobs of one kind. A job does its work at once, and its results come
// one by one after the time that the work would have taken. Anything may happen in between.
type lane struct {
	jobs []replica.Job
	busy bool
}

// workSlice is about how long one slice of replay takes.
const workSlice = 2 * ms

func (p *process) start(job replica.Job) {
	l := &p.lanes[job.Lane]
	if l.jobs = append(l.jobs, job); !l.busy {
		p.runNext(l)
	}
}

func (p *process) runNext(l *lane) {
	if l.busy = len(l.jobs) > 0; !l.busy {
		return
	}
	job := l.jobs[0]
	l.jobs = l.jobs[1:]
	p.after(job.After+p.lag(), func() {
		w, m := p.world, p.machine
		var results []replica.Input
		writtenAtFirst := 0
		if err := job.Run(func(in replica.Input) bool {
			if results = append(results, in); len(results) == 1 {
				writtenAtFirst = m.disk.batches()
			}
			return true
		}); err != nil {
			p.violate("P1", "has a job fail on its own disk: %v", err)
			return
		}
		// Results wait for the sync here, but a real shell steps each at once.
		if len(results) > 0 && m.disk.batches() > writtenAtFirst {
			p.violate("P1", "has a job report before it has written")
		}
		switch job.Lane {
		case replica.SavingTail:
			p.sync(l, m.disk.tail, inTailFlush, results)
		case replica.SavingHistory:
			p.sync(l, m.disk.history, inHistoryFlush, results)
		case replica.Loading:
			p.deliver(l, results, w.roughly(ms, time.Second)/time.Duration(len(results)), inRestore)
		case replica.Replaying:
			w.tally["slices of replay"]++
			p.deliver(l, results, workSlice, "")
		default:
			p.deliver(l, results, 0, "")
		}
	})
}

// sync lets a crash lose what a job has written, until the sync is over.
func (p *process) sync(l *lane, v *volume, during moment, results []replica.Input) {
	takes := p.machine.syncTime()
	p.machine.passing(during, takes)
	var batches []bayou.Name
	if during == inTailFlush {
		batches, p.unflushed = p.unflushed, nil
		p.noteReceiptsKept(takes)
	}
	p.after(takes, func() {
		p.checkWithheld(batches)
		if v.sync(); during == inHistoryFlush {
			p.noteSyncedCommits()
		}
		p.deliver(l, results, 0, "")
	})
}

// deliver takes its time over each result, so that writes and crashes come in between.
func (p *process) deliver(l *lane, results []replica.Input, each time.Duration, during moment) {
	if len(results) == 0 {
		p.runNext(l)
		return
	}
	if during != "" {
		p.machine.passing(during, each)
	}
	p.after(each, func() {
		if job, ok := results[0].(replica.Job); ok {
			p.start(job)
		} else if err := p.step(results[0]).Err; err != nil {
			p.violate("P1", "can't go on from its own disk: %v", err)
		}
		p.deliver(l, results[1:], each, during)
	})
}
