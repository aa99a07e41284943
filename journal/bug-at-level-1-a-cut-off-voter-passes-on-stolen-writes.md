# At rules level 1, a voter that is cut off still passes on a stolen voter's writes

xthief-3. **Open.** [The fix of thief-1](bug-cut-off-voter-passed-on-a-stolen-voters-writes.md) works from level 2 on. A voter of release 0.1.0 passes such a write on as its own word, and would refuse an honest one
that a camp holds under a signature with sources. So while a cluster may have such voters, nobody notes any. `TestAtLevelOneAVoterForgetsOnWhoseWordItHasAWrite` shows it.
Raise the level once the voters are upgraded, and wipe a voter's disk when it is retired.
