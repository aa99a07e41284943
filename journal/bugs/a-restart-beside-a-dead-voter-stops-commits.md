# While one voter is down, a restart of another stops commits

commit-3. **Mended** where two camp servers are in touch: the silent voter becomes absent, and [the camps answer a poll in its place](../two-offices.md). Without camps, the history below shows that nothing can tell the two cases apart.
The only other way is to forbid its step 2, so that a voter which returns could no longer stand in for one that dies. That trades one stall for another.

A voter has no proof that its folder is current, so after every start it needs a primary or every other voter. With one of three down there is neither, until that one returns or `voters remove --lost` evicts it.

After a crash no safe mend exists: the voter may have acknowledged commits that only the silent one holds, and a restored machine looks just the same. The model forks if a majority's answers will do.

**For a clean stop we designed a mend, and Spin forked it.** The voter leaves a token in its folder and in the memory of one witness, which vouches for it once. The witness forgets the token when it restarts,
is polled by that voter, or takes an entry that could be a marker. That is `model/clean.pml`. By itself it is safe [within small bounds](../../model/README.md#a-clean-stop-which-was-not-built). Beside `--lost` it is not:

1. V stops cleanly, with W as its witness. Somebody takes a snapshot of its machine, as one does before an upgrade.
2. V starts while W is cut off and X is in reach. The administrator declares W lost, as the status advises. V and X elect a primary and commit.
3. V is put back to the snapshot. Now X is cut off and W is in reach. W has heard nothing since step 1, and vouches. V and W give the same commit numbers out again.

No other token or witness would help. To V and W, step 3 looks exactly like a plain restart after step 1 with X down throughout, which is commit-3. There they must commit, and here they must not.
Today that history is safe, because V waits for X. `model/check.sh` keeps the fork.

A token that expires, and that `--lost` waits out, would make the order of commits depend on the clock of W, which stands still while its machine is paused.
The other way out is to forbid step 2: a voter with a token refuses to declare its witness lost. Spin finds no fork then. But if the witness really dies while V is stopped, two sound voters can never commit again, where today one command ends the wait.
That is worse than the bug, so no code was written.

`TestVoterRestartsWhileAnotherIsDown` guards the mend, and `TestWithoutCampsAVoterThatRestartsWaitsForADeadOne` the wait.
