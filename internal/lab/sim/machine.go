package sim

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/replica"
	"emberline/internal/replica/flush"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A machine is what outlasts a replica's process.
type machine struct {
	world      *world
	label      string // its name, unless it is posing as another or replaces it
	name, addr string
	role       wire.Role
	key        trust.KeyID
	site       *site
	joins      []string // if set, the only addresses that it is given
	process    *process // nil while down

	disk, backup *disk
	roster       commit.Roster      // a voter keeps it beside its key, so it outlives the disk
	succession   replica.Succession // likewise
	mark         markFile           // beside the key too
	counter      commit.Counter     // in its memory
	rebooted     bool
	slowUntil    time.Duration
	slowSync     time.Duration // until then; zero if the disk is erratic
	space        flush.Space
	wallError    time.Duration

	// The checkpoint outlives every fault of the disk, so that it often doesn't fit. Its renaming
	// is never synced, so a power cut brings back the older one.
	checkpoint, olderCheckpoint []byte

	doom moment // it will crash at one of these
	// forgetful marks a voter that has lost synced data and not recovered since.
	forgetful bool
	leaving   bool // its removal from the commit group has been asked for

	heldAtCalm []bayou.Name // the last write of each stream that it had when all was mended, which must commit
}

// A moment is a point in a process's life at which a crash is most likely to do harm.
type moment string

const (
	inTailFlush    moment = "a flush of the tail"
	inHistoryFlush moment = "a flush of the history"
	inRestore      moment = "the restoring of history"
	inCatchUp      moment = "the taking of commits"
)

var moments = []moment{inTailFlush, inHistoryFlush, inRestore, inCatchUp}

// passing tells the machine that its process will be in a moment for a while.
func (m *machine) passing(now moment, lasts time.Duration) {
	w := m.world
	if m.doom != now || !w.oneIn(3) {
		return
	}
	m.doom = ""
	w.afterFault(w.between(0, lasts), func() {
		w.note(m.label, "crash in "+string(now))
		m.bounce(nil)
	})
}

// bounce crashes the machine, lets meddle at it if there is one, and starts it later.
func (m *machine) bounce(meddle func()) {
	m.crash()
	if meddle != nil {
		meddle()
	}
	m.world.after(m.world.roughly(20*ms, 6*time.Second), m.start)
}

// stop does as package node does with a voter that is asked to stop, and then calls stopped. A crash meanwhile ends that.
func (m *machine) stop(patience time.Duration, stopped func()) {
	p, until := m.process, m.world.now+patience
	p.stopping = true
	var request *commit.AdminRequest
	group, err := p.reporter().Group()
	if err == nil {
		err = p.call(func(*replica.Service) (err error) { request, err = group.Admin().Begin(commit.Leave, ""); return err })
	}
	var look func()
	look = func() {
		over := err != nil
		if !over {
			over, err = group.Admin().Outcome(request)
		}
		if !over && m.world.now < until {
			p.after(10*ms, look)
			return
		}
		if over && err == nil {
			m.world.tally["voters that left before a stop"]++
		}
		m.world.after(0, func() {
			m.crash()
			stopped()
		})
	}
	look()
}

// crash is either a kill, which closes the connections, or a power cut, which doesn't.
func (m *machine) crash() {
	p, w := m.process, m.world
	if p == nil {
		return
	}
	if len(m.disk.tail.unsynced)+len(m.disk.history.unsynced) > 0 {
		w.tally["batches cut short"]++
	}
	powerCut := w.oneIn(2)
	for len(p.ends) > 0 {
		if powerCut {
			p.ends[0].stalledUntil = forever
		}
		p.ends[0].close()
	}
	if powerCut {
		m.mark.current, m.checkpoint, m.counter = m.mark.synced, m.olderCheckpoint, commit.Counter{}
		m.rebooted = true
	}
	p.dead, m.process = true, nil
	m.disk.crash(w.chance)
}

func (m *machine) start() {
	if m.process == nil {
		m.world.trace.printf(m.label, "starts in %s", m.site.name)
		startProcess(m)
	}
}

// seeds are the addresses that an operator would have the replica join.
func (m *machine) seeds() (addrs []string) {
	if m.joins != nil {
		return m.joins
	}
	w := m.world
	switch m.role {
	case wire.Voter:
		for _, other := range w.voters() {
			if other != m {
				addrs = append(addrs, other.addr)
			}
		}
		return addrs
	case wire.Laptop:
		addrs = append(addrs, m.site.server.addr)
	case wire.Camp:
		addrs = append(addrs, pick(w.chance, w.members()...).addr)
	}
	return append(addrs, pick(w.chance, w.members()...).addr)
}

// epoch is when the first window begins.
var epoch = time.Date(2027, time.August, 1, 0, 0, 0, 0, time.UTC)

func (w *world) trueTime() time.Time { return epoch.Add(w.Begins + w.now + w.skipped) }

func (m *machine) wall() time.Time { return m.world.trueTime().Add(m.wallError) }

func (m *machine) syncTime() time.Duration {
	w := m.world
	if w.now < m.slowUntil && m.slowSync != 0 {
		return m.slowSync
	} else if w.now < m.slowUntil {
		return w.between(0, m.slowUntil-w.now) + w.Sync
	}
	return w.between(w.Sync/10, w.Sync)
}

func (m *machine) setSpace(s flush.Space) {
	m.space = s
	if p := m.process; p != nil {
		p.after(0, p.checkSpace)
	}
}
