# An archive took a covered booking from a dark camp

rules-7. **Open** only for an `archive` that is sent through the API without `spare_holds`. An administrator closed a season while a camp was cut off, and a covered booking that began before the date was rejected whole.

The rule for an archive ignored holds. Now an archive with `spare_holds` is rejected while a hold in force reaches into the time that it would close, and `emberline archive` always sends that.

We first meant to reject every such archive. But the list of promises has an archive applied whatever holds there are, and the independent check archives in the middle of holds that are always in force, so it could then test no archive at all.
Granting a covered write in archived time breaks the same promise, and laptops have forgotten that time. Making the archive wait for the camp would hold up every later write of its replica. To make `spare_holds` the only behaviour is one line in the rules, once that promise and the check's workload are changed.

`e2e.TestTheArchiveCommandSparesAHoldThatIsInForce` shows the fix, and `e2e.TestAnArchiveByTheAPISparesAHoldThatIsInForce` what is left.
The cost is that an administrator must wait for the camp, or end the hold. The row of an archive, which is of level 2, has one more byte.
