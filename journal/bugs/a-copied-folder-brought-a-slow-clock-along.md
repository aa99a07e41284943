# A copied folder brought a slow clock's error along

**Found by** the test of the operator's tools at e9a4f496, by reading.

**Cause.** A laptop [notes how slow its clock is](a-laptop-forgot-that-its-clock-was-slow.md) in its data folder. Another machine that started from a copy or a backup added that to its own right clock while it was alone.

**Fix.** The note names its replica, and no other applies the error.

**What is left.** A new machine under the same name still does, until it meets another clock. That dates writes late, which keeps hours.

**Test.** `replica.TestACopiedFolderBringsNoSlowClockAlong`.
