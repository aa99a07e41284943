package node

import "time"

// codeAheadEvery is far less than the log takes to grow by a span.
const codeAheadEvery = time.Second

// keepLogCoded has a voter code its log before any camp asks for it.
func (sh *shell) keepLogCoded() {
	defer sh.stopIfPanicking()
	history := sh.folder.History
	coder := sh.replica.Chain().NewCoder(history.Synced())
	for sh.ctx.Err() == nil {
		var more bool
		var err error
		if !sh.overloaded.Load() {
			more, err = coder.Step(history.Synced(), time.Since(sh.began))
		}
		if err != nil { // whoever has to send those commits will report it
			sh.cfg.Log.Debug("can't code the log ahead", "err", err)
		}
		if !more {
			select {
			case <-time.After(codeAheadEvery):
			case <-sh.ctx.Done():
			}
		}
	}
}
