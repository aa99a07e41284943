package sim

import (
	"slices"
	"testing"
	"time"
)

// Seed 7400509 had a laptop with a slow disk start again from a base, just after all was mended.
func TestAStartFromABaseExcusesOnlyOwnWritesThatAreNotOnDisk(t *testing.T) {
	t.Parallel()
	f := newFieldWith(t, 1, scenario{Voters: 1, Camps: 1, Laptops: 1}).begin()
	camp := f.camps()[0]
	camp.cut(forever)
	laptop := f.membersOf(camp)[1]
	f.write(laptop)
	f.write(camp.server)
	f.run(2 * time.Second)
	p := laptop.process
	owed := p.log().Tips()

	f.write(laptop) // no time passes, so it is not synced
	if laptop.heldAtCalm = p.log().Tips(); len(owed) != 2 || slices.Equal(laptop.heldAtCalm, owed) {
		t.Fatalf("the laptop had %v, and now has %v", owed, laptop.heldAtCalm)
	}
	if p.giveUpUnsynced(); !slices.Equal(laptop.heldAtCalm, owed) {
		t.Errorf("%v must commit, in place of %v", laptop.heldAtCalm, owed)
	}
}
