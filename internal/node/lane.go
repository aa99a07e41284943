package node

import (
	"runtime"
	"sync"
	"time"

	"emberline/internal/replica"
)

// A lane holds the jobs of one kind that have yet to run. The replica bounds how many it starts.
type lane struct {
	mu    sync.Mutex
	jobs  []replica.Job
	added signal
}

func newLane() *lane { return &lane{added: newSignal()} }

func (l *lane) add(job replica.Job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.jobs = append(l.jobs, job)
	l.added.raise()
}

func (l *lane) takeAll() (jobs []replica.Job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	jobs, l.jobs = l.jobs, nil
	return jobs
}

// work runs a lane's jobs until the shell ends, which a job that fails brings about.
func (sh *shell) work(l *lane) {
	defer sh.stopIfPanicking()
	for {
		select {
		case <-l.added:
		case <-sh.ctx.Done():
			return
		}
		for _, job := range l.takeAll() {
			time.Sleep(job.After)
			if job.Lane == replica.Replaying {
				sh.mu.makeWay()
				runtime.Gosched() // let those who wait for the lock have it before the next slice
			}
			if sh.ctx.Err() != nil {
				return
			}
			emit := sh.emit
			if job.Lane.GoesFirst() {
				emit = sh.post
			} else if job.Lane == replica.Applying {
				job.Run = sh.inOneTurn(job.Run)
			}
			if err := job.Run(emit); err != nil {
				sh.fail(err)
			}
		}
	}
}

// inOneTurn has all that a job emits stepped in one turn at the lock, which only posted work interrupts.
func (sh *shell) inOneTurn(run func(func(replica.Input) bool) error) func(func(replica.Input) bool) error {
	return func(func(replica.Input) bool) error {
		var steps []replica.Input
		err := run(func(in replica.Input) bool { steps = append(steps, in); return true })
		sh.mu.do(func() {
			for i := 0; i < len(steps) && err == nil; i++ {
				sh.mu.runPosted()
				err = sh.stepLocked(steps[i]).Err
			}
		})
		return err
	}
}

// post is emit for a job that need not wait for the step.
func (sh *shell) post(in replica.Input) (goOn bool) {
	if _, job := in.(replica.Job); job {
		return sh.emit(in)
	}
	sh.mu.post(func() {
		if err := sh.stepLocked(in).Err; err != nil {
			sh.fail(err)
		}
	})
	return sh.ctx.Err() == nil
}

// emit takes a result of a job.
func (sh *shell) emit(in replica.Input) (goOn bool) {
	if job, ok := in.(replica.Job); ok {
		sh.lanes[job.Lane].add(job)
	} else if err := sh.step(in).Err; err != nil {
		sh.fail(err)
	}
	return sh.ctx.Err() == nil
}
