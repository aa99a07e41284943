# Beside a voter of release 0.1.0 that is too old, a restart of another stops commits

upgrade-7. **Ended** with the code that let voters run beside release 0.1.0, and its tests; both are at 172bb3d7. A voter that has just started needs a primary or an answer from every other voter. Release 0.1.0 answers nothing once the rules level is above its own, so commits stop until it is upgraded.

That program can't be changed, and to excuse it is not safe, since it may hold the only other copy of an acknowledged entry. Today's release answers polls when it is outgrown, so the next upgrade won't have this.
The status of a stalled voter now names any other that is too old or low on disk, and says what to do, as does the guide.

No mend can cover every case. Let O be the old voter, V the restarted one and W the third. In one history O is rolled back, and V crashes and starts on its sound disk.
In another, V and O commit an entry that W lacks, O is rolled back before it has applied that entry, and V is restored to just before it. O tells only of what it has applied, so V and W see the same in both.
They must commit in the first, and must not in the second. The model's case "a majority will do" is this fork.

We weighed two mends for when V and W have committed since O fell silent, and built neither. The primary could make O a learner; but if W then died for good, no majority would be left, even once O was upgraded.
Or W could testify that O has been silent on one link since before a committed marker. That looks safe, but it is a third way back into the group, with a new message, for a stall that takes an operator's mistake and that an upgrade ends.

`TestVoterRestartsBesideAnOutgrownOneOfTheFirstRelease` is expected to fail. `TestStalledVoterNamesThoseThatTakeNoPart` shows the status.
