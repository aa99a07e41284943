# An urgent book of a cancelled slot cost a third crew another unit

**Found by** a tester, a model, on real processes.

**How it showed.** In one dark camp a crew moved from T-14 to T-22, a second crew booked T-14, and the first cancelled. An urgent book of T-22 went ahead. The move then failed, and the second crew lost T-14 to a booking that was about to end. A fallback did the same.

**Cause.** Time that was given back counted as guarded only if its booking had other time left to lose.

**Fix.** It is guarded unless the write is a book without a divert, whose fallbacks could take nothing that was shown before its cancel.

**Test.** `TestAnUrgentWriteHarmsNoWaitingWrite`. The random test in `passed_test.go` had demanded that no such slot queues, and now demands that an amend's does.
