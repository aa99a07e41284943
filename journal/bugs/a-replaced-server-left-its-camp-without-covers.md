# A replaced server left its camp without covers

**Found by** the review of the fixes for covers at 7def2f91. The hold stayed in force, and the new server gave no covers, until the old one was revoked.

**Cause.** A retired server stayed a keeper. A new one that joined in time answered at once, and so gave up its covers while the hold waited for the other. One that came later did not join at all.

**Fix.** `retire` has a replica leave the keepers by a write. A server that has laptops joins a hold that is in force, and answers only once the other servers have called. A wiped server joins again, which voids any answer that it has forgotten, and can then cover too.

The first version let `retire` pass while the replica was too far behind to have seen that it was called, as the review of that fix showed. It now catches up first if its site has such a hold. That review also found that a spare which had borrowed the hold could never join as a server, so the hold was left without one. It now can. It then called on the retired server, since a server noted its fellows as borrowers though it lent them nothing. It no longer does.

**Cost.** A return takes one more commit for each server of a camp that has several. A dead server must still be revoked, since it may hold covered writes.

**Tests.** `replica.TestARetiredServerIsNotWaitedFor`, `TestALaptopIsNotRetiredBeforeItHasSeenWhetherItIsCalled`, `TestAServerDoesNotCallOnAnotherThatHasBeenRetired`, `TestASpareThatHasBorrowedTakesOverFromARetiredServer`, `TestAReplacementGivesCoversWhileTheDeadServerIsAwaited` and `TestAHoldWaitsForALaptopThatWasShutWithACoveredBooking`.
