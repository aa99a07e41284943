# Beside a voter of release 0.1.0 that is too old, a restart of another stops commits

upgrade-7. **Open.** A voter that has just started needs a primary or an answer from every other voter. Release 0.1.0 answers nothing once the rules level is above its own, so commits stop until it is upgraded.

That program can't be changed, and to excuse it is not safe, since it may hold the only other copy of an acknowledged entry. Today's release answers polls when it is outgrown, so the next upgrade won't have this.
The status of a stalled voter now names any other that is too old or low on disk, and says what to do, as does the guide.

`TestVoterRestartsBesideAnOutgrownOneOfTheFirstRelease` is expected to fail. `TestStalledVoterNamesThoseThatTakeNoPart` shows the status.
