# While one voter is down, a restart of another stops commits

commit-3. **Open.** A voter has no proof that its folder is current, so after every start it needs a primary or every other voter. With one of three down there is neither, until that one returns or `voters remove --lost` evicts it.

After a crash no safe mend exists: the voter may have acknowledged commits that only the silent one holds, and a restored machine looks just the same. The model forks if a majority's answers will do.

A clean stop could be mended. The voter would leave a token in its folder and with one witness, which vouches for it once. That was not tried, in the model or in code.
The witness would have to be sure that no other start of that voter has come between, through markers, snapshots, changes of the roster and `--lost`, and a mistake there forks the log.

`TestVoterRestartsWhileAnotherIsDown` is expected to fail.
