# A release without a day cancelled a booking that had moved

**Found by** a tester (a model) of the command line, with four scripts. Release 0.4.0 has all four faults.

**How it showed.** A booking had moved by a day, and its crew had acknowledged that. At a dark camp, or with its server down, `release --at 15:00` took the old day and so cancelled all of it. `amend 06:00-20:00` undid the move. `book --instead-of` named an old version, and was rejected for the user's own edit. And a search for an incident was not stored at a replica that served no reads.

**Cause.** Each command read before it wrote, and each had its own answer to a replica that couldn't say. The day came from the home's record of the booking or from a stale read, both in silence. The record is not kept up by `changes` or `show`.

**Fix.** There are two kinds of read. One that gives a write its meaning is made within the session, or the command stores nothing and exits with 7. One that only catches a slip is skipped if the replica can't answer it.

`--stale` does not lift this for a day. Camps set it for the whole day, and nothing in the write would show the mistake. It does for `--instead-of`, whose write checks the version that it read. We thought of giving the dayless edit such a version too. It would then be accepted in the camp and rejected hours later, also for a changed note, where the user can type one more word now.

**Cost.** At a replica that is behind or down, the user must name the day even if the booking has not moved. At rules level 3 an edit still guesses which hours are over, since without a guess it would erase them all.

**Test.** `e2e.TestNoWriteGoesByAStateThatItsUserHasSeenPass`.
