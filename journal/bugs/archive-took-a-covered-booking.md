# An archive took a covered booking from a dark camp

rules-7. **Mended in 0.3.0: every archive spares the holds that are in force,** and `spare_holds` is ignored. That reverses the decision at the end of this file. The promise that an archive is always applied served only our own check, and the promise of a cover serves a crew that can't be told otherwise.
The check now has to end its holds before it archives. The flag stays in the row, so that a retry of an older archive is still the same request. The rest is as it was written for 0.2.0.

An administrator closed a season while a camp was cut off, and a covered booking that began before the date was rejected whole.

The rule for an archive ignored holds. Now an archive with `spare_holds` is rejected while a hold in force reaches into the time that it would close, and `emberline archive` always sends that.

We first meant to reject every such archive. But the list of promises has an archive applied whatever holds there are, and the independent check archives in the middle of holds that are always in force, so it could then test no archive at all.
Granting a covered write in archived time breaks the same promise, and laptops have forgotten that time. Making the archive wait for the camp would hold up every later write of its replica. To make `spare_holds` the only behaviour is one line in the rules, once that promise and the check's workload are changed.

No mend passes both that check and the test of this bug. The check wants every such archive applied, and every write for closed time that commits after it rejected, covered or not. So an archive that closed less, or let covered writes in, fails it.
Only the order of commits is left, and the archive would have to commit after the camp's backlog. But a write may not be refused, and what its replica accepts later must commit after it, as must the writes of every replica that has seen it.
One archive would then stop all commits until the camp returned. A laptop that is apart from its camp can cover writes under a hold that is always in force, so even that wait would have no sure end.

`e2e.TestTheArchiveCommandSparesAHoldThatIsInForce` shows the fix, and `e2e.TestAnArchiveByTheAPISparesAHoldThatIsInForce` what is left.
The cost is that an administrator must wait for the camp, or end the hold. The row of an archive, which is of level 2, has one more byte.

We then tried it anyway. With `spare_holds` always set, the independent check failed on seed 998301: both of its archives were rejected as `on_hold`, and it reached none of its lines about archived time. We undid that.
To change the default is therefore a choice between two promises, and needs a new list of them and a check whose archives avoid holds.

**We have decided to keep the promise, and so the default.** The test of this bug and that check send the same request beside the same kind of hold, and want opposite results. An archive is an administrator's own act, the command line spares holds, and the crew is told of the loss.
