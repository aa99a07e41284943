package bayou

import (
	"maps"
	"sort"
)

// A stream commits only in order, so a draft can't give a parked write its place. It decides a copy instead, with the
// same id and stamp, in a stream that only drafts write. The old stream stays open, so a missing write that turns up
// later still commits, and the originals behind it are then duplicates.
//
// A copy is in no tail and on no disk. If its primary is deposed it is gone, and the next one makes its own.
// See journal/the-primary-copies-parked-writes.md.
type copies struct {
	streams       map[Stream][]*held // by Seq, from the first that may not have committed
	added, epochs int                // of the parking, when it was last gone through
}

// CopiesOf returns the stream that has the copies of another's parked writes.
func CopiesOf(s Stream) Stream { return s ^ 0x9e3779b97f4a7c15 }

func newCopies(p *parking) copies {
	for _, s := range p.streams {
		for _, h := range s.writes {
			h.copied = false
		}
	}
	return copies{streams: map[Stream][]*held{}, added: p.added - p.len}
}

// uncommitted counts the copies that are not committed, and those that may have yet to be made.
func (c *copies) uncommitted(l *Log) int {
	n := l.parked.added - c.added
	for s, run := range c.streams {
		n += len(beyond(run, l.committed[s]))
	}
	return n
}

// copyParked copies the writes that have been parked since it last ran.
func (d *Draft) copyParked() {
	l, c := d.log, &d.copies
	for s, run := range c.streams {
		c.streams[s] = beyond(run, l.committed[s])
	}
	maps.DeleteFunc(c.streams, func(_ Stream, run []*held) bool { return len(run) == 0 })
	if c.added == l.parked.added {
		return
	}
	for _, s := range l.parked.streams {
		from := 0
		if s.epoch <= c.epochs { // so the new ones are the last
			from = sort.Search(len(s.writes), func(i int) bool { return !s.writes[i].copied })
		}
		for _, h := range s.writes[from:] {
			if !h.copied && l.needsCopy(h) {
				d.copy(h.write())
			}
			h.copied = true
		}
	}
	c.added, c.epochs = l.parked.added, l.parked.epochs
}

// needsCopy also holds if the write's result has been archived. A camp has forgotten that, and only a duplicate can tell it.
func (l *Log) needsCopy(h *held) bool {
	first, taken := l.applied.Tables.Lookup(h.write().ID)
	return taken && first.Commit <= l.applied.Tables.Season().Commit || l.awaitsResult(h)
}

func (d *Draft) copy(w *Write) {
	s := CopiesOf(w.Stream)
	name, run := Name{s, d.taken[s] + 1}, d.copies.streams[s]
	if len(run) > 0 {
		name.Seq = run[len(run)-1].Seq + 1
	}
	again := &Write{Name: name, Stamp: w.Stamp, ID: w.ID, Body: d.log.tail.rules.Resent(w)}
	d.copies.streams[s] = append(run, &held{Name: name, Stamp: w.Stamp, young: again})
}

// untaken returns the writes and the copies that the draft lacks.
func (d *Draft) untaken() runs {
	rs := d.log.released(func(s Stream) uint64 { return d.taken[s] })
	for s, run := range d.copies.streams {
		rs = rs.with(run, d.taken[s])
	}
	return rs
}
