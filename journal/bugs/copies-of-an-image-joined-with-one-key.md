# Copies of a disk image joined with one key

**Found by** a tester (a model) that tried the mends of access for release 0.4.1. No release had this bug.

**How it showed.** A `join` with an expired code was refused on a master laptop, whose disk was then copied. Three copies joined with one code from `invite --count 3`. All got the same key and name, and one crew cancelled another's booking.

**Cause.** The mend for [a lost answer](a-lost-answer-burnt-a-code-and-its-name.md) derived the key from the code and from one seed, which outlived any failed try. The inviter took the copies for repeats.

**Fix.** Each code has a random key of its own in `identity/joining`. It is saved only once the inviter has been reached, and deleted if its first try is refused.

**What is left.** A disk that is copied between a lost answer and its repeat still gives copies of one key for that same code. Nothing tells those from the repeat, and the alarm for clones reports them.

**Test.** `TestCopiesOfAHomeWhoseJoinFailedGetKeysOfTheirOwn` in `internal/enrol`.
