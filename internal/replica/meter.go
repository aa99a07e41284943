package replica

import (
	"emberline/internal/state"
)

// This file counts what reads do under the lock, in the units of a state.Meter. The shell decides what they may do; see node/longread.go.

// workPerRecord is what it takes to spell out a write and its result, with one more unit for so many of their bytes.
const workPerRecord, recordBytesPerWork = 40, 8

// ReadWork returns all the work that has been counted so far.
func (sv *Service) ReadWork() int { return sv.readWork }

// ReadWork is that of the Service.
func (r Reporter) ReadWork() int { return r.service.readWork }

type cutShort struct{}

// Metered calls read, and ends it early if goOn returns false for some of its work. It reports whether read got to its end.
func (sv *Service) Metered(view state.Reader, read func(state.Reader), goOn func(work int) bool) (done bool) {
	defer func() {
		view.SetMeter(nil)
		if cause := recover(); cause != nil && cause != (cutShort{}) {
			panic(cause)
		}
	}()
	view.SetMeter(func(work int) {
		if sv.readWork += work; !goOn(work) {
			panic(cutShort{})
		}
	})
	read(view)
	return true
}

// Within is Metered for a read that may do so much work.
func (sv *Service) Within(work int, view state.Reader, read func(state.Reader)) (done bool) {
	end := sv.readWork + work
	return sv.Metered(view, read, func(int) bool { return sv.readWork <= end })
}

// forOneTurn repeats a step, which is never cut short, until it returns false or a slice of work is done.
func (sv *Service) forOneTurn(view state.Reader, step func() (more bool)) {
	sv.Metered(view, func(state.Reader) {
		for end := sv.readWork + state.SliceWork; step() && sv.readWork < end; {
		}
	}, func(int) bool { return true })
}
