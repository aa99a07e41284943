# Only the command line guarded the commit group

**Found by** a model that read the code, after the command line had got two guards. Release 0.4.0 has neither.

**How it showed.** A repeated `DELETE /v1/voters/c` removed the machine that had taken the name since, and so could `voters remove --lost`. And the API took the revocation of a voter that still had its seat, whose later commits [can't come back from a camp](a-restored-voter-took-a-stolen-voters-seals.md).

**Cause.** Both rules were in the command line, which asked for the lists and judged them itself.

**Fix.** The voter that begins a removal resolves the name or the key in that same step, and the command line's copy is gone. The API refuses the revocation of a member with 409.

**Cost.** A program that replaces voters under their names must give the key, as the independent check now does. A replica that has not heard of a seat still takes the revocation. For the rules to reject it, the roster would have to be part of the state that they read.

**Test.** `e2e.TestDeadVoterIsReplaced` and `TestRevokedVoterCountsUntilItIsRemoved`. The three tests of a revoked voter that still votes now get that revocation from a forged laptop.
