package sim

// A flusher syncs one store, a batch at a time.
type flusher struct {
	process *process
	volume  *volume
	moment  moment
	flush   func() (report func())

	busy, raised bool
}

func (f *flusher) raiseIf(wanted bool) {
	f.raised = f.raised || wanted
	if f.raised && !f.busy {
		f.busy = true
		f.process.after(f.process.lag(), f.run)
	}
}

func (f *flusher) run() {
	p := f.process
	f.raised = false
	report, takes := f.flush(), p.machine.syncTime()
	p.machine.passing(f.moment, takes)
	p.after(takes, func() {
		f.volume.sync()
		f.busy = false
		p.do(report)
		p.wakeWaiting()
	})
}
