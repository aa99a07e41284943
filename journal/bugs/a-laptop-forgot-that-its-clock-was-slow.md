# A laptop forgot in its sleep that its clock was slow

**Found by** the review of the core at 53f83f69. Its release left one of eight worked hours.

**Cause.** After a leap of the wall clock it kept only the last true time, since a sleep looks like a clock being set.

**Fix.** It also keeps the error, and adds it while it is alone. A leap of just that size is the clock being set right.

**Cost.** A clock that is put right while the replica is off dates writes late, until another machine is in reach. That keeps hours, and the commit caps it. [The first design](../time-of-a-write.md) had turned this option down for that reason, without weighing that the other error loses pay.

**Test.** `replica.TestALaptopRemembersThatItsClockIsSlow`.
