# A dark neighbour kept a camp from its own hold

**Found by** a tester (a model), on real processes at 6c765525.

**How it showed.** Two camps had lost the offices, and still reached each other. The neighbour booked a unit of the other's hold. The holding camp then answered its own crew `held`, and that refusal stood. At the return the hold rejected the neighbour too, so nobody had the unit.

**Cause.** A camp that is cut off has its hold as dormant, so the neighbour's write got the slot in its view. A view presumes the hold to be in force only for the sake of a write that already has a cover.

**Fix.** Such a camp answers `pending` in place of a refusal, if another site's waiting write has a slot of its hold that the request could take. A pending write may take any slot of its site's hold at its commit.

**What we left.** The crew hears that it has the unit only at the return. To answer `booked`, the view would have to presume the hold because of the replica's links, and replicas with the same writes would no longer agree. A request that has a free fallback gets that, and a plan is refused as before.

**Test.** `TestADarkNeighbourDoesNotKeepACampFromItsOwnHold`.
