package sim

import (
	"maps"

	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
)

// A volume is a store.KV whose batches take time to become durable. Commit returns at
// once, and the process acts as if it had not until it has called sync.
type volume struct {
	visible, durable *storetest.Memory
	unsynced         []store.Edit // at most one batch
	batches          int          // that it has been given
}

func newVolume() *volume {
	return &volume{visible: new(storetest.Memory), durable: new(storetest.Memory)}
}

func (v *volume) Scan(from, to string, limit int) ([]store.Pair, error) {
	return v.visible.Scan(from, to, limit)
}

func (v *volume) Commit(edits []store.Edit) error {
	v.unsynced, v.batches = edits, v.batches+1
	return v.visible.Commit(edits)
}

func (v *volume) sync() {
	_ = v.durable.Commit(v.unsynced) // it fails only when told to
	v.unsynced = nil
}

// durablePart returns a copy of what a crash is sure to leave.
func (v *volume) durablePart() *volume {
	return &volume{visible: v.durable.Clone(), durable: v.durable.Clone()}
}

// A disk is a replica's data folder.
type disk struct {
	tail, history *volume
	// promised covers the writes that were acknowledged on the strength of this folder. It
	// is copied and lost along with it, so only destroying the folder excuses a loss.
	promised bayou.Vector
	receipts keptReceipts // a copy of the folder is promised none
}

func newDisk() *disk {
	return &disk{tail: newVolume(), history: newVolume(), promised: bayou.Vector{}}
}

func (d *disk) batches() int { return d.tail.batches + d.history.batches }

func (d *disk) clone() *disk {
	return &disk{tail: d.tail.durablePart(), history: d.history.durablePart(), promised: maps.Clone(d.promised)}
}

// crash leaves each batch that was being synced either wholly there or not at all.
func (d *disk) crash(c chance) {
	for _, v := range []*volume{d.tail, d.history} {
		if c.oneIn(2) {
			v.sync()
		}
		*v = *v.durablePart()
	}
}

// A spill file is a spill.File. It is never synced, so all of it goes with its process.
type spillFile struct {
	world *world
	items []string
}

func (s *spillFile) Put(data []byte) (place uint64) {
	s.items = append(s.items, string(data))
	return uint64(len(s.items))
}

func (s *spillFile) Get(place uint64) string {
	s.world.tally["reads of a shelf"]++
	return s.items[place-1]
}
