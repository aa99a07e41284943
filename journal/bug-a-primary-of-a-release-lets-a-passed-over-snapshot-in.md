# A primary of release 0.1.0 lets a snapshot in that a restore has passed over

xvoters-8. **Open.** It is what remains of [xvoters-2](bug-a-passed-over-snapshot-won-an-election.md): after two restores and a wrong clock, a machine that runs 0.1.0 is put back to a snapshot from between them.
Today's voters no longer answer its poll. But a primary of 0.1.0 gives it a marker, which is all that it needs. It is then elected for its later terms, and gives commit numbers out again if a majority follows it.
A voter of today that has committed the second leap doesn't. So it takes five voters, of which two run 0.1.0 and a third has missed the second restore. A log that 0.1.0 has compacted has forgotten its leaps, and counts as one that has missed it.

The third voter sees a leader with a leap that it lacks, which is also what it sees when it comes back to a sound cluster. It could refuse every leader of 0.1.0 with such a leap until that has committed a marker without it.
But restored voters see the same in their first election, where they may be needed for the majority, so we have not built that.

If most voters run 0.1.0, no mend is possible. One of them lets the other in, and they elect and commit without us. We are asked only to acknowledge the marker, which is an empty entry like any other, and doesn't say whom it is for.

`commit.TestPassedOverSnapshotBesideAPrimaryOfTheFirstRelease` is expected to fail.
