package replica

import (
	"testing"

	"emberline/internal/wire"
)

// handOver sends a neighbour all the blocks, and returns the messages as they were before encoding.
func handOver(t *testing.T, log sealedLog) (sent []wire.Commits) {
	from, to := newLaptop(t), newLaptop(t)
	for _, b := range log.blocks {
		from.commit(b)
	}
	out, in := from.greeted(server), to.greeted(server)
	for _, m := range only[wire.Commits](from.sent(out)) {
		to.say(in, must(wire.NewDecoder().Decode(wire.NewEncoder().Encode(m))))
		sent = append(sent, m)
	}
	if to.db.log.Head() != from.db.log.Head() {
		t.Fatalf("the neighbour is at %+v, not %+v", to.db.log.Head(), from.db.log.Head())
	}
	return sent
}

func TestBlocksAreNotEncodedAgainForANeighbour(t *testing.T) {
	for i, m := range handOver(t, newSealedLog(3, 8, 64)) {
		if m.Packed == nil {
			t.Errorf("message %d is not a block as it is stored", i)
		}
	}
}
