# While one voter is down, a restart of another stops commits

commit-3. **Open.** A voter has no proof that its folder is current, so after every start it needs a primary or every other voter. With one of three down there is neither, until that one returns or `voters remove --lost` evicts it.

After a crash no safe mend exists: the voter may have acknowledged commits that only the silent one holds, and a restored machine looks just the same. The model forks if a majority's answers will do.

`TestVoterRestartsWhileAnotherIsDown` is expected to fail.
