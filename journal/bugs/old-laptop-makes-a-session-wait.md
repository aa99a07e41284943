# A write at a laptop of 0.1.0 makes a session wait for the log

reads-13. **Gone,** since 0.3.0 does not run beside 0.1.0. Until then it was mended only for a single new write. A session that has been given a result ahead of the log makes a write at a laptop of release 0.1.0. That release drops the token's extension, and hands back the early commit as one that was seen in the log.
The camp's other replicas then refuse the session's reads until the log has come, unless they have `stale=ok`. No answer is wrong, and since there are no early results below rules level 2, it takes a laptop that was left behind by an upgrade.

No replica can mend this, since the token is the very one that a read at that commit would have given. Only the client knows that it was shown nothing. So if one write is answered `pending`, and the token names a write that the session lacked,
the libraries now keep what they had and add only that name. `TestAWriteAtAnOldLaptopDoesNotMakeItsSessionWaitForTheLog` shows it.

It is left for a batch, a repeated write and a `stale=ok` request. Say that the session has seen the log up to commit 5, and an early result at 900. A write in a batch may be a retry that the laptop knows to have committed at 50. The answer is `pending`, with the commit 900 and no name for that write.
If the write was new, the answer looks the same. The first session must read nothing before 50, and the second may read at 5, so the client has to keep 900. A stale answer hides in the same way how far the laptop's log went.
To ask the laptop for its commit afterward would settle that, but only if the same address leads to the same replica, and otherwise would turn a wait into a wrong answer. We did not build that.
`TestABatchAtAnOldLaptopDoesNotMakeItsSessionWaitForTheLog` shows what is left, and is expected to fail.
